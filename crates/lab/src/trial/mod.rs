//! Trials with real witness processes: all on this machine, or one on each of many.

mod folders;
mod follower;
mod keeper;
pub(crate) mod machine;
pub mod many;
pub mod meet;
mod outages;
pub mod phantoms;
mod placement;
pub mod relay;
mod relays;
mod site;
mod status;
mod succession;
mod traffic;
pub(crate) mod usage;
pub mod witness;
pub mod world;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use folders::Folders;
use follower::Follower;
use hollowmere::{node::folder::files_in, replay::Source};
use hollowmere_history::Archive;
use hollowmere_protocol::{Founding, Roots};
pub use machine::prepare_process;
use machine::{Owned, Scratch};
use phantoms::Phantoms;
use placement::{Placement, reserve_cores};
use rayon::prelude::*;
use site::{Layout, Site};

use crate::{
    check, html,
    packets::{PacketNetwork, Party},
    run::{self, Crash, Imitation, Run, unix_ms},
    schedule::mementos,
    workload::{Workload, World},
};

/// A process may have 20,000 open files, and a bot that is changing witness has two.
const BOTS_PER_PROCESS: u32 = 8_000;
/// Far fewer threads would carry the mean. But all updates of a tick leave at once, and would wait for them.
const CORES_PER_FORWARDER: usize = 2;
/// 110 ticks, and time for the bots to write their records.
const DRAIN_MS_MAX: u64 = 66_000 + 30_000;

/// Founds a world, runs its witnesses and bots here, injects the faults, and checks the promises.
#[derive(clap::Args)]
pub struct Args {
    pub workload: PathBuf,
    /// For the records and the reports. An earlier run in it is replaced.
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Where the witnesses' disks are while the trial runs.
    #[arg(long, value_name = "FOLDER", default_value_os_t = std::env::temp_dir())]
    pub scratch: PathBuf,
    /// The cores that each witness plans for [default: its share of this machine's, or of `shared_cores`].
    #[arg(long)]
    pub threads: Option<usize>,
    /// The cap on a tick's work, whatever the workload says.
    #[arg(long, value_name = "UNITS")]
    pub tick_work: Option<u32>,
    /// Use real packets, whatever the workload says. That needs root.
    #[arg(long)]
    pub real_packets: bool,
    /// Another build of the lab, which plays half of the bots: those of the odd troupes. It may have an earlier client.
    #[arg(long, value_name = "PROGRAM")]
    pub half_played_by: Option<PathBuf>,
}

