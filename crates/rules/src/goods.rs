//! An amount of every good.

use crate::{Good, fields::Room};
use borsh::{BorshDeserializeBounded, BorshSerialize, Budget, io};
use core::ops::{Index, IndexMut};

/// A good's tag and its amount.
const ENTRY_BYTES: usize = 9;

/// Encoded as a count, then each good that is held with its amount, by rising tag. So a new good
/// changes no bytes that exist. JSON shows it as a map without the zeros.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(from = "json::Map", into = "json::Map")]
pub struct Goods([u64; Good::ALL.len()]);

impl Good {
    /// How much one of these adds to a house, if it is a building material.
    pub fn house_size(self) -> Option<u32> {
        Some(self.row().builds).filter(|&size| size > 0)
    }
}

impl Goods {
    pub(crate) const BYTES_MAX: usize = 1 + ENTRY_BYTES * Good::ALL.len();

    pub fn of(amounts: &[(Good, u64)]) -> Goods {
        let mut goods = Goods::default();
        goods.add_all(amounts.iter().copied());
        goods
    }

    /// The goods of which there is at least one.
    pub fn iter(&self) -> impl Iterator<Item = (Good, u64)> + use<> {
        Good::ALL.into_iter().zip(self.0).filter(|&(_, amount)| amount > 0)
    }

    pub fn has_all(&self, amounts: &[(Good, u64)]) -> bool {
        amounts.iter().all(|&(good, amount)| self[good] >= amount)
    }

    /// No action brings 2^16 of anything into the world, so the bound is 2^48 actions away.
    pub fn add(&mut self, good: Good, amount: u64) {
        self[good] = self[good].saturating_add(amount);
    }

    pub fn add_all(&mut self, amounts: impl IntoIterator<Item = (Good, u64)>) {
        for (good, amount) in amounts {
            self.add(good, amount);
        }
    }

    /// Takes all of `amount`, or nothing.
    pub fn take(&mut self, good: Good, amount: u64) -> Option<()> {
        self[good] = self[good].checked_sub(amount)?;
        Some(())
    }
}

impl Default for Goods {
    fn default() -> Goods {
        Goods([0; _])
    }
}

impl core::fmt::Debug for Goods {
    fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl BorshSerialize for Goods {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(Room(&mut [0; Goods::BYTES_MAX]).fill(|room| self.add_to(room)))
    }
}

impl BorshDeserializeBounded for Goods {
    fn deserialize_bounded_alloc<R: io::Read>(reader: &mut R, _: &mut Budget) -> io::Result<Goods> {
        let (mut goods, mut room) = (Goods::default(), [0; Goods::BYTES_MAX]);
        let [count, entries @ ..] = &mut room;
        reader.read_exact(core::slice::from_mut(count))?;
        let length = usize::from(*count).saturating_mul(ENTRY_BYTES);
        reader.read_exact(entries.get_mut(..length).ok_or(io::ErrorKind::InvalidData)?)?;
        let encoded = Goods::take_encoded(&mut &room[..]);
        encoded.and_then(|it| goods.fill(it)).ok_or(io::ErrorKind::InvalidData)?;
        Ok(goods)
    }
}

impl Goods {
    /// Takes encoded goods off the front of `bytes`, unchecked.
    #[inline]
    pub(crate) fn take_encoded<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
        bytes.split_off(..=usize::from(*bytes.first()?).saturating_mul(ENTRY_BYTES))
    }

    /// Decodes what [`Self::take_encoded`] gave into goods that are empty, which saves moving them.
    #[inline]
    pub(crate) fn fill(&mut self, encoded: &[u8]) -> Option<()> {
        let mut lowest = 0;
        for entry in encoded.get(1..)?.as_chunks::<ENTRY_BYTES>().0 {
            let [tag, amount @ ..] = entry;
            let (tag, amount) = (usize::from(*tag), u64::from_le_bytes(*amount));
            *self.0.get_mut(tag).filter(|_| (amount > 0) & (tag >= lowest))? = amount;
            lowest = tag.wrapping_add(1);
        }
        Some(())
    }

    #[inline(always)]
    pub(crate) fn add_to(&self, room: &mut Room) {
        let length = room.0.first_chunk_mut().map_or(0, |bytes| self.encode(bytes));
        let _ = room.0.split_off_mut(..length);
    }

    /// Returns the length.
    fn encode(&self, [count, entries @ ..]: &mut [u8; Goods::BYTES_MAX]) -> usize {
        // Which goods are held cannot be predicted, so this visits the set bits of a mask.
        const { assert!(Good::ALL.len() <= 64) };
        let mut held =
            self.0.iter().rev().fold(0, |mask, &amount| mask << 1 | u64::from(amount > 0));
        *count = held.count_ones() as u8;
        for [tag, place @ ..] in entries.as_chunks_mut::<ENTRY_BYTES>().0 {
            let Some(amount) = self.0.get(held.trailing_zeros() as usize) else { break };
            (*tag, *place) = (held.trailing_zeros() as u8, amount.to_le_bytes());
            held &= held.wrapping_sub(1);
        }
        usize::from(*count).saturating_mul(ENTRY_BYTES).saturating_add(1)
    }
}

#[expect(clippy::indexing_slicing, reason = "there is a place for every good")]
impl Index<Good> for Goods {
    type Output = u64;

    fn index(&self, good: Good) -> &u64 {
        &self.0[good as usize]
    }
}

#[expect(clippy::indexing_slicing, reason = "there is a place for every good")]
impl IndexMut<Good> for Goods {
    fn index_mut(&mut self, good: Good) -> &mut u64 {
        &mut self.0[good as usize]
    }
}

mod json {
    use super::{Good, Goods};

    pub type Map = alloc::collections::BTreeMap<Good, u64>;

    impl From<Goods> for Map {
        fn from(goods: Goods) -> Map {
            goods.iter().collect()
        }
    }

    impl From<Map> for Goods {
        fn from(map: Map) -> Goods {
            let mut goods = Goods::default();
            goods.add_all(map);
            goods
        }
    }
}
