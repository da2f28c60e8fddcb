//! Which ids mean what, in a world of given sizes.
//!
//! Ids run: citizens' slots, then the things on the map, area by area, then an order book for each
//! good. The books come last so that a new good moves no id. An area's things are neighbours in the state tree, so a crowd dirties few of its nodes.

use crate::{AREA_TILES, Area, Good, Region};
use core::ops::{Deref, Range};
use hollowmere_game::{IDS_MAX, WorldParams};

/// One for each tile. A player is always shown all things in sight, so this bounds an update.
pub const AREA_THINGS_MAX: u32 = AREA_TILES * AREA_TILES;

/// One for every tag that a good can ever have.
const BOOK_IDS: u32 = 256;

/// The founding record's sizes, with what follows from them in this game.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Params(pub WorldParams);

impl Deref for Params {
    type Target = WorldParams;

    fn deref(&self) -> &WorldParams {
        &self.0
    }
}

impl Params {
    /// The rules never panic on parameters that fail this, but the world would make no sense.
    pub(crate) fn check(&self) -> Result<(), &'static str> {
        if self.id_count() > IDS_MAX {
            Err("the order books need 256 ids after all other entities")
        } else if self.thing_count() > self.area_count().saturating_mul(AREA_THINGS_MAX) {
            Err("an area holds at most 1,024 things: raise areas_per_side")
        } else {
            Ok(())
        }
    }

    /// Every entity but the market's pools has an id below this.
    pub fn id_count(&self) -> u32 {
        self.things().end.saturating_add(BOOK_IDS)
    }

    /// The id of a good's order book. Coins have none.
    pub fn book(&self, good: Good) -> Option<u32> {
        self.things().end.checked_add(good as u32).filter(|_| good != Good::Coin)
    }

    /// The head of the list of ids for the market's pools, which take those after it.
    pub fn spare_list(&self) -> u32 {
        self.id_count()
    }

    /// The id of the first resource, creature or plot.
    pub fn first_thing(&self) -> u32 {
        self.citizen_slots
    }

    /// The ids of all resources, creatures and plots.
    pub fn things(&self) -> Range<u32> {
        self.first_thing()..self.first_thing().saturating_add(self.thing_count())
    }

    pub fn thing_count(&self) -> u32 {
        self.entities.saturating_sub(self.citizens)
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

    /// The map is three blocks by three, and newcomers arrive in the middle one.
    pub fn region(&self, area: Area) -> Region {
        let side = self.areas_per_side;
        let block = |at: u8| {
            u32::from(at).saturating_mul(3).saturating_add(side % 2).checked_div(side).unwrap_or(0)
        };
        match (block(area.x), block(area.y)) {
            (1, 1) => Region::Meadow,
            (0, 0 | 1) => Region::Greenwood,
            (_, 0) => Region::Highlands,
            (0, _) => Region::Hollow,
            (1, _) => Region::Ashlands,
            _ => Region::Fen,
        }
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
