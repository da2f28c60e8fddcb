//! Two types of time. The wall clock ([`UnixMs`]) says when a tick is due, and nothing else: anybody
//! may set it, by any amount, either way. Every timeout and rate runs on the monotonic clock ([`Instant`]).
//!
//! Remember instants, never wall times. [`Now::instant_at`] turns a boundary into an instant by
//! the present reading, so nothing is left of a wrong clock once it has been set right.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// A reading of the monotonic clock, in milliseconds, which means nothing to another process.
/// The default is long before any reading of a real machine.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserializeBounded,
)]
pub struct Instant(u64);

impl Instant {
    /// Never comes, whatever is added to it.
    pub const MAX: Self = Self(u64::MAX);

    pub const fn from_ms(ms: u64) -> Self {
        Self(ms)
    }

    pub const fn as_ms(self) -> u64 {
        self.0
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    /// Stops at the clock's start.
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis() as u64))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// A reading of the wall clock, in milliseconds since the Unix epoch.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserializeBounded,
)]
pub struct UnixMs(pub u64);

/// Both clocks, read together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub instant: Instant,
    pub wall: UnixMs,
}

impl Now {
    /// For tests and simulations, whose one clock is never set.
    pub const fn on_one_clock(ms: u64) -> Self {
        Self { instant: Instant(ms), wall: UnixMs(ms) }
    }

    /// When the wall clock will show `wall`, or showed it, if the present reading is right.
    pub fn instant_at(self, wall: UnixMs) -> Instant {
        Instant(match wall.0.checked_sub(self.wall.0) {
            Some(ahead_ms) => self.instant.0.saturating_add(ahead_ms),
            None => self.instant.0.saturating_sub(self.wall.0 - wall.0),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wall_time_maps_to_an_instant_and_nothing_overflows() {
        let now = Now { instant: Instant(1_000), wall: UnixMs(50_000) };
        let instants = [50_600, 49_400, 0].map(|wall| now.instant_at(UnixMs(wall)));
        assert_eq!(instants, [Instant(1_600), Instant(400), Instant(0)]);
        assert_eq!(Now { wall: UnixMs(0), ..now }.instant_at(UnixMs(u64::MAX)), Instant::MAX);
        assert_eq!(now.instant + Duration::MAX, Instant::MAX);
        assert_eq!(now.instant - Instant::MAX, Duration::ZERO);
    }
}
