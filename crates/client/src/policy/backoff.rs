//! Exponential backoff, which good ticks undo. Each reason for a connection has its own, so none uses up another's.

use super::{LONG_AGO, Ms};

pub struct Backoff {
    /// So many tries need no pause.
    pub free: i64,
    first_pause_ms: Ms,
    doublings: i64,
    /// So many good ticks undo one try.
    ticks_per_try: i64,
    /// The good ticks that would undo all tries.
    owed_ticks: i64,
    tried_at: Ms,
}

impl Backoff {
    pub fn new(free: i64, first_pause_ms: Ms, doublings: i64, ticks_per_try: i64) -> Self {
        Self { free, first_pause_ms, doublings, ticks_per_try, owed_ticks: 0, tried_at: LONG_AGO }
    }

    /// How often the pause has doubled. Negative while tries are free.
    pub fn level(&self) -> i64 {
        (self.owed_ticks + self.ticks_per_try - 1) / self.ticks_per_try - self.free
    }

    pub fn ready_at(&self) -> Ms {
        match self.level() {
            ..0 => LONG_AGO,
            level => self.tried_at + (self.first_pause_ms << level),
        }
    }

    pub fn spend(&mut self, now: Ms) {
        let most = (self.free + self.doublings) * self.ticks_per_try;
        self.owed_ticks = (self.owed_ticks + self.ticks_per_try).min(most);
        self.tried_at = now;
    }

    /// Gives up the free tries, and begins the pause anew.
    pub fn rest(&mut self, now: Ms) {
        self.owed_ticks = self.owed_ticks.max(self.free * self.ticks_per_try);
        self.tried_at = now;
    }

    pub fn handle_good_tick(&mut self) {
        self.owed_ticks = (self.owed_ticks - 1).max(0);
    }
}
