//! How a witness votes in the world's state, for an [amendment](crate::amendment) or a
//! [successor](crate::succession).

use crate::{
    Records, RecordsMut,
    cold_keys::Custody,
    pledges::{self, Statements},
    records::{TAG, tagged, untagged},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{
    Action, Committee, EntityId, Founding, Tick, WitnessId, keys::PublicKey,
};

/// More sequence numbers than an honest seat uses in a tick, or in the life of one cold key.
pub(crate) const SEQUENCES_PER_TICK: u64 = 1 << 16;

/// The key that casts this seat's ballots.
pub fn voters_key(
    records: &impl Records,
    committee: &Committee,
    seat: WitnessId,
) -> Option<PublicKey> {
    let card = committee.cards().get(usize::from(seat))?;
    Some(Custody::of(records, seat).cold_key().unwrap_or(card.ed25519))
}

/// Whether `action` is a seat's ballot in `tick`, under the ids from `first_id` on, whatever its verb.
pub(crate) fn is_cast(
    action: &Action,
    first_id: EntityId,
    records: &impl Records,
    tick: Tick,
    founding: &Founding,
) -> bool {
    let seat = action.citizen.checked_sub(first_id).and_then(|seat| seat.try_into().ok());
    let key = seat.and_then(|seat| voters_key(records, founding.committees.at(tick), seat));
    key == Some(action.key)
        && action.life().contains(&tick)
        && records.read(action.citizen).as_deref().and_then(last_sequence) < Some(action.sequence)
}

/// The sequence number of the last ballot in a voter's record.
pub fn last_sequence(record: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*record.strip_prefix(&[TAG])?.first_chunk()?))
}

/// The sequence number for a vote under `id`, whose `record` is that of the certified tick `now`.
///
/// The numbers follow the ticks. So a ballot that is made later has the higher one, whichever is cast first.
/// They also stay clear of the numbers of the witness's pledges and adoptions, which count up from 0 under
/// the same ids and key: an action whose number another has used can be proved displaced.
pub fn next_sequence(id: EntityId, record: Option<&[u8]>, now: Tick, founding: &Founding) -> u64 {
    let (last, least) = match pledges::seat_of(id) {
        Some(seat) => (Some(Statements::of(record, seat, now.next(), founding).last_vote), now.0),
        None => (record.and_then(last_sequence), now.0.saturating_mul(SEQUENCES_PER_TICK)),
    };
    last.map_or(0, |last| last.saturating_add(1)).max(least)
}

/// What witnesses can vote for.
pub trait Choice: BorshSerialize + BorshDeserializeBounded {
    /// The citizen id under which seat 0 votes. The other seats follow.
    const FIRST_ID: EntityId;
}

/// A voter's record. Its newest ballot is the only one that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Ballot<C> {
    pub sequence: u64,
    pub choice: C,
}

impl<C: Choice> Ballot<C> {
    pub fn from_record(record: Option<&[u8]>) -> Option<Self> {
        untagged(record?)
    }

    /// The ballot that `action` casts in `tick`, if any.
    pub fn cast_by(
        action: &Action,
        records: &impl Records,
        tick: Tick,
        founding: &Founding,
    ) -> Option<Self> {
        let is_cast = is_cast(action, C::FIRST_ID, records, tick, founding);
        is_cast.then_some(Self { sequence: action.sequence, choice: untagged(&action.verb)? })
    }
}

/// Records the ballots that these actions cast, and gives each action's outcome.
pub(crate) fn count_ballots<C: Choice>(
    records: &mut impl RecordsMut,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Vec<Option<Vec<u8>>> {
    let outcomes = actions.iter().map(|action| {
        let ballot = Ballot::<C>::cast_by(action, records, tick, founding)?;
        records.write(action.citizen, tagged(&ballot));
        Some(vec![TAG])
    });
    outcomes.collect()
}
