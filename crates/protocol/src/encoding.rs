//! The one encoding, and byte arrays that people read as hex.

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use bytes::{Buf, Bytes};

pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    value.serialize(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

/// The memory that one byte of input may claim. This must cover every true value, and the sparsest
/// is a list of absent `Option<Bytes>`, which takes 32 bytes of memory for each byte of input.
/// In a list of options of anything larger than this, box the items.
const MEMORY_PER_BYTE_MAX: usize = 64;

/// Refuses trailing bytes. Every claimed length is checked against the input's size before anything
/// is allocated for it, whereas borsh's plain decoder zeroes up to 1 MiB on the sender's word.
pub fn decode<T: BorshDeserializeBounded>(mut bytes: &[u8]) -> Result<T, DecodeError> {
    let value = decode_first(&mut bytes)?;
    unless_followed(value, bytes)
}

pub(crate) fn unless_followed<T>(value: T, rest: &[u8]) -> Result<T, DecodeError> {
    if rest.is_empty() { Ok(value) } else { Err(DecodeError("bytes follow the value".into())) }
}

/// Takes one value off the front of `bytes`, with the same check of lengths as [`decode`].
#[inline]
pub fn decode_first<T: BorshDeserializeBounded>(bytes: &mut &[u8]) -> Result<T, DecodeError> {
    let mut budget = Budget::from_bytes(bytes.len().saturating_mul(MEMORY_PER_BYTE_MAX));
    T::deserialize_bounded_alloc(bytes, &mut budget).map_err(|error| DecodeError(error.to_string()))
}

/// As [`decode_first`], from a shared buffer.
#[inline]
pub(crate) fn take<T: BorshDeserializeBounded>(bytes: &mut Bytes) -> Result<T, DecodeError> {
    let mut rest = &bytes[..];
    let value = decode_first(&mut rest)?;
    bytes.advance(bytes.len() - rest.len());
    Ok(value)
}

/// Takes a byte string as a slice of the buffer, which saves an allocation.
#[inline]
pub(crate) fn take_slice(bytes: &mut Bytes) -> Result<Bytes, DecodeError> {
    let length = take_count(bytes, 1)?;
    Ok(bytes.split_to(length))
}

/// Takes a list, whose items each have at least `item_bytes_min` bytes.
pub(crate) fn take_list<T>(
    bytes: &mut Bytes,
    item_bytes_min: usize,
    take_item: impl Fn(&mut Bytes) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    let count = take_count(bytes, item_bytes_min)?;
    let mut items = Vec::with_capacity(count);
    for _ in 0..count {
        items.push(take_item(bytes)?);
    }
    Ok(items)
}

#[inline]
fn take_count(bytes: &mut Bytes, item_bytes_min: usize) -> Result<usize, DecodeError> {
    let count = take::<u32>(bytes)? as usize;
    let fits = count <= bytes.len() / item_bytes_min;
    if fits { Ok(count) } else { Err(DecodeError("a length exceeds the input".into())) }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct DecodeError(pub String);

/// Defines a fixed-size byte array that is raw in borsh and hex everywhere else.
macro_rules! hex_array {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserializeBounded)]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes)?;
                Ok(Self(bytes))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use hex_array;
