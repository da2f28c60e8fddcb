//! What citizens own, and the recipes that turn one good into another.

use core::ops::{Index, IndexMut};

data! {
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Good {
        Coin,
        Wood,
        Stone,
        Ore,
        Herb,
        Hide,
        Plank,
        Brick,
        Iron,
        /// Used up by itself, in place of fainting.
        Salve,
        /// Doubles what its holder gathers.
        Tool,
        /// Doubles its holder's blows.
        Sword,
        /// Softens the blows that its holder takes.
        Cloak,
    }

    #[derive(Copy)]
    pub enum Recipe {
        Plank,
        Brick,
        Iron,
        Salve,
        Tool,
        Sword,
        Cloak,
        /// A cloak woven from herbs, for those who would not hunt. New in version 2.
        WovenCloak,
    }

    /// An amount of every good. JSON shows it as a map without the zeros.
    #[derive(Copy, Default)]
    #[serde(from = "json::Map", into = "json::Map")]
    pub struct Goods([u64; 13]);
}

impl Good {
    pub const ALL: [Good; 13] = {
        use Good::*;
        [Coin, Wood, Stone, Ore, Herb, Hide, Plank, Brick, Iron, Salve, Tool, Sword, Cloak]
    };

    /// How much one of these adds to a house, if it is a building material.
    pub fn house_size(self) -> Option<u32> {
        match self {
            Good::Wood | Good::Stone => Some(1),
            Good::Plank | Good::Brick => Some(3),
            _ => None,
        }
    }
}

impl Recipe {
    pub const ALL: [Recipe; 8] = {
        use Recipe::*;
        [Plank, Brick, Iron, Salve, Tool, Sword, Cloak, WovenCloak]
    };

    pub fn inputs(self) -> &'static [(Good, u64)] {
        match self {
            Recipe::Plank => &[(Good::Wood, 2)],
            Recipe::Brick => &[(Good::Stone, 2)],
            Recipe::Iron => &[(Good::Ore, 2), (Good::Wood, 1)],
            Recipe::Salve => &[(Good::Herb, 2)],
            Recipe::Tool => &[(Good::Plank, 1), (Good::Stone, 2)],
            Recipe::Sword => &[(Good::Iron, 2), (Good::Plank, 1)],
            Recipe::Cloak => &[(Good::Hide, 3)],
            Recipe::WovenCloak => &[(Good::Herb, 6)],
        }
    }

    /// Every recipe makes one of this.
    pub fn output(self) -> Good {
        match self {
            Recipe::Plank => Good::Plank,
            Recipe::Brick => Good::Brick,
            Recipe::Iron => Good::Iron,
            Recipe::Salve => Good::Salve,
            Recipe::Tool => Good::Tool,
            Recipe::Sword => Good::Sword,
            Recipe::Cloak | Recipe::WovenCloak => Good::Cloak,
        }
    }

    /// The first rules version that knows this recipe.
    pub fn since_version(self) -> u32 {
        if self == Recipe::WovenCloak { 2 } else { 1 }
    }
}

impl Goods {
    pub fn of(amounts: &[(Good, u64)]) -> Goods {
        let mut goods = Goods::default();
        goods.add_all(amounts.iter().copied());
        goods
    }

    /// The goods of which there is at least one.
    pub fn iter(&self) -> impl Iterator<Item = (Good, u64)> + use<> {
        Good::ALL.into_iter().zip(self.0).filter(|&(_, amount)| amount > 0)
    }

    pub fn has_all(&self, amounts: &[(Good, u64)]) -> bool {
        amounts.iter().all(|&(good, amount)| self[good] >= amount)
    }

    /// No action brings 2^6 of anything into the world, so the bound is 2^58 actions away.
    pub fn add(&mut self, good: Good, amount: u64) {
        self[good] = self[good].saturating_add(amount);
    }

    pub fn add_all(&mut self, amounts: impl IntoIterator<Item = (Good, u64)>) {
        for (good, amount) in amounts {
            self.add(good, amount);
        }
    }

    /// Takes all of `amount`, or nothing.
    pub fn take(&mut self, good: Good, amount: u64) -> Option<()> {
        self[good] = self[good].checked_sub(amount)?;
        Some(())
    }
}

#[expect(clippy::indexing_slicing, reason = "there is a place for every good")]
impl Index<Good> for Goods {
    type Output = u64;

    fn index(&self, good: Good) -> &u64 {
        &self.0[good as usize]
    }
}

#[expect(clippy::indexing_slicing, reason = "there is a place for every good")]
impl IndexMut<Good> for Goods {
    fn index_mut(&mut self, good: Good) -> &mut u64 {
        &mut self.0[good as usize]
    }
}

mod json {
    use super::{Good, Goods};

    pub type Map = alloc::collections::BTreeMap<Good, u64>;

    impl From<Goods> for Map {
        fn from(goods: Goods) -> Map {
            goods.iter().collect()
        }
    }

    impl From<Map> for Goods {
        fn from(map: Map) -> Goods {
            let mut goods = Goods::default();
            goods.add_all(map);
            goods
        }
    }
}
