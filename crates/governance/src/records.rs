//! The records under reserved ids, which are all that this crate knows of a state.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{EntityId, decode, encode};
use std::borrow::Cow;

/// Starts every verb, outcome and record under a reserved id, and none of the game's.
pub(crate) const TAG: u8 = 0xff;

/// Encodes a verb or a record for a reserved id.
pub fn tagged(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(TAG, value))
}

pub fn untagged<T: BorshDeserializeBounded>(bytes: &[u8]) -> Option<T> {
    decode(bytes.strip_prefix(&[TAG])?).ok()
}

/// A state, as a door or a tick judges votes by it.
pub trait Records {
    /// `None` if the id is vacant.
    fn read(&self, id: EntityId) -> Option<Cow<'_, [u8]>>;
}

/// The state of a running tick. A read returns what was last written.
pub trait RecordsMut: Records {
    /// An empty record makes the id vacant.
    fn write(&mut self, id: EntityId, record: Vec<u8>);
}
