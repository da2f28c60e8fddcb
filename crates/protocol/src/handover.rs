//! How a seat changes hands. A chain of hand-overs leads from the founding record to every committee.

use crate::{
    Card, Certificate, ENTITY_DEPTH, EntityId, EntityProof, Epoch, Founding, Tick, WitnessId,
    decode, encode,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};

/// The entity whose record is the newest [`SeatChange`]. It is vacant until the first.
pub const HANDOVER_ID: EntityId = (1 << (2 * ENTITY_DEPTH)) - 258;

/// Starts the record, as it does all that are not the game's.
const TAG: u8 = 0xff;

/// What an epoch's committee has that the one before did not.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct SeatChange {
    pub epoch: Epoch,
    pub first_tick: Tick,
    pub seat: WitnessId,
    pub card: Card,
    /// The cap on the work of the epoch's first cut, which has no earlier demands to go by.
    pub tick_work: u32,
    /// Where other witnesses reach the newcomer, as `host:port`, unless they are told otherwise.
    pub address: String,
    /// Where players reach it. Empty if it serves none.
    pub url: String,
}

impl SeatChange {
    /// The first tick comes this long after the tick that writes the record. That is more than any
    /// witness orders ahead of its certified state, so all who come near the first tick know of it.
    pub const NOTICE_TICKS: u64 = 200;

    pub fn record(&self) -> Vec<u8> {
        encode(&(TAG, self))
    }

    /// `record` is that of [`HANDOVER_ID`].
    pub fn of_record(record: &[u8]) -> Option<Self> {
        decode(record.strip_prefix(&[TAG])?).ok()
    }
}

/// Proof that a committee named the next one. Any of its certificates will do whose state holds
/// the [`SeatChange`], so two hand-overs are the same if their records are.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Handover {
    pub certificate: Certificate,
    /// Of [`HANDOVER_ID`].
    pub entity: EntityProof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandoverError {
    #[error("the hand-over to epoch {0} needs earlier ones, which are not known")]
    Gap(Epoch),
    #[error("a hand-over is not what the committee before it certified")]
    Invalid,
    #[error(
        "two different hand-overs to epoch {0} are certified: the world has forked, or the keys \
         of an old committee have leaked"
    )]
    TwoChains(Epoch),
}

impl Founding {
    /// Adds the committee that a hand-over names, and returns whether that is news. No committee
    /// is ever taken back.
    pub fn learn(&self, handover: Handover) -> Result<bool, HandoverError> {
        let change = SeatChange::of_record(&handover.entity.record);
        let change = change.ok_or(HandoverError::Invalid)?;
        let known = self.committees.of(change.epoch);
        if known.is_some_and(|known| known.change() == Some(&change)) {
            return Ok(false);
        }
        let (header, epoch) = (&handover.certificate.header, change.epoch);
        let before = self.committees.of(header.epoch).ok_or(HandoverError::Gap(epoch))?;
        let is_certified = epoch == before.epoch().next()
            && (before.first_tick()..change.first_tick).contains(&header.tick)
            && handover.entity.verify(HANDOVER_ID, header).is_ok()
            && handover.certificate.check_signers(self, before).is_ok();
        if !is_certified {
            return Err(HandoverError::Invalid);
        }
        before.extend(change, handover)
    }
}
