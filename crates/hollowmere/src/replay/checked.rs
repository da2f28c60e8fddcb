//! Reads ticks and checks their signatures, ahead of their execution.
//!
//! A witness takes a quorum's word for the players' signatures and the seed. A replay does not, and
//! they are most of its work. Signatures of one key cost about half as much in one pool as in several,
//! so a run of ticks is checked together, in pools by citizen (journal/replay-speed.md).

use super::{Source, rescued::Rescued};
use anyhow::ensure;
use hollowmere_protocol::{Action, Founding, Tick, TickRecord};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use std::{
    sync::{Arc, mpsc},
    thread::Scope,
};

/// A run ends at either. At most three runs are in memory.
const RUN_INPUTS: usize = 300_000;
const RUN_TICKS: usize = 64;
/// A larger pool saves little more.
const POOL_ACTIONS: usize = 4096;
const POOL_ACTIONS_MIN: usize = 128;

type Read = anyhow::Result<(Rescued, Arc<TickRecord>)>;
/// A record after any rescued inputs, and whether its seed is true.
type Checked = anyhow::Result<(Rescued, Arc<TickRecord>, bool)>;

/// For signatures. They yield to execution, where one thread that waits for a core holds up the others.
pub fn threads() -> anyhow::Result<ThreadPool> {
    let builder = ThreadPoolBuilder::new().thread_name(|index| format!("check-{index}"));
    Ok(builder.start_handler(|_| hollowmere_host::yield_to_voting(5)).build()?)
}

/// The ticks `next..=to`. Its two threads end when the iterator is dropped.
pub fn ticks<'scope>(
    scope: &'scope Scope<'scope, '_>,
    (source, threads): (&'scope mut Source, &'scope ThreadPool),
    founding: &'scope Founding,
    mut next: Tick,
    to: Tick,
) -> impl Iterator<Item = Checked> + use<> {
    let (send_read, read) = mpsc::sync_channel(0);
    scope.spawn(move || {
        // The first runs are short, so that execution begins at once.
        for tick_count in (1..).map(|count| RUN_TICKS.min(count)) {
            let run = read_run(source, &mut next, to, tick_count);
            let is_last = run.last().is_none_or(Result::is_err);
            if send_read.send(run).is_err() || is_last {
                break;
            }
        }
    });
    let (send_checked, checked) = mpsc::sync_channel(0);
    let check = |run| threads.install(|| check(run, founding));
    scope.spawn(move || read.iter().all(|run| send_checked.send(check(run)).is_ok()));
    checked.into_iter().flatten()
}

/// An error ends the run.
fn read_run(source: &mut Source, next: &mut Tick, to: Tick, tick_count: usize) -> Vec<Read> {
    let (mut run, mut input_count) = (Vec::<Read>::new(), 0);
    while *next <= to && run.len() < tick_count && input_count < RUN_INPUTS {
        run.push(source.get_past_holes(*next).and_then(|(rescued, record)| {
            let tick = record.tick();
            ensure!(tick <= to, "tick {to} has no record; replay to tick {tick}, which proves it");
            Ok((rescued, record))
        }));
        let Some(Ok((_, record))) = run.last() else { break };
        *next = record.tick().next();
        input_count += record.inputs.len();
    }
    run
}

fn check(run: Vec<Read>, founding: &Founding) -> Vec<Checked> {
    let actions = run.iter().flatten().flat_map(|(_, record)| record.inputs.iter());
    let all_are_signed = are_signed(actions, founding);
    let check_one = |read: Read| {
        let (rescued, record) = read?;
        let tick = record.tick();
        ensure!(
            all_are_signed || are_signed(record.inputs.iter(), founding),
            "tick {tick} is bad: a quorum certified an action that its player did not sign"
        );
        let has_true_seed = record.inputs.has_true_seed(founding, tick);
        Ok((rescued, record, has_true_seed))
    };
    run.into_par_iter().map(check_one).collect()
}

pub fn are_signed<'a>(actions: impl Iterator<Item = &'a Action>, founding: &Founding) -> bool {
    let mut actions = Vec::from_iter(actions.map(|action| (action.citizen, action)));
    actions.par_sort_by_key(|&(citizen, _)| citizen);
    let share = actions.len().div_ceil(rayon::current_num_threads());
    actions.par_chunks(share.clamp(POOL_ACTIONS_MIN, POOL_ACTIONS)).all(|pool| {
        Action::check_all(pool.iter().map(|&(_, action)| action), founding, &mut rand::rng())
    })
}
