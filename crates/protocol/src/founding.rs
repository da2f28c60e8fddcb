//! The founding record: all that anyone needs to check a world. Its hash is the world id.

use crate::{
    Action, Committee, Committees, Domain, EntityId, Epoch, Hash, Header, Inputs, Tick, WitnessId,
    WorldParams,
    committee::safe_quorum,
    keys::{BlsPublicKey, BlsSignature, Namespace, PublicKey},
    time::{Instant, Now, UnixMs},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_game::Context;
use serde::{Deserialize, Serialize};
use std::{
    ops::{Deref, Range, RangeInclusive},
    time::{Duration, SystemTime},
};

const MODULE_MARK: &str = "#module=";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FoundingRecord {
    pub name: String,
    /// Tick 0's boundary, in milliseconds since the Unix epoch.
    pub founded_at_ms: u64,
    pub tick_ms: u32,
    pub rules_version: u32,
    /// Of the founders.
    pub quorum: u16,
    /// The cap: the most units of [work](Action::work) in one tick, until an amendment changes it.
    pub tick_work: u32,
    /// The fewest ticks that lie between an amendment's adoption and its first tick.
    pub notice_ticks: u32,
    /// The founders. Only a tick's [`Committee`] says who the witnesses are, and how many.
    pub witnesses: Vec<Card>,
    /// Every witness once, in the order in which they lead.
    pub leaders: Vec<WitnessId>,
    pub world: WorldParams,
    /// The name of the game that is played here.
    pub game: String,
    /// The game's [own parameters](Self::params), and then the hash of any [founding module](Self::founding_module).
    pub game_params: String,
    pub first_state: Roots,
}

/// What an operator publishes to become a witness.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Card {
    pub name: String,
    pub ed25519: PublicKey,
    pub bls: BlsPublicKey,
    pub possession: BlsSignature,
}

impl Card {
    /// Whether address lists and commands can carry this name.
    pub fn is_plain_name(name: &str) -> bool {
        let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
        (1..=32).contains(&name.len()) && name.chars().all(is_plain)
    }

