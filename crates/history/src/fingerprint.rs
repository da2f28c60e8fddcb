//! What a run remembers of the ticks that it packed, so that it need not unpack them a second time.
//!
//! Each entry was unpacked with its tables before it was stored, and matched its frame's checksum. So
//! the archive still gives that frame if it has the same entry and tables. And a log file holds no
//! other frame if these heads lie in it end to end, since each head has its frame's length and checksum.

use crate::Shared;
use crate::archive::ArchiveError;
use crate::log::LogFile;
use crate::segment::{FRAME_HEAD_BYTES, Span};
use hollowmere_protocol::{Domain, Hash, Tick};
use object_store::PutPayload;

const PACKED: Domain = Domain::named("hollowmere/packed-as");

/// Of one tick in one packed segment.
pub(crate) struct Fingerprint {
    tick: Tick,
    span: Span,
    head: [u8; FRAME_HEAD_BYTES],
    tables: Hash,
    entry: Hash,
}

impl Fingerprint {
    /// Of each tick in a segment that a [`PackedBuilder`](crate::packed::PackedBuilder) has finished.
    pub fn of_each((span, parts): &(Span, PutPayload)) -> impl Iterator<Item = Self> {
        let [_, tables, entries @ ..] = parts.as_ref() else { panic!("a pack has tables") };
        let (span, tables) = (*span, PACKED.hash(tables));
        span.first.through(span.last).zip(entries).map(move |(tick, entry)| {
            let head = *entry.first_chunk().expect("an entry begins as its frame does");
            Self { tick, span, head, tables, entry: PACKED.hash(entry) }
        })
    }

    fn frame_bytes(&self) -> u64 {
        let [a, b, c, d, ..] = self.head;
        FRAME_HEAD_BYTES as u64 + u64::from(u32::from_le_bytes([a, b, c, d]))
    }
}

/// Whether the file, as it is now, has room for these frames alone.
pub(crate) async fn fill(prints: &[Fingerprint], file: &LogFile) -> bool {
    let mut offset = 0;
    for print in prints {
        if !file.file.read(offset, FRAME_HEAD_BYTES).await.is_ok_and(|it| *it == print.head) {
            return false;
        }
        offset += print.frame_bytes();
    }
    offset == file.bytes
}

/// Whether the archive's disk, as it is now, has all these ticks as they were packed.
pub(crate) async fn are_stored(
    prints: &[Fingerprint],
    shared: &Shared,
) -> Result<bool, ArchiveError> {
    for run in prints.chunk_by(|one, next| one.span == next.span && one.tick.next() == next.tick) {
        let Fingerprint { tick, span, tables, .. } = run[0];
        if !shared.archive.list(span.chapter()).await?.contains(&span) {
            return Ok(false);
        }
        let bytes_max = run.iter().map(Fingerprint::frame_bytes).sum::<u64>() as usize;
        let stored = shared.archive.read_stored(span, tick, run.len() as u64, bytes_max).await?;
        let entries = Vec::from_iter(run.iter().map(|print| print.entry));
        let compare = move || {
            stored.tables.is_some_and(|it| PACKED.hash(&it) == tables)
                && stored.entries.iter().map(|it| PACKED.hash(it)).eq(entries)
        };
        if !shared.tasks.compute(compare).await {
            return Ok(false);
        }
    }
    Ok(true)
}
