//! A simulated machine's storage: its log, its state and its archive.
//!
//! A file is two images, what it holds and what was synced. Images share their sectors, so a sync,
//! a copy for a rollback, and the same first state on 64 machines all cost next to nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_runtime::{Runner, deterministic};
use futures::{FutureExt, TryStreamExt};
use hollowmere_history::Archive;
use hollowmere_protocol::keys::WitnessKey;
use hollowmere_witness::reopening::Source;
use memchr::memmem;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, memory::InMemory};
use parking_lot::Mutex;
use rand::{Rng, RngExt};

use super::process::{Life, Pace, Process};
use crate::{faults::flips, workload};

const SECTOR_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub struct Image {
    length: usize,
    /// Zeros beyond `length`.
    sectors: Vec<Arc<[u8; SECTOR_BYTES]>>,
}

#[derive(Clone, Default)]
pub struct File {
    pub now: Image,
    pub synced: Image,
}

/// A removed file lives on for those who have it open.
pub type Folder<Name> = BTreeMap<Name, Arc<Mutex<File>>>;

#[derive(Default)]
pub struct Drive {
    pub state: Mutex<Folder<String>>,
    /// By partition.
    pub log: Mutex<BTreeMap<String, Folder<Vec<u8>>>>,
    pub archive: Arc<InMemory>,
    /// The tag and the tick beside the key.
    pub key: Mutex<[Option<u64>; 2]>,
    /// The folders that cannot be read now.
    pub failing: Mutex<BTreeSet<workload::Folder>>,
    is_corrupted: AtomicBool,
}

impl Image {
    pub fn length(&self) -> u64 {
        self.length as u64
    }

    pub fn resize(&mut self, length: usize) {
        let sector_end = length.next_multiple_of(SECTOR_BYTES).min(self.length);
        if length < sector_end {
            self.write(length as u64, &vec![0; sector_end - length]);
        }
        self.length = length;
        self.sectors.resize_with(length.div_ceil(SECTOR_BYTES), || Arc::new([0; SECTOR_BYTES]));
    }

    /// `None` if the file ends too soon.
    pub fn read(&self, offset: u64, mut buffer: &mut [u8]) -> Option<()> {
        let mut at = usize::try_from(offset).ok()?;
        at.checked_add(buffer.len()).filter(|&end| end <= self.length)?;
        while !buffer.is_empty() {
            let sector = &self.sectors[at / SECTOR_BYTES][at % SECTOR_BYTES..];
            let part = buffer.split_off_mut(..sector.len().min(buffer.len()))?;
            part.copy_from_slice(&sector[..part.len()]);
            at += part.len();
        }
        Some(())
    }

    pub fn write(&mut self, offset: u64, mut bytes: &[u8]) {
        let mut at = offset as usize;
        self.resize(self.length.max(at + bytes.len()));
        while !bytes.is_empty() {
            let sector =
                &mut Arc::make_mut(&mut self.sectors[at / SECTOR_BYTES])[at % SECTOR_BYTES..];
            let (part, rest) = bytes.split_at(sector.len().min(bytes.len()));
            sector[..part.len()].copy_from_slice(part);
            (at, bytes) = (at + part.len(), rest);
        }
    }

    fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.length];
        self.read(0, &mut bytes).expect("that is its length");
        bytes
    }

    fn flip(&mut self, offset: u64, mask: u8) {
        let mut byte = [0];
        if self.read(offset, &mut byte).is_some() {
            self.write(offset, &[byte[0] ^ mask]);
        }
    }
}

impl File {
    /// Half of the time all that was not synced is gone. Otherwise the file has any length between
    /// the two, and each sector is old, new, or torn anywhere.
    fn lose_power(&mut self, rng: &mut impl Rng) {
        let Self { now, synced } = self;
        if rng.random() {
            let (short, long) = (now.length.min(synced.length), now.length.max(synced.length));
            synced.resize([short, long, rng.random_range(short..=long)][rng.random_range(0..3)]);
            now.resize(synced.length);
            for (old, new) in synced.sectors.iter_mut().zip(&now.sectors).filter(|(a, b)| *a != *b)
            {
                let kept =
                    [0, SECTOR_BYTES, rng.random_range(0..SECTOR_BYTES)][rng.random_range(0..3)];
                Arc::make_mut(old)[..kept].copy_from_slice(&new[..kept]);
            }
        }
        *now = synced.clone();
    }
}

