//! Room on the log's disk that only `reopen stop` frees.
//!
//! Failed terms can fill the log in a long halt. A reopening deletes that log, but the witness must first
//! open its stores and sync its stop and its signature.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
};

const BYTES: usize = 2 << 20;

pub struct Reserve {
    /// Has no name, so it is in no backup and ends with the process. `None` if there was no room.
    file: Option<File>,
    pub is_released: bool,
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
        Self { file: file.ok(), is_released: false }
    }

    pub fn release(&mut self) {
        self.is_released = true;
        drop(self.file.take());
    }
}
