//! What one thread must do alone: the turns of groups that touched each other, and the settlement.

use super::{
    Turns, by_lot,
    plan::{Kind, Plan},
    runner::{Outcome, Run, Runner},
};
use crate::{
    Damaged, Threads,
    cache::{BATCH, prefetch},
    draft::{Draft, Earlier},
    entities::Change,
};
use foldhash::{HashMap, HashMapExt};
use hollowmere_game::Applied;
use hollowmere_protocol::EntityId;
use std::{cmp::Reverse, collections::BinaryHeap};

/// In place of a group's number, for results that always count.
pub(crate) const SERIAL: u32 = u32::MAX;
/// More records than so many would not stay in the processor's cache.
const PREFETCHED_MAX: usize = 16_384;

/// For each group, whether its first run is void because its turns run again.
pub(super) struct Voided(Vec<bool>);

impl Voided {
    pub fn none(plan: &Plan) -> Self {
        Self(vec![false; plan.turns.len()])
    }

    pub fn has(&self, group: u32) -> bool {
        group != SERIAL && self.0[group as usize]
    }

    /// Says whether that is news.
    pub fn insert(&mut self, group: u32) -> bool {
        !std::mem::replace(&mut self.0[group as usize], true)
    }

    /// Those that count.
    pub fn changes<'a>(&self, runs: impl Iterator<Item = &'a Run> + Clone) -> Vec<Change<'a>> {
        let mut changes = Vec::with_capacity(runs.clone().map(|run| run.written.count()).sum());
        for run in runs {
            changes.extend(run.written.changes().filter(|it| !self.has(it.0)).map(|it| it.1));
        }
        changes
    }

    /// Those that count, each with its bytes.
    pub fn outcomes<'a>(&self, run: &'a Run) -> impl Iterator<Item = (&'a Outcome, &'a [u8])> {
        let valid = run.outcomes.iter().filter(|outcome| !self.has(outcome.group));
        valid.filter_map(|outcome| Some((outcome, outcome.bytes?.of(&run.outcome_bytes))))
    }
}

pub(super) struct Conclusion {
    pub voided: Voided,
    /// The serial turns, and then the settlement.
    pub runs: [Run; 2],
}

pub(super) enum Stop {
    Damaged(Damaged),
    /// The citizen of a private turn was touched, and what that turn did is not known yet.
    NeedsPrivateTurns,
    /// More than [`Plan::serial_turns_max`] would have to run here.
    TooManyTurns,
}

pub(super) struct Serial<'a> {
    tick: &'a Turns<'a>,
    plan: &'a Plan,
    runs: &'a [&'a Run],
    has_private_turns: bool,
    voided: Voided,
    /// The first group that strayed to each entity that no hint names.
    finders: HashMap<EntityId, u32>,
    /// How many more turns may run here.
    room: usize,
}

/// The lot and the number of a turn, and where its records were fetched to, if they were.
type Queue = BinaryHeap<Reverse<(u64, u32, Option<usize>)>>;