/// Returns whether every promise was kept.
pub fn run(args: &Args) -> Result<bool> {
    let mut workload = Workload::read_for_a_trial(&args.workload)?;
    workload.world.tick_work = args.tick_work.or(workload.world.tick_work);
    workload.network.real_packets |= args.real_packets;
    if let Some(program) = &args.half_played_by {
        let said = machine::lab_program(program, "bots").arg("--help").output();
        ensure!(
            said.is_ok_and(|it| it.status.success()),
            "{} is no build of the lab",
            program.display()
        );
    }
    let World { witnesses: count, shared_cores, .. } = workload.world;
    let (cores, machines) = (machine::cores(), format!("1 x {}", machine::describe()));
    let witness_cores =
        shared_cores.map(|count| reserve_cores(count, "shared_cores")).transpose()?;
    let relay_cores =
        |_| workload.world.relay_cores.map(|it| reserve_cores(it, "relay_cores")).transpose();
    let relay_cores = workload.relays().map(relay_cores).collect::<Result<Vec<_>>>()?;
    let mut packets = enter_packet_network(&workload, cores.div_ceil(CORES_PER_FORWARDER))?;
    begin_run(&args.out, &fs::read(&args.workload)?)?;
    packets.iter().try_for_each(|packets| packets.record(&args.out))?;
    let commit = commit();
    let real = workload.real(count);
    let copies = real + mementos(&workload).iter().map(|one| one.witnesses.len()).sum::<usize>();
    let copies =
        copies + usize::from(workload.follower.is_some()) + workload.machine_count() - count;
    let scratch = Scratch::new(&args.scratch, workload.world.state_mb * copies as u64 * 5 / 4)?;
    let ports = machine::claim_ports(count)?;
    let spare_ports = machine::claim_ports(workload.machine_count() - count)?;
    let relay_ports = machine::claim_ports(workload.relays().len())?;
    let folders = |witness: usize| {
        let disk = scratch.path.join(witness.to_string());
        (witness, Folders::under(&disk, &disk))
    };
    let gateway = |(party, ports): (Party, &machine::Ports)| match packets {
        Some(_) => format!("{}:{}", party.address(), ports.first),
        None => format!("127.0.0.1:{}", ports.first),
    };
    let placement = |party, cores| Placement {
        cores,
        namespace: packets.as_ref().map(|it| it.namespace(party).clone()),
    };
    let relays = workload.relays().zip(relay_cores);
    let layout = Layout {
        run: args.out.clone(),
        gateways: (0..).map(Party::Witness).zip(&ports).map(gateway).collect(),
        relay_addresses: workload
            .relays()
            .map(Party::Relay)
            .zip(&relay_ports)
            .map(gateway)
            .collect(),
        relays: relays
            .map(|(relay, cores)| (relay, placement(Party::Relay(relay), cores)))
            .collect(),
        newcomers_ports: spare_ports.iter().map(|ports| ports.first).collect(),
        witnesses: (0..real).map(folders).collect(),
        placements: (0..real)
            .map(|id| (id, placement(Party::Witness(id), witness_cores)))
            .collect(),
        threads: args.threads.unwrap_or((shared_cores.unwrap_or(cores) / real).clamp(1, 8)),
        network: if packets.is_some() { Imitation::RealPackets } else { Imitation::Modelled },
        faults_from_outside: false,
        log_bytes_max: 20_000_000,
    };

    tracing::info!("founding a world of {} MB for {count} witnesses", workload.world.state_mb);
    let roots = lay_first_state(&workload, &layout.witnesses)?;
    let disk = scratch.path.join(run::FOLLOWER);
    let prepare = |wanted| Follower::prepare(wanted, &disk, &layout.witnesses[&0]);
    let mut follower = workload.follower.map(prepare).transpose()?;
    let prepare = || Phantoms::prepare(&workload, &layout.witnesses[&0]);
    let mut phantoms = workload.world.phantoms.then(prepare).transpose()?;
    // With phantoms, the state must be loaded by then: see `Switch::opens_at_ms`.
    let loading_ms = if workload.world.phantoms { 8_000 } else { 1_000 };
    let founding = world::founding(&workload, roots, unix_ms() + loading_ms)?;
    phantoms::check_faults(&workload, &founding)?;
    fs::write(args.out.join(run::FOUNDING), founding.to_json())?;
    usage::record_load(&args.out, "all")?;
    let mut site = Site::start(&workload, &founding, &layout)?;
    phantoms.as_mut().map_or(Ok(()), |phantoms| phantoms.start(&layout, packets.as_ref()))?;
    await_witnesses(&site, &workload, &founding)?;

    let mut gateways = layout.all_gateways();
    if let Some(follower) = &mut follower {
        follower.start(&layout)?;
        gateways.push(follower.address.clone());
    }

    // Bots log on before the first phase.
    let first = workload.phases[0];
    let start_ms = unix_ms() + 3_000 + u64::from(first.online + first.spectators) / 10;
    let run =
        Run { place: "one-machine".into(), machines, network: layout.network, commit, start_ms };
    run::write_json(&args.out.join(run::RUN), &run)?;
    let shards = workload.most_connected().div_ceil(BOTS_PER_PROCESS).max(1);
    let shards = shards.next_multiple_of(1 + u32::from(args.half_played_by.is_some()));
    let bots = |shard| {
        let program = args.half_played_by.as_deref().filter(|_| shard % 2 == 1);
        let mut bots = bots(program, &args.out, shard, shards, start_ms, &gateways);
        bots.args(packets.is_some().then_some("--real-packets")).spawn().map(Owned)
    };
    let mut bots = (0..shards).map(bots).collect::<Result<Vec<_>, _>>()?;
    tracing::info!("playing for {} s", workload.length_ms() / 1000);
    let deadline_ms = start_ms + workload.length_ms() + DRAIN_MS_MAX;
    site.conduct(start_ms, || {
        ensure!(unix_ms() < deadline_ms, "the bots did not stop after the drain");
        follower.as_mut().map_or(Ok(()), Follower::check_alive)?;
        phantoms.as_mut().map_or(Ok(()), Phantoms::check_alive)?;
        packets.as_mut().map_or(Ok(()), PacketNetwork::check_alive)?;
        have_ended(&mut bots)
    })?;

    let founding = Arc::new(founding);
    drop((site, follower));
    let model = phantoms.as_mut().map(|phantoms| phantoms.stop(&founding));
    drop(packets);
    gather_history(&founding, &layout, model.filter(|_| !workload.faults.is_empty()))?;
    drop((scratch, phantoms));
    tracing::info!("checking");
    conclude(&args.out)
}

/// If the workload needs real packets, moves the calling thread, and so all that it starts, into their network.
fn enter_packet_network(workload: &Workload, threads: usize) -> Result<Option<PacketNetwork>> {
    let Workload { network, world, seed, .. } = workload;
    if !network.needs_real_packets() {
        return Ok(None);
    }
    let packets = PacketNetwork::start(network, world.witnesses, *seed, threads)?;
    packets.namespace(Party::Lab).enter()?;
    Ok(Some(packets))
}

