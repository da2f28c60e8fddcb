//! The game: what each action does to the world. `docs/reference/rules.md` specifies every byte.
//!
//! The rules are a pure function of the state, the tick number and the actions. They know nothing
//! of clocks, hashes, keys, signatures or witnesses, and count in integers only.
//!
//! They are also lazy. A walk, a creature's roaming, regrowth and healing are stored once and read
//! as functions of the tick number, so a tick without actions changes no record.
//!
//! - [`Hollowmere`] is the game as the engine runs it, and `turn` and `labour` have what each verb does.
//! - `market`, `clearing`, `auction`, `dealings` and `land` have what passes between citizens.
//! - `society` has handles, friends, mute lists and letters.
//! - `tables` has every good, recipe, creature and quest.
//! - [`Audit`] checks that goods are conserved, and [`play`] chooses a bot's next verb.

#![no_std]
// Each of these has split or halted a real network: see docs/internals/incidents.md. Clocks and hash maps
// live in `std`, and `clippy.toml` bans them again in case that is ever linked.
#![deny(
    clippy::arithmetic_side_effects,
    clippy::cast_possible_wrap,
    clippy::disallowed_methods,
    clippy::disallowed_types,
    clippy::expect_used,
    clippy::float_arithmetic,
    clippy::indexing_slicing,
    clippy::panic,
    clippy::unreachable,
    clippy::unwrap_used
)]

extern crate alloc;

/// Gives plain data the derives that all of it shares.
macro_rules! data {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserializeBounded)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(rename_all = "snake_case")]
        $item
    )*};
}

/// Gives `encode` and `decode` to the types that travel as opaque bytes.
macro_rules! bytes {
    ($($name:ty),*) => {$(
        impl $name {
            pub fn encode(&self) -> alloc::vec::Vec<u8> {
                // Measured first, because a page may be kept in memory for long.
                let length = borsh::object_length(self).unwrap_or(0);
                let mut bytes = alloc::vec::Vec::with_capacity(length);
                self.encode_over(&mut bytes);
                bytes
            }

            /// Replaces what `bytes` held, and keeps their allocation.
            pub(crate) fn encode_over(&self, bytes: &mut alloc::vec::Vec<u8>) {
                bytes.clear();
                let written = borsh::BorshSerialize::serialize(self, bytes);
                assert!(written.is_ok(), "writing to memory cannot fail");
            }

            /// `None` unless `bytes` are exactly one canonical encoding.
            pub fn decode(bytes: &[u8]) -> Option<Self> {
                decode(bytes)
            }
        }
    )*};
}

mod auction;
mod audit;
mod career;
mod clearing;
mod dealings;
mod fields;
mod founding;
mod game;
mod goods;
mod labour;
mod land;
mod map;
mod market;
mod page;
mod params;
pub mod play;
mod record;
mod sight;
mod society;
mod tables;
mod turn;
mod verb;

pub use audit::Audit;
pub use career::{Career, Experience, Gear, LEVEL_MAX, Look, STAMINA_MAX, Worn, xp_for};
pub use dealings::{Dealings, Lot, NEWCOMER_GIFT, OFFER_LOTS_MAX, OFFER_TICKS, Offer, Terms};
pub use founding::{first_page, first_record};
#[cfg(not(target_family = "wasm"))]
pub use game::MODULE;
pub use game::{Hollowmere, VERSION_MODULE, VERSION_NATIVE};
pub use goods::Goods;
pub use hollowmere_game::Area;
pub use hollowmere_social as social;
pub use labour::{Dice, Die, FAINT_TICKS};
pub use land::{CLAIM_COINS, DAY_TICKS, TENURE_TICKS_MAX};
pub use map::{AREA_TILES, Terrain, Tile, WALK_TILES_MAX, Walk, hash, terrain};
pub use market::{
    Book, Level, NO_POOL, ORDERS_MAX, Order, PRICE_STEPS, Pool, Side, Spare, VERSION_SAFE_STAKES,
    can_lose_stakes,
};
pub use page::{Page, PageKind};
pub use params::{AREA_THINGS_MAX, Params};
pub use record::{Citizen, Creature, Foe, PARTY_TICKS, Plot, Record, Resource, Speech};
pub use sight::{PART_BODY, PART_NAME, PART_OFFER, PART_SPEECH, PART_THING, SPEECH_TICKS, Sight};
pub use society::{VERSION_SOCIAL, split_name};
pub use tables::{
    CreatureKind, CreatureRow, GearRow, Goal, Good, GoodRow, Quest, QuestRow, Recipe, RecipeRow,
    Region, RegionRow, ResourceKind, ResourceRow, Skill, Slot,
};
pub use turn::REACH;
pub use verb::{Failure, Harm, Outcome, SPEECH_BYTES_MAX, Verb};

bytes!(Verb, Outcome, Sight, Page);

/// Checks every claimed length before allocating for it. The budget never decides a result: no value
/// here takes twice its encoding in memory on any machine, so what exceeds it is cut short anyway.
#[inline]
fn decode_first<T: borsh::BorshDeserializeBounded>(bytes: &mut &[u8]) -> Option<T> {
    let mut budget = borsh::Budget::from_bytes(bytes.len().saturating_mul(2));
    T::deserialize_bounded_alloc(bytes, &mut budget).ok()
}

#[inline]
fn decode<T: borsh::BorshDeserializeBounded>(mut bytes: &[u8]) -> Option<T> {
    decode_first(&mut bytes).filter(|_| bytes.is_empty())
}

/// A tick number as the game stores it. 32 bits keep sights small, and last for 81 years.
fn moment(tick: u64) -> u32 {
    u32::try_from(tick).unwrap_or(u32::MAX)
}
