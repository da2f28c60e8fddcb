//! Actions that have no fate yet, and when to send each.
//!
//! Every copy that is sent spends credit, and credit comes only with ticks and receipts, so a halt is sent little.
//! A `busy` refusal halves the credit that a tick brings, which then grows back slowly at first and soon fast, as in TCP's CUBIC.
//! A new action may overdraw, and one that was held back may not: old actions get only what new ones leave. Nothing is
//! sent after its life, so no backlog outlasts its cause by more than that.
//!
//! While the world is proved full, the citizen's share is for fresh actions. One that was refused or held back waits
//! until the proof has lapsed, and otherwise expires. Only the newest is sent again, in its last call.
//!
//! Neither that thrift nor patience may use an action's life up, so in its second half the action has its *last call*.
//! If it is *stuck*, it gets credit whatever the rate, and its witness gets no slack. If the door has stopped refusing,
//! it gets the credit too. An expiry ends all that, as the sign of a true overload.
//!
//! Each action counts its misses at the own witness, and [`Patience`] judges them. No refusal and no other action's
//! receipt takes a miss back, or a witness could keep out just the one action that it dislikes. `busy` is no miss.
//!
//! A witness that lets nothing through is followed by another cheat one time in three. So the client is *wary* of its
//! successor, and of a witness that it chose only for being near, until that has delivered an action which it alone had.
//! Such a witness gets no slack for delivering nothing, and may not say `busy`.

use super::{
    ActionNumber, LONG_AGO, MEMORY_TICKS, Ms, NEVER,
    busy::Busy,
    patience::{Blame, Patience},
};
use hollowmere_protocol::{
    account::{ALLOWANCE_BURST, ALLOWANCE_PER_TICK},
    api::Reason,
};

/// The credit that one copy of an action costs.
const COPY: i64 = 100;
/// Credit for each tick.
const RATE_MAX: i64 = ALLOWANCE_PER_TICK as i64 * COPY;
const RATE_MIN: i64 = COPY / 4;
/// A receipt gives this much back, so that a player whose actions get through is not held below its own pace.
const REFUND: i64 = 3 * COPY / 4;
const OVERDRAFT: i64 = 4 * COPY;
/// With a quorum no tick takes longer than `LATE_MS`, so a gap that is `STALL_MS` longer than usual was a stall.
const LATE_MS: Ms = 2000;
const STALL_MS: Ms = 1600;
/// For a last call, so many ticks show that a door has stopped refusing, or stopped delivering.
const LULL_TICKS: i64 = 3;
/// After so many ticks with a miss, and with neither a receipt nor a refusal, actions count as ignored.
const IGNORED_TICKS: i64 = 5;
/// The same while the client is wary.
const IGNORED_AGAIN_TICKS: i64 = 2;
/// Of how many witnesses in a row it is wary. If more seem to fail, the world is more likely late.
const WARY_MAX: i64 = 2;
/// What a refusal other than `busy` adds to an action's misses. The time for which the client then holds the action back adds none.
const REFUSAL_MISSES: i64 = 2;
/// For so long after it has admitted an action, a door turns copies away.
const DUPLICATE_MS: Ms = 1000;

pub struct Sender {
    tick_ms: Ms,
    /// The urgent ones first, and otherwise by age.
    waiting: Vec<Waiting>,
    /// The action that was signed last.
    newest: ActionNumber,
    rate: i64,
    quiet_ticks: i64,
    credit: i64,
    /// Ticks can come in a rush, which brings no more credit than one.
    credited_at: Ms,
    /// One full door refuses many actions, and only those sent after this halve the rate again.
    halved_at: Ms,
    /// A door has said `busy` since the last tick, so nothing is sent before the next.
    is_paused: bool,
    refused_at: Ms,
    /// When an action last had more than one miss.
    late_at: Ms,
    stalled_at: Ms,
    /// The ticks that have brought credit since the last receipt.
    barren_ticks: i64,
    /// Those of them in a row in which an action was overdue and none was refused.
    ignored_ticks: i64,
    is_wary: bool,
    /// Of how many more witnesses it may be wary. A punctual receipt shows that the world is on time, and renews that.
    wary_left: i64,
    /// Of the citizen's allowance, as its receipts show.
    spent: i64,
    /// An action has expired since the backlog was last empty. Not all can be sent in time, so the newest go
    /// first, and while doors refuse, each is given up half way through its life: an overload then leaves little behind.
    is_shedding: bool,
    patience: Patience,
    pub busy: Busy,
}