/// Judges the records in a run's folder, writes both reports, and prints the outcome.
pub fn conclude(dir: &Path) -> Result<bool> {
    let report = check::run(dir)?;
    let crashes: Vec<Crash> = run::read_json(&dir.join(run::CRASHES)).unwrap_or_default();
    let page = html::write(dir, &report, &crashes)?;
    println!("{report}");
    println!("See {}", page.display());
    Ok(report.passed())
}

/// Only what a run writes is removed, so that a mistyped `--out` costs nothing.
pub(crate) fn begin_run(dir: &Path, workload: &[u8]) -> Result<()> {
    if dir.join(run::WORKLOAD).exists() {
        for folder in [
            run::ARCHIVE,
            run::LOAD,
            run::FOLLOWER,
            run::PHANTOMS,
            run::RELAYS,
            "clients",
            "verdicts",
            "witnesses",
        ] {
            let _ = fs::remove_dir_all(dir.join(folder));
        }
        for file in [
            run::RUN,
            run::FAULTS,
            run::USAGE,
            run::CRASHES,
            run::INSIDE,
            run::PACKETS,
            check::REPORT,
            html::PAGE,
        ] {
            let _ = fs::remove_file(dir.join(file));
        }
    }
    fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    Ok(fs::write(dir.join(run::WORKLOAD), workload)?)
}

/// Generates it once, and gives each witness a copy of its own.
fn lay_first_state(workload: &Workload, witnesses: &BTreeMap<usize, Folders>) -> Result<Roots> {
    let first = files_in(&witnesses[&0].state);
    let roots = world::first_state(workload, Some(&first), machine::cores())?;
    let others = witnesses.par_iter().filter(|(witness, _)| **witness != 0);
    others.try_for_each(|(_, folders)| folders::mirror(&first, &files_in(&folders.state)))?;
    for (&witness, folders) in witnesses {
        hollowmere::node::found_log(&folders.log, &world::key(workload, witness))?;
    }
    // Or the first syncs of the trial would wait for all this to be written.
    rustix::fs::syncfs(fs::File::open(&first)?)?;
    Ok(roots)
}

fn start_time_max(workload: &Workload) -> Duration {
    Duration::from_millis(90_000 + workload.world.state_mb * 10)
}

fn await_witnesses(site: &Site, workload: &Workload, founding: &Founding) -> Result<()> {
    let deadline = Instant::now() + start_time_max(workload);
    loop {
        ensure!(site.crashes().is_empty(), "a witness or a relay stopped before the trial began");
        let laggards = site.laggards(founding);
        if laggards.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "witnesses or relays {laggards:?} did not get up to the present tick"
        );
        thread::sleep(Duration::from_millis(250));
    }
}

fn bots(
    program: Option<&Path>,
    dir: &Path,
    shard: u32,
    shards: u32,
    start_ms: u64,
    gateways: &[String],
) -> Command {
    let mut command = program
        .map_or_else(|| machine::this_program("bots"), |it| machine::lab_program(it, "bots"));
    command.arg("--dir").arg(dir).args([
        format!("--shard={shard}"),
        format!("--shards={shards}"),
        format!("--start-ms={start_ms}"),
        format!("--addresses={}", gateways.join(",")),
    ]);
    command
}

fn have_ended(bots: &mut [Owned]) -> Result<bool> {
    let mut all = true;
    for process in bots {
        let status = process.0.try_wait()?;
        ensure!(status.is_none_or(|status| status.success()), "a process of bots failed");
        all &= status.is_some();
    }
    Ok(all)
}

fn open_disks(founding: &Arc<Founding>, layout: &Layout, model: Option<Folders>) -> Result<Source> {
    let first_newcomer = layout.gateways.len();
    let newcomers = first_newcomer..first_newcomer + layout.newcomers_ports.len();
    let mut disks = Vec::from_iter(layout.witnesses.values().cloned().chain(model));
    for founder in layout.witnesses.values() {
        disks.extend(newcomers.clone().map(|machine| founder.of_newcomer(machine)));
    }
    let folders = disks.iter().flat_map(|folders| [&folders.archive, &folders.log]);
    let holds_something = |folder: &&PathBuf| !folders::files(folder).is_empty();
    let places: Vec<_> =
        folders.filter(holds_something).map(|folder| folder.to_string_lossy()).collect();
    Source::open(founding, &places)
}

/// From the disks of the dead witnesses, so what clients saw must really have been written. A tick
/// that no disk has ends the archive, and the checker names it.
fn gather_history(founding: &Arc<Founding>, layout: &Layout, model: Option<Folders>) -> Result<()> {
    let archive = Archive::folder(&layout.run.join(run::ARCHIVE))?;
    if let Err(error) =
        open_disks(founding, layout, model).and_then(|mut all| all.copy_to(&archive))
    {
        tracing::error!("the history is not whole: {error:#}");
    }
    Ok(())
}

/// The commit that this program was built from: see `build.rs`.
pub(crate) fn commit() -> String {
    env!("HOLLOWMERE_LAB_COMMIT").into()
}
