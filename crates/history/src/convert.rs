//! Packs the *loose* segments of past chapters: plain ones, and any that overlap. They come from quiet
//! hours, restarts, mending, copies, and archives that were written before there were packs.
//!
//! A segment is removed only if each of its ticks is certified, and lies under the same header in a
//! pack that this pass has unpacked, synced and read back, and that is still there. Nothing is remembered between passes: a kill
//! leaves overlapping segments, which are loose.

use crate::Shared;
use crate::archive::{ArchiveError, Stamp};
use crate::mend::TICK_COST_BYTES;
use crate::packed::{PackedBuilder, Unpackable};
use crate::segment::{self, CHAPTER_TICKS, Contents, Kind, Span};
use bytes::Bytes;
use hollowmere_protocol::{Certificate, Founding, Tick};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A chapter waits until nothing was put into it for so long, since short packs are large.
const QUIET: Duration = Duration::from_secs(30);
/// The pause after a failure doubles, since a bucket that refuses to delete still charges for each try.
const RETRY_PAUSE: Duration = Duration::from_secs(60);
const RETRY_PAUSE_MAX: Duration = Duration::from_hours(24);

/// The loose segments of one chapter's listing.
pub(crate) fn loose(listing: &BTreeSet<Span>) -> Vec<Span> {
    let (spans, mut reach) = (Vec::from_iter(listing.iter().copied()), Tick(0));
    let loose = spans.iter().enumerate().filter(|&(at, span)| {
        let overlaps =
            span.first <= reach || spans.get(at + 1).is_some_and(|next| next.first <= span.last);
        reach = reach.max(span.last);
        overlaps || span.kind == Kind::Plain
    });
    loose.map(|(_, span)| *span).collect()
}

impl Shared {
    /// The chapter may have loose segments.
    pub(crate) fn note_loose(&self, chapter: u64) {
        let present = self.newest.borrow().0 / CHAPTER_TICKS;
        let loose = &mut self.inventory.lock().loose;
        loose.insert(chapter, self.tasks.now() + QUIET);
        if loose.range(..present).next().is_some() {
            self.loose_found.notify_one();
        }
    }

    /// Removes a segment whose ticks are kept in another way. To find it gone is no damage.
    pub(crate) async fn retire(&self, span: Span) -> Result<(), ArchiveError> {
        if self.inventory.lock().retire(span) {
            self.damage_changed.notify_one();
        }
        self.archive.delete(span).await.inspect_err(|_| self.inventory.lock().unretire(span))
    }
}

pub(crate) async fn run(shared: &Shared) {
    let mut pause = RETRY_PAUSE;
    while shared.fork.borrow().is_none() {
        let present = shared.newest.borrow().0 / CHAPTER_TICKS;
        let next = shared.inventory.lock().loose.range(..present).map(|(&it, &at)| (at, it)).min();
        let Some((due_at, chapter)) = next else {
            shared.loose_found.notified().await;
            continue;
        };
        if shared.tasks.now() < due_at {
            shared.tasks.sleep(QUIET.min(due_at - shared.tasks.now())).await;
            continue;
        }
        if let Err(error) = convert(shared, chapter).await {
            tracing::warn!(chapter, %error, "a chapter of the archive is not packed yet");
            if let Failure::Fork(pair) = error {
                let verify = |it: Certificate| it.verify(&shared.config.founding);
                shared.refuse(pair.map(|it| verify(it).expect("it was verified before")));
            }
            shared.tasks.sleep(pause).await;
            pause = RETRY_PAUSE_MAX.min(2 * pause);
            shared.note_loose(chapter);
            continue;
        }
        pause = RETRY_PAUSE;
        let loose = &mut shared.inventory.lock().loose;
        if loose.get(&chapter) == Some(&due_at) {
            loose.remove(&chapter);
        }
    }
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Unpackable(#[from] Unpackable),
    #[error("two segments hold different certified ticks {}", .0[0].header.tick)]
    Fork(Box<[Certificate; 2]>),
    #[error("a segment was mended meanwhile")]
    Mended,
    #[error("a new pack was changed or removed meanwhile")]
    Changed,
}

/// One pass over a chapter.
struct Pass {
    builder: PackedBuilder,
    /// The segments whose ticks are all in the builder, or in a pack that was written.
    taken: Vec<Span>,
    certificates: BTreeMap<Tick, Certificate>,
    written: BTreeMap<Span, Stamp>,
    /// [`Shared::removals`] at the start.
    removal_count: u64,
}

async fn convert(shared: &Shared, chapter: u64) -> Result<(), Failure> {
    let builder = PackedBuilder::new(shared.config.founding.id());
    let (taken, certificates, written) = Default::default();
    let (removal_count, mut budget) = (*shared.removals.lock().await, shared.mend_budget());
    let mut pass = Pass { builder, taken, certificates, written, removal_count };
    for span in loose(&shared.archive.list(chapter).await?) {
        // What is damaged or cannot be read is the mender's, and stays.
        if shared.inventory.lock().damaged.contains(&span) {
            continue;
        }
        let Ok(bytes) = shared.archive.read(span).await else { continue };
        let cost = bytes.len() + span.tick_count() * TICK_COST_BYTES;
        let founding = shared.config.founding.clone();
        let take = move || pass.take(span, &bytes, &founding).map(|()| pass);
        pass = shared.tasks.compute(take).await?;
        if pass.builder.is_full() {
            pass.flush(shared).await?;
        }
        shared.pay(&mut budget, cost).await;
    }
    pass.flush(shared).await
}

impl Pass {
    fn take(&mut self, span: Span, bytes: &Bytes, founding: &Founding) -> Result<(), Failure> {
        let certified =
            segment::headers(span, bytes, &founding.id(), |it| it.is_certified(founding));
        let Some(headers) = certified else { return Ok(()) };
        let contents = Contents::new(span, bytes, founding);
        for header in headers {
            let frame = contents.frame(header.tick).ok_or(Unpackable(header.tick))?;
            let certificate = frame.certificate().ok_or(Unpackable(header.tick))?;
            // Equal headers mean equal inputs and outcomes.
            match self.certificates.insert(header.tick, certificate.clone()) {
                Some(known) if known.header == header => {}
                Some(known) => return Err(Failure::Fork([known, certificate].into())),
                None => self.builder.push(&frame)?,
            }
        }
        self.taken.push(span);
        Ok(())
    }

    async fn flush(&mut self, shared: &Shared) -> Result<(), Failure> {
        let builder =
            std::mem::replace(&mut self.builder, PackedBuilder::new(shared.config.founding.id()));
        let packs = shared.tasks.compute(move || builder.finish()).await?;
        let removal_count = shared.removals.lock().await;
        if *removal_count != self.removal_count {
            return Err(Failure::Mended);
        }
        for (span, bytes) in packs {
            self.written.insert(span, shared.put_tidy_segment(span, bytes).await?);
        }
        let Some(chapter) = self.taken.first().map(Span::chapter) else { return Ok(()) };
        let listed = shared.archive.stamps(chapter).await?;
        if self.written.iter().any(|(span, stamp)| listed.get(span) != Some(stamp)) {
            return Err(Failure::Changed);
        }
        for span in std::mem::take(&mut self.taken) {
            if !self.written.contains_key(&span) {
                shared.retire(span).await?;
            }
        }
        Ok(())
    }
}
