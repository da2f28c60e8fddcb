//! Keeps a wall clock that jumps ahead from closing ticks early, for which the world would have to wait.
//!
//! A jump shows against the monotonic clock. While a peer's clock contradicts it, the witness counts on
//! from the old time. So peers only choose a time between two readings of its own clocks, after a jump.

use hollowmere_host::time::{Instant, Now, UnixMs};
use hollowmere_protocol::WitnessId;
use std::{collections::BTreeMap, time::Duration};

/// Steps that add up to no more are followed at once. It is more than any answer should take.
const STEP_MS_MAX: i128 = 2_000;
/// Peers are pinged every 5 s, so an answer outlasts two lost ones.
const ANSWER_LIFE: Duration = Duration::from_secs(15);
/// A jump that nobody has taken back in so long is believed, or liars could hold up a true one for good.
const DOUBT_MAX: Duration = Duration::from_mins(15);

#[derive(Default)]
pub struct SteadyClock {
    /// The offset from which jumps count. A small step does not raise it, or many would add up. Nor
    /// does a step back lower it at once, so that such a clock can be set right.
    trusted_ms: Option<i128>,
    /// The offset that the witness goes by.
    followed_ms: i128,
    /// The boundary of the newest final tick.
    ordered_at: Option<UnixMs>,
    doubted_since: Option<Instant>,
    answers: BTreeMap<WitnessId, Answer>,
}

struct Answer {
    heard_at: Instant,
    /// Less the peer's small steps.
    offset_ms: i128,
    followed_ms: i128,
    doubts: bool,
}

/// Of a wall clock from this machine's monotonic one.
fn offset_ms(wall: UnixMs, instant: Instant) -> i128 {
    i128::from(wall.0) - i128::from(instant.as_ms())
}

impl SteadyClock {
    /// The peer goes by `wall`, with so much of [small steps](Self::stepped_ms), and it `doubts` a jump
    /// of its own clock.
    pub fn handle_pong(
        &mut self,
        from: WitnessId,
        (wall, stepped_ms): (UnixMs, u16),
        doubts: bool,
        now: Instant,
    ) {
        let followed_ms = offset_ms(wall, now);
        let offset_ms = followed_ms - i128::from(stepped_ms);
        self.answers.insert(from, Answer { heard_at: now, offset_ms, followed_ms, doubts });
    }

    pub fn doubts(&self) -> bool {
        self.doubted_since.is_some()
    }

    /// How much of the time that the witness goes by is owed to small steps that nobody has confirmed.
    pub fn stepped_ms(&self) -> u16 {
        self.trusted_ms.map_or(0, |trusted_ms| (self.followed_ms - trusted_ms).max(0) as u16)
    }

    pub fn handle_final(&mut self, boundary: UnixMs) {
        self.ordered_at = Some(boundary);
    }

    /// Takes the machine's clocks, and returns those to go by.
    pub fn read(&mut self, now: Now, faults_max: usize) -> Now {
        let own_ms = offset_ms(now.wall, now.instant);
        let mut trusted_ms = self.trusted_ms.unwrap_or(own_ms);
        if own_ms > trusted_ms + STEP_MS_MAX {
            trusted_ms = self.confirmed_ms(own_ms, faults_max, now.instant).unwrap_or(trusted_ms);
        } else if own_ms < trusted_ms - STEP_MS_MAX && self.has_world_settled(now, faults_max) {
            trusted_ms = own_ms;
        }
        // Honest peers may go by the new time and owe the last of it to small steps. So may this one.
        if own_ms > trusted_ms + STEP_MS_MAX
            && let Some(peers_ms) = self.honest_ms(|it| it.followed_ms, faults_max, now.instant)
            && own_ms <= peers_ms + STEP_MS_MAX
        {
            self.followed_ms = self.followed_ms.max(peers_ms.min(own_ms));
            trusted_ms = trusted_ms.max(peers_ms.min(own_ms) - STEP_MS_MAX);
        }
        self.trusted_ms = Some(trusted_ms);
        if own_ms <= trusted_ms + STEP_MS_MAX {
            (self.followed_ms, self.doubted_since) = (own_ms, None);
            return now;
        }
        self.followed_ms = self.followed_ms.max(trusted_ms);
        if !self.doubts() {
            let jump_ms = (own_ms - trusted_ms) as u64;
            tracing::warn!(
                jump_ms,
                "the clock has jumped ahead of peers', and is not followed yet"
            );
            self.doubted_since = Some(now.instant);
        }
        Now { wall: UnixMs((i128::from(now.instant.as_ms()) + self.followed_ms) as u64), ..now }
    }

    fn fresh(&self, now: Instant) -> impl Iterator<Item = &Answer> {
        self.answers.values().filter(move |it| now < it.heard_at + ANSWER_LIFE)
    }

    /// An honest peer's offset is at least so high.
    fn honest_ms(&self, of: fn(&Answer) -> i128, faults_max: usize, now: Instant) -> Option<i128> {
        let mut offsets_ms = Vec::from_iter(self.fresh(now).map(of));
        offsets_ms.sort_unstable();
        offsets_ms.into_iter().nth_back(faults_max)
    }

