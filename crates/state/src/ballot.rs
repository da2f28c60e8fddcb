//! How a witness votes in the world's state, for an [amendment](crate::amendment) or a
//! [successor](crate::succession).

use crate::Storage;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Action, EntityId, Founding, Tick, decode, encode};

/// Starts every verb, outcome and record under a reserved id, and none of the game's.
pub(crate) const TAG: u8 = 0xff;

pub(crate) fn tagged(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(TAG, value))
}

pub(crate) fn untagged<T: BorshDeserializeBounded>(bytes: &[u8]) -> Option<T> {
    decode(bytes.strip_prefix(&[TAG])?).ok()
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

    /// The ballot that `action` casts in `tick`, if any. `record` is the voter's.
    pub fn cast_by(
        action: &Action,
        record: Option<&[u8]>,
        tick: Tick,
        founding: &Founding,
    ) -> Option<Self> {
        let seat = action.citizen.checked_sub(C::FIRST_ID)?;
        let card = founding.committees.at(tick).cards().get(seat as usize)?;
        let is_cast = card.ed25519 == action.key
            && action.life().contains(&tick)
            && Self::from_record(record).is_none_or(|last| last.sequence < action.sequence);
        is_cast.then_some(Self { sequence: action.sequence, choice: untagged(&action.verb)? })
    }
}

/// Records the ballots that these actions cast, and gives each action's outcome.
pub(crate) fn count_ballots<C: Choice>(
    storage: &mut impl Storage,
    actions: &[Action],
    tick: Tick,
    founding: &Founding,
) -> Vec<Option<Vec<u8>>> {
    let outcomes = actions.iter().map(|action| {
        let ballot = Ballot::<C>::cast_by(action, storage.record(action.citizen), tick, founding)?;
        storage.set_record(action.citizen, tagged(&ballot));
        Some(vec![TAG])
    });
    outcomes.collect()
}
