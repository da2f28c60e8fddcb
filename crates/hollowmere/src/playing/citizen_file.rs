//! All that it takes to play as a citizen: its secret, its world and some witnesses.

use super::turn::{beside, create};
use crate::files;
use anyhow::Context;
use hollowmere_protocol::{EntityId, FoundingRecord, keys::SecretKey};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

#[derive(Clone, Serialize, Deserialize)]
pub struct CitizenFile {
    pub citizen: EntityId,
    /// An Ed25519 seed.
    #[serde(with = "hex")]
    secret: [u8; 32],
    pub gateways: Vec<String>,
    pub founding: FoundingRecord,
}

impl CitizenFile {
    /// With a fresh key.
    pub fn new(citizen: EntityId, gateways: Vec<String>, founding: FoundingRecord) -> Self {
        Self { citizen, secret: rand::random(), gateways, founding }
    }

    pub fn with_fresh_key(&self) -> Self {
        Self { secret: rand::random(), ..self.clone() }
    }

    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(&self.secret)
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        files::read_json(path, "a citizen file")
    }

    /// Where `replace-key` keeps the new key until the world has it.
    pub fn successor_path(path: &Path) -> PathBuf {
        beside(path, "next")
    }

    /// The file at `path`, if there is one and it is this citizen's too.
    pub fn other_key(&self, path: &Path) -> Option<Self> {
        let whose = |file: &Self| (file.citizen, file.founding.world_id());
        Self::read(path).ok().filter(|other| whose(other) == whose(self))
    }

    /// Never overwrites, and syncs: a key is on disk before the world hears of it.
    pub fn create(&self, path: &Path) -> anyhow::Result<()> {
        create(path, self)
            .with_context(|| format!("cannot create the citizen file {}", path.display()))
    }
}
