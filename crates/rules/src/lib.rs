//! The game: what each action does to the world. `docs/rules.md` specifies every byte.
//!
//! The rules are a pure function of the state, the tick number and the actions. They know nothing
//! of clocks, hashes, signatures or witnesses, and count in integers only.
//!
//! They are also lazy. A walk, a creature's roaming, regrowth and healing are stored once and read
//! as functions of the tick number, so a tick without actions changes no record.
//!
//! - [`Params`], [`first_entity`] and [`first_page`] make the first state.
//! - [`Tick::apply`] runs one action against a [`Ledger`]; [`reads`] says what it will read.
//! - [`admit`] tells a door what a tick would say of an action.
//! - [`sights`] derives what others see of an entity.
//! - [`Audit`] checks that goods are conserved, and [`play`] chooses a bot's next verb.

#![no_std]
// Each of these has split or halted a real network: see docs/incidents.md. Clocks and hash maps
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
        #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
        #[cfg_attr(feature = "serde", serde(rename_all = "snake_case"))]
        $item
    )*};
}

/// Gives `encode` and `decode` to the types that travel as opaque bytes.
macro_rules! bytes {
    ($($name:ty),*) => {$(
        impl $name {
            pub fn encode(&self) -> alloc::vec::Vec<u8> {
                // Measured first, because a record is kept in memory for as long as the world runs.
                let length = borsh::object_length(self).unwrap_or(0);
                let mut bytes = alloc::vec::Vec::with_capacity(length);
                let written = borsh::BorshSerialize::serialize(self, &mut bytes);
                assert!(written.is_ok(), "writing to memory cannot fail");
                bytes
            }

            /// `None` unless `bytes` are exactly one canonical encoding.
            pub fn decode(bytes: &[u8]) -> Option<Self> {
                decode(bytes)
            }
        }
    )*};
}

mod audit;
mod founding;
mod game;
mod goods;
mod keys;
mod map;
mod market;
mod memory;
mod page;
mod params;
pub mod play;
mod record;
mod sight;
pub mod testing;
mod tick;
mod verb;

pub use audit::Audit;
pub use founding::{FirstEntity, first_entity, first_page, first_record};
pub use game::{CLAIM_COINS, NEWCOMER_GIFT, REACH};
pub use goods::{Good, Goods, Recipe};
pub use keys::{ALLOWANCE_BURST, ALLOWANCE_PER_TICK, Allowance, Key, Keys, Window};
pub use map::{AREA_TILES, Area, Terrain, Tile, WALK_TILES_MAX, Walk, hash, terrain};
pub use market::{BOOK_SIDE_MAX, Book, Order, Side};
pub use memory::MemoryLedger;
pub use page::{PAGE_BYTES_MAX, PAGES_MAX, Page, PageKind};
pub use params::{AREA_THINGS_MAX, IDS_MAX, Params, ParamsError};
pub use record::{
    Citizen, Creature, CreatureKind, Plot, RECORD_BYTES_MAX, Record, Resource, ResourceKind, Speech,
};
pub use sight::{
    PART_BODY, PART_NAME, PART_SPEECH, PART_THING, Parts, RESTING_AFTER_TICKS, SPEECH_TICKS, Sight,
    area_of, sights, sights_with,
};
pub use tick::{
    EXPIRY_TICKS_MAX, Ledger, Reads, Refusal, Request, Tick, UnknownVersion, VERSION_NEWEST, admit,
    is_open, lapse_ticks, reads,
};
pub use verb::{Failure, NAME_BYTES_MAX, Outcome, SPEECH_BYTES_MAX, Verb};

bytes!(Verb, Outcome, Record, Sight, Page);

/// Checks every claimed length before allocating for it. The budget never decides a result: no value
/// here takes twice its encoding in memory on any machine, so what exceeds it is cut short anyway.
fn decode<T: borsh::BorshDeserializeBounded>(mut bytes: &[u8]) -> Option<T> {
    let mut budget = borsh::Budget::from_bytes(bytes.len().saturating_mul(2));
    let value = T::deserialize_bounded_alloc(&mut bytes, &mut budget).ok()?;
    bytes.is_empty().then_some(value)
}

/// A tick number as the game stores it. 32 bits keep sights small, and last for 81 years.
fn moment(tick: u64) -> u32 {
    u32::try_from(tick).unwrap_or(u32::MAX)
}
