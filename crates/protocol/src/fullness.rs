//! A proof that the world was full: more witnesses than can be cheats have signed that a tick's final cut was.
//!
//! One door's `busy` proves nothing. A cut is *full* if over half of its lanes demand more than their shares, and all
//! honest witnesses see the same cut. So a third of cheats can neither forge this proof nor withhold it.

use crate::{
    Committee, Founding, Signers, Tick, WitnessId, encode,
    keys::{BlsSignature, Namespace, WitnessKey},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Fullness {
    /// The last that the cut closed.
    pub tick: Tick,
    pub signers: Signers,
    pub signature: BlsSignature,
}

/// One witness's part of a [`Fullness`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct FullnessShare {
    pub tick: Tick,
    signature: BlsSignature,
}

fn namespace(founding: &Founding) -> Namespace {
    Namespace::new("hollowmere/fullness", &founding.id())
}

impl FullnessShare {
    pub fn sign(founding: &Founding, key: &WitnessKey, tick: Tick) -> Self {
        Self { tick, signature: key.sign_bls(&namespace(founding), &encode(&tick)) }
    }

    pub fn is_from(&self, witness: WitnessId, founding: &Founding, committee: &Committee) -> bool {
        committee.verify_bls_of(witness, &namespace(founding), &encode(&self.tick), &self.signature)
    }
}

impl Fullness {
    /// Adds shares of one tick without checking them. `None` if one is no point of the curve.
    pub fn sum(committee: &Committee, shares: &[(WitnessId, FullnessShare)]) -> Option<Self> {
        Some(Self {
            tick: shares.first()?.1.tick,
            signers: Signers::new(committee, shares.iter().map(|(witness, _)| *witness)),
            signature: BlsSignature::sum(shares.iter().map(|(_, share)| &share.signature))?,
        })
    }

    pub fn holds(&self, founding: &Founding) -> bool {
        let (committee, message) = (founding.committees.at(self.tick), encode(&self.tick));
        self.signers.count() > committee.faults_max()
            && committee.verify_bls_sum(
                &self.signers,
                &namespace(founding),
                &message,
                &self.signature,
            )
    }
}
