//! How the committee changes. A chain of hand-overs leads from the founding record to every committee.

use crate::{
    Card, Certificate, ENTITY_DEPTH, EntityId, EntityProof, Epoch, Founding, Tick, WitnessId,
    decode, encode,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};

/// The entity whose record is the newest [`CommitteeChange`]. It is vacant until the first.
pub const HANDOVER_ID: EntityId = (1 << (2 * ENTITY_DEPTH)) - 258;

/// Starts the record, as it does all that are not the game's.
const TAG: u8 = 0xff;

/// One card takes one seat, which is a leaver's or a new one.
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

    /// The record of the [`CommitteeChange`] in which this card replaces the seat's holder.
    pub fn record(&self) -> Vec<u8> {
        encode(&(TAG, self))
    }
}

/// How an epoch differs from the one before. Either one seat changes hands, or the world changes its size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitteeChange {
    pub epoch: Epoch,
    pub first_tick: Tick,
    /// The cap on the work of the epoch's first cut.
    pub tick_work: u32,
    pub kind: ChangeKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "there is one for each epoch")]
pub enum ChangeKind {
    Replace(WitnessId, Arrival),
    Resize(Resize),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Resize {
    /// They take new seats after the last, in this order.
    Add(Vec<Arrival>),
    /// These seats, rising. The holders of the highest other seats [move](CommitteeChange::seat_after) into the gaps.
    Remove(Vec<WitnessId>),
    /// So many [slots](crate::Slots) for citizens have now been added in all.
    Slots(u32),
}

/// A newcomer, and where it lives.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Arrival {
    pub card: Card,
    pub address: String,
    pub url: String,
}

/// Stands in a record of a [`Resize`] where that of a replacement has its seat.
const NO_SEAT: WitnessId = WitnessId::MAX;

impl CommitteeChange {
    pub fn record(&self) -> Vec<u8> {
        match &self.kind {
            ChangeKind::Replace(seat, arrival) => self.seating(*seat, arrival).record(),
            ChangeKind::Resize(resize) => {
                encode(&(TAG, self.epoch, self.first_tick, NO_SEAT, self.tick_work, resize))
            }
        }
    }

    /// `record` is that of [`HANDOVER_ID`].
    pub fn of_record(record: &[u8]) -> Option<Self> {
        let body = record.strip_prefix(&[TAG])?;
        let (head, rest) = body.split_at_checked(2 * size_of::<u64>() + size_of::<WitnessId>())?;
        let (epoch, first_tick, seat) = decode(head).ok()?;
        let (tick_work, kind) = if seat == NO_SEAT {
            let (tick_work, resize) = decode(rest).ok()?;
            (tick_work, ChangeKind::Resize(resize))
        } else {
            let (card, tick_work, address, url) = decode(rest).ok()?;
            (tick_work, ChangeKind::Replace(seat, Arrival { card, address, url }))
        };
        Some(Self { epoch, first_tick, tick_work, kind })
    }

    /// Whom it seats, if the committee before has `size` seats.
    pub fn newcomers(&self, size: usize) -> Vec<SeatChange> {
        match &self.kind {
            ChangeKind::Replace(seat, arrival) => vec![self.seating(*seat, arrival)],
            ChangeKind::Resize(Resize::Add(arrivals)) => (size..)
                .zip(arrivals)
                .map(|(seat, it)| self.seating(seat as WitnessId, it))
                .collect(),
            ChangeKind::Resize(_) => Vec::new(),
        }
    }

    fn seating(&self, seat: WitnessId, arrival: &Arrival) -> SeatChange {
        let Self { epoch, first_tick, tick_work, .. } = *self;
        let Arrival { card, address, url } = arrival.clone();
        SeatChange { epoch, first_tick, seat, card, tick_work, address, url }
    }

    /// Where the key sits afterwards that had this one of `size` seats. `None` for a leaver. Seats are
    /// numbered without gaps, and as few as possible change their numbers.
    pub fn seat_after(&self, seat: WitnessId, size: usize) -> Option<WitnessId> {
        match &self.kind {
            ChangeKind::Replace(replaced, _) => (seat != *replaced).then_some(seat),
            ChangeKind::Resize(Resize::Remove(removed)) if removed.contains(&seat) => None,
            ChangeKind::Resize(Resize::Remove(removed)) => {
                let end = size.checked_sub(removed.len())? as WitnessId;
                let movers_before = (end..seat).filter(|it| !removed.contains(it)).count();
                if seat < end { Some(seat) } else { removed.get(movers_before).copied() }
            }
            ChangeKind::Resize(_) => Some(seat),
        }
    }
}

/// Proof that a committee named the next one. Any of its certificates will do whose state holds
/// the [`CommitteeChange`], so two hand-overs are the same if their records are.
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
        let change = CommitteeChange::of_record(&handover.entity.record);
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