impl Drive {
    pub fn archive(&self) -> Archive {
        Archive::new(self.archive.clone())
    }

    /// As the founding ceremony leaves it. The writing takes none of the run's own time.
    pub fn found_log(&mut self, key: &WitnessKey) {
        let pace = Pace { sync: Duration::ZERO, work: Duration::ZERO };
        let life = Life::new(Arc::default(), pace, 0, tracing::Span::none());
        deterministic::Runner::default().start(async |context| {
            let process = Process::new(context, life.clone());
            hollowmere_witness::found_log(&process, key).await.expect("the drive works");
        });
        self.log = life.drive.copy().log;
    }

    /// As a backup would take it: all that is there, synced or not.
    pub fn copy(&self) -> Self {
        self.map(|File { now, .. }| File { now: now.clone(), synced: now.clone() })
    }

    /// The same contents, with no file open.
    pub fn remount(&self) -> Self {
        self.map(File::clone)
    }

    fn map(&self, change: fn(&File) -> File) -> Self {
        let log = self.log.lock();
        Self {
            state: Mutex::new(map(&self.state.lock(), change)),
            log: Mutex::new(log.iter().map(|(name, it)| (name.clone(), map(it, change))).collect()),
            archive: Arc::new(self.archive.fork()),
            key: Mutex::new(*self.key.lock()),
            failing: Mutex::default(),
            is_corrupted: self.is_corrupted().into(),
        }
    }

    /// Those of the state, and those of the log.
    fn files(&self) -> [Vec<Arc<Mutex<File>>>; 2] {
        let log = self.log.lock().values().flat_map(Folder::values).cloned().collect();
        [self.state.lock().values().cloned().collect(), log]
    }

    /// History has a bound of its own, which takes long to reach.
    pub fn log_bytes(&self) -> u64 {
        let log = self.log.lock();
        let others = log.iter().filter(|(name, _)| *name != "history");
        others.flat_map(|(_, folder)| folder.values()).map(|file| file.lock().now.length()).sum()
    }

    /// Whether these bytes stand somewhere in this part of the log, and would survive a loss of power.
    pub fn has_synced(&self, partition: &str, wanted: &[u8]) -> bool {
        let log = self.log.lock();
        // What is sought was nearly always written last.
        let mut files = log.get(partition).into_iter().flat_map(Folder::values).rev();
        files.any(|file| memmem::find(&file.lock().synced.bytes(), wanted).is_some())
    }

    pub fn has_archived(&self, wanted: &[u8]) -> bool {
        self.archived().any(|bytes| memmem::find(&bytes, wanted).is_some())
    }

    fn archived(&self) -> impl Iterator<Item = bytes::Bytes> {
        let files: Vec<ObjectMeta> = at_once(self.archive.list(None).try_collect());
        files.into_iter().map(|it| at_once(at_once(self.archive.get(&it.location)).bytes()))
    }

    /// Every file of each folder, as a process would read it.
    pub fn contents(&self) -> [(Source, Vec<Vec<u8>>); 3] {
        let [state, log] =
            self.files().map(|files| files.iter().map(|it| it.lock().now.bytes()).collect());
        let archive = self.archived().map(Vec::from).collect();
        [(Source::State, state), (Source::Log, log), (Source::Archive, archive)]
    }

    /// This drive with one folder of another.
    pub fn with_folder(&self, folder: workload::Folder, other: Self) -> Self {
        match folder {
            workload::Folder::Log => Self { log: other.log, ..self.remount() },
            workload::Folder::State => Self { state: other.state, ..self.remount() },
            workload::Folder::Archive => Self { archive: other.archive, ..self.remount() },
            workload::Folder::Key => Self { key: other.key, ..self.remount() },
        }
    }

    /// In place, so that whoever has this drive finds the other's folder.
    pub fn exchange(&self, folder: workload::Folder, other: &Self) {
        use std::mem::swap;
        match folder {
            workload::Folder::Log => swap(&mut *self.log.lock(), &mut other.log.lock()),
            workload::Folder::State => swap(&mut *self.state.lock(), &mut other.state.lock()),
            workload::Folder::Key => swap(&mut *self.key.lock(), &mut other.key.lock()),
            workload::Folder::Archive => {
                let take_all = |store: &InMemory| {
                    let files: Vec<ObjectMeta> = at_once(store.list(None).try_collect());
                    Vec::from_iter(files.into_iter().map(|ObjectMeta { location, .. }| {
                        let bytes = at_once(at_once(store.get(&location)).bytes());
                        at_once(store.delete(&location));
                        (location, bytes)
                    }))
                };
                let (own, others) = (take_all(&self.archive), take_all(&other.archive));
                for (store, files) in [(&self.archive, others), (&other.archive, own)] {
                    files.into_iter().for_each(|it| _ = at_once(store.put(&it.0, it.1.into())));
                }
            }
        }
    }

