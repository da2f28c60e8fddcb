//! Keeps a wall clock that jumps ahead from closing ticks early, for which the world would have to wait.
//!
//! A jump shows against the monotonic clock. While a peer's clock contradicts it, the witness counts on
//! from the old time. So peers only choose between two readings of its own clocks, and only after a jump.

use hollowmere_host::time::{Instant, Now, UnixMs};
use hollowmere_protocol::WitnessId;
use std::{collections::BTreeMap, time::Duration};

/// A smaller step is followed at once. It is more than any answer should take.
const STEP_MS_MAX: i128 = 2_000;
/// Peers are pinged every 5 s, so an answer outlasts two lost ones.
const ANSWER_LIFE: Duration = Duration::from_secs(15);
/// A jump that nobody has taken back in so long is believed, or liars could hold up a true one for good.
const DOUBT_MAX: Duration = Duration::from_mins(15);

#[derive(Default)]
pub struct SteadyClock {
    /// The highest offset that was followed, so a clock that was set back can always be set right.
    trusted_ms: Option<i128>,
    doubted_since: Option<Instant>,
    answers: BTreeMap<WitnessId, Answer>,
}

struct Answer {
    heard_at: Instant,
    offset_ms: i128,
    doubts: bool,
}

/// Of a wall clock from this machine's monotonic one.
fn offset_ms(wall: UnixMs, instant: Instant) -> i128 {
    i128::from(wall.0) - i128::from(instant.as_ms())
}

impl SteadyClock {
    /// `wall` is the time that the peer goes by, and it `doubts` a jump of its own clock.
    pub fn handle_pong(&mut self, from: WitnessId, wall: UnixMs, doubts: bool, now: Instant) {
        self.answers
            .insert(from, Answer { heard_at: now, offset_ms: offset_ms(wall, now), doubts });
    }

    pub fn doubts(&self) -> bool {
        self.doubted_since.is_some()
    }

    /// Takes the machine's clocks, and returns those to go by.
    pub fn read(&mut self, now: Now, faults_max: usize) -> Now {
        let own_ms = offset_ms(now.wall, now.instant);
        let trusted_ms = self.trusted_ms.unwrap_or(own_ms);
        if own_ms <= trusted_ms + STEP_MS_MAX || self.is_believed(own_ms, faults_max, now.instant) {
            (self.trusted_ms, self.doubted_since) = (Some(trusted_ms.max(own_ms)), None);
            return now;
        }
        if !self.doubts() {
            let jump_ms = (own_ms - trusted_ms) as u64;
            tracing::warn!(
                jump_ms,
                "the clock has jumped ahead of peers', and is not followed yet"
            );
            self.doubted_since = Some(now.instant);
        }
        Now { wall: UnixMs((i128::from(now.instant.as_ms()) + trusted_ms) as u64), ..now }
    }

    /// An honest peer goes by the new time, or all clocks have jumped, as when their machine slept.
    fn is_believed(&self, own_ms: i128, faults_max: usize, now: Instant) -> bool {
        let fresh = self.answers.values().filter(|it| now < it.heard_at + ANSWER_LIFE);
        let agrees = |answer: &Answer| own_ms <= answer.offset_ms + STEP_MS_MAX;
        fresh.clone().filter(|it| agrees(it)).count() > faults_max
            || fresh.clone().all(|it| it.doubts || agrees(it))
            || self.doubted_since.is_some_and(|since| now >= since + DOUBT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    fn at(ms: u64, ahead_ms: u64) -> Now {
        Now { instant: Instant::from_ms(ms), wall: UnixMs(ms + ahead_ms) }
    }

    /// One of four, whose clock jumps by an hour. Each peer is so far ahead, and may doubt its clock.
    fn follows(peers: [(u64, bool); 3], after_ms: u64) -> bool {
        let mut clock = SteadyClock::default();
        clock.read(at(0, 0), 1);
        let [_, last] = [1, 1 + after_ms].map(|ms| {
            for (peer, (ahead_ms, doubts)) in (1..).zip(peers) {
                clock.handle_pong(peer, UnixMs(ms + ahead_ms), doubts, Instant::from_ms(ms));
            }
            clock.read(at(ms, HOUR_MS), 1)
        });
        assert_eq!(last, at(1 + after_ms, if clock.doubts() { 0 } else { HOUR_MS }));
        !clock.doubts()
    }

    #[test]
    fn a_jump_is_followed_only_with_an_honest_peer_or_with_all_or_after_a_long_time() {
        let (steady, jumped, ahead) = ((0, false), (0, true), (HOUR_MS, false));
        assert!(!follows([jumped, jumped, steady], 600_000));
        assert!(!follows([jumped, ahead, steady], 0));
        assert!(follows([ahead, ahead, steady], 0));
        assert!(follows([jumped, jumped, ahead], 0));
        assert!(follows([jumped, jumped, steady], 900_000));
    }

    #[test]
    fn a_clock_that_was_set_back_is_set_right_at_once_whatever_peers_say() {
        let mut clock = SteadyClock::default();
        clock.handle_pong(1, UnixMs(0), false, Instant::default());
        for now in [at(0, HOUR_MS), at(1, 0), at(2, HOUR_MS)] {
            assert_eq!(clock.read(now, 1), now);
        }
    }
}
