//! Every byte that a player verifies, and how to verify it. `docs/reference/protocol.md` says the same in prose.
//!
//! This crate does no I/O and does not know the game: its verbs, outcomes, bodies and sights are
//! opaque bytes here. Encodings are borsh, so each value has exactly one.

pub mod account;
mod action;
pub mod api;
#[doc(hidden)]
pub mod cache;
mod capacity;
mod certificate;
mod committee;
mod encoding;
mod entity;
mod epoch_founding;
mod fate;
mod founding;
mod fullness;
mod handover;
mod hash;
pub mod keys;
pub mod lean;
mod listing;
pub mod merkle;
pub mod named;
mod ordinal;
pub mod packed;
pub mod pledge;
pub mod present;
mod receipt;
pub mod recovery;
mod scene;
mod seed;
mod shares;
mod slots;
mod sort;
mod spread;
mod tick;
pub mod time;
mod upgrade;

pub use action::{Action, ActionBody, ActionError, ActionId, CheckedAction};
pub use capacity::Capacity;
pub use certificate::{Attestation, Certificate, CertificateError, Certified, Conflict, Signers};
pub use committee::{Committee, Committees, Generation, safe_quorum};
pub use encoding::{DecodeError, decode, decode_first, encode};
pub use entity::{
    ENTITY_DEPTH, EntityProof, PageProof, area_of, entity_leaf, entity_leaves, for_each_sight,
    page_hash, pages_hash,
};
pub use epoch_founding::EpochFounding;
pub use fate::{Fate, FateError, FateProof};
pub use founding::{Card, Founding, FoundingError, FoundingRecord, Roots};
pub use fullness::{Fullness, FullnessShare};
pub use handover::{
    Arrival, ChangeKind, CommitteeChange, HANDOVER_ID, Handover, HandoverError, Resize, SeatChange,
};
pub use hash::{Domain, Hash, HashedAhead};
pub use hollowmere_game::{Area, Entity, EntityId, IDS_MAX, OUTCOME_BYTES_MAX, WorldParams};
pub use listing::{ActionsProof, Verbs};
pub use ordinal::{Epoch, Tick};
pub use receipt::{Receipt, Receipts, ReceiptsProof, leaf as receipts_leaf};
pub use scene::{
    CROWD_MAX, Census, CrowdFilter, CrowdMeter, CrowdSize, SCENE_DEPTH, Scene, SceneDelta,
    SceneError, SceneProof, SightKey, Unseen,
};
pub use seed::Seed;
pub use shares::Shares;
pub use slots::Slots;
pub use spread::{Serial, Spread};
pub use tick::{Header, Inputs, RecordError, TickRecord};
pub use upgrade::{Build, Upgrade};

/// A witness's seat: its place in its committee.
pub type WitnessId = u16;
