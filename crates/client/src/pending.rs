//! Actions that have no fate yet, and when to send each.
//!
//! Every copy that is sent spends one credit, and credit comes only with ticks, so a halt is sent little. A
//! `busy` refusal halves the credit that a tick brings, which then grows back slowly at first and soon fast, as in
//! TCP's CUBIC, but not while actions still miss their ticks soon after a refusal, since the door's queue is still there.
//! A new action may overdraw, and one that was held back may not: old actions get only what new ones leave. Nothing is
//! sent after its life, so no backlog outlasts its cause by more than that.
//!
//! Neither that thrift nor patience may use an action's life up, so in its second half the action has its *last call*.
//! If it is *stuck*, it gets credit whatever the rate, and its witness gets no slack. If the door has stopped refusing,
//! it gets the credit too. An expiry ends all that, as the sign of a true overload.
//!
//! Each action counts its misses at the own witness, and [`Patience`] judges them. No refusal and no other action's
//! receipt takes a miss back, or a witness could keep out just the one action that it dislikes.

use crate::{Instant, client::LATE, links::Blame, patience::Patience};
use hollowmere_protocol::{
    Action, ActionId, Fate, Receipt, Tick,
    account::{ALLOWANCE_BURST, ALLOWANCE_PER_TICK},
    api::Reason,
};
use std::time::Duration;

/// Credit for each tick.
const RATE_MAX: f32 = ALLOWANCE_PER_TICK as f32;
const RATE_MIN: f32 = 0.25;
/// The nth tick of growth adds n x n times this, so the lowest rate is the highest again after 8 ticks.
const GROWTH: f32 = 0.02;
const OVERDRAFT: f32 = 4.0;
/// With the overdraft, as many as the allowance takes at once.
const CREDIT_MAX: f32 = ALLOWANCE_BURST as f32 - OVERDRAFT;
/// A gap between ticks that is this much longer than usual was a stall: the world has broken its promise of 2 s.
const STALL: Duration = Duration::from_millis(1600);
/// A refusal is forgotten after this many ticks.
const MEMORY_TICKS: u32 = 10;
/// For a last call, so many ticks show that a door has stopped refusing, or stopped delivering.
const LULL_TICKS: u32 = 3;
/// What a refusal adds to an action's misses. The time for which the client then holds the action back adds none.
const REFUSAL_MISSES: u32 = 2;
/// For so long after it has admitted an action, a door turns copies away.
const COPY: Duration = Duration::from_secs(1);

pub struct Pending {
    tick_length: Duration,
    /// The urgent ones first, and otherwise by age.
    waiting: Vec<Waiting>,
    rate: f32,
    quiet_ticks: f32,
    credit: f32,
    /// Ticks can come in a rush, which brings no more credit than one.
    credited_at: Instant,
    /// One full door refuses many actions, and only those sent after this halve the rate again.
    halved_at: Instant,
    /// A door has said `busy` since the last tick, so nothing is sent before the next.
    is_paused: bool,
    refused_at: Option<Instant>,
    stalled_at: Option<Instant>,
    /// The ticks that have brought credit since the last receipt.
    barren_ticks: u32,
    /// Of the citizen's allowance, as its receipts show.
    spent: usize,
    /// An action has expired since the backlog was last empty. Not all can be sent in time, so the newest go
    /// first, and while doors refuse, none in the second half of its life: an overload then leaves little behind.
    is_shedding: bool,
    patience: Patience,
}

struct Waiting {
    action: Action,
    id: ActionId,
    is_urgent: bool,
    half_life_at: Instant,
    give_up_at: Instant,
    /// `None` while it is held back.
    sent_at: Option<Instant>,
    /// At the own witness.
    misses: u32,
    /// Whether a tick that was itself a tick late found it waiting. That is no miss, but its receipt is then a late one.
    is_delayed: bool,
    /// Whether another witness has had it too. Its receipt may then be the work of any witness.
    is_shared: bool,
    /// By any witness.
    refusals: u32,
    /// When a tick came that used the allowance up, and so may have dropped the last copy without a refusal.
    crowded_at: Option<Instant>,
}

