//! Keeps nondeterministic rules from being certified by trying again.
//!
//! A witness's first result for a tick is its vote. Executing the tick again is an *inquiry* into
//! that result, and never a second vote: the [`Tally`] lets another result replace the first only
//! as it would a flipped bit, and otherwise finds the rules unstable. From the moment that an inquiry
//! has two results until its verdict, nothing more is previewed.
//!
//! | A tick is looked into if | Executions | Meanwhile |
//! | --- | --- | --- |
//! | its previews are split, and it is late | 16 | the first result may still be signed |
//! | a quorum has certified another result | 16 | the repair waits |
//! | an earlier result may be forgotten, as after a start in a long halt | 16 | it is not previewed |
//! | it contradicts the note that this build left of a split vote | until a verdict | it is not previewed |
//! | the world is a dev world | 2 | it is not previewed |
//! | it is certified, and a peer got another result: a *review* | 9 | all goes on |
//!
//! Only reviews can be caused in a world that moves. Each seat can cause one in [`REVIEW_GAP_TICKS`],
//! and all together take at most a fifth of the time.

mod check;
mod tally;

pub use check::{Case, Check, Checked, Memory, SplitVote, Twice, Unstable};
pub use tally::STREAK;

use super::phase::Readiness;
use check::Inquiry;
use hollowmere_host::time::Instant;
use hollowmere_ordering::WitnessSet;
use hollowmere_protocol::{Header, Tick, WitnessId};
use hollowmere_state::Writes;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};
use tally::Verdict;

/// In a halt this long, operators may have wiped or deleted what the last process wrote down.
/// A shorter one would be lengthened too much by an inquiry.
const LONG_HALT_MS: i64 = 60_000;
/// With the first.
const REVIEW_EXECUTIONS: usize = 9;
/// Ten minutes of 600 ms ticks.
const REVIEW_GAP_TICKS: u64 = 1_000;
/// A review rests this many times as long as its last execution took.
const REST_FACTOR: u32 = 4;
/// A dissent may come after the certificate, but each tick that waits for one keeps a state in memory.
const REVIEWABLE_TICKS: u64 = 2;

/// What an inquiry has come to, unless it only confirmed the first result.
pub enum Finding {
    /// Drop this result and execute its tick again. A bit had flipped, or a page must be mended.
    Retract(Header),
    Unstable(Unstable),
    /// To be written down, for the next process of this build.
    Split(SplitVote),
}

/// Where the world may have been stuck when this state was opened. Only the tick after the newest
/// certified one can be, so only there is a restart a second try.
#[derive(Clone, Copy, Default)]
struct StuckTick {
    earliest: Tick,
    /// What peers' reports allow. With `Voting` they say that it is no later tick, and with `Serving`
    /// they can be relied on.
    allows: Option<Readiness>,
    /// From then on, `earliest` does not follow the certified ticks.
    is_known: bool,
}

impl StuckTick {
    fn may_be(&self, tick: Tick) -> bool {
        tick == self.earliest || tick > self.earliest && self.allows < Some(Readiness::Voting)
    }
}

/// For one state. One [`Check`] runs at a time.
#[derive(Default)]
pub struct Stability {
    executes_twice: Twice,
    /// What this build computed in the last split vote.
    noted: Option<Arc<Writes>>,
    /// The last result that was offered for a note.
    offered: Option<Header>,
    stuck_tick: StuckTick,
    /// The ticks whose first result was retracted.
    retracted: BTreeSet<Tick>,
    /// Each tick's stable result, and how often in a row it came.
    stable: BTreeMap<Tick, (Header, usize)>,
    /// Between two of its executions.
    urgent: Option<Inquiry>,
    has_two_results: bool,
    running_since: Option<Instant>,
    reviewable: VecDeque<Case>,
    review: Option<Inquiry>,
    review_rests_until: Instant,
    /// The last tick that each seat had reviewed.
    reviewed_for: BTreeMap<WitnessId, Tick>,
}

impl Stability {
    pub fn handle_memory(&mut self, memory: &Memory) {
        self.executes_twice = memory.executes_twice;
        self.noted.clone_from(&memory.split);
    }

    pub fn handle_certified_tip(&mut self, tip: Tick, allows: Readiness) {
        if !self.stuck_tick.is_known {
            let is_known = allows == Readiness::Serving;
            self.stuck_tick = StuckTick { earliest: tip.next(), allows: Some(allows), is_known };
        }
    }

    /// Whether this result, which must have come `needed` times, is previewed now.
    pub fn poll_release(&mut self, result: &Header, needed: usize) -> bool {
        let is_released = !self.has_two_results && self.executions(result) >= needed;
        // Or a bare quorum would wait for an inquiry in each tick, until all reports were reliable.
        let stuck = &mut self.stuck_tick;
        stuck.is_known |= is_released && result.tick == stuck.earliest && !stuck.may_be(Tick::MAX);
        is_released
    }

    /// Whether this build once got another result from the same state and inputs.
    fn contradicts_note(&self, result: &Header) -> bool {
        let noted = self.noted.as_ref().map(|it| it.header).filter(|noted| noted != result);
        noted.is_some_and(|noted| has_same_origin(&noted, result))
    }

