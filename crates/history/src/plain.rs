//! Reading and writing an archive from start to end, for those who run no witness.
//!
//! With a folder, any executor will do, `futures::executor::block_on` included.

use crate::archive::{Archive, ArchiveError, WorldArchive};
use crate::packed::PackedBuilder;
use crate::segment::{self, Contents, Frame, SegmentBuilder, Span};
use hollowmere_protocol::{
    CertificateError, Epoch, Founding, Handover, RecordError, Tick, TickRecord,
};
use rayon::prelude::*;
use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

/// The runtime begins each log file with a header of its own.
const RUNTIME_MAGIC: &[u8] = b"CWIK";
const RUNTIME_HEADER_BYTES: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("tick {0} is missing from the archive, though later ticks are there")]
    Missing(Tick),
    #[error("tick {tick} is damaged in {path}")]
    Damaged { tick: Tick, path: String },
    #[error("tick {tick} in {path} is false: {error}")]
    False { tick: Tick, path: String, error: RecordError },
    #[error(
        "tick {tick} in {path} cannot be checked: {error}; name a source that has the hand-overs"
    )]
    UnknownEpoch { tick: Tick, path: String, error: CertificateError },
}

/// Gives consecutive ticks, each checked against the founding record.
pub struct Reader {
    archive: WorldArchive,
    founding: Arc<Founding>,
    next: Tick,
    ready: VecDeque<TickRecord>,
    segment: Option<Segment>,
}

/// The segment that gave the last ticks.
struct Segment {
    span: Span,
    contents: Contents,
    /// So many are checked at a time, since a whole pack's records would take much memory.
    batch_ticks: usize,
}

impl Archive {
    pub fn read(&self, founding: &Arc<Founding>, from: Tick) -> Reader {
        let archive = WorldArchive::new(self, founding.id());
        Reader {
            archive,
            founding: founding.clone(),
            next: from.max(Tick(1)),
            ready: VecDeque::new(),
            segment: None,
        }
    }

    /// Writes the records as packed segments, unchecked and without hand-overs. Panics if one has not
    /// exactly one outcome for each action.
    pub async fn write_packed(
        &self,
        founding: &Founding,
        records: &[TickRecord],
    ) -> Result<(), ArchiveError> {
        let archive = WorldArchive::new(self, founding.id());
        let mut records = records.iter().peekable();
        while let Some(first) = records.peek() {
            let mut builder = PackedBuilder::new(first.certificate.header.world);
            while let Some(record) = records.next_if(|_| !builder.is_full()) {
                builder.push(&Frame::new(record)).expect("the record is well formed");
            }
            for (span, bytes) in builder.finish().expect("packing loses nothing") {
                archive.put(span, bytes).await?;
            }
        }
        Ok(())
    }

    pub fn write(&self, founding: &Founding) -> Writer {
        Writer {
            archive: WorldArchive::new(self, founding.id()),
            builder: SegmentBuilder::new(crate::SEGMENT_BYTES),
            chain: founding.committees.handovers_after(Epoch(0)),
        }
    }
}

impl Reader {
    /// The last tick that a segment's name promises, or 0.
    pub async fn newest(&self) -> Result<Tick, ArchiveError> {
        for chapter in self.archive.chapters().await?.into_iter().rev() {
            let spans = self.archive.list(chapter).await?;
            if let Some(newest) = spans.iter().map(|span| span.last).max() {
                return Ok(newest);
            }
        }
        Ok(Tick(0))
    }

    /// `None` after the last tick.
    pub async fn next(&mut self) -> Result<Option<TickRecord>, ReadError> {
        if self.ready.is_empty() {
            self.read_segment().await?;
        }
        let record = self.ready.pop_front();
        self.next += u64::from(record.is_some());
        Ok(record)
    }

    async fn read_segment(&mut self) -> Result<(), ReadError> {
        let tick = self.next;
        let last = self.segment.take().filter(|it| tick <= it.span.last);
        if last.is_some_and(|segment| self.read_batch(segment).is_ok()) {
            return Ok(());
        }
        let mut spans = self.archive.find(tick).await?;
        if spans.is_empty() && self.newest().await? < tick {
            return Ok(());
        }
        loop {
            let Err(error) = self.read_any_of(&spans).await else { return Ok(()) };
            // A witness may have added to the archive, or packed it, since it was listed.
            self.archive.forget_listings().await;
            let listed = self.archive.find(tick).await?;
            if std::mem::replace(&mut spans, listed) == spans {
                return Err(error);
            }
        }
    }