/// When a tick came.
pub struct Arrival {
    pub now: Instant,
    pub since_last: Duration,
    pub since_boundary: Duration,
    /// How many the citizen has in it.
    pub receipts: usize,
}

impl Pending {
    pub fn new(tick_length: Duration) -> Self {
        Self {
            tick_length,
            waiting: Vec::new(),
            rate: RATE_MAX,
            quiet_ticks: 0.0,
            credit: CREDIT_MAX,
            credited_at: Instant::default(),
            halved_at: Instant::default(),
            is_paused: false,
            refused_at: None,
            stalled_at: None,
            barren_ticks: 0,
            spent: 0,
            is_shedding: false,
            patience: Patience::new(),
        }
    }

    pub fn actions(&self) -> impl ExactSizeIterator<Item = &Action> {
        self.waiting.iter().map(|waiting| &waiting.action)
    }

    /// How many are still worth sending.
    pub fn alive(&self, now: Instant) -> usize {
        self.waiting.iter().filter(|waiting| now < waiting.give_up_at).count()
    }

    /// Returns whether to send it now. `may_send` is false if no witness could take it.
    pub fn add(
        &mut self,
        action: Action,
        is_urgent: bool,
        give_up_at: Instant,
        may_send: bool,
        now: Instant,
    ) -> bool {
        let urgent = self.waiting.partition_point(|waiting| waiting.is_urgent);
        // Nothing overtakes an urgent action, or a revocation could come before the key that it names.
        let is_blocked = self.waiting[..urgent].iter().any(|waiting| waiting.is_held(now));
        let is_sent = may_send && !is_blocked && !self.is_paused && self.credit >= 1.0 - OVERDRAFT;
        self.credit -= f32::from(is_sent);
        let (id, sent_at) = (action.id(), is_sent.then_some(now));
        self.waiting.insert(
            if is_urgent { urgent } else { self.waiting.len() },
            Waiting {
                action,
                id,
                is_urgent,
                half_life_at: now + (give_up_at - now) / 2,
                give_up_at,
                sent_at,
                misses: 0,
                is_delayed: false,
                is_shared: false,
                refusals: 0,
                crowded_at: None,
            },
        );
        is_sent
    }

    /// The held actions that the credit allows, of those that `is_sendable` accepts.
    pub fn release(&mut self, now: Instant, is_sendable: impl Fn(&Action) -> bool) -> Vec<Action> {
        let is_refused = self.is_refused(now);
        let mut held: Vec<_> = self.waiting.iter_mut().filter(|it| it.is_held(now)).collect();
        self.is_shedding &= !held.is_empty();
        if self.is_shedding {
            let urgent = held.partition_point(|waiting| waiting.is_urgent);
            held[urgent..].reverse();
            if is_refused {
                held.retain(|waiting| waiting.is_urgent || now < waiting.half_life_at);
            }
        }
        let mut released = Vec::new();
        for waiting in held.into_iter().filter(|waiting| is_sendable(&waiting.action)) {
            let overdraft = if waiting.is_urgent { OVERDRAFT } else { 0.0 };
            if self.is_paused || self.credit < 1.0 - overdraft {
                break;
            }
            self.credit -= 1.0;
            (waiting.sent_at, waiting.crowded_at) = (Some(now), None);
            released.push(waiting.action.clone());
        }
        released
    }

    /// Second copies of the actions that are on their way, as far as the credit goes.
    pub fn copy(&mut self, now: Instant) -> Vec<Action> {
        let mut copies = Vec::new();
        for waiting in &mut self.waiting {
            if waiting.sent_at.is_some() && now < waiting.give_up_at && self.credit >= 1.0 {
                self.credit -= 1.0;
                waiting.is_shared = true;
                copies.push(waiting.action.clone());
            }
        }
        copies
    }

