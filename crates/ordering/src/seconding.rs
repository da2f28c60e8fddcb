//! What an unsure witness may sign: only what more than a third of its peers, all sure, have signed.
//!
//! Any quorum for something that contradicts it would need one of those peers, and they have forgotten
//! nothing. A peer may restart and be unsure itself, so no *peer* is ever remembered as sure. Only what
//! came inside an answer to this start's nonce backs anything.

use hollowmere_protocol::WitnessId;
use std::collections::BTreeSet;

/// Of each peer, the newest so many count. That covers all open views, and all uncertified ticks.
const KEPT: usize = 256;

/// `T` is a vote or an attestation without its signer, ordered from old to new.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Backers<T> {
    needed: usize,
    backed_by: Vec<BTreeSet<T>>,
}

impl<T: Ord> Backers<T> {
    pub fn new(witness_count: usize, needed: usize) -> Self {
        Self { needed, backed_by: (0..witness_count).map(|_| BTreeSet::new()).collect() }
    }

    /// The caller has checked that the answer repeats this start's nonce.
    pub fn handle_answer(&mut self, from: WitnessId, signed: impl IntoIterator<Item = T>) {
        let backed = &mut self.backed_by[usize::from(from)];
        backed.extend(signed.into_iter().take(KEPT));
        while backed.len() > KEPT {
            backed.pop_first();
        }
    }

    pub fn is_backed(&self, subject: &T) -> bool {
        self.backed_by.iter().filter(|backed| backed.contains(subject)).count() >= self.needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_counts_once_and_its_flood_pushes_out_only_its_own_backing() {
        let mut backers = Backers::new(4, 2);
        backers.handle_answer(0, [5, 5]);
        backers.handle_answer(0, [5]);
        assert!(!backers.is_backed(&5));
        backers.handle_answer(1, [5]);
        for first in [0, 1_000] {
            backers.handle_answer(2, first..);
        }
        assert!(backers.is_backed(&5));
        assert_eq!(backers.backed_by[2].len(), KEPT);
    }
}
