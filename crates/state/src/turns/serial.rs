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
pub(super) const SERIAL: u32 = u32::MAX;

/// For each group, whether its first run is void because its turns run here.
pub(super) struct Voided(Vec<bool>);

impl Voided {
    pub fn has(&self, group: u32) -> bool {
        group != SERIAL && self.0[group as usize]
    }

    /// Says whether that is news.
    fn insert(&mut self, group: u32) -> bool {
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
}

pub(super) struct Serial<'a> {
    tick: &'a Turns<'a>,
    plan: &'a Plan,
    runs: &'a [Run],
    has_private_turns: bool,
    voided: Voided,
    /// The first group that strayed to each entity that no hint names.
    finders: HashMap<EntityId, u32>,
}

/// The lot and the number of a turn, and where its records were fetched to, if they were.
type Queue = BinaryHeap<Reverse<(u64, u32, Option<usize>)>>;

impl<'a> Serial<'a> {
    /// `runs` has every group, or every group but the private turns.
    pub fn conclude(
        (tick, plan): (&'a Turns, &'a Plan),
        (runs, has_private_turns): (&'a [Run], bool),
        threads: &Threads,
    ) -> Result<Conclusion, Stop> {
        let (voided, finders) = (Voided(vec![false; plan.turns.len()]), HashMap::new());
        let mut serial = Self { tick, plan, runs, has_private_turns, voided, finders };
        let turns = serial.conflicting_turns();
        let repeated = serial.take_turns(turns, threads)?;
        let settled = serial.settle(&repeated, threads)?;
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
        let (lots, turns): (Vec<_>, Vec<_>) = self.by_lot(turns).into_iter().unzip();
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
        queue.extend(self.by_lot(joined).into_iter().map(|(lot, turn)| Reverse((lot, turn, None))));
        Ok(())
    }

    fn by_lot(&self, turns: Vec<u32>) -> Vec<(u64, u32)> {
        by_lot(&self.tick.play, turns, |&turn| self.plan.turns[turn as usize].citizen)
    }

    fn settle(&self, repeated: &Run, threads: &Threads) -> Result<Run, Stop> {
        let Turns { play, parent, actions, warm } = self.tick;
        let runs = || self.runs.iter().chain([repeated]);
        let outcomes = runs().flat_map(|run| run.outcomes.iter().map(move |it| (it, run)));
        let waiting = outcomes.filter_map(|(it, run)| {
            let id = it.settle.filter(|_| !self.voided.has(it.group))?;
            Some((it.action as usize, id, it.bytes?.of(&run.outcome_bytes)))
        });
        let waiting = by_lot(play, waiting.collect(), |it| self.plan.hints[it.0].citizen);
        if waiting.is_empty() {
            return Ok(Run::default());
        }

        let earlier = Earlier::new(self.voided.changes(runs()));
        let citizens =
            waiting.iter().filter_map(|(_, it)| earlier.get(self.plan.hints[it.0].citizen));
        for change in Vec::from_iter(citizens.inspect(|&change| prefetch(change))) {
            prefetch(change.record);
        }
        let results = waiting.iter().map(|&(_, (at, id, outcome))| {
            prefetch(&actions[at].body);
            Some(Applied { outcome: outcome.to_vec(), has_earned: false, settle: Some(id) })
        });
        let mut results = Vec::from_iter(results);
        let mut draft = Draft::after(parent, earlier);
        let places = || waiting.iter().map(|&(_, (at, ..))| at);
        let bodies = places().map(|at| &actions[at].body).enumerate();
        let health = play.settle(&mut draft, bodies, &mut results);
        draft.take_strays().try_for_each(|id| self.owner(id).map(drop))?;
        health.map_err(Stop::Damaged)?;

        let mut run = Run::for_turns(waiting.len());
        places().zip(results).for_each(|(at, applied)| run.push_outcome(at, SERIAL, applied));
        draft.move_to(&mut run.written, SERIAL);
        run.written.hash_pages(warm, threads);
        Ok(run)
    }
}
