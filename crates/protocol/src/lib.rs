//! Every byte that a player verifies, and how to verify it. `docs/protocol.md` says the same in prose.
//!
//! This crate does no I/O and does not know the game: verbs, outcomes, records and sights are
//! opaque bytes here. Encodings are borsh, so each value has exactly one.

mod action;
pub mod api;
mod certificate;
mod committee;
mod encoding;
mod entity;
mod fate;
mod founding;
mod hash;
pub mod keys;
pub mod merkle;
mod ordinal;
mod receipt;
mod scene;
pub mod testing;
mod tick;
pub mod time;

pub use action::{Action, ActionBody, ActionError, ActionId, CheckedAction};
pub use certificate::{Attestation, Certificate, CertificateError, Certified, Conflict, Signers};
pub use committee::{Committee, Committees};
pub use encoding::{DecodeError, decode, decode_first, encode};
pub use entity::{
    ENTITY_DEPTH, EntityProof, PageProof, entity_leaf, entity_leaves, page_hash, pages_hash,
};
pub use fate::{Fate, FateError, FateProof};
pub use founding::{Card, Founding, FoundingError, FoundingRecord, Roots, WorldParams};
pub use hash::{Domain, Hash};
pub use ordinal::{Epoch, Tick};
pub use receipt::{Receipt, Receipts, ReceiptsProof};
pub use scene::{
    Area, CROWD_MAX, Census, CrowdFilter, CrowdMeter, CrowdSize, SCENE_DEPTH, Scene, SceneDelta,
    SceneError, SceneProof, SightKey, Unseen,
};
pub use tick::{Header, Inputs, RecordError, TickRecord};

/// An entity's place in the entities tree. A citizen is an entity.
pub type EntityId = u32;
/// A witness's seat: its place in its committee.
pub type WitnessId = u16;
