//! The interface between the engine and a game: implement [`Game`], and witnesses can run it.
//!
//! The engine owns the accounts. Before a game sees an action, the engine has checked the key, the
//! sequence number, the expiry and the allowance, and it handles joins and changes of keys itself.
//! A game reaches the state only through a [`Ledger`], which never carries an account, so no game
//! and no amendment can make an action apply twice. Scenes are cut from the stored [`Entity`]
//! without running any code of the game.
//!
//! A call that panics is undone, and the world goes on. A game that runs as a WebAssembly module cannot
//! be nondeterministic. One that is compiled into a program must see to that itself: no clock, float,
//! hash map, `usize` in a result, or state of its own. It must also keep every version of its rules,
//! panics included, so that history replays. `docs/reference/game-api.md` is the guide.

#![no_std]

extern crate alloc;

mod entity;
mod ledger;
mod world;

pub use entity::{Entity, Sight};
pub use ledger::{Ledger, Signer, TIMERS_MAX, steps};
pub use serde_json::Value as Json;
pub use world::{Area, WorldParams};

use alloc::{string::String, vec::Vec};

/// An entity's place in the state. A citizen is an entity.
pub type EntityId = u32;

/// The ids from here to 2^24 are the engine's, and no game can read or write them.
pub const IDS_MAX: EntityId = (1 << 24) - 1024;
/// A longer outcome is cut off.
pub const OUTCOME_BYTES_MAX: usize = 256;
pub const PAGE_BYTES_MAX: usize = 4096;
/// The most pages of one entity.
pub const PAGES_MAX: u32 = 4096;
/// A timer whose call failed is set again for so many ticks later, so that fixed rules still get it.
pub const WAKE_RETRY_TICKS: u64 = 100;

/// A game's rules, in all their versions.
pub trait Game: core::fmt::Debug + Sync {
    /// The name in the founding record. A witness refuses to run a world of another game.
    fn name(&self) -> &'static str;

    /// Versions start at 1. A witness stops before a tick that needs a later one than this.
    fn version_newest(&self) -> u32 {
        1
    }

    /// The first version in which a call fails if it overspends its [`steps`], makes a write that breaks
    /// a limit, or returns an outcome that is too long or looks like the engine's. A new native game
    /// says `Some(1)`, and one with a history names a new version, since the ticks before must replay as they ran.
    /// A module is always strict, and is not asked.
    fn strict_since(&self) -> Option<u32> {
        None
    }

    /// Says what is wrong with a world's parameters, before it is founded or run.
    fn check(&self, _context: &Context) -> Result<(), &'static str> {
        Ok(())
    }

    /// Writes one entity of the first state, with its pages. The engine calls this for each of
    /// [`WorldParams::first_ids`], in any order and on many threads, so the ledger holds only `id`.
    fn first(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger);

    /// Whether the [signer](Ledger::signer) may become citizen `id`. A refused join changes nothing and
    /// gets no receipt. A gateway asks this too, with a seed of zeros, so as to tell the player.
    ///
    /// Any stranger can make a gateway ask, so this cannot read pages, which are on disk. Keep a list of
    /// invited keys in bodies: one holds 128, and a key's first bytes can choose the entity.
    fn may_join(
        &self,
        _context: &Context,
        _id: EntityId,
        _name: &str,
        _ledger: &dyn Ledger,
    ) -> bool {
        true
    }

    /// Writes a newcomer's entity, and returns the outcome for its receipt. If the slot was a lapsed
    /// citizen's, the ledger still has that one's entity. A join that panics counts as refused.
    fn join(&self, context: &Context, id: EntityId, name: &str, ledger: &mut dyn Ledger)
    -> Vec<u8>;

    /// Runs one action, whose verb may be any bytes. The action has used its sequence number and
    /// gets a receipt whatever happens here, so a failure is an outcome like any other.
    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied;

    /// Runs once, after all of a tick's actions, for each entity that some of them named in
    /// [`Applied::settle`], by rising id. A market can clear here at one price.
    ///
    /// `waiting` has those actions in the order in which they were applied, and is never empty. They
    /// pay for this call, so its cost must be in proportion to their number, and be part of their price.
    fn settle(
        &self,
        _context: &Context,
        _id: EntityId,
        _waiting: &mut [Waiting],
        _ledger: &mut dyn Ledger,
    ) {
    }

    /// Runs for each timer that was set with [`Ledger::wake`], after the tick's settlements, by rising
    /// tick and id. Timers have a capped share of each tick's work, so one may run late, but never early.
    /// A call that fails is undone, and made again [`WAKE_RETRY_TICKS`] later.
    fn wake(&self, _context: &Context, _id: EntityId, _ledger: &mut dyn Ledger) {}

    /// Whether [`Self::migrate`] must visit every entity when this version begins.
    fn migrates(&self, _version: u32) -> bool {
        false
    }

    /// Brings one entity into the form of `version`. From that version's first tick on, the engine calls
    /// this for some entities in each tick, by rising id. Play goes on meanwhile, so the rules must read
    /// both forms, and this may meet an entity that has the new one already. A call that fails is undone.
    fn migrate(&self, _context: &Context, _version: u32, _id: EntityId, _ledger: &mut dyn Ledger) {}

    /// What [`Self::apply`] will read beside the citizen's own entity. This is only a hint, for
    /// reading ahead and for running turns side by side. A wrong one costs time and changes no result,
    /// and so does a panic. The verb may be any bytes but the engine's, and the action may yet be refused.
    fn reads(&self, _context: &Context, _call: &Call) -> Reads {
        Reads::default()
    }

    /// Whether [`Self::apply`] may ask for a settlement. Actions for which this says no run while
    /// the tick's settlements do. Like [`Self::reads`], this is only a hint.
    fn may_settle(&self, _context: &Context, _call: &Call) -> bool {
        true
    }

    /// The game's bytes as people should see them, in the HTTP API and in reports. They may have been
    /// written by any version up to the context's. For `None` or a panic, the engine shows them in hex.
    fn describe(&self, _context: &Context, _subject: Subject) -> Option<Json> {
        None
    }

    /// The bytes of the verb that [`Self::describe`] shows as this JSON, or what is wrong with it.
    /// Only `hollowmere act verb` asks, on a player's own machine.
    fn parse_verb(&self, _context: &Context, _json: &str) -> Result<Vec<u8>, String> {
        Err("this game reads no verbs from JSON".into())
    }
}