    /// What a nomination names.
    pub fn hash(&self) -> Hash {
        Domain::named("hollowmere/card").hash_encoded(self)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roots {
    pub entities: Hash,
    pub scenes: Hash,
}

impl FoundingRecord {
    pub const WITNESSES_MAX: usize = 256;
    /// A larger tick might not fit a record of history.
    pub const TICK_WORK_MAX: u32 = 1 << 20;
    /// The cores of the recommended machine.
    pub const CORES_USUAL: u32 = 4;
    /// What one core of it can do in every tick. `journal/work.md` has the measurements.
    const TICK_WORK_PER_CORE: u32 = 26_000;
    /// The first cores also carry all that does not grow with the work: see `journal/the-night-again.md`.
    const TICK_WORK_PER_FURTHER_CORE: u32 = 40_000;
    pub const TICK_MS_USUAL: u32 = 600;
    /// Three days, so that operators who are away for a weekend can still upgrade or object.
    pub const NOTICE_TICKS_USUAL: u32 = 3 * 86_400_000 / Self::TICK_MS_USUAL;
    /// For a world whose keys one person holds.
    pub const NOTICE_TICKS_SHORT: u32 = 10;

    /// A record with the usual tick length, quorum, cap and notice, no parameters of the game, and
    /// leaders shuffled by the world's seed.
    pub fn new(
        name: &str,
        founded_at_ms: u64,
        witnesses: Vec<Card>,
        game: &str,
        world: WorldParams,
        first_state: Roots,
    ) -> Self {
        let count = witnesses.len().max(1);
        let leaders = Self::leaders(world.seed, witnesses.len());
        Self {
            name: name.to_owned(),
            founded_at_ms,
            tick_ms: Self::TICK_MS_USUAL,
            rules_version: 1,
            quorum: safe_quorum(count) as u16,
            tick_work: Self::tick_work_for(Self::CORES_USUAL),
            notice_ticks: Self::NOTICE_TICKS_USUAL,
            witnesses,
            leaders,
            world,
            game: game.to_owned(),
            game_params: String::new(),
            first_state,
        }
    }

    /// The cap for witnesses with so many cores, and disks to match.
    pub fn tick_work_for(core_count: u32) -> u32 {
        let first = core_count.min(Self::CORES_USUAL);
        let further = (core_count - first).saturating_mul(Self::TICK_WORK_PER_FURTHER_CORE);
        further.saturating_add(first * Self::TICK_WORK_PER_CORE).min(Self::TICK_WORK_MAX)
    }

    /// What the cap may become, by amendment or by the witnesses' brake. The size of a batch does
    /// not follow it, so below this range a share might not hold one, and above it a cut could not name
    /// enough of them.
    pub fn tick_work_range(&self) -> RangeInclusive<u32> {
        self.tick_work / 4..=self.tick_work.saturating_mul(8).min(Self::TICK_WORK_MAX)
    }

    /// The most seats that this world can have. With more, a lane's least share might not hold an action.
    pub fn seats_max(&self) -> usize {
        (*self.tick_work_range().start() as usize / Action::WORK_MAX).min(Self::WITNESSES_MAX)
    }

    /// The usual line of leaders.
    pub fn leaders(world_seed: u64, witness_count: usize) -> Vec<WitnessId> {
        let mut leaders: Vec<WitnessId> = (0..witness_count as WitnessId).collect();
        let shuffle = Domain::named("hollowmere/leaders");
        leaders.sort_by_cached_key(|witness| shuffle.hash_encoded(&(world_seed, witness)));
        leaders
    }

    /// What the game gets of `game_params`.
    pub fn params(&self) -> &str {
        self.split_params().map_or(&self.game_params, |(params, _)| params)
    }

    /// The hash of the module that has the first rules. `None` if they are native.
    ///
    /// A field of its own would change the world id that every released client computes.
    pub fn founding_module(&self) -> Option<Hash> {
        Some(self.split_params()?.1)
    }

    pub fn found_on(&mut self, module: Hash) {
        self.game_params = format!("{}{MODULE_MARK}{module}", self.params());
    }

    fn split_params(&self) -> Option<(&str, Hash)> {
        let at = self.game_params.len().checked_sub(2 * size_of::<Hash>())?;
        let (rest, hash) = self.game_params.split_at_checked(at)?;
        Some((rest.strip_suffix(MODULE_MARK)?, hash.parse().ok()?))
    }

    /// What the game is told outside of a tick.
    pub fn context(&self, version: u32, tick: Tick) -> Context<'_> {
        Context { params: self.params(), version, tick: tick.0, ..Context::new(&self.world) }
    }

    pub fn first_context(&self) -> Context<'_> {
        self.context(self.rules_version, Tick(0))
    }

    pub fn world_id(&self) -> Hash {
        Domain::WORLD.hash_encoded(self)
    }

    /// The only way to obtain a [`Founding`].
    pub fn check(self) -> Result<Founding, FoundingError> {
        let count = self.witnesses.len();
        if !(4..=Self::WITNESSES_MAX).contains(&count) {
            return Err(FoundingError::WitnessCount(count));
        }
        if usize::from(self.quorum) != safe_quorum(count) {
            return Err(FoundingError::Quorum { named: self.quorum, safe: safe_quorum(count) });
        }
        for (field, value, most) in
            [("tick_ms", self.tick_ms, 60_000), ("notice_ticks", self.notice_ticks, u32::MAX)]
        {
            if !(1..=most).contains(&value) {
                return Err(FoundingError::Range { field, most });
            }
        }
        self.world.check().map_err(FoundingError::World)?;
        if count > self.seats_max() || self.tick_work > Self::TICK_WORK_MAX {
            return Err(FoundingError::TickWork { least: 4 * Action::WORK_MAX * count });
        }
        let id = self.world_id();
        let founders = Committee::of_founders(id, &self)?;
        Ok(Founding {
            record: self,
            id,
            committees: Committees::new(founders),
            actions: Namespace::new("hollowmere/action", &id),
            attestations: Namespace::new("hollowmere/attestation", &id),
        })
    }
}

/// A founding record whose keys and quorum were checked.
pub struct Founding {
    record: FoundingRecord,
    id: Hash,
    /// Whose signatures count. The record's cards are only those of the first committee.
    pub committees: Committees,
    pub(crate) actions: Namespace,
    pub(crate) attestations: Namespace,
}