struct Waiting {
    action: ActionNumber,
    is_urgent: bool,
    first_tick: i64,
    /// Until then it counts among the newest. A refusal ends that.
    fresh_until: Ms,
    last_call_at: Ms,
    give_up_at: Ms,
    /// `None` while it is held back.
    sent_at: Option<Ms>,
    /// At the own witness.
    misses: i64,
    /// Whether it has missed a tick, at whichever witness.
    is_overdue: bool,
    /// Whether it was refused, or found waiting by a tick that was itself a tick late. That is no miss, but its receipt is then a late one.
    is_delayed: bool,
    /// Whether another witness has had it too. Its receipt may then be the work of any witness.
    is_shared: bool,
    /// A door has refused it as `join_elsewhere`.
    is_redirected: bool,
    /// By any witness.
    refusals: i64,
    /// When a tick came that used the allowance up, and so may have dropped the last copy without a refusal.
    dropped_at: Ms,
}

impl Sender {
    pub fn new(tick_ms: Ms) -> Self {
        Self {
            tick_ms,
            waiting: Vec::new(),
            newest: 0,
            rate: RATE_MAX,
            quiet_ticks: 0,
            credit: 3 * RATE_MAX,
            credited_at: LONG_AGO,
            halved_at: LONG_AGO,
            is_paused: false,
            refused_at: LONG_AGO,
            late_at: LONG_AGO,
            stalled_at: LONG_AGO,
            barren_ticks: 0,
            ignored_ticks: 0,
            is_wary: false,
            wary_left: WARY_MAX,
            spent: 0,
            is_shedding: false,
            patience: Patience::new(),
            busy: Busy::new(tick_ms),
        }
    }

    /// Whether an action has applied since the last tick.
    pub fn has_receipt(&self) -> bool {
        self.barren_ticks == 0
    }

    /// Whether no action has been refused or late for a while.
    pub fn is_content(&self, now: Ms) -> bool {
        now >= self.refused_at.max(self.late_at) + MEMORY_TICKS * self.tick_ms
    }

    pub fn is_ignored(&self) -> bool {
        self.ignored_ticks >= IGNORED_TICKS
    }

    pub fn is_wary(&self) -> bool {
        self.is_wary && !self.busy.is_full()
    }

    pub fn is_ignored_again(&self) -> bool {
        self.is_wary && self.ignored_ticks >= IGNORED_AGAIN_TICKS
    }

    /// Returns whether to send it now. `may_send` is false if no witness could take it.
    pub fn add(
        &mut self,
        action: ActionNumber,
        is_urgent: bool,
        (life_ms, first_tick): (Ms, i64),
        may_send: bool,
        now: Ms,
    ) -> bool {
        let urgent = self.waiting.partition_point(|waiting| waiting.is_urgent);
        // Nothing overtakes an urgent action, or a revocation could come before the key that it names.
        let is_blocked = self.waiting[..urgent].iter().any(|waiting| waiting.is_held(now));
        let is_sent = may_send && !is_blocked && !self.is_paused && self.credit >= COPY - OVERDRAFT;
        self.credit -= COPY * i64::from(is_sent);
        self.newest = action;
        let waiting = Waiting {
            action,
            is_urgent,
            first_tick,
            fresh_until: now + self.tick_ms / 2,
            last_call_at: now + life_ms / 2,
            give_up_at: now + life_ms,
            sent_at: is_sent.then_some(now),
            misses: 0,
            is_overdue: false,
            is_delayed: false,
            is_shared: false,
            is_redirected: false,
            refusals: 0,
            dropped_at: NEVER,
        };
        self.waiting.insert(if is_urgent { urgent } else { self.waiting.len() }, waiting);
        is_sent
    }