/// What every call knows.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    pub world: &'a WorldParams,
    /// How many [slots](WorldParams::is_slot) the witnesses have added by vote.
    pub added_slots: u32,
    /// The founding record's `game_params`, which mean nothing to the engine.
    pub params: &'a str,
    /// The version of the rules that is in force in `tick`.
    pub version: u32,
    /// 0 for the first state.
    pub tick: u64,
    /// For dice: new in each tick, and the same on every witness. It comes from a signature of the
    /// leader's, so nobody else can know it before the tick's actions are fixed. It is all zeros in the
    /// calls that are no part of a tick: `check`, `first`, `reads`, `may_settle` and `describe`.
    pub seed: [u8; 32],
    /// False in a tick without actions, which has no leader's signature: anyone can work out its seed
    /// in advance. A timer whose dice matter can wait for a tick in which this is true.
    pub is_seed_secret: bool,
}

impl<'a> Context<'a> {
    /// For the first state of a world that has version 1 of the rules and no parameters of the game.
    pub fn new(world: &'a WorldParams) -> Self {
        Self {
            world,
            added_slots: 0,
            params: "",
            version: 1,
            tick: 0,
            seed: [0; 32],
            is_seed_secret: false,
        }
    }
}

/// An action, without its key and its expiry.
#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    pub citizen: EntityId,
    /// The player chooses it, so keep it out of dice.
    pub sequence: u64,
    /// At most 256 bytes. The top three bits of the first byte, plus one, are the action's price in
    /// units of work. Verbs that begin with 0x4c, 0x4d, 0x4e or 0xe0 are the engine's.
    pub verb: &'a [u8],
}

impl Call<'_> {
    /// In units of work, from 1 to 8.
    #[inline]
    pub fn price(&self) -> u8 {
        1 + self.verb.first().map_or(0, |tag| tag >> 5)
    }
}

/// What came of an action.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// For the receipt. Outcomes that begin with 0xfe or 0xff would be mistaken for the engine's.
    pub outcome: Vec<u8>,
    /// Whether the citizen now owns something worth keeping. Until one of its actions says so, a
    /// citizen who stays away for long lapses, and a newcomer may take its slot.
    pub has_earned: bool,
    /// An entity for which [`Game::settle`] must run in this tick, with this action among those waiting.
    pub settle: Option<EntityId>,
}

/// An action that waits for [`Game::settle`], which may still change its outcome.
#[derive(Clone, Debug)]
pub struct Waiting<'a> {
    /// Its place among those waiting, from 0. The engine finds it again by this, so a game may sort them.
    pub place: u32,
    pub call: Call<'a>,
    pub outcome: Vec<u8>,
}

/// The result of [`Game::reads`]. The entity and the page need not exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reads {
    pub entity: Option<EntityId>,
    /// An entity's id, and the number of one of its pages.
    pub page: Option<(EntityId, u32)>,
    /// Has no effect: the engine sees for itself which actions name the same entity.
    pub is_contended: bool,
}

/// What [`Game::describe`] is asked about.
#[derive(Clone, Copy, Debug)]
pub enum Subject<'a> {
    Verb(&'a [u8]),
    Outcome(&'a [u8]),
    Entity(&'a Entity<'a>),
    Sight(&'a [u8]),
    Page(&'a [u8]),
}
