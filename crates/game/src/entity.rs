//! The game's part of a record: where an entity is, what is seen of it, and all the rest.

use crate::Area;
use alloc::vec::Vec;

/// An entity as a game reads and writes it. The default is what a vacant id holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entity<'a> {
    /// An entity that is nowhere is in no scene. A citizen is sent the 3 x 3 areas around its own.
    pub area: Option<Area>,
    /// What those nearby see. Each is sent only when it changes, so keep what changes often apart
    /// from what does not. A citizen is seen only while it has the first, and until it has been idle
    /// for 300 ticks. A crowd may hide citizens but never other entities, so keep those to about a
    /// thousand in an area.
    pub sights: [Sight<'a>; Entity::SIGHTS_MAX],
    /// What is not sent to those nearby. It is no secret: anyone can ask for a proof of it.
    pub body: &'a [u8],
}

/// One visible part of an entity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sight<'a> {
    /// Empty if the entity has no such part.
    pub bytes: &'a [u8],
    /// A citizen's sight fades in this tick, or up to 31 ticks later. Other entities' never do.
    pub until: Option<u64>,
}

impl<'a> Sight<'a> {
    pub const BYTES_MAX: usize = u8::MAX as usize;
    pub const NONE: Self = Self::lasting(&[]);

    pub const fn lasting(bytes: &'a [u8]) -> Self {
        Self { bytes, until: None }
    }
}

impl<'a> Entity<'a> {
    pub const SIGHTS_MAX: usize = 4;
    /// Every witness keeps every body in memory. What is larger or rarely read belongs in pages.
    pub const BODY_BYTES_MAX: usize = 4096;

    /// An entity that shows one lasting sight.
    pub fn seen(area: Area, sight: &'a [u8], body: &'a [u8]) -> Self {
        let sights = [Sight::lasting(sight), Sight::NONE, Sight::NONE, Sight::NONE];
        Self { area: Some(area), sights, body }
    }

    /// An entity that is nowhere.
    pub fn unseen(body: &'a [u8]) -> Self {
        Self { body, ..Self::default() }
    }

    /// Whether it is within [`Self::BODY_BYTES_MAX`] and [`Sight::BYTES_MAX`].
    #[inline]
    pub fn fits(&self) -> bool {
        self.body.len() <= Self::BODY_BYTES_MAX
            && self.sights.iter().all(|sight| sight.bytes.len() <= Sight::BYTES_MAX)
    }

    /// The entity in a record, as a client gets that from a witness. `None` if the id is vacant.
    #[inline]
    pub fn of_record(record: &'a [u8]) -> Option<Self> {
        Some(Self::split_record(record)?.0)
    }

    /// Also returns the rest of the record, which is the engine's.
    #[inline]
    pub fn split_record(record: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (area, rest) = match record {
            [0, rest @ ..] => (None, rest),
            [1, x, y, rest @ ..] => (Some(Area { x: *x, y: *y }), rest),
            _ => return None,
        };
        let (&count, mut rest) = rest.split_first()?;
        let mut sights = [Sight::NONE; Entity::SIGHTS_MAX];
        for sight in sights.get_mut(..count.into())? {
            match rest.split_off_first()? {
                0 => {}
                1 => sight.until = Some(u64::from_le_bytes(take(&mut rest)?)),
                _ => return None,
            }
            let length = *rest.split_off_first()?;
            sight.bytes = rest.split_off(..length.into())?;
        }
        let length = u16::from_le_bytes(take(&mut rest)?);
        let body = rest.split_off(..length.into())?;
        Some((Self { area, sights, body }, rest))
    }

    /// The start of its record, with room for exactly `rest_length` more bytes, because a record is
    /// kept in memory for as long as the world runs. Panics unless it [fits](Self::fits).
    #[inline]
    pub fn begin_record(&self, rest_length: usize) -> Vec<u8> {
        self.begin_record_in(Vec::new(), rest_length)
    }

    /// The same in place of what `record` held.
    #[doc(hidden)]
    #[inline]
    pub fn begin_record_in(&self, mut record: Vec<u8>, rest_length: usize) -> Vec<u8> {
        assert!(self.fits(), "the entity is too large");
        let last = self.sights.iter().rposition(|sight| !sight.bytes.is_empty());
        let sights = &self.sights[..last.map_or(0, |last| last + 1)];
        let mut length = if self.area.is_some() { 6 } else { 4 } + self.body.len();
        for sight in sights {
            length += if sight.until.is_some() { 10 } else { 2 } + sight.bytes.len();
        }

        record.clear();
        record.reserve_exact(length + rest_length);
        match self.area {
            Some(Area { x, y }) => record.extend_from_slice(&[1, x, y, sights.len() as u8]),
            None => record.extend_from_slice(&[0, sights.len() as u8]),
        }
        for sight in sights {
            record.push(sight.until.is_some().into());
            if let Some(until) = sight.until {
                record.extend_from_slice(&until.to_le_bytes());
            }
            record.push(sight.bytes.len() as u8);
            record.extend_from_slice(sight.bytes);
        }
        record.extend_from_slice(&(self.body.len() as u16).to_le_bytes());
        record.extend_from_slice(self.body);
        record
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_gives_back_its_entity_and_the_rest_and_no_prefix_of_it_is_an_entity() {
        let fading = Sight { bytes: &[7; 255], until: Some(u64::MAX) };
        let sights = [Sight::lasting(b"here"), Sight::NONE, fading, Sight::NONE];
        let full = Entity { area: Some(Area { x: 3, y: 255 }), sights, body: &[9; 4096] };
        for entity in [Entity::default(), Entity::unseen(b"body"), full] {
            let mut record = entity.begin_record(4);
            assert!((0..record.len()).all(|end| Entity::of_record(&record[..end]).is_none()));
            record.extend_from_slice(b"rest");
            assert_eq!(record.len(), record.capacity());
            assert_eq!(Entity::split_record(&record), Some((entity, &b"rest"[..])));
        }
    }
}
