//! The ground, and walks across it. Clients repeat these functions, so they stay tiny.

use crate::{Area, Params, moment};

pub const AREA_TILES: u32 = 32;

/// Short enough that a walker is always in the area it is listed in, or next to it.
pub const WALK_TILES_MAX: u32 = 24;

const WALK_TILES_PER_TICK: u32 = 2;

data! {
    #[derive(Copy)]
    pub struct Tile {
        pub x: u16,
        pub y: u16,
    }

    #[derive(Copy)]
    pub enum Terrain {
        Grass,
        /// Two cross in every area, at its waystone, so no area is cut off.
        Road,
        Water,
        Boulder,
    }

    /// A citizen's last walk. It goes diagonally first, then straight, and stands at its end.
    #[derive(Copy)]
    pub struct Walk {
        pub to: Tile,
        /// Where it began, seen from `to`.
        pub from_dx: i8,
        pub from_dy: i8,
        pub started: u32,
    }
}

/// The game's only source of chance. Anyone can foresee it, and nothing relies on it being secret.
pub fn hash(seed: u32, a: u32, b: u32) -> u32 {
    let stir = |h: u32| {
        let h = (h ^ h >> 16).wrapping_mul(0x7feb_352d);
        let h = (h ^ h >> 15).wrapping_mul(0x846c_a68b);
        h ^ h >> 16
    };
    stir(stir(seed ^ a.wrapping_mul(0x9e37_79b1)) ^ b)
}

/// Beyond the edge of the map is water.
pub fn terrain(params: &Params, tile: Tile) -> Terrain {
    let (x, y) = (u32::from(tile.x), u32::from(tile.y));
    if x.max(y) >= params.tiles_per_side() {
        return Terrain::Water;
    }
    if x % AREA_TILES == 16 || y % AREA_TILES == 16 {
        return Terrain::Road;
    }
    // Every other square of 16 x 16 tiles holds a round pond.
    let pond = hash(!params.seed32(), x >> 4, y >> 4);
    let square_from_centre =
        |v: u32, bits: u32| (v & 15).abs_diff((bits & 7).saturating_add(4)).saturating_pow(2);
    let square = square_from_centre(x, pond >> 1).saturating_add(square_from_centre(y, pond >> 4));
    if pond & 1 == 0 && square <= (pond >> 7 & 7).saturating_add(5) {
        Terrain::Water
    } else if hash(params.seed32(), x, y) & 31 == 0 {
        Terrain::Boulder
    } else {
        Terrain::Grass
    }
}

impl Terrain {
    pub fn is_open(self) -> bool {
        matches!(self, Terrain::Grass | Terrain::Road)
    }
}

impl Tile {
    pub fn area(self) -> Area {
        Area { x: (self.x >> 5) as u8, y: (self.y >> 5) as u8 }
    }

    /// In steps, of which a diagonal is one.
    pub fn distance(self, other: Tile) -> u32 {
        self.x.abs_diff(other.x).max(self.y.abs_diff(other.y)).into()
    }

    /// Wraps below zero, which lands far off the map.
    pub fn offset(self, dx: i16, dy: i16) -> Tile {
        Tile { x: self.x.wrapping_add_signed(dx), y: self.y.wrapping_add_signed(dy) }
    }

    /// Where a walker to `goal` is after `steps` steps.
    pub fn towards(self, goal: Tile, steps: u32) -> Tile {
        let steps = u16::try_from(steps).unwrap_or(u16::MAX);
        let axis = |from: u16, goal: u16| {
            goal.clamp(from.saturating_sub(steps), from.saturating_add(steps))
        };
        Tile { x: axis(self.x, goal.x), y: axis(self.y, goal.y) }
    }

    /// `x` and `y` count from the area's corner, modulo its width.
    pub fn in_area(area: Area, x: u32, y: u32) -> Tile {
        Tile {
            x: u16::from(area.x) << 5 | (x & 31) as u16,
            y: u16::from(area.y) << 5 | (y & 31) as u16,
        }
    }

    pub fn waystone(area: Area) -> Tile {
        Tile::in_area(area, 16, 16)
    }

    /// Any tile of the area, so that travellers do not stand on one another. A road if that is blocked.
    pub(crate) fn open_in(area: Area, params: &Params, chance: u32) -> Tile {
        let anywhere = Tile::in_area(area, chance >> 8, chance >> 16);
        if terrain(params, anywhere).is_open() { anywhere } else { Tile::road_in(area, chance) }
    }

    /// Some tile of the area's two roads.
    pub(crate) fn road_in(area: Area, chance: u32) -> Tile {
        let (x, y) = if chance & 32 == 0 { (chance, 16) } else { (16, chance) };
        Tile::in_area(area, x, y)
    }
}

impl Walk {
    pub fn standing(at: Tile, tick: u64) -> Walk {
        Walk { to: at, from_dx: 0, from_dy: 0, started: moment(tick) }
    }

    /// As far towards `goal` as the ground allows. `None` if not even one step.
    pub fn plan(params: &Params, from: Tile, goal: Tile, tick: u64) -> Option<Walk> {
        let to = (1..=from.distance(goal).min(WALK_TILES_MAX))
            .map(|steps| from.towards(goal, steps))
            .take_while(|&tile| terrain(params, tile).is_open())
            .last()?;
        let back = |from: u16, to: u16| (from.wrapping_sub(to) as u8).cast_signed();
        let (from_dx, from_dy) = (back(from.x, to.x), back(from.y, to.y));
        Some(Walk { to, from_dx, from_dy, started: moment(tick) })
    }

    pub fn position(&self, tick: u64) -> Tile {
        let steps = moment(tick).saturating_sub(self.started).saturating_mul(WALK_TILES_PER_TICK);
        self.to.offset(self.from_dx.into(), self.from_dy.into()).towards(self.to, steps)
    }
}
