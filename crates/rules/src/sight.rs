//! What others see of an entity.
//!
//! A citizen is seen in parts that change apart, so that a step in a crowd resends eleven bytes,
//! and not a name and the last thing said.

use crate::{Area, Citizen, Creature, Plot, Record, Resource, Speech, Tile, Walk};
use alloc::{string::String, vec::Vec};
use borsh::BorshSerialize;

pub const PART_BODY: u8 = 0;
pub const PART_NAME: u8 = 1;
pub const PART_SPEECH: u8 = 2;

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
    let mut show = |tile: Tile, part, sight: Sight| {
        let mut buffer = [0; 255];
        let mut free = &mut buffer[..];
        sight.serialize(&mut free).ok()?;
        let length = 255usize.saturating_sub(free.len());
        see(tile.area(), part, buffer.get(..length)?);
        Some(tile.area())
    };
    match Record::decode(record)? {
        Record::Citizen(Citizen { walk, name, speech, .. }) => {
            let area = show(walk.to, PART_BODY, Sight::Citizen(walk));
            show(walk.to, PART_NAME, Sight::Name(name));
            speech.and_then(|speech| show(walk.to, PART_SPEECH, Sight::Speech(speech)));
            area
        }
        Record::Resource(resource) => show(resource.tile, PART_BODY, Sight::Resource(resource)),
        Record::Creature(creature) => show(creature.den, PART_BODY, Sight::Creature(creature)),
        Record::Plot(plot) => show(plot.tile, PART_BODY, Sight::Plot(plot)),
        Record::Book(_) => None,
    }
}
