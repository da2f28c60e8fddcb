//! The hot record of each kind of entity, and how it is read at a given tick.

use crate::{Book, Good, Goods, Params, Tile, Walk, hash, moment, terrain};
use alloc::string::String;

/// `sight` says how each kind is stored.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Citizen(Citizen),
    Resource(Resource),
    Creature(Creature),
    Plot(Plot),
    Book(Book),
}

data! {
    pub struct Citizen {
        pub name: String,
        pub walk: Walk,
        pub speech: Option<Speech>,
        /// The tick from which health is full again.
        pub healed_at: u32,
        pub bag: Goods,
        pub plot: Option<u32>,
        /// How many vaults exist as pages, each followed by a volume of the journal. At zero,
        /// the first pair is made when it is needed.
        pub vaults: u32,
    }

    pub struct Speech {
        pub at: u32,
        pub text: String,
    }

    #[derive(Copy)]
    pub enum ResourceKind {
        Tree,
        Quarry,
        Vein,
        Herbs,
    }

    #[derive(Copy)]
    pub struct Resource {
        pub kind: ResourceKind,
        pub tile: Tile,
        /// The tick from which its stock is full again.
        pub full_at: u32,
    }

    #[derive(Copy)]
    pub enum CreatureKind {
        Hare,
        Boar,
        Wolf,
    }

    #[derive(Copy)]
    pub struct Creature {
        pub kind: CreatureKind,
        pub den: Tile,
        pub wounds: u8,
        pub struck_at: u32,
    }

    #[derive(Copy)]
    pub struct Plot {
        pub tile: Tile,
        pub owner: Option<u32>,
        /// Of the house: the sum of all that was built here.
        pub size: u32,
    }
}

impl Citizen {
    pub const HEALTH_MAX: u32 = 30;

    /// Below this, a citizen cannot attack.
    pub const HEALTH_TO_FIGHT: u32 = 3;

    pub(crate) fn new(name: String, walk: Walk, bag: Goods) -> Citizen {
        Citizen { name, walk, speech: None, healed_at: 0, bag, plot: None, vaults: 0 }
    }

    /// One point comes back every two ticks.
    pub fn health(&self, tick: u64) -> u32 {
        Self::HEALTH_MAX.saturating_sub(self.healed_at.saturating_sub(moment(tick)).div_ceil(2))
    }

    pub(crate) fn set_health(&mut self, health: u32, tick: u64) {
        let ticks_to_heal = Self::HEALTH_MAX.saturating_sub(health).saturating_mul(2);
        self.healed_at = moment(tick).saturating_add(ticks_to_heal);
    }
}

impl ResourceKind {
    pub fn good(self) -> Good {
        match self {
            Self::Tree => Good::Wood,
            Self::Quarry => Good::Stone,
            Self::Vein => Good::Ore,
            Self::Herbs => Good::Herb,
        }
    }

    pub fn stock_max(self) -> u32 {
        match self {
            Self::Tree | Self::Quarry => 8,
            Self::Vein | Self::Herbs => 5,
        }
    }

    /// How long one takes to grow back.
    pub fn regrowth_ticks(self) -> u32 {
        match self {
            Self::Tree | Self::Quarry | Self::Herbs => 2,
            Self::Vein => 4,
        }
    }
}

impl Resource {
    /// How many times it can be gathered from in `tick`.
    pub fn stock(&self, tick: u64) -> u32 {
        let ticks_to_full = self.full_at.saturating_sub(moment(tick));
        self.kind.stock_max().saturating_sub(ticks_to_full.div_ceil(self.kind.regrowth_ticks()))
    }
}

impl CreatureKind {
    pub fn health_max(self) -> u8 {
        match self {
            Self::Hare => 12,
            Self::Boar => 30,
            Self::Wolf => 60,
        }
    }

    /// Its hardest blow.
    pub fn strength(self) -> u8 {
        match self {
            Self::Hare => 1,
            Self::Boar => 3,
            Self::Wolf => 5,
        }
    }

    /// Coins and hides.
    pub fn loot(self) -> (u8, u8) {
        match self {
            Self::Hare => (2, 1),
            Self::Boar => (8, 2),
            Self::Wolf => (25, 3),
        }
    }
}

impl Creature {
    const RESPAWN_TICKS: u32 = 8;
    const HEALING_TICKS: u32 = 50;

    /// Zero while it is slain.
    pub fn health(&self, tick: u64) -> u8 {
        let left = self.kind.health_max().saturating_sub(self.wounds);
        let whole_after = if left == 0 { Self::RESPAWN_TICKS } else { Self::HEALING_TICKS };
        let ticks_in_peace = moment(tick).saturating_sub(self.struck_at);
        if ticks_in_peace >= whole_after { self.kind.health_max() } else { left }
    }

    /// Every 16 ticks it strays up to two tiles from its den, grazes and comes back.
    pub fn position(&self, params: &Params, id: u32, tick: u64) -> Tile {
        let time = moment(tick).wrapping_add(id);
        let chance = hash(params.seed32(), id, time >> 4);
        let axis = |bits: u32| ((bits & 255) % 3).cast_signed().saturating_sub(1) as i16;
        let (dx, dy) = (axis(chance), axis(chance >> 8));
        let steps = (time & 15).min(!time & 15) / 2;
        let mut tile = self.den;
        for _ in 0..steps.min(2) {
            if terrain(params, tile.offset(dx, dy)).is_open() {
                tile = tile.offset(dx, dy);
            }
        }
        tile
    }
}
