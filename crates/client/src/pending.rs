//! Actions that have no fate yet, and when to send each.
//!
//! Every copy that is sent spends one credit, and credit comes only with ticks, so a halt is sent little. A
//! `busy` refusal halves the credit that a tick brings, which then grows back slowly at first and soon fast, as in
//! TCP's CUBIC. A new action may overdraw, and one that was held back may not: old actions get only what new ones
//! leave. Nothing is sent after its life, so no backlog outlasts its cause by more than that.
//!
//! The own witness is blamed for the first action that it refuses or that misses its tick, unless it is letting others
//! through or the whole world is congested. Then it gets a few ticks of slack. But no refusal and no other
//! action's receipt puts an action's own deadline off, or a witness could keep out just the one that it dislikes.

use crate::{Instant, links::Blame};
use hollowmere_protocol::{
    Action, ActionId, Fate, Receipt, Tick,
    account::{ALLOWANCE_BURST, ALLOWANCE_PER_TICK},
    api::Reason,
};
use std::time::Duration;

/// Credit for each tick.
const RATE_MAX: f32 = ALLOWANCE_PER_TICK as f32;
const RATE_MIN: f32 = 0.25;
/// The nth tick without a refusal adds n x n times this, so the lowest rate is the highest again after 8 ticks.
const GROWTH: f32 = 0.02;
const OVERDRAFT: f32 = 4.0;
/// With the overdraft, as many as the allowance takes at once.
const CREDIT_MAX: f32 = ALLOWANCE_BURST as f32 - OVERDRAFT;
/// A gap between ticks that is this much longer than usual was a stall: the world has broken its promise of 2 s.
const STALL: Duration = Duration::from_millis(1600);
/// A stall, a refusal or a late action is forgotten after this many ticks.
const MEMORY_TICKS: u32 = 10;
/// For how long an overdue action, or refusals without a receipt, are borne for each of two signs of an honest overload:
/// the witness lets some actions through, and `OVERLOADED_MAX` others were overloaded before it. A stall counts as both.
const SLACK_TICKS: u32 = 3;
const OVERLOADED_MAX: u32 = 2;
/// So many ticks with a refusal are borne from nobody, nor is a wait of so many for one action that was refused.
/// The witness may be throttling the player on purpose.
const REFUSED_TICKS_MAX: u32 = 8;
/// What a refusal adds to that wait. The time for which the client itself then holds the action back does not count.
const REFUSAL_TICKS: u32 = 2;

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
    refused_at: Instant,
    /// An action has expired since the backlog was last empty. Not all can be sent in time, so the newest go
    /// first, and while doors refuse, none in the second half of its life: an overload then leaves little behind.
    is_shedding: bool,
    /// Until this, the doors are clearing a stall's backlog.
    stalled_until: Instant,
    /// When the present spell of refusals and late actions ends, unless there are more.
    troubled_until: Instant,
    /// How many witnesses that refused actions, or delivered them late, were left in this spell.
    overloaded_count: u32,
    standing: Standing,
}

/// How the own witness has done in the present spell of trouble. Nothing that another witness did counts for it.
#[derive(Default)]
struct Standing {
    /// Since the last tick.
    has_refused: bool,
    has_delivered: bool,
    /// In the whole spell.
    is_delivering: bool,
    refused_ticks: u32,
    /// The first tick with a refusal since its last receipt.
    refusing_since: Option<Instant>,
}

struct Waiting {
    action: Action,
    id: ActionId,
    is_urgent: bool,
    half_life_at: Instant,
    give_up_at: Instant,
    /// `None` while it is held back.
    sent_at: Option<Instant>,
    /// Whether another witness has had it too. Its receipt may then be the work of any witness.
    is_shared: bool,
    /// When a tick that should have held it did not.
    late_since: Option<Instant>,
    /// How often the own witness has refused it, and for how long it has lain there unanswered.
    refusal_count: u32,
    waited: Duration,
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
            refused_at: Instant::default(),
            is_shedding: false,
            stalled_until: Instant::default(),
            troubled_until: Instant::default(),
            overloaded_count: 0,
            standing: Standing::default(),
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
                is_shared: false,
                late_since: None,
                refusal_count: 0,
                waited: Duration::ZERO,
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
            if now < self.refused_at + MEMORY_TICKS * self.tick_length {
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
        let left = std::mem::take(&mut self.standing);
        self.overloaded_count += u32::from(left.is_delivering || left.refused_ticks > 0);
        for waiting in &mut self.waiting {
            waiting.is_shared |= waiting.sent_at.take().is_some();
            waiting.late_since = None;
            waiting.refusal_count = 0;
            waiting.waited = Duration::ZERO;
        }
    }

