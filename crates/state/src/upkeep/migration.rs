//! Where a world's migrations stand.
//!
//! The state keeps one place: a version and an id. Migrations of earlier versions are over. The id belongs to
//! the migration of that very version, and rules that lack this migration put it back to 0.

use crate::World;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_governance::{tagged, untagged};
use hollowmere_protocol::{EntityId, Founding};

/// The next entity to migrate, in the first version from this one on that has a migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Migration {
    pub version: u32,
    pub next: EntityId,
}

impl Migration {
    /// The entity whose record this is. It is vacant until the first migration.
    pub const ID: EntityId = super::IDS.start + 1;

    pub fn of(world: &World, founding: &Founding) -> Self {
        Self::from_record(world.record(Self::ID).as_deref(), founding)
    }

    pub fn from_record(record: Option<&[u8]>, founding: &Founding) -> Self {
        record.and_then(untagged).unwrap_or(Self::after(founding.rules_version))
    }

    /// The place at which the migrations up to `version` are over.
    pub fn after(version: u32) -> Self {
        Self { version: version.saturating_add(1), next: 0 }
    }

    pub fn record(&self) -> Vec<u8> {
        tagged(self)
    }

    /// The migration that runs from this place under rules of this version, if any is left.
    pub fn due(self, version: u32, migrates: impl Fn(u32) -> bool) -> Option<Self> {
        Some(Self { version: (self.version..=version).find(|&it| migrates(it))?, ..self })
    }

    /// Whether the id is that of a migration which these rules lack.
    pub fn is_cut_off(self, migrates: impl Fn(u32) -> bool) -> bool {
        self.next > 0 && !migrates(self.version)
    }
}
