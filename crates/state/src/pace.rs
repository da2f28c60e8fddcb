//! Writing in the background without holding up the syncs of votes on the same disk.

use crate::{Budget, Disk};
use std::io;

/// No sync has more than this to write, whatever the cap.
pub(crate) const SYNC_BYTES: usize = 2 << 20;

/// How hard a checkpoint may press on the disk.
#[derive(Clone, Copy)]
pub enum Pace {
    Fast,
    /// A little at a time, each bit synced. One large sync holds up every vote's sync for seconds.
    Gentle,
}

/// Keeps the writes to one file to a pace.
pub(crate) struct Pacer<'a> {
    pub disk: &'a dyn Disk,
    name: &'static str,
    pace: Pace,
    bytes_between_rests: usize,
    unsynced: usize,
    unrested: usize,
}

impl<'a> Pacer<'a> {
    pub fn new(disk: &'a dyn Disk, name: &'static str, pace: Pace, budget: Budget) -> Self {
        let Budget { bytes_between_rests, .. } = budget;
        Self { disk, name, pace, bytes_between_rests, unsynced: 0, unrested: 0 }
    }

    pub fn sync_if_due(&mut self, written_bytes: usize) -> io::Result<()> {
        if let Pace::Gentle = self.pace {
            self.unsynced += written_bytes;
        }
        if self.unsynced >= SYNC_BYTES { self.sync() } else { Ok(()) }
    }

    /// Syncs what a gentle pace has left unsynced.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.unsynced > 0 {
            self.unrested = self.unrested.saturating_add(std::mem::take(&mut self.unsynced));
            self.disk.sync(self.name)?;
        }
        Ok(())
    }

    pub fn rest_if_due(&mut self) {
        if self.unrested > self.bytes_between_rests {
            self.unrested -= self.bytes_between_rests.max(SYNC_BYTES).min(self.unrested);
            self.disk.rest();
        }
    }
}
