//! How a follower learns how far the world is, without trusting a source or its own clock.
//!
//! The follower sends a source a challenge that nobody could guess. The source hashes all the
//! challenges that wait into one root. If it is a follower too, that root is its own next challenge.
//! A witness puts the root into a probe, and its peers sign it with their answers. A quorum's
//! signatures and the path to the root are a [`Proof`], which cannot be older than the challenge.

use crate::Lease;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_host::time::Now;
#[cfg(test)]
pub use hollowmere_protocol::present::PATH_MAX;
pub use hollowmere_protocol::present::SignedAnswer;
use hollowmere_protocol::{
    Committee, Epoch, Founding, Hash, WitnessId,
    present::{pair, verify_answers},
};
use std::{sync::Arc, time::Duration};

/// Enough for two nodes that are flooded with challenges.
const PATH_USUAL: usize = 32;

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Proof {
    /// From the challenge up to the root that was signed.
    pub path: Vec<Hash>,
    pub epoch: Epoch,
    /// Of exactly a quorum, in the order of their seats.
    pub answers: Vec<(WitnessId, SignedAnswer)>,
}

/// A proof that was checked against this node's own challenge.
pub struct Proven {
    pub(crate) challenge: Hash,
    pub(crate) proof: Proof,
    pub(crate) committee: Arc<Committee>,
    /// Holds only if the tick after it is one of that committee's, which a node knows once it has it.
    pub(crate) lease: Lease,
}

impl Proven {
    pub(crate) fn is_by_those_in_office(&self) -> bool {
        self.committee.has_tick(self.lease.tick.saturating_add(1))
    }
}

impl Proof {
    /// A proof takes two round trips. A late one earns no lease, but shows that a follower has caught up.
    pub const WAIT_MAX: Duration = Duration::from_secs(4);

    /// How long a follower waits for a better one. It relays the first that it takes, and a source
    /// could pad a path until it is too long for the followers further down.
    pub fn handicap(&self) -> Duration {
        Duration::from_millis(3) * self.path.len().saturating_sub(PATH_USUAL) as u32
    }

    /// `asked_at` is from before the challenge left.
    pub fn check(self, founding: &Founding, challenge: Hash, asked_at: Now) -> Option<Proven> {
        let committee = founding.committees.of(self.epoch)?.clone();
        let tick = verify_answers(&committee, challenge, &self.path, &self.answers)?;
        Some(Proven { challenge, proof: self, committee, lease: Lease::new(tick, asked_at) })
    }
}

/// The root of one or more challenges, and the path of each.
pub fn tree(mut level: Vec<Hash>) -> (Hash, Vec<Vec<Hash>>) {
    let (mut paths, mut height) = (vec![Vec::new(); level.len()], 0);
    while level.len() > 1 {
        for (leaf, path) in paths.iter_mut().enumerate() {
            path.extend(level.get((leaf >> height) ^ 1));
        }
        level = level.chunks(2).filter_map(|two| two.iter().copied().reduce(pair)).collect();
        height += 1;
    }
    (level[0], paths)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use hollowmere_protocol::Tick;
    use hollowmere_testing::TestCommittee;

    /// Each of `signers` is a seat and the key that signs for it.
    pub fn proof(
        of: &TestCommittee,
        signers: &[(WitnessId, usize)],
        root: Hash,
        tick: u64,
    ) -> Proof {
        let founders = of.founding.committees.founders();
        let sign = |key: usize| SignedAnswer::new(founders, &of.keys[key], root, Tick(tick));
        let answers = signers.iter().map(|&(seat, key)| (seat, sign(key))).collect();
        Proof { path: Vec::new(), epoch: Epoch(0), answers }
    }

    /// A genuine proof of `challenge`, by a path of this length.
    pub fn padded(of: &TestCommittee, challenge: Hash, length: usize) -> Proof {
        let path = vec![Hash::EMPTY; length];
        Proof { path: path.clone(), ..proof(of, QUORUM, path.into_iter().fold(challenge, pair), 5) }
    }

    pub const QUORUM: &[(WitnessId, usize)] = &[(0, 0), (1, 1), (3, 3)];

    fn tick_proven(of: &TestCommittee, proof: Proof, challenge: Hash) -> Option<Tick> {
        let now = Now::on_one_clock(of.founding.boundary_ms(Tick(5)));
        proof.check(&of.founding, challenge, now).map(|it| it.lease.tick)
    }

    #[test]
    fn every_challenge_of_a_round_is_proved_also_down_a_chain() {
        let of = TestCommittee::of(4);
        for count in 1..10 {
            let challenges = Vec::from_iter((0..count).map(|byte| Hash([byte; 32])));
            let (relayed, paths) = tree(challenges.clone());
            let (root, upper) = tree(vec![Hash([99; 32]), relayed]);
            for (challenge, path) in challenges.into_iter().zip(paths) {
                let path = [path, upper[1].clone()].concat();
                let proof = Proof { path, ..proof(&of, QUORUM, root, 5) };
                assert_eq!(tick_proven(&of, proof, challenge), Some(Tick(5)));
            }
        }
    }

    /// By the follower's clock it is tick 5, and the cheat has a genuine proof from that time.
    #[test]
    fn a_cheating_source_and_a_slow_clock_keep_no_follower_at_an_old_tick() {
        let (of, old, new) = (TestCommittee::of(4), Hash([1; 32]), Hash([2; 32]));
        let mut lowered = proof(&of, QUORUM, new, 900);
        lowered.answers.iter_mut().for_each(|(_, answer)| answer.signed = Tick(5));
        let replayed = proof(&of, QUORUM, old, 5);
        let with_a_path = Proof { path: vec![old], ..replayed.clone() };
        let [one, two] = [1, 2].map(|count| proof(&of, &QUORUM[..count], new, 5));
        for lie in [one, two, lowered, replayed, with_a_path] {
            assert_eq!(tick_proven(&of, lie, new), None, "one cheat gave it a lease");
        }
        let mut mixed = proof(&of, QUORUM, new, 900);
        mixed.answers[0] = proof(&of, QUORUM, new, 5).answers[0];
        assert_eq!(tick_proven(&of, mixed, new), Some(Tick(900)));
    }

    /// It makes no difference at how many URLs a witness answers.
    #[test]
    fn one_key_counts_once_towards_a_followers_lease() {
        let (of, challenge) = (TestCommittee::of(4), Hash([1; 32]));
        for signers in
            [[(0, 0), (3, 3), (3, 3)], [(0, 0), (2, 3), (3, 3)], [(0, 0), (3, 3), (4, 3)]]
        {
            assert_eq!(tick_proven(&of, proof(&of, &signers, challenge, 5), challenge), None);
        }
    }
}
