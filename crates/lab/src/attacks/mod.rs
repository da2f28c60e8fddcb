//! Hostile players against the shipped program, with its default parameters and limits.
//!
//! Each attack gets a new world of four witnesses, in which honest players are already playing. Nothing is
//! sent anywhere but to loopback. `docs/internals/lab.md` describes the attacks and the report.

mod addresses;
mod attacker;
mod catalogue;
mod honest;
mod link;
mod report;
mod world;

use std::{
    env, fs,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::{runtime::Runtime, time::sleep};

use crate::{run::write_json, trial};
use addresses::Origin;
use attacker::Attacker;
use catalogue::{ATTACKS, Attack};
use honest::Honest;
pub use report::Report;
use world::{Meter, World};

/// The cores of the recommended machine. The attacker and the honest players get as many threads.
const CORES: usize = 4;

/// Runs hostile players against four witnesses of the shipped program, on loopback.
#[derive(clap::Args)]
pub struct Args {
    /// An attack's name or number, or `all`.
    name: String,
    /// Where to write each attack's report, and the attacked witness's log.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The program to attack [default: the `hollowmere` beside this one].
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Give the attacked witness 4 cores of its own, and everybody else other ones. Needs 9 cores.
    #[arg(long)]
    pin: bool,
    /// Honest players know no witness but the attacked one.
    #[arg(long)]
    only_attacked: bool,
    /// The newcomers are 200 behind the shared address, and all set out as the attack begins.
    #[arg(long)]
    school: bool,
    /// Witnesses trust no proxy, and addresses are loopback source addresses. All are IPv4 then.
    #[arg(long)]
    direct: bool,
    /// Attack all four witnesses, as attacks 3, 4 and 10 always do.
    #[arg(long)]
    every_door: bool,
    /// Honest players, two thirds of whom share one IPv4 address.
    #[arg(long, default_value_t = 300)]
    honest: u32,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// The attacker's addresses [default: the attack's own, as for all below].
    #[arg(long)]
    from: Option<Origin>,
    /// The attacker's citizens.
    #[arg(long)]
    citizens: Option<u32>,
    #[arg(long)]
    connections: Option<u32>,
    /// Frames a second, over all connections.
    #[arg(long)]
    per_second: Option<u32>,
    /// Honest players who live where a crowd gathers.
    #[arg(long)]
    residents: Option<u32>,
}

/// Returns whether the witnesses withstood every attack.
pub fn run(args: &Args) -> Result<bool> {
    let is_named = |attack: &&Attack| ["all", attack.name, attack.number].contains(&&*args.name);
    let attacks: Vec<_> = ATTACKS.iter().filter(is_named).collect();
    let names: Vec<_> = ATTACKS.iter().map(|attack| attack.name).collect();
    ensure!(!attacks.is_empty(), "there is no such attack; name `all` or one of {names:?}");
    let cores = Cores::share(args.pin)?;
    let mut is_withstood = true;
    for &attack in attacks {
        let attack = Attack {
            from: args.from.unwrap_or(attack.from),
            citizens: args.citizens.unwrap_or(attack.citizens),
            connections: args.connections.unwrap_or(attack.connections),
            per_second: args.per_second.unwrap_or(attack.per_second),
            residents: args.residents.unwrap_or(attack.residents),
            is_at_every_door: args.every_door || attack.is_at_every_door,
            ..attack
        };
        let report = stage(args, attack, &cores).with_context(|| format!("in {}", attack.name))?;
        println!("{report}");
        is_withstood &= report.failures.is_empty();
    }
    Ok(is_withstood)
}

fn stage(args: &Args, attack: Attack, cores: &Cores) -> Result<Report> {
    let program = match &args.program {
        Some(program) => fs::canonicalize(program).context("cannot find the program")?,
        None => env::current_exe()?.with_file_name("hollowmere"),
    };
    let world = World::start(&program, args.honest + attack.citizens, args.direct, cores)?;
    let (players, attackers) = (runtime(cores.honest)?, runtime(cores.attacker)?);
    let attacker = Attacker::new(attack, &world, args.honest, attackers.handle().clone());
    let played = players.block_on(async {
        world.ready().await?;
        let end = Arc::new(OnceLock::new());
        let mut honest = Honest::arrive(&world, args, attack.residents, &end).await?;
        let mut meter = Meter::start(&world).await;
        let mut began = Instant::now();
        let play = async {
            attacker.prepare().await;
            began = Instant::now();
            let length = Duration::from_secs(args.seconds);
            end.get_or_init(|| began + length);
            attacker.begin();
            if attack.has_newcomers {
                // Late enough for the attack to have its hold. A school meets its first burst instead.
                let spread = if args.school { Duration::ZERO } else { length / 3 };
                sleep(spread).await;
                honest.send_newcomers(&world, args.school, spread, attack.means.has_crowd()).await;
            }
            honest.finish().await
        };
        let aborted = tokio::select! {
            played = play => played.map(|()| None)?,
            why = meter.watch() => Some(why),
        };
        let (attacker, usage) = (attacker.summary(began), meter.finish().await);
        let honest = honest.summary(began);
        anyhow::Ok(Report::new(args, attack, world.build.clone(), honest, attacker, usage, aborted))
    });
    attackers.shutdown_timeout(Duration::from_secs(5));
    players.shutdown_timeout(Duration::from_secs(5));
    let Some(out) = &args.out else { return played };
    fs::create_dir_all(out)?;
    fs::copy(world.log(), out.join(format!("{}.log", attack.name)))?;
    let report = played?;
    write_json(&out.join(format!("{}.json", attack.name)), &report)?;
    Ok(report)
}

fn runtime(cores: CpuSet) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(CORES).on_thread_start(move || pin(&cores)).enable_all();
    Ok(builder.build()?)
}

/// Holds this thread, and all that it starts from now on, to these cores.
fn pin(cores: &CpuSet) {
    sched_setaffinity(None, cores).expect("these cores are among the process's own");
}

struct Cores {
    /// The first is the attacked one.
    witnesses: [CpuSet; world::WITNESSES],
    honest: CpuSet,
    attacker: CpuSet,
}

impl Cores {
    fn share(is_pinned: bool) -> Result<Self> {
        let all = sched_getaffinity(None)?;
        let mut sets = [all; world::WITNESSES + 2];
        if is_pinned {
            let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).collect();
            let each = (cores.len().saturating_sub(CORES) / (sets.len() - 1)).min(CORES);
            ensure!(each > 0, "pinning needs 9 cores, and here are {}", trial::machine::cores());
            let shares = [&cores[..CORES]].into_iter().chain(cores[CORES..].chunks(each));
            for (set, share) in sets.iter_mut().zip(shares) {
                *set = CpuSet::new();
                share.iter().for_each(|&core| set.set(core));
            }
        }
        let [witnesses @ .., honest, attacker] = sets;
        Ok(Self { witnesses, honest, attacker })
    }
}
