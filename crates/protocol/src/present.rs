//! A proof of the present: a quorum's word, given after a challenge was drawn, of how far the world has come.
//!
//! A certificate shows only that a tick was the newest once. Here each of a quorum signs the newest tick that it has
//! attested, together with a hash that covers the challenge. That quorum shares an honest witness with the signers of
//! any certificate, so no tick beyond all of those answers was certified when the challenge was drawn.

use crate::{
    Committee, Domain, Epoch, Founding, Hash, Tick, WitnessId, decode, encode,
    keys::{Signature, WitnessKey},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use std::{cmp::Reverse, ops::RangeInclusive};

const PAIR: Domain = Domain::named("hollowmere/probe/pair");
const PURPOSE: &str = "hollowmere/probe";
/// Far more than any chain of followers needs.
pub const PATH_MAX: usize = 256;

/// "Since this root was made, I have signed nothing beyond this tick."
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct SignedAnswer {
    pub signed: Tick,
    signature: Signature,
}

impl SignedAnswer {
    pub fn new(committee: &Committee, key: &WitnessKey, root: Hash, signed: Tick) -> Self {
        let signature = key.ed25519().sign(&committee.namespace(PURPOSE), &encode(&(root, signed)));
        Self { signed, signature }
    }

    pub fn is_from(&self, witness: WitnessId, committee: &Committee, root: Hash) -> bool {
        let (namespace, message) = (committee.namespace(PURPOSE), encode(&(root, self.signed)));
        let card = committee.cards().get(usize::from(witness));
        card.is_some_and(|card| card.ed25519.verify(&namespace, &message, &self.signature))
    }
}

/// One step of the path from a challenge to the root that is signed.
pub fn pair(a: Hash, b: Hash) -> Hash {
    PAIR.hash_encoded(&(a.min(b), a.max(b)))
}

/// The tick beyond which `committee` had certified none when the challenge was drawn.
pub fn verify_answers(
    committee: &Committee,
    challenge: Hash,
    path: &[Hash],
    answers: &[(WitnessId, SignedAnswer)],
) -> Option<Tick> {
    if path.len() > PATH_MAX
        || answers.len() != committee.quorum()
        || !answers.is_sorted_by(|a, b| a.0 < b.0)
    {
        return None;
    }
    let root = path.iter().fold(challenge, |hash, &sibling| pair(hash, sibling));
    answers.iter().try_fold(committee.first_tick().saturating_sub(1), |tick, (witness, answer)| {
        answer.is_from(*witness, committee, root).then(|| tick.max(answer.signed))
    })
}

/// The same for a whole proof, as a gateway sends it. A committee that has handed over proves nothing.
pub fn verify(founding: &Founding, challenge: Hash, proof: &[u8]) -> Option<Tick> {
    Some(*verify_bounds(founding, challenge, proof)?.end())
}

/// The same, from the newest tick that more witnesses name than can be cheats. The world has come that far.
pub fn verify_bounds(
    founding: &Founding,
    challenge: Hash,
    proof: &[u8],
) -> Option<RangeInclusive<Tick>> {
    let (path, epoch, mut answers): (Vec<Hash>, Epoch, Vec<_>) = decode(proof).ok()?;
    let committee = founding.committees.of(epoch)?;
    let newest = verify_answers(committee, challenge, &path, &answers)?;
    answers.sort_by_key(|(_, answer)| Reverse(answer.signed));
    let (_, reached) = answers.get(committee.faults_max())?;
    (newest < committee.last_tick()).then_some(reached.signed..=newest)
}
