//! Running some turns on one thread, and keeping what came of them.

use super::{Turns, plan::Plan};
use crate::{
    Damaged, Threads,
    cache::prefetch,
    draft::{Draft, Written},
    entities::Span,
};
use hollowmere_game::Applied;
use hollowmere_protocol::EntityId;

/// What came of some groups of turns, or of the settlement.
#[derive(Default)]
pub(super) struct Run {
    pub written: Written,
    pub outcomes: Vec<Outcome>,
    pub outcome_bytes: Vec<u8>,
    /// An entity that a group touched without a hint, and that group.
    pub strays: Vec<(EntityId, u32)>,
    /// Groups that did not run to their end.
    pub unfinished: Vec<u32>,
}

pub(super) struct Outcome {
    /// Its place in the inputs.
    pub action: u32,
    pub group: u32,
    /// `None` if the action gets no receipt.
    pub bytes: Option<Span>,
    pub settle: Option<EntityId>,
}

impl Run {
    pub fn for_turns(count: usize) -> Self {
        Self {
            written: Written::for_turns(count),
            outcomes: Vec::with_capacity(2 * count),
            outcome_bytes: Vec::with_capacity(32 * count),
            ..Self::default()
        }
    }

    pub fn push_outcome(&mut self, action: usize, group: u32, applied: Option<Applied>) {
        let bytes = applied.as_ref().map(|it| Span::append(&mut self.outcome_bytes, &it.outcome));
        let settle = applied.and_then(|applied| applied.settle);
        self.outcomes.push(Outcome { action: action as u32, group, bytes, settle });
    }
}

pub(super) struct Runner<'a> {
    tick: &'a Turns<'a>,
    plan: &'a Plan,
    pub draft: Draft<'a>,
    pub run: Run,
}

impl<'a> Runner<'a> {
    /// Reads the pages of these turns, many at a time.
    pub fn new(tick: &'a Turns, plan: &'a Plan, turns: &[u32]) -> Self {
        let hints = turns.iter().flat_map(|&turn| &plan.hints[plan.turns[turn as usize].actions()]);
        tick.parent.read_ahead(tick.warm, &Vec::from_iter(hints.filter_map(|hint| hint.page)));
        let (draft, run) = (Draft::new(tick.parent), Run::for_turns(turns.len()));
        Self { tick, plan, draft, run }
    }

    /// Copies the records that these turns should need. Returns where each turn's begin.
    pub fn fetch(&mut self, turns: &[u32]) -> Vec<usize> {
        let mut ids = Vec::with_capacity(4 * turns.len());
        let mut starts = Vec::with_capacity(turns.len());
        for turn in turns.iter().map(|&turn| &self.plan.turns[turn as usize]) {
            starts.push(ids.len());
            ids.push(turn.citizen);
            for at in turn.actions() {
                ids.extend(self.plan.hints[at].target);
                prefetch(&self.tick.actions[at].body);
            }
        }
        let first = self.draft.fetch(&ids);
        for (&turn, start) in turns.iter().zip(&mut starts) {
            let actions = &self.tick.actions[self.plan.turns[turn as usize].actions()];
            actions.iter().for_each(|action| prefetch(&action.verb[..]));
            *start += first;
        }
        starts
    }

    /// Runs one turn, whose records were fetched to `start`. Its outcomes count as those of `group`.
    pub fn take_turn(&mut self, turn: u32, start: usize, group: u32) -> Result<(), Damaged> {
        let actions = self.plan.turns[turn as usize].actions();
        let targets = self.plan.hints[actions.clone()].iter().filter_map(|hint| hint.target);
        self.draft.expect(start..start + 1 + targets.count());
        for at in actions {
            let applied = self.tick.play.apply(&mut self.draft, &self.tick.actions[at])?;
            self.run.push_outcome(at, group, applied);
        }
        Ok(())
    }

    pub fn finish(mut self, threads: &Threads) -> Run {
        self.run.written.hash_pages(self.tick.warm, threads);
        self.run
    }
}
