//! The first state. Each entity and each page follows from the parameters and its own number alone,
//! so they can be made in any order and on any number of threads.

use crate::{
    Book, Citizen, Creature, CreatureKind, Good, Goods, Page, PageKind, Params, Plot, Record,
    Resource, ResourceKind, Terrain, Tile, Walk, hash,
    page::{PAGE_BYTES_MAX, PAGE_BYTES_MIN},
    params::BOOKS,
    terrain,
};
use alloc::{string::String, vec::Vec};
use hollowmere_game::PAGES_MAX;

const PAGE_BYTES_MEAN: u64 = (PAGE_BYTES_MIN + PAGE_BYTES_MAX) as u64 / 2;
const CITIZEN_BYTES_MEAN: u64 = 273;
const THING_BYTES_MEAN: u64 = 19;

/// `None` for a vacant id.
pub fn first_record(params: &Params, id: u32) -> Option<Record> {
    if id < params.citizens {
        return Some(Record::Citizen(citizen(params, id)));
    }
    let other = id.checked_sub(params.citizen_slots)?;
    if other >= params.entities.saturating_sub(params.citizens) {
        return None;
    }
    Some(match other.checked_sub(BOOKS) {
        None => Record::Book(Book::new(*Good::ALL.get(other.saturating_add(1) as usize)?)),
        Some(index) => thing(params, id, index),
    })
}

pub fn first_page(params: &Params, id: u32, number: u32) -> Vec<u8> {
    let mut chance = Chance::new(params, Purpose::Page, id, number);
    let kind = match (id < params.citizens, number % 2) {
        (true, 0) => PageKind::Vault(chance.goods()),
        (true, _) => PageKind::Journal,
        (false, _) => PageKind::House,
    };
    let bytes = PAGE_BYTES_MIN.saturating_add(chance.below(PAGE_BYTES_MAX - PAGE_BYTES_MIN + 1));
    let mut page = Page::blank(kind, bytes);
    let (words, rest) = page.scroll.as_chunks_mut();
    for word in words.iter_mut() {
        *word = chance.next().to_le_bytes();
    }
    for byte in rest.iter_mut() {
        *byte = chance.next() as u8;
    }
    page.encode()
}

fn citizen(params: &Params, id: u32) -> Citizen {
    let mut chance = Chance::new(params, Purpose::Record, id, 0);
    let area = params.area(chance.below(params.area_count()));
    let anywhere = Tile::in_area(area, chance.below(32), chance.below(32));
    let is_open = terrain(params, anywhere).is_open();
    let at = if is_open { anywhere } else { Tile::road_in(area, chance.below(64)) };
    let mut citizen = Citizen::new(chance.name(), Walk::standing(at, 0), chance.goods());
    citizen.vaults = first_vaults(params, id);
    // Three of every four plots go to the founding citizens, in order, while there are both.
    let plot = (id / 3).saturating_mul(4).saturating_add(id % 3);
    let index = plot.saturating_mul(4) | 3;
    citizen.plot =
        (index < params.thing_count()).then(|| params.first_thing().saturating_add(index));
    citizen
}

/// Of every four things, two are resources, one is a creature and the last is a plot.
fn thing(params: &Params, id: u32, index: u32) -> Record {
    let mut chance = Chance::new(params, Purpose::Record, id, 0);
    let tile = place(params, id);
    match index % 4 {
        1 => {
            use CreatureKind::*;
            let kind = chance.pick([Hare, Hare, Boar, Boar, Wolf]);
            Record::Creature(Creature { kind, den: tile, wounds: 0, struck_at: 0 })
        }
        3 => {
            let plot = index / 4;
            let owner = (plot / 4).saturating_mul(3).saturating_add(plot % 4);
            let owner = (plot % 4 != 3 && owner < params.citizens).then_some(owner);
            let size = owner.map_or(0, |_| (chance.below(64) >> chance.below(4)).saturating_add(1));
            Record::Plot(Plot { tile, owner, size })
        }
        _ => {
            use ResourceKind::*;
            let kind = chance.pick([Tree, Tree, Tree, Tree, Quarry, Quarry, Herbs, Herbs, Vein]);
            Record::Resource(Resource { kind, tile, full_at: 0 })
        }
    }
}

/// A patch of grass in the thing's area. Each thing draws from its own share of the area's tiles,
/// so that two do not stand on one.
fn place(params: &Params, id: u32) -> Tile {
    let area = params.area_of_thing(id);
    let things = params.things_in(area);
    let key = hash(params.seed32(), area.leaf(), u32::MAX);
    let shuffle = |n: u32, key: u32| {
        let n = (n ^ key).wrapping_mul(421) & 1023;
        n ^ n >> 5
    };
    (id.saturating_sub(things.start)..1024)
        .step_by(things.len().max(1))
        .map(|n| shuffle(shuffle(n, key), key >> 10))
        .map(|n| Tile::in_area(area, n, n >> 5))
        .find(|&tile| terrain(params, tile) == Terrain::Grass)
        .unwrap_or_else(|| Tile::road_in(area, id))
}

