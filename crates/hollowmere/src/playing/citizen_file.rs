//! All that it takes to play as a citizen: its secret, its world and some witnesses.

use crate::{files, node::folder::create_secret};
use anyhow::Context;
use hollowmere_protocol::{EntityId, FoundingRecord, keys::SecretKey};
use serde::{Deserialize, Serialize};
use std::path::Path;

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

    /// Never overwrites, and syncs: a key is on disk before the world hears of it.
    pub fn create(&self, path: &Path) -> anyhow::Result<()> {
        create_secret(path, &serde_json::to_string_pretty(self)?)
            .with_context(|| format!("cannot create the citizen file {}", path.display()))
    }
}
