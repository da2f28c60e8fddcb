//! Turns at reading each segment. A read that hangs keeps its thread for good, so a segment gets one turn
//! until it has answered, and nobody waits for one that has long been silent.

use crate::{ARCHIVE_READS_MAX, ARCHIVE_TIME_MAX, segment::Span};
use hollowmere_host::time::Instant;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// So a segment that hangs in the middle of many reads still leaves turns for the others.
const READS_MAX: usize = ARCHIVE_READS_MAX / 2;

/// A segment is forgotten once nobody reads it or waits for it.
#[derive(Default)]
pub(crate) struct SegmentReads(Mutex<BTreeMap<Span, Arc<Reads>>>);

struct Reads {
    turns: Arc<Semaphore>,
    began_at: Instant,
    answered_at: Mutex<Option<Instant>>,
}

pub(crate) struct SegmentTurn {
    reads: Arc<Reads>,
    _permit: OwnedSemaphorePermit,
}

impl SegmentReads {
    /// `None` at once if the segment hangs.
    pub async fn take(&self, span: Span, now: Instant) -> Option<SegmentTurn> {
        let reads = {
            let all = &mut *self.0.lock();
            all.retain(|_, reads| Arc::strong_count(reads) > 1);
            let new = || Reads {
                turns: Semaphore::new(1).into(),
                began_at: now,
                answered_at: None.into(),
            };
            all.entry(span).or_insert_with(|| new().into()).clone()
        };
        let silent_since = reads.answered_at.lock().unwrap_or(reads.began_at);
        if now >= silent_since + ARCHIVE_TIME_MAX && reads.turns.available_permits() == 0 {
            return None;
        }
        Some(SegmentTurn { _permit: reads.turns.clone().acquire_owned().await.ok()?, reads })
    }
}

impl SegmentTurn {
    pub fn handle_answer(self, now: Instant) {
        if self.reads.answered_at.lock().replace(now).is_none() {
            self.reads.turns.add_permits(READS_MAX - 1);
        }
    }
}
