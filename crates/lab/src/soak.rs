//! A hunt for the one-in-a-billion divergence: endless actions through two executors that are set
//! up differently, compared and audited at every tick. Both guess turns side by side, so the rules
//! also run a third time, strictly one action after another.
//!
//! Each seed is one small, crowded world, so a failure names a seed that repeats it in minutes.

use anyhow::{Result, anyhow, ensure};
use hollowmere_protocol::WorldParams;
use hollowmere_rules::{Audit, Outcome, Params, VERSION_NATIVE};
use hollowmere_testing::{
    Mob,
    replica::{self, Replica, Setup},
};
use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

const BUSY: Setup = Setup { threads: 3, reload_ticks: Some(40), prefetch: true, rehearse: false };

#[derive(clap::Args)]
pub struct Args {
    /// Stop after this many actions.
    #[arg(long, default_value_t = 1_000_000_000)]
    pub actions: u64,
    /// Stop after this long, however far it got.
    #[arg(long)]
    pub minutes: Option<u64>,
    /// The first world's seed. Later worlds count up from it.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The ticks of each world.
    #[arg(long, default_value_t = 1000)]
    pub ticks: u64,
    /// How many worlds run at once.
    #[arg(long, default_value_t = 4)]
    pub jobs: usize,
}

#[derive(Default)]
struct Totals {
    worlds: AtomicU64,
    ticks: AtomicU64,
    actions: AtomicU64,
    receipts: AtomicU64,
    failures: AtomicU64,
    has_diverged: AtomicBool,
}

/// Prints a line for each world. Returns whether the executors agreed and conserved throughout.
pub fn run(args: &Args) -> bool {
    let (totals, started) = (Totals::default(), Instant::now());
    let limit = args.minutes.map_or(Duration::MAX, |minutes| Duration::from_secs(60 * minutes));
    let is_over = || {
        totals.actions.load(Relaxed) >= args.actions
            || started.elapsed() >= limit
            || totals.has_diverged.load(Relaxed)
    };
    let work = || {
        while !is_over() {
            let seed = args.seed + totals.worlds.fetch_add(1, Relaxed);
            match world(seed, args.ticks, &totals, is_over) {
                Ok(last) => println!("seed {seed}: {last}; {totals} in {:.0?}", started.elapsed()),
                Err(error) => {
                    println!("seed {seed}: FAILED: {error}");
                    totals.has_diverged.store(true, Relaxed);
                }
            }
        }
    };
    thread::scope(|scope| (0..args.jobs).for_each(|_| drop(scope.spawn(work))));
    println!("in all: {totals} in {:.0?}", started.elapsed());
    !totals.has_diverged.load(Relaxed)
}

fn world(seed: u64, ticks: u64, totals: &Totals, is_over: impl Fn() -> bool) -> Result<String> {
    let draw = |purpose, bound| hollowmere_rules::hash(seed as u32, purpose, 0) % bound;
    let citizens = 500 + draw(0, 2500);
    let params = WorldParams::derive(seed, citizens, citizens * (2 + draw(1, 6)), draw(2, 20));
    let version = 1 + draw(3, VERSION_NATIVE);
    let committee = replica::committee(&params, version);
    let [mut plain, mut busy] =
        [Setup::PLAIN, BUSY].map(|setup| Replica::new(committee.clone(), setup));
    let mut mob = Mob::new(&params, seed, 2 + draw(4, 20));
    let mut serial = replica::contents(&plain.world, &Params(params));
    let mut whole = serial.audit();

    for tick in (1..=ticks).take_while(|_| !is_over()) {
        let parent = plain.world.clone();
        let count = draw(tick as u32 + 4, 5 * citizens) as usize;
        let inputs = replica::inputs(mob.deeds(tick, count, |id| parent.record(id)));
        let executed = plain.advance(&inputs);
        ensure!(executed.header == busy.advance(&inputs).header, "tick {tick} diverged");
        let play = hollowmere_testing::play(&params, version, tick);
        let agrees =
            replica::serial_agrees(&mut serial, (play, &committee.founding), &inputs, &executed);
        ensure!(agrees, "tick {tick} differs from one action after another");
        let Audit { sources, sinks, .. } = replica::audit(&parent, &executed)
            .map_err(|good| anyhow!("tick {tick} did not conserve {good:?}"))?;
        whole.sources.add_all(sources.iter());
        whole.sinks.add_all(sinks.iter());

        let outcomes = executed.receipts.iter().map(|(_, it)| Outcome::decode(&it.outcome));
        let failures = outcomes.flatten().filter(|outcome| !outcome.changed_state());
        totals.failures.fetch_add(failures.count() as u64, Relaxed);
        totals.receipts.fetch_add(executed.receipts.iter().len() as u64, Relaxed);
        totals.actions.fetch_add(inputs.len() as u64, Relaxed);
        totals.ticks.fetch_add(1, Relaxed);
    }

    let contents = replica::contents(&busy.world, &Params(params));
    ensure!(contents == serial, "the state differs from one action after another");
    ensure!(
        replica::roots_from_nothing(&contents, busy.header.tick.0) == busy.world.roots(),
        "a rebuild differs"
    );
    whole.explains(&contents.audit()).map_err(|good| anyhow!("{good:?} was not conserved"))?;
    Ok(format!("tick {} is {:.16}", plain.header.tick, plain.header.state_hash()))
}

impl std::fmt::Display for Totals {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [actions, receipts, failures, ticks] =
            [&self.actions, &self.receipts, &self.failures, &self.ticks].map(|n| n.load(Relaxed));
        write!(f, "{actions} actions, {receipts} receipts ({failures} failures), {ticks} ticks")
    }
}
