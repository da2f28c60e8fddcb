//! What the own door's `busy` means. The word proves nothing, so the client asks for a proof that the world is full.
//!
//! With a recent proof no other door would do better. The client stays, unless nothing at all gets through for long.
//! Without one the refusals are this door's own, and the client leaves once two ticks have brought some.

use super::{LONG_AGO, MEMORY_TICKS, Ms, NEVER};

/// Honest doors refuse for about a tick before the world's demands show it.
const UNPROVED_TICKS_MAX: i64 = 2;
/// Where refusals are excused, a door is left once so many ticks have brought a refusal or a miss and none a receipt,
/// and once so many have passed: in a full world, and after a stall.
const FAILING_TICKS: i64 = 3;
const FULL_TICKS: i64 = 32;
const CLEARING_TICKS: i64 = 12;
/// A proof is renewed at this age, so that it does not lapse while the world is full.
const RENEWAL_TICKS: i64 = MEMORY_TICKS / 2;

pub struct Busy {
    tick_ms: Ms,
    said_at: Ms,
    /// The client's newest tick, and the newest that is proved full.
    newest: i64,
    proved: i64,
    spell: Spell,
}

/// The own door's refusals, since it became the own one or the world last stalled.
struct Spell {
    /// Whether there was a refusal since the last tick.
    is_news: bool,
    /// The recent ticks with a refusal that nothing excused.
    unproved_ticks: i64,
    /// Since the last receipt: the first tick with a refusal or a miss, and how many had one.
    failed_at: Ms,
    failing_ticks: i64,
}

impl Spell {
    const NONE: Self =
        Self { is_news: false, unproved_ticks: 0, failed_at: NEVER, failing_ticks: 0 };
}

impl Busy {
    pub fn new(tick_ms: Ms) -> Self {
        Self { tick_ms, said_at: LONG_AGO, newest: 0, proved: LONG_AGO, spell: Spell::NONE }
    }

    pub fn is_recent(&self, now: Ms) -> bool {
        now < self.said_at + MEMORY_TICKS * self.tick_ms
    }

    pub fn is_full(&self) -> bool {
        self.newest < self.proved + MEMORY_TICKS
    }

    /// The tick after which a proof would be news, unless the last one is recent enough.
    pub fn wanted_after(&self) -> Option<i64> {
        let after = (self.newest - RENEWAL_TICKS).max(0);
        (self.proved <= after).then_some(after)
    }

    pub fn handle_news(&mut self, tick: i64) {
        self.newest = tick;
    }

    pub fn handle_proof(&mut self, tick: i64) {
        self.proved = self.proved.max(tick);
    }

    pub fn handle_refusal(&mut self, now: Ms) {
        (self.said_at, self.spell.is_news) = (now, true);
    }

    pub fn handle_receipt(&mut self) {
        (self.spell.failed_at, self.spell.failing_ticks) = (NEVER, 0);
    }

    pub fn handle_move(&mut self) {
        self.spell = Spell::NONE;
        if !self.is_full() {
            self.said_at = LONG_AGO;
        }
    }

    /// Refusals in a stall say nothing about a door.
    pub fn handle_stall(&mut self) {
        self.spell = Spell::NONE;
    }

    /// Returns whether to leave the door. After a stall every door has a backlog, and the world `is_clearing`.
    pub fn handle_tick(&mut self, has_missed: bool, is_clearing: bool, now: Ms) -> bool {
        let (is_full, is_recent) = (self.is_full(), self.is_recent(now));
        let spell = &mut self.spell;
        let is_news = std::mem::take(&mut spell.is_news);
        if is_news || (has_missed && (is_recent || is_full)) {
            (spell.failed_at, spell.failing_ticks) =
                (spell.failed_at.min(now), spell.failing_ticks + 1);
        }
        let counts = is_recent && !is_full && !is_clearing;
        spell.unproved_ticks = if counts { spell.unproved_ticks + i64::from(is_news) } else { 0 };
        let patience_ms = self.tick_ms * if is_full { FULL_TICKS } else { CLEARING_TICKS };
        spell.unproved_ticks >= UNPROVED_TICKS_MAX
            || (spell.failing_ticks >= FAILING_TICKS && now >= spell.failed_at + patience_ms)
    }
}
