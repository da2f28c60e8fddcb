//! Removes log files whose ticks are in the archive.
//!
//! A file stays for hours after it was archived, and meanwhile a segment can vanish or rot, at every
//! witness alike. So the file and its ticks in the archive are both read again just before it goes.
//! [Fingerprints](crate::fingerprint) make that cheap. Without them, or where they differ, the frames are compared.

use crate::archive::ArchiveError;
use crate::log::{LogFile, Stage};
use crate::segment::{CHAPTER_TICKS, Frame, SEGMENT_BYTES_MAX};
use crate::{Shared, fingerprint, seal};
use commonware_runtime::Error;
use hollowmere_protocol::Founding;
use std::time::Duration;

const READER_PAUSE: Duration = Duration::from_millis(100);
const READER_PAUSES_MAX: usize = 50;

/// Returns whether the archive had all that it should. A file whose ticks it lacks is archived again.
pub(crate) async fn run(shared: &Shared, keep_bytes: u64) -> bool {
    loop {
        let dropped = shared.inventory.lock().dropped.clone();
        let Some(number) = shared.log.lock().spare_file(keep_bytes, &dropped) else { return true };
        let Some(file) = reopen(shared, number).await else { continue };
        let mut found = is_as_packed(shared, number, &file).await;
        if let Ok(false) = found {
            let Some((scanned, mut frames)) = seal::scan_file(shared, number, file).await else {
                continue;
            };
            frames.retain(|frame| !dropped.contains(frame.tick));
            found = is_archived(shared, &frames).await;
            found = found.map(|is_found| is_found && scanned.stage == Stage::Archived);
        } else {
            drop(file);
        }
        if !matches!(found, Ok(true)) {
            let error = found.err().map(tracing::field::display);
            tracing::warn!(number, error, "the archive does not give a history file's ticks");
            shared.log.lock().files.entry(number).and_modify(|file| file.stage = Stage::Full);
            return false;
        }
        shared.log.lock().forget(number);
        if let Err(error) = shared.disk.remove(number).await {
            tracing::warn!(number, %error, "cannot remove an archived history file");
        }
    }
}

/// A file is removed by its name, which leads to another file once a disk was mounted over the folder.
async fn reopen(shared: &Shared, number: u64) -> Option<LogFile> {
    shared.log.lock().files.remove(&number);
    let mut opened = shared.disk.open(number).await;
    for _ in 0..READER_PAUSES_MAX {
        // The runtime opens no file while a reader still has it.
        let Err(Error::BlobAlreadyOpen(..)) = opened else { break };
        shared.tasks.sleep(READER_PAUSE).await;
        opened = shared.disk.open(number).await;
    }
    let log = &mut *shared.log.lock();
    let (file, length) = opened.inspect_err(|error| log.keep_unreadable(number, error)).ok()?;
    let file = LogFile { file, bytes: length.min(SEGMENT_BYTES_MAX), stage: Stage::Archived };
    log.files.insert(number, file.clone());
    Some(file)
}

async fn is_as_packed(shared: &Shared, number: u64, file: &LogFile) -> Result<bool, ArchiveError> {
    let Some(prints) = shared.log.lock().packed_as.remove(&number) else { return Ok(false) };
    Ok(fingerprint::fill(&prints, file).await && fingerprint::are_stored(&prints, shared).await?)
}

/// The ticks may have moved to other segments, as when their chapter was packed.
async fn is_archived(shared: &Shared, mut frames: &[Frame]) -> Result<bool, ArchiveError> {
    while let Some(first) = frames.first().map(|frame| frame.tick) {
        let spans = shared.archive.list(first.0 / CHAPTER_TICKS).await?;
        let mut found: Result<usize, ArchiveError> = Ok(0);
        for span in spans.into_iter().filter(|span| span.ticks().contains(&first)) {
            let own = Vec::from_iter(frames.iter().take(span.tick_count()).cloned());
            let bytes_max = own.iter().map(|frame| frame.bytes.len()).sum();
            let stored = shared.archive.read_stored(span, first, own.len() as u64, bytes_max).await;
            let founding = shared.config.founding.clone();
            let compare = move || {
                let copies = stored?.frames(&founding.id());
                let pairs = copies.iter().zip(&own);
                Ok(pairs.take_while(|(copy, own)| stands_for(copy, own, &founding)).count())
            };
            found = shared.tasks.compute(compare).await;
            if matches!(found, Ok(1..)) {
                break;
            }
        }
        match found? {
            0 => return Ok(false),
            count => frames = &frames[count..],
        }
    }
    Ok(true)
}

/// A copy that came from a peer may have other signers. Equal headers mean equal inputs and outcomes.
fn stands_for(copy: &Frame, own: &Frame, founding: &Founding) -> bool {
    let header = |frame: &Frame| frame.certificate().map(|it| it.header);
    copy.bytes == own.bytes || header(copy) == header(own) && copy.is_certified(founding)
}
