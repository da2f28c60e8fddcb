//! The bytes that cross between the engine and a module, as `docs/reference/modules.md` specifies them.
//!
//! The engine writes a [`Head`] at the module's `inbox`, and after it the game's parameters and the
//! input, if those fit. Otherwise the module gets them with `take`. `run` returns the address of an [`Answer`].

use hollowmere_game::{Area, Call, Context, Entity, Reads, Sight, WorldParams};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

#[cfg(target_endian = "big")]
compile_error!("these structs are copied as they are to and from little-endian memory");

pub const INBOX_BYTES: usize = 512;
pub const INLINE_BYTES_MAX: usize = INBOX_BYTES - size_of::<Head>();
/// The most that the import `entity` writes.
pub const ENTITY_BYTES_MAX: usize =
    size_of::<RawEntity>() + Entity::BODY_BYTES_MAX + Entity::SIGHTS_MAX * Sight::BYTES_MAX;
/// In place of an id, a page's length or an area.
pub const NONE: u32 = u32::MAX;

/// The argument of `run`.
pub mod entry {
    pub const ABOUT: u32 = 0;
    pub const CHECK: u32 = 1;
    pub const FIRST: u32 = 2;
    pub const MAY_JOIN: u32 = 3;
    pub const JOIN: u32 = 4;
    pub const APPLY: u32 = 5;
    pub const SETTLE: u32 = 6;
    pub const WAKE: u32 = 7;
    pub const MIGRATE: u32 = 8;
    pub const HINTS: u32 = 9;
    pub const DESCRIBE: u32 = 10;
    pub const PARSE_VERB: u32 = 11;
}

/// [`Head::id`] of [`entry::DESCRIBE`].
pub mod subject {
    pub const VERB: u32 = 0;
    pub const OUTCOME: u32 = 1;
    pub const ENTITY: u32 = 2;
    pub const SIGHT: u32 = 3;
    pub const PAGE: u32 = 4;
}

/// The bits of [`Answer::flags`].
pub mod flag {
    pub const HAS_EARNED: u32 = 1;
    /// [`super::Answer::word`] is an entity to settle.
    pub const SETTLES: u32 = 2;
    pub const REFUSES_JOIN: u32 = 4;
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Head {
    pub seed: [u8; 32],
    pub tick: u64,
    /// An action's sequence number, or a migration's version.
    pub number: u64,
    pub world_seed: u64,
    pub citizens: u32,
    pub citizen_slots: u32,
    pub entities: u32,
    pub state_mb: u32,
    pub areas_per_side: u32,
    pub joins_per_tick: u32,
    pub added_slots: u32,
    pub version: u32,
    pub is_seed_secret: u32,
    /// The citizen or the entity that the call is about.
    pub id: u32,
    pub params_length: u32,
    pub input_length: u32,
}

impl Head {
    /// Leaves the lengths at 0.
    #[inline]
    pub fn new(context: &Context, id: u32, number: u64) -> Self {
        let world = context.world;
        Self {
            seed: context.seed,
            tick: context.tick,
            number,
            world_seed: world.seed,
            citizens: world.citizens,
            citizen_slots: world.citizen_slots,
            entities: world.entities,
            state_mb: world.state_mb,
            areas_per_side: world.areas_per_side,
            joins_per_tick: world.joins_per_tick,
            added_slots: context.added_slots,
            version: context.version,
            is_seed_secret: context.is_seed_secret.into(),
            id,
            params_length: 0,
            input_length: 0,
        }
    }

    #[inline]
    pub fn world(&self) -> WorldParams {
        WorldParams {
            seed: self.world_seed,
            citizens: self.citizens,
            citizen_slots: self.citizen_slots,
            entities: self.entities,
            state_mb: self.state_mb,
            areas_per_side: self.areas_per_side,
            joins_per_tick: self.joins_per_tick,
        }
    }