    /// The own witness is another now, and has seen none of the actions.
    pub fn handle_move(&mut self) {
        // The refusals may have been that one witness's alone.
        self.rate = (self.rate * 2.0).min(RATE_MAX);
        self.credit = self.credit.max(self.rate);
        self.is_paused = false;
        self.patience.handle_move();
        for waiting in &mut self.waiting {
            waiting.take_back();
        }
    }

    pub fn is_calm(&self) -> bool {
        self.patience.is_calm()
    }

    pub fn handle_refusal(&mut self, action: ActionId, reason: Reason, now: Instant) {
        let waiting = self.waiting.iter_mut().find(|waiting| waiting.id == action);
        // With these two, another copy is ahead of this one.
        let is_copy = matches!(reason, Reason::Duplicate | Reason::NumberUsed);
        let Some(waiting) = waiting.filter(|_| !is_copy) else { return };
        let Some(sent_at) = waiting.sent_at.take() else { return };
        waiting.misses += REFUSAL_MISSES;
        waiting.refusals += 1;
        self.patience.handle_miss(waiting.misses);
        self.refused_at = Some(now);
        if matches!(reason, Reason::Busy | Reason::OverAllowance) {
            self.credit = self.credit.min(0.0);
            self.is_paused = true;
        }
        // A spent allowance says nothing of the door, and comes back at the highest rate.
        if reason == Reason::Busy {
            if sent_at > self.halved_at {
                self.rate = (self.rate / 2.0).max(RATE_MIN);
                self.halved_at = now;
            }
            self.quiet_ticks = 0.0;
        }
    }

    /// Settles by all of the citizen's receipts in `tick`. Returns whether one of the actions applied.
    pub fn settle(
        &mut self,
        tick: Tick,
        receipts: &[Receipt],
        mut settled: impl FnMut(Action, Fate),
    ) -> bool {
        let count = self.waiting.len();
        self.waiting.retain(|waiting| match Fate::in_tick(&waiting.action, tick, receipts) {
            // One tick proves no expiry after a gap.
            None | Some(Fate::Expired { .. }) => true,
            Some(fate) => {
                let misses = waiting.misses.max(waiting.is_delayed.into());
                self.patience.handle_receipt((!waiting.is_shared).then_some(misses));
                self.barren_ticks = 0;
                settled(waiting.action.clone(), fate);
                false
            }
        });
        self.waiting.len() < count
    }

    /// `is_over` must be true only of an action whose life has passed, and is known to hold no receipt of its number.
    pub fn expire(
        &mut self,
        is_over: impl Fn(&Action) -> bool,
        mut settled: impl FnMut(Action, Fate),
    ) {
        for waiting in self.waiting.extract_if(.., |waiting| is_over(&waiting.action)) {
            self.is_shedding = true;
            let tick = waiting.action.expiry;
            settled(waiting.action, Fate::Expired { tick });
        }
    }

    /// Adds credit, and judges the own witness.
    pub fn handle_tick(&mut self, arrival: Arrival) -> Option<Blame> {
        let Arrival { now, since_last, since_boundary, receipts } = arrival;
        let is_stall = since_last > self.tick_length + STALL;
        if is_stall {
            self.patience.handle_stall();
            self.stalled_at = Some(now);
        }
        // The ticks that fell due in a stall say nothing about a witness. They are old, and come in quick succession.
        let counts = since_boundary < LATE || (since_last >= self.tick_length && !is_stall);

        // The way from a player into a tick is about a third of the way from its boundary back to the player.
        // The bounds are for a wall clock that is wrong.
        let way_back = since_boundary.clamp(Duration::from_millis(500), Duration::from_secs(5));
        let burst = ALLOWANCE_BURST.into();
        self.spent = (self.spent.saturating_sub(ALLOWANCE_PER_TICK.into()) + receipts).min(burst);
        let mut has_missed = false;
        for waiting in self.waiting.iter_mut().filter(|waiting| now < waiting.give_up_at) {
            waiting.is_delayed |= since_boundary >= 2 * self.tick_length;
            if counts && waiting.sent_at.is_some_and(|sent_at| now >= sent_at + way_back * 4 / 3) {
                waiting.misses += 1;
                self.patience.handle_miss(waiting.misses);
                has_missed = true;
                if waiting.crowded_at.is_some_and(|at| now >= at + COPY) {
                    waiting.sent_at = None;
                }
            }
            if self.spent == burst {
                waiting.crowded_at.get_or_insert(now);
            }
        }
        if now >= self.credited_at + self.tick_length / 2 {
            self.add_credit(has_missed && self.is_refused(now), now);
        }

        // After a stall every door has a backlog, and no other would do better.
        let is_clearing =
            self.stalled_at.is_some_and(|at| now < at + 2 * MEMORY_TICKS * self.tick_length);
        let is_failing =
            !is_clearing && self.last_calls(now).any(|it| it.misses > 1 && self.is_stuck(it));
        let blame = counts.then(|| self.patience.handle_tick(since_last < self.tick_length / 2))?;
        let blame = blame.or(is_failing.then_some(Blame::Overloaded))?;
        // These are sent again, even if the client cannot move.
        for waiting in self.waiting.iter_mut().filter(|waiting| waiting.misses > 1) {
            waiting.take_back();
        }
        Some(if self.is_refused(now) { Blame::Overloaded } else { blame })
    }