    /// The offset to trust after a jump that is believed: an honest peer trusts the new time, or all
    /// clocks have jumped, as when their machine slept. The result is no higher than what those peers
    /// trust, or witnesses could lift each other by small steps.
    fn confirmed_ms(&self, own_ms: i128, faults_max: usize, now: Instant) -> Option<i128> {
        if self.doubted_since.is_some_and(|since| now >= since + DOUBT_MAX) {
            return Some(own_ms);
        }
        let honest_ms = self.honest_ms(|it| it.offset_ms, faults_max, now);
        let lowest_ms = self.fresh(now).filter(|it| !it.doubts).map(|it| it.offset_ms).min();
        let confirmed_ms = lowest_ms.unwrap_or(own_ms).max(honest_ms.unwrap_or(i128::MIN));
        (own_ms <= confirmed_ms + STEP_MS_MAX).then_some(confirmed_ms.min(own_ms))
    }

    /// After a step back: no peer is still ahead, and the world can move on by the earlier time.
    fn has_world_settled(&self, now: Now, faults_max: usize) -> bool {
        let own_ms = offset_ms(now.wall, now.instant);
        self.ordered_at.is_some_and(|at| at <= now.wall)
            && self.fresh(now.instant).count() > faults_max
            && self.fresh(now.instant).all(|it| it.offset_ms <= own_ms + STEP_MS_MAX)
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
                clock.handle_pong(peer, (UnixMs(ms + ahead_ms), 0), doubts, Instant::from_ms(ms));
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
        clock.handle_pong(1, (UnixMs(0), 0), false, Instant::default());
        for now in [at(0, HOUR_MS), at(1, 0), at(2, HOUR_MS)] {
            assert_eq!(clock.read(now, 1), now);
        }
    }

    /// Of four clocks, three take a step every 5 s. Returns how far ahead they then go.
    fn after_small_steps(step_ms: u64, steady_ms: u64) -> u64 {
        let mut clocks: [SteadyClock; 3] = Default::default();
        let mut ahead_ms = 0;
        for step in 0..=30_000 / step_ms.max(200) {
            let (now, steady) = (at(5_000 * step, step_ms * step), at(5_000 * step, steady_ms));
            let answers = clocks.each_mut().map(|clock| {
                let wall = clock.read(now, 1).wall;
                ahead_ms = wall.0 - now.instant.as_ms();
                ((wall, clock.stepped_ms()), clock.doubts())
            });
            for (me, clock) in (0..).zip(&mut clocks) {
                clock.handle_pong(3, (steady.wall, 0), false, now.instant);
                for (peer, (wall, doubts)) in (0..).zip(answers).filter(|&(peer, _)| peer != me) {
                    clock.handle_pong(peer, wall, doubts, now.instant);
                }
            }
        }
        ahead_ms
    }

    #[test]
    fn small_steps_do_not_add_up_while_a_peer_contradicts_them() {
        for (step_ms, steady_ms) in [(2_000, 0), (1_500, 0), (200, 0), (200, 300)] {
            let ahead_ms = after_small_steps(step_ms, steady_ms);
            assert!((1_500..=2_000 + steady_ms).contains(&ahead_ms), "{step_ms}: {ahead_ms}");
        }
    }

    #[test]
    fn a_clock_that_is_behind_is_set_right_by_small_steps() {
        let mut clock = SteadyClock::default();
        for step in 0..=20 {
            let now = at(step, 500 * step);
            assert_eq!(clock.read(now, 1), now);
            for (peer, ahead_ms) in [(1, 0), (2, 10_000), (3, 10_000)] {
                clock.handle_pong(peer, (at(step, ahead_ms).wall, 0), false, now.instant);
            }
        }
    }

    /// Each answer took 100 ms, and one peer lies.
    #[test]
    fn a_machine_that_slept_is_not_held_back_by_small_steps_that_its_peers_once_took() {
        for (slept_ms, stepped_ms) in [(HOUR_MS, 1_950), (HOUR_MS, 2_000), (2_500, 1_950)] {
            let mut clock = SteadyClock::default();
            clock.read(at(0, 0), 1);
            let (now, honest) = (at(1, slept_ms), (at(1, slept_ms - 100).wall, stepped_ms));
            for (peer, time) in [(1, honest), (2, honest), (3, (UnixMs(u64::MAX), u16::MAX))] {
                clock.handle_pong(peer, time, false, now.instant);
            }
            assert_eq!(clock.read(now, 1).wall, honest.0);
            assert_eq!(clock.stepped_ms(), 2_000, "or it could lift others");
        }
    }

    #[test]
    fn a_time_that_was_left_is_doubted_again_once_all_have_left_it_and_the_world_can_move() {
        let follows_again = |ordered_at_ms, peer_ahead_ms| {
            let mut clock = SteadyClock::default();
            clock.read(at(0, HOUR_MS), 1);
            clock.handle_final(UnixMs(ordered_at_ms));
            for (peer, ahead_ms) in [(1, 0), (2, 0), (3, peer_ahead_ms)] {
                clock.handle_pong(peer, (UnixMs(ahead_ms), 0), false, Instant::default());
            }
            clock.read(at(1, 0), 1);
            clock.read(at(2, HOUR_MS), 1) == at(2, HOUR_MS)
        };
        assert!(!follows_again(0, 0));
        assert!(follows_again(HOUR_MS, 0), "the world waits for that time");
        assert!(follows_again(0, HOUR_MS), "a peer never left it");
    }
}
