//! What others see of an entity.
//!
//! A citizen is seen in parts that change apart, so that a step in a crowd resends eleven bytes,
//! and not a name and the last thing said.

use crate::{Area, Creature, Plot, Record, Resource, Speech, Tile, Walk};
use alloc::{string::String, vec::Vec};

pub const PART_BODY: u8 = 0;
pub const PART_NAME: u8 = 1;
pub const PART_SPEECH: u8 = 2;

/// A record and the sight of its body have the same tag.
const TAG_CITIZEN: u8 = 0;
const TAG_NAME: u8 = 4;
const TAG_SPEECH: u8 = 5;
const WALK_BYTES: usize = 10;

data! {
    pub enum Sight {
        Citizen(Walk),
        Resource(Resource),
        Creature(Creature),
        Plot(Plot),
        Name(String),
        Speech(Speech),
    }
}

/// Encoded [`Sight`]s under their part numbers, in rising order.
pub type Parts = Vec<(u8, Vec<u8>)>;

/// The area in whose scene an entity is listed, and what is seen of it. Order books are nowhere.
pub fn sights(_id: u32, record: &[u8]) -> Option<(Area, Parts)> {
    let mut parts = Parts::new();
    let area = sights_with(record, |_, part, sight| parts.push((part, sight.to_vec())))?;
    Some((area, parts))
}

/// As [`sights`], but lends each part to `see`.
pub fn sights_with(record: &[u8], mut see: impl FnMut(Area, u8, &[u8])) -> Option<Area> {
    let mut buffer = [0; 255];
    // Each sight is a tag and a stretch of the record as it is stored.
    let mut show = |tile: Tile, part, tag: u8, stretch: &[u8]| {
        let (first, rest) = buffer.get_mut(..=stretch.len())?.split_first_mut()?;
        *first = tag;
        rest.copy_from_slice(stretch);
        see(tile.area(), part, buffer.get(..=stretch.len())?);
        Some(tile.area())
    };
    let (&tag, body) = record.split_first()?;
    if tag != TAG_CITIZEN {
        return match Record::decode(record)? {
            Record::Resource(Resource { tile, .. })
            | Record::Creature(Creature { den: tile, .. })
            | Record::Plot(Plot { tile, .. }) => show(tile, PART_BODY, tag, body),
            Record::Citizen(_) | Record::Book(_) => None,
        };
    }
    // A tick looks at every citizen who acted twice, so only the record's visible start is read.
    let (name, rest) = split_after_text(body, 0)?;
    let (walk, rest) = rest.split_at_checked(WALK_BYTES)?;
    let tile = crate::decode::<Walk>(walk)?.to;
    let area = show(tile, PART_BODY, TAG_CITIZEN, walk);
    show(tile, PART_NAME, TAG_NAME, name);
    if let [1, rest @ ..] = rest {
        split_after_text(rest, 4)
            .and_then(|(speech, _)| show(tile, PART_SPEECH, TAG_SPEECH, speech));
    }
    area
}

/// Splits after the string whose length stands at `start`.
fn split_after_text(bytes: &[u8], start: usize) -> Option<(&[u8], &[u8])> {
    let length = u32::from_le_bytes(*bytes.get(start..)?.first_chunk()?);
    bytes.split_at_checked(start.checked_add(4)?.checked_add(length.try_into().ok()?)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Params, first_record};
    use alloc::vec;

    #[test]
    fn what_is_cut_from_a_record_is_the_encoding_of_its_sight() {
        let params = Params::derive(1, 8, 400, 1);
        for id in 0..params.id_count() {
            let Some(mut record) = first_record(&params, id, |_| [7; 32]) else { continue };
            let expected = match &mut record {
                Record::Citizen(citizen) => {
                    citizen.speech = (id % 2 == 0).then(|| Speech { at: 9, text: "Hark".into() });
                    let seen = [Sight::Citizen(citizen.walk), Sight::Name(citizen.name.clone())];
                    seen.into_iter().chain(citizen.speech.clone().map(Sight::Speech)).collect()
                }
                Record::Resource(resource) => vec![Sight::Resource(*resource)],
                Record::Creature(creature) => vec![Sight::Creature(*creature)],
                Record::Plot(plot) => vec![Sight::Plot(*plot)],
                Record::Book(_) => vec![],
            };
            let expected: Parts = (0..).zip(expected.iter().map(Sight::encode)).collect();
            assert_eq!(
                sights(id, &record.encode()).map(|seen| seen.1).unwrap_or_default(),
                expected
            );
        }
    }
}
