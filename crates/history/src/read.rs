//! Reads ticks from the first place that has a sound copy: the log, a segment, or the coded chapters.

use crate::archive::ArchiveError;
use crate::cache::Cache;
use crate::pack::Tables;
use crate::segment::{self, Draft, FRAME_HEAD_BYTES, Frame, Kind, Span, Stretch};
use crate::{ARCHIVE_TIME_MAX, CodedReader, Shared, packed};
use bytes::Bytes;
use hollowmere_protocol::{Certified, Inputs, Receipts, Tick, TickRecord, encode};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, oneshot};

/// A pack's tables have 4 MB at peak.
pub(crate) const TABLES_CACHE_BYTES: usize = 16 << 20;
const FRAMES_CACHE_BYTES: usize = 32 << 20;

pub(crate) struct Unpacked {
    /// By their segment's first tick.
    tables: Mutex<Cache<(Span, Arc<Tables>)>>,
    /// Frames with good checksums, since peers ask for a tick piece by piece.
    frames: Mutex<Cache<Bytes>>,
    /// Requests for a tick's pieces come together, and only the first must unpack it.
    turns: Turns<Tick>,
    /// Requests for a pack's ticks come together too, and only the first must read its tables.
    tables_turns: Turns<Span>,
}

impl Default for Unpacked {
    fn default() -> Self {
        let (tables, frames) = (Cache::new(TABLES_CACHE_BYTES), Cache::new(FRAMES_CACHE_BYTES));
        let (turns, tables_turns) = Default::default();
        Self { tables: Mutex::new(tables), frames: Mutex::new(frames), turns, tables_turns }
    }
}

impl Unpacked {
    /// Only the read of a piece waits for one.
    async fn turn(&self, stretch: Stretch) -> Option<OwnedSemaphorePermit> {
        stretch.window?;
        self.turns.take(stretch.from).await
    }
}

/// One turn for each key, so that a read that hangs holds up only others with its key.
struct Turns<K>(Mutex<BTreeMap<K, Arc<Semaphore>>>);

impl<K> Default for Turns<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord> Turns<K> {
    async fn take(&self, key: K) -> Option<OwnedSemaphorePermit> {
        let turns = {
            let mut all = self.0.lock();
            all.retain(|_, turns| Arc::strong_count(turns) > 1);
            all.entry(key).or_insert_with(|| Semaphore::new(1).into()).clone()
        };
        turns.acquire_owned().await.ok()
    }
}

/// What a read gave, and how many bytes it took to read and unpack beyond those.
type Part = (Bytes, usize);

pub(crate) struct Frames {
    pub frames: Vec<Frame>,
    origin: Origin,
    /// What it took to read and unpack beyond the frames' own bytes.
    pub extra_bytes: usize,
}

/// A peer's turn to be served, and whose it is. A read for this node itself has none.
pub(crate) struct Turn<'a>(Option<(&'a Semaphore, Option<SemaphorePermit<'a>>)>);

impl<'a> Turn<'a> {
    pub async fn take(turns: &'a Semaphore) -> Self {
        Self(Some((turns, turns.acquire().await.ok())))
    }

    /// Gives this turn up before it waits for the other.
    pub async fn move_to(&mut self, turns: &'a Semaphore) {
        if self.0.take_if(|(own, _)| !std::ptr::eq(*own, turns)).is_some() {
            *self = Self::take(turns).await;
        }
    }
}

/// Where a frame was read.
#[derive(Clone, Copy)]
pub(crate) enum Origin {
    Log,
    Archive(Span),
    Coded,
}

/// Why a read gave no frame.
#[derive(Clone, Copy)]
pub(crate) enum NoFrame {
    /// The tick is not here, or its bytes are wrong.
    Absent,
    /// The tick may well be here.
    Unreadable,
}

impl Shared {
    pub(crate) async fn verified(&self, tick: Tick) -> Option<(TickRecord, Certified, Receipts)> {
        let founding = &self.config.founding;
        if tick == Tick(0) {
            let (certified, receipts) = (Certified::of_founding(founding), Receipts::new([]));
            let record = TickRecord::new((*certified).clone(), Inputs::default(), &receipts);
            return Some((record, certified, receipts));
        }
        self.verify(self.read(tick, 1, 0).await.ok()?).await
    }

