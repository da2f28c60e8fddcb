//! The first state. Each entity and each page follows from the parameters and its own number alone,
//! so they can be made in any order and on any number of threads.

use crate::{
    Citizen, Creature, Good, Goods, Page, PageKind, Params, Plot, Record, Resource, ResourceKind,
    Skill, TENURE_TICKS_MAX, Terrain, Tile, Walk, Worn, hash,
    page::{PAGE_BYTES_MAX, PAGE_BYTES_MIN},
    terrain, xp_for,
};
use alloc::{string::String, vec::Vec};
use hollowmere_game::PAGES_MAX;

const PAGE_BYTES_MEAN: u64 = (PAGE_BYTES_MIN + PAGE_BYTES_MAX) as u64 / 2;
const CITIZEN_BYTES_MEAN: u64 = 318;
const THING_BYTES_MEAN: u64 = 20;

/// `None` for a vacant id.
pub fn first_record(params: &Params, id: u32) -> Option<Record> {
    if id < params.citizens {
        return Some(Record::Citizen(citizen(params, id)));
    }
    params.things().contains(&id).then(|| thing(params, id))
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
    // They have played for a while, but not long enough for the Wyrm.
    for skill in Skill::ALL {
        citizen.career.learn(skill, xp_for(chance.below(8).saturating_add(7) as u8));
    }
    let mut wear = |goods: [Option<Good>; 3]| chance.pick(goods).map(Worn::new);
    let gear = &mut citizen.career.gear;
    gear.tool = wear([None, Some(Good::Tool), Some(Good::IronTool)]);
    gear.weapon = wear([None, Some(Good::Club), Some(Good::Sword)]);
    gear.armour = wear([None, Some(Good::Cloak), Some(Good::Jerkin)]);
    // Three of every four plots go to the founding citizens, in order, while there are both.
    let plot = (id / 3).saturating_mul(4).saturating_add(id % 3);
    let index = plot.saturating_mul(4) | 3;
    citizen.plot =
        (index < params.thing_count()).then(|| params.first_thing().saturating_add(index));
    citizen
}

/// Of every four things, two are resources, one is a creature and the last is a plot.
fn thing(params: &Params, id: u32) -> Record {
    let mut chance = Chance::new(params, Purpose::Record, id, 0);
    let (index, area) = (id.saturating_sub(params.first_thing()), params.area_of_thing(id));
    let (tile, region) = (place(params, id), params.region(area).row());
    match index % 4 {
        1 => {
            let is_first = id.saturating_sub(params.things_in(area).start) < 4;
            let roamer = chance.one_of(region.creatures).unwrap_or(crate::CreatureKind::Hare);
            let ward = id.saturating_sub(1);
            let (kind, den) = match prize(params, ward).and_then(|kind| kind.row().guard) {
                Some(guard) => (guard, beside(params, place(params, ward))),
                None => (region.lair.filter(|_| is_first).unwrap_or(roamer), tile),
            };
            Record::Creature(Creature { kind, den, wounds: 0, struck_at: 0, party: None })
        }
        3 => {
            let plot = index / 4;
            let owner = (plot / 4).saturating_mul(3).saturating_add(plot % 4);
            let owner = (plot % 4 != 3 && owner < params.citizens).then_some(owner);
            let size = owner.map_or(0, |_| (chance.below(64) >> chance.below(4)).saturating_add(1));
            let held_until = owner.map_or(0, |_| TENURE_TICKS_MAX);
            Record::Plot(Plot { tile, owner, size, held_until })
        }
        _ => {
            let kind = prize(params, id).or(chance.one_of(region.resources));
            let kind = kind.unwrap_or(ResourceKind::Tree);
            Record::Resource(Resource { kind, tile, full_at: 0 })
        }
    }
}

/// The guarded resource at this id, if it is one. Its guard has the next id, in the same area, and
/// is not the area's first creature.
fn prize(params: &Params, id: u32) -> Option<ResourceKind> {
    let area = params.area_of_thing(id);
    let things = params.things_in(area);
    let has_room = (things.start.saturating_add(4)..things.end.saturating_sub(1)).contains(&id);
    let mut chance = Chance::new(params, Purpose::Prize, id, 0);
    let is_first_of_four = id.saturating_sub(params.first_thing()).is_multiple_of(4);
    let is_prize = has_room && is_first_of_four && chance.below(2) == 0;
    chance.one_of(params.region(area).row().prizes).filter(|_| is_prize)
}

/// An open tile of the same area, two steps away.
fn beside(params: &Params, tile: Tile) -> Tile {
    let near = [(2, 0), (0, 2), (2, 2)].map(|(x, y)| Tile { x: tile.x ^ x, y: tile.y ^ y });
    near.into_iter().find(|&near| terrain(params, near).is_open()).unwrap_or(tile)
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
    Prize,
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

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> Option<T> {
        choices.get(self.below(choices.len() as u32) as usize).copied()
    }

    /// What a life in the world has left in a bag or a vault.
    fn goods(&mut self) -> Goods {
        use Good::*;
        let kinds: [(&[Good], u32, u32); 4] = [
            (&[Coin], 2_000, 8_000),
            (&[Wood, Stone, Ore, Herb, Hide], 60, 200),
            (&[Plank, Brick, Iron, Salve], 10, 40),
            (&[Tool, Sword, Cloak], 0, 2),
        ];
        let mut goods = Goods::default();
        for (kind, least, spread) in kinds {
            for &good in kind {
                goods.add(good, self.below(spread).saturating_add(least).into());
            }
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
