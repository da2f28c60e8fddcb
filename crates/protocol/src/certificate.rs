//! A witness attests to a state hash; a quorum's attestations add up to a certificate.

use crate::{
    Committee, Epoch, Founding, Hash, Header, Tick, WitnessId,
    encoding::encode,
    keys::{BlsSignature, WitnessKey},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::ops::Deref;

/// Two valid ones from one witness, for one tick and different hashes, prove that it cheated.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
pub struct Attestation {
    pub tick: Tick,
    pub state_hash: Hash,
    pub signature: BlsSignature,
}

impl Attestation {
    pub fn sign(founding: &Founding, key: &WitnessKey, tick: Tick, state_hash: Hash) -> Self {
        let signature = key.sign_bls(&founding.attestations, &encode(&(tick, state_hash)));
        Self { tick, state_hash, signature }
    }

    pub fn is_from(&self, witness: WitnessId, founding: &Founding) -> bool {
        let message = encode(&(self.tick, self.state_hash));
        let committee = founding.committees.at(self.tick);
        committee.verify_bls_of(witness, &founding.attestations, &message, &self.signature)
    }
}

/// Proof that a witness signed two state hashes for one tick. `hollowmere verify` takes it as JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub witness: WitnessId,
    pub first: Attestation,
    pub second: Attestation,
}

impl Conflict {
    pub fn holds(&self, founding: &Founding) -> bool {
        self.first.tick == self.second.tick
            && self.first.state_hash != self.second.state_hash
            && [self.first, self.second].iter().all(|it| it.is_from(self.witness, founding))
    }
}

/// A set of witnesses: witness `i` is bit `i % 8` of byte `i / 8`.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize,
)]
pub struct Signers(#[serde(with = "hex")] pub Vec<u8>);

impl Signers {
    pub fn new(committee: &Committee, witnesses: impl IntoIterator<Item = WitnessId>) -> Self {
        let mut bitmap = vec![0; committee.size().div_ceil(8)];
        for witness in witnesses {
            bitmap[usize::from(witness / 8)] |= 1 << (witness % 8);
        }
        Self(bitmap)
    }

    pub fn contains(&self, witness: WitnessId) -> bool {
        self.0.get(usize::from(witness / 8)).is_some_and(|byte| byte >> (witness % 8) & 1 == 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = WitnessId> {
        (0..WitnessId::MAX)
            .take(self.0.len().saturating_mul(8))
            .filter(|&witness| self.contains(witness))
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize,
)]
pub struct Certificate {
    pub header: Header,
    pub signers: Signers,
    pub signature: BlsSignature,
}

impl Certificate {
    /// Tick 0 has no signers, since the founding record vouches for it. Only this passes for it.
    pub fn of_founding(founding: &Founding) -> Self {
        let signers = Signers::new(founding.committees.founders(), []);
        Self { header: founding.first_header(), signers, signature: BlsSignature([0; 48]) }
    }

    /// The only way to obtain a [`Certified`], which is all that clients are ever shown.
    pub fn verify(self, founding: &Founding) -> Result<Certified, CertificateError> {
        let tick = self.header.tick;
        if self.header.world != founding.id() {
            return Err(CertificateError::OtherWorld { tick });
        }
        let committee = founding.committees.at(tick);
        if self.header.epoch != committee.epoch() {
            return Err(CertificateError::UnknownEpoch { tick, epoch: self.header.epoch });
        }
        if tick > Tick(0) || self != Self::of_founding(founding) {
            self.check_signers(founding, committee)?;
        }
        Ok(Certified(self))
    }

    /// Whether it names an epoch beyond the known hand-overs. It then fails to verify, but may be true.
    pub fn is_beyond_the_chain(&self, founding: &Founding) -> bool {
        self.header.epoch > founding.committees.newest().epoch()
    }

    /// Whether a quorum of this committee signed it, whichever committee its tick belongs to.
    pub fn check_signers(
        &self,
        founding: &Founding,
        committee: &Committee,
    ) -> Result<(), CertificateError> {
        let (tick, signer_count) = (self.header.tick, self.signers.count());
        if signer_count < committee.quorum() {
            return Err(CertificateError::TooFewSigners { tick, signer_count });
        }
        let (namespace, message) = (&founding.attestations, (tick, self.header.state_hash()));
        if tick == Tick(0)
            || !committee.verify_bls_sum(
                &self.signers,
                namespace,
                &encode(&message),
                &self.signature,
            )
        {
            return Err(CertificateError::Forged { tick });
        }
        Ok(())
    }
}

/// A certificate that was checked against the committee of its tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified(Certificate);

impl Certified {
    pub fn of_founding(founding: &Founding) -> Self {
        Self(Certificate::of_founding(founding))
    }

    pub fn tick(&self) -> Tick {
        self.0.header.tick
    }

    pub fn certificate(&self) -> &Certificate {
        &self.0
    }
}

impl Deref for Certified {
    type Target = Certificate;

    fn deref(&self) -> &Certificate {
        &self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the certificate of tick {tick} is for another world")]
    OtherWorld { tick: Tick },
    #[error(
        "the certificate of tick {tick} names epoch {epoch}, which no known hand-over gives that tick"
    )]
    UnknownEpoch { tick: Tick, epoch: Epoch },
    #[error("the certificate of tick {tick} has only {signer_count} signers")]
    TooFewSigners { tick: Tick, signer_count: usize },
    #[error("the certificate of tick {tick} is not signed by the witnesses that it names")]
    Forged { tick: Tick },
}
