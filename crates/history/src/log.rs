//! The newest history, in files of frames on the witness's own disk.
//!
//! A file is written by one run only. So a torn tail is never written over or cut off: it is
//! damage like any other, which [`segment::scan`] steps over.

use crate::runtime::{Disk, File};
use crate::segment::{self, Frame, SEGMENT_BYTES_MAX};
use crate::{DiskError, Shared};
use commonware_runtime::Error;
use hollowmere_protocol::{Founding, Tick, TickRecord};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

/// Even a quiet world reaches the archive every ten minutes.
const FILE_TICKS_MAX: usize = 1_000;
const ARCHIVED_FILES_MAX: usize = 16;

pub(crate) type Append = (Arc<TickRecord>, oneshot::Sender<Result<(), DiskError>>);

#[derive(Default)]
pub(crate) struct Log {
    pub files: BTreeMap<u64, LogFile>,
    pub places: BTreeMap<Tick, Place>,
    /// Files that the runtime will not open. They stay until nothing is missing.
    pub unreadable: Vec<u64>,
}

#[derive(Clone)]
pub(crate) struct LogFile {
    pub file: Arc<dyn File>,
    pub bytes: u64,
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Open,
    Full,
    Archived,
}

#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub file: u64,
    pub offset: u64,
    pub length: usize,
}

impl Log {
    pub async fn open(disk: &dyn Disk, founding: &Founding) -> Result<Self, Error> {
        let mut log = Self::default();
        let mut numbers = disk.list().await?;
        numbers.sort_unstable();
        for number in numbers {
            match log.load(disk, number, founding).await {
                Ok(()) => {}
                // A reader from before the restart is about to let go.
                Err(error @ Error::BlobAlreadyOpen(..)) => return Err(error),
                Err(error) => {
                    tracing::warn!(number, %error, "a history file is unreadable; peers have its ticks");
                    log.unreadable.push(number);
                }
            }
        }
        Ok(log)
    }

    async fn load(
        &mut self,
        disk: &dyn Disk,
        number: u64,
        founding: &Founding,
    ) -> Result<(), Error> {
        let (file, length) = disk.open(number).await?;
        if length == 0 {
            return disk.remove(number).await;
        }
        let bytes = file.read(0, length.min(SEGMENT_BYTES_MAX) as usize).await?;
        let mut frames = segment::scan(&bytes, 0, founding);
        // The others are checked when they are read, but the newest tick is believed at once.
        frames.sort_by_key(|(_, frame)| frame.tick);
        while frames.pop_if(|(_, frame)| !frame.is_certified(founding)).is_some() {}
        for (offset, frame) in frames {
            let place = Place { file: number, offset: offset as u64, length: frame.bytes.len() };
            self.places.insert(frame.tick, place);
        }
        self.files.insert(number, LogFile { file, bytes: bytes.len() as u64, stage: Stage::Full });
        Ok(())
    }

    pub fn newest(&self) -> Tick {
        self.places.last_key_value().map_or(0, |(tick, _)| *tick)
    }

    pub fn next_number(&self) -> u64 {
        self.files.keys().chain(&self.unreadable).max().map_or(0, |last| last.saturating_add(1))
    }

    /// One stretch of one file with at most `count` frames: what fits in `bytes_max`, at least one.
    pub fn find(&self, from: Tick, count: u64, bytes_max: usize) -> Option<(Arc<dyn File>, Place)> {
        let mut stretch = *self.places.get(&from)?;
        for tick in (from..from.saturating_add(count)).skip(1) {
            let Some(next) = self.places.get(&tick).filter(|next| {
                (next.file, next.offset) == (stretch.file, stretch.offset + stretch.length as u64)
                    && stretch.length + next.length <= bytes_max
            }) else {
                break;
            };
            stretch.length += next.length;
        }
        Some((self.files.get(&stretch.file)?.file.clone(), stretch))
    }

