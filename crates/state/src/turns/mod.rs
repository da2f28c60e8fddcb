//! Running the game's actions. The result is defined as: citizen after citizen, in an order drawn
//! by lot, each citizen's actions in the order of the inputs, and then the settlement.
//!
//! The order matters only among turns that touch the same entity, and most touch only their own citizen
//! and perhaps one tree or creature. So the game's hints sort the turns into groups (`plan`), which run
//! side by side, each against the parent alone. Groups that turn out to have touched each other run
//! again on one thread (`serial`). So a wrong hint changes no result, and costs one more run of those turns.
//! If that would leave over a quarter of the turns to one thread, all run in `windows` instead.

mod plan;
mod runner;
mod serial;
mod windows;

use crate::{
    Damaged, NewPages, Note, Play, Threads, World,
    draft::{Draft, Earlier, Write, Written},
    entities::{Change, Entities},
    pages::Warm,
};
use hollowmere_protocol::{Action, Domain, EntityId, Founding, Shares};
use plan::{Kind, Plan, Turn};
use runner::{Run, Runner};
pub(crate) use serial::SERIAL;
use serial::{Conclusion, Serial, Stop, Voided};
use std::sync::{
    OnceLock,
    atomic::{AtomicUsize, Ordering::AcqRel},
};

/// A task takes whole groups until it has so many turns.
const TURNS_AT_ONCE: usize = 256;

pub(crate) struct Turns<'a> {
    pub play: Play<'a>,
    pub parent: &'a World,
    pub actions: &'a [Action],
    pub warm: &'a Warm,
}

/// All that came of a tick's turns and its settlement.
pub(crate) struct Played {
    /// Where two have the same entity or action, the later counts.
    runs: Vec<Run>,
    voided: Voided,
}

/// The items with their citizens' lots, in the order in which those take their turns. The items' own
/// order must follow their citizens'. No player can foresee a lot, and no leader and no timing can choose it.
pub(crate) fn by_lot<T: Ord>(
    play: &Play,
    items: Vec<T>,
    citizen: impl Fn(&T) -> EntityId,
) -> Vec<(u64, T)> {
    const TURN: Domain = Domain::named("hollowmere/turn");
    let seed = play.context.seed;
    let hashes = TURN.hash_each_encoded(items.iter().map(|item| (seed, citizen(item))));
    let lots = hashes.iter().map(|hash| u64::from_le_bytes(hash.0.as_chunks().0[0]));
    let mut order = Vec::from_iter(lots.zip(items));
    order.sort_unstable();
    order
}

/// What one thread runs at a time.
enum Task<'a> {
    /// The turns of some whole groups.
    Groups(Vec<u32>),
    /// Those of the turns that are of this kind.
    Alone(&'a [Turn], Kind),
}

/// Also returns a run that names the groups that were left out.
fn shared_tasks(plan: &Plan) -> (Vec<Task<'_>>, Run) {
    let (mut tasks, mut left_out) = (Vec::<Vec<u32>>::new(), Run::default());
    for group in plan.shared.chunk_by(|a, b| a.0 == b.0) {
        let turns = group.iter().map(|it| it.1);
        // So large a group takes too long to risk running it twice.
        if group.len() > plan.serial_turns_max() {
            left_out.unfinished.push(group[0].0);
        } else if let Some(task) = tasks.last_mut().filter(|it| it.len() < TURNS_AT_ONCE) {
            task.extend(turns);
        } else {
            tasks.push(turns.collect());
        }
    }
    (tasks.into_iter().map(Task::Groups).collect(), left_out)
}

