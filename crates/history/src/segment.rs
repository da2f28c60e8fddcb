//! The bytes of history, as `docs/reference/archive-format.md` gives them: frames, and segments made of frames.
//!
//! A checksum only finds accidents, cheaply. Whoever relies on a record checks its certificate.

use crate::packed::Opened;
use borsh::BorshSerialize;
use bytes::Bytes;
use hollowmere_protocol::{
    Action, Certificate, Domain, Epoch, Founding, FoundingRecord, Hash, HashedAhead, Header,
    Inputs, Receipts, Seed, Signers, Tick, TickRecord, decode, decode_first, encode,
    keys::Signature,
};
use object_store::PutPayload;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

const FRAME: Domain = Domain::named("hollowmere/frame");
/// The record's length, then its checksum.
pub(crate) const FRAME_HEAD_BYTES: usize = 4 + 16;
pub(crate) const MAGIC_BYTES: usize = 8;
const MAGIC: &[u8; MAGIC_BYTES] = b"HMTICKS1";

/// No segment crosses a multiple of this, so finding a tick lists one small folder.
pub(crate) const CHAPTER_TICKS: u64 = 10_000;
/// Holds any tick that a founding record allows: a unit of work pays for at most 160 bytes of
/// actions, and with their outcomes for under 200. A tick at peak has 2.2 MB. This bounds what a disk or a peer can make us allocate.
pub(crate) const RECORD_BYTES_MAX: usize = 512 * FoundingRecord::TICK_WORK_MAX as usize;
pub(crate) const SEGMENT_BYTES_MAX: u64 = 2 * RECORD_BYTES_MAX as u64;

/// One encoded record behind its length and a checksum that matched.
#[derive(Clone)]
pub(crate) struct Frame {
    pub tick: Tick,
    pub bytes: Bytes,
}

/// A record's inputs and outcomes, encoded: all of it that is known before its certificate.
#[derive(Clone)]
pub struct Draft {
    pub(crate) bytes: Bytes,
    outcomes_at: usize,
    hashed: Option<Arc<HashedAhead>>,
}

/// A frame, cut up as a pack takes it.
pub(crate) struct Parts {
    pub tick: Tick,
    /// The length, the checksum and the certificate.
    pub head: Bytes,
    pub inputs: Bytes,
    pub outcomes: Bytes,
}

impl Parts {
    pub fn frame_bytes(&self) -> usize {
        self.head.len() + self.inputs.len() + self.outcomes.len()
    }
}

impl Draft {
    pub fn new(inputs: &Inputs, outcomes: &[Option<Bytes>]) -> Self {
        Self::encode(inputs, &Vec::from_iter(outcomes.iter().map(Option::as_ref)))
    }

    pub fn of_receipts(inputs: &Inputs, receipts: &Receipts) -> Self {
        Self::encode(inputs, &inputs.borrowed_outcomes(receipts))
    }

    fn encode(inputs: &Inputs, outcomes: &[Option<&Bytes>]) -> Self {
        // A buffer that grew as it filled would be copied again and again, each time to fresh pages.
        let actions = inputs.iter().map(Action::encoded_len);
        let results = outcomes.iter().map(|it| it.map_or(1, |outcome| 5 + outcome.len()));
        let rest = encode(&(0u32, inputs.seed(), 0u32)).len();
        let mut bytes = Vec::with_capacity(actions.chain(results).sum::<usize>() + rest);
        inputs.serialize(&mut bytes).expect("writing to memory cannot fail");
        let outcomes_at = bytes.len();
        outcomes.serialize(&mut bytes).expect("writing to memory cannot fail");
        Self { bytes: bytes.into(), outcomes_at, hashed: None }
    }

    /// Whether its checksum takes long enough to be worth [another thread](Self::hashed_ahead).
    pub fn is_long(&self) -> bool {
        self.bytes.len() >= 512 << 10
    }

    /// Does nearly all the work of its checksum, for which players would wait once the certificate has come.
    pub fn hashed_ahead(self, founding: &Founding, tick: Tick) -> Self {
        let ahead =
            FRAME.hash_ahead(Self::head_bytes(founding, tick) - FRAME_HEAD_BYTES, &self.bytes);
        Self { hashed: ahead.map(Arc::new), ..self }
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        std::ptr::eq(&self.bytes[..], &other.bytes[..]) || self.bytes == other.bytes
    }

