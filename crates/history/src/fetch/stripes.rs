//! Whom to ask for the pieces of a tick that does not exist yet.
//!
//! To ask for pieces by their hashes costs a round trip after the outline. So a follower asks ahead for
//! **stripes**: of `n`, stripe `i` is pieces `i`, `i + n` and so on, of whatever the source will execute.
//! The outline then shows which of them are right.

use hollowmere_protocol::WitnessId;
use std::collections::BTreeMap;
use std::time::Duration;

/// A link at rest sends so many in one round trip of 200 ms.
const PIECES_USUAL: usize = 3;
/// Those of two ticks are half of the requests that a source lets one network have in progress.
const STRIPES_MAX: usize = 8;
/// What a stripe is taken to cost its source's others.
const STRIPE_TIME: Duration = Duration::from_millis(100);
/// The delay that a missing or false stripe counts as. It fades in about an hour.
const FAILURE: Duration = Duration::from_secs(10);
const FADING_TICKS: u32 = 1_024;

#[derive(Default)]
pub(super) struct Stripes {
    /// In the newest outline.
    pub piece_count: usize,
    /// How long after its outline each source's last stripe came.
    delays: BTreeMap<WitnessId, Duration>,
}

impl Stripes {
    /// A source for each stripe of the next tick. Among equals, the earlier in `sources` is chosen.
    pub fn choose(&mut self, sources: impl Iterator<Item = WitnessId> + Clone) -> Vec<WitnessId> {
        self.delays.values_mut().for_each(|delay| *delay -= *delay / FADING_TICKS);
        let best = self.delays.values().min().copied().unwrap_or_default().min(FAILURE / 10);
        let mut chosen = Vec::new();
        for _ in 0..self.piece_count.div_ceil(PIECES_USUAL).min(STRIPES_MAX) {
            let cost = |source: &WitnessId| {
                // An untried source comes before the best one's second stripe.
                let delay =
                    self.delays.get(source).copied().unwrap_or((3 * best + STRIPE_TIME) / 2);
                (delay + STRIPE_TIME)
                    * (1 + chosen.iter().filter(|&it| it == source).count() as u32)
            };
            chosen.extend(sources.clone().min_by_key(cost));
        }
        chosen
    }

    /// Takes each stripe's source and delay, which is `None` if it failed.
    pub fn judge(&mut self, stripes: impl Iterator<Item = (WitnessId, Option<Duration>)>) {
        let mut stripes = Vec::from_iter(stripes.map(|(of, delay)| (of, delay.unwrap_or(FAILURE))));
        // A source's worst comes last, and stays.
        stripes.sort_unstable();
        self.delays.extend(stripes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_that_withholds_its_stripes_holds_up_under_one_tick_in_a_hundred() {
        let mut stripes = Stripes { piece_count: 23, ..Stripes::default() };
        let is_held_up = |tick: &u64| {
            let chosen = stripes.choose(0..64);
            let delay = |source| Duration::from_millis((tick * 37 + u64::from(source) * 101) % 250);
            stripes.judge(chosen.iter().map(|&it| (it, (it % 3 != 1).then(|| delay(it)))));
            assert_eq!(chosen.len(), 8);
            chosen.iter().any(|source| source % 3 == 1)
        };
        let count = (0..20_000).filter(is_held_up).count();
        assert!((1..200).contains(&count), "{count}");
    }
}