    #[inline]
    pub fn context<'a>(&self, world: &'a WorldParams, params: &'a str) -> Context<'a> {
        let Self { added_slots, version, tick, seed, .. } = *self;
        let is_seed_secret = self.is_seed_secret != 0;
        Context { world, added_slots, params, version, tick, seed, is_seed_secret }
    }
}

/// Some bytes of the module's memory.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Span {
    pub at: u32,
    pub length: u32,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Answer {
    pub bytes: Span,
    pub word: u32,
    pub flags: u32,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct RawEntity {
    pub until: [u64; Entity::SIGHTS_MAX],
    pub sights: [Span; Entity::SIGHTS_MAX],
    pub body: Span,
    /// An [`area_word`], or [`NONE`].
    pub area: u32,
    /// A bit for each sight whose `until` counts.
    pub fading: u32,
}

impl RawEntity {
    /// `place` says where each part lies in the module's memory: first the body, and then each sight.
    #[inline]
    pub fn of(entity: &Entity, mut place: impl FnMut(&[u8]) -> Span) -> Self {
        let area = entity.area.map_or(NONE, area_word);
        let mut raw = Self { area, body: place(entity.body), ..Self::default() };
        for (number, sight) in entity.sights.iter().enumerate() {
            raw.sights[number] = place(sight.bytes);
            raw.until[number] = sight.until.unwrap_or(0);
            raw.fading |= u32::from(sight.until.is_some()) << number;
        }
        raw
    }

    /// `None` if `bytes` does not find some part.
    #[inline]
    pub fn open<'a>(&self, bytes: impl Fn(Span) -> Option<&'a [u8]>) -> Option<Entity<'a>> {
        let area = (self.area != NONE).then(|| area_of(self.area));
        let mut entity = Entity { area, body: bytes(self.body)?, ..Entity::default() };
        for (number, sight) in entity.sights.iter_mut().enumerate() {
            sight.bytes = bytes(self.sights[number])?;
            sight.until = (self.fading >> number & 1 == 1).then_some(self.until[number]);
        }
        Some(entity)
    }
}

#[inline]
pub fn area_word(area: Area) -> u32 {
    u32::from_le_bytes([area.x, area.y, 0, 0])
}

#[inline]
pub fn area_of(word: u32) -> Area {
    let [x, y, ..] = word.to_le_bytes();
    Area { x, y }
}

/// One of a list of actions. Its verb and its outcome follow it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct RawCall {
    sequence: u64,
    citizen: u32,
    verb_length: u16,
    outcome_length: u16,
}

impl RawCall {
    #[inline]
    pub fn push(list: &mut Vec<u8>, call: &Call, outcome: &[u8]) {
        let length = |bytes: &[u8]| bytes.len().try_into().expect("both have at most 256 bytes");
        let (verb_length, outcome_length) = (length(call.verb), length(outcome));
        let Call { sequence, citizen, .. } = *call;
        list.extend_from_slice(Self { sequence, citizen, verb_length, outcome_length }.as_bytes());
        list.extend_from_slice(call.verb);
        list.extend_from_slice(outcome);
    }

    /// Each action of a list, with its outcome.
    #[inline]
    pub fn all(mut list: &[u8]) -> impl Iterator<Item = (Call<'_>, &[u8])> {
        std::iter::from_fn(move || {
            let raw;
            (raw, list) = Self::read_from_prefix(list).ok()?;
            let verb = list.split_off(..raw.verb_length.into())?;
            let outcome = list.split_off(..raw.outcome_length.into())?;
            Some((Call { citizen: raw.citizen, sequence: raw.sequence, verb }, outcome))
        })
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct RawHint {
    entity: u32,
    page: [u32; 2],
    /// From the lowest bit: the entity counts, the page counts, the action may settle.
    flags: u32,
}

impl RawHint {
    #[inline]
    pub fn new(Reads { entity, page, .. }: Reads, may_settle: bool) -> Self {
        let bits = [entity.is_some(), page.is_some(), may_settle];
        let flags = bits.iter().rfold(0, |flags, &bit| flags << 1 | u32::from(bit));
        Self { entity: entity.unwrap_or(0), page: page.unwrap_or_default().into(), flags }
    }

    /// Also says whether the action may settle.
    #[inline]
    pub fn open(self) -> (Reads, bool) {
        let has = |bit: u32| self.flags >> bit & 1 == 1;
        let (entity, page) = (has(0).then_some(self.entity), has(1).then_some(self.page.into()));
        (Reads { entity, page, ..Reads::default() }, has(2))
    }
}