impl<'a> Serial<'a> {
    /// `runs` has every group, or every group but the private turns.
    pub fn conclude(
        (tick, plan): (&'a Turns, &'a Plan),
        (runs, has_private_turns): (&'a [&'a Run], bool),
        threads: &Threads,
    ) -> Result<Conclusion, Stop> {
        let (voided, finders) = (Voided::none(plan), HashMap::new());
        let room = if threads.count() > 1 { plan.serial_turns_max() } else { usize::MAX };
        let mut serial = Self { tick, plan, runs, has_private_turns, voided, finders, room };
        let turns = serial.conflicting_turns();
        let repeated = serial.take_turns(turns, threads)?;
        let runs = runs.iter().copied().chain([&repeated]);
        let (settled, mut touched) = settle((tick, plan), (runs, &serial.voided), threads);
        if !has_private_turns {
            // In this order, each search finds the last one's steps in the cache.
            touched.sort_unstable();
            touched.into_iter().try_for_each(|id| serial.owner(id).map(drop))?;
        }
        let settled = settled.map_err(Stop::Damaged)?;
        Ok(Conclusion { voided: serial.voided, runs: [repeated, settled] })
    }

    fn conflicting_turns(&mut self) -> Vec<u32> {
        let mut groups = Vec::from_iter(self.runs.iter().flat_map(|run| &run.unfinished).copied());
        for &(id, group) in self.runs.iter().flat_map(|run| &run.strays) {
            let finder = || *self.finders.entry(id).or_insert(group);
            let owner = self.plan.owner(id).unwrap_or_else(finder);
            if owner != group {
                groups.extend([owner, group]);
            }
        }
        groups.retain(|&group| self.voided.insert(group));
        groups.into_iter().flat_map(|group| self.plan.turns_of(group)).collect()
    }

    /// The group that has this entity to itself, and whose first run still counts.
    fn owner(&self, id: EntityId) -> Result<Option<u32>, Stop> {
        let owner = self.plan.owner(id).or_else(|| self.finders.get(&id).copied());
        let is_private = |group: u32| self.plan.turns[group as usize].kind == Kind::Private;
        match owner.filter(|&group| !self.voided.has(group)) {
            Some(it) if is_private(it) && !self.has_private_turns => Err(Stop::NeedsPrivateTurns),
            owner => Ok(owner),
        }
    }

    fn take_turns(&mut self, turns: Vec<u32>, threads: &Threads) -> Result<Run, Stop> {
        let (lots, turns): (Vec<_>, Vec<_>) = self.admit(turns)?.into_iter().unzip();
        let (mut runner, mut queue) = (Runner::new(self.tick, self.plan, &turns), Queue::new());
        for (lots, turns) in lots.chunks(BATCH).zip(turns.chunks(BATCH)) {
            runner.draft.forget_fetched();
            for ((&lot, &turn), start) in lots.iter().zip(turns).zip(runner.fetch(turns)) {
                queue.push(Reverse((lot, turn, Some(start))));
                while queue.peek().is_some_and(|Reverse(next)| (next.0, next.1) <= (lot, turn)) {
                    self.take_next(&mut runner, &mut queue)?;
                }
            }
        }
        while !queue.is_empty() {
            self.take_next(&mut runner, &mut queue)?;
        }
        runner.draft.move_to(&mut runner.run.written, SERIAL);
        Ok(runner.finish(threads))
    }

    /// A turn that touches another group's entity is taken back, and queued again with all of that
    /// group. Those of earlier lots then run late. That changes nothing, since they touch what they
    /// touched in their first run, and no turn that was kept here has touched any of that.
    fn take_next(&mut self, runner: &mut Runner, queue: &mut Queue) -> Result<(), Stop> {
        let Reverse((lot, turn, start)) = queue.pop().expect("the caller has looked");
        let start = start.unwrap_or_else(|| runner.fetch(&[turn])[0]);
        let (outcome_count, mut joined) = (runner.run.outcomes.len(), Vec::new());
        runner.draft.mark();
        let health = runner.take_turn(turn, start, SERIAL);
        for id in runner.draft.take_strays() {
            if let Some(group) = self.owner(id)? {
                self.voided.insert(group);
                joined.extend(self.plan.turns_of(group));
            }
        }
        if joined.is_empty() {
            return health.map_err(Stop::Damaged);
        }
        runner.draft.roll_back();
        runner.run.outcomes.truncate(outcome_count);
        queue.push(Reverse((lot, turn, Some(start))));
        queue.extend(self.admit(joined)?.into_iter().map(|(lot, turn)| Reverse((lot, turn, None))));
        Ok(())
    }

    /// Counts them against the room, and sorts them by lot.
    fn admit(&mut self, turns: Vec<u32>) -> Result<Vec<(u64, u32)>, Stop> {
        self.room = self.room.checked_sub(turns.len()).ok_or(Stop::TooManyTurns)?;
        Ok(by_lot(&self.tick.play, turns, |&turn| self.plan.turns[turn as usize].citizen))
    }
}

/// The settlement that follows these runs, and the entities that it touched.
pub(super) fn settle<'a>(
    (Turns { play, parent, actions, warm }, plan): (&Turns, &Plan),
    (runs, voided): (impl Iterator<Item = &'a Run> + Clone + Sync, &Voided),
    threads: &Threads,
) -> (Result<Run, Damaged>, Vec<EntityId>) {
    let outcomes = runs
        .clone()
        .filter(|run| run.waits)
        .flat_map(|run| run.outcomes.iter().map(move |it| (it, run)));
    let waiting = Vec::from_iter(outcomes.filter_map(|(it, run)| {
        let id = it.settle.filter(|_| !voided.has(it.group))?;
        Some((it.action, id, it.bytes?.of(&run.outcome_bytes)))
    }));
    if waiting.is_empty() {
        return (Ok(Run::default()), Vec::new());
    }

    let traders = Vec::from_iter(waiting.iter().map(|it| plan.hints[it.0 as usize].citizen));
    let index_earlier = || {
        let earlier = Earlier::new(voided.changes(runs.clone()));
        earlier.prefetch(&traders[..traders.len().min(PREFETCHED_MAX)]);
        earlier
    };
    let line_up = || -> (Vec<_>, Vec<_>) {
        let waiting = by_lot(play, waiting, |it| plan.hints[it.0 as usize].citizen).into_iter();
        let results = waiting.map(|(_, (at, id, outcome))| {
            prefetch(&actions[at as usize].body);
            let applied = Applied { outcome: outcome.into(), has_earned: false, settle: Some(id) };
            (at as usize, Some(applied))
        });
        results.unzip()
    };
    // A thread that waits for another takes on other turns, so a small settlement keeps to its own.
    let (earlier, (places, mut results)) = match traders.len() > PREFETCHED_MAX {
        true => threads.join(index_earlier, line_up),
        false => (index_earlier(), line_up()),
    };
    let mut draft = Draft::after(parent, earlier);
    let bodies = places.iter().map(|&at| &actions[at].body).enumerate();
    let settled = play.settle(&mut draft, bodies, &mut results).map(|()| {
        let mut run = Run::for_turns(places.len());
        for (&at, applied) in places.iter().zip(results) {
            run.push_outcome(at, SERIAL, applied.as_ref());
        }
        draft.move_to(&mut run.written, SERIAL);
        run.written.hash_pages(warm, threads);
        run
    });
    (settled, draft.take_strays().collect())
}
