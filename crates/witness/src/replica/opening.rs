//! What becomes of the state that a start finds on the disk. That state may be the world's last.

use super::Replica;
use hollowmere_host::time::{Instant, Now};
use hollowmere_ordering::TICKS_AHEAD_MAX;
use hollowmere_protocol::Tick;

/// What a witness does with its certified state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Nothing special: history holds the state's tick.
    Used,
    /// History has a hole there, so the state also stays on the disk until a later one replaces it.
    UsedAndKept,
    /// History ends earlier. To start from the state would pass ticks, so it is only kept and offered to peers.
    Kept,
}

impl Replica {
    pub fn fate_of_state(&self, tick: Tick, is_in_history: bool) -> Fate {
        match (tick > self.history_tip, is_in_history) {
            (true, _) => Fate::Kept,
            (false, false) => Fate::UsedAndKept,
            (false, true) => Fate::Used,
        }
    }

    /// Whether a state that has been unreadable `since` then may be set aside: the world has certified a
    /// tick too new to be in it, or this log's records lead on from the state that an honest peer has `saved`.
    pub fn may_set_state_aside(&self, since: Instant, saved: Tick, now: Now) -> bool {
        // Logs that were put back may all end long before the state.
        let is_replaceable = self.signer().is_some_and(|it| it.is_informed(now.instant))
            && saved.min(self.history_tip) > Tick(0)
            && self.certified_tip.since(saved) < TICKS_AHEAD_MAX;
        is_replaceable || self.due_at(since, now).is_some_and(|due| self.certified_tip > due)
    }

    /// The newest tick that can have been certified by then. The clock may have been set since, and a
    /// witness goes by its peers' if those are ahead.
    fn due_at(&self, then: Instant, now: Now) -> Option<Tick> {
        let ahead_ms = if self.signers.is_empty() { 0 } else { self.status.clock_ahead_ms?.min(0) };
        let wall_ms = now.wall.0.saturating_add(ahead_ms.unsigned_abs());
        let then_ms = wall_ms.saturating_sub((now.instant - then).as_millis() as u64);
        Some(self.founding.tick_at_ms(then_ms).max(self.history_tip))
    }
}
