//! What others see of an entity.
//!
//! A citizen is seen in parts that change apart, so that a step in a crowd resends eleven bytes,
//! and not a name and the last thing said.

use crate::{Area, Creature, Plot, Record, Resource, Speech, Walk};
use alloc::{string::String, vec, vec::Vec};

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
    let thing = |area, sight: Sight| Some((area, vec![(PART_BODY, sight.encode())]));
    match Record::decode(record)? {
        Record::Citizen(citizen) => {
            let mut parts = Vec::with_capacity(3);
            parts.push((PART_BODY, Sight::Citizen(citizen.walk).encode()));
            parts.push((PART_NAME, Sight::Name(citizen.name).encode()));
            parts.extend(citizen.speech.map(|said| (PART_SPEECH, Sight::Speech(said).encode())));
            Some((citizen.walk.to.area(), parts))
        }
        Record::Resource(resource) => thing(resource.tile.area(), Sight::Resource(resource)),
        Record::Creature(creature) => thing(creature.den.area(), Sight::Creature(creature)),
        Record::Plot(plot) => thing(plot.tile.area(), Sight::Plot(plot)),
        Record::Book(_) => None,
    }
}
