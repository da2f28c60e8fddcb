//! All that it takes to play as a citizen: its secret, its world and some witnesses.

use super::turn::{beside, create, replace};
use crate::files;
use anyhow::{Context, bail};
use hollowmere_protocol::{
    EntityId, FoundingRecord, Tick,
    account::{self, Account},
    keys::SecretKey,
};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

#[derive(Clone, Serialize, Deserialize)]
pub struct CitizenFile {
    pub citizen: EntityId,
    /// An Ed25519 seed.
    #[serde(with = "hex")]
    secret: [u8; 32],
    /// Whether this key made the citizen, and so has used a number.
    #[serde(default)]
    pub has_joined: bool,
    /// For a key that has yet to act: [`Account::safe_until`], of the citizen that it was made for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safe_until: Option<Tick>,
    /// The new key of each `replace-key` that may have applied. So a copy of this one file always holds the live key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    next_keys: Vec<NextKey>,
    pub gateways: Vec<String>,
    pub founding: FoundingRecord,
}

#[derive(Clone, Serialize, Deserialize)]
struct NextKey {
    #[serde(with = "hex")]
    secret: [u8; 32],
    safe_until: Option<Tick>,
}

impl CitizenFile {
    /// With a fresh key.
    pub fn new(citizen: EntityId, gateways: Vec<String>, founding: FoundingRecord) -> Self {
        Self {
            citizen,
            secret: rand::random(),
            has_joined: false,
            safe_until: None,
            next_keys: Vec::new(),
            gateways,
            founding,
        }
    }

    pub fn with_fresh_key(&self, safe_until: Option<Tick>) -> Self {
        self.with_key(&NextKey { secret: rand::random(), safe_until })
    }

    fn with_key(&self, &NextKey { secret, safe_until }: &NextKey) -> Self {
        Self { secret, has_joined: false, safe_until, next_keys: Vec::new(), ..self.clone() }
    }

    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(&self.secret)
    }

    /// False for the next holder of a lapsed id, though it may have added the key.
    pub fn is_live_in(&self, account: &Account) -> bool {
        self.may_sign_for(account) && self.is_of(account)
    }

    /// By the rules, whoever holds the id.
    pub fn may_sign_for(&self, account: &Account) -> bool {
        account.live_key(&self.key().public()).is_some()
    }

    /// Whether this is still the file's citizen. A key that was replaced shows that too, for its successor.
    pub fn is_of(&self, account: &Account) -> bool {
        let for_all = account::safe_after(&self.founding.world, Tick(0));
        let safe_until = self.safe_until.unwrap_or(if self.has_joined { Tick(0) } else { for_all });
        let key = self.key().public();
        account.is_still_of(&key, safe_until)
            && (self.safe_until.is_some_and(|it| it > Tick(0)) || !account.may_be_squatted(&key))
    }

    pub fn is_at(&self, path: &Path) -> bool {
        self.other_key(path).is_some_and(|file| file.secret == self.secret)
    }

    /// Adds the key of a `replace-key` to this file at `path`, before the world hears of that key.
    pub fn announce(&mut self, path: &Path, successor: &Self) -> anyhow::Result<()> {
        if !self.is_at(path) {
            bail!("{} was moved or changed meanwhile; try again", path.display());
        }
        self.next_keys.push(NextKey { secret: successor.secret, safe_until: successor.safe_until });
        replace(path, self)
    }

    /// The keys that may have replaced that of this file at `path`, each as a file of its own.
    pub fn successors(&self, path: &Path) -> Vec<Self> {
        let announced = self.next_keys.iter().map(|key| self.with_key(key));
        announced.chain(self.other_key(&Self::spare_path(path))).collect()
    }

    /// Writes `successor` over this file, unless `path` has been given another meanwhile.
    pub fn give_way(&self, path: &Path, successor: &Self) -> anyhow::Result<()> {
        let spare = Self::spare_path(path);
        if !self.is_at(path) {
            if !successor.is_at(&spare) {
                successor.create(&spare)?;
            }
            bail!(
                "{} was moved or changed meanwhile. Keep {}: it is now the citizen's file",
                path.display(),
                spare.display()
            );
        }
        replace(path, successor)?;
        if successor.is_at(&spare) {
            std::fs::remove_file(spare)?;
        }
        Ok(())
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        files::read_json(path, "a citizen file")
    }

    /// Where a new key waits that could not be written into the citizen file.
    pub fn spare_path(path: &Path) -> PathBuf {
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