    /// What comes before it in its frame.
    pub(crate) fn head(&self, certificate: &Certificate) -> Vec<u8> {
        let certificate = encode(certificate);
        let length = ((certificate.len() + self.bytes.len()) as u32).to_le_bytes();
        let whole =
            || Hash(FRAME.hasher().update(&certificate).update(&self.bytes).finalize().into());
        let checksum =
            self.hashed.as_ref().and_then(|it| it.finish(&certificate)).unwrap_or_else(whole);
        [&length, &checksum.0[..16], &certificate].concat()
    }

    pub(crate) fn parts(&self, tick: Tick, head: Bytes) -> Parts {
        let (inputs, outcomes) =
            (self.bytes.slice(..self.outcomes_at), self.bytes.slice(self.outcomes_at..));
        Parts { tick, head, inputs, outcomes }
    }

    /// The same for every tick of one committee.
    pub(crate) fn head_bytes(founding: &Founding, tick: Tick) -> usize {
        let signers = Signers::new(founding.committees.at(tick), []);
        FRAME_HEAD_BYTES
            + encode(&Certificate { signers, ..Certificate::of_founding(founding) }).len()
    }
}

impl Frame {
    pub fn new(record: &TickRecord) -> Self {
        let draft = Draft::new(&record.inputs, &record.outcomes);
        let bytes = [&draft.head(&record.certificate), &draft.bytes[..]].concat();
        Self { tick: record.tick(), bytes: bytes.into() }
    }

    /// The frame that starts at `offset`, if it is whole.
    pub fn at(bytes: &Bytes, offset: usize, world: &Hash) -> Option<Self> {
        let (length, rest) = bytes.get(offset..)?.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk::<16>()?;
        let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
        let tick = Tick(u64::from_le_bytes(*body.strip_prefix(&world.0)?.first_chunk()?));
        let whole = FRAME.hash(body).0.starts_with(checksum);
        whole.then(|| Self {
            tick,
            bytes: bytes.slice(offset..offset + FRAME_HEAD_BYTES + body.len()),
        })
    }

    pub fn record_bytes(&self) -> Bytes {
        self.bytes.slice(FRAME_HEAD_BYTES..)
    }

    /// `None` if its record is malformed.
    pub fn parts(&self) -> Option<Parts> {
        let [certificate, inputs, outcomes] = split_record(&self.bytes[FRAME_HEAD_BYTES..])?;
        let head = self.bytes.slice(..FRAME_HEAD_BYTES + certificate.len());
        let [inputs, outcomes] = [inputs, outcomes].map(|it| self.bytes.slice_ref(it));
        Some(Parts { tick: self.tick, head, inputs, outcomes })
    }

    pub fn certificate(&self) -> Option<Certificate> {
        decode_first(&mut &self.record_bytes()[..]).ok()
    }

    pub fn epoch(&self) -> Option<Epoch> {
        Some(self.certificate()?.header.epoch)
    }

    pub fn is_certified(&self, founding: &Founding) -> bool {
        decode_record_in_place(self.record_bytes()).is_some_and(|it| it.verify(founding).is_ok())
    }
}

/// An absent outcome takes one byte, and 32 in memory. So outcomes are counted before they are read.
pub(crate) fn decode_record(mut bytes: &[u8]) -> Option<TickRecord> {
    let (certificate, inputs): (Certificate, Inputs) = decode_first(&mut bytes).ok()?;
    if u32::from_le_bytes(*bytes.first_chunk()?) as usize != inputs.len() {
        return None;
    }
    Some(TickRecord { certificate, inputs, outcomes: decode(bytes).ok()? })
}

/// The same without an allocation for each verb and outcome. They keep the whole buffer alive.
pub(crate) fn decode_record_in_place(bytes: Bytes) -> Option<TickRecord> {
    let [_, inputs, outcomes] = split_record(&bytes)?.map(<[u8]>::first_chunk::<4>);
    if inputs == outcomes { TickRecord::decode(bytes).ok() } else { None }
}

