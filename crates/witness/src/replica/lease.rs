//! How a node shows that its newest tick is the world's newest.
//!
//! A witness keeps asking its peers for the newest tick that they have signed. Any two quorums share
//! an honest witness, so if a quorum names nothing beyond tick N, no later tick was certified when the
//! question left. A node that has N then holds a [`Lease`], which counts from that moment. So an
//! answer that was delayed, or that waited in a socket during a pause, earns nothing.
//!
//! A follower asks its sources what is left of their leases, and needs more of them than can cheat.

use hollowmere_host::time::{Instant, Now, UnixMs};
use hollowmere_protocol::{Founding, Tick, WitnessId};
use std::{collections::BTreeMap, time::Duration};

/// Each probe can renew the lease, which outlasts two that are lost.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);

/// While this holds, no tick after `tick` has been certified for longer than [`Self::LENGTH`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    pub tick: Tick,
    until: Instant,
    /// The monotonic clock may stand still while a machine is suspended. So the wall clock can end a
    /// lease too, though it can never lengthen one.
    until_wall: UnixMs,
}

impl Lease {
    pub const LENGTH: Duration = Duration::from_secs(2);

    pub(crate) fn new(tick: Tick, asked_at: Now, length: Duration) -> Self {
        let length = length.min(Self::LENGTH);
        let until_wall = UnixMs(asked_at.wall.0.saturating_add(length.as_millis() as u64));
        Self { tick, until: asked_at.instant + length, until_wall }
    }

    /// Zero once it has ended.
    pub fn left(&self, now: Now) -> Duration {
        self.until.min(now.instant_at(self.until_wall)) - now.instant
    }
}

/// The leases that single peers would grant, by their own word.
#[derive(Default)]
pub struct Grants(BTreeMap<WitnessId, Vec<Lease>>);

impl Grants {
    /// Grants stay few, since each question of ours earns one from each peer at most.
    pub fn add(&mut self, from: WitnessId, grant: Lease, now: Instant) {
        let grants = self.0.entry(from).or_default();
        grants.retain(|it| it.until > now && it.until != grant.until);
        grants.push(grant);
    }

    /// The longest lease that `count` peers grant to a node that has `tick`.
    pub fn lease(&self, tick: Tick, count: usize) -> Option<Lease> {
        let longest = self.0.values().filter_map(|grants| {
            grants.iter().filter(|it| it.tick <= tick).max_by_key(|it| it.until)
        });
        let mut longest = Vec::from_iter(longest);
        let place = longest.len().checked_sub(count)?;
        Some(Lease { tick, ..**longest.select_nth_unstable_by_key(place, |it| it.until).1 })
    }

    /// A follower with fewer sources than a quorum cannot count on enough honest ones. It also takes
    /// the word of one, while its own clock agrees that the next tick is not overdue.
    pub fn followers_lease(
        &self,
        tick: Tick,
        source_count: usize,
        founding: &Founding,
        now: Now,
    ) -> Option<Lease> {
        let overdue_at = now.instant_at(UnixMs(founding.boundary_ms(tick.next()))) + Lease::LENGTH;
        let by_one = self.lease(tick, 1).filter(|_| source_count < founding.quorum());
        let by_one = by_one.map(|it| Lease { until: it.until.min(overdue_at), ..it });
        longest([by_one, self.lease(tick, founding.faults_max() + 1)])
    }
}

pub fn longest(leases: impl IntoIterator<Item = Option<Lease>>) -> Option<Lease> {
    leases.into_iter().flatten().max_by_key(|it| it.until)
}

/// A witness's questions to the peers of one epoch, and theirs to it.
pub struct Probes {
    /// Random, so that no answer to an earlier process fits.
    next_nonce: u64,
    next_at: Instant,
    asked_at: BTreeMap<u64, Now>,
    /// Each peer's newest question, and when it may have its next answer.
    unanswered: BTreeMap<WitnessId, u64>,
    answer_at: BTreeMap<WitnessId, Instant>,
    pub grants: Grants,
}