    /// Holds the first frame against its certificate.
    pub(crate) async fn verify(
        &self,
        Frames { frames, origin, .. }: Frames,
    ) -> Option<(TickRecord, Certified, Receipts)> {
        let (founding, tick) = (self.config.founding.clone(), frames[0].tick);
        let verify = move || {
            let record = segment::decode_record(&frames[0].record_bytes())?;
            let (certified, receipts) = record.verify(&founding).ok()?;
            Some((record, certified, receipts))
        };
        let verified = self.tasks.compute(verify).await;
        if verified.is_none() {
            self.note_bad(tick, origin);
        }
        verified
    }

    /// At least one frame, of `from` and the ticks after it, with good checksums.
    pub(crate) async fn read(
        &self,
        from: Tick,
        count: u64,
        bytes_max: usize,
    ) -> Result<Frames, NoFrame> {
        self.read_in(&mut Turn(None), from, count, bytes_max).await
    }

    /// The same for a peer.
    pub(crate) async fn read_in<'a>(
        &'a self,
        turn: &mut Turn<'a>,
        from: Tick,
        count: u64,
        bytes_max: usize,
    ) -> Result<Frames, NoFrame> {
        let check = move |(bytes, extra_bytes): Part, origin| async move {
            let world = self.config.founding.id();
            let frames = self.tasks.compute(move || segment::run(&bytes, from, &world)).await;
            if frames.is_empty() {
                self.note_bad(from, origin);
            }
            (!frames.is_empty()).then_some(Frames { frames, origin, extra_bytes })
        };
        self.read_anywhere(turn, Stretch::of_frames(from, count, bytes_max), check).await
    }

    /// So many bytes of a tick's record. No checksum covers them, so it takes the first copy that `fits`.
    pub(crate) async fn read_within<'a>(
        &'a self,
        turn: &mut Turn<'a>,
        tick: Tick,
        offset: usize,
        length: usize,
        fits: impl Fn(&[u8]) -> bool + Copy + Send + Sync + 'static,
    ) -> (Option<Bytes>, usize) {
        let (window, cost) = (Some((FRAME_HEAD_BYTES + offset, length)), Mutex::new(length));
        let check = |(bytes, extra_bytes): Part, _| {
            *cost.lock() += extra_bytes;
            self.tasks.compute(move || (bytes.len() == length && fits(&bytes)).then_some(bytes))
        };
        let read = self
            .read_anywhere(turn, Stretch { window, ..Stretch::of_frames(tick, 1, 0) }, check)
            .await;
        (read.ok(), cost.into_inner())
    }

    async fn read_anywhere<'a, T, F: Future<Output = Option<T>>>(
        &'a self,
        turn: &mut Turn<'a>,
        stretch: Stretch,
        check: impl Fn(Part, Origin) -> F,
    ) -> Result<T, NoFrame> {
        let why = match self.read_stretch(turn, stretch, &check).await {
            Err(why) => why,
            read => return read,
        };
        match self.is_in_fragments(stretch.from).await {
            Some(true) => {}
            Some(false) => return Err(why),
            None => return Err(NoFrame::Unreadable),
        }
        let read = async {
            turn.move_to(&self.serving_coded).await;
            self.read_coded(stretch).await
        };
        let part = self.tasks.timeout(ARCHIVE_TIME_MAX, read).await.flatten();
        check(part.ok_or(NoFrame::Unreadable)?, Origin::Coded).await.ok_or(NoFrame::Unreadable)
    }

    /// This takes no state, since every state may be lost, and a tick is held against its certificate
    /// anyway. `None` if the archive does not say.
    pub(crate) async fn is_in_fragments(&self, tick: Tick) -> Option<bool> {
        if self.inventory.lock().is_coded(tick) {
            return Some(true);
        }
        let fragments = self.fragments.clone();
        if let Some(is_coded) = fragments.shelf.has_listed_manifest_for(tick) {
            return Some(is_coded);
        }
        let look = self.in_turn(async move { fragments.shelf.has_manifest_for(tick).await });
        self.tasks.timeout(ARCHIVE_TIME_MAX, look).await??
    }

    async fn read_coded(&self, stretch: Stretch) -> Option<Part> {
        let reader = self.coded.get_or_init(|| CodedReader::new(self.fragments.clone()));
        if self.is_within_head(stretch) {
            let certificate = encode(&reader.certificate(stretch.from).await?);
            return Some((
                stretch.cut(&[&[0; FRAME_HEAD_BYTES], &certificate[..]].concat().into()),
                0,
            ));
        }
        let _turn = self.unpacked.turn(stretch).await;
        if let Some(frame) =
            self.unpacked.frames.lock().get(stretch.from).filter(|_| stretch.window.is_some())
        {
            return Some((stretch.cut(&frame), 0));
        }
        let fetched = reader.fetch(stretch.from).await?;
        let tables_bytes = fetched.tables.len();
        let frame = self.tasks.compute(move || Some(Frame::new(&fetched.record()?).bytes)).await?;
        let (bytes, frame_bytes) = self.keep_for_pieces(stretch, frame);
        Some((bytes, tables_bytes + frame_bytes))
    }

    /// Whether only a certificate is wanted, which takes no unpacking.
    fn is_within_head(&self, stretch: Stretch) -> bool {
        let head_bytes = || Draft::head_bytes(&self.config.founding, stretch.from);
        stretch.window.is_some_and(|(offset, length)| offset + length <= head_bytes())
    }

    fn keep_for_pieces(&self, stretch: Stretch, frames: Bytes) -> Part {
        if stretch.window.is_some() && !frames.is_empty() {
            self.unpacked.frames.lock().insert(stretch.from, frames.clone(), frames.len());
        }
        (stretch.cut(&frames), frames.len())
    }

    /// `None` if the tasks are being stopped. Damage gives wrong bytes, or too few.
    async fn read_segment(
        &self,
        span: Span,
        stretch: Stretch,
    ) -> Option<Result<Part, ArchiveError>> {
        let archive = self.archive.clone();
        if span.kind == Kind::Plain || self.is_within_head(stretch) {
            return self
                .in_turn_of(span, async move { Ok((archive.read_part(span, stretch).await?, 0)) })
                .await;
        }
        let _turn = self.unpacked.turn(stretch).await;
        let cached = stretch.window.and_then(|_| self.unpacked.frames.lock().get(stretch.from));
        if let Some(frame) = cached {
            return Some(Ok((stretch.cut(&frame), 0)));
        }
        let tables_turn = self.unpacked.tables_turns.take(span).await;
        let cached = self.unpacked.tables.lock().get(span.first).filter(|it| it.0 == span);
        let is_cached = cached.is_some();
        let _tables_turn = tables_turn.filter(|_| !is_cached);
        let read = async move {
            let tables = if is_cached { Bytes::new() } else { archive.read_tables(span).await? };
            Ok((tables, archive.read_entries(span, stretch).await?))
        };
        let (read, entries) = match self.in_turn_of(span, read).await? {
            Ok(read) => read,
            Err(error) => return Some(Err(error)),
        };
        let (tables_bytes, world) = (read.len(), self.config.founding.id());
        let unpack = move || {
            let tables = cached.map(|it| it.1).or_else(|| Tables::parse(&read).map(Arc::new))?;
            let frames = packed::unpack_entries(&tables, &entries, stretch.bytes_max);
            // Nothing damaged is cached, or it would outlast the mending.
            Frame::at(&frames, 0, &world).map(|_| (tables, frames))
        };
        let Some((tables, frames)) = self.tasks.compute(unpack).await else {
            self.unpacked.tables.lock().remove(span.first);
            return Some(Ok((Bytes::new(), tables_bytes)));
        };
        if !is_cached {
            self.unpacked.tables.lock().insert(span.first, (span, tables), tables_bytes);
        }
        let (bytes, frames_bytes) = self.keep_for_pieces(stretch, frames);
        Some(Ok((bytes, tables_bytes + frames_bytes)))
    }

    /// The first copy that passes `check`: that in the log, or else one in the archive.
    async fn read_stretch<'a, T, F: Future<Output = Option<T>>>(
        &'a self,
        turn: &mut Turn<'a>,
        stretch: Stretch,
        check: &impl Fn(Part, Origin) -> F,
    ) -> Result<T, NoFrame> {
        let Stretch { from, count, bytes_max, .. } = stretch;
        let is_archived = self.inventory.lock().archived.contains(from);
        let (in_log, mut why) = {
            let log = &mut *self.log.lock();
            if !is_archived && let Some(place) = log.unread.remove(&from) {
                log.places.entry(from).or_insert(place);
            }
            let why = if log.reach.may_hide(from) { NoFrame::Unreadable } else { NoFrame::Absent };
            (log.find(from, count, bytes_max), why)
        };
        if let Some((file, place)) = in_log {
            let range = stretch.narrow(place.offset..place.offset + place.length as u64);
            match file.read(range.start, (range.end - range.start) as usize).await {
                Ok(bytes) => {
                    if let Some(found) = check((bytes, 0), Origin::Log).await {
                        return Ok(found);
                    }
                }
                Err(error) => {
                    tracing::warn!(tick = from.0, %error, "a tick cannot be read from the history log");
                    let log = &mut *self.log.lock();
                    log.unread.extend(log.places.remove_entry(&from));
                    why = NoFrame::Unreadable;
                }
            }
        }
        turn.move_to(&self.serving_archived).await;
        let from_archive = async {
            let mut has_moved = false;
            loop {
                let archive = self.archive.clone();
                let spans = self.in_turn(async move { archive.find(from).await }).await;
                let Some(Ok(mut spans)) = spans else { return Err(NoFrame::Unreadable) };
                if spans.is_empty() {
                    // If its segment has vanished, a new listing makes the tick a hole.
                    let inventory = &mut *self.inventory.lock();
                    inventory.is_stale |= inventory.archived.contains(from);
                }
                spans.sort_by_cached_key(|span| self.inventory.lock().damaged.contains(span));
                for &span in &spans {
                    match self.read_segment(span, stretch).await.ok_or(NoFrame::Unreadable)? {
                        Ok(part) => {
                            if let Some(found) = check(part, Origin::Archive(span)).await {
                                return Ok(found);
                            }
                        }
                        Err(error) => {
                            let _ = self.note_unreadable(span, error);
                            why = NoFrame::Unreadable;
                        }
                    }
                }
                // The tick may have moved into a pack since its segments were listed.
                if !spans.iter().any(|span| self.inventory.lock().is_retired(*span)) {
                    return Err(why);
                } else if std::mem::replace(&mut has_moved, true) {
                    return Err(NoFrame::Unreadable);
                }
            }
        };
        self.tasks.timeout(ARCHIVE_TIME_MAX, from_archive).await.unwrap_or(Err(NoFrame::Unreadable))
    }

    /// Runs a read of the archive, which keeps its turn until it ends, though the caller has given up.
    pub(crate) async fn in_turn<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let turn = self.archive_reads.clone().acquire_owned().await.ok()?;
        let (sender, result) = oneshot::channel();
        self.tasks.spawn("read", async move {
            let _ = sender.send(read.await);
            drop(turn);
        });
        result.await.ok()
    }

    /// The same for a read of a segment, which first takes one of that segment's turns. `None` too if it hangs.
    async fn in_turn_of<T: Send + 'static>(
        &self,
        span: Span,
        read: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (turn, tasks) =
            (self.segment_reads.take(span, self.tasks.now()).await?, self.tasks.clone());
        self.in_turn(async move {
            let read = read.await;
            turn.handle_answer(tasks.now());
            read
        })
        .await
    }

    fn note_bad(&self, tick: Tick, origin: Origin) {
        match origin {
            Origin::Log => {
                tracing::warn!(
                    tick = tick.0,
                    "a tick is damaged in the history log; peers have it"
                );
                self.log.lock().places.remove(&tick);
            }
            Origin::Archive(span) => self.note_damage(span),
            Origin::Coded => tracing::warn!(tick = tick.0, "a coded tick is not the certified one"),
        }
    }
}
