//! Actions that have no fate yet, and when to send each.
//!
//! Every copy that is sent spends one credit, and credit comes only with ticks, so a halt is sent little. A
//! `busy` refusal halves the credit that a tick brings, which then grows back slowly at first and soon fast, as in
//! TCP's CUBIC. A new action may overdraw, and one that was held back may not: old actions get only what new ones
//! leave. Nothing is sent after its life, so no backlog outlasts its cause by more than that.

use crate::Instant;
use hollowmere_protocol::{Action, ActionId, Fate, Receipt, Tick, api::Reason};
use hollowmere_rules::{ALLOWANCE_BURST, ALLOWANCE_PER_TICK};
use std::time::Duration;

/// Credit for each tick.
const RATE_MAX: f32 = ALLOWANCE_PER_TICK as f32;
const RATE_MIN: f32 = 0.25;
/// The nth tick without a refusal adds n x n times this, so the lowest rate is the highest again after 8 ticks.
const GROWTH: f32 = 0.02;
const OVERDRAFT: f32 = 4.0;
/// With the overdraft, as many as the allowance takes at once.
const CREDIT_MAX: f32 = ALLOWANCE_BURST as f32 - OVERDRAFT;
/// A gap between ticks that is this much longer than usual was a stall.
const STALL: Duration = Duration::from_millis(1300);
/// For this many ticks after a sign of congestion, a witness gets more time for each action.
const CONGESTED_TICKS: u32 = 10;
/// How many ticks more: after a stall, or if the witness has let actions through, but late or only some.
const SLACK_TICKS_AFTER_STALL: u32 = 6;
const SLACK_TICKS: u32 = 3;
/// After this many witnesses in a row, a refusal says more about the world than about the witness.
const ATTEMPTS_IN_HASTE: u64 = 3;
/// A witness that lets some actions through is blamed after this many ticks with a refusal, unless the refusals stop for a while.
/// Another witness may have room, or this one may be throttling the player on purpose.
const THROTTLED_TICKS_MAX: u32 = 8;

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
    is_refused: bool,
    /// Ticks with a refusal at this witness: since its last receipt, and in all.
    refused_ticks: u32,
    throttled_ticks: u32,
    refused_at: Instant,
    /// An action has expired since the backlog was last empty. Not all can be sent in time, so the newest go
    /// first, and while doors refuse, none in the second half of its life: an overload then leaves little behind.
    is_shedding: bool,
    congested_until: Instant,
    /// Until this, the doors are clearing a stall's backlog.
    stalled_until: Instant,
}

struct Waiting {
    action: Action,
    id: ActionId,
    is_urgent: bool,
    half_life_at: Instant,
    give_up_at: Instant,
    /// `None` while it is held back.
    sent_at: Option<Instant>,
    /// A tick that should have held it did not.
    is_late: bool,
    /// A stall has excused it once. A censor could fake one after another.
    was_stalled: bool,
}

