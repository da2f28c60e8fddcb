//! What the links carried in each second, and whether the lab kept up with it.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::run;

const INTERVAL: Duration = Duration::from_secs(1);

/// Of the time since the sample before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub at_ms: u64,
    pub effort: Effort,
    /// For each witness, out and in.
    pub links: Vec<[Flow; 2]>,
}

/// One direction of a witness's link.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Flow {
    pub peers: Traffic,
    pub players: Traffic,
    /// The longest that a packet was in the queue.
    pub wait_ms_max: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Of the packets that passed, with their IP headers.
    pub bytes: u64,
    pub passed: u64,
    /// By the full queue. What the distance loses has passed.
    pub dropped: u64,
}

/// Of all forwarders together.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    pub processor_us: u64,
    pub delivered: u64,
    /// Those of them that a forwarder delivered while it was over [`Self::LAG_MS_MAX`] behind.
    pub late: u64,
    pub lag_ms_max: u64,
}

impl Flow {
    /// `wait` is `None` for a packet that was dropped.
    pub(super) fn count(&mut self, is_peers: bool, bytes: usize, wait: Option<Duration>) {
        let traffic = if is_peers { &mut self.peers } else { &mut self.players };
        let Some(wait) = wait else { return traffic.dropped += 1 };
        traffic.passed += 1;
        traffic.bytes += bytes as u64;
        self.wait_ms_max = self.wait_ms_max.max(wait.as_millis() as u64);
    }
}

impl Effort {
    /// A tenth of a hop across an ocean, and of a full queue.
    pub const LAG_MS_MAX: u64 = 10;

    pub(super) fn count(&mut self, delivered: u64, lag: Duration) {
        let lag_ms_max = lag.as_millis() as u64;
        let late = if lag_ms_max > Self::LAG_MS_MAX { delivered } else { 0 };
        self.add(Self { processor_us: 0, delivered, late, lag_ms_max });
    }

    pub fn add(&mut self, more: Self) {
        self.processor_us += more.processor_us;
        self.delivered += more.delivered;
        self.late += more.late;
        self.lag_ms_max = self.lag_ms_max.max(more.lag_ms_max);
    }
}

/// Writes samples until there are no more.
pub(super) fn keep(run: &Path, sample: impl Fn() -> Option<Sample> + Send + 'static) -> Result<()> {
    let mut file = File::create(run.join(run::PACKETS))?;
    thread::spawn(move || -> Option<()> {
        loop {
            file.write_all((serde_json::to_string(&sample()?).ok()? + "\n").as_bytes()).ok()?;
            thread::sleep(INTERVAL);
        }
    });
    Ok(())
}

/// Each sample but the first, with the seconds that it covers. A run without real packets has none.
pub fn read(run: &Path) -> Result<Vec<(f64, Sample)>> {
    let path = run.join(run::PACKETS);
    let text = if path.exists() { fs::read_to_string(&path)? } else { String::new() };
    let samples = text.lines().map(serde_json::from_str).collect::<Result<Vec<Sample>, _>>();
    let samples = samples.with_context(|| format!("cannot read {}", path.display()))?;
    let seconds = |pair: &[Sample]| pair[1].at_ms.saturating_sub(pair[0].at_ms) as f64 / 1000.0;
    Ok(samples.windows(2).map(|pair| (seconds(pair), pair[1].clone())).collect())
}
