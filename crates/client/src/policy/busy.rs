//! What the own door's `busy` means.
//!
//! The word itself proves nothing, so the client reads the citizen's certified receipts. An honest door that is full
//! still gives each citizen a share, and no other door would give more. A door that refuses and lets nothing through is
//! *shut*, and is left. But if the next door delivers and then refuses too, the world is full, and shares may be rarer
//! than any patience. Ticks that pass without a refusal show *room* for the actions that were held back.

use super::{knob, why, LONG_AGO, MEMORY_TICKS, Ms, NEVER, patience::Blame};

/// A door that has delivered nothing counts as shut once so many ticks have brought a refusal.
const REFUSING_TICKS: i64 = 3;
/// A door that has shared, or may yet deliver, counts as shut after so many ticks without a receipt.
const SHUT_TICKS: i64 = 6;
/// After a stall, every door may refuse all for so many ticks.
const CLEARING_TICKS: i64 = 12;
/// A door has singled an action out only if so many others have applied meanwhile.
const PICKY_RECEIPTS: i64 = 6;
/// The shortest lull that shows room.
const ROOM_TICKS: i64 = 2;
/// A cheat can share too. So after this many ticks of refusals, another door is worth a try once the budget allows it.
const SHARING_TICKS_MAX: i64 = 32;

pub struct Busy {
    tick_ms: Ms,
    /// The first and the last of a spell of refusals.
    began_at: Ms,
    said_at: Ms,
    /// Whether there was one since the last tick.
    is_news: bool,
    /// For how long this spell has gone on refusing new actions.
    lasted_ms: Ms,
    /// How many actions that were sent in it have applied.
    shared: i64,
    /// Since the last receipt: the first refusal, and the ticks that had one.
    shut_at: Ms,
    refusing_ticks: i64,
    /// How many doors before this one have refused since the last receipt.
    shut_doors: i64,
    excused_until: Ms,
    has_delivered: bool,
    other_said_at: Ms,
    full_until: Ms,
    is_rationing: bool,
}

impl Busy {
    pub fn new(tick_ms: Ms) -> Self {
        Self {
            tick_ms,
            began_at: NEVER,
            said_at: LONG_AGO,
            is_news: false,
            lasted_ms: 0,
            shared: 0,
            shut_at: NEVER,
            refusing_ticks: 0,
            shut_doors: 0,
            excused_until: LONG_AGO,
            has_delivered: false,
            other_said_at: LONG_AGO,
            full_until: LONG_AGO,
            is_rationing: false,
        }
    }

    pub fn is_recent(&self, now: Ms) -> bool {
        now < self.said_at + MEMORY_TICKS * self.tick_ms
    }

    pub fn has_delivered(&self) -> bool { self.has_delivered }
    pub fn is_full(&self, now: Ms) -> bool {
        knob(0) > 0 && now < self.full_until
    }

    pub fn is_rationed(&self, now: Ms) -> bool {
        self.is_full(now) && knob(1) > 0 || knob(1) > 1 && self.is_rationing
    }

    /// A burst is soon over. But in an overload a client that has slowed down is refused only now and then, so the lull
    /// must grow with the spell.
    pub fn has_room(&self, now: Ms) -> bool {
        if self.is_full(now) && knob(4) > 0 {
            return now >= self.said_at + knob(4) * self.tick_ms;
        }
        !self.is_recent(now) || now >= self.said_at + ROOM_TICKS * self.tick_ms + self.lasted_ms
    }

    /// `is_first` says that no door has refused this action before.
    pub fn handle_refusal(&mut self, is_first: bool, now: Ms) {
        if !self.is_recent(now) {
            (self.began_at, self.lasted_ms, self.shared) = (NEVER, 0, 0);
        }
        self.began_at = self.began_at.min(now);
        if now < self.excused_until {
            self.excused_until = now + SHARING_TICKS_MAX * self.tick_ms;
        }
        let memory_ms = SHARING_TICKS_MAX * self.tick_ms;
        if now < self.full_until || self.has_delivered && now < self.other_said_at + memory_ms {
            self.full_until = now + memory_ms;
        }
        self.is_rationing = self.shared > 0;
        if is_first {
            self.lasted_ms = now - self.began_at;
        }
        self.refusing_ticks += i64::from(!self.is_news);
        (self.said_at, self.is_news, self.shut_at) = (now, true, self.shut_at.min(now));
    }

    /// Returns whether it ends a run of shut doors.
    pub fn handle_receipt(&mut self, sent_at: Ms) -> bool {
        let ends_run = self.shut_doors > 1 && self.began_at == NEVER;
        self.shared += i64::from(sent_at >= self.began_at);
        self.has_delivered = true;
        if self.shut_doors > 0 && knob(0) == 0 {
            self.excused_until = sent_at + SHARING_TICKS_MAX * self.tick_ms;
        }
        // The refusals were another door's, and this one has room.
        if self.began_at == NEVER && !self.is_full(sent_at) {
            self.said_at = LONG_AGO;
        }
        (self.shut_at, self.refusing_ticks, self.shut_doors) = (NEVER, 0, 0);
        ends_run
    }

    /// A new door is offered all that was held back, unless two in a row were shut: then the world may well be full.
    pub fn handle_move(&mut self, now: Ms) {
        let (other_said_at, full_until) = (self.other_said_at.max(self.said_at), self.full_until);
        let said_at = if self.shut_doors > 0 || self.is_full(now) || knob(2) > 0 { self.said_at } else { LONG_AGO };
        let shut_doors = if self.refusing_ticks > 0 { self.shut_doors + 1 } else { 0 };
        *self = Self { said_at, shut_doors, other_said_at, full_until, ..Self::new(self.tick_ms) };
    }

    /// Refusals in a stall say nothing about a door.
    pub fn handle_stall(&mut self) {
        let Self { said_at, other_said_at, full_until, has_delivered, .. } = *self;
        *self = Self { said_at, other_said_at, full_until, has_delivered, ..Self::new(self.tick_ms) };
    }

    /// `may_deliver` says that an action is on its way, and `is_picky` that one alone is refused time and again.
    pub fn handle_tick(
        &mut self,
        may_deliver: bool,
        is_picky: bool,
        is_clearing: bool,
        now: Ms,
    ) -> Option<Blame> {
        let is_news = std::mem::take(&mut self.is_news);
        // Each shut door leaves the next less time, or a run of cheats would outlast an action's life.
        let has_refused = self.refusing_ticks >= (REFUSING_TICKS - self.shut_doors).max(1);
        let ticks = if self.is_full(now) && self.has_delivered {
            SHARING_TICKS_MAX
        } else if is_clearing || self.is_full(now) {
            CLEARING_TICKS
        } else if self.shared > 0 || may_deliver {
            (SHUT_TICKS + if self.shared > 0 { knob(3) } else { 0 }) / (self.shut_doors + 1).min(2)
        } else {
            0
        };
        let singles_out = is_news && is_picky && !is_clearing && self.shared >= PICKY_RECEIPTS;
        let is_shut = singles_out
            || (has_refused && now >= self.excused_until.max(self.shut_at + ticks * self.tick_ms));
        let is_lasting = is_news && now >= self.began_at + SHARING_TICKS_MAX * self.tick_ms;
        let is_shut = is_shut && !(singles_out && self.is_full(now));
        if is_shut || is_lasting {
            why(format!("busy shut={is_shut} picky={singles_out} doors={} shared={} full={}", self.shut_doors.min(3), self.shared > 0, self.is_full(now)));
        }
        if is_shut { Some(Blame::Blocking) } else { is_lasting.then_some(Blame::Slow) }
    }
}
