//! How long a witness has lacked a certified tick, and whom it asks for it.
//!
//! What peers claim to hold is their own word, so no claim may put off the fetch for long.

use hollowmere_ordering::Millis;
use hollowmere_protocol::WitnessId;
use std::collections::BTreeSet;

/// A certified tick that the agenda has not brought within this time is fetched from history.
const FETCH_AFTER_MS: Millis = 350;
/// After a crash everywhere one peer alone may hold it, and asking all in turn takes a second each.
const FEW_HOLDERS_AFTER_MS: Millis = 1_000;
/// But those who claim it may lie, or have died since.
const FEW_HOLDERS_FOR_MS: Millis = 3_000;

#[derive(Default)]
pub struct Lag {
    /// Since when it has known of a certified tick beyond the base.
    unsettled_since: Option<Millis>,
    /// When such a tick first came within reach. Cheats who take their claims back do not undo that.
    behind_since: Option<Millis>,
    /// Who claims such a tick, while too few do for it to be within reach.
    few_holders: BTreeSet<WitnessId>,
    few_holders_since: Option<Millis>,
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
        now: Millis,
    ) -> bool {
        // The clock may have been set back.
        let sinces =
            [&mut self.unsettled_since, &mut self.behind_since, &mut self.few_holders_since];
        sinces.into_iter().flatten().for_each(|since| *since = now.min(*since));
        self.unsettled_since.get_or_insert(now);
        let has_come_in_reach = is_in_reach && self.behind_since.is_none();
        self.behind_since = self.behind_since.or(is_in_reach.then_some(now));

        let count = self.few_holders.len();
        if self.behind_since.is_some() || age(self.few_holders_since, now) > FEW_HOLDERS_FOR_MS {
            self.few_holders.clear();
        } else if age(self.unsettled_since, now) > FEW_HOLDERS_AFTER_MS {
            self.few_holders.extend(claimants);
        }
        if !self.few_holders.is_empty() {
            self.few_holders_since.get_or_insert(now);
        }
        // It has asked in vain so far, and would go on waiting for answers that were lost.
        has_come_in_reach && self.is_fetch_due(now) || self.few_holders.len() != count
    }

    pub fn is_fetch_due(&self, now: Millis) -> bool {
        age(self.unsettled_since, now) > FETCH_AFTER_MS
    }

    pub fn behind_ms(&self, now: Millis) -> Millis {
        age(self.behind_since, now)
    }

    /// If there are any, only they are asked.
    pub fn few_holders(&self) -> &BTreeSet<WitnessId> {
        &self.few_holders
    }
}

fn age(since: Option<Millis>, now: Millis) -> Millis {
    since.map_or(0, |since| now.saturating_sub(since))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// When the fetch starts afresh, while peer 1 claims the tick.
    fn restarts(lag: &mut Lag, span: Range<Millis>, in_reach: fn(Millis) -> bool) -> Vec<Millis> {
        span.step_by(50).filter(|&now| lag.poll_restart(in_reach(now), [1], now)).collect()
    }

    #[test]
    fn claims_that_come_and_go_put_off_neither_the_fetch_nor_the_download() {
        let mut lag = Lag::default();
        let flaps = |now| now >= 2_000 && now % 100 == 0;
        assert_eq!(restarts(&mut lag, 0..12_000, flaps), [1_050, 2_000]);
        assert!(lag.few_holders().is_empty());
        assert_eq!(lag.behind_ms(12_000), 10_000);
        lag.handle_base_moved();
        assert_eq!(lag.behind_ms(12_000), 0);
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
