//! What the own door's `busy` means.
//!
//! The word itself proves nothing, so the client reads the citizen's certified receipts. An honest door that is full
//! still gives each citizen a share, and no other door would give more. A door that refuses and lets nothing through is
//! *shut*, and is left. But if the next door delivers and then refuses too, the world is *full*: shares may be rarer than
//! the usual patience, and actions late. That is a finding about the world, so it outlasts moves and stalls.
//!
//! Ticks that pass without a refusal show *room* for the actions that were held back.

use super::{LONG_AGO, MEMORY_TICKS, Ms, NEVER, patience::Blame};

/// A door that has delivered nothing counts as shut once so many ticks have brought a refusal, or a miss after one.
const FAILING_TICKS: i64 = 3;
/// A door that has shared, or may yet deliver, counts as shut after so many ticks without a receipt.
const SHUT_TICKS: i64 = 6;
/// After a stall every door may refuse all for so many ticks, and in a full world every new door.
const CLEARING_TICKS: i64 = 12;
/// A door has singled an action out only if so many others have applied meanwhile.
const PICKY_RECEIPTS: i64 = 6;
/// The shortest lull that shows room, and the ticks for which a full world must also have refused no new action.
const ROOM_TICKS: i64 = 2;
const FULL_ROOM_TICKS: i64 = 16;
/// A cheat can share too. So after this many ticks of refusals, another door is worth a try once the budget allows it.
/// A world stays full for as long after its last refusal, and a share may take as long there.
const SHARING_TICKS_MAX: i64 = 32;

pub struct Busy {
    tick_ms: Ms,
    /// The last refusal, and the last of a new action.
    said_at: Ms,
    said_first_at: Ms,
    /// The last refusal of an earlier door.
    other_said_at: Ms,
    full_until: Ms,
    /// Whether the own door has delivered anything.
    has_delivered: bool,
    spell: Spell,
}

/// The own door's refusals, since it became the own one or the world last stalled.
struct Spell {
    began_at: Ms,
    /// Whether there was a refusal since the last tick.
    is_news: bool,
    /// For how long the door has gone on refusing new actions.
    lasted_ms: Ms,
    /// How many actions that were sent in the spell have applied, and whether a refusal came after one.
    shared: i64,
    is_rationed: bool,
    /// Since the last receipt: the first refusal or miss, and the ticks that had one.
    shut_at: Ms,
    failing_ticks: i64,
    /// How many doors before this one have refused since the last receipt.
    shut_doors: i64,
}

impl Spell {
    const NONE: Self = Self {
        began_at: NEVER,
        is_news: false,
        lasted_ms: 0,
        shared: 0,
        is_rationed: false,
        shut_at: NEVER,
        failing_ticks: 0,
        shut_doors: 0,
    };

    fn fail(&mut self, now: Ms) {
        self.failing_ticks += i64::from(!self.is_news);
        self.shut_at = self.shut_at.min(now);
    }
}

impl Busy {
    pub fn new(tick_ms: Ms) -> Self {
        Self {
            tick_ms,
            said_at: LONG_AGO,
            said_first_at: LONG_AGO,
            other_said_at: LONG_AGO,
            full_until: LONG_AGO,
            has_delivered: false,
            spell: Spell::NONE,
        }
    }

    pub fn is_recent(&self, now: Ms) -> bool {
        now < self.said_at + MEMORY_TICKS * self.tick_ms
    }

    pub fn is_full(&self, now: Ms) -> bool {
        now < self.full_until
    }

    /// Whether the citizen is known to get a share, so that no old action need test the door.
    pub fn is_rationed(&self, now: Ms) -> bool {
        self.spell.is_rationed || self.is_full(now)
    }

    /// Whether this door alone is known to keep refusing new actions. It may then have room all the same.
    pub fn is_doubtful(&self, now: Ms) -> bool {
        self.spell.lasted_ms > 0 && !self.is_full(now)
    }

