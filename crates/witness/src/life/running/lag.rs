//! How long a witness has lacked a certified tick, and whom it asks for it.
//!
//! What peers claim to hold is their own word, so no claim may put off the fetch for long.

use hollowmere_network::time::Instant;
use hollowmere_protocol::WitnessId;
use std::{collections::BTreeSet, time::Duration};

/// A certified tick that the agenda has not brought within this time is fetched from history.
const FETCH_AFTER: Duration = Duration::from_millis(350);
/// After a crash everywhere one peer alone may hold it, and asking all in turn takes a second each.
const FEW_HOLDERS_AFTER: Duration = Duration::from_secs(1);
/// But those who claim it may lie, or have died since.
const FEW_HOLDERS_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Lag {
    /// Since when it has known of a certified tick beyond the base.
    unsettled_since: Option<Instant>,
    /// When such a tick first came within reach. Cheats who take their claims back do not undo that.
    behind_since: Option<Instant>,
    /// Who claims such a tick, while too few do for it to be within reach.
    few_holders: BTreeSet<WitnessId>,
    few_holders_since: Option<Instant>,
}

impl Lag {
    /// The few holders stay, since they may have brought this tick and hold the next.
    pub fn handle_base_moved(&mut self) {
        (self.unsettled_since, self.behind_since, self.few_holders_since) = (None, None, None);
    }

    /// Whether the fetch should start afresh.
    pub fn poll_restart(
        &mut self,
        is_in_reach: bool,
        claimants: impl IntoIterator<Item = WitnessId>,
        now: Instant,
    ) -> bool {
        self.unsettled_since.get_or_insert(now);
        let has_come_in_reach = is_in_reach && self.behind_since.is_none();
        self.behind_since = self.behind_since.or(is_in_reach.then_some(now));

        let count = self.few_holders.len();
        if self.behind_since.is_some() || age(self.few_holders_since, now) > FEW_HOLDERS_FOR {
            self.few_holders.clear();
        } else if age(self.unsettled_since, now) > FEW_HOLDERS_AFTER {
            self.few_holders.extend(claimants);
        }
        if !self.few_holders.is_empty() {
            self.few_holders_since.get_or_insert(now);
        }
        // It has asked in vain so far, and would go on waiting for answers that were lost.
        has_come_in_reach && self.is_fetch_due(now) || self.few_holders.len() != count
    }

    pub fn is_fetch_due(&self, now: Instant) -> bool {
        age(self.unsettled_since, now) > FETCH_AFTER
    }

    pub fn behind_for(&self, now: Instant) -> Duration {
        age(self.behind_since, now)
    }

    /// If there are any, only they are asked.
    pub fn few_holders(&self) -> &BTreeSet<WitnessId> {
        &self.few_holders
    }
}

fn age(since: Option<Instant>, now: Instant) -> Duration {
    since.map_or(Duration::ZERO, |since| now - since)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// When the fetch starts afresh, while peer 1 claims the tick.
    fn restarts(lag: &mut Lag, span: Range<u64>, in_reach: fn(u64) -> bool) -> Vec<u64> {
        span.step_by(50)
            .filter(|&ms| lag.poll_restart(in_reach(ms), [1], Instant::from_ms(ms)))
            .collect()
    }

    #[test]
    fn claims_that_come_and_go_put_off_neither_the_fetch_nor_the_download() {
        let mut lag = Lag::default();
        let flaps = |now| now >= 2_000 && now % 100 == 0;
        assert_eq!(restarts(&mut lag, 0..12_000, flaps), [1_050, 2_000]);
        assert!(lag.few_holders().is_empty());
        assert_eq!(lag.behind_for(Instant::from_ms(12_000)), Duration::from_secs(10));
        lag.handle_base_moved();
        assert_eq!(lag.behind_for(Instant::from_ms(12_000)), Duration::ZERO);
    }

    #[test]
    fn a_claimant_that_brings_nothing_hides_the_others_only_for_a_while() {
        let mut lag = Lag::default();
        assert_eq!(restarts(&mut lag, 0..4_100, |_| false), [1_050]);
        assert_eq!(*lag.few_holders(), [1].into());
        assert_eq!(restarts(&mut lag, 4_100..20_000, |_| false), [4_100]);
        assert!(lag.few_holders().is_empty());
    }

    #[test]
    fn a_claimant_that_brings_ticks_is_asked_until_it_stops() {
        let mut lag = Lag::default();
        assert_eq!(restarts(&mut lag, 0..4_000, |_| false), [1_050]);
        lag.handle_base_moved();
        assert_eq!(restarts(&mut lag, 4_000..20_000, |_| false), [7_050]);
    }
}
