//! Bytes and dice, which every game needs.

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use hollowmere_game::{Context, EntityId, Json};

/// Gives each of these types its bytes and its JSON.
macro_rules! layouts {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserializeBounded, serde::Serialize)]
        #[serde(rename_all = "snake_case")]
        $item
    )*};
}
pub(crate) use layouts;

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// A verb may be any bytes, so a length that it claims gets only as much memory as its size can back.
pub fn decode<T: BorshDeserializeBounded>(mut bytes: &[u8]) -> Option<T> {
    let mut memory = Budget::from_bytes(64 * bytes.len());
    T::deserialize_bounded_alloc(&mut bytes, &mut memory).ok().filter(|_| bytes.is_empty())
}

pub fn to_json<T: BorshDeserializeBounded + serde::Serialize>(bytes: &[u8]) -> Option<Json> {
    serde_json::to_value(decode::<T>(bytes)?).ok()
}

/// One roll for each entity in each tick. Nothing that a player can vary goes into it.
pub fn roll(context: &Context, id: EntityId) -> u64 {
    let hash = blake3::keyed_hash(&context.seed, &id.to_le_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
