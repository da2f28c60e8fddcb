//! For a tick whose turns hang together, so that groups would leave most of them to one thread.
//!
//! The turns are cut into windows, in the order of their lots. Those of one window run side by side,
//! each against what the earlier windows wrote. One thread then goes through the window in order, and
//! runs a turn again if it touched an entity that an earlier turn of the window wrote.
//!
//! Players can chain their targets, but cannot choose their lots, so few neighbours of a chain share a
//! window. And a target that everybody reads holds up only the windows in which somebody writes it.

use super::{
    Turns, by_lot,
    plan::Plan,
    runner::{Run, Runner},
    serial::{SERIAL, Voided},
};
use crate::{Damaged, Threads, cache::BATCH, draft::Earlier};
use elsa::FrozenVec;
use foldhash::HashSet;
use hollowmere_protocol::{EntityId, Shares};
use std::{ops::RangeInclusive, sync::Arc};

/// A window has two tasks for each thread. They grow while few turns run again, and shrink if many do.
const TASK_TURNS: RangeInclusive<usize> = 16..=1024;
/// If most of the smallest window runs again, so many times its turns run on one thread straight away.
const SERIAL_WINDOWS: usize = 8;
const LOTS_AT_ONCE: usize = 4096;

struct Windows<'a> {
    tick: &'a Turns<'a>,
    plan: &'a Plan,
    threads: &'a Threads,
    runs: &'a FrozenVec<Box<Run>>,
    earlier: Arc<Earlier<'a>>,
    /// Each turn is a group of its own.
    voided: Voided,
}

/// Runs all turns. A later run's write counts in place of an earlier one's.
pub(super) fn run(
    (tick, plan): (&Turns, &Plan),
    threads: &Threads,
) -> Result<(Vec<Run>, Voided), Damaged> {
    let turns = Vec::from_iter(0..plan.turns.len() as u32);
    let draw =
        |turns: &[u32]| by_lot(&tick.play, turns.into(), |&it| plan.turns[it as usize].citizen);
    let lots = threads.map(turns.chunks(LOTS_AT_ONCE).collect(), draw);
    let lists = Vec::from_iter(lots.iter().map(Vec::as_slice));
    let shares = Shares::deal(threads, &lists, LOTS_AT_ONCE, |it| it.0, |_, &it| Some(it));
    let sorted = threads.map(shares.numbers(), |number| {
        let mut lots = shares.gather(number);
        lots.sort();
        lots
    });
    let turns = Vec::from_iter(sorted.into_iter().flatten().map(|(_, turn)| turn));

    let (runs, earlier) = (FrozenVec::new(), Arc::new(Earlier::with_capacity(turns.len())));
    let voided = Voided::none(plan);
    let mut windows = Windows { tick, plan, threads, runs: &runs, earlier, voided };
    let (mut rest, mut task_turns) = (&turns[..], *TASK_TURNS.start());
    let mut next = |count: usize| rest.split_off(..count.min(rest.len())).unwrap_or_default();
    while let window @ [_, ..] = next(2 * threads.count() * task_turns) {
        let repeated = windows.side_by_side(window, task_turns)?;
        if 2 * repeated > window.len() && task_turns == *TASK_TURNS.start() {
            windows.one_by_one(next(SERIAL_WINDOWS * window.len()))?;
        } else if 8 * repeated > window.len() {
            task_turns = (task_turns / 2).max(*TASK_TURNS.start());
        } else if 32 * repeated <= window.len() {
            task_turns = (task_turns * 2).min(*TASK_TURNS.end());
        }
    }
    let Windows { voided, earlier, .. } = windows;
    drop(earlier);
    Ok((runs.into_vec().into_iter().map(|run| *run).collect(), voided))
}

impl<'a> Windows<'a> {
    /// Returns how many turns had to run again.
    fn side_by_side(&mut self, window: &[u32], task_turns: usize) -> Result<usize, Damaged> {
        let Self { tick, plan, threads, runs, ref earlier, .. } = *self;
        let guesses = threads.map(window.chunks(task_turns).collect(), |turns| {
            let runner = Runner::after(tick, plan, turns, earlier.clone());
            let run = runner.take_groups(turns, |turn| turn);
            (touches(plan, turns, &run), run)
        });

        let (mut again, mut count) = (self.runner(&[]), 0);
        let mut written = HashSet::with_capacity_and_hasher(2 * window.len(), Default::default());
        for (touches, run) in guesses {
            let run = runs.push_get(Box::new(run));
            let mut changes = run.written.changes().peekable();
            for touches in touches.chunk_by(|a, b| a.1 == b.1) {
                let turn = touches[0].1;
                let is_right = !run.unfinished.contains(&turn)
                    && !touches.iter().any(|(id, _)| written.contains(id));
                while let Some((_, change)) = changes.next_if(|it| it.0 == turn) {
                    if is_right {
                        written.insert(change.id);
                        again.draft.earlier_mut().insert(change);
                    }
                }
                if !is_right {
                    self.voided.insert(turn);
                    count += 1;
                    let (start, edit_count) = (again.fetch(&[turn])[0], again.draft.edited().len());
                    again.take_turn(turn, start, SERIAL)?;
                    again.draft.forget_fetched();
                    written.extend(again.draft.edited().skip(edit_count));
                }
            }
        }
        self.finish(again);
        Ok(count)
    }

    fn one_by_one(&mut self, turns: &[u32]) -> Result<(), Damaged> {
        let mut runner = self.runner(turns);
        for batch in turns.chunks(BATCH) {
            runner.draft.forget_fetched();
            for (&turn, start) in batch.iter().zip(runner.fetch(batch)) {
                runner.take_turn(turn, start, SERIAL)?;
            }
        }
        self.finish(runner);
        Ok(())
    }

    /// Has the earlier writes to itself, until [`Self::finish`].
    fn runner(&mut self, turns: &[u32]) -> Runner<'a> {
        Runner::after(self.tick, self.plan, turns, std::mem::take(&mut self.earlier))
    }

    fn finish(&mut self, mut runner: Runner<'a>) {
        runner.draft.move_to(&mut runner.run.written, SERIAL);
        let mut earlier = std::mem::take(runner.draft.earlier_mut());
        let run = self.runs.push_get(Box::new(runner.finish(self.threads)));
        run.written.changes().for_each(|(_, change)| earlier.insert(change));
        self.earlier = Arc::new(earlier);
    }
}

/// All that each turn may have read or written, with that turn, in their order.
fn touches(plan: &Plan, turns: &[u32], run: &Run) -> Vec<(EntityId, u32)> {
    let (mut touches, mut strays) =
        (Vec::with_capacity(3 * turns.len()), run.strays.iter().peekable());
    for &turn in turns {
        touches.extend(plan.hinted(turn).map(|id| (id, turn)));
        touches.extend(std::iter::from_fn(|| strays.next_if(|stray| stray.1 == turn)));
    }
    touches
}