/// A record's encoded certificate, inputs and outcomes. Of each action only its verb's length is read.
pub(crate) fn split_record(record: &[u8]) -> Option<[&[u8]; 3]> {
    const LENGTH_AT: usize = Action::HEAD_BYTES - size_of::<Signature>() - size_of::<u32>();
    let mut rest = record;
    decode_first::<Certificate>(&mut rest).ok()?;
    let (certificate, body) = record.split_at(record.len() - rest.len());
    for _ in 0..decode_first::<u32>(&mut rest).ok()? {
        let verb_bytes = u32::from_le_bytes(*rest.get(LENGTH_AT..)?.first_chunk()?);
        rest = rest.get(Action::HEAD_BYTES..)?.get(verb_bytes as usize..)?;
    }
    decode_first::<Option<Seed>>(&mut rest).ok()?;
    Some([certificate, &body[..body.len() - rest.len()], rest])
}

/// Every whole frame from `offset` on, with its offset. Damage loses only the frames it touches.
///
/// Actions can hold the world id, good checksums, and with their signatures even a certificate. So a
/// frame that does not go on from the last, or that has damage anywhere before it, must be certified whole.
pub(crate) fn scan(bytes: &Bytes, mut offset: usize, founding: &Founding) -> Vec<(usize, Frame)> {
    let (mut frames, mut is_damaged) = (Vec::<(usize, Frame)>::new(), false);
    loop {
        let goes_on = |frame: &Frame| {
            !is_damaged && frames.last().is_none_or(|(_, last)| frame.tick.since(last.tick) == 1)
        };
        let next = Frame::at(bytes, offset, &founding.id())
            .filter(|it| it.tick > Tick(0) && (goes_on(it) || it.is_certified(founding)));
        is_damaged |= next.is_none();
        let next = next.map(|it| (offset, it));
        let Some((start, frame)) = next.or_else(|| find_after_damage(bytes, offset, founding))
        else {
            return frames;
        };
        offset = start + frame.bytes.len();
        frames.push((start, frame));
    }
}

/// A record starts with the world id. Its certificate is checked first, since a false length could
/// make each try hash the whole file. That of tick 0 proves nothing, and no frame has that tick.
fn find_after_damage(bytes: &Bytes, from: usize, founding: &Founding) -> Option<(usize, Frame)> {
    let world = founding.id();
    let bodies = bytes.get(from + FRAME_HEAD_BYTES..)?.windows(32).zip(from..);
    bodies.filter(|(start, _)| *start == world.0).find_map(|(_, offset)| {
        let record = &bytes[offset + FRAME_HEAD_BYTES..];
        let tick = decode_first::<Header>(&mut &record[..]).ok()?.tick;
        let head = record.get(..Draft::head_bytes(founding, tick) - FRAME_HEAD_BYTES)?;
        let certificate: Certificate = decode(head).ok()?;
        certificate.verify(founding).ok().filter(|it| it.tick() > Tick(0))?;
        Some((offset, Frame::at(bytes, offset, &world).filter(|it| it.is_certified(founding))?))
    })
}

/// The newest tick that a record outside the scanned `frames` claims, with a committee that is not
/// known. [`scan`] cannot tell such a record from a player's imitation yet.
pub(crate) fn newest_unverifiable(
    bytes: &[u8],
    frames: &[(usize, Frame)],
    (world, known): (Hash, Epoch),
) -> Option<Tick> {
    let starts = [0].into_iter().chain(frames.iter().map(|(at, frame)| at + frame.bytes.len()));
    let ends = frames.iter().map(|(at, _)| *at).chain([bytes.len()]);
    let rests =
        starts.zip(ends).flat_map(|(start, end)| (start..end).map(move |at| &bytes[at..end]));
    let records = rests.filter(|rest| rest.starts_with(&world.0));
    let headers = records.filter_map(|mut record| decode_first::<Header>(&mut record).ok());
    headers.filter(|header| header.epoch > known).map(|header| header.tick).max()
}

/// The frames of `first` and the ticks after it, as far as they are whole and in order.
pub(crate) fn run(bytes: &Bytes, first: Tick, world: &Hash) -> Vec<Frame> {
    let mut offset = 0;
    let frames = first.through(Tick::MAX).map_while(|tick| {
        let frame = Frame::at(bytes, offset, world).filter(|frame| frame.tick == tick)?;
        offset += frame.bytes.len();
        Some(frame)
    });
    frames.collect()
}