impl Founding {
    pub fn from_json(json: &[u8]) -> Result<Self, FoundingError> {
        serde_json::from_slice::<FoundingRecord>(json)?.check()
    }

    /// A copy that has [learned](Self::learn) nothing, for another party in the same process.
    pub fn fresh(&self) -> Self {
        Self {
            record: self.record.clone(),
            id: self.id,
            committees: self.committees.fresh(),
            actions: self.actions.clone(),
            attestations: self.attestations.clone(),
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.record).expect("a record is plain data")
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    /// [`Slots::common`](crate::Slots::common), which are the same in every epoch.
    pub fn common_slots(&self) -> Range<EntityId> {
        self.committees.founders().slots().common()
    }

    /// The [record's](FoundingRecord::context), with the slots that have been added by that tick.
    pub fn context(&self, version: u32, tick: Tick) -> Context<'_> {
        let added_slots = self.committees.at(tick).slots().added();
        Context { added_slots, ..self.record.context(version, tick) }
    }

    pub fn tick_length(&self) -> Duration {
        Duration::from_millis(self.tick_ms.into())
    }

    pub fn boundary_ms(&self, tick: Tick) -> u64 {
        self.founded_at_ms.saturating_add(tick.0.saturating_mul(self.tick_ms.into()))
    }

    pub fn boundary(&self, tick: Tick) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.boundary_ms(tick))
    }

    /// A tick's boundary on the monotonic clock, if the wall clock is right now.
    pub fn due_at(&self, tick: Tick, now: Now) -> Instant {
        now.instant_at(UnixMs(self.boundary_ms(tick)))
    }

    /// The newest tick whose boundary has passed.
    pub fn tick_at(&self, time: SystemTime) -> Tick {
        let age = time.duration_since(self.boundary(Tick(0))).unwrap_or_default();
        Tick(age.as_millis() as u64 / u64::from(self.tick_ms))
    }

    pub fn tick_at_ms(&self, unix_ms: u64) -> Tick {
        Tick(unix_ms.saturating_sub(self.founded_at_ms) / u64::from(self.tick_ms))
    }

    /// Tick 0 needs no certificate: the world id covers it.
    pub fn first_header(&self) -> Header {
        Header {
            world: self.id,
            tick: Tick(0),
            epoch: Epoch(0),
            previous: Hash::EMPTY,
            inputs: Inputs::default().root(),
            receipts: Hash::EMPTY,
            entities: self.first_state.entities,
            scenes: self.first_state.scenes,
        }
    }
}

impl Deref for Founding {
    type Target = FoundingRecord;

    fn deref(&self) -> &FoundingRecord {
        &self.record
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FoundingError {
    #[error("this is not a founding record: {0}")]
    Json(#[from] serde_json::Error),
    #[error("a world needs 4 to 256 witnesses, and this one names {0}")]
    WitnessCount(usize),
    #[error("a quorum of {named} is unsafe for these witnesses: it must be {safe}")]
    Quorum { named: u16, safe: usize },
    #[error("the line of leaders must name every witness exactly once")]
    Leaders,
    #[error("{field} must be between 1 and {most}")]
    Range { field: &'static str, most: u32 },
    #[error("{0}")]
    World(&'static str),
    #[error("tick_work must be between {least} and {}", FoundingRecord::TICK_WORK_MAX)]
    TickWork { least: usize },
    #[error("the card of {0:?} has a duplicate key: an earlier card holds it too")]
    DuplicateKey(String),
    #[error("the card of {0:?} has a rogue key: it is invalid, or its proof of possession fails")]
    RogueKey(String),
    #[error("the card of {0:?} is for a seat that does not exist, or has an earlier card's name")]
    Seat(String),
    #[error("this world can have 4 to {most} seats after one change, and that would make {size}")]
    Size { size: usize, most: usize },
    #[error("the seats to remove must exist, and be named once each in rising order")]
    Removal,
    #[error(
        "the slots that are added to this world must come to between {least} and {most} in all"
    )]
    Slots { least: u32, most: u32 },
}
