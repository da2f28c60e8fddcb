//! What a player and a gateway say to each other over a WebSocket: one binary frame for each message.
//!
//! Only an [`Update`], a [`Named`], a [`Recalled`], a [`Standing`], a [`Handover`] and a [`Fullness`] prove anything.
//! A status, a refusal and a goodbye are one witness's advice.

use crate::{
    Action, ActionId, Area, Certificate, EntityId, EntityProof, Fullness, Handover, Hash,
    ReceiptsProof, Scene, SceneDelta, SceneError, Tick, Unseen, lean,
    merkle::Proof,
    named::{Name, Named},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// What a player says in its hello that it understands.
pub const VERSION: u16 = 2;
/// The oldest that a gateway still serves.
pub const VERSION_MIN: u16 = 1;
pub const STREAM_PATH: &str = "/v1/stream";
/// In the answer that opens a stream, a witness names its seat under this HTTP header.
pub const WITNESS_HEADER: &str = "hollowmere-witness";
/// The longest frame that a player may send.
pub const REQUEST_BYTES_MAX: usize = 1024;
/// The longest frame that a player has to take. The rule for crowds keeps an update under 1.2 MB.
pub const REPLY_BYTES_MAX: usize = 4 << 20;
/// A gateway that has no update to send says its [`Status`] this often, so silence means trouble.
pub const HEARTBEAT_MS: u64 = 800;
/// A tick younger than this never comes from history, so a witness cannot hide its surroundings.
pub const YOUNG_TICKS: u64 = 6;
/// A stream that is this many ticks behind goes on with the newest, so being behind has a bounded cost.
pub const SKIP_TICKS: u64 = 16;
/// One recall or search goes through no more ticks than this.
pub const SEARCH_TICKS_MAX: u64 = 128;

/// See [`Reply::Filler`].
pub const FILLED_ACTIONS: u8 = 8;

/// Whether a stream whose next tick is `next` goes on with `newest` instead.
pub fn may_skip(next: Tick, skip_from: Tick, newest: Tick) -> bool {
    newest.since(next.max(skip_from)) >= SKIP_TICKS
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Request {
    Hello(Hello),
    /// Any citizen's action, with or without a hello before it. Only a refusal is answered.
    Submit(Action),
    /// Asks for the first of these ticks in which the followed citizen has receipts. A later recall replaces it.
    Recall {
        from: Tick,
        through: Tick,
    },
    /// Asks for the same number back at once, with or without a hello. A number that cannot be guessed cannot be
    /// answered ahead of time.
    Ping(u64),
    /// Before the hello: the [id](crate::Committee::id) of the newest committee that the player knows, unless
    /// that is the founders'. A gateway that does not know it sends its whole chain, which shows a second one.
    Knows(Hash),
    /// Replaces the list of entities and pages that each tick proves, before or after the hello.
    Name(Vec<Name>),
    /// Asks for the followed citizen's record in the next update that trails a full link.
    Record,
    /// Asks for long scenes in their [lean](crate::lean) form, and for [`Reply::Filler`]. Send it before the hello.
    /// An older gateway refuses it as malformed, and goes on.
    Lean,
    /// Means nothing, and gets no answer. See [`Reply::Filler`].
    Filler,
    /// Asks for this citizen's [`Standing`], with or without a hello. An older gateway refuses it as malformed, and goes on.
    Inquire(EntityId),
    /// Asks for all of these ticks in which the citizen has receipts, or for every one, with or without a hello. The answer
    /// is a [`Reply::Found`]. It replaces an open recall or search. Only a gateway that has sent a [`Standing`] knows it.
    Search {
        citizen: EntityId,
        from: Tick,
        through: Tick,
        every_tick: bool,
    },
    /// Asks for one [`Fullness`] of a later tick than this, as soon as there is one. It replaces an open such request.
    /// An older gateway refuses it as malformed, and goes on.
    Full {
        after: Tick,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Hello {
    pub version: u16,
    pub world: Hash,
    pub follow: Follow,
    /// `None` starts at the witness's newest tick.
    pub resume: Option<Resume>,
    /// Ticks before this one do not count towards [`SKIP_TICKS`]. `Tick::MAX` asks for every tick.
    pub skip_from: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Follow {
    /// Certificates alone.
    Ticks,
    /// The surroundings of a fixed area.
    Area(Area),
    /// A citizen's receipts, record and surroundings. The id may still be vacant.
    Citizen(EntityId),
}

impl Follow {
    /// Whether a stream can follow this: an area on the map, or the id of a citizen or a voter.
    pub fn is_in(self, world: &crate::WorldParams) -> bool {
        match self {
            Self::Ticks => true,
            Self::Area(area) => u32::from(area.x.max(area.y)) < world.areas_per_side,
            Self::Citizen(citizen) => {
                world.may_be_slot(citizen)
                    || (crate::IDS_MAX..1 << (2 * crate::ENTITY_DEPTH)).contains(&citizen)
            }
        }
    }
}

impl Follow {
    /// The id that decides which part of a large crowd is shown.
    pub fn viewer(self) -> EntityId {
        if let Self::Citizen(citizen) = self { citizen } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Resume {
    /// The last tick that the player holds.
    pub after: Tick,
    /// The centre of the surroundings that it holds of that tick, if it holds any and they are not
    /// thinned. Deltas go on from them, so a change of witness costs no whole scenes.
    pub centre: Option<Area>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
#[allow(clippy::large_enum_variant, reason = "nearly every reply is an update")]
#[repr(u8)]
#[borsh(use_discriminant = true)]
pub enum Reply {
    /// The answer to a hello, and the heartbeat.
    Status(Status),
    Update(Update),
    Refusal(Refusal),
    /// The last message of a connection.
    Goodbye(Goodbye),
    Recalled(Recalled),
    Pong(u64),
    /// The next that the player lacks. It comes before any tick of its epoch.
    Handover(Handover),
    /// An update in fewer bytes, from version 2 on: see [`crate::packed`].
    Packed(Bytes),
    /// A full gateway's answer to a hello, and the last message of its connection.
    Wait(Wait) = 8,
    /// The witness has more than its share of the players, and asks this one to move. The stream goes on.
    Crowded = 9,
    /// What the stream names, in the tick of the next update.
    Named(Named) = 10,
    /// Follows an update with receipts on a line that loses packets, in a packet of its own. If the update's last packet
    /// is lost, TCP then learns so in one round trip, without a timeout. For the same reason the player
    /// follows each of its next [`FILLED_ACTIONS`] actions with a [`Request::Filler`].
    Filler = 11,
    Standing(Standing) = 12,
    /// The answer to a search: at least one tick of its range, rising. The last is as far as the witness has come.
    Found(Vec<Recalled>) = 13,
    Full(Fullness) = 14,
}

/// A place in a gateway's line. The gateway keeps it for the same address and the same [`Follow`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Wait {
    /// How many are before this player.
    pub ahead: u32,
    /// At the pace at which the line has moved lately. `None` while it has not moved.
    pub estimate_s: Option<u32>,
    /// When to say hello again. The place is lost [`Self::GRACE_MS`] after that.
    pub return_ms: u32,
}

impl Wait {
    pub const RETURN_MS_MIN: u32 = 2_000;
    pub const RETURN_MS_MAX: u32 = 60_000;
    pub const GRACE_MS: u32 = 5_000;
}

/// The answer to a recall: a tick of its range, before which the witness saw no receipt of the citizen.
/// The witness may stop at any tick, so the receipts may be none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Recalled {
    pub certificate: Certificate,
    pub receipts: ReceiptsProof,
}

/// A citizen's record in the witness's newest tick. It shows which numbers were used in the ticks that a player lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Standing {
    pub certificate: Certificate,
    pub record: EntityProof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Status {
    /// The newest certified tick that this witness holds.
    pub newest: Tick,
}

/// Whether an update with surroundings must prove the citizen's record even if it is unchanged. Another citizen can
/// change it without a receipt or a sight, so it always must. A player of version 1 asks for every 16th tick only.
pub fn is_record_due(version: u16, citizen: EntityId, tick: Tick) -> bool {
    version > 1 || tick.0 % 16 == u64::from(citizen) % 16
}

/// One tick. An old one, read from history, has neither `record` nor `surroundings`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Update {
    pub certificate: Certificate,
    /// In every update of a citizen, unless its record is proved to be that of the tick before.
    pub receipts: Option<ReceiptsProof>,
    /// The citizen's record: in every tick that is not from history. In version 1, only if it changed or [is due](is_record_due).
    pub record: Option<EntityProof>,
    /// Last, so that the same bytes can end the updates of all who stand in one area.
    pub surroundings: Option<SurroundingsUpdate>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct SurroundingsUpdate {
    pub centre: Area,
    /// How many of an id's last bits a citizen must share with the viewer to be shown: see
    /// [`crate::CrowdFilter`]. The viewer is the citizen who is followed, or else the id 0.
    pub thinning: u8,
    /// One for each of [`Area::surroundings`], in that order.
    pub scenes: Vec<SceneUpdate>,
    /// One for each scene, or none if `thinning` is 0.
    pub unseen: Vec<Unseen>,
    /// Of all those areas' leaves.
    pub proof: Proof,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum SceneUpdate {
    /// Against the same area's scene in the tick before, thinned as it is now. Empty if nothing changed.
    Delta(SceneDelta),
    Whole(SceneDelta),
    /// The same two in their [lean](crate::lean) form, after a [`Request::Lean`].
    LeanDelta(Bytes),
    LeanWhole(Bytes),
}

impl SceneUpdate {
    pub fn bytes(&self) -> &Bytes {
        match self {
            Self::Delta(entries) | Self::Whole(entries) => &entries.0,
            Self::LeanDelta(lean) | Self::LeanWhole(lean) => lean,
        }
    }

    pub fn is_whole(&self) -> bool {
        matches!(self, Self::Whole(_) | Self::LeanWhole(_))
    }

    /// Leaves a [`Self::Delta`] or a [`Self::Whole`]. `held` is the scene that it applies to.
    pub fn expand(&mut self, held: &Scene) -> Result<(), SceneError> {
        match self {
            Self::Delta(_) | Self::Whole(_) => {}
            Self::LeanDelta(bytes) => *self = Self::Delta(lean::expand(held, bytes)?),
            Self::LeanWhole(bytes) => *self = Self::Whole(lean::expand(held, bytes)?),
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Refusal {
    /// `None` if the bytes were not an action.
    pub action: Option<ActionId>,
    pub reason: Reason,
    /// Whether sending the same bytes again is useless. An earlier copy may still have applied.
    pub is_final: bool,
}

impl Refusal {
    pub fn new(action: Option<ActionId>, reason: Reason) -> Self {
        Self { action, reason, is_final: reason.is_final() }
    }
}

/// Why a door did not let an action in. The order is the encoding.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    thiserror::Error,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    #[error("the bytes are not an action")]
    Malformed,
    #[error("the action is too long")]
    Oversized,
    #[error("the action is for another world")]
    OtherWorld,
    #[error("the signature is not valid")]
    Forged,
    #[error("the action's last tick has passed")]
    Expired,
    #[error("this key has used this sequence number")]
    NumberUsed,
    #[error("the expiry is more than 100 ticks ahead")]
    TooEarly,
    #[error("this key may not act for this citizen")]
    Unauthorised,
    #[error("the citizen is over its allowance")]
    OverAllowance,
    #[error("a copy was just admitted here")]
    Duplicate,
    #[error("this witness is busy")]
    Busy,
    #[error("this witness is starting or catching up")]
    NotReady,
    #[error("this door takes no more newcomers from your network for now: try another witness")]
    JoinElsewhere,
    #[error("another citizen has this id")]
    SlotTaken,
}

impl Reason {
    pub fn is_final(self) -> bool {
        self <= Self::NumberUsed
    }
}

/// Why a gateway ends a connection. The order is the encoding.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    thiserror::Error,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Goodbye {
    #[error("it does not speak this version of the protocol")]
    Version,
    #[error("it serves another world")]
    OtherWorld,
    #[error("the hello was late, came twice, or named a place that is not in this world")]
    BadHello,
    #[error("a frame was too long")]
    Oversized,
    #[error("it is starting or catching up")]
    NotReady,
    #[error("it is full")]
    Busy,
    #[error("it lacks the next tick's history")]
    NoHistory,
    #[error("too many frames came on this connection")]
    TooFast,
    #[error("too many forged actions came on this connection")]
    Forged,
    #[error("a frame broke the WebSocket protocol")]
    Malformed,
}
