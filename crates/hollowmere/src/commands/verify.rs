use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, bail, ensure};
use hollowmere_gateway::json;
use hollowmere_protocol::{
    Certificate, Certified, Conflict, EntityProof, Epoch, Founding, PageProof, Tick, WitnessId,
    decode,
};
use hollowmere_sandbox::Module;
use hollowmere_state::Describer;
use serde::Deserialize;
use serde_json::Value;

use crate::{Program, candidate::Candidate, chain, files, replay::Source};

#[derive(clap::Args)]
pub struct Args {
    /// The founding record. Nothing else is trusted.
    #[arg(long, env = "HOLLOWMERE_FOUNDING", value_name = "FILE", default_value = "founding.json")]
    founding: PathBuf,
    /// Ticks, entities or pages as GET /v1/… gives them, or evidence that a witness signed twice. Checked offline.
    #[arg(value_name = "FILE", required_unless_present = "from", conflicts_with = "from")]
    files: Vec<PathBuf>,
    /// The chain as GET /v1/handovers gives it. A tick needs it once a seat has changed hands, unless
    /// --save wrote the tick's file.
    #[arg(long, value_name = "FILE")]
    handovers: Vec<PathBuf>,
    /// The world's module, by which to check the words of a record or a page [default: this program's rules].
    #[arg(long, value_name = "FILE", conflicts_with = "from")]
    module: Option<PathBuf>,
    /// Get the tick from a witness's URL, an archive or log folder, or s3://BUCKET/PREFIX. Give
    /// several, and each makes up for what the others lack.
    #[arg(long, value_name = "FOLDER_OR_URL")]
    from: Vec<String>,
    /// Which tick to get [default: the newest there].
    #[arg(long, requires = "from")]
    tick: Option<Tick>,
    /// Write the tick's certificate and the hand-overs to this file, to be checked offline.
    #[arg(long, value_name = "FILE", requires = "from")]
    save: Option<PathBuf>,
}

pub fn run(program: Program, args: Args) -> anyhow::Result<()> {
    let founding = Arc::new(files::read_founding(&args.founding)?);
    args.handovers.iter().try_for_each(|path| chain::read(path, &founding))?;
    if args.from.is_empty() {
        let module = args.module.as_deref().map(Candidate::read).transpose()?;
        return verify_files(&Readers::new(program, module, &founding)?, &founding, &args.files);
    }
    let mut source = Source::open(&founding, &args.from)?;
    let (newest, from) = (source.newest(), args.from.join(" and "));
    ensure!(newest > Tick(0), "there is no tick of this world in {from}");
    let certified = match args.tick.unwrap_or(newest) {
        Tick(0) => Certified::of_founding(&founding),
        tick if !source.may_have(tick) => bail!("the newest tick in {from} is {newest}"),
        tick => source.get(tick)?.certificate.clone().verify(&founding)?,
    };
    describe(&founding, &certified);
    println!("  Its inputs and outcomes are the certified ones.");
    let Some(path) = args.save else { return Ok(()) };
    let mut saved = serde_json::to_value(certified.certificate())?;
    if founding.committees.newest().epoch() > Epoch(0) {
        saved["handovers"] = serde_json::to_value(json::Handover::chain(&founding.committees))?;
    }
    files::write_output(&path, &saved)
}

/// The rules that may have put a proof's bytes into words. No answer proves which were in force.
enum Readers {
    Program(Program),
    /// In any of its versions.
    Module(&'static Module),
}

impl Readers {
    fn new(
        program: Program,
        module: Option<Candidate>,
        founding: &Founding,
    ) -> anyhow::Result<Self> {
        let Some(candidate) = module else { return Ok(Self::Program(program)) };
        candidate
            .module
            .check_fit(&founding.game, 1)
            .context("the module is not for this world")?;
        Ok(Self::Module(candidate.module))
    }

