//! How many actions may be on their way to one source.
//!
//! A source works through every request at its own rate, also those that the follower has given up. If it is sent
//! more than it answers in time, each batch fails and is sent again, and the copies keep it that busy.

use super::{FORWARDED_ACTIONS_MAX, PATIENCE};
use std::time::Duration;

/// A source takes ten times as many in a second, unless its operator has lowered that.
pub const SIZE_MIN: usize = 4 * FORWARDED_ACTIONS_MAX;

pub struct Window {
    size: usize,
    in_flight: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: SIZE_MIN, in_flight: 0 }
    }
}

impl Window {
    pub fn room(&self) -> usize {
        self.size.saturating_sub(self.in_flight)
    }

    pub fn handle_sent(&mut self, count: usize) {
        self.in_flight += count;
    }

    /// `took` is `None` if the source did not answer. A full window grows or shrinks by half in each round trip.
    pub fn handle_answer(&mut self, count: usize, took: Option<Duration>) {
        let size = match took {
            None => SIZE_MIN,
            Some(took) if took > PATIENCE / 2 => self.size.saturating_sub(count / 2),
            Some(_) if 2 * self.in_flight > self.size => self.size + count.div_ceil(2),
            Some(_) => self.size,
        };
        (self.size, self.in_flight) = (size.max(SIZE_MIN), self.in_flight - count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_keeps_a_source_of_any_rate_busy_and_never_outlasts_the_patience() {
        for per_s in [2_000, 10_000, 100_000] {
            let mut window = Window::default();
            for round in 0..40 {
                let count = window.room();
                let took = Duration::from_millis(200 + 1_000 * count as u64 / per_s);
                assert!(
                    took < PATIENCE && (round < 20 || took > PATIENCE / 3),
                    "{per_s}: {took:?}"
                );
                window.handle_sent(count);
                window.handle_answer(count, Some(took));
            }
            window.handle_answer(0, None);
            assert_eq!(window.room(), SIZE_MIN);
        }
    }
}