    fn last_calls(&self, now: Instant) -> impl Iterator<Item = &Waiting> {
        let waiting = self.waiting.iter().filter(|_| !self.is_shedding);
        waiting.filter(move |it| (it.half_life_at..it.give_up_at).contains(&now))
    }

    /// A door that is merely full still delivers, and seldom refuses one action twice.
    fn is_stuck(&self, waiting: &Waiting) -> bool {
        self.barren_ticks > LULL_TICKS || waiting.refusals > 1
    }

    fn is_refused(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now < at + MEMORY_TICKS * self.tick_length)
    }

    fn add_credit(&mut self, is_queued: bool, now: Instant) {
        self.credited_at = now;
        self.barren_ticks = self.barren_ticks.saturating_add(1);
        if !std::mem::take(&mut self.is_paused) && !is_queued {
            self.quiet_ticks += 1.0;
            self.rate = (self.rate + GROWTH * self.quiet_ticks.powi(2)).min(RATE_MAX);
        }
        self.credit = (self.credit + self.rate).min((CREDIT_MAX * self.rate / RATE_MAX).max(1.0));
        let has_room = self.refused_at.is_none_or(|at| now >= at + LULL_TICKS * self.tick_length);
        let held = self.last_calls(now).filter(|waiting| waiting.is_held(now));
        let count = held.filter(|waiting| has_room || self.is_stuck(waiting)).count();
        if count > 0 {
            self.credit = self.credit.max(RATE_MAX.min(count as f32));
        }
    }
}

impl Waiting {
    fn take_back(&mut self) {
        self.is_shared |= self.sent_at.take().is_some();
        self.misses = 0;
    }

    fn is_held(&self, now: Instant) -> bool {
        self.sent_at.is_none() && now < self.give_up_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::keys::SecretKey;
    use hollowmere_testing::Deed;

    #[test]
    fn a_spent_allowance_holds_actions_until_the_next_tick_and_does_not_lower_the_rate() {
        let (tick, key) = (Duration::from_millis(600), SecretKey::from_seed(&[1; 32]).public());
        let (mut pending, mut now) = (Pending::new(tick), Instant::default() + tick);
        let mut sent = Vec::from_iter((0..10).map(|sequence| {
            let action = Deed { citizen: 1, key, sequence, expiry: 20, verb: Vec::new() }.action();
            assert!(pending.add(action.clone(), false, now + 20 * tick, true, now));
            action
        }));
        for _ in 0..3 {
            sent.iter().for_each(|it| pending.handle_refusal(it.id(), Reason::OverAllowance, now));
            assert!(pending.release(now, |_| true).is_empty());
            now = now + tick;
            pending.handle_tick(Arrival {
                now,
                since_last: tick,
                since_boundary: tick,
                receipts: 0,
            });
            sent = pending.release(now, |_| true);
            assert_eq!(sent.len(), 4);
        }
    }
}
