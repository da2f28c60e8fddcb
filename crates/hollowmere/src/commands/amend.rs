//! `hollowmere amend`: casts this witness's vote on the rules or the cap. See [`hollowmere_governance::amendment`].

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use hollowmere_governance::{
    amendment::{self, Amendment, SCHEDULE_ID, Schedule},
    chunks::ModuleName,
    modules::{MODULES_ID, Shelves},
    proposal::{Proposal, Source},
    upgrades::{UPGRADES_ID, Upgrades},
};
use hollowmere_protocol::{Build, Founding, Tick, Upgrade};
use hollowmere_state::Migration;

use super::{
    ports::Ports,
    status,
    voter::{self, Voter},
};
use crate::{
    Program,
    candidate::{Candidate, check_cap},
    files,
    node::{config, modules},
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").multiple(true).requires("first_tick"))]
pub struct Args {
    /// The module of rules to vote for. Your witness uploads it once a quorum has voted for the same one.
    #[arg(long, group = "change", value_name = "FILE", conflicts_with_all = ["build", "force"])]
    module: Option<PathBuf>,
    /// The version of the rules to vote for [default with --module: the module's newest].
    #[arg(long, group = "change", value_parser = clap::value_parser!(u32).range(1..))]
    rules_version: Option<u32>,
    /// The cap on a tick's work to vote for: from a quarter of the founding record's to eight times it.
    #[arg(long, group = "change", value_name = "UNITS")]
    tick_work: Option<u32>,
    /// The first tick of the change. Only votes that name the same change and the same tick add up, and the
    /// last of them must leave the notice that the founding record sets.
    #[arg(long, requires = "change", required_unless_present = "against")]
    first_tick: Option<Tick>,
    /// Vote to keep the rules in force. This takes back your last vote, and a quorum of such votes
    /// calls off an amendment that is adopted and not yet in force.
    #[arg(long, conflicts_with_all = ["change", "first_tick", "force"])]
    against: bool,
    /// The program whose native rules you vote for, as `hollowmere version` prints it [default: this one].
    /// Name another only if you know that yours was built from the same source.
    #[arg(long, requires = "rules_version", value_name = "HASH")]
    build: Option<Build>,
    /// Vote although this build lacks the version. If a quorum does, the world halts at that tick
    /// until a quorum has a build with it.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    voter: voter::Args,
}

pub async fn run(program: Program, args: Args) -> anyhow::Result<()> {
    let candidate = candidate(program, &args)?;
    let Args { rules_version, tick_work, first_tick, against, build, force, voter, .. } = args;
    let newest = program.game.version_newest();
    ensure!(
        force || candidate.is_some() || rules_version.is_none_or(|version| version <= newest),
        "this build has versions 1 to {newest} of the rules; install the one you vote for first"
    );
    let config = voter.config.clone().load()?;
    let founding = Arc::new(files::read_founding(&config.founding)?);
    let version = match &candidate {
        Some(candidate) => candidate.version_in(&founding, rules_version)?,
        None => rules_version.unwrap_or(0),
    };
    ensure!(
        force || candidate.is_some() || version == 0 || founding.game == program.game.name(),
        "this program has no native rules of {:?}; name a --module",
        founding.game
    );
    ensure!(
        candidate.is_some()
            || version == 0
            || founding.founding_module().is_none()
            || founding.game == Program::HOLLOWMERE.game.name(),
        "this world was founded on a module, and native rules of {:?} can certify a tick that never \
         replays; name a --module",
        founding.game
    );
    let range = founding.tick_work_range();
    ensure!(
        tick_work.is_none_or(|cap| range.contains(&cap)),
        "this world's cap must stay between {} and {}",
        range.start(),
        range.end()
    );
    let voter = Voter::connect(&voter, &founding, amendment::voter_id).await?;
    let upgrades = Upgrades::from_record(Some(&voter.look_up(UPGRADES_ID).await?));
    let source = match &candidate {
        Some(candidate) => Some(Source::Module(candidate.name)),
        None if version == 0 || !upgrades.has(Upgrade::MODULES) => None,
        None if build.is_some() => build.map(Source::Build),
        None => Some(Source::Build(own_build(&config).await?)),
    };
    let (first_tick, tick_work) = (first_tick.unwrap_or(Tick(0)), tick_work.unwrap_or(0));
    let choice = Proposal { amendment: Amendment { version, first_tick, tick_work }, source };
    check_in_time(choice, &voter.ports, voter.now).await?;
    if let Some(candidate) = &candidate {
        check_migration(candidate, version, upgrades, &voter.ports, voter.now).await?;
        offer(candidate, &config)?;
    }
    warn_of_other_sources(choice, &voter).await?;
    let Some(tick) = voter.cast(vec![choice.verb()]).await? else {
        if !against {
            println!("It must be cast by tick {}.", last_tick(choice, &founding));
        }
        return Ok(());
    };
    say_counted(choice, tick, &founding)
}

/// Offers a module to the witness of these settings, and votes for it with that witness's key.
/// Returns the tick in which the vote was counted.
pub async fn propose(
    config: config::Args,
    wasm: &[u8],
    amendment: Amendment,
) -> anyhow::Result<Tick> {
    let settings = config.clone().load()?;
    let founding = Arc::new(files::read_founding(&settings.founding)?);
    let source = ModuleName::of(wasm).map(Source::Module);
    modules::offer(&settings.state_folder, wasm)?;
    let voter = Voter::connect(&voter::Args::hot(config), &founding, amendment::voter_id).await?;
    ensure!(voter.custody.cold_key().is_none(), "only this seat's cold key votes for it");
    let tick = voter.cast(vec![Proposal { amendment, source }.verb()]).await?;
    Ok(tick.expect("the hot key has cast it"))
}

/// The file, or the program's own module for a version that it lacks natively.
fn candidate(program: Program, args: &Args) -> anyhow::Result<Option<Candidate>> {
    if let Some(path) = &args.module {
        return Candidate::read(path).map(Some);
    }
    let is_own =
        |version| version > program.game.version_newest() && version <= program.module_version;
    let own =
        program.module.filter(|_| args.rules_version.is_some_and(is_own) && args.build.is_none());
    own.map(|wasm| Candidate::new(wasm.into())).transpose()
}

/// Refuses a module whose migration would skip entities, and says what becomes of one that is under way.
async fn check_migration(
    candidate: &Candidate,
    version: u32,
    upgrades: Upgrades,
    ports: &Ports,
    now: Tick,
) -> anyhow::Result<()> {
    let place_from = async |least| {
        let (tick, record) = ports.record_from(Migration::ID, least).await?;
        anyhow::Ok((tick, Migration::from_record(Some(&record), &ports.founding)))
    };
    let (tick, before) = place_from(now).await?;
    if before.next == 0 && upgrades.has(Upgrade::WHOLE_MIGRATIONS) {
        return Ok(());
    }
    let (_, place) = place_from(tick.next()).await?;
    let is_moving = place != before;
    let due = candidate.migration_from(version, (place, is_moving), upgrades)?;
    if is_moving && place.next > 0 {
        let fate = match due == Some(place) {
            true => "goes on with the entities that are left by then",
            false => "lacks it, and leaves the entities that are left by then as they are",
        };
        eprintln!("The migration to version {} is under way. This module {fate}.", place.version);
    }
    Ok(())
}

fn offer(candidate: &Candidate, config: &config::Config) -> anyhow::Result<()> {
    if config.state_folder.try_exists()? {
        config.refuse_root_in_anothers_folder()?;
        modules::offer(&config.state_folder, &candidate.wasm)?;
    } else {
        eprintln!(
            "No witness keeps its state here, so another voter's must upload the module. Or copy \
             it into your witness's state folder as modules/{}.wasm.",
            candidate.name.hash
        );
    }
    Ok(())
}

/// This program, which must also be the one that the witness runs.
async fn own_build(config: &config::Config) -> anyhow::Result<Build> {
    let own = Build::of(hollowmere_state::this_program().context("cannot read this program")?);
    let report = status::fetch(&config::local_url(config.listen_admin)).await.ok();
    let running = report.and_then(|it| it.program.rsplit(' ').next()?.parse().ok()).unwrap_or(own);
    ensure!(
        running == own,
        "your witness runs the build {running}, and this program is {own}; restart the witness on \
         the build that you vote for"
    );
    Ok(own)
}

async fn warn_of_other_sources(choice: Proposal, voter: &Voter) -> anyhow::Result<()> {
    let Some(own) = choice.source else { return Ok(()) };
    let committee = voter.ports.founding.committees.at(voter.now.next());
    let others = committee.witness_ids().filter(|&seat| seat != voter.seat);
    let records = others.clone().map(|seat| voter.look_up(amendment::voter_id(seat)));
    let mut names = BTreeMap::<_, Vec<_>>::new();
    for (seat, record) in others.zip(try_join_all(records).await?) {
        let rival = Proposal::of_record(Some(&record))
            .filter(|it| it.amendment == choice.amendment && it.source != choice.source);
        if let Some(Proposal { source, .. }) = rival {
            let name = &committee.cards()[usize::from(seat)].name;
            names.entry(source).or_default().push(name.escape_debug().to_string());
        }
    }
    for (source, names) in names {
        let theirs = source.map_or("no build".into(), |source| format!("the {source:.16}"));
        eprintln!(
            "THESE VOTES DO NOT ADD UP: yours names the {own:.16}, and that of {} names {theirs}.",
            names.join(", ")
        );
    }
    Ok(())
}

/// Refuses a vote that could never be adopted after tick `now`, or that would put traders' stakes at risk.
pub async fn check_in_time(choice: Proposal, ports: &Ports, now: Tick) -> anyhow::Result<()> {
    if choice == Proposal::NONE {
        return Ok(());
    }
    let (founding, tick) = (&ports.founding, now.next());
    check_notice(choice, now, founding)?;
    let record = async |id| anyhow::Ok(ports.record_from(id, now).await?.1);
    let (upgrades, schedule, shelves) =
        tokio::try_join!(record(UPGRADES_ID), record(SCHEDULE_ID), record(MODULES_ID))?;
    let is_heard = choice.is_heard(Upgrades::from_record(Some(&upgrades)));
    ensure!(
        is_heard || choice.source.is_none(),
        "this world lacks {}, since not every seat has a build with it; `hollowmere status` names them",
        Upgrade::MODULES
    );
    ensure!(is_heard, "a vote for a version must now name its build; make a new ballot");
    let schedule = Schedule::from_record(Some(&schedule), founding);
    let shelves = Shelves::from_record(Some(&shelves));
    let in_force = shelves.source_at(&schedule, tick);
    ensure!(
        schedule.may_adopt(choice, in_force, tick, founding),
        "version {}{} and a cap of {} are in force, so this vote could never be adopted; name a \
         later version, or leave --rules-version out and name another cap",
        schedule.version_at(tick),
        in_force.map(|source| format!(" ({source:.16})")).unwrap_or_default(),
        schedule.tick_work_at(tick)
    );
    let (version, cap) = (schedule.version_at(tick), schedule.tick_work_at(tick));
    let or_kept = |voted, kept| if voted == 0 { kept } else { voted };
    let Amendment { version: voted, tick_work, .. } = choice.amendment;
    // A world that is at risk already may still raise its cap, or patch its rules.
    if or_kept(voted, version) != version || or_kept(tick_work, cap) < cap {
        check_cap(&founding.game, or_kept(voted, version), or_kept(tick_work, cap))?;
    }
    if let Some(coming) = shelves.coming(&schedule, tick).filter(|&coming| coming != choice) {
        let coming = format!("{coming:.16} from tick {}", coming.amendment.first_tick);
        match choice.module().is_some_and(|module| shelves.upload_calls_off(module, in_force)) {
            true => eprintln!(
                "Once a quorum has voted for this, {coming} is called off, even if the upload then \
                 ends too late for this to be adopted."
            ),
            false => eprintln!("If adopted, this takes the place of {coming}."),
        }
    }
    Ok(())
}

fn check_notice(choice: Proposal, now: Tick, founding: &Founding) -> anyhow::Result<()> {
    ensure!(
        choice.amendment.leaves_notice(now + 1, founding),
        "tick {} is too soon: the world is at tick {now}, and an amendment needs {} ticks of \
         notice after the deciding vote",
        choice.amendment.first_tick,
        founding.notice_ticks
    );
    Ok(())
}

/// Fails if `tick`, in which the vote was recorded, was too late after all.
pub fn say_counted(choice: Proposal, tick: Tick, founding: &Founding) -> anyhow::Result<()> {
    let quorum = founding.committees.at(tick).quorum();
    if choice == Proposal::NONE {
        println!(
            "Counted in tick {tick}: keep the rules in force. It takes {quorum} such votes to call \
             off an adopted amendment; `hollowmere status` shows them."
        );
    } else {
        check_notice(choice, tick - 1, founding)?;
        let (first_tick, last_tick) = (choice.amendment.first_tick, last_tick(choice, founding));
        let upload = if choice.module().is_some() { " and then the upload" } else { "" };
        println!(
            "Counted in tick {tick}: {choice} from tick {first_tick}. It takes {quorum} \
             such votes{upload} by tick {last_tick}; `hollowmere status` shows them."
        );
    }
    Ok(())
}

/// The last in which a quorum can adopt it.
fn last_tick(choice: Proposal, founding: &Founding) -> Tick {
    choice.amendment.first_tick - u64::from(founding.notice_ticks) - 1
}