/// What one read covers: at most `count` frames, as many as fit in `bytes_max`, and at least one.
#[derive(Clone, Copy)]
pub(crate) struct Stretch {
    pub from: Tick,
    pub count: u64,
    pub bytes_max: usize,
    /// Of those frames' bytes, only so many from this offset on.
    pub window: Option<(usize, usize)>,
}

impl Stretch {
    pub fn of_frames(from: Tick, count: u64, bytes_max: usize) -> Self {
        Self { from, count, bytes_max, window: None }
    }

    /// What to read, if the frames lie there.
    pub fn narrow(&self, frames: Range<u64>) -> Range<u64> {
        let Some((offset, length)) = self.window else { return frames };
        let start = frames.end.min(frames.start + offset as u64);
        start..frames.end.min(start + length as u64)
    }

    /// What was asked for, of frames that are in memory.
    pub fn cut(&self, frames: &Bytes) -> Bytes {
        let Range { start, end } = self.narrow(0..frames.len() as u64);
        frames.slice(start as usize..end as usize)
    }
}

/// Names a segment by the ticks in it, which all lie in one chapter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub first: Tick,
    pub last: Tick,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// Frames as the log has them.
    Plain,
    /// See [`crate::packed`].
    Packed,
}

impl Span {
    pub fn tick_count(&self) -> usize {
        (self.last - self.first + 1) as usize
    }

    pub fn ticks(&self) -> Range<Tick> {
        self.first..self.last + 1
    }

    pub fn chapter(&self) -> u64 {
        self.first.0 / CHAPTER_TICKS
    }

    /// The world's tag keeps us from mending, and so destroying, another world's segments.
    pub fn path(&self, world: &Hash) -> String {
        let ending = if self.kind == Kind::Packed { "pack" } else { "ticks" };
        format!("{:08}/{:012}-{:012}.{world:.8}.{ending}", self.chapter(), self.first, self.last)
    }

    pub fn from_path(path: &str, world: &Hash) -> Option<Self> {
        let (first, last) = path.split_once('/')?.1.split_once('.')?.0.split_once('-')?;
        let kind = if path.ends_with(".pack") { Kind::Packed } else { Kind::Plain };
        let span = Self { first: first.parse().ok()?, last: last.parse().ok()?, kind };
        let sound = (Tick(1)..=span.last).contains(&span.first)
            && span.last < Tick::MAX
            && span.last.0 / CHAPTER_TICKS == span.chapter();
        (sound && span.path(world) == path).then_some(span)
    }

    /// Where the table says that this tick's frame starts, or for `last + 1` that the segment ends.
    pub fn table_entry(&self, tick: Tick) -> u64 {
        MAGIC.len() as u64 + 4 * (tick - self.first)
    }

    pub fn frames_start(&self) -> usize {
        self.table_entry(self.last + 2) as usize
    }
}

/// `frames` are of consecutive ticks in one chapter.
fn table_of(frames: &[Frame]) -> (Span, Bytes) {
    let (first, last) = (frames[0].tick, frames[frames.len() - 1].tick);
    let lengths = frames.iter().map(|frame| frame.bytes.len());
    (Span { first, last, kind: Kind::Plain }, offsets(MAGIC, 0, lengths))
}

/// The start of a segment or a pack, which so many bytes of tables and then its entries follow.
pub(crate) fn offsets(
    magic: &[u8; MAGIC_BYTES],
    tables_bytes: usize,
    lengths: impl ExactSizeIterator<Item = usize>,
) -> Bytes {
    let mut offsets = magic.to_vec();
    let mut offset = MAGIC_BYTES + 4 * (lengths.len() + 1) + tables_bytes;
    for length in lengths.chain([0]) {
        offsets.extend(u32::try_from(offset).expect("a segment is bounded").to_le_bytes());
        offset += length;
    }
    offsets.into()
}

pub(crate) fn parse_offsets(bytes: &[u8]) -> Vec<u64> {
    bytes.as_chunks().0.iter().map(|at| u32::from_le_bytes(*at).into()).collect()
}

