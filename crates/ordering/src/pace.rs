//! Every wait and deadline of ordering, as a number of hops, and how long a hop is.
//!
//! `docs/witness-protocol.md` derives each number. Every deadline has room for one resent packet.

use hollowmere_network::time::Instant;
use hollowmere_protocol::{Founding, WitnessId};
use std::time::Duration;

/// Nearer witnesses get no tighter deadlines: TCP resends no sooner, and machines stall as long.
const HOP_MIN: Duration = Duration::from_millis(100);
/// A longer measurement is more likely a pause than a distance.
const HOP_MAX: Duration = Duration::from_secs(2);
/// So many terms may fail in a row before the network is blamed instead of their leaders.
const FAILED_TERMS_MAX: u64 = 8;
/// Each further one makes the hop half as long again, this many times at most.
const BACKOFFS_MAX: u64 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pace {
    hop: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { hop: HOP_MIN }
    }
}

impl Pace {
    /// All witnesses in a term count the same failed terms, so they back off together.
    pub fn after(self, failed_terms: u64) -> Self {
        let backoffs = failed_terms.saturating_sub(FAILED_TERMS_MAX).min(BACKOFFS_MAX);
        Self { hop: (0..backoffs).fold(self.hop, |hop, _| hop * 3 / 2) }
    }

    pub fn hops(self, count: u32) -> Duration {
        self.hop * count
    }

    /// What a lost packet adds, and so how long to wait for an answer before asking again.
    pub fn resend(self) -> Duration {
        self.hop * 14 / 5
    }

    /// From a witness's own backing until it draws: a hop by which others may lag, and one for theirs.
    pub fn draw(self) -> Duration {
        self.hop * 11 / 5
    }

    /// From when a tick is due until its proposal is here.
    pub fn proposal(self) -> Duration {
        self.hops(5)
    }

    /// From when a tick is due until it is notarized, with one fetch on the way.
    pub fn notarization(self) -> Duration {
        self.hops(7)
    }

    /// From when a tick is due until it is final.
    pub fn finalization(self) -> Duration {
        self.hops(9)
    }

    /// What a leader may take on average to make a tick final, with one fetch in every tick.
    pub fn usual(self) -> Duration {
        self.hops(6)
    }

    /// How much a leader's ticks may add up to beyond [`Self::usual`] before voters complain.
    pub fn lateness_max(self) -> Duration {
        self.hops(10)
    }

    /// How long a complaint counts.
    pub fn complaint(self) -> Duration {
        self.hops(12)
    }

    /// From when a quorum holds a batch until the others can be expected to have fetched it.
    pub fn settling(self) -> Duration {
        self.hops(3)
    }

    /// From when a quorum holds a batch until every honest leader has named it.
    pub fn inclusion(self) -> Duration {
        self.hops(16)
    }
}

/// Measures the hop as half the round trip to the nearest quorum, syncs included. Cheats can make
/// that quorum seem further away only while it needs them.
pub struct Distance {
    /// The last two round trips to each peer, and when the newer one ended.
    peers: Vec<Option<([Duration; 2], Instant)>>,
    pub pace: Pace,
}

impl Distance {
    /// An older measurement may be of a peer that has died since.
    const FRESH: Duration = Duration::from_millis(1_800);

    pub fn new(founding: &Founding) -> Self {
        Self { peers: vec![None; founding.witnesses.len()], pace: Pace::default() }
    }

    pub fn handle_round_trip(
        &mut self,
        founding: &Founding,
        peer: WitnessId,
        took: Duration,
        now: Instant,
    ) {
        let samples = &mut self.peers[usize::from(peer)];
        let before = samples.map_or(took, |([newer, _], _)| newer);
        *samples = Some(([took, before], now));
        let fresh = self.peers.iter().flatten().filter(|(_, at)| now < *at + Self::FRESH);
        // The shorter of two, since one lost packet or one stall is no distance.
        let mut round_trips: Vec<_> = fresh.map(|([newer, older], _)| *newer.min(older)).collect();
        round_trips.sort_unstable();
        if let Some(&round_trip) = round_trips.get(founding.quorum() - 2) {
            self.pace = Pace { hop: (round_trip / 2).clamp(HOP_MIN, HOP_MAX) };
        }
    }

    pub fn is_far(&self) -> bool {
        self.pace.hop > HOP_MIN * 3 / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::testing::Committee;

    #[test]
    fn the_hop_follows_the_nearest_quorum_but_neither_a_liar_nor_one_stall() {
        let founding = Committee::of(4).founding;
        let mut distance = Distance::new(&founding);
        let mut hop_after = |round_trips_ms: [u64; 3]| {
            for (peer, took_ms) in (1..).zip(round_trips_ms) {
                let took = Duration::from_millis(took_ms);
                distance.handle_round_trip(&founding, peer, took, Instant::default());
            }
            distance.pace.hop.as_millis()
        };
        assert_eq!(hop_after([300, 280, 9_000]), 150);
        assert_eq!(hop_after([1_000, 1_000, 9_000]), 150);
        assert_eq!(hop_after([1_000, 1_000, 9_000]), 500);
        assert_eq!(hop_after([20, 20, 9_000]), 100);
    }

    #[test]
    fn deadlines_grow_only_after_more_failed_terms_than_cheats_are_likely_to_cause() {
        let hops_ms = [0, 8, 9, 10, 99].map(|failed| Pace::default().after(failed).hop.as_millis());
        assert_eq!(hops_ms, [100, 100, 150, 225, 1_708]);
    }
}