    /// The held actions that the credit allows, and that a door which holds the tick `newest` would take.
    pub fn release(&mut self, newest: i64, now: Ms) -> Vec<ActionNumber> {
        self.is_shedding &= self.waiting.iter().any(|it| it.is_held(now));
        if self.is_shedding && self.is_refused(now) {
            let old = self.waiting.iter_mut().filter(|it| !it.is_urgent && now >= it.last_call_at);
            old.filter(|it| it.is_held(now)).for_each(|it| it.give_up_at = now);
        }
        let may_go = self.may_go(now);
        let mut held = Vec::from_iter(self.waiting.iter_mut().filter(|it| may_go(it)));
        if self.is_shedding {
            let urgent = held.partition_point(|waiting| waiting.is_urgent);
            held[urgent..].reverse();
        }
        let mut released = Vec::new();
        for waiting in held.into_iter().filter(|waiting| waiting.first_tick <= newest + 1) {
            let overdraft = if waiting.is_urgent { OVERDRAFT } else { 0 };
            if self.is_paused || self.credit < COPY - overdraft {
                break;
            }
            self.credit -= COPY;
            (waiting.sent_at, waiting.dropped_at) = (Some(now), NEVER);
            released.push(waiting.action);
        }
        released
    }

    /// Tells the held actions that may be sent now from those that must wait for room.
    fn may_go(&self, now: Ms) -> impl Fn(&Waiting) -> bool + use<> {
        // The backlog of a stall fills a few ticks, and is gone once it has been sent.
        let (newest, has_room) = (self.newest, !self.busy.is_full() || self.is_clearing(now));
        move |it| {
            let is_tried = it.action == newest && now >= it.last_call_at;
            it.is_held(now) && (has_room || it.is_urgent || is_tried || now < it.fresh_until)
        }
    }

    pub fn has_redirected(&self) -> bool {
        self.waiting.iter().any(|waiting| waiting.is_redirected)
    }

    /// Second copies of the actions that are on their way or were redirected, as far as the credit goes.
    pub fn copy(&mut self, now: Ms) -> Vec<ActionNumber> {
        let mut copies = Vec::new();
        for waiting in &mut self.waiting {
            let is_due = waiting.sent_at.is_some() && self.credit >= COPY
                || waiting.is_redirected && self.credit >= COPY - OVERDRAFT;
            if is_due && now < waiting.give_up_at {
                self.credit -= COPY;
                waiting.is_shared = true;
                copies.push(waiting.action);
            }
        }
        copies
    }

    /// The own witness is another now, and has seen none of the actions. `is_nearer` if that was the only reason.
    pub fn handle_move(&mut self, is_nearer: bool) {
        // Without a proof, the refusals were that one witness's alone.
        self.rate = if self.busy.is_full() { self.rate } else { RATE_MAX };
        self.credit = self.credit.max(self.rate).max(COPY);
        self.is_paused = false;
        self.is_wary = (is_nearer || self.ignored_ticks >= IGNORED_AGAIN_TICKS)
            && self.wary_left > 0
            && !self.busy.is_full();
        self.wary_left -= i64::from(self.is_wary);
        self.patience.handle_move();
        self.busy.handle_move();
        self.waiting.iter_mut().for_each(Waiting::take_back);
    }

