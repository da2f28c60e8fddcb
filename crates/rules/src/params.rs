//! A world's parameters, and which ids mean what.
//!
//! Ids run: citizens' slots, then an order book for each good, then the things on the map, area by
//! area. An area's things are neighbours in the state tree, so a crowd dirties few of its nodes.

use crate::{AREA_TILES, Area, Good};
use core::{fmt, ops::Range};

/// The ids from here to 2^24 are not the game's.
pub const IDS_MAX: u32 = (1 << 24) - 512;

/// One for each tile. A player is always shown all things in sight, so this bounds an update.
pub const AREA_THINGS_MAX: u32 = AREA_TILES * AREA_TILES;

/// One for every good but coins.
pub(crate) const BOOKS: u32 = 12;

data! {
    #[derive(Copy)]
    pub struct Params {
        pub seed: u64,
        /// The founding citizens, who have the first ids.
        pub citizens: u32,
        /// A newcomer may take any vacant id below this.
        pub citizen_slots: u32,
        /// All entities of the first state: founding citizens count, vacant slots do not.
        pub entities: u32,
        /// The size that the first state aims at, records and pages together, in 10^6 bytes.
        pub state_mb: u32,
        pub areas_per_side: u32,
        /// The rate that the doors must carry together. They bound joins, and the rules do not.
        pub joins_per_tick: u32,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParamsError {
    MoreCitizensThanEntities,
    MoreCitizensThanSlots,
    TooManyIds,
    AreasPerSide,
    TooManyThings,
}

impl Params {
    /// Chooses the remaining parameters to suit a world of this size.
    pub fn derive(seed: u64, citizens: u32, entities: u32, state_mb: u32) -> Params {
        let entities = entities.max(citizens);
        let other_ids = entities.saturating_sub(citizens).max(BOOKS);
        let slots_wanted = citizens.saturating_mul(2).saturating_add(16_384);
        Params {
            seed,
            citizens,
            citizen_slots: slots_wanted.min(IDS_MAX.saturating_sub(other_ids)).max(citizens),
            entities,
            state_mb,
            // 183 entities to an area make 3 million fill 128 x 128.
            areas_per_side: (entities / 183).isqrt().clamp(1, 256),
            joins_per_tick: (citizens / 200).max(64),
        }
    }

    /// The rules never panic on parameters that fail this, but the world would make no sense.
    pub fn check(&self) -> Result<(), ParamsError> {
        if self.citizens > self.entities {
            Err(ParamsError::MoreCitizensThanEntities)
        } else if self.citizens > self.citizen_slots {
            Err(ParamsError::MoreCitizensThanSlots)
        } else if self.id_count() > IDS_MAX {
            Err(ParamsError::TooManyIds)
        } else if !(1..=256).contains(&self.areas_per_side) {
            Err(ParamsError::AreasPerSide)
        } else if self.thing_count() > self.area_count().saturating_mul(AREA_THINGS_MAX) {
            Err(ParamsError::TooManyThings)
        } else {
            Ok(())
        }
    }

    /// Every entity that can ever exist has an id below this.
    pub fn id_count(&self) -> u32 {
        self.first_thing().saturating_add(self.thing_count())
    }

    /// The id of a good's order book. Coins have none.
    pub fn book(&self, good: Good) -> Option<u32> {
        (good as u32).checked_sub(1)?.checked_add(self.citizen_slots)
    }

    /// The id of the first resource, creature or plot.
    pub fn first_thing(&self) -> u32 {
        self.citizen_slots.saturating_add(BOOKS)
    }

    pub fn thing_count(&self) -> u32 {
        self.entities.saturating_sub(self.citizens).saturating_sub(BOOKS)
    }

    pub fn tiles_per_side(&self) -> u32 {
        self.areas_per_side.saturating_mul(AREA_TILES)
    }

    pub fn area_count(&self) -> u32 {
        self.areas_per_side.saturating_mul(self.areas_per_side)
    }

    /// Areas are numbered row by row, from 0 to `area_count() - 1`.
    pub fn area(&self, number: u32) -> Area {
        let x = number.checked_rem(self.areas_per_side).unwrap_or(0);
        let y = number.checked_div(self.areas_per_side).unwrap_or(0);
        Area { x: x as u8, y: y as u8 }
    }

    pub fn contains(&self, area: Area) -> bool {
        u32::from(area.x.max(area.y)) < self.areas_per_side
    }

    /// The ids of an area's resources, creatures and plots.
    pub fn things_in(&self, area: Area) -> Range<u32> {
        if !self.contains(area) {
            return 0..0;
        }
        let row = u32::from(area.y).saturating_mul(self.areas_per_side);
        let number = row.saturating_add(area.x.into());
        let start = |number: u32| {
            let before = u64::from(number).saturating_mul(self.thing_count().into());
            self.first_thing()
                .saturating_add(before.div_ceil(self.area_count().max(1).into()) as u32)
        };
        start(number)..start(number.saturating_add(1))
    }

    /// The inverse of [`Params::things_in`].
    pub(crate) fn area_of_thing(&self, id: u32) -> Area {
        let index = u64::from(id.saturating_sub(self.first_thing()));
        let number =
            index.saturating_mul(self.area_count().into()).checked_div(self.thing_count().into());
        self.area(number.unwrap_or(0) as u32)
    }

    /// The seed as [`crate::hash`] takes it, which is easy in a language without 64-bit integers.
    pub fn seed32(&self) -> u32 {
        self.seed as u32 ^ (self.seed >> 32) as u32
    }
}

impl fmt::Display for ParamsError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::MoreCitizensThanEntities => "entities must be at least citizens, who count too",
            Self::MoreCitizensThanSlots => "citizen_slots must be at least citizens",
            Self::TooManyIds => "entities and vacant citizen slots must fit 16,776,704 ids",
            Self::AreasPerSide => "areas_per_side must be from 1 to 256",
            Self::TooManyThings => "an area holds at most 1,024 things: raise areas_per_side",
        })
    }
}

impl core::error::Error for ParamsError {}
