//! Where a tick's chance comes from: its leader's BLS signature of the tick's number.
//!
//! Only the leader can make that signature, so nobody else knows it until the tick's actions are
//! fixed. Only one signature is valid, and it covers nothing that the leader chooses, so the leader
//! cannot try for a better one.

use crate::{
    Committee, Tick, WitnessId,
    keys::{BlsSignature, Namespace, WitnessKey},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Seed {
    pub leader: WitnessId,
    pub signature: BlsSignature,
}

impl Seed {
    pub fn sign(committee: &Committee, leader: WitnessId, key: &WitnessKey, tick: Tick) -> Self {
        Self { leader, signature: key.sign_bls(&namespace(committee), &tick.0.to_le_bytes()) }
    }

    /// Whether the witness that it names signed this tick. One call takes about a millisecond.
    ///
    /// Two seeds must not be checked as a sum: a leader could add any point to one and take it from the other.
    pub fn is_of(&self, committee: &Committee, tick: Tick) -> bool {
        let message = tick.0.to_le_bytes();
        committee.verify_bls_of(self.leader, &namespace(committee), &message, &self.signature)
    }
}

fn namespace(committee: &Committee) -> Namespace {
    committee.namespace("hollowmere/seed")
}