    async fn read_any_of(&mut self, spans: &[Span]) -> Result<(), ReadError> {
        let mut result = Err(ReadError::Missing(self.next));
        for &span in spans {
            result = self.archive.read(span).await.map_err(ReadError::from).and_then(|bytes| {
                let batch_ticks =
                    span.tick_count() / bytes.len().div_ceil(crate::SEGMENT_BYTES).max(1);
                let batch_ticks = batch_ticks.max(rayon::current_num_threads().min(8));
                let contents = Contents::new(span, &bytes, &self.founding);
                self.read_batch(Segment { span, contents, batch_ticks })
            });
            if result.is_ok() {
                break;
            }
        }
        result
    }

    fn read_batch(&mut self, segment: Segment) -> Result<(), ReadError> {
        let (tick, path) = (self.next, self.archive.path(segment.span).to_string());
        let check = |tick| {
            let frame = segment.contents.frame(tick).ok_or(None)?;
            let record = segment::decode_record_in_place(frame.record_bytes()).ok_or(None)?;
            record.verify(&self.founding).map_err(Some)?;
            Ok(record)
        };
        let ticks = Vec::from_iter(tick.through(segment.span.last).take(segment.batch_ticks));
        let checked: Vec<Result<_, Option<RecordError>>> =
            ticks.into_par_iter().map(check).collect();
        match checked.first() {
            Some(Ok(_)) => {
                self.ready = checked.into_iter().map_while(Result::ok).collect();
                self.segment = Some(segment);
                Ok(())
            }
            Some(Err(Some(RecordError::Certificate(
                error @ CertificateError::UnknownEpoch { epoch, .. },
            )))) if self.founding.committees.of(*epoch).is_none() => {
                Err(ReadError::UnknownEpoch { tick, path, error: *error })
            }
            Some(Err(Some(error))) => Err(ReadError::False { tick, path, error: error.clone() }),
            Some(Err(None)) | None => Err(ReadError::Damaged { tick, path }),
        }
    }
}

/// Where the contents of a file in a log folder begin.
pub fn runtime_header_bytes(file: &[u8]) -> usize {
    if file.starts_with(RUNTIME_MAGIC) { RUNTIME_HEADER_BYTES } else { 0 }
}

/// Copies the ticks in a witness's log files into an archive in memory, to be read like any other.
/// No file is changed, so the witness may be running.
pub async fn read_log(folder: &Path, founding: &Founding) -> Result<Archive, ArchiveError> {
    let archive = Archive::memory();
    copy_log(folder, founding, &archive).await?;
    Ok(archive)
}

/// The same into any archive. A segment that it has already is left as it is. A file that cannot be
/// read is an error, once all others are copied.
pub async fn copy_log(
    folder: &Path,
    founding: &Founding,
    archive: &Archive,
) -> Result<(), ArchiveError> {
    let failed = |error| ArchiveError::Folder(folder.display().to_string(), error);
    let mut result = Ok(());
    for file in std::fs::read_dir(folder).map_err(failed)? {
        let path = file.map_err(failed)?.path();
        let bytes = match std::fs::read(&path) {
            Ok(bytes) => bytes,
            // One that was pruned meanwhile is in the witness's archive.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
            Err(error) => {
                result = Err(ArchiveError::File(path.display().to_string(), error));
                continue;
            }
        };
        let mut writer = archive.write(founding);
        // Any other header is stepped over like damage, after which each record must be checked.
        let start = runtime_header_bytes(&bytes);
        for (_, frame) in segment::scan(&bytes.into(), start, founding) {
            writer.push_frame(frame).await?;
        }
        writer.finish().await?;
    }
    result
}

/// Writes what it is given, unchecked. Nothing is safe until [`Writer::finish`].
pub struct Writer {
    archive: WorldArchive,
    builder: SegmentBuilder,
    /// As far as it was known when the writer was made.
    chain: Vec<Handover>,
}

impl Writer {
    pub async fn push(&mut self, record: &TickRecord) -> Result<(), ArchiveError> {
        self.push_frame(Frame::new(record)).await
    }

    async fn push_frame(&mut self, frame: Frame) -> Result<(), ArchiveError> {
        let Some((span, bytes)) = self.builder.push(frame) else { return Ok(()) };
        self.archive.put(span, bytes).await.map(drop)
    }

    pub async fn finish(mut self) -> Result<(), ArchiveError> {
        for handover in &self.chain {
            self.archive.put_handover(handover).await?;
        }
        let Some((span, bytes)) = self.builder.finish() else { return Ok(()) };
        self.archive.put(span, bytes).await.map(drop)
    }
}
