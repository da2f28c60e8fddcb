//! Exponential backoff, which good ticks undo. Each call says how many tries are `free` of any pause, so that one
//! count can serve reasons of different weight.

use super::{LONG_AGO, Ms};

pub struct Backoff {
    first_pause_ms: Ms,
    doublings: i64,
    /// So many good ticks undo one try.
    ticks_per_try: i64,
    /// The good ticks that would undo all tries.
    owed_ticks: i64,
    tried_at: Ms,
}

impl Backoff {
    pub fn new(first_pause_ms: Ms, doublings: i64, ticks_per_try: i64) -> Self {
        Self { first_pause_ms, doublings, ticks_per_try, owed_ticks: 0, tried_at: LONG_AGO }
    }

    /// How often the pause has doubled. Negative while tries are free.
    pub fn level(&self, free: i64) -> i64 {
        let tries = (self.owed_ticks + self.ticks_per_try - 1) / self.ticks_per_try;
        (tries - free).min(self.doublings)
    }

    pub fn ready_at(&self, free: i64) -> Ms {
        match self.level(free) {
            ..0 => LONG_AGO,
            level => self.tried_at + (self.first_pause_ms << level),
        }
    }

    /// The count stops at the longest pause, so a light reason leaves a weightier one its free tries.
    pub fn spend(&mut self, free: i64, now: Ms) {
        let most = (free + self.doublings) * self.ticks_per_try;
        self.owed_ticks = (self.owed_ticks + self.ticks_per_try).min(most).max(self.owed_ticks);
        self.tried_at = now;
    }

    /// Gives up the free tries, and begins the pause anew.
    pub fn rest(&mut self, free: i64, now: Ms) {
        self.owed_ticks = self.owed_ticks.max(free * self.ticks_per_try);
        self.tried_at = now;
    }

    pub fn refund(&mut self) {
        self.owed_ticks = (self.owed_ticks - self.ticks_per_try).max(0);
    }

    pub fn handle_good_tick(&mut self) {
        self.owed_ticks = (self.owed_ticks - 1).max(0);
    }
}
