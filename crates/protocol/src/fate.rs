//! What became of an action. It follows from its citizen's receipts alone, tick by tick.

use crate::{
    Action, ActionId, Certificate, CertificateError, Founding, Header, IDS_MAX, Receipt,
    ReceiptsProof, Tick, merkle::BadProof,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;

/// Final: no later copy of the action can change it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Fate {
    /// The action has a receipt. The outcome may well be a failure in the game.
    Applied { tick: Tick, outcome: Bytes },
    /// Rejected: another action used its key's sequence number.
    Displaced { tick: Tick, by: ActionId },
    /// Rejected: it had no receipt in any tick up to its expiry.
    Expired { tick: Tick },
}

impl Fate {
    /// Whether this tick settles `action`, given that no earlier tick of its life did.
    /// `receipts` must be all of its citizen's in this tick.
    pub fn in_tick(action: &Action, tick: Tick, receipts: &[Receipt]) -> Option<Self> {
        // A revoked key's numbers are forgotten in time, so an earlier receipt says nothing.
        if !action.life().contains(&tick) {
            return None;
        }
        let number = (action.sequence, action.key);
        let numbered = receipts.iter().filter(|receipt| (receipt.sequence, receipt.key) == number);
        match numbered.min_by_key(|receipt| receipt.action != action.id()) {
            Some(receipt) if receipt.action == action.id() => {
                Some(Self::Applied { tick, outcome: receipt.outcome.clone() })
            }
            // A seat's key numbers each kind of action apart, so under its ids a used number proves nothing.
            Some(receipt) if action.citizen < IDS_MAX => {
                Some(Self::Displaced { tick, by: receipt.action })
            }
            _ => (tick == action.expiry).then_some(Self::Expired { tick }),
        }
    }

    pub fn tick(&self) -> Tick {
        let (Self::Applied { tick, .. } | Self::Displaced { tick, .. } | Self::Expired { tick }) =
            self;
        *tick
    }
}

/// Proves a fate to someone who did not follow the ticks: one tick for a receipt, or every tick of the
/// action's life for an expiry. Headers chain, so the last one's certificate vouches for all.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct FateProof {
    pub certificate: Certificate,
    /// Consecutive, and ending with the certificate's.
    pub ticks: Vec<(Header, ReceiptsProof)>,
}

impl FateProof {
    /// Tick 0 has no inputs, so an action can apply from tick 1 on.
    pub fn first_tick(action: &Action) -> Tick {
        (*action.life().start()).max(Tick(1)).min(action.expiry)
    }

    pub fn verify(&self, action: &Action, founding: &Founding) -> Result<Fate, FateError> {
        let certified = self.certificate.clone().verify(founding)?;
        let mut vouched = certified.header.state_hash();
        for (header, receipts) in self.ticks.iter().rev() {
            if header.state_hash() != vouched {
                return Err(FateError::BrokenChain);
            }
            receipts.verify(action.citizen, header)?;
            vouched = header.previous;
        }
        let fate = self
            .ticks
            .iter()
            .find_map(|(header, proof)| Fate::in_tick(action, header.tick, &proof.receipts))
            .ok_or(FateError::Incomplete)?;
        if matches!(fate, Fate::Expired { .. }) && self.ticks[0].0.tick > Self::first_tick(action) {
            return Err(FateError::Incomplete);
        }
        Ok(fate)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FateError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the headers do not chain up to the certificate")]
    BrokenChain,
    #[error(transparent)]
    Receipts(#[from] BadProof),
    #[error("the ticks shown do not settle the action")]
    Incomplete,
}
