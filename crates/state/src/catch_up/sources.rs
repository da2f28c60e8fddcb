//! What a download knows of each peer: how much to ask of it at once, and when to leave it alone.

use hollowmere_protocol::{Tick, WitnessId};
use std::{collections::BTreeMap, time::Duration};

/// Requests to one peer at once: 20 MB/s at 200 ms, which is more than one connection carries.
const WINDOW_MAX: usize = 8;
/// Slower answers mean a queue somewhere, which more requests would only lengthen.
const QUEUED: Duration = Duration::from_millis(1500);
const REST_MIN: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(16);

#[derive(Default)]
pub(super) struct Source {
    /// The snapshots that it named in this round, or `None` before it has answered.
    pub ticks: Option<Vec<Tick>>,
    /// It named this round's snapshot, and has since said that it is gone.
    pub dropped_it: bool,
    offer_due_at: Duration,
    /// Requests that it may have beyond the first.
    extra: usize,
    rests_until: Duration,
    last_rest: Duration,
}

impl Source {
    pub fn has_room(&self, in_flight: usize, now: Duration) -> bool {
        in_flight <= self.extra && !self.rests(now)
    }

    pub fn rests(&self, now: Duration) -> bool {
        now < self.rests_until
    }

    pub fn forget_offer(&mut self) {
        (self.ticks, self.offer_due_at) = (None, Duration::ZERO);
    }

    /// Whether to ask which snapshots it holds. A link that is still being dialled loses requests.
    pub fn poll_offer(&mut self, now: Duration) -> bool {
        let is_due = now >= self.offer_due_at;
        if is_due {
            self.offer_due_at = now + REST_MIN;
        }
        is_due
    }

    pub fn handle_overdue(&mut self) {
        self.extra /= 2;
    }

    pub fn handle_useful(&mut self, latency: Duration) {
        self.last_rest /= 2;
        if latency < QUEUED {
            self.extra = (self.extra + 1).min(WINDOW_MAX - 1);
        } else {
            self.extra = self.extra.saturating_sub(1);
        }
    }

    /// A lie, a silence and an empty answer are treated alike. No peer is given up for good: an
    /// honest one can seem to lie, and in the end it may be the only one left.
    pub fn handle_useless(&mut self, now: Duration) {
        if !self.rests(now) {
            self.last_rest = (2 * self.last_rest).clamp(REST_MIN, REST_MAX);
            self.rests_until = now + self.last_rest;
        }
        self.extra = 0;
    }
}

/// The snapshot to download. Nothing that peers name is proven yet, so this goes by numbers: the
/// preferred tick or else the newest that half of them hold, or failing that the most widely held.
pub(super) fn choose<'a>(
    offers: impl Iterator<Item = (WitnessId, &'a [Tick])>,
    at_least: Tick,
    preferred: Option<Tick>,
) -> Option<Tick> {
    let mut holders = BTreeMap::<Tick, Vec<WitnessId>>::new();
    let mut offer_count = 0usize;
    for (peer, ticks) in offers {
        offer_count += usize::from(ticks.iter().any(|&tick| tick >= at_least));
        for &tick in ticks.iter().filter(|&&tick| tick >= at_least) {
            let holders = holders.entry(tick).or_default();
            if holders.last() != Some(&peer) {
                holders.push(peer);
            }
        }
    }
    let rank = |&(&tick, holders): &(&Tick, &Vec<WitnessId>)| {
        (holders.len().min(offer_count.div_ceil(2)), Some(tick) == preferred, tick)
    };
    holders.iter().max_by_key(rank).map(|(&tick, _)| tick)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minority_can_lure_neither_to_an_old_tick_nor_to_an_invented_one() {
        let offers: [&[Tick]; 5] = [&[7, 8, 9], &[7, 8], &[8, 9, 7], &[1, 99, 99, 99], &[1, 99]];
        let choose = |preferred| choose((0..).zip(offers), 0, preferred);
        assert_eq!(choose(None), Some(8));
        assert_eq!(choose(Some(7)), Some(7));
        assert_eq!(choose(Some(1)), Some(8));
    }
}
