//! Running some turns on one thread, and keeping what came of them.

use super::{Turns, plan::Plan};
use crate::{
    Damaged, Storage, Threads,
    cache::{BATCH, prefetch},
    draft::{Draft, Earlier, Written},
    entities::Span,
    pages::Warmed,
};
use hollowmere_game::Applied;
use hollowmere_protocol::EntityId;
use std::sync::Arc;

/// What came of some groups of turns, or of the settlement.
#[derive(Default)]
pub(super) struct Run {
    pub written: Written,
    pub outcomes: Vec<Outcome>,
    pub outcome_bytes: Vec<u8>,
    /// Whether any outcome waits for a settlement.
    pub waits: bool,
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

    pub fn push_outcome(&mut self, action: usize, group: u32, applied: Option<&Applied>) {
        let bytes = applied.map(|it| Span::append(&mut self.outcome_bytes, &it.outcome));
        let settle = applied.and_then(|applied| applied.settle);
        self.waits |= settle.is_some();
        self.outcomes.push(Outcome { action: action as u32, group, bytes, settle });
    }
}

pub(super) struct Runner<'a> {
    tick: &'a Turns<'a>,
    plan: &'a Plan,
    pub draft: Draft<'a>,
    pub run: Run,
    _warmed: Warmed<'a>,
}

impl<'a> Runner<'a> {
    pub fn new(tick: &'a Turns, plan: &'a Plan, turns: &[u32]) -> Self {
        Self::after(tick, plan, turns, Arc::default())
    }

    /// Reads the pages of these turns, many at a time.
    pub fn after(
        tick: &'a Turns,
        plan: &'a Plan,
        turns: &[u32],
        earlier: Arc<Earlier<'a>>,
    ) -> Self {
        let hints = turns.iter().flat_map(|&turn| &plan.hints[plan.turns[turn as usize].actions()]);
        let wanted = Vec::from_iter(hints.filter_map(|hint| hint.page));
        let _warmed = tick.parent.read_ahead(tick.warm, &wanted);
        let (draft, run) = (Draft::after(tick.parent, earlier), Run::for_turns(turns.len()));
        Self { tick, plan, draft, run, _warmed }
    }

    /// Copies the records that these turns should need. Returns where each turn's begin.
    pub fn fetch(&mut self, turns: &[u32]) -> Vec<usize> {
        let mut ids = Vec::with_capacity(4 * turns.len());
        let mut starts = Vec::with_capacity(turns.len());
        for &turn in turns {
            starts.push(ids.len());
            self.plan.hinted(turn).for_each(|id| ids.push(id));
            let actions = &self.tick.actions[self.plan.turns[turn as usize].actions()];
            actions.iter().for_each(|action| prefetch(&action.body));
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
        self.draft.expect(start..start + self.plan.hinted(turn).count());
        for at in self.plan.turns[turn as usize].actions() {
            let applied = self.tick.play.apply(&mut self.draft, &self.tick.actions[at])?;
            self.run.push_outcome(at, group, applied.as_ref());
            if let (Some(applied), Some(spares)) = (applied, self.draft.spares()) {
                spares.keep(applied.outcome);
            }
        }
        Ok(())
    }

    /// `turns` are whole groups, one after another, each in the order of its lots. No group sees another's writes.
    pub fn take_groups(mut self, turns: &[u32], group_of: impl Fn(u32) -> u32) -> Run {
        let mut next_groups = turns.iter().skip(1).map(|&turn| group_of(turn));
        for batch in turns.chunks(BATCH) {
            self.draft.forget_fetched();
            for (&turn, start) in batch.iter().zip(self.fetch(batch)) {
                let group = group_of(turn);
                // In the true order of turns, the damaged page might not be read at all.
                if self.take_turn(turn, start, group).is_err() {
                    self.run.unfinished.push(group);
                }
                self.run.strays.extend(self.draft.take_strays().map(|id| (id, group)));
                if next_groups.next() != Some(group) {
                    self.draft.move_to(&mut self.run.written, group);
                }
            }
        }
        self.finish(&Threads::ONE)
    }

    pub fn finish(mut self, threads: &Threads) -> Run {
        self.run.written.hash_pages(self.tick.warm, threads);
        self.run
    }
}