    pub fn in_stage(&self, stage: Stage) -> impl Iterator<Item = (u64, &LogFile)> {
        self.files.iter().filter(move |(_, it)| it.stage == stage).map(|(number, it)| (*number, it))
    }

    /// Forgets the oldest archived file if too much is kept, and names it for removal. The file
    /// with the newest tick stays, so that a start learns that tick without asking the archive.
    pub fn prune(&mut self, keep_bytes: u64) -> Option<u64> {
        let archived = || self.in_stage(Stage::Archived);
        let too_much = archived().map(|(_, file)| file.bytes).sum::<u64>() > keep_bytes
            || archived().count() > ARCHIVED_FILES_MAX;
        let newest = self.places.last_key_value().map(|(_, place)| place.file);
        let (number, _) = archived().find(|(number, _)| too_much && Some(*number) != newest)?;
        self.files.remove(&number);
        self.places.retain(|_, place| place.file != number);
        Some(number)
    }
}

/// Closes the files when the writer's task ends, however it ends. A handle that outlives it must
/// not keep the next run from opening them.
pub(crate) struct Writer {
    pub shared: Arc<Shared>,
    pub appends: mpsc::UnboundedReceiver<Append>,
}

impl Drop for Writer {
    fn drop(&mut self) {
        *self.shared.log() = Log::default();
    }
}

impl Writer {
    /// Fills one file after another, until the disk fails. Then it fails every append.
    pub async fn run(mut self, mut number: u64, mut file: Arc<dyn File>) {
        let shared = self.shared.clone();
        let error = loop {
            // Making a file costs three syncs, so the next one is made while this one fills.
            let (filled, next) =
                futures::join!(self.fill(number, file), shared.disk.open(number + 1));
            match filled.and(next.map_err(DiskError::from)) {
                Ok((next, _)) => (number, file) = (number + 1, next),
                Err(error) => break error,
            }
        };
        while let Some((_, done)) = self.appends.recv().await {
            let _ = done.send(Err(error.clone()));
        }
    }

    async fn fill(&mut self, number: u64, file: Arc<dyn File>) -> Result<(), DiskError> {
        let shared = &self.shared;
        let entry = |bytes, stage| LogFile { file: file.clone(), bytes, stage };
        let is_full =
            |bytes, ticks| bytes >= shared.config.segment_bytes || ticks >= FILE_TICKS_MAX;
        let (mut length, mut ticks) = (0, 0);
        while !is_full(length, ticks) {
            let mut next = Some(self.appends.recv().await.ok_or(Error::Closed)?);
            let (mut bytes, mut places, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
            // One sync serves all that is waiting.
            while let Some((record, done)) = next.take() {
                waiting.push(done);
                if record.tick() > 0 && !shared.log().places.contains_key(&record.tick()) {
                    let frame = Frame::new(&record);
                    let offset = (length + bytes.len()) as u64;
                    let place = Place { file: number, offset, length: frame.bytes.len() };
                    places.push((frame.tick, place));
                    bytes.extend_from_slice(&frame.bytes);
                }
                if !is_full(length + bytes.len(), ticks + places.len()) {
                    next = self.appends.try_recv().ok();
                }
            }
            let mut result = Ok(());
            if !places.is_empty() {
                let offset = length as u64;
                (length, ticks) = (length + bytes.len(), ticks + places.len());
                result = file.write_and_sync(offset, bytes).await.map_err(DiskError::from);
            }
            if result.is_ok() {
                let mut log = shared.log();
                log.files.insert(number, entry(length as u64, Stage::Open));
                log.places.extend(places);
                shared.newest.send_modify(|newest| *newest = log.newest().max(*newest));
            }
            waiting.into_iter().for_each(|done| drop(done.send(result.clone())));
            result?;
        }
        shared.log().files.insert(number, entry(length as u64, Stage::Full));
        shared.file_filled.notify_one();
        Ok(())
    }
}