    pub fn check(&self, folder: workload::Folder) -> std::io::Result<()> {
        if self.failing.lock().contains(&folder) {
            Err(std::io::Error::other("the disk fails"))
        } else {
            Ok(())
        }
    }

    pub fn lose_power(&self, rng: &mut impl Rng) {
        self.files().iter().flatten().for_each(|file| file.lock().lose_power(rng));
    }

    pub fn is_corrupted(&self) -> bool {
        self.is_corrupted.load(Relaxed)
    }

    /// Flips bits all over each, but spares the index at its end.
    pub fn damage_checkpoints(&self) {
        self.is_corrupted.store(true, Relaxed);
        for (_, file) in self.state.lock().iter().filter(|it| it.0.starts_with("checkpoint-")) {
            let File { now, synced } = &mut *file.lock();
            for offset in (0..now.length().saturating_sub(1_024)).step_by(256) {
                now.flip(offset, 1);
                synced.flip(offset, 1);
            }
        }
    }

    /// Flips a bit in the state folder's last hand-over, and one in the log's first.
    pub fn damage_chains(&self) {
        let (state, log) = (self.state.lock(), self.log.lock());
        for file in log["handovers"].values().take(1).chain([&state["handovers"]]) {
            let File { now, synced } = &mut *file.lock();
            now.flip(now.length() - 1, 1);
            synced.flip(synced.length() - 1, 1);
        }
    }

    /// Flips one bit in each of `count` bytes.
    pub fn corrupt(&self, count: u64, rng: &mut impl Rng) {
        self.is_corrupted.store(true, Relaxed);
        let mut segments: Vec<ObjectMeta> = at_once(self.archive.list(None).try_collect());
        segments.retain(|it| it.size > 0);
        let in_archive = if segments.is_empty() { 0 } else { count / 3 };
        let sized = |file: Arc<Mutex<File>>| (file.clone(), file.lock().now.length());
        let stores = self.files().map(|files| files.into_iter().map(sized).collect::<Vec<_>>());
        for flip in flips(&stores, count - in_archive, rng) {
            let File { now, synced } = &mut *flip.file.lock();
            now.flip(flip.offset, flip.mask);
            synced.flip(flip.offset, flip.mask);
        }
        let segments = [segments.into_iter().map(|it| (it.location, it.size)).collect()];
        for flip in flips(&segments, in_archive, rng) {
            let mut bytes = at_once(at_once(self.archive.get(flip.file)).bytes()).to_vec();
            bytes[flip.offset as usize] ^= flip.mask;
            at_once(self.archive.put(flip.file, bytes.into()));
        }
    }
}

fn map<Name: Ord + Clone>(folder: &Folder<Name>, change: fn(&File) -> File) -> Folder<Name> {
    let changed = |file: &Mutex<File>| Arc::new(Mutex::new(change(&file.lock())));
    folder.iter().map(|(name, file)| (name.clone(), changed(file))).collect()
}

fn at_once<T>(call: impl Future<Output = object_store::Result<T>>) -> T {
    call.now_or_never().and_then(Result::ok).expect("a store in memory neither waits nor fails")
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

    use super::*;

    #[test]
    fn a_loss_of_power_keeps_what_was_synced_and_tears_the_rest() {
        let mut file = File::default();
        file.now.write(0, &[1; 5000]);
        file.synced = file.now.clone();
        file.now.write(5000, &[2; 9000]);
        let survivors = (0..100).map(|seed| {
            let mut file = file.clone();
            file.lose_power(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
            let mut bytes = vec![9; file.now.length];
            file.now.read(0, &mut bytes).unwrap();
            assert_eq!(bytes[..5000], [1; 5000]);
            bytes.iter().filter(|&&byte| byte == 2).count()
        });
        let survivors: std::collections::BTreeSet<_> = survivors.collect();
        assert!(survivors.contains(&0) && survivors.len() > 10);
    }
}
