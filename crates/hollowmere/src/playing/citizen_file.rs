//! All that it takes to play as a citizen: its secret, its world and some witnesses.

use super::turn::{beside, create, is_there, replace};
use crate::files;
use anyhow::{Context, bail, ensure};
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
    /// The keys that `replace-key` has ended, which alone open the letters of their time.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    past_keys: Vec<PastKey>,
    pub gateways: Vec<String>,
    pub founding: FoundingRecord,
}

#[derive(Clone, Serialize, Deserialize)]
struct NextKey {
    #[serde(with = "hex")]
    secret: [u8; 32],
    safe_until: Option<Tick>,
}

#[derive(Clone, Serialize, Deserialize)]
struct PastKey(#[serde(with = "hex")] [u8; 32]);

impl CitizenFile {
    /// With a fresh key.
    pub fn new(citizen: EntityId, gateways: Vec<String>, founding: FoundingRecord) -> Self {
        Self {
            citizen,
            secret: rand::random(),
            has_joined: false,
            safe_until: None,
            next_keys: Vec::new(),
            past_keys: Vec::new(),
            gateways,
            founding,
        }
    }

    pub fn with_fresh_key(&self, safe_until: Option<Tick>) -> Self {
        self.with_key(&NextKey { secret: rand::random(), safe_until })
    }

    fn with_key(&self, &NextKey { secret, safe_until }: &NextKey) -> Self {
        let (next_keys, past_keys) = (Vec::new(), Vec::new());
        Self { secret, has_joined: false, safe_until, next_keys, past_keys, ..self.clone() }
    }

    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(&self.secret)
    }

    /// For opening letters.
    pub fn secrets(&self) -> Vec<[u8; 32]> {
        self.past_keys.iter().map(|key| key.0).chain([self.secret]).collect()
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

    /// Saves the key of a `replace-key` before the world hears of it: in this file at `path`, of which a backup may
    /// be all that is left, and in the spare file, which survives a restore of an older backup.
    pub fn announce(&mut self, path: &Path, successor: &Self) -> anyhow::Result<()> {
        if !self.is_at(path) {
            bail!("{} was moved or changed meanwhile; try again", path.display());
        }
        successor.add_to_spares(path)?;
        self.next_keys.push(successor.as_next_key());
        replace(path, self)
    }

    /// The keys that may have replaced that of this file at `path`, each as a file of its own.
    pub fn successors(&self, path: &Path) -> Vec<Self> {
        self.announced().chain(self.spares(path)).collect()
    }

    /// Writes `successor` over this file, unless `path` has been given another meanwhile.
    pub fn give_way(&self, path: &Path, successor: &mut Self) -> anyhow::Result<()> {
        successor.inherit(self);
        if !self.is_at(path) {
            successor.add_to_spares(path)?;
            bail!(
                "{} was moved or changed meanwhile. Keep {}: it is now the citizen's file",
                path.display(),
                Self::spare_path(path).display()
            );
        }
        replace(path, successor)?;
        // This key's other tries can no longer apply. Any other spare may be live.
        self.drop_spares(path, &Vec::from_iter(self.announced().chain([successor.clone()])))
    }

    /// Adds every key of `earlier` that may open a letter to the past ones.
    fn inherit(&mut self, earlier: &Self) {
        let mut tries = Vec::from_iter(earlier.next_keys.iter().map(|key| key.secret));
        // Only one try can have applied. If that was not this key, it may have been one in between.
        if tries.contains(&self.secret) {
            tries.clear();
        }
        for secret in earlier.secrets().into_iter().chain(tries) {
            if !self.secrets().contains(&secret) {
                self.past_keys.push(PastKey(secret));
            }
        }
    }

    /// Takes keys out of the spare file that have moved in, or can never be live.
    pub fn drop_spares(&self, path: &Path, done: &[Self]) -> anyhow::Result<()> {
        let mut spares = self.spares(path);
        if spares.is_empty() {
            return Ok(());
        }
        spares.retain(|spare| done.iter().all(|it| it.secret != spare.secret));
        Self::write_spares(path, &spares)
    }

    fn as_next_key(&self) -> NextKey {
        NextKey { secret: self.secret, safe_until: self.safe_until }
    }

    fn announced(&self) -> impl Iterator<Item = Self> {
        self.next_keys.iter().map(|key| self.with_key(key))
    }

    /// This citizen's keys in the spare file beside `path`.
    fn spares(&self, path: &Path) -> Vec<Self> {
        let spare = self.other_key(&Self::spare_path(path));
        spare.iter().cloned().chain(spare.iter().flat_map(Self::announced)).collect()
    }

    fn add_to_spares(&self, path: &Path) -> anyhow::Result<()> {
        let (mut spares, spare_path) = (self.spares(path), Self::spare_path(path));
        ensure!(
            !spares.is_empty() || !is_there(&spare_path)?,
            "{} may hold another citizen's only key: move it away, and keep it",
            spare_path.display()
        );
        spares.retain(|spare| spare.secret != self.secret);
        spares.insert(0, self.clone());
        Self::write_spares(path, &spares)
    }

    fn write_spares(path: &Path, spares: &[Self]) -> anyhow::Result<()> {
        let path = Self::spare_path(path);
        let [first, rest @ ..] = spares else { return Ok(std::fs::remove_file(path)?) };
        let next_keys = rest.iter().map(Self::as_next_key).collect();
        replace(&path, &Self { next_keys, ..first.clone() })
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        files::secure(path);
        files::read_json(path, "a citizen file")
    }

    /// A citizen file with a second copy of each new key, until its `replace-key` is finished.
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
