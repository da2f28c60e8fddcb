//! How far this node alone could give all history. A leaver deletes its copy on that word.
//!
//! So each answer comes from a *survey*, a new listing. A segment counts only while it is the very
//! file that was written here, or held against its certificates, and synced. Rot changes nothing that
//! a listing shows, so that must also have happened since the newest hand-over.

use crate::Shared;
use crate::archive::{ArchiveError, STAMP, Stamp};
use crate::mend::{self, TICK_COST_BYTES};
use crate::ranges::Ranges;
use crate::seam::Walk;
use crate::segment::{CHAPTER_TICKS, Kind, Span};
use commonware_runtime::Error;
use futures::future::join;
use hollowmere_host::{time::Instant, watch};
use hollowmere_protocol::{Tick, decode_first, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::Notify;

/// Between two surveys, since anybody may ask.
const PAUSE: Duration = Duration::from_secs(1);
/// A bucket charges for each page of a listing, so each adds a `PAUSE`, up to this.
const PAUSE_MAX: Duration = Duration::from_secs(600);
const SEGMENTS_PER_PAGE: usize = 1_000;
const WAIT_MAX: Duration = Duration::from_secs(2);
/// What listing a segment costs, counted as bytes.
const LISTING_COST_BYTES: usize = 256;
const FILE: u64 = 0;

type Listing = BTreeMap<Span, Stamp>;
/// A stamp covers its file's name, so damage here can void a proof, but never make one.
/// The plain segments, the chapters, and the packed segments, which a file may lack.
type Saved = ((Segments, Vec<(u64, Stamp)>), Segments);
type Segments = Vec<(Tick, Tick, Stamp)>;

/// The stamps of the segments that are known to be sound and synced.
#[derive(Default)]
pub(crate) struct Proofs {
    segments: Listing,
    /// One stamp for all segments of a full chapter, so that an old world takes little memory.
    chapters: BTreeMap<u64, Stamp>,
    is_unsaved: bool,
}

impl Proofs {
    pub fn insert(&mut self, span: Span, stamp: Stamp) {
        self.is_unsaved |= self.segments.insert(span, stamp) != Some(stamp);
    }

    /// Rot changes no stamp.
    pub fn forget(&mut self, span: Span) {
        self.is_unsaved |= self.segments.remove(&span).is_some();
        self.is_unsaved |= self.chapters.remove(&span.chapter()).is_some();
    }

    /// The part of a chapter's listing that has no proof.
    fn unproven(&mut self, chapter: u64, listing: &Listing) -> Listing {
        let all = STAMP.hash(&encode(&Vec::from_iter(listing.values())));
        let first = Tick(chapter.saturating_mul(CHAPTER_TICKS));
        let ticks = first.max(Tick(1))..first.saturating_add(CHAPTER_TICKS);
        if self.chapters.get(&chapter) != Some(&all) {
            let (mut unproven, mut listed) = (listing.clone(), Ranges::default());
            unproven.retain(|span, stamp| self.segments.get(span) != Some(stamp));
            listing.keys().for_each(|span| listed.insert(span.ticks()));
            if !unproven.is_empty() || !listed.holes(ticks.clone()).is_empty() {
                return unproven;
            }
            self.chapters.insert(chapter, all);
        }
        let from = |first| Span { first, last: Tick(0), kind: Kind::Plain };
        let merged = self.segments.extract_if(from(ticks.start)..from(ticks.end), |_, _| true);
        self.is_unsaved |= merged.count() > 0;
        Listing::new()
    }
}

#[derive(Default)]
pub(crate) struct Surveys {
    question_count: AtomicU64,
    wanted: Notify,
    proof_wanted: Notify,
    last: watch::Sender<Survey>,
}

#[derive(Clone, Copy, Default)]
struct Survey {
    /// So many questions had come before it began.
    question_count: u64,
    whole_through: Tick,
    /// A large archive takes longer to list than a question can wait. Until about when the next
    /// survey should have ended, this one stands in for it.
    stands_until: Instant,
}

impl Shared {
    /// What a proof holds, so that the next hand-over voids it.
    pub(crate) fn dated(&self, stamp: Stamp) -> Stamp {
        STAMP.hash(&encode(&(stamp, self.config.founding.committees.newest().epoch())))
    }

    /// A chapter's listing, and the part of it that has no proof.
    async fn list_for_proofs(&self, chapter: u64) -> Result<(Listing, Listing), ArchiveError> {
        let listing = self.archive.stamps(chapter).await?;
        let dated = listing.iter().map(|(&span, &stamp)| (span, self.dated(stamp))).collect();
        let unproven = self.inventory.lock().proofs.unproven(chapter, &dated);
        let unproven = unproven.into_keys().map(|span| (span, listing[&span])).collect();
        Ok((listing, unproven))
    }

    pub(crate) async fn whole_through(&self) -> Tick {
        if !self.inventory.lock().listed {
            return Tick(0);
        }
        let earlier_count = self.surveys.question_count.fetch_add(1, SeqCst);
        let is_new = |survey: &Survey| survey.question_count > earlier_count;
        let mut last = self.surveys.last.subscribe();
        self.surveys.wanted.notify_one();
        self.tasks.timeout(WAIT_MAX, last.wait_for(is_new)).await;
        let (survey, inventory) = (*last.borrow(), self.inventory.lock());
        let counts = (is_new(&survey) || self.tasks.now() < survey.stands_until)
            && inventory.archive_error.is_none()
            && inventory.damaged.is_empty();
        if counts { survey.whole_through } else { Tick(0) }
    }
}

pub(crate) async fn run(shared: Arc<Shared>) {
    join(survey_when_asked(&shared), prove_when_wanted(&shared)).await;
}

async fn survey_when_asked(shared: &Shared) {
    let Shared { surveys, tasks, config, .. } = shared;
    let mut is_loaded = false;
    loop {
        let is_asked = tasks.timeout(config.scrub_pause, surveys.wanted.notified()).await.is_some();
        if !std::mem::replace(&mut is_loaded, true)
            && let Err(error) = load(shared).await
        {
            tracing::warn!(%error, "the archive's proofs cannot be read, and will be made again");
        }
        let mut pause = PAUSE;
        if is_asked {
            let (question_count, began_at) = (surveys.question_count.load(SeqCst), tasks.now());
            let surveyed = survey(shared).await;
            // The mender's listing tells of an archive that fails, and notices when it is back.
            shared.inventory.lock().is_stale |= surveyed.is_err();
            let ((whole_through, page_count), now) = (surveyed.unwrap_or_default(), tasks.now());
            if !shared.archive.is_folder() {
                pause = (PAUSE * page_count).clamp(PAUSE, PAUSE_MAX);
            }
            let stands_until = now + (pause - PAUSE) + 2 * (now - began_at);
            surveys.last.send_replace(Survey { question_count, whole_through, stands_until });
        } else {
            let _ = merge_full_chapters(shared).await;
        }
        if let Err(error) = save(shared).await {
            tracing::warn!(%error, "the archive's proofs cannot be saved");
            shared.inventory.lock().proofs.is_unsaved = true;
        }
        tasks.sleep(pause).await;
    }
}

/// Also counts the pages that it listed.
async fn survey(shared: &Shared) -> Result<(Tick, u32), ArchiveError> {
    // The log first: a tick is archived only once its segment has a proof.
    let ticks = Tick(1)..shared.newest.borrow().next();
    let unarchived = shared.log.lock().unarchived();
    let mut proven = unarchived.with(&shared.inventory.lock().coded);
    let (mut listed, mut budget) = (proven.clone(), shared.mend_budget());
    let mut page_count = 0;
    for chapter in shared.archive.chapters().await? {
        let (listing, unproven) = shared.list_for_proofs(chapter).await?;
        page_count += listing.len().div_ceil(SEGMENTS_PER_PAGE) as u32;
        for span in listing.keys() {
            listed.insert(span.ticks());
            if !unproven.contains_key(span) {
                proven.insert(span.ticks());
            }
        }
        shared.pay(&mut budget, listing.len() * LISTING_COST_BYTES).await;
    }
    let (unlisted, unproven) = (listed.holes(ticks.clone()), proven.holes(ticks.clone()));
    if unlisted != unproven {
        shared.surveys.proof_wanted.notify_one();
    }
    // What has vanished must be fetched while the leaver is still there.
    let inventory = &mut *shared.inventory.lock();
    let first_archived = |from| inventory.archived.first_from(from).unwrap_or(Tick::MAX);
    inventory.is_stale |= unlisted.iter().any(|hole| first_archived(hole.start) < hole.end);
    Ok((unproven.first().map_or(ticks.end, |hole| hole.start) - 1, page_count))
}

async fn merge_full_chapters(shared: &Shared) -> Result<(), ArchiveError> {
    let chapters =
        BTreeSet::from_iter(shared.inventory.lock().proofs.segments.keys().map(Span::chapter));
    for chapter in chapters {
        shared.list_for_proofs(chapter).await?;
    }
    Ok(())
}

async fn prove_when_wanted(shared: &Shared) {
    loop {
        shared.surveys.proof_wanted.notified().await;
        if prove_all(shared).await.is_err() {
            shared.inventory.lock().is_stale = true;
        }
    }
}

async fn prove_all(shared: &Shared) -> Result<(), ArchiveError> {
    let (mut budget, mut walk) = (shared.mend_budget(), Walk::default());
    for chapter in shared.archive.chapters().await? {
        let (listing, unproven) = shared.list_for_proofs(chapter).await?;
        shared.pay(&mut budget, listing.len() * LISTING_COST_BYTES).await;
        for (span, stamp) in unproven {
            if shared.inventory.lock().damaged.contains(&span) {
                continue;
            }
            let bytes = match shared.archive.read(span).await {
                Ok(bytes) => bytes,
                Err(error) => {
                    shared.note_unreadable(span, error)?;
                    continue;
                }
            };
            let cost = bytes.len() + span.tick_count() * TICK_COST_BYTES;
            if !mend::prove(shared, span, stamp, bytes, &mut walk).await? {
                shared.note_damage(span);
            }
            shared.pay(&mut budget, cost).await;
        }
    }
    Ok(())
}

async fn load(shared: &Shared) -> Result<(), Error> {
    let (file, length) = shared.notes.open(FILE).await?;
    let bytes = file.read(0, length as usize).await?;
    let rest = &mut &bytes[..];
    let ((plain, chapters), packed): Saved =
        (decode_first(rest).unwrap_or_default(), decode_first(rest).unwrap_or_default());
    let inventory = &mut *shared.inventory.lock();
    for (kind, segments) in [(Kind::Plain, plain), (Kind::Packed, packed)] {
        for (first, last, stamp) in segments {
            inventory.proofs.segments.entry(Span { first, last, kind }).or_insert(stamp);
        }
    }
    inventory.proofs.chapters.extend(chapters);
    for &span in &inventory.damaged {
        inventory.proofs.forget(span);
    }
    Ok(())
}

async fn save(shared: &Shared) -> Result<(), Error> {
    let saved: Saved = {
        let proofs = &mut shared.inventory.lock().proofs;
        if !std::mem::take(&mut proofs.is_unsaved) {
            return Ok(());
        }
        let segments = |kind| {
            let of_kind = proofs.segments.iter().filter(|(span, _)| span.kind == kind);
            of_kind.map(|(span, stamp)| (span.first, span.last, *stamp)).collect()
        };
        (
            (segments(Kind::Plain), proofs.chapters.clone().into_iter().collect()),
            segments(Kind::Packed),
        )
    };
    let disk = &shared.notes;
    let written = async { disk.open(FILE).await?.0.write_and_sync(0, encode(&saved)).await }.await;
    if written.is_err() {
        // The file may be damaged, and must not keep a proof that was taken back.
        let _ = disk.remove(FILE).await;
    }
    written
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Hash;

    #[test]
    fn a_full_chapter_takes_one_stamp_which_any_change_voids() {
        let span = |first, last| Span { first: Tick(first), last: Tick(last), kind: Kind::Plain };
        let (early, late) = (span(10_000, 14_999), span(15_000, 19_999));
        let listing = Listing::from([(early, Hash([1; 32])), (late, Hash([2; 32]))]);
        let mut proofs = Proofs::default();
        proofs.insert(span(20_000, 20_000), Hash([3; 32]));
        listing.iter().for_each(|(&span, &stamp)| proofs.insert(span, stamp));
        for _ in 0..2 {
            assert_eq!(proofs.unproven(1, &listing), Listing::new());
            assert_eq!((proofs.segments.len(), proofs.chapters.len()), (1, 1));
        }
        let changed = Listing::from([(early, Hash([1; 32])), (late, Hash([9; 32]))]);
        assert!(proofs.unproven(1, &changed).contains_key(&late));
        proofs.forget(early);
        assert!(proofs.unproven(1, &listing).contains_key(&early));
    }
}
