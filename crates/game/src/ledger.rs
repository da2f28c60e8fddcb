//! The state as a game sees it, and what each use of it costs.

use crate::{Area, Entity, EntityId};
use alloc::vec::Vec;

/// A read returns what was last set, also within a tick.
///
/// A write that breaks a limit fails the whole call in a [strict](crate::Game::strict_since) version
/// of the rules. In an earlier version only that write is dropped. Witnesses log both.
pub trait Ledger {
    /// `None` if the id is vacant, or is not below [`IDS_MAX`](crate::IDS_MAX).
    fn entity(&self, id: EntityId) -> Option<Entity<'_>>;

    /// The entity must [fit](Entity::fits), and the id must be below [`IDS_MAX`](crate::IDS_MAX) and
    /// not a citizen's slot in which nobody has joined. The default entity deletes any but a citizen.
    ///
    /// A citizen changes its area only in its own actions, since its client relies on that. In any
    /// other call its area stays as it was. An area that is not on the map counts as nowhere.
    fn set_entity(&mut self, id: EntityId, entity: &Entity);

    /// `None` if the entity has no such page. Also `None` if this witness's disk has damaged the page:
    /// the engine then discards the tick, whatever the game does next, and runs it again.
    fn page(&mut self, id: EntityId, number: u32) -> Option<Vec<u8>>;

    /// Replaces one of an entity's pages, or adds the next one. The limits are [`PAGES_MAX`](crate::PAGES_MAX),
    /// [`PAGE_BYTES_MAX`](crate::PAGE_BYTES_MAX), no gap in the numbers, and the same ids as for an entity.
    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>);

    /// Writes the entity under a vacant id that is no citizen's slot. Ids rise from the end of the first
    /// state, and a deleted entity's comes again only after all others. `None` if the next 256 ids are all
    /// taken; the next call looks further.
    fn create(&mut self, entity: &Entity) -> Option<EntityId>;

    /// Asks for [`Game::wake`](crate::Game::wake) at the end of `tick`, or of the next tick if that is
    /// later. Asking twice for one id and tick gives one call. A timer cannot be cancelled. With
    /// [`TIMERS_MAX`] waiting, the call that asks fails instead.
    fn wake(&mut self, id: EntityId, tick: u64);

    /// The entities that were visible in the area when this tick began, by rising id. That leaves out
    /// entities without a sight, and citizens who are resting.
    fn in_area(&self, area: Area) -> Vec<EntityId>;

    /// Who signed the running action or join. `None` in every other call.
    fn signer(&self) -> Option<Signer>;
}

/// One of a citizen's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signer {
    /// An Ed25519 public key.
    pub key: [u8; 32],
    /// False for a guest key, such as one that the player gave to a bot.
    pub is_owner: bool,
}

/// No timer can be set in a tick that begins with so many waiting.
pub const TIMERS_MAX: u32 = 1 << 24;

/// The budget of a call, and what each use of the [`Ledger`] takes from it.
pub mod steps {
    /// An action has so many for each unit of its price. A settlement has as many again for each
    /// action that waits for it.
    pub const PER_UNIT: u32 = 32;
    /// The budget of one call of `wake` or `migrate`.
    pub const PER_WAKE: u32 = 1024;

    pub const ENTITY: u32 = 1;
    /// And one more for each [`BODY_BYTES_PER_STEP`].
    pub const SET_ENTITY: u32 = 4;
    pub const BODY_BYTES_PER_STEP: usize = 512;
    pub const PAGE: u32 = 8;
    pub const SET_PAGE: u32 = 16;
    /// Beside the cost of writing the entity.
    pub const CREATE: u32 = 8;
    pub const WAKE: u32 = 8;
    /// And one more for each [`IDS_PER_STEP`] that it returns.
    pub const IN_AREA: u32 = 4;
    pub const IDS_PER_STEP: usize = 32;
}
