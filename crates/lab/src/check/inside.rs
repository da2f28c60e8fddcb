//! Failures that no client's record shows.

use std::{fs, path::Path};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Excuses;
use crate::run::{CRASHES, Crash, INSIDE, read_json, witness_files};

/// What was seen inside the witnesses. Of a trial's, only their logs tell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inside {
    /// A world outlives a witness that panics, so no other record need show it.
    /// A process that ended by itself is listed here too.
    pub panics: Vec<String>,
    /// Whether the world stood still after the last act, a loss of power everywhere at once.
    pub stalled_after_blackout: bool,
    /// Those that the simulator's own checks granted.
    pub excuses: Excuses,
}

impl Inside {
    pub fn read(run: &Path) -> Result<Self> {
        let simulated = run.join(INSIDE);
        let mut inside = if simulated.exists() { read_json(&simulated)? } else { Self::default() };
        for path in ["log", "log.end"].into_iter().flat_map(|name| witness_files(run, name)) {
            let log = fs::read(path)?;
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