    /// Whether no action was refused or late in the last few ticks.
    pub fn is_calm(&self, now: Instant) -> bool {
        now >= self.troubled_until
    }

    pub fn handle_refusal(&mut self, action: ActionId, reason: Reason, now: Instant) {
        let waiting = self.waiting.iter_mut().find(|waiting| waiting.id == action);
        // With these two, another copy is ahead of this one.
        let is_copy = matches!(reason, Reason::Duplicate | Reason::NumberUsed);
        let Some(waiting) = waiting.filter(|_| !is_copy) else { return };
        let Some(sent_at) = waiting.sent_at.take() else { return };
        waiting.late_since = None;
        waiting.refusal_count += 1;
        if now >= self.refused_at + MEMORY_TICKS * self.tick_length {
            self.standing.refused_ticks = 0;
        }
        self.standing.has_refused = true;
        self.refused_at = now;
        if matches!(reason, Reason::Busy | Reason::OverAllowance) {
            if sent_at > self.halved_at {
                self.rate = (self.rate / 2.0).max(RATE_MIN);
                self.halved_at = now;
            }
            self.credit = self.credit.min(0.0);
            self.is_paused = true;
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
                self.standing.has_delivered |= !waiting.is_shared;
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
        let now = arrival.now;
        if arrival.since_last > self.tick_length + STALL {
            self.stalled_until = now + MEMORY_TICKS * self.tick_length;
        }
        let is_rush = now < self.credited_at + self.tick_length / 2;
        if !is_rush {
            self.add_credit(now);
        }

        // The way from a player into a tick is shorter than the way from its boundary back to the player.
        // The bounds are for a wall clock that is wrong.
        let way_back =
            arrival.since_boundary.clamp(Duration::from_millis(500), Duration::from_secs(5));
        let mut is_late = false;
        let mut is_blamed = false;
        for waiting in self.waiting.iter_mut().filter(|waiting| now < waiting.give_up_at) {
            if waiting.sent_at.is_some_and(|sent_at| now >= sent_at + way_back * 9 / 5) {
                waiting.late_since.get_or_insert(now);
                is_late = true;
            }
            if waiting.sent_at.is_some() {
                // Ticks that come in pairs count in full, and a halt hardly at all.
                waiting.waited += arrival.since_last.min(2 * self.tick_length);
            }
            let cost = waiting.waited + REFUSAL_TICKS * waiting.refusal_count * self.tick_length;
            is_blamed |= waiting.refusal_count > 0 && cost >= REFUSED_TICKS_MAX * self.tick_length;
        }

        let standing = &mut self.standing;
        let has_refused = std::mem::take(&mut standing.has_refused);
        let has_delivered = std::mem::take(&mut standing.has_delivered);
        if now >= self.troubled_until {
            *standing = Standing::default();
            self.overloaded_count = 0;
        }
        if has_refused || is_late {
            self.troubled_until = now + MEMORY_TICKS * self.tick_length;
        }
        if has_delivered {
            standing.is_delivering = now < self.troubled_until;
            standing.refusing_since = None;
        }
        let signs =
            u32::from(standing.is_delivering) + u32::from(self.overloaded_count >= OVERLOADED_MAX);
        let slack_ticks = SLACK_TICKS * if now < self.stalled_until { 2 } else { signs };
        let is_unbearable = |since: Instant| now >= since + slack_ticks * self.tick_length;

        if has_refused {
            standing.refused_ticks += u32::from(!is_rush);
            is_blamed |= is_unbearable(*standing.refusing_since.get_or_insert(now))
                || standing.refused_ticks >= REFUSED_TICKS_MAX;
        }
        // An action that is given up on here is sent again, even if the client cannot move.
        for waiting in &mut self.waiting {
            if waiting.late_since.take_if(|since| is_unbearable(*since)).is_some() {
                waiting.sent_at = None;
                waiting.is_shared = true;
                is_blamed |= now < waiting.give_up_at;
            }
        }
        let is_swallowing = standing.refused_ticks == 0 && slack_ticks == 0;
        is_blamed.then_some(if is_swallowing { Blame::Swallowing } else { Blame::Overloaded })
    }

    fn add_credit(&mut self, now: Instant) {
        self.credited_at = now;
        if !std::mem::take(&mut self.is_paused) {
            self.quiet_ticks += 1.0;
            self.rate = (self.rate + GROWTH * self.quiet_ticks.powi(2)).min(RATE_MAX);
        }
        self.credit = (self.credit + self.rate).min((CREDIT_MAX * self.rate / RATE_MAX).max(1.0));
    }
}

impl Waiting {
    fn is_held(&self, now: Instant) -> bool {
        self.sent_at.is_none() && now < self.give_up_at
    }
}