/// When a tick came.
pub struct Arrival {
    pub now: Instant,
    pub since_last: Duration,
    pub since_boundary: Duration,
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
            is_refused: false,
            refused_ticks: 0,
            throttled_ticks: 0,
            refused_at: Instant::default(),
            is_shedding: false,
            congested_until: Instant::default(),
            stalled_until: Instant::default(),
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
                is_late: false,
                was_stalled: false,
            },
        );
        is_sent
    }

    /// The held actions that the credit allows, of those that `is_sendable` accepts.
    pub fn release(&mut self, now: Instant, is_sendable: impl Fn(&Action) -> bool) -> Vec<Action> {
        let mut held: Vec<_> = self.waiting.iter_mut().filter(|it| it.is_held(now)).collect();
        self.is_shedding &= !held.is_empty();
        if self.is_shedding {
            let urgent = held.partition_point(|waiting| waiting.is_urgent);
            held[urgent..].reverse();
            if now < self.refused_at + CONGESTED_TICKS * self.tick_length {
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
            waiting.sent_at = Some(now);
            released.push(waiting.action.clone());
        }
        released
    }

    /// Actions go to another witness now. Returns those that were on their way, which are paid for.
    pub fn handle_move(&mut self, now: Instant) -> Vec<Action> {
        // The refusals may have been that one witness's alone.
        self.rate = (self.rate * 2.0).min(RATE_MAX);
        self.credit = self.credit.max(self.rate);
        (self.is_paused, self.is_refused) = (false, false);
        (self.refused_ticks, self.throttled_ticks) = (0, 0);
        let mut again = Vec::new();
        for waiting in &mut self.waiting {
            waiting.is_late = false;
            if waiting.sent_at.take().is_some() && now < waiting.give_up_at {
                waiting.sent_at = Some(now);
                again.push(waiting.action.clone());
            }
        }
        again
    }

    pub fn handle_refusal(&mut self, action: ActionId, reason: Reason, now: Instant) {
        let waiting = self.waiting.iter_mut().find(|waiting| waiting.id == action);
        let Some(waiting) = waiting.filter(|_| reason != Reason::Duplicate) else { return };
        let Some(sent_at) = waiting.sent_at.take() else { return };
        if now >= self.refused_at + CONGESTED_TICKS * self.tick_length {
            (self.refused_ticks, self.throttled_ticks) = (0, 0);
        }
        (self.is_refused, self.refused_at) = (true, now);
        if matches!(reason, Reason::Busy | Reason::OverAllowance) {
            if sent_at > self.halved_at {
                (self.rate, self.halved_at) = ((self.rate / 2.0).max(RATE_MIN), now);
            }
            (self.credit, self.is_paused, self.quiet_ticks) = (self.credit.min(0.0), true, 0.0);
        }
    }

    /// Settles by all of the citizen's receipts in `tick`. Returns whether one of the actions applied.
    pub fn settle(
        &mut self,
        tick: Tick,
        receipts: &[Receipt],
        now: Instant,
        mut settled: impl FnMut(Action, Fate),
    ) -> bool {
        let (mut has_applied, window) = (false, CONGESTED_TICKS * self.tick_length);
        self.waiting.retain(|waiting| match Fate::in_tick(&waiting.action, tick, receipts) {
            // One tick proves no expiry after a gap.
            None | Some(Fate::Expired { .. }) => true,
            Some(fate) => {
                has_applied = true;
                if waiting.is_late || (self.throttled_ticks > 0 && now < self.refused_at + window) {
                    self.congested_until = now + window;
                }
                settled(waiting.action.clone(), fate);
                false
            }
        });
        has_applied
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

    /// Adds credit, and holds the actions that this tick should have settled. Returns whether the witness
    /// is to blame, since it swallows or refuses actions.
    pub fn handle_tick(&mut self, arrival: Arrival, has_applied: bool, attempts: u64) -> bool {
        let now = arrival.now;
        if arrival.since_last > self.tick_length + STALL {
            self.stalled_until = now + CONGESTED_TICKS * self.tick_length;
            for waiting in &mut self.waiting {
                if waiting.sent_at.is_some() && !std::mem::replace(&mut waiting.was_stalled, true) {
                    waiting.sent_at = Some(now);
                }
            }
        }
        if has_applied {
            self.refused_ticks = 0;
        }
        let slack_ticks = if now < self.stalled_until {
            SLACK_TICKS_AFTER_STALL
        } else if has_applied || now < self.congested_until {
            SLACK_TICKS
        } else {
            0
        };
        let mut is_blamed = false;
        if now >= self.credited_at + self.tick_length / 2 {
            if !std::mem::take(&mut self.is_paused) {
                self.quiet_ticks += 1.0;
                self.rate = (self.rate + GROWTH * self.quiet_ticks.powi(2)).min(RATE_MAX);
            }
            self.credit =
                (self.credit + self.rate).min((CREDIT_MAX * self.rate / RATE_MAX).max(1.0));
            self.credited_at = now;
            if std::mem::take(&mut self.is_refused) {
                self.refused_ticks += u32::from(!has_applied);
                self.throttled_ticks += 1;
                let borne =
                    slack_ticks.max(if attempts < ATTEMPTS_IN_HASTE { 0 } else { SLACK_TICKS });
                is_blamed =
                    self.refused_ticks > borne || self.throttled_ticks >= THROTTLED_TICKS_MAX;
            }
        }

        // The way from a player into a tick is shorter than the way from its boundary back to the player.
        // The bounds are for a wall clock that is wrong.
        let way_back =
            arrival.since_boundary.clamp(Duration::from_millis(500), Duration::from_secs(5));
        let due = way_back * 9 / 5;
        let slack = slack_ticks * self.tick_length;
        for waiting in &mut self.waiting {
            let Some(sent_at) = waiting.sent_at else { continue };
            if now >= sent_at + due && !std::mem::replace(&mut waiting.is_late, true) && has_applied
            {
                self.congested_until = now + CONGESTED_TICKS * self.tick_length;
            }
            if now >= sent_at + due + slack {
                waiting.sent_at = None;
                is_blamed |= now < waiting.give_up_at;
            }
        }
        is_blamed
    }
}

impl Waiting {
    fn is_held(&self, now: Instant) -> bool {
        self.sent_at.is_none() && now < self.give_up_at
    }
}
