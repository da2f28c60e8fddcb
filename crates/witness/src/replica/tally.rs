//! Adds witnesses' shares up to a [proof that the world is full](Fullness).
//!
//! Shares are sent once, and are neither logged nor repeated: the next full cut brings new ones.

use hollowmere_protocol::{Committee, Founding, Fullness, FullnessShare, Tick, WitnessId};
use std::{collections::BTreeMap, sync::Arc};

type Shares = Vec<(WitnessId, FullnessShare)>;

#[derive(Default)]
pub struct Tally {
    /// Each witness's last two, since some are a cut ahead of others.
    shares: BTreeMap<WitnessId, [FullnessShare; 2]>,
    has_news: bool,
    is_adding: bool,
    proved: Tick,
}

/// Takes 2 ms, and 1 ms more for each share if one is false.
pub struct Addition {
    committee: Arc<Committee>,
    shares: Shares,
}

pub struct Added {
    pub proof: Option<Fullness>,
    pub false_signers: Vec<WitnessId>,
}

impl Tally {
    pub fn handle_share(&mut self, from: WitnessId, share: FullnessShare) {
        if share.tick > self.proved {
            let last = self.shares.get(&from).map_or(share, |[_, last]| *last);
            self.shares.insert(from, [last, share]);
            self.has_news = true;
        }
    }

    /// For the newest tick that an honest witness has signed, as far as shares can be believed unchecked.
    pub fn poll_addition(&mut self, committee: &Arc<Committee>) -> Option<Addition> {
        if self.is_adding || !std::mem::take(&mut self.has_news) {
            return None;
        }
        let mut by_tick = BTreeMap::<Tick, BTreeMap<_, _>>::new();
        for (&witness, shares) in &self.shares {
            for share in shares.iter().filter(|share| share.tick > self.proved) {
                by_tick.entry(share.tick).or_default().insert(witness, *share);
            }
        }
        let shares = by_tick.into_values().rfind(|it| it.len() > committee.faults_max())?;
        self.is_adding = true;
        Some(Addition { committee: committee.clone(), shares: Vec::from_iter(shares) })
    }

    pub fn handle_added(&mut self, added: &Added) {
        self.is_adding = false;
        // False shares for a later tick may have hidden enough true ones.
        self.has_news |= !added.false_signers.is_empty();
        self.shares.retain(|witness, _| !added.false_signers.contains(witness));
        self.proved = added.proof.as_ref().map_or(self.proved, |proof| proof.tick);
    }
}

impl Addition {
    pub fn run(self, founding: &Founding) -> Added {
        let sum = |shares: &Shares| {
            Fullness::sum(&self.committee, shares).filter(|proof| proof.holds(founding))
        };
        if let proof @ Some(_) = sum(&self.shares) {
            return Added { proof, false_signers: Vec::new() };
        }
        let (valid, spoiled): (Shares, Shares) =
            self.shares.iter().partition(|(from, it)| it.is_from(*from, founding, &self.committee));
        Added { proof: sum(&valid), false_signers: spoiled.into_iter().map(|it| it.0).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    /// Each share is a seat, the key that signs for it, and a tick. Gives the ticks that are proved, and the cheats.
    fn add(shares: &[(WitnessId, usize, u64)]) -> (Vec<u64>, Vec<WitnessId>) {
        let TestCommittee { founding, keys, .. } = TestCommittee::of(7);
        let (mut tally, mut proved, mut cheats) = (Tally::default(), Vec::new(), Vec::new());
        for &(seat, key, tick) in shares {
            tally.handle_share(seat, FullnessShare::sign(&founding, &keys[key], Tick(tick)));
            if let Some(addition) = tally.poll_addition(founding.committees.founders()) {
                let added = addition.run(&founding);
                tally.handle_added(&added);
                proved.extend(added.proof.map(|proof| proof.tick.0));
                cheats.extend(added.false_signers);
            }
        }
        (proved, cheats)
    }

    #[test]
    fn a_third_proves_nothing_however_often_it_signs() {
        assert_eq!(add(&[(0, 0, 5), (1, 1, 5), (0, 0, 5), (1, 1, 5), (2, 2, 6)]), (vec![], vec![]));
    }

    #[test]
    fn one_more_proves_a_tick_once_though_some_are_a_cut_ahead() {
        let shares = [(0, 0, 5), (0, 0, 6), (1, 1, 5), (2, 2, 5), (3, 3, 5), (1, 1, 6), (2, 2, 6)];
        assert_eq!(add(&shares), (vec![5, 6], vec![]));
    }

    #[test]
    fn false_shares_and_far_ticks_keep_no_proof_back() {
        let shares = [(0, 6, 5), (1, 1, u64::MAX), (2, 2, 5), (3, 3, 5), (4, 4, 5)];
        assert_eq!(add(&shares), (vec![5], vec![0]));
    }
}