/// The tables and the `count` entries. An entry whose offsets are impossible is empty.
pub(crate) fn split(bytes: &Bytes, count: usize) -> Option<(Bytes, Vec<Bytes>)> {
    let tables_start = MAGIC_BYTES + 4 * (count + 1);
    let offsets = parse_offsets(bytes.get(MAGIC_BYTES..tables_start)?);
    let slice = |start, end: u64| bytes.get(start..end as usize).map(|it| bytes.slice_ref(it));
    let entries = offsets.windows(2).map(|at| slice(at[0] as usize, at[1]).unwrap_or_default());
    Some((slice(tables_start, offsets[0])?, entries.collect()))
}

/// A plain segment's frames, if every byte is as it was sealed.
fn open(span: Span, bytes: &Bytes, world: &Hash) -> Option<Vec<Frame>> {
    let start = span.frames_start().min(bytes.len());
    let frames = run(&bytes.slice(start..), span.first, world);
    let end = start + frames.iter().map(|frame| frame.bytes.len()).sum::<usize>();
    let is_whole = !frames.is_empty() && end == bytes.len();
    (is_whole && table_of(&frames) == (span, bytes.slice(..start))).then_some(frames)
}

/// A segment's headers, if every byte is as it was sealed and each frame `passes`.
pub(crate) fn headers(
    span: Span,
    bytes: &Bytes,
    world: &Hash,
    passes: impl Fn(&Frame) -> bool,
) -> Option<Vec<Header>> {
    let header = |frame: Frame| Some(frame.certificate().filter(|_| passes(&frame))?.header);
    if span.kind == Kind::Plain {
        return open(span, bytes, world)?.into_iter().map(header).collect();
    }
    let opened = Opened::new(span, bytes).filter(|_| Opened::has_sound_ends(span, bytes))?;
    span.first.through(span.last).map(|tick| header(opened.frame(tick, world)?)).collect()
}

/// The frames that can be had from a segment, which may be damaged.
pub(crate) enum Contents {
    Plain(BTreeMap<Tick, Frame>),
    Packed(Option<Opened>, Hash),
}

impl Contents {
    pub fn new(span: Span, bytes: &Bytes, founding: &Founding) -> Self {
        if span.kind == Kind::Packed {
            return Self::Packed(Opened::new(span, bytes), founding.id());
        }
        // Of two frames of one tick, the scan has certified the later.
        let frames = scan(bytes, span.frames_start(), founding).into_iter();
        Self::Plain(frames.map(|(_, frame)| (frame.tick, frame)).collect())
    }

    /// `tick` is one of the segment's.
    pub fn frame(&self, tick: Tick) -> Option<Frame> {
        match self {
            Self::Plain(frames) => frames.get(&tick).cloned(),
            Self::Packed(opened, world) => opened.as_ref()?.frame(tick, world),
        }
    }
}

/// Cuts frames into segments: at a gap, at a chapter's end, and when one is full.
pub(crate) struct SegmentBuilder {
    segment_bytes: usize,
    frames: Vec<Frame>,
    bytes: usize,
}

impl SegmentBuilder {
    pub fn new(segment_bytes: usize) -> Self {
        Self { segment_bytes, frames: Vec::new(), bytes: 0 }
    }

    /// Gives the segment that this frame could not join.
    pub fn push(&mut self, frame: Frame) -> Option<(Span, PutPayload)> {
        let joins = self.frames.last().is_some_and(|last| last.tick + 1 == frame.tick)
            && !frame.tick.is_multiple_of(CHAPTER_TICKS)
            && self.bytes < self.segment_bytes;
        let sealed = if joins { None } else { self.finish() };
        self.bytes += frame.bytes.len();
        self.frames.push(frame);
        sealed
    }

    pub fn finish(&mut self) -> Option<(Span, PutPayload)> {
        self.bytes = 0;
        let frames = std::mem::take(&mut self.frames);
        let (span, table) = (!frames.is_empty()).then(|| table_of(&frames))?;
        assert_eq!(span.last - span.first + 1, frames.len() as u64, "a segment has no gap");
        Some((span, [table].into_iter().chain(frames.into_iter().map(|it| it.bytes)).collect()))
    }
}
