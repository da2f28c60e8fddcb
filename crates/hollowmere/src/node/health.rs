//! How the log's disk, the key's disk and the archive are doing now.
//!
//! A disk that hangs gives no error, and one that is not used gives none either. So the log and the archive have a
//! thread that keeps trying them, and the key's disk gets a note in every tick. What counts is the age of the oldest work
//! that has not ended. No reader waits for a disk.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use hollowmere_history::Archive;
use parking_lot::Mutex;

use super::folder::{Mounts, free_bytes};

/// Between two syncs of the log's disk, which has tens of its own in each second.
const LOG_PAUSE: Duration = Duration::from_secs(5);
const ARCHIVE_PAUSE: Duration = Duration::from_secs(1);
/// A full file of history is to be archived within a minute.
const ARCHIVE_WAIT_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Health {
    log_write_since: Mutex<Option<Instant>>,
    key_note_behind_since: Mutex<Option<Instant>>,
    archive: Mutex<ArchiveHealth>,
}

#[derive(Default)]
struct ArchiveHealth {
    /// The archive's oldest unfinished call, and when it was first seen.
    call: Option<(u64, Instant)>,
    look_since: Option<Instant>,
    error: Option<String>,
    free_bytes: Option<u64>,
}

impl Health {
    /// `folder` is the archive's, unless that is a bucket. The threads end once this is dropped.
    pub fn watch(
        self: &Arc<Self>,
        log: PathBuf,
        archive: Archive,
        folder: Option<(PathBuf, Mounts)>,
    ) -> io::Result<()> {
        let mut file = None;
        repeat(Arc::downgrade(self), LOG_PAUSE, move |it| it.try_the_log(&log, &mut file))?;
        repeat(Arc::downgrade(self), ARCHIVE_PAUSE, move |it| {
            it.archive.lock().handle_oldest_call(archive.oldest_call(), Instant::now());
            folder.iter().for_each(|(folder, mounts)| it.look_at_the_archive(folder, mounts));
        })
    }

    /// An error is for the log's own writes to meet.
    fn try_the_log(&self, folder: &Path, file: &mut Option<File>) {
        *self.log_write_since.lock() = Some(Instant::now());
        *file = file.take().or_else(|| tempfile::tempfile_in(folder).ok());
        file.take_if(|it| it.write_all_at(&[1], 0).and_then(|()| it.sync_data()).is_err());
        *self.log_write_since.lock() = None;
    }

    /// Writes nothing. A folder that was deleted is made again at the archive's next use.
    fn look_at_the_archive(&self, folder: &Path, mounts: &Mounts) {
        self.archive.lock().look_since = Some(Instant::now());
        let listed = mounts.check(folder).and_then(|()| fs::read_dir(folder)?.next().transpose());
        let error = listed.err().filter(|error| error.kind() != io::ErrorKind::NotFound);
        let error =
            error.map(|error| format!("cannot use the folder {}: {error}", folder.display()));
        let free_bytes = free_bytes(folder).ok();
        let archive = &mut *self.archive.lock();
        *archive = ArchiveHealth { call: archive.call, look_since: None, error, free_bytes };
    }

    /// For how long a write to the log's disk has been running.
    pub fn log_write_s(&self) -> u64 {
        self.log_write_since.lock().map_or(0, |since| since.elapsed().as_secs())
    }

    /// A lag counts from its first moment, however many writes have failed since.
    pub fn set_key_note_behind(&self, is_behind: bool) {
        let mut since = self.key_note_behind_since.lock();
        *since = is_behind.then(|| since.unwrap_or_else(Instant::now));
    }

    /// For how long the tick beside the key has waited for a write to succeed.
    pub fn key_note_lag(&self) -> Option<Duration> {
        self.key_note_behind_since.lock().map(|since| since.elapsed())
    }

    /// A sentence for the operator.
    pub fn archive_error(&self) -> Option<String> {
        self.archive.lock().error(Instant::now())
    }

    pub fn archive_free_bytes(&self) -> Option<u64> {
        self.archive.lock().free_bytes
    }
}

impl ArchiveHealth {
    fn handle_oldest_call(&mut self, oldest: Option<u64>, now: Instant) {
        let same = self.call.filter(|call| Some(call.0) == oldest);
        self.call = same.or(oldest.map(|number| (number, now)));
    }

    fn error(&self, now: Instant) -> Option<String> {
        let since = self.call.map(|call| call.1).into_iter().chain(self.look_since).min();
        let waited = since.map(|since| now - since).filter(|&it| it > ARCHIVE_WAIT_MAX);
        let hung = waited.map(|it| {
            format!("a call has not ended in {} s: the archive hangs or is too slow", it.as_secs())
        });
        hung.or_else(|| self.error.clone())
    }
}

fn repeat(
    health: Weak<Health>,
    pause: Duration,
    mut work: impl FnMut(&Health) + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        while health.upgrade().map(|health| work(&health)).is_some() {
            thread::sleep(pause);
        }
    };
    thread::Builder::new().name("health".into()).spawn(run).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_fails_while_one_call_lasts_and_not_while_it_is_only_busy() {
        let (mut archive, start) = (ArchiveHealth::default(), Instant::now());
        let mut fails = |oldest, seconds| {
            let now = start + Duration::from_secs(seconds);
            archive.handle_oldest_call(oldest, now);
            archive.error(now).is_some()
        };
        assert!(!fails(Some(1), 0) && !fails(Some(2), 50) && !fails(Some(2), 100));
        assert!(fails(Some(2), 111));
        assert!(!fails(None, 112));
    }
}