/// How many pages of the first state go to citizens, and how many to plots.
fn page_budget(params: &Params) -> (u64, u64) {
    let records = u64::from(params.citizens)
        .saturating_mul(CITIZEN_BYTES_MEAN)
        .saturating_add(u64::from(params.thing_count()).saturating_mul(THING_BYTES_MEAN));
    let bytes = u64::from(params.state_mb).saturating_mul(1_000_000).saturating_sub(records);
    let pages = bytes / PAGE_BYTES_MEAN;
    let for_plots = match (params.citizens, params.thing_count() / 4) {
        (0, _) => pages,
        (_, plots) => (pages / 16).min(plots.into()),
    };
    (pages.saturating_sub(for_plots), for_plots)
}

/// The vaults that a citizen is founded with. The number never changes, except from 0 to 1.
pub(crate) fn first_vaults(params: &Params, id: u32) -> u32 {
    if id >= params.citizens {
        return 0;
    }
    share(params, id, page_budget(params).0 / 2, params.citizens)
}

/// The pages that a plot is founded with. The number never changes, except from 0 to 1.
pub(crate) fn house_pages(params: &Params, id: u32) -> u32 {
    match id.checked_sub(params.first_thing()) {
        Some(index) if index % 4 == 3 => {
            share(params, id, page_budget(params).1, params.thing_count() / 4)
        }
        _ => 0,
    }
}

/// One holder's share of `total`. Everyone gets one if there are enough. Of the rest, most get
/// little and a few get four times the mean.
fn share(params: &Params, id: u32, total: u64, holders: u32) -> u32 {
    const ONE: u64 = 1 << 16;
    let mut chance = Chance::new(params, Purpose::Share, id, 0);
    let mean = total.saturating_mul(ONE).checked_div(holders.into()).unwrap_or(0);
    // Stepping by the golden ratio spreads evenly, so even a few holders come close to the total.
    let luck = u64::from(id.wrapping_add(params.seed32()).wrapping_mul(0x9e37_79b1) >> 16);
    let weight = luck.saturating_pow(3) >> 30;
    let uneven = mean.saturating_sub(ONE).saturating_mul(weight) / ONE;
    let rounding = u64::from(chance.below(ONE as u32));
    (mean.min(ONE).saturating_add(uneven).saturating_add(rounding) / ONE)
        .min((PAGES_MAX / 2).into()) as u32
}

enum Purpose {
    Record,
    Share,
    Page,
}

/// A stream of numbers that no compressor can shorten (SplitMix64).
pub(crate) struct Chance(pub u64);

impl Chance {
    fn new(params: &Params, purpose: Purpose, id: u32, number: u32) -> Chance {
        let seed = Chance(params.seed).next() ^ purpose as u64;
        let place = u64::from(id) << 32 | u64::from(number);
        Chance(Chance(Chance(seed).next() ^ place).next())
    }

    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ z >> 31
    }

    pub fn below(&mut self, bound: u32) -> u32 {
        ((self.next() >> 32).wrapping_mul(bound.into()) >> 32) as u32
    }

    #[expect(clippy::indexing_slicing, reason = "drawn below a length that is not zero")]
    pub fn pick<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        const { assert!(N > 0) };
        choices[self.below(N as u32) as usize]
    }

    /// What a life in the world has left in a bag or a vault.
    fn goods(&mut self) -> Goods {
        let mut goods = Goods::default();
        for good in Good::ALL {
            let (least, spread) = match good {
                Good::Coin => (2_000, 8_000),
                Good::Tool | Good::Sword | Good::Cloak => (0, 2),
                Good::Wood | Good::Stone | Good::Ore | Good::Herb | Good::Hide => (60, 200),
                Good::Plank | Good::Brick | Good::Iron | Good::Salve => (10, 40),
            };
            goods.add(good, self.below(spread).saturating_add(least).into());
        }
        goods
    }

    fn name(&mut self) -> String {
        let first =
            ["Al", "Bry", "Cor", "Dun", "Ed", "Fen", "Gil", "Hal", "Is", "Mor", "Os", "Wyn"];
        let middle = ["", "", "a", "e", "i", "o", "da", "li", "ma", "ro"];
        let last = ["bert", "da", "den", "frey", "la", "mund", "na", "ric", "stan", "win", "wyn"];
        [self.pick(first), self.pick(middle), self.pick(last)].concat()
    }
}