impl Probes {
    pub fn new(first_nonce: u64) -> Self {
        Self {
            next_nonce: first_nonce,
            next_at: Instant::default(),
            asked_at: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            answer_at: BTreeMap::new(),
            grants: Grants::default(),
        }
    }

    /// The nonce of a probe to send to all, if one is due.
    pub fn poll_probe(&mut self, now: Now) -> Option<u64> {
        if now.instant < self.next_at {
            return None;
        }
        self.next_at = now.instant + PROBE_INTERVAL;
        self.next_nonce = self.next_nonce.wrapping_add(1);
        self.asked_at.retain(|_, at| now.instant < at.instant + Lease::LENGTH);
        self.asked_at.insert(self.next_nonce, now);
        Some(self.next_nonce)
    }

    pub fn handle_answer(&mut self, from: WitnessId, nonce: u64, signed: Tick, now: Instant) {
        if let Some(&asked_at) = self.asked_at.get(&nonce) {
            self.grants.add(from, Lease::new(signed, asked_at, Lease::LENGTH), now);
        }
    }

    pub fn handle_probe(&mut self, from: WitnessId, nonce: u64) {
        self.unanswered.insert(from, nonce);
    }

    /// The probes to answer now.
    pub fn poll_unanswered(&mut self, now: Instant) -> Vec<(WitnessId, u64)> {
        let is_due = |peer: &WitnessId, _: &mut u64| {
            let answer_at = self.answer_at.entry(*peer).or_default();
            let is_due = now >= *answer_at;
            if is_due {
                *answer_at = now + PROBE_INTERVAL / 4;
            }
            is_due
        };
        self.unanswered.extract_if(.., is_due).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    fn at(ms: u64) -> Now {
        Now::on_one_clock(ms)
    }

    #[test]
    fn the_wall_clock_can_end_a_lease_but_not_lengthen_it() {
        let lease = Lease::new(Tick(5), at(100_000), Duration::MAX);
        let left_ms = |ms, wall| lease.left(Now { wall: UnixMs(wall), ..at(ms) }).as_millis();
        assert_eq!(left_ms(100_500, 100_500), 1_500);
        assert_eq!(left_ms(102_000, 40_000), 0);
        assert_eq!(left_ms(100_500, 160_000), 0);
    }

    #[test]
    fn one_cheating_source_keeps_no_follower_at_an_old_tick() {
        let founding = TestCommittee::of(4).founding;
        let left_ms = |grantors: WitnessId, source_count, clock_tick| {
            let now = at(founding.boundary_ms(Tick(clock_tick)));
            let mut grants = Grants::default();
            for source in 0..grantors {
                grants.add(source, Lease::new(Tick(5), now, Lease::LENGTH), now.instant);
            }
            let lease = grants.followers_lease(Tick(5), source_count, &founding, now);
            lease.unwrap_or_default().left(now).as_millis()
        };
        assert_eq!([left_ms(1, 4, 5), left_ms(1, 4, 100), left_ms(2, 4, 100)], [0, 0, 2_000]);
        assert_eq!([left_ms(1, 1, 5), left_ms(1, 1, 100), left_ms(0, 1, 5)], [2_000, 0, 0]);
    }

    /// Known issue A5. The world may be at any tick: nothing but these two speaks for tick 5.
    #[test]
    #[should_panic = "one cheat gave it a lease"]
    fn a_cheating_source_and_a_slow_clock_keep_no_follower_at_an_old_tick() {
        let founding = TestCommittee::of(4).founding;
        let (now, mut grants) = (at(founding.boundary_ms(Tick(5))), Grants::default());
        grants.add(0, Lease::new(Tick(5), now, Lease::LENGTH), now.instant);
        let lease = grants.followers_lease(Tick(5), 2, &founding, now).unwrap_or_default();
        assert!(lease.left(now).is_zero(), "one cheat gave it a lease");
    }
}
