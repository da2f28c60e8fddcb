//! How far this machine's wall clock is from its peers'. Only the operator is told: nothing in the
//! protocol may follow it, or peers could steer this witness's idea of what is due.
//!
//! A peer read its clock after we asked and before we heard, which bounds the difference on both
//! sides however slow the link is. We report the least error that most answers prove, and more of
//! them than there can be liars. So neither liars nor delays can make a right clock seem wrong.

use hollowmere_network::time::{Instant, Now, UnixMs};
use hollowmere_protocol::WitnessId;
use std::{collections::BTreeMap, time::Duration};

const ASK_EVERY: Duration = Duration::from_secs(2);
/// A reading outlasts two lost answers.
const READING_LIFE: Duration = Duration::from_secs(7);

#[derive(Default)]
pub struct ClockCheck {
    asked_at: Instant,
    readings: BTreeMap<WitnessId, Reading>,
}

/// Holds nothing of our own wall clock, so a step of that shows in the very next estimate.
struct Reading {
    asked_at: Instant,
    heard_at: Instant,
    theirs: UnixMs,
}

impl ClockCheck {
    /// Whether to ask all peers for the time now.
    pub fn poll_ask(&mut self, now: Instant) -> bool {
        let is_due = now >= self.asked_at + ASK_EVERY;
        if is_due {
            self.asked_at = now;
            self.readings.retain(|_, reading| now < reading.asked_at + READING_LIFE);
        }
        is_due
    }

    pub fn handle_answer(
        &mut self,
        from: WitnessId,
        asked_at: Instant,
        theirs: UnixMs,
        now: Instant,
    ) {
        if asked_at == self.asked_at {
            self.readings.insert(from, Reading { asked_at, heard_at: now, theirs });
        }
    }

    /// By how much our clock is at least ahead, or behind if negative. `None` while too few answer.
    pub fn ahead_ms(&self, faults_max: usize, now: Now) -> Option<i64> {
        let ahead_if_read_at = |at: Instant, theirs: UnixMs| {
            let theirs_now = i128::from(theirs.0) + (now.instant - at).as_millis() as i128;
            (i128::from(now.wall.0) - theirs_now).clamp(i64::MIN.into(), i64::MAX.into()) as i64
        };
        let bounds = self.readings.values().map(|reading| {
            let Reading { asked_at, heard_at, theirs } = *reading;
            (ahead_if_read_at(asked_at, theirs), ahead_if_read_at(heard_at, theirs))
        });
        let (mut least, mut most): (Vec<_>, Vec<_>) = bounds.unzip();
        least.sort_unstable();
        most.sort_unstable();
        let ignored = faults_max.max(least.len() / 2);
        let (least, most) = (*least.iter().nth_back(ignored)?, *most.get(ignored)?);
        Some(if least > 0 { least } else { most.min(0) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1_800_000_000_000;
    const YEAR_MS: u64 = 365 * 86_400_000;

    /// Of 64 witnesses. Each peer read its clock in the middle of a round trip of 1 s.
    fn ahead_ms(own_ms: u64, peers: &[(usize, u64)]) -> Option<i64> {
        let (mut check, asked_at) = (ClockCheck::default(), Instant::from_ms(10_000));
        let heard_at = asked_at + Duration::from_secs(1);
        assert!(check.poll_ask(asked_at));
        let clocks = peers.iter().flat_map(|&(count, ms)| std::iter::repeat_n(ms, count));
        for (peer, ms) in (0..).zip(clocks) {
            check.handle_answer(peer, asked_at, UnixMs(ms), heard_at);
        }
        check.ahead_ms(21, Now { instant: heard_at, wall: UnixMs(own_ms + 500) })
    }

    #[test]
    fn liars_and_slow_links_cannot_make_a_right_clock_seem_wrong() {
        for lie in [0, TRUE_MS + YEAR_MS, u64::MAX] {
            assert_eq!(ahead_ms(TRUE_MS, &[(21, lie)]), None);
            for honest in 1..=42 {
                assert_eq!(ahead_ms(TRUE_MS, &[(21, lie), (honest, TRUE_MS)]), Some(0));
            }
        }
    }

    #[test]
    fn liars_cannot_hide_or_change_the_error_of_a_wrong_clock() {
        let least_ms = YEAR_MS as i64 - 500;
        for (own_ms, error_ms) in [(TRUE_MS + YEAR_MS, least_ms), (TRUE_MS - YEAR_MS, -least_ms)] {
            for lie in [0, own_ms, u64::MAX] {
                assert_eq!(ahead_ms(own_ms, &[(21, lie), (42, TRUE_MS)]), Some(error_ms));
            }
        }
    }

    #[test]
    fn if_many_share_a_bad_time_server_the_minority_is_told() {
        assert_eq!(ahead_ms(TRUE_MS, &[(30, TRUE_MS + YEAR_MS), (33, TRUE_MS)]), Some(0));
    }
}
