//! When a machine was really down, so that a fault from outside is judged like an injected one.

use std::{fs, ops::Range, os::unix::fs::FileExt, path::Path, thread, time::Duration};

use anyhow::Result;

use crate::run::unix_ms;

/// For each start of the host, two times: that start, and its last sign of life.
const FILE: &str = "lives.bin";
/// Well within the time that the checker gives a fault to bite.
const PULSE: Duration = Duration::from_millis(100);

/// Returns the gaps between this run's starts so far, and records signs of life from now on.
pub fn watch(run: &Path) -> Result<Vec<Range<u64>>> {
    let (path, started_ms) = (run.join(FILE), unix_ms());
    let file = fs::File::options().write(true).create(true).truncate(false).open(&path)?;
    fs::File::open(run)?.sync_all()?;
    let bytes = fs::read(path)?;
    let times = bytes.as_chunks().0.iter().map(|time| u64::from_le_bytes(*time));
    let times: Vec<_> = times.take(bytes.len() / 16 * 2).chain([started_ms]).collect();
    let offset = 8 * (times.len() as u64 - 1);
    let pulse = move || {
        file.write_all_at([started_ms, unix_ms()].map(u64::to_le_bytes).as_flattened(), offset)?;
        file.sync_data()
    };
    pulse()?;
    thread::spawn(move || {
        loop {
            thread::sleep(PULSE);
            let _ = pulse().inspect_err(|error| tracing::warn!(%error, "a sign of life is lost"));
        }
    });
    Ok(times[1..].as_chunks().0.iter().map(|&[last, next]| last..next).collect())
}
