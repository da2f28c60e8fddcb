//! How many hellos a relay takes in a round, going by its feed's [lag](crate::Feed::lag).
//!
//! A new stream costs the feed's link an extract or a proof for each tick that it lacks, and all streams wait for that
//! link. So a late feed halves the intake, and a timely one lets it grow. The others get a place in line, which tells
//! them when to return, and where they still learn their fates. A witness has no lag, and so no such limit.

use hollowmere_host::time::Instant;
use std::time::Duration;

/// A relay asks for its witness's tick ten times a second, and a full tick can take a third of a second to come.
pub const LAG_USUAL_MAX: Duration = Duration::from_millis(700);
/// As long as a witness's lease. With so much lag a relay is *behind*, and takes nobody.
pub const LAG_MAX: Duration = Duration::from_secs(2);
/// From so many hellos in a round, a relay is full again after 17 timely rounds.
const HELLOS_MIN: u64 = 64;
const GROWTH_DIVISOR: u64 = 4;
/// A relay that stays behind for so long has not just stalled, and sends this share of its streams away in each round.
const PATIENCE: Duration = Duration::from_secs(5);
const SHED_DIVISOR: u64 = 16;

pub(super) struct Intake {
    hellos_max: u64,
    /// Since the last round began.
    hellos: u64,
    was_late: bool,
    behind_since: Option<Instant>,
}

impl Intake {
    pub fn new() -> Self {
        Self { hellos_max: u64::MAX, hellos: 0, was_late: false, behind_since: None }
    }

    pub fn has_room(&mut self, lag: Duration) -> bool {
        self.was_late |= lag > LAG_USUAL_MAX;
        lag < LAG_MAX && self.hellos < self.hellos_max
    }

    /// For one that has got a place.
    pub fn count_hello(&mut self) {
        self.hellos += 1;
    }

    /// Returns how many of the streams must leave.
    pub fn begin_round(&mut self, lag: Duration, streams: u64, now: Instant) -> u64 {
        let hellos = std::mem::take(&mut self.hellos);
        self.hellos_max = match std::mem::take(&mut self.was_late) || lag > LAG_USUAL_MAX {
            true => HELLOS_MIN.max(hellos / 2),
            false => self.hellos_max.saturating_add(self.hellos_max / GROWTH_DIVISOR),
        };
        self.behind_since = (lag >= LAG_MAX).then(|| self.behind_since.unwrap_or(now));
        let is_stuck = self.behind_since.is_some_and(|since| now >= since + PATIENCE);
        if is_stuck { streams.div_ceil(SHED_DIVISOR) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of 12,000 players knocks in every round until it is in. A hello costs the feed 1 ms, and the feed has 400 ms to
    /// spare in a round.
    #[test]
    fn after_a_stall_a_crowd_gets_in_without_putting_the_feed_behind_again() {
        let (mut intake, mut lag, mut inside) = (Intake::new(), Duration::from_secs(3), 0);
        for round in 0..50 {
            assert_eq!(intake.begin_round(lag, inside, Instant::from_ms(600 * round)), 0);
            let mut taken = 0;
            while inside + taken < 12_000 && intake.has_room(lag) {
                intake.count_hello();
                taken += 1;
            }
            inside += taken;
            lag = (lag + Duration::from_millis(taken)).saturating_sub(Duration::from_millis(400));
            assert!(round < 2 || lag < LAG_MAX, "{lag:?} in round {round}");
        }
        assert_eq!(inside, 12_000);
    }

    #[test]
    fn a_relay_that_stays_behind_sheds_a_few_in_each_round_and_stops_once_it_gains() {
        let mut intake = Intake::new();
        let mut round = |lag_s, at_s: u64| {
            intake.begin_round(Duration::from_secs(lag_s), 1_600, Instant::from_ms(at_s * 1_000))
        };
        assert_eq!(
            [round(4, 0), round(4, 4), round(3, 5), round(1, 6), round(3, 7)],
            [0, 0, 100, 0, 0]
        );
    }
}
