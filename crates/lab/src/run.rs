//! The folder of one run, and the plain facts about it that no other record holds.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::check::Excuses;

pub const WORKLOAD: &str = "workload.toml";
pub const FOUNDING: &str = "founding.json";
pub const RUN: &str = "run.json";
pub const FAULTS: &str = "faults.json";
/// A list of [`Usage`].
pub const USAGE: &str = "usage.json";
/// A list of [`Crash`].
pub const CRASHES: &str = "crashes.json";
/// For each witness: a line of `[tick, stages]` for each tick that it saved.
pub const STAGES: &str = "stages.jsonl";
/// For each witness: a line of `[tick, streams, Unix ms]` for each round that its gateway ended.
pub const ROUNDS: &str = "rounds.jsonl";
/// For each witness: an empty file, once it has shown that its seat has changed hands.
pub const RETIRED: &str = "retired";
/// A folder with a file for each machine, and in it a [`Load`] a line.
pub const LOAD: &str = "load";
/// A folder with the follower's log.
pub const FOLLOWER: &str = "follower";
/// A folder with the phantoms' log and their counts.
pub const PHANTOMS: &str = "phantoms";
/// With real packets, a [sample](crate::packets::Sample) of the links a line.
pub const PACKETS: &str = "packets.jsonl";
pub const ARCHIVE: &str = "archive";
/// The [`Inside`] of a simulated run.
pub const INSIDE: &str = "inside.json";

/// The contents of [`RUN`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// `simulated`, `one-machine` or `many-machines`.
    #[serde(rename = "where")]
    pub place: String,
    pub machines: String,
    #[serde(default)]
    pub network: Imitation,
    pub commit: String,
    /// When the first phase began.
    pub start_ms: u64,
}

/// Where the workload's distance and loss between witnesses were applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Imitation {
    /// To whole messages, by a model of the links.
    #[default]
    Modelled,
    /// To each [packet](crate::packets), of the links that ship and of the players' connections.
    RealPackets,
    /// By the network itself, outside the lab.
    Outside,
}

/// What one witness used in the interval that ends at `at_ms`, as the operating system counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub at_ms: u64,
    pub witness: usize,
    pub cores: f64,
    pub rss_mb: f64,
    pub disk_mb: f64,
    /// The part of that which is in the log, but for history.
    #[serde(default)]
    pub log_mb: f64,
    pub mbit_s_out: f64,
}

pub const RELAYS: &str = "relays";
/// Of all relays of one machine, in the folder of the first.
pub const RELAY_RECORDS: &str = "records.json";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RelayRecords {
    pub starts: Vec<RelayStart>,
    /// With each relay's number for `witness`.
    pub usage: Vec<Usage>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RelayStart {
    pub relay: usize,
    pub at_ms: u64,
    /// When it first said that it was ready.
    pub serving_ms: Option<u64>,
}

/// How busy a whole machine was, with the trial and with anything else.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Load {
    pub at_ms: u64,
    pub busy_percent: f64,
    /// The share of the time in which some thread waited for a core. 0 if the kernel does not say.
    pub waiting_percent: f64,
}

/// A witness's process ended although no fault ended it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crash {
    pub at_ms: u64,
    pub witness: usize,
    pub status: String,
}

/// What was seen inside the witnesses. Of a trial's, only their logs tell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inside {
    /// A world outlives a witness that panics, so no other record need show it.
    /// A process that ended by itself is listed here too.
    pub panics: Vec<String>,
    #[serde(default)]
    pub warnings: crate::warnings::Warnings,
    /// Whether the world stood still after the last act, a loss of power everywhere at once.
    pub stalled_after_blackout: bool,
    /// Those that the simulator's own checks granted.
    pub excuses: Excuses,
}

impl Inside {
    pub fn read(run: &Path) -> Result<Self> {
        let simulated = run.join(INSIDE);
        let mut inside = if simulated.exists() { read_json(&simulated)? } else { Self::default() };
        let logs = |name| [witness_files(run, name), files_of_each(&run.join(RELAYS), name)];
        for path in ["log", "log.end"].into_iter().flat_map(logs).flatten() {
            let log = fs::read(path)?;
            inside.warnings.read(&log);
            // The place of a panic ends its line, and its message is on the next.
            for panic in String::from_utf8_lossy(&log).split(" panicked at ").skip(1) {
                inside.panics.push(Vec::from_iter(panic.lines().take(2)).join(" "));
            }
        }
        if run.join(CRASHES).exists() {
            for Crash { witness, status, .. } in read_json::<Vec<Crash>>(&run.join(CRASHES))? {
                inside.panics.push(format!("witness {witness} stopped by itself ({status})"));
            }
        }
        Ok(inside)
    }
}

/// Where the records about one witness are kept.
pub fn witness_folder(run: &Path, witness: usize) -> PathBuf {
    run.join("witnesses").join(witness.to_string())
}

pub fn relay_folder(run: &Path, relay: usize) -> PathBuf {
    run.join(RELAYS).join(relay.to_string())
}

/// The file of this name of each witness that has one.
pub fn witness_files(run: &Path, name: &str) -> Vec<PathBuf> {
    files_of_each(&run.join("witnesses"), name)
}

fn files_of_each(parent: &Path, name: &str) -> Vec<PathBuf> {
    let folders = fs::read_dir(parent).into_iter().flatten().flatten();
    let mut files: Vec<_> =
        folders.map(|folder| folder.path().join(name)).filter(|file| file.exists()).collect();
    files.sort();
    files
}

pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces the file in one step, so that a reader never sees half of it.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let draft = path.with_extension("draft");
    fs::write(&draft, serde_json::to_vec_pretty(value)?)
        .and_then(|()| fs::rename(&draft, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The files in `folder` that have this extension, by name. A folder that is not there has none.
pub fn files_in(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut paths: Vec<_> =
        entries.filter(|path| path.extension() == Some(extension.as_ref())).collect();
    paths.sort();
    paths
}
