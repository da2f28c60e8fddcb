//! Which tick is due, from a proof of the present and the time since.

use hollowmere_protocol::Tick;
use std::time::{Instant, SystemTime};

pub struct Present {
    /// No later tick was certified when the proof was asked for.
    pub tick: Tick,
    proved_at: (Instant, SystemTime),
}

impl Present {
    pub fn new(tick: Tick) -> Self {
        Self { tick, proved_at: (Instant::now(), SystemTime::now()) }
    }

    pub fn due(&self, tick_ms: u64) -> Tick {
        // Only the wall clock counts a sleep.
        let age = self.proved_at.0.elapsed().max(self.proved_at.1.elapsed().unwrap_or_default());
        self.tick + age.as_millis() as u64 / tick_ms
    }
}
