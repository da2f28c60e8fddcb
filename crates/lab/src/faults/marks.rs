//! Tells a witness's [`Uplink`] what its stamps would tell it, where the link is only modelled.

use std::{collections::VecDeque, time::Duration};

use hollowmere_host::time::Instant;
use hollowmere_network::{MARK_EVERY, Reading, Uplink};

pub struct Marks {
    uplink: Uplink,
    round_trip: Duration,
    marked_at: Instant,
    /// With when the peers' answers are back.
    readings: VecDeque<(Instant, Reading)>,
}

impl Marks {
    pub fn new(uplink: Uplink, round_trip: Duration) -> Self {
        Self { uplink, round_trip, marked_at: Instant::default(), readings: VecDeque::new() }
    }

    /// So many bytes were sent to peers, if any, and the middle one waits so long.
    pub fn handle_sent(&mut self, bytes: usize, is_broadcast: bool, queue: Duration, now: Instant) {
        let usually_from = self.marked_at + MARK_EVERY;
        let rides_along = is_broadcast && now >= usually_from && self.uplink.has_players(now);
        self.uplink.count_peers(bytes as u64 / 2, now);
        if rides_along || self.uplink.wants_mark_at(usually_from).is_some_and(|at| at <= now) {
            let mark = self.uplink.mark(now);
            let reading = Reading { mark, queue, is_lossy: false };
            self.readings.push_back((now + queue + self.round_trip, reading));
            self.marked_at = now;
        }
        self.uplink.count_peers(bytes.div_ceil(2) as u64, now);
        while let Some((_, reading)) = self.readings.pop_front_if(|(at, _)| *at <= now) {
            self.uplink.handle_reading(reading, now);
        }
    }
}
