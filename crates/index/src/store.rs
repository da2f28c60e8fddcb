//! The index's layout in the database. Every call blocks.
//!
//! Ticks are grouped into generations of equal length, each in a keyspace of its own, so that old ones
//! are dropped as whole files. All facts are in the keys. A tick's keys and its mark are written in one
//! atomic batch, so whatever a crash takes away, a tick is either whole or unmarked.

use fjall::{
    Database, Keyspace, KeyspaceCreateOptions, Result,
    config::{FilterPolicy, PartitioningPolicy},
};
use hollowmere_protocol::{ActionId, EntityId, Tick};
use parking_lot::RwLock;
use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{Arc, atomic::AtomicBool},
};

/// Then the start of an action's id, its tick's offset in the generation, and its citizen.
const ACTION: u8 = 0;
/// Then a citizen, and the offset of a tick in which it has receipts.
const CITIZEN: u8 = 1;
/// Then the offset of a tick that is indexed.
const MARK: u8 = 2;

/// Hiding another's action behind [`PLACES_MAX`] ids that begin alike would take over 2^64 hashes.
const ID_BYTES: usize = 8;
pub const PLACES_MAX: usize = 4;
pub const TICKS_MAX: usize = 10;
/// The retention is split into this many generations, and one more is being filled.
const GENERATIONS: u64 = 8;
const MEMTABLE_BYTES: u64 = 32 << 20;

/// Where an action's receipt may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub tick: Tick,
    pub citizen: EntityId,
}

pub(crate) struct Store {
    /// Set by a reader, for the writer to act on.
    pub is_damaged: Arc<AtomicBool>,
    database: Database,
    generation_ticks: u64,
    /// By first tick.
    generations: RwLock<BTreeMap<Tick, Keyspace>>,
}

impl Store {
    pub fn open(folder: &Path, keep_ticks: u64) -> Result<Self> {
        // Damage that aborted the process while it opened the database must not do so at every start.
        let opening = folder.join("opening");
        if opening.exists() {
            fs::remove_dir_all(folder)?;
        }
        fs::create_dir_all(folder)?;
        fs::write(&opening, [])?;
        let database = Database::builder(folder)
            .worker_threads(1)
            .max_cached_files(Some(128))
            .max_journaling_size(128 << 20)
            .open()?;
        let generation_ticks = keep_ticks.div_ceil(GENERATIONS).clamp(1, u32::MAX.into());
        let store = Self {
            is_damaged: Arc::default(),
            database,
            generation_ticks,
            generations: RwLock::default(),
        };
        for name in store.database.list_keyspace_names() {
            let keyspace = store.database.keyspace(&name, options)?;
            let first = name.split('-').next().and_then(|first| first.parse().ok());
            match first.filter(|&first| *name == *store.name(first)) {
                Some(first) => drop(store.generations.write().insert(first, keyspace)),
                // The retention was another when this was written.
                None => store.database.delete_keyspace(keyspace)?,
            }
        }
        fs::remove_file(opening)?;
        Ok(store)
    }

    /// `receipts` rise by citizen.
    pub fn add(&self, tick: Tick, receipts: &[(EntityId, ActionId)]) -> Result<()> {
        let (first, offset) = self.split(tick);
        let keyspace = self.database.keyspace(&self.name(first), options)?;
        self.generations.write().insert(first, keyspace.clone());
        let mut batch = self.database.batch();
        let mut put = |tag, parts: &[&[u8]]| batch.insert(&keyspace, key(tag, parts), []);
        for (citizen, id) in receipts {
            put(ACTION, &[&id.0[..ID_BYTES], &offset, &citizen.to_be_bytes()]);
        }
        for own in receipts.chunk_by(|a, b| a.0 == b.0) {
            put(CITIZEN, &[&own[0].0.to_be_bytes(), &offset]);
        }
        put(MARK, &[&offset]);
        batch.commit()
    }

    pub fn has(&self, tick: Tick) -> Result<bool> {
        let (first, offset) = self.split(tick);
        let keyspace = self.generations.read().get(&first).cloned();
        keyspace.map_or(Ok(false), |keyspace| keyspace.contains_key(key(MARK, &[&offset])))
    }

    /// Drops the generations that end before `tick`.
    pub fn forget_before(&self, tick: Tick) -> Result<()> {
        let (kept, _) = self.split(tick);
        let old = Vec::from_iter(self.generations.write().extract_if(..kept, |_, _| true));
        old.into_iter().try_for_each(|(_, keyspace)| self.database.delete_keyspace(keyspace))
    }

    pub fn places(&self, id: ActionId) -> Result<Vec<Place>> {
        let prefix = key(ACTION, &[&id.0[..ID_BYTES]]);
        let found = self.newest_first().into_iter().flat_map(|(first, keyspace)| {
            keyspace.prefix(&prefix).map(move |entry| {
                let [offset, citizen] = last_two(&entry.key()?);
                Ok(Place { tick: first + offset.into(), citizen })
            })
        });
        found.take(PLACES_MAX).collect()
    }

    /// The newest ticks up to `through` in which the citizen has receipts, newest first.
    pub fn ticks(&self, citizen: EntityId, through: Tick) -> Result<Vec<Tick>> {
        let at = |offset: u32| key(CITIZEN, &[&citizen.to_be_bytes(), &offset.to_be_bytes()]);
        let generations = self.newest_first().into_iter().filter(|&(first, _)| first <= through);
        let found = generations.flat_map(|(first, keyspace)| {
            let last = u32::try_from(through - first).unwrap_or(u32::MAX);
            let entries = keyspace.range(at(0)..=at(last)).rev();
            entries.map(move |entry| Ok(first + last_two(&entry.key()?)[1].into()))
        });
        found.take(TICKS_MAX).collect()
    }

    fn newest_first(&self) -> Vec<(Tick, Keyspace)> {
        self.generations.read().clone().into_iter().rev().collect()
    }

    /// The first tick of its generation, and its offset there.
    fn split(&self, tick: Tick) -> (Tick, [u8; 4]) {
        let offset = tick.0 % self.generation_ticks;
        (tick - offset, (offset as u32).to_be_bytes())
    }

    fn name(&self, first: Tick) -> String {
        format!("{first}-{}", self.generation_ticks)
    }
}

/// Lookups are scans, which no filter helps. Without partitions, each would read a table's whole index.
fn options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .filter_policy(FilterPolicy::disabled())
        .index_block_partitioning_policy(PartitioningPolicy::all(true))
}

fn key(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let mut key = Vec::with_capacity(1 + ID_BYTES + 8);
    key.push(tag);
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

/// The two numbers with which the keys of actions and of citizens end.
fn last_two(key: &[u8]) -> [u32; 2] {
    let numbers = key.as_rchunks().1.last_chunk().expect("such keys have over eight bytes");
    numbers.map(u32::from_be_bytes)
}
