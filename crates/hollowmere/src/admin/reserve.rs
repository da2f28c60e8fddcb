//! Room on the log's disk that only `reopen stop` frees.
//!
//! Failed terms can fill the log in a long halt. A reopening deletes that log, but the witness must first
//! open its stores and sync its stop and its signature.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    time::{Duration, Instant},
};

use crate::node::folder::free_bytes;

const BYTES: usize = 2 << 20;
/// Between two tries, which may fail for another reason than a full disk.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

pub struct Reserve {
    /// Has no name, so it is in no backup and ends with the process. `None` if it was released, or
    /// there was no room.
    file: Option<File>,
    tried_at: Instant,
}

impl Reserve {
    pub fn take(log_folder: &Path) -> Self {
        let take = || {
            let mut file = tempfile::tempfile_in(log_folder)?;
            // Zeros would take no room on a file system that compresses.
            let mut bytes = vec![0_u8; BYTES];
            rand::fill(&mut bytes[..]);
            file.write_all(&bytes)?;
            io::Result::Ok(file)
        };
        let file = take().inspect_err(|error| {
            tracing::warn!(%error, "the log's disk has no reserve for a reopening");
        });
        Self { file: file.ok(), tried_at: Instant::now() }
    }

    pub fn is_held(&self) -> bool {
        self.file.is_some()
    }

    /// Takes it again, unless the log would then have less room than that.
    pub fn renew(&mut self, log_folder: &Path) {
        let has_room = || free_bytes(log_folder).is_ok_and(|free| free >= 2 * BYTES as u64);
        if self.tried_at.elapsed() >= RETRY_PAUSE && has_room() {
            *self = Self::take(log_folder);
        }
    }

    pub fn release(&mut self) {
        drop(self.file.take());
    }
}
