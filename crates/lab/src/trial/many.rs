//! A trial on many machines, from plain command lines. `bench/README.md` has the recipe.
//!
//! The machines share only the workload file, the address list and a start time. Each derives the
//! founding record and the fault schedule for itself, and leaves a small folder of records.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fs, io,
    net::TcpListener,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use hollowmere::node::folder::files_in;
use hollowmere_protocol::{Founding, Roots, encode};

use super::{
    BOTS_PER_PROCESS, DRAIN_MS_MAX, begin_run,
    folders::{self, Folders},
    machine::{self, Owned},
    site::{Layout, Site},
    status::Enquirer,
    usage, witness, world,
};
use crate::{
    check::Clerk,
    run::{self, Crash, Run, Usage, read_json, unix_ms, write_json},
    schedule::FaultLog,
    workload::{Workload, World},
};

/// The world is founded this long before the first phase, so that it is ticking when bots log on.
const AGE_AT_START_MS: u64 = 10_000;
const EXPORT_EVERY: Duration = Duration::from_secs(5);
const ROOTS: &str = "roots.json";
/// Each machine's run folder, within its working folder.
const RECORDS: &str = "records";

/// Many machines, step 1, on each of them: generates the first state, or for bots only its roots.
#[derive(clap::Args)]
pub struct Prepare {
    workload: PathBuf,
    /// This machine's working folder, with room for the state. An earlier trial in it is removed.
    #[arg(long, value_name = "FOLDER")]
    work: PathBuf,
    /// This machine will run bots, and keeps no state.
    #[arg(long)]
    bots: bool,
    /// Keeps a copy of the first state here, and takes it from here if it has been kept before.
    /// Empty the folder when the program changes.
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Common {
    /// As given to `prepare`.
    #[arg(long, value_name = "FOLDER")]
    work: PathBuf,
    /// Every witness's host:port for players, by id. One port higher, witnesses link up over UDP,
    /// and hosts answer the bots' machines over TCP. Then every witness's first relay, every witness's second, and so on.
    #[arg(long, value_delimiter = ',', required = true)]
    addresses: Vec<String>,
    /// When the first phase begins, in Unix milliseconds: the same on all machines.
    #[arg(long)]
    start_ms: u64,
    /// For this machine's records, which `gather` needs.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

/// Many machines, step 2: runs one witness or one relay, and does to it what the workload's faults say.
#[derive(clap::Args)]
pub struct Host {
    #[command(flatten)]
    common: Common,
    #[arg(long)]
    witness: usize,
    /// Runs this one of the witness's relays, from 0, in place of the witness. `prepare --bots` is enough for that.
    #[arg(long, value_name = "NUMBER", conflicts_with_all = ["log_disk", "tick_work", "faults_from_outside"])]
    relay: Option<usize>,
    /// Where the witness's log goes, if not in the working folder.
    #[arg(long, value_name = "FOLDER")]
    log_disk: Option<PathBuf>,
    /// The cores that the witness plans for [default: all].
    #[arg(long)]
    threads: Option<usize>,
    /// The cap on a tick's work, whatever the workload says: the same on all witnesses' machines.
    #[arg(long, value_name = "UNITS")]
    tick_work: Option<u32>,
    /// Adds the workload's delay and loss, for machines that are close together.
    #[arg(long)]
    add_distance: bool,
    /// Only records the workload's faults, because something else really does them to the machines.
    /// After each, the same command line goes on with the same trial.
    #[arg(long)]
    faults_from_outside: bool,
    /// How long it runs on after the last phase, for the bots' machines to fetch the history.
    #[arg(long, default_value_t = 900)]
    linger_s: u64,
    /// Also ends once its standard input does. Pipe in a `meet` to which the bots' machines come last.
    #[arg(long)]
    until_input_ends: bool,
}

/// Many machines, step 2: plays a share of the bots, and judges their records against the history.
#[derive(clap::Args)]
pub struct Play {
    #[command(flatten)]
    common: Common,
    /// Which of the bots' machines this is, from 0.
    #[arg(long)]
    machine: u32,
    /// How many machines run bots.
    #[arg(long)]
    machines: u32,
    /// Adds the delay between the workload's regions, for machines that are close together.
    #[arg(long)]
    add_distance: bool,
    /// The cores that the bots use: the same on every machine [default: all].
    #[arg(long)]
    threads: Option<u32>,
}

/// Many machines, step 3: joins the machines' records into one run, and checks it.
#[derive(clap::Args)]
pub struct Gather {
    /// Folders that hold every machine's records, at any depth.
    #[arg(required = true)]
    from: Vec<PathBuf>,
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Prepare {
    pub fn run(&self) -> Result<()> {
        let (workload, began) = (Workload::read_for_a_trial(&self.workload)?, Instant::now());
        ensure!(workload.follower.is_none(), "only `trial` runs a [follower]");
        ensure!(!workload.world.phantoms, "only `trial` runs `phantoms`");
        let folders = Folders::under(&self.work, &self.work);
        let _ = fs::remove_file(self.work.join(ROOTS));
        folders.wipe()?;
        let _ = fs::remove_dir_all(self.work.join(RECORDS));
        begin_run(&self.work.join(RECORDS), &fs::read(&self.workload)?)?;
        let state = (!self.bots).then(|| files_in(&folders.state));
        let roots = self.first_state(&workload, state.as_deref())?;
        write_json(&self.work.join(ROOTS), &roots)?;
        rustix::fs::syncfs(fs::File::open(&self.work)?)?;
        println!("first state {:.16} in {:.1?}", roots.entities, began.elapsed());
        Ok(())
    }

    fn first_state(&self, workload: &Workload, state: Option<&Path>) -> Result<Roots> {
        let Some(keep) = &self.keep else {
            return world::first_state(workload, state, machine::cores());
        };
        let module = world::rules(workload)?.module.map(|module| module.name);
        let name = blake3::hash(&encode(&(world::params(workload)?, module, self.bots)));
        let kept = keep.join(&name.to_hex()[..16]);
        let kept_state = kept.join("state");
        // The roots are written last, so a state that was cut short is made again.
        if !kept.join(ROOTS).exists() {
            let _ = fs::remove_dir_all(&kept);
            fs::create_dir_all(&kept)?;
            let into = state.map(|_| kept_state.as_path());
            write_json(&kept.join(ROOTS), &world::first_state(workload, into, machine::cores())?)?;
        }
        if let Some(state) = state {
            folders::mirror(&kept_state, state)?;
        }
        read_json(&kept.join(ROOTS))
    }
}

impl Common {
    fn records(&self) -> PathBuf {
        self.work.join(RECORDS)
    }

    /// What `prepare` left is used up by one trial, and only that trial can go on with it.
    fn roots_in_use(&self) -> PathBuf {
        self.work.join(RECORDS).join(format!("roots-{}.json", self.start_ms))
    }

    /// Not the whole file system: the start is near, and does not wait for other programs' writes.
    fn sync_records(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.records())? {
            fs::File::open(entry?.path())?.sync_all()?;
        }
        fs::File::open(self.records())?.sync_all()?;
        fs::File::open(&self.work)?.sync_all()
    }

    /// The cap may follow from the witnesses' machines, which only they know.
    fn ask_for_the_cap(&self, world: &mut World) -> Result<()> {
        let witnesses = Enquirer::new(&self.addresses[..world.witnesses])?;
        world.tick_work = Some(witnesses.tick_work(self.start_ms)?);
        Ok(())
    }

    fn found(
        &self,
        resumes: bool,
        network: run::Imitation,
        choose_cap: impl FnOnce(&mut World) -> Result<()>,
    ) -> Result<(Workload, Founding)> {
        let path = if resumes { self.roots_in_use() } else { self.work.join(ROOTS) };
        let roots: Roots = read_json(&path).context("run `prepare` before each trial")?;
        let mut workload = Workload::read(&self.records().join(run::WORKLOAD))?;
        let count = workload.world.witnesses + workload.relays().len();
        ensure!(
            self.addresses.len() == count,
            "give {count} addresses, one for each witness and then for each relay"
        );
        let ahead_s = self.start_ms.saturating_sub(unix_ms()) / 1000;
        ensure!(
            resumes || (1..3_600).contains(&ahead_s),
            "--start-ms must be within the next hour"
        );
        choose_cap(&mut workload.world)?;
        let founding =
            world::founding(&workload, roots, self.start_ms.saturating_sub(AGE_AT_START_MS))?;
        fs::rename(path, self.roots_in_use())?;
        fs::write(self.records().join(run::FOUNDING), founding.to_json())?;
        let (place, machines) = ("many-machines".into(), machine::describe());
        let run = Run { place, machines, network, commit: String::new(), start_ms: self.start_ms };
        write_json(&self.records().join(run::RUN), &run)?;
        fs::create_dir_all(&self.out)?;
        let _ = fs::remove_file(self.out.join(PARCEL));
        println!("world {:.16} starts in {ahead_s} s", founding.id());
        Ok((workload, founding))
    }
}

impl Host {
    pub fn run(&self) -> Result<()> {
        let common = &self.common;
        let resumes = self.faults_from_outside && common.roots_in_use().exists();
        let (workload, founding) =
            common.found(resumes, imitation(self.add_distance), |world| {
                if self.relay.is_some() {
                    return common.ask_for_the_cap(world);
                }
                world
                    .machine_cores
                    .get_or_insert(self.threads.unwrap_or_else(machine::cores) as u32);
                world.tick_work = self.tick_work.or(world.tick_work);
                Ok(())
            })?;
        ensure!(self.witness < workload.world.witnesses, "there is no such witness");
        let folders = Folders::under(&common.work, self.log_disk.as_ref().unwrap_or(&common.work));
        let relay = self.relay.map(|nth| workload.relays_of(self.witness).nth(nth));
        let relay = relay.map(|relay| relay.context("there is no such relay")).transpose()?;
        ensure!(relay.is_some() || folders.state.exists(), "this machine was prepared for bots");
        if !resumes && relay.is_none() {
            // They are another world's.
            for folder in [&folders.log, &folders.archive] {
                let _ = fs::remove_dir_all(folder);
            }
            hollowmere::node::found_log(&folders.log, &world::key(&workload, self.witness))?;
            common.sync_records()?;
        }
        // A newcomer shares its leaver's host, on ports above those of every founder.
        let ports = common.addresses.iter().map(|address| Ok(witness::split(address)?.1));
        let highest = ports.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0);
        let newcomer_count = workload.machine_count() - workload.world.witnesses;
        let (gateways, relay_addresses) = common.addresses.split_at(workload.world.witnesses);
        let layout = Layout {
            newcomers_ports: (highest..u16::MAX).step_by(2).skip(1).take(newcomer_count).collect(),
            run: common.records(),
            gateways: gateways.to_vec(),
            witnesses: relay.is_none().then_some((self.witness, folders)).into_iter().collect(),
            relay_addresses: relay_addresses.to_vec(),
            relays: relay.map(|relay| (relay, Default::default())).into_iter().collect(),
            placements: BTreeMap::new(),
            threads: self.threads.unwrap_or_else(machine::cores),
            network: imitation(self.add_distance),
            faults_from_outside: self.faults_from_outside,
            log_bytes_max: 500_000,
        };
        let name = relay.map_or(format!("witnesses-{}", self.witness), |it| format!("relays-{it}"));
        usage::record_load(&layout.run, &name)?;
        let _clerk = relay.is_none().then(|| self.start_clerk(&founding, gateways)).transpose()?;
        let mut site = Site::start(&workload, &founding, &layout)?;
        while unix_ms() + 2_000 < common.start_ms {
            thread::sleep(Duration::from_millis(500));
            if site.laggards(&founding).is_empty() {
                println!(
                    "ticking, {} ms before the start",
                    common.start_ms.saturating_sub(unix_ms())
                );
                break;
            }
        }
        let end_ms = common.start_ms + workload.length_ms();
        let (records, out) = (common.records(), common.out.clone());
        // All along, so that a run can be looked into, and a lost machine costs little.
        let (stop, stopped) = mpsc::channel::<()>();
        let exporter = thread::spawn(move || -> Result<()> {
            while stopped.recv_timeout(EXPORT_EVERY) == Err(RecvTimeoutError::Timeout)
                && unix_ms() < end_ms + DRAIN_MS_MAX
            {
                export(&records, &out)?;
            }
            Ok(())
        });
        let read_input = || thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
        let input = self.until_input_ends.then(read_input);
        site.conduct(common.start_ms, || {
            let is_dismissed = input.as_ref().is_some_and(|input| input.is_finished());
            Ok(is_dismissed || unix_ms() > end_ms + self.linger_s * 1000)
        })?;
        drop(stop);
        exporter.join().expect("exporting does not panic")?;
        export(&common.records(), &common.out)
    }

    /// The clerk is idle until the bots' machines judge their records.
    fn start_clerk(
        &self,
        founding: &Founding,
        gateways: &[String],
    ) -> Result<tokio::runtime::Runtime> {
        let own = &gateways[self.witness];
        let (ip, port) = (witness::listening_ip(witness::split(own)?.0), Clerk::port(own)?);
        let listener = TcpListener::bind((ip, port))
            .with_context(|| format!("cannot listen for the bots' machines on TCP port {port}"))?;
        Clerk::new(founding, gateways, Some(self.witness)).serve(listener)
    }
}

impl Play {
    pub fn run(&self) -> Result<()> {
        let Self { common, machine, machines, threads, add_distance } = self;
        ensure!(machine < machines, "machines are numbered from 0 to --machines less one");
        let (workload, _) =
            common.found(false, imitation(*add_distance), |world| common.ask_for_the_cap(world))?;
        usage::record_load(&common.records(), &format!("bots-{machine}"))?;
        let own = workload.most_connected().div_ceil(machines * BOTS_PER_PROCESS).max(1);
        let threads = (threads.unwrap_or(machine::cores() as u32) / own).max(1);
        let log_on_ms = common.start_ms - AGE_AT_START_MS + 2_000;
        thread::sleep(Duration::from_millis(log_on_ms.saturating_sub(unix_ms())));
        let start = |shard| {
            let (dir, shards) = (common.records(), own * machines);
            let mut bots =
                super::bots(None, &dir, shard, shards, common.start_ms, &common.addresses);
            bots.args((!add_distance).then_some("--real-network"));
            bots.arg("--judge").arg(format!("--threads={threads}")).spawn().map(Owned)
        };
        let mut bots =
            (machine * own..(machine + 1) * own).map(start).collect::<Result<Vec<_>, _>>()?;
        while !super::have_ended(&mut bots)? {
            thread::sleep(Duration::from_millis(200));
        }
        export(&common.records(), &common.out)?;
        println!(
            "judged; the verdict is {} kB",
            fs::metadata(common.out.join(PARCEL))?.len() / 1000
        );
        Ok(())
    }
}

/// One machine's run folder without the clients' full records: compressed, in one file.
const PARCEL: &str = "records.zst";
type Parcel = BTreeMap<String, Vec<u8>>;

fn export(records: &Path, out: &Path) -> Result<()> {
    let mut parcel = Parcel::new();
    for (path, _) in folders::files(records) {
        let name = path.strip_prefix(records)?;
        if !name.starts_with("clients")
            && let Ok(bytes) = fs::read(&path)
        {
            parcel.insert(name.display().to_string(), bytes);
        }
    }
    let mut draft = tempfile::NamedTempFile::new_in(out)?;
    zstd::stream::copy_encode(&borsh::to_vec(&parcel)?[..], &mut draft, 3)?;
    draft.persist(out.join(PARCEL))?;
    Ok(())
}

impl Gather {
    /// Returns whether every promise was kept.
    pub fn run(&self) -> Result<bool> {
        let files = self.from.iter().flat_map(|folder| folders::files(folder));
        let read = |path: PathBuf| {
            let parcel = || {
                anyhow::Ok(hollowmere_protocol::decode(&zstd::decode_all(fs::File::open(&path)?)?)?)
            };
            parcel().with_context(|| format!("cannot read {}", path.display()))
        };
        let parcels = files.map(|(path, _)| path).filter(|path| path.ends_with(PARCEL)).map(read);
        let parcels = parcels.collect::<Result<Vec<Parcel>>>()?;
        let first = parcels.first().with_context(|| format!("found no {PARCEL}"))?;
        let same_world = |parcel: &Parcel| parcel.get(run::FOUNDING) == first.get(run::FOUNDING);
        ensure!(parcels.iter().all(same_world), "these are the records of more than one run");

        begin_run(&self.out, first.get(run::WORKLOAD).context("the workload is missing")?)?;
        let mut machines = BTreeMap::<_, usize>::new();
        let (mut logs, mut usage, mut crashes) =
            (BTreeMap::new(), Vec::<Usage>::new(), Vec::<Crash>::new());
        for parcel in &parcels {
            for (name, bytes) in parcel.iter().filter(|(name, _)| !name.contains("..")) {
                let path = self.out.join(name.trim_start_matches('/'));
                fs::create_dir_all(path.parent().unwrap_or(&self.out))?;
                fs::write(path, bytes)?;
            }
            // The files that every machine has are now this machine's.
            let hosted = |kind: &'static str| {
                parcel.keys().find_map(|name| {
                    let number = name.strip_prefix(kind)?.split('/').nth(1)?;
                    Some((kind, number.parse::<usize>().ok()?))
                })
            };
            let hosted = hosted("witnesses").or_else(|| hosted(run::RELAYS));
            let run: Run = read_json(&self.out.join(run::RUN))?;
            *machines
                .entry((Reverse(hosted.map_or("bots", |it| it.0)), run.machines))
                .or_default() += 1;
            if let Some((_, gateway)) = hosted {
                logs.insert(gateway, read_json::<FaultLog>(&self.out.join(run::FAULTS))?);
                usage.extend(read_json::<Vec<Usage>>(&self.out.join(run::USAGE))?);
                crashes.extend(read_json::<Vec<Crash>>(&self.out.join(run::CRASHES))?);
            }
        }
        let workload = Workload::read(&self.out.join(run::WORKLOAD))?;
        let everybody = (0..workload.world.witnesses).chain(workload.relays());
        let missing: BTreeSet<_> =
            everybody.filter(|witness| !logs.contains_key(witness)).collect();
        let kinds = machines
            .iter()
            .map(|((Reverse(task), kind), count)| format!("{count} x {kind} for {task}"));
        let mut machines = kinds.collect::<Vec<_>>().join("; ");
        if !missing.is_empty() {
            machines += &format!("; the records of witnesses {missing:?} are missing");
            tracing::warn!("{machines}");
        }
        let run = Run { machines, commit: super::commit(), ..read_json(&self.out.join(run::RUN))? };
        write_json(&self.out.join(run::RUN), &run)?;
        write_json(&self.out.join(run::FAULTS), &FaultLog::gather(logs, workload.world.witnesses))?;
        write_json(&self.out.join(run::USAGE), &usage)?;
        write_json(&self.out.join(run::CRASHES), &crashes)?;
        super::conclude(&self.out)
    }
}

fn imitation(add_distance: bool) -> run::Imitation {
    if add_distance { run::Imitation::Modelled } else { run::Imitation::Outside }
}