    /// Says whether `claimed` is what these rules `read` in the proof of a tick.
    fn judge(
        &self,
        (founding, tick): (&Founding, Tick),
        (field, claimed): (&str, &Value),
        read: impl Fn(Describer) -> Value,
    ) -> anyhow::Result<String> {
        let program = match *self {
            Self::Program(program) => program,
            Self::Module(module) => {
                let mut versions = (1..=module.about().version_newest).rev();
                let agrees =
                    |it| read(Describer::by(module, founding.context(it, tick))) == *claimed;
                ensure!(
                    versions.any(agrees),
                    "its {field} is not what that module reads in its proof"
                );
                return Ok(format!("Its {field} is the proved one."));
            }
        };
        // For another game, this is hex.
        let proved = read(Describer::newest(program.game, founding));
        if *claimed == proved {
            return Ok(format!("Its {field} is the proved one."));
        }
        ensure!(
            program.game.name() != founding.game && !proved.is_null(),
            "its {field} is not what this program reads in its proof; if the world runs other rules \
             than this program has, name their --module"
        );
        Ok(format!(
            "Its {field} was NOT checked, since this program lacks the rules of {:?}: name their \
             --module. The proved bytes are {proved}.",
            founding.game
        ))
    }
}

fn verify_files(readers: &Readers, founding: &Founding, paths: &[PathBuf]) -> anyhow::Result<()> {
    // All chains come first, so that no file is judged by a committee that another shows to have retired.
    let mut contents = Vec::new();
    for path in paths {
        let json: Value = files::read_json(path, "JSON")?;
        chain::verify_enclosed(founding, &json).with_context(|| path.display().to_string())?;
        contents.push(json);
    }
    let mut ticks: Vec<Certified> = Vec::new();
    for (path, json) in paths.iter().zip(contents) {
        let found =
            verify_file(readers, founding, json).with_context(|| path.display().to_string())?;
        let Some(certified) = found else { continue };
        let forks =
            |it: &&Certified| it.tick() == certified.tick() && it.header != certified.header;
        if let Some(other) = ticks.iter().find(forks) {
            let both = other.signers.iter().filter(|&witness| certified.signers.contains(witness));
            let names: Vec<_> = both.map(|witness| name(founding, other.tick(), witness)).collect();
            bail!(
                "the world forked at tick {}: {} signed both hashes",
                other.tick(),
                names.join(", ")
            );
        }
        ticks.push(certified);
    }
    Ok(())
}

/// `None` for evidence.
fn verify_file(
    readers: &Readers,
    founding: &Founding,
    json: Value,
) -> anyhow::Result<Option<Certified>> {
    if json.get("second").is_some() {
        let conflict = Conflict::deserialize(&json).context("this is not evidence")?;
        let unchecked = fields_beside(&json, &["witness", "first", "second"]);
        ensure!(unchecked.is_empty(), "this command cannot check {unchecked:?} beside evidence");
        ensure!(conflict.holds(founding), "these are not one witness's two hashes for one tick");
        let (first, second) = (conflict.first, conflict.second);
        let name = name(founding, conflict.first.tick, conflict.witness);
        println!("The evidence holds: {name} signed two state hashes for tick {}.", first.tick);
        println!("  {}\n  {}", first.state_hash, second.state_hash);
        return Ok(None);
    }
    let certificate = json.get("certificate").unwrap_or(&json).clone();
    let certificate: Certificate =
        serde_json::from_value(certificate).context("this is neither a tick nor evidence")?;
    let epoch = certificate.header.epoch;
    ensure!(
        founding.committees.of(epoch).is_some(),
        "this tick is of epoch {epoch}; get the chain from /v1/handovers, and pass --handovers"
    );
    let certified = certificate.verify(founding)?;
    // Whoever reads the file would take these for verified too.
    let state_hash = Value::from(certified.header.state_hash().to_string());
    let boundary_ms = Value::from(founding.boundary_ms(certified.tick()));
    for (field, certain) in [("state_hash", state_hash), ("boundary_ms", boundary_ms)] {
        let agrees = json.get(field).is_none_or(|claimed| *claimed == certain);
        ensure!(agrees, "its {field} is not that of its certificate, {certain}");
    }
    let rest = verify_rest(readers, founding, &certified, &json)?;
    describe(founding, &certified);
    if let Some(rest) = rest {
        println!("  {rest}");
    }
    Ok(Some(certified))
}

/// Checks what a file holds beside its tick, and says what that is. Refuses what it cannot check.
fn verify_rest(
    readers: &Readers,
    founding: &Founding,
    certified: &Certified,
    json: &Value,
) -> anyhow::Result<Option<String>> {
    const FALSE_PROOF: &str = "its proof does not lead to its certificate";
    let (header, when) = (&certified.header, (founding, certified.tick()));
    let mut known = vec!["state_hash", "boundary_ms", "handovers"];
    match json.get("certificate") {
        Some(_) => known.push("certificate"),
        None => known.extend(["header", "signers", "signature"]),
    }
    let mut found = None;
    if let Ok(entity) = json::Entity::deserialize(json) {
        let proof: EntityProof = decode(&entity.proof).context(FALSE_PROOF)?;
        proof.verify(entity.id, header).context(FALSE_PROOF)?;
        ensure!(
            entity.account
                == Describer::newest(Program::HOLLOWMERE.game, founding).account(&proof.record),
            "its account is not the one in its proof"
        );
        let record =
            readers.judge(when, ("record", &entity.record), |it| it.entity(&proof.record))?;
        known.extend(["id", "record", "account", "page_count", "proof"]);
        let id = entity.id;
        found = Some(format!("Entity {id} has this account. {record} Nothing proves page_count."));
    } else if let Ok(json::Page { id, number, page, proof, .. }) = Deserialize::deserialize(json) {
        let proof: PageProof = decode(&proof).context(FALSE_PROOF)?;
        proof.verify(id, number, header).context(FALSE_PROOF)?;
        let page = readers.judge(when, ("page", &page), |it| it.page(&proof.page))?;
        known.extend(["id", "number", "page", "proof"]);
        found = Some(format!("The proof is of page {number} of entity {id}. {page}"));
    }
    let unchecked = fields_beside(json, &known);
    ensure!(
        unchecked.is_empty(),
        "its certificate holds, but this command cannot check {unchecked:?}; `hollowmere look` \
         fetches with proofs"
    );
    Ok(found)
}

fn fields_beside<'a>(json: &'a Value, known: &[&str]) -> Vec<&'a String> {
    let fields = json.as_object().into_iter().flat_map(|fields| fields.keys());
    fields.filter(|field| !known.contains(&field.as_str())).collect()
}

fn describe(founding: &Founding, certified: &Certified) {
    println!("Tick {} of {:?} is certified.", certified.tick(), founding.name);
    println!("  Its state hash is {}.", certified.header.state_hash());
    match certified.tick() {
        Tick(0) => println!("  The founding record itself vouches for it."),
        _ => println!(
            "  {} of {} witnesses signed it, where {} are a quorum.",
            certified.signers.count(),
            founding.committees.at(certified.tick()).size(),
            founding.committees.at(certified.tick()).quorum()
        ),
    }
    if certified.header.epoch > Epoch(0) {
        let epoch = certified.header.epoch;
        println!(
            "  Hand-overs lead from the founding record to their committee, of epoch {epoch}."
        );
    }
}

fn name(founding: &Founding, tick: Tick, witness: WitnessId) -> String {
    format!("{:?}", founding.committees.at(tick).cards()[usize::from(witness)].name)
}