    pub fn handle_refusal(&mut self, action: ActionNumber, reason: Reason, now: Ms) {
        let waiting = self.waiting.iter_mut().find(|waiting| waiting.action == action);
        // With these two, another copy is ahead of this one.
        let is_copy = matches!(reason, Reason::Duplicate | Reason::NumberUsed);
        let Some(waiting) = waiting.filter(|_| !is_copy) else { return };
        let Some(sent_at) = waiting.sent_at.take() else { return };
        waiting.refusals += 1;
        (waiting.fresh_until, waiting.is_delayed) = (now, true);
        waiting.is_redirected |= reason == Reason::JoinElsewhere;
        self.refused_at = now;
        if matches!(reason, Reason::Busy | Reason::OverAllowance) {
            self.credit = self.credit.min(0);
            self.is_paused = true;
        }
        // A spent allowance says nothing of the door, and comes back at the highest rate.
        if reason == Reason::Busy {
            if sent_at > self.halved_at {
                self.rate = (self.rate / 2).max(RATE_MIN);
                self.halved_at = now;
            }
            self.quiet_ticks = 0;
            self.busy.handle_refusal(now);
        } else {
            waiting.misses += REFUSAL_MISSES;
            self.patience.handle_miss(waiting.misses);
        }
    }

    pub fn settle(&mut self, action: ActionNumber, is_expired: bool, now: Ms) {
        let Some(at) = self.waiting.iter().position(|it| it.action == action) else { return };
        let waiting = self.waiting.remove(at);
        if is_expired {
            self.is_shedding = true;
        } else {
            // Two ticks that come together, as after a change of leader, were one chance.
            let is_rush = now < self.credited_at + self.tick_ms / 2;
            let misses = (waiting.misses - i64::from(is_rush)).max(waiting.is_delayed.into());
            self.patience.handle_receipt((!waiting.is_shared).then_some(misses));
            self.is_wary &= waiting.is_shared;
            if !waiting.is_shared && misses == 0 {
                self.wary_left = WARY_MAX;
            }
            self.busy.handle_receipt();
            (self.barren_ticks, self.ignored_ticks) = (0, 0);
            self.credit += REFUND;
        }
    }

    /// Adds credit, and judges the own witness. `receipts` counts the citizen's in this tick.
    pub fn handle_tick(
        &mut self,
        since_last_ms: Ms,
        age_ms: Ms,
        receipts: i64,
        now: Ms,
    ) -> Option<Blame> {
        let is_stall = since_last_ms > self.tick_ms + STALL_MS;
        if is_stall {
            self.patience.handle_stall();
            self.busy.handle_stall();
            (self.stalled_at, self.ignored_ticks) = (now, 0);
        }
        // The ticks that fell due in a stall say nothing about a witness. They are old, and come in quick succession.
        let counts = age_ms < LATE_MS || (since_last_ms >= self.tick_ms && !is_stall);
        // The way from a player into a tick is about a third of the way from its boundary back to the player.
        // The bounds are for a wall clock that is wrong.
        let missed_before = now - age_ms.clamp(500, 5000) * 4 / 3;
        let burst = i64::from(ALLOWANCE_BURST);
        self.spent = ((self.spent - i64::from(ALLOWANCE_PER_TICK)).max(0) + receipts).min(burst);
        let mut has_missed = false;
        for waiting in self.waiting.iter_mut().filter(|waiting| now < waiting.give_up_at) {
            // What the client itself holds back for a proof counts against no door.
            if self.busy.is_full() && waiting.sent_at.is_none() {
                (waiting.misses, waiting.is_overdue) = (0, false);
            }
            waiting.is_delayed |= age_ms >= 2 * self.tick_ms;
            if counts && waiting.sent_at.is_some_and(|sent_at| sent_at <= missed_before) {
                (waiting.misses, waiting.is_overdue) = (waiting.misses + 1, true);
                self.patience.handle_miss(waiting.misses);
                has_missed = true;
                self.late_at = if waiting.misses > 1 { now } else { self.late_at };
                if now >= waiting.dropped_at + DUPLICATE_MS {
                    waiting.sent_at = None;
                }
            }
            if self.spent == burst {
                waiting.dropped_at = waiting.dropped_at.min(now);
            }
        }
        has_missed &= !self.has_receipt();
        let is_clearing = self.is_clearing(now);
        if now >= self.credited_at + self.tick_ms / 2 {
            self.add_credit(now);
            let is_overdue = self.waiting.iter().any(|it| it.is_overdue && now < it.give_up_at);
            let is_ignored = is_overdue && !is_clearing && !self.is_refused(now);
            self.ignored_ticks = if is_ignored { self.ignored_ticks + 1 } else { 0 };
        }

        let for_refusals =
            self.busy.handle_tick(has_missed, is_clearing, now).then_some(Blame::Blocking);
        let for_misses =
            counts.then(|| self.judge_misses(since_last_ms < self.tick_ms / 2, now)).flatten();
        for_refusals.max(for_misses)
    }

