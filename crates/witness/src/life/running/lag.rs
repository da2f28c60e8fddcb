//! How long a witness has lacked a certified tick.
//!
//! What peers claim to hold is their own word, so no claim may put off the fetch for long.

use hollowmere_network::time::Instant;
use std::time::Duration;

/// A certified tick that the agenda has not brought within this time is fetched from history.
const FETCH_AFTER: Duration = Duration::from_millis(350);

#[derive(Default)]
pub struct Lag {
    /// Since when it has known of a certified tick beyond the base.
    unsettled_since: Option<Instant>,
    /// When such a tick first came within reach. Cheats who take their claims back do not undo that.
    behind_since: Option<Instant>,
}

impl Lag {
    pub fn handle_base_moved(&mut self) {
        *self = Self::default();
    }

    /// Whether the fetch should start afresh.
    pub fn poll_restart(&mut self, is_in_reach: bool, now: Instant) -> bool {
        self.unsettled_since.get_or_insert(now);
        let has_come_in_reach = is_in_reach && self.behind_since.is_none();
        self.behind_since = self.behind_since.or(is_in_reach.then_some(now));
        // It has asked in vain so far, and would go on waiting for answers that were lost.
        has_come_in_reach && self.is_fetch_due(now)
    }

    pub fn is_fetch_due(&self, now: Instant) -> bool {
        age(self.unsettled_since, now) > FETCH_AFTER
    }

    pub fn behind_for(&self, now: Instant) -> Duration {
        age(self.behind_since, now)
    }
}

fn age(since: Option<Instant>, now: Instant) -> Duration {
    since.map_or(Duration::ZERO, |since| now - since)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// When the fetch starts afresh.
    fn restarts(lag: &mut Lag, span: Range<u64>, in_reach: fn(u64) -> bool) -> Vec<u64> {
        span.step_by(50)
            .filter(|&ms| lag.poll_restart(in_reach(ms), Instant::from_ms(ms)))
            .collect()
    }

    #[test]
    fn claims_that_come_and_go_put_off_neither_the_fetch_nor_the_download() {
        let mut lag = Lag::default();
        let flaps = |now| now >= 2_000 && now % 100 == 0;
        assert_eq!(restarts(&mut lag, 0..12_000, flaps), [2_000]);
        assert_eq!(lag.behind_for(Instant::from_ms(12_000)), Duration::from_secs(10));
        lag.handle_base_moved();
        assert_eq!(lag.behind_for(Instant::from_ms(12_000)), Duration::ZERO);
    }
}
