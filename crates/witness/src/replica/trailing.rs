//! Whether this witness's players would get their ticks much sooner at another.
//!
//! The measure is the part of the time in which a quorum has signed a tick that is not yet executed here. Over a third
//! of all witnesses are honest signers in that quorum, so neither a slow world nor cheats can make the quick ones trail.

use hollowmere_host::time::Instant;
use std::time::Duration;

/// A third of a tick later on average, a witness's worst ticks keep a part of its players waiting for 2 s.
const PART_MAX: f64 = 1.0 / 3.0;
/// Longer than a stall, or than a change of leader and the ticks that follow it closely.
const MEMORY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Trailing {
    lacks_a_tick: bool,
    since: Instant,
    part: f64,
}

impl Trailing {
    /// Call it whenever `lacks_a_tick` may have changed.
    pub fn poll(&mut self, lacks_a_tick: bool, now: Instant) -> bool {
        let passed = now - std::mem::replace(&mut self.since, now);
        let lacked = std::mem::replace(&mut self.lacks_a_tick, lacks_a_tick);
        let weight = passed.div_duration_f64(passed + MEMORY);
        self.part += weight * (f64::from(lacked) - self.part);
        self.part > PART_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each tick of 600 ms that is executed so long after a quorum has signed it, whether the witness then trails.
    fn after_each(lags_ms: impl IntoIterator<Item = u64>) -> Vec<bool> {
        let mut trailing = Trailing::default();
        let tick = |(at, lag_ms): (u64, u64)| {
            trailing.poll(true, Instant::from_ms(600 * at));
            trailing.poll(false, Instant::from_ms(600 * at + lag_ms))
        };
        (0..).zip(lags_ms).map(tick).collect()
    }

    #[test]
    fn a_witness_trails_while_it_is_steadily_over_a_third_of_a_tick_late() {
        assert_eq!(after_each([150; 50]), [false; 50]);
        let trails = after_each([[400; 20], [0; 20]].concat());
        assert_eq!(trails[..3], [false; 3], "a few late ticks are a stall");
        assert_eq!(trails[8..20], [true; 12]);
        assert_eq!(trails[24..], [false; 16]);
    }
}