    fn judge_misses(&mut self, is_rush: bool, now: Ms) -> Option<Blame> {
        let is_clearing = self.is_clearing(now);
        let is_failing =
            !is_clearing && self.last_calls(now).any(|it| it.misses > 1 && self.is_stuck(it));
        let fails_again = !is_rush
            && self.is_ignored_again()
            && self.waiting.iter().any(|it| it.misses > 1 && now < it.give_up_at);
        let blame = self.patience.handle_tick(is_rush).or(is_failing.then_some(Blame::Slow));
        let blame = blame.max(fails_again.then_some(Blame::Swallowing))?;
        // These are sent again, even if the client cannot move.
        self.waiting.iter_mut().filter(|it| it.misses > 1).for_each(Waiting::take_back);
        match blame {
            // In a full world every door is late, and [`Busy`] judges it.
            _ if self.busy.is_full() => None,
            Blame::Swallowing if !self.is_refused(now) => Some(blame),
            _ if self.barren_ticks >= LULL_TICKS => Some(Blame::Blocking),
            _ => Some(Blame::Slow),
        }
    }

    fn last_calls(&self, now: Ms) -> impl Iterator<Item = &Waiting> {
        let waiting = self.waiting.iter().filter(|_| !self.is_shedding);
        waiting.filter(move |it| (it.last_call_at..it.give_up_at).contains(&now))
    }

    /// A door that is merely full still delivers, and seldom refuses one action twice.
    fn is_stuck(&self, waiting: &Waiting) -> bool {
        self.barren_ticks > LULL_TICKS || waiting.refusals > 1
    }

    /// After a stall every door has a backlog, and no other would do better.
    fn is_clearing(&self, now: Ms) -> bool {
        now < self.stalled_at + 2 * MEMORY_TICKS * self.tick_ms
    }

    fn is_refused(&self, now: Ms) -> bool {
        now < self.refused_at + MEMORY_TICKS * self.tick_ms
    }

    fn add_credit(&mut self, now: Ms) {
        self.credited_at = now;
        self.barren_ticks += 1;
        if !std::mem::take(&mut self.is_paused) && self.rate < RATE_MAX {
            self.quiet_ticks += 1;
            self.rate = (self.rate + 2 * self.quiet_ticks * self.quiet_ticks).min(RATE_MAX);
        }
        self.credit = (self.credit + self.rate).min((3 * self.rate).max(RATE_MAX));
        let is_lull = now >= self.refused_at + LULL_TICKS * self.tick_ms;
        let may_go = self.may_go(now);
        let held = self.last_calls(now).filter(|waiting| may_go(waiting));
        let count = held.filter(|waiting| is_lull || self.is_stuck(waiting)).count() as i64;
        if count > 0 {
            self.credit = self.credit.max(RATE_MAX.min(count * COPY));
        }
    }
}

impl Waiting {
    fn take_back(&mut self) {
        self.is_shared |= self.sent_at.take().is_some();
        self.misses = 0;
    }

    fn is_held(&self, now: Ms) -> bool {
        self.sent_at.is_none() && now < self.give_up_at
    }
}
