//! The hot record of each kind of entity, and how it is read at a given tick.

use crate::{
    Book, Career, CreatureKind, Dealings, Goods, Offer, Params, Pool, ResourceKind, Spare, Tile,
    Walk, hash, moment, terrain,
};
use alloc::string::String;
use hollowmere_social::Handles;

/// A citizen counts as fighting a creature for this long after its last blow. Six seconds.
pub const PARTY_TICKS: u32 = 10;

/// `sight` says how each kind is stored.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "a box would cost every action an allocation")]
pub enum Record {
    Citizen(Citizen),
    Resource(Resource),
    Creature(Creature),
    Plot(Plot),
    Book(Book),
    Pool(Pool),
    Spare(Spare),
    Handles(Handles),
}

data! {
    pub struct Citizen {
        /// With its handle, if it has one: [`crate::split_name`] parts them.
        pub name: String,
        pub walk: Walk,
        pub speech: Option<Speech>,
        pub offer: Option<Offer>,
        /// The tick from which health is full again.
        pub healed_at: u32,
        pub bag: Goods,
        pub plot: Option<u32>,
        /// How many vaults exist as pages, each followed by a volume of the journal. At zero,
        /// the first pair is made when it is needed.
        pub vaults: u32,
        pub career: Career,
        pub dealings: Dealings,
    }

    pub struct Speech {
        pub at: u32,
        /// A line for each saying of that tick.
        pub text: String,
    }

    #[derive(Copy)]
    pub struct Resource {
        pub kind: ResourceKind,
        pub tile: Tile,
        /// The tick from which its stock is full again.
        pub full_at: u32,
    }

    #[derive(Copy)]
    pub struct Creature {
        pub kind: CreatureKind,
        pub den: Tile,
        pub wounds: u16,
        pub struck_at: u32,
        /// If it takes a party: the last three citizens who struck it, the latest first.
        pub party: Option<[Option<Foe>; 3]>,
    }

    #[derive(Copy)]
    pub struct Foe {
        pub citizen: u32,
        pub at: u32,
    }

    #[derive(Copy)]
    pub struct Plot {
        pub tile: Tile,
        pub owner: Option<u32>,
        /// Of the house: the sum of all that was built here.
        pub size: u32,
        /// After this tick anyone may claim it.
        pub held_until: u32,
    }
}

impl Citizen {
    pub(crate) fn new(name: String, walk: Walk, bag: Goods) -> Citizen {
        let career = Career::default();
        Citizen {
            name,
            walk,
            speech: None,
            offer: None,
            dealings: Dealings::default(),
            healed_at: 0,
            bag,
            plot: None,
            vaults: 0,
            career,
        }
    }

    /// One point comes back every tick.
    pub fn health(&self, tick: u64) -> u8 {
        let missing = self.healed_at.saturating_sub(moment(tick));
        u32::from(self.career.health_max()).saturating_sub(missing) as u8
    }

    pub(crate) fn set_health(&mut self, health: u8, tick: u64) {
        let missing = self.career.health_max().saturating_sub(health);
        self.healed_at = moment(tick).saturating_add(missing.into());
    }
}

impl Resource {
    /// How many times it can be gathered from in `tick`.
    pub fn stock(&self, tick: u64) -> u32 {
        let (row, ticks_to_full) = (self.kind.row(), self.full_at.saturating_sub(moment(tick)));
        u32::from(row.stock_max).saturating_sub(ticks_to_full.div_ceil(row.regrowth_ticks.into()))
    }
}

impl Creature {
    const HEALING_TICKS: u16 = 50;

    /// Zero while it is slain.
    pub fn health(&self, tick: u64) -> u16 {
        let row = self.kind.row();
        let left = row.health_max.saturating_sub(self.wounds);
        let whole_after = if left == 0 { row.respawn_ticks } else { Self::HEALING_TICKS };
        let ticks_in_peace = moment(tick).saturating_sub(self.struck_at);
        if ticks_in_peace >= whole_after.into() { row.health_max } else { left }
    }

    /// Notes a blow of `citizen`, and says whether enough citizens are fighting for it to wound.
    pub(crate) fn engage(&mut self, citizen: u32, tick: u64) -> bool {
        let (needed, now) = (self.kind.row().party, moment(tick));
        if needed <= 1 {
            return true;
        }
        let is_fighting = |foe: &Foe| now.saturating_sub(foe.at) < PARTY_TICKS;
        let known = self.party.into_iter().flatten().flatten();
        let mut others = known.filter(|foe| foe.citizen != citizen && is_fighting(foe));
        let party = [Some(Foe { citizen, at: now }), others.next(), others.next()];
        self.party = Some(party);
        party.iter().flatten().count() >= needed.into()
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
