//! How far this machine's wall clock is from its peers'. The operator is told, and an unreadable state is
//! kept longer. Nothing in the protocol may follow it, or peers could steer this witness's idea of what is due.
//!
//! A peer read its clock after we asked and before we heard, which bounds the difference on both
//! sides however slow the link is. We report the least error that most answers prove, and more of
//! them than there can be liars. So neither liars nor delays can make a right clock seem wrong.

use hollowmere_host::time::{Instant, Now, UnixMs};
use hollowmere_network::Pong;
use std::time::Duration;

/// Ordering pings every 5 s, so a pong outlasts two lost ones.
const PONG_LIFE: Duration = Duration::from_secs(15);

/// By how much our clock is at least ahead, or behind if negative. `None` while too few answer.
/// A pong holds nothing of our own wall clock, so a step of that shows in the very next estimate.
pub fn ahead_ms(pongs: &[Pong], faults_max: usize, now: Now) -> Option<i64> {
    let ahead_if_read_at = |at: Instant, theirs: UnixMs| {
        let theirs_now = i128::from(theirs.0) + (now.instant - at).as_millis() as i128;
        (i128::from(now.wall.0) - theirs_now).clamp(i64::MIN.into(), i64::MAX.into()) as i64
    };
    let fresh = pongs.iter().filter(|pong| now.instant < pong.asked_at + PONG_LIFE);
    let bounds = fresh.map(|pong| {
        (ahead_if_read_at(pong.asked_at, pong.wall), ahead_if_read_at(pong.heard_at, pong.wall))
    });
    let (mut least, mut most): (Vec<_>, Vec<_>) = bounds.unzip();
    least.sort_unstable();
    most.sort_unstable();
    let ignored = faults_max.max(least.len() / 2);
    let (least, most) = (*least.iter().nth_back(ignored)?, *most.get(ignored)?);
    Some(if least > 0 { least } else { most.min(0) })
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1_800_000_000_000;
    const YEAR_MS: u64 = 365 * 86_400_000;

    /// Of 64 witnesses. Each peer read its clock in the middle of a round trip of 1 s.
    fn ahead_ms(own_ms: u64, peers: &[(usize, u64)]) -> Option<i64> {
        let asked_at = Instant::from_ms(10_000);
        let heard_at = asked_at + Duration::from_secs(1);
        let clocks = peers.iter().flat_map(|&(count, ms)| std::iter::repeat_n(UnixMs(ms), count));
        let pongs = clocks.map(|wall| Pong { asked_at, heard_at, wall, sync: Duration::ZERO });
        let now = Now { instant: heard_at, wall: UnixMs(own_ms + 500) };
        super::ahead_ms(&Vec::from_iter(pongs), 21, now)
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