impl Turns<'_> {
    pub fn run(&self, threads: &Threads) -> Result<Played, Damaged> {
        let plan = &Plan::new(&self.play, self.actions, threads);
        let mut groups = plan.shared.chunk_by(|a, b| a.0 == b.0);
        if threads.count() > 1 && groups.any(|group| group.len() > plan.serial_turns_max()) {
            return self.run_in_windows(plan, threads);
        }
        let (mut tasks, left_out) = shared_tasks(plan);
        let stretches = || plan.turns.chunks(2 * TURNS_AT_ONCE);
        tasks.extend(stretches().map(|turns| Task::Alone(turns, Kind::Single)));
        let public_count = tasks.len();
        tasks.extend(stretches().map(|turns| Task::Alone(turns, Kind::Private)));

        // Private turns keep the other threads busy during the serial part, which must be done again
        // if they were not private after all. That risk is taken only where they are many.
        let is_early = threads.count() > 1 && 3 * plan.private_count > plan.turns.len();
        let (mut runs, early) =
            (Vec::from_iter(tasks.iter().map(|_| OnceLock::new())), OnceLock::new());
        let unfinished = AtomicUsize::new(public_count);
        threads.map(tasks.into_iter().enumerate().collect(), |(at, task)| {
            runs[at].get_or_init(|| self.run_task(plan, task));
            // Whoever ends the last of the other turns goes on with the serial part.
            if is_early && at < public_count && unfinished.fetch_sub(1, AcqRel) == 1 {
                let public = runs[..public_count].iter().filter_map(OnceLock::get);
                let public = Vec::from_iter(public.chain([&left_out]));
                early.get_or_init(|| Serial::conclude((self, plan), (&public, false), threads));
            }
        });
        let mut runs = Vec::from_iter(runs.iter_mut().filter_map(OnceLock::take));
        let was_private =
            |run: &Run| !run.waits && run.strays.is_empty() && run.unfinished.is_empty();
        let early = early.into_inner().and_then(Result::ok);
        let early = early.filter(|_| runs[public_count..].iter().all(was_private));
        runs.push(left_out);
        let late = || Serial::conclude((self, plan), (&Vec::from_iter(&runs), true), threads);
        match early.map_or_else(late, Ok) {
            Ok(Conclusion { voided, runs: serial }) => {
                runs.extend(serial);
                Ok(Played { runs, voided })
            }
            Err(Stop::Damaged(damaged)) => Err(damaged),
            Err(Stop::TooManyTurns) => self.run_in_windows(plan, threads),
            Err(Stop::NeedsPrivateTurns) => unreachable!("they have run"),
        }
    }

    /// Adds what timers and migrations do, once the turns and the settlement have run.
    pub fn keep_up(
        &self,
        mut played: Played,
        founding: &Founding,
        threads: &Threads,
    ) -> Result<Played, Damaged> {
        let set = Vec::from_iter(played.notes().filter_map(Note::timer));
        if set.is_empty() && !self.play.needs_upkeep(&Draft::new(self.parent), founding) {
            return Ok(played);
        }
        let mut run = Run::default();
        let mut draft =
            Draft::after(self.parent, Earlier::new(played.voided.changes(played.runs.iter())));
        self.play.keep_up(&mut draft, founding, set, !self.actions.is_empty())?;
        draft.move_to(&mut run.written, SERIAL);
        run.written.hash_pages(self.warm, threads);
        played.runs.push(run);
        Ok(played)
    }

    fn run_task(&self, plan: &Plan, task: Task) -> Run {
        let turns = match task {
            Task::Groups(turns) => {
                let order = by_lot(&self.play, turns, |&turn| plan.turns[turn as usize].citizen);
                let mut turns = Vec::from_iter(order.into_iter().map(|(_, turn)| turn));
                turns.sort_by_key(|&turn| plan.turns[turn as usize].group);
                turns
            }
            Task::Alone(turns, kind) => {
                // Their order is free, and like after like suits the processor's caches and predictions.
                let mut order = Vec::with_capacity(turns.len());
                order.extend(turns.iter().filter(|it| it.kind == kind).map(|it| it.group));
                order.sort_by_key(|&turn| plan.turns[turn as usize].tag);
                order
            }
        };
        Runner::new(self, plan, &turns).take_groups(&turns, |turn| plan.turns[turn as usize].group)
    }

    fn run_in_windows(&self, plan: &Plan, threads: &Threads) -> Result<Played, Damaged> {
        let (mut runs, voided) = windows::run((self, plan), threads)?;
        let (settled, _) = serial::settle((self, plan), (runs.iter(), &voided), threads);
        runs.push(settled?);
        Ok(Played { runs, voided })
    }
}

impl Played {
    /// One for each of so many actions; `None` where it gets no receipt.
    pub fn outcomes(&self, action_count: usize) -> Vec<Option<&[u8]>> {
        let mut outcomes = vec![None; action_count];
        for run in &self.runs {
            for (outcome, bytes) in self.voided.outcomes(run) {
                outcomes[outcome.action as usize] = Some(bytes);
            }
        }
        outcomes
    }

    /// All that counts of its writes, and then those of `last`.
    pub fn changes<'a>(&'a self, last: &'a Written, threads: &Threads) -> Shares<Change<'a>> {
        let written = Vec::from_iter(self.runs.iter().map(|run| &run.written).chain([last]));
        let lists = Vec::from_iter(written.iter().map(|it| it.writes()));
        let counts = |write: &Write| !self.voided.has(write.group);
        Entities::deal(
            threads,
            &lists,
            |write| write.id,
            |list, write| counts(write).then(|| written[list].change(write)),
        )
    }

    pub fn notes(&self) -> impl Iterator<Item = &Note> {
        let all = self.runs.iter().flat_map(|run| &run.written.notes);
        all.filter(|(group, _)| !self.voided.has(*group)).map(|(_, note)| note)
    }

    /// The rest is freed while the tick's result is on its way.
    pub fn into_new_pages(mut self, threads: &Threads) -> NewPages {
        let new_pages =
            self.runs.iter_mut().flat_map(|run| run.written.new_pages.drain(..)).collect();
        threads.spawn(|| drop(self));
        new_pages
    }
}