    /// A burst is soon over. But in an overload a client that has slowed down is refused only now and then, so the lull
    /// must grow with the spell.
    pub fn has_room(&self, now: Ms) -> bool {
        let lull_ms = ROOM_TICKS * self.tick_ms + self.spell.lasted_ms;
        now >= self.said_at + lull_ms.min(MEMORY_TICKS * self.tick_ms)
            && (!self.is_full(now) || now >= self.said_first_at + FULL_ROOM_TICKS * self.tick_ms)
    }

    /// `is_first` says that no door has refused this action before.
    pub fn handle_refusal(&mut self, is_first: bool, now: Ms) {
        let (memory_ms, is_recent) = (SHARING_TICKS_MAX * self.tick_ms, self.is_recent(now));
        if self.is_full(now) || (self.has_delivered && now < self.other_said_at + memory_ms) {
            self.full_until = now + memory_ms;
        }
        let spell = &mut self.spell;
        if !is_recent {
            (spell.began_at, spell.lasted_ms, spell.shared) = (NEVER, 0, 0);
        }
        (spell.began_at, spell.is_rationed) = (spell.began_at.min(now), spell.shared > 0);
        if is_first {
            (self.said_first_at, spell.lasted_ms) = (now, now - spell.began_at);
        }
        spell.fail(now);
        (self.said_at, spell.is_news) = (now, true);
    }

    /// A full door is often a late one. So beside its refusals, a tick in which actions miss counts as one more of those.
    pub fn handle_miss(&mut self, now: Ms) {
        if self.is_recent(now) || self.is_full(now) {
            self.spell.fail(now);
        }
    }

    /// Returns whether it ends a run of shut doors.
    pub fn handle_receipt(&mut self, sent_at: Ms, now: Ms) -> bool {
        // The refusals were another door's, and this one has room.
        let has_room = self.spell.began_at == NEVER && !self.is_full(now);
        if has_room {
            self.said_at = LONG_AGO;
        }
        self.has_delivered = true;
        let spell = &mut self.spell;
        spell.shared += i64::from(sent_at >= spell.began_at);
        (spell.shut_at, spell.failing_ticks) = (NEVER, 0);
        std::mem::take(&mut spell.shut_doors) > 1 && has_room
    }

    /// A new door is offered all that was held back, unless two in a row were shut: then the world may well be full.
    pub fn handle_move(&mut self, now: Ms) {
        let Spell { shut_doors, failing_ticks, .. } = self.spell;
        (self.other_said_at, self.has_delivered) = (self.other_said_at.max(self.said_at), false);
        if shut_doors == 0 && !self.is_full(now) {
            self.said_at = LONG_AGO;
        }
        let shut_doors = if failing_ticks > 0 { shut_doors + 1 } else { 0 };
        self.spell = Spell { shut_doors, ..Spell::NONE };
    }

    /// Refusals in a stall say nothing about a door.
    pub fn handle_stall(&mut self) {
        self.spell = Spell::NONE;
    }

    /// `may_deliver` says that an action is on its way, and `is_picky` that one alone is refused time and again.
    pub fn handle_tick(
        &mut self,
        may_deliver: bool,
        is_picky: bool,
        is_clearing: bool,
        now: Ms,
    ) -> Option<Blame> {
        let is_news = std::mem::take(&mut self.spell.is_news);
        let Spell { began_at, shared, shut_at, failing_ticks, shut_doors, .. } = self.spell;
        let is_full = self.is_full(now);
        // Each shut door leaves the next less time, or a run of cheats would outlast an action's life.
        let has_failed = failing_ticks >= (FAILING_TICKS - shut_doors).max(1);
        let ticks = if is_full && self.has_delivered {
            SHARING_TICKS_MAX
        } else if is_full || is_clearing {
            CLEARING_TICKS
        } else if shared > 0 || may_deliver {
            SHUT_TICKS / (shut_doors + 1).min(2)
        } else {
            0
        };
        let singles_out = is_news && is_picky && !is_clearing && shared >= PICKY_RECEIPTS;
        let is_shut = singles_out || (has_failed && now >= shut_at + ticks * self.tick_ms);
        let is_lasting = is_news && now >= began_at + SHARING_TICKS_MAX * self.tick_ms;
        if is_shut { Some(Blame::Blocking) } else { is_lasting.then_some(Blame::Slow) }
    }
}