    /// How often a result must have come before it is previewed. A tick without actions runs no rules.
    /// `late_ms` is how long after its boundary the tick was executed.
    pub fn executions_needed(
        &self,
        result: &Header,
        has_actions: bool,
        is_native: impl FnOnce() -> bool,
        late_ms: i64,
    ) -> usize {
        let is_second_try = self.retracted.contains(&result.tick)
            || self.contradicts_note(result)
            || has_actions && late_ms >= LONG_HALT_MS && self.stuck_tick.may_be(result.tick);
        let is_doubted = match self.executes_twice {
            Twice::Never => false,
            Twice::UnderNativeRules => is_native(),
            Twice::Always => true,
        };
        if is_second_try { STREAK } else { 1 + usize::from(has_actions && is_doubted) }
    }

    /// How often this result is known to have come in a row.
    pub fn executions(&self, result: &Header) -> usize {
        self.stable.get(&result.tick).filter(|it| it.0 == *result).map_or(1, |it| it.1)
    }

    /// Whether a whole inquiry has found this result stable, or another from the same state and inputs.
    pub fn has_verdict(&self, result: &Header) -> bool {
        let stable = self.stable.get(&result.tick);
        stable.is_some_and(|(stable, count)| has_same_origin(stable, result) && *count >= STREAK)
    }

    /// Whether there is proof of a fault, and no verdict yet on what kind.
    pub fn has_two_results(&self) -> bool {
        self.has_two_results
    }

    /// The base has moved to the tick of `case`.
    pub fn handle_certified(&mut self, case: Case) {
        let oldest = case.result().tick.next().saturating_sub(REVIEWABLE_TICKS);
        self.reviewable.extend((!case.inputs.is_empty()).then_some(case));
        self.reviewable.retain(|case| case.result().tick >= oldest);
        self.retracted = self.retracted.split_off(&oldest);
        self.stable = self.stable.split_off(&oldest);
    }

    /// A new review ends the last one, so that no queue holds old states.
    pub fn handle_dissent(&mut self, dissenters: impl Fn(Tick) -> WitnessSet) {
        for case in &self.reviewable {
            let tick = case.result().tick;
            if self.executions(&case.result()) >= REVIEW_EXECUTIONS {
                continue;
            }
            for seat in dissenters(tick).iter() {
                if self.reviewed_for.get(&seat).is_none_or(|&it| it + REVIEW_GAP_TICKS <= tick) {
                    self.reviewed_for.insert(seat, tick);
                    self.review = Some(Inquiry::new(case.clone(), None, None));
                }
            }
        }
    }

    /// `doubted` is the result that the replica waits for, and how often it must come. An inquiry
    /// that nobody waits for any more ends, unless it has found something.
    pub fn poll(&mut self, doubted: Option<(Case, usize)>, now: Instant) -> Option<Check> {
        if self.running_since.is_some() {
            return None;
        }
        let inquiry = match (self.urgent.take(), doubted) {
            (Some(inquiry), _) if self.has_two_results => inquiry,
            (Some(inquiry), Some((case, needed))) if inquiry.case.result() == case.result() => {
                Inquiry { needed: Some(needed), ..inquiry }
            }
            (_, Some((case, needed))) => {
                let noted = self.noted.clone().filter(|_| self.contradicts_note(&case.result()));
                Inquiry::new(case, Some(needed), noted)
            }
            (_, None) => self.review.take_if(|_| now >= self.review_rests_until)?,
        };
        self.running_since = Some(now);
        let is_unstable = inquiry.tally.verdict(STREAK) == Verdict::Unstable;
        Some(if is_unstable { Check::Explain(inquiry) } else { Check::Repeat(inquiry) })
    }

    /// The world has halted on the split previews of this tick. Rules that differ only from process
    /// to process look stable, so the next process must learn what this one computed.
    pub fn poll_note(&mut self, case: Case, now: Instant) -> Option<Check> {
        let result = case.result();
        if self.running_since.is_some()
            || self.executions(&result) < STREAK
            || self.offered.replace(result) == Some(result)
            || self.noted.as_ref().is_some_and(|noted| noted.header == result)
        {
            return None;
        }
        self.running_since = Some(now);
        Some(Check::Note(case))
    }

    pub fn handle_checked(&mut self, checked: Checked, now: Instant) -> Option<Finding> {
        let took = now - self.running_since.take().expect("each check ends once");
        self.has_two_results = false;
        let inquiry = match checked {
            Checked::Repeated(inquiry) => inquiry,
            Checked::Failed(first) => return Some(self.retract(first)),
            Checked::Explained(unstable) => return Some(Finding::Unstable(unstable)),
            Checked::Noted(split) => return split.map(Finding::Split),
        };
        if inquiry.needed.is_none() {
            self.review_rests_until = now + took * REST_FACTOR;
        }
        let (first, newest) = (inquiry.case.result(), inquiry.newest);
        let is_unanimous = inquiry.tally.is_unanimous();
        if inquiry.tally.verdict(inquiry.needed.unwrap_or(REVIEW_EXECUTIONS)) == Verdict::Stable {
            if !is_unanimous {
                let tick = first.tick.0;
                tracing::error!(
                    tick,
                    "one of many executions differed: test this machine's memory"
                );
            }
            self.stable.insert(newest.tick, (newest, inquiry.tally.streak()));
            return (newest != first).then(|| self.retract(first));
        }
        self.has_two_results = !is_unanimous;
        if is_unanimous && inquiry.needed.is_none() {
            self.review.get_or_insert(inquiry);
        } else {
            self.urgent = Some(inquiry);
        }
        None
    }

    fn retract(&mut self, result: Header) -> Finding {
        self.retracted.insert(result.tick);
        Finding::Retract(result)
    }
}

fn has_same_origin(one: &Header, other: &Header) -> bool {
    (one.previous, one.inputs) == (other.previous, other.inputs)
}
