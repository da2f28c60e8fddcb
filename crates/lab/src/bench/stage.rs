//! A state on disk, opened as a witness opens it, and played as a witness would play it.

use super::only::Only;
use crate::run::read_json;
use anyhow::{Result, bail};
use hollowmere_protocol::{Certified, Inputs, Roots, WorldParams};
use hollowmere_state::{Disk, Executed, Folder, Opened, Store, Threads, World};
use hollowmere_testing::{Load, TestCommittee, Traffic};
use rustix::{
    fs::{Advice, fadvise},
    time::{ClockId, clock_gettime},
};
use std::{
    collections::VecDeque,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

pub const STATE: &str = "state";
pub const WORLD: &str = "world.json";
const CHECKPOINT_TICKS: u64 = 50;
const WORLDS_KEPT: usize = 16;

#[derive(clap::Args)]
pub struct LoadArgs {
    #[arg(long, default_value_t = 40_000)]
    online: u32,
    /// In each tick.
    #[arg(long, default_value_t = 18_000)]
    actions: usize,
    /// Bots in one single area.
    #[arg(long, default_value_t = 0)]
    crowd: u32,
    #[arg(long, default_value_t = 0.8)]
    place_skew: f64,
    /// Of the bots' choices.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Only actions of this kind, to find their price.
    #[arg(long)]
    pub only: Option<Only>,
}

impl LoadArgs {
    pub fn traffic(&self, stage: &Stage) -> Traffic {
        let Self { online, actions, crowd, place_skew, seed, only } = *self;
        let only = only.and_then(Only::kind);
        let load = Load { crowd, place_skew, only, ..Load::uneven(online, actions) };
        Traffic::new(&stage.world, &stage.committee.founding.world, load, seed)
    }

    pub fn describe(&self) -> serde_json::Value {
        let Self { online, actions, crowd, place_skew, seed, only } = *self;
        serde_json::json!({ "online": online, "actions": actions, "crowd": crowd, "place_skew": place_skew, "seed": seed, "only": only })
    }
}

pub struct Stage {
    pub committee: TestCommittee,
    pub folder: PathBuf,
    pub disk: Arc<Folder>,
    pub store: Arc<Store>,
    pub world: World,
    pub certified: Certified,
    /// With nothing in the operating system's cache.
    pub restart: Duration,
}

impl Stage {
    /// Opening rebuilds both roots from the records, so it also checks all the ticks played before.
    pub fn open(dir: &Path, witness_count: usize, threads: &Threads) -> Result<Self> {
        let (params, roots): (WorldParams, Roots) = read_json(&dir.join(WORLD))?;
        let committee = TestCommittee::new(witness_count, 0, params, roots);
        let folder = dir.join(STATE);
        empty_cache(&folder)?;
        let started = Instant::now();
        let disk = Arc::new(Folder::open(&folder)?);
        let (store, Opened::Whole(snapshot)) =
            Store::open(disk.clone(), &committee.founding, threads)?
        else {
            bail!("the state in {} does not match its certificate", folder.display());
        };
        let ((world, certified), restart) = (snapshot.into_parts(), started.elapsed());
        Ok(Self { committee, folder, disk, store: Arc::new(store), world, certified, restart })
    }
}

/// A machine with more memory than state would otherwise never read its disk.
pub fn empty_cache(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        if let Ok(file) = fs::File::open(entry?.path()) {
            fadvise(file, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}

/// What a witness does beside executing: it keeps some ticks, drops old ones, and checkpoints.
pub struct Chores {
    kept: VecDeque<(Inputs, Executed)>,
    drops: mpsc::Sender<(Inputs, Executed)>,
    checkpoints: mpsc::SyncSender<(World, Certified)>,
    checkpointer: JoinHandle<Result<Vec<Checkpoint>>>,
}

pub struct Checkpoint {
    pub took: Duration,
    pub disk_mb: u64,
}

impl Chores {
    /// `cold` empties the cache after each checkpoint.
    pub fn start(stage: &Stage, cold: bool) -> Self {
        let (drops, dropped) = mpsc::channel();
        thread::spawn(|| dropped.into_iter().for_each(drop));
        let (checkpoints, due) = mpsc::sync_channel::<(World, Certified)>(0);
        let (store, disk, folder) = (stage.store.clone(), stage.disk.clone(), stage.folder.clone());
        let checkpoint = move |(world, certified): (World, Certified)| {
            let started = Instant::now();
            let pace = hollowmere_state::Pace::Gentle;
            store.checkpoint_at(pace, &world, &certified)?;
            let took = started.elapsed();
            if cold {
                empty_cache(&folder)?;
            }
            Ok(Checkpoint { took, disk_mb: disk_mb(&*disk)? })
        };
        let checkpointer = thread::spawn(move || due.into_iter().map(checkpoint).collect());
        Self { kept: VecDeque::new(), drops, checkpoints, checkpointer }
    }

    pub fn handle_tick(&mut self, inputs: Inputs, executed: Executed, certified: &Certified) {
        if certified.tick().is_multiple_of(CHECKPOINT_TICKS) {
            // One at a time, as in a witness. If the checkpointer has failed, `finish` says why.
            let _ = self.checkpoints.try_send((executed.world.clone(), certified.clone()));
        }
        self.kept.push_back((inputs, executed));
        if self.kept.len() > WORLDS_KEPT
            && let Some(oldest) = self.kept.pop_front()
        {
            let _ = self.drops.send(oldest);
        }
    }

    pub fn finish(self) -> Result<Vec<Checkpoint>> {
        drop(self.checkpoints);
        self.checkpointer.join().expect("it does not panic")
    }
}

pub fn disk_mb(disk: &dyn Disk) -> Result<u64> {
    Ok(disk.list()?.iter().map(|(_, length)| length).sum::<u64>() / 1_000_000)
}

fn proc_number(file: &str, name: &str) -> Option<f64> {
    let text = fs::read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

pub fn peak_memory_mb() -> Option<u64> {
    proc_number("/proc/self/status", "VmHWM:").map(|kib| (kib * 1.024e-3) as u64)
}

pub fn written_mb() -> f64 {
    proc_number("/proc/self/io", "write_bytes:").unwrap_or(0.0) / 1e6
}

pub fn load_average() -> Option<f64> {
    proc_number("/proc/loadavg", "")
}

/// Of all threads.
pub fn processor_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

pub fn this_threads_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
