//! Reads every segment now and then, so that rot is found while peers still have the ticks.
//!
//! A pass can take months, so neither its place nor what it has found may be lost at a restart.

use crate::Shared;
use crate::archive::ArchiveError;
use crate::mend::BURST_BYTES;
use crate::note::Note;
use crate::seam::Walk;
use crate::segment::{self, CHAPTER_TICKS, Span};
use hollowmere_host::{Budget, time::Instant};
use hollowmere_protocol::Tick;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

const ERROR_PAUSE: Duration = Duration::from_secs(1);
/// Between two listings while the scrub rests.
const LISTING_PAUSE: Duration = Duration::from_hours(1);
const NOTE_PAUSE: Duration = Duration::from_secs(10);

/// The tick at which a scrub goes on, kept in a note.
pub(crate) struct Bookmark<'a> {
    shared: &'a Shared,
    note: Note,
    saved_at: Instant,
}

impl<'a> Bookmark<'a> {
    /// Also turns these first ticks of chapters so that the one to go on in comes first, and gives that
    /// tick. Without a note it is chosen by chance, or lost notes would mean the same chapters each time.
    pub async fn open(shared: &'a Shared, note: Note, chapters: &mut [Tick]) -> (Self, Tick) {
        let by_chance = chapters.get(shared.salt as usize % chapters.len().max(1)).copied();
        let noted = note.load(&*shared.notes).await.ok().flatten();
        let next = noted.or(by_chance).unwrap_or_default();
        chapters.rotate_left(chapters.partition_point(|&first| first <= next).saturating_sub(1));
        (Self { shared, note, saved_at: shared.tasks.now() }, next)
    }

    /// Each note costs the log's disk a sync, so most are left out.
    pub async fn move_to(&mut self, next: Tick) {
        let Shared { tasks, notes, .. } = self.shared;
        if tasks.now() >= self.saved_at + NOTE_PAUSE {
            self.saved_at = tasks.now();
            if let Err(error) = self.note.save(&**notes, next).await {
                tracing::warn!(%error, "the scrub's place cannot be saved");
            }
        }
    }
}

pub(crate) async fn run(shared: Arc<Shared>) {
    loop {
        shared.tasks.sleep(shared.config.scrub_pause).await;
        // A segment that vanished shows only in a new listing.
        shared.inventory.lock().is_stale = true;
        let began_at = shared.tasks.now();
        if let Err(error) = scrub_once(&shared).await {
            shared.note_archive(&Err(error));
        }
        while shared.tasks.now() < began_at + shared.config.scrub_period {
            shared.tasks.sleep(LISTING_PAUSE.min(shared.config.scrub_period)).await;
            shared.inventory.lock().is_stale = true;
        }
    }
}

async fn scrub_once(shared: &Shared) -> Result<(), ArchiveError> {
    let first_tick = |chapter: u64| Tick(chapter.saturating_mul(CHAPTER_TICKS));
    let mut chapters = Vec::from_iter(shared.archive.chapters().await?.into_iter().map(first_tick));
    let (mut bookmark, start) = Bookmark::open(shared, Note::Scrub, &mut chapters).await;
    let Some((&first, others)) = chapters.split_first() else { return Ok(()) };
    let whole = others.iter().map(|&chapter| (chapter, Tick(0)..Tick::MAX));
    let parts = [(first, start..Tick::MAX)].into_iter().chain(whole);
    let parts = parts.chain((first < start).then_some((first, Tick(0)..start)));
    let (world, pace) = (shared.config.founding.id(), shared.config.scrub_bytes_per_s);
    let mut budget = Budget::per_second(pace, BURST_BYTES);
    let (mut result, mut walk) = (Ok(()), Walk::default());
    for (chapter, firsts) in Vec::from_iter(parts) {
        let mut spans = shared.archive.list(chapter.0 / CHAPTER_TICKS).await?;
        spans.retain(|span| firsts.contains(&span.first));
        for span in spans {
            bookmark.move_to(span.first).await;
            let bytes = match shared.archive.read_from_disk(span).await {
                Ok(bytes) => bytes,
                Err(error) => {
                    result = result.and(shared.note_unreadable(span, error));
                    shared.tasks.sleep(ERROR_PAUSE).await;
                    continue;
                }
            };
            let cost = bytes.len();
            let read = move || segment::headers(span, &bytes, &world, |_| true);
            match shared.tasks.compute(read).await {
                Some(headers) => shared.note_seams(walk.pass(headers)).await,
                None => shared.note_damage(span),
            }
            shared.pay_at(pace, &mut budget, cost).await;
        }
    }
    shared.note_seams(Vec::from_iter(walk.end())).await;
    result
}

/// Rot changes no stamp, so without this a damaged segment's old proof would count again.
pub(crate) async fn recall_damage(shared: &Shared) {
    let noted = Note::Damage.load::<Vec<String>>(&*shared.notes).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "the list of damaged segments cannot be read, and is left to the scrub");
        None
    });
    let world = shared.config.founding.id();
    let spans = noted.into_iter().flatten().filter_map(|path| Span::from_path(&path, &world));
    spans.for_each(|span| shared.note_damage(span));
}

/// Run this only after [`recall_damage`].
pub(crate) async fn remember_damage(shared: &Shared) -> Infallible {
    let (world, mut saved) = (shared.config.founding.id(), None);
    loop {
        shared.damage_changed.notified().await;
        let damaged = shared.inventory.lock().damaged.clone();
        if saved.as_ref() == Some(&damaged) {
            continue;
        }
        let paths = Vec::from_iter(damaged.iter().map(|span| span.path(&world)));
        let result = Note::Damage.save(&*shared.notes, paths).await;
        saved = result.is_ok().then_some(damaged);
        if let Err(error) = result {
            tracing::warn!(%error, "the list of damaged segments cannot be saved");
            shared.tasks.sleep(NOTE_PAUSE).await;
            shared.damage_changed.notify_one();
        }
    }
}
