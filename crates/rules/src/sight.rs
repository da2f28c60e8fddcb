//! What others see of an entity.
//!
//! A citizen is seen in parts that change apart, so that a step in a crowd resends eleven bytes,
//! and not a name and the last thing said. As time passes without an action, parts only disappear.

use crate::{Area, Creature, Good, Plot, Record, Resource, Speech, Tile, Walk};
use alloc::{string::String, vec::Vec};

pub const PART_BODY: u8 = 0;
pub const PART_NAME: u8 = 1;
pub const PART_SPEECH: u8 = 2;
/// The only part of a resource, a creature or a plot. A crowd never hides a part from 128 up.
pub const PART_THING: u8 = 128;

/// A citizen who has not acted for this long is resting, and is in no scene. Three minutes.
pub const RESTING_AFTER_TICKS: u64 = 300;
/// For how long speech is shown. Twelve seconds.
pub const SPEECH_TICKS: u64 = 20;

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

/// Where an entity is, also if it is resting. Order books are nowhere.
pub fn area_of(record: &[u8]) -> Option<Area> {
    match record.split_first()? {
        (&TAG_CITIZEN, body) => area_of_walk(split_after_text(body, 0)?.1),
        _ => sights_with(record, 0, |_, _, _| ()),
    }
}

/// Where an entity is, and what is seen of it at the tick `now`.
pub fn sights(record: &[u8], now: u64) -> Option<(Area, Parts)> {
    let mut parts = Parts::new();
    let area = sights_with(record, now, |_, part, sight| parts.push((part, sight.to_vec())))?;
    Some((area, parts))
}

/// As [`sights`], but lends each part to `see`.
pub fn sights_with(record: &[u8], now: u64, mut see: impl FnMut(Area, u8, &[u8])) -> Option<Area> {
    let mut buffer = [0; 255];
    // Each sight is a tag and a stretch of the record as it is stored.
    let mut show = |area: Area, part, tag: u8, stretch: &[u8]| {
        let (first, rest) = buffer.get_mut(..=stretch.len())?.split_first_mut()?;
        *first = tag;
        rest.copy_from_slice(stretch);
        see(area, part, buffer.get(..=stretch.len())?);
        Some(area)
    };
    let (&tag, body) = record.split_first()?;
    if tag != TAG_CITIZEN {
        return match Record::decode(record)? {
            Record::Resource(Resource { tile, .. })
            | Record::Creature(Creature { den: tile, .. })
            | Record::Plot(Plot { tile, .. }) => show(tile.area(), PART_THING, tag, body),
            Record::Citizen(_) | Record::Book(_) => None,
        };
    }
    // A tick looks at every citizen who acted twice, so the record is not decoded, and its keys not read.
    let (name, rest) = split_after_text(body, 0)?;
    let (walk, rest) = rest.split_at_checked(WALK_BYTES)?;
    let area = area_of_walk(walk)?;
    let (speech, rest) = match rest.split_first()? {
        (1, rest) => split_after_text(rest, 4)?,
        (_, rest) => (&[][..], rest),
    };
    // Nobody acts in tick 0, so a founding citizen rests until its first action.
    let acted_at = last_action(rest)?;
    if acted_at > 0 && now.saturating_sub(acted_at) < RESTING_AFTER_TICKS {
        show(area, PART_BODY, TAG_CITIZEN, walk);
        show(area, PART_NAME, TAG_NAME, name);
        if let Some(&said_at) = speech.first_chunk()
            && now.saturating_sub(u32::from_le_bytes(said_at).into()) < SPEECH_TICKS
        {
            show(area, PART_SPEECH, TAG_SPEECH, speech);
        }
    }
    Some(area)
}

fn area_of_walk(walk: &[u8]) -> Option<Area> {
    let &[x_low, x_high, y_low, y_high] = walk.first_chunk()?;
    let (x, y) = (u16::from_le_bytes([x_low, x_high]), u16::from_le_bytes([y_low, y_high]));
    Some(Tile { x, y }.area())
}

/// `allowance.at`, from the fields of a citizen that follow its speech. The tests below pin the offsets.
fn last_action(fields: &[u8]) -> Option<u64> {
    const HEALED_AT_AND_BAG_BYTES: usize = 4 + 8 * Good::ALL.len();
    const VAULTS_EARNED_AND_SPENT_BYTES: usize = 4 + 1 + 1;
    let after_plot = match fields.get(HEALED_AT_AND_BAG_BYTES..)? {
        [1, _, _, _, _, rest @ ..] | [_, rest @ ..] => rest,
        [] => return None,
    };
    Some(u64::from_le_bytes(*after_plot.get(VAULTS_EARNED_AND_SPENT_BYTES..)?.first_chunk()?))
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
        let params = Params::derive(1, 80, 400, 1);
        for id in 0..params.id_count() {
            let Some(mut record) = first_record(&params, id, |_| [7; 32]) else { continue };
            let expected = match &mut record {
                Record::Citizen(citizen) => {
                    citizen.speech = (id % 2 == 0).then(|| Speech { at: 9, text: "Hark".into() });
                    citizen.allowance.spend(9);
                    let seen = [Sight::Citizen(citizen.walk), Sight::Name(citizen.name.clone())];
                    (0..)
                        .zip(seen.into_iter().chain(citizen.speech.clone().map(Sight::Speech)))
                        .collect()
                }
                Record::Resource(resource) => vec![(PART_THING, Sight::Resource(*resource))],
                Record::Creature(creature) => vec![(PART_THING, Sight::Creature(*creature))],
                Record::Plot(plot) => vec![(PART_THING, Sight::Plot(*plot))],
                Record::Book(_) => vec![],
            };
            let expected: Parts = expected.iter().map(|it| (it.0, it.1.encode())).collect();
            assert_eq!(sights(&record.encode(), 9).map(|it| it.1).unwrap_or_default(), expected);
        }
    }

    #[test]
    fn speech_fades_and_then_the_citizen_rests_where_it_stood() {
        let params = Params::derive(1, 80, 400, 1);
        for id in 0..params.citizens {
            let Some(Record::Citizen(mut citizen)) = first_record(&params, id, |_| [7; 32]) else {
                continue;
            };
            let area = citizen.walk.to.area();
            let founded = Record::Citizen(citizen.clone()).encode();
            assert_eq!(
                (sights(&founded, 0), area_of(&founded)),
                (Some((area, vec![])), Some(area))
            );

            citizen.speech = Some(Speech { at: 1000, text: "Hark".into() });
            citizen.allowance.spend(1000);
            let record = Record::Citizen(citizen).encode();
            let part_count = |now| sights(&record, now).map(|it| it.1.len());
            assert_eq!([1019, 1020, 1299, 1300].map(part_count), [3, 2, 2, 0].map(Some));
        }
    }
}
