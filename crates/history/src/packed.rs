//! Packed segments: [packs](crate::pack) in which each tick lies behind its frame's length, checksum
//! and certificate. So unpacking gives the very frame that the log held, and its checksum tests that.

use crate::pack::{Packer, Tables};
use crate::segment::{self, CHAPTER_TICKS, FRAME_HEAD_BYTES, Frame, Kind, MAGIC_BYTES, Span};
use bytes::Bytes;
use hollowmere_protocol::{Certificate, Hash, Header, Tick, decode_first};
use object_store::PutPayload;

const MAGIC: &[u8; MAGIC_BYTES] = b"HMPACKS1";

/// A record is malformed, or did not come out as it went in. Its ticks must be kept as they are.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("tick {0} cannot be packed")]
pub(crate) struct Unpackable(pub Tick);

/// Cuts frames into packed segments at each gap and each chapter's end. The caller ends a full one.
pub(crate) struct PackedBuilder {
    world: Hash,
    packer: Packer,
    span: Option<Span>,
    sealed: Vec<(Span, PutPayload)>,
}

impl PackedBuilder {
    pub fn new(world: Hash) -> Self {
        Self { world, packer: Packer::default(), span: None, sealed: Vec::new() }
    }

    pub fn push(&mut self, frame: &Frame) -> Result<(), Unpackable> {
        let tick = frame.tick;
        if self.span.is_some_and(|it| it.last.next() != tick || tick.is_multiple_of(CHAPTER_TICKS))
        {
            self.seal()?;
        }
        self.span.get_or_insert(Span { first: tick, last: tick, kind: Kind::Packed }).last = tick;
        let (head, ..) = split_entry(&frame.bytes).ok_or(Unpackable(tick))?;
        self.packer.push_encoded(head, &frame.record_bytes()).ok_or(Unpackable(tick))
    }

    pub fn is_full(&self) -> bool {
        self.packer.is_full() || !self.sealed.is_empty()
    }

    /// Every frame has been unpacked from these very bytes, and has matched its checksum.
    pub fn finish(mut self) -> Result<Vec<(Span, PutPayload)>, Unpackable> {
        self.seal().map(|()| self.sealed)
    }

    fn seal(&mut self) -> Result<(), Unpackable> {
        let Some(span) = self.span.take() else { return Ok(()) };
        let parts = std::mem::take(&mut self.packer).finish_as(MAGIC);
        let tables = Tables::parse(&parts[1]).ok_or(Unpackable(span.first))?;
        let opened = Opened { first: span.first, tables, entries: parts[2..].to_vec() };
        for tick in span.first.through(span.last) {
            opened.header(tick, &self.world).ok_or(Unpackable(tick))?;
        }
        self.sealed.push((span, parts.into_iter().collect()));
        Ok(())
    }
}

/// A whole packed segment in memory. Damage to an entry loses that tick, and to the tables up to all.
pub(crate) struct Opened {
    first: Tick,
    tables: Tables,
    entries: Vec<Bytes>,
}

impl Opened {
    pub fn new(span: Span, bytes: &Bytes) -> Option<Self> {
        let (tables, entries) = segment::split(bytes, span.tick_count())?;
        Some(Self { first: span.first, tables: Tables::parse(&tables)?, entries })
    }

    /// Whether the bytes that no frame depends on are right.
    pub fn has_sound_ends(span: Span, bytes: &Bytes) -> bool {
        let end = bytes.get(span.table_entry(span.last.next()) as usize..);
        bytes.starts_with(MAGIC)
            && end.is_some_and(|end| end.starts_with(&(bytes.len() as u32).to_le_bytes()))
    }

    /// That of [`Self::frame`], for less work.
    pub fn header(&self, tick: Tick, world: &Hash) -> Option<Header> {
        let (head, header, packed) = split_entry(self.entries.get((tick - self.first) as usize)?)?;
        let is_sound =
            (header.tick, header.world) == (tick, *world) && unpacks_to(&self.tables, packed, head);
        is_sound.then_some(header)
    }

    pub fn frame(&self, tick: Tick, world: &Hash) -> Option<Frame> {
        let mut bytes = Vec::new();
        unpack_entry(&self.tables, self.entries.get((tick - self.first) as usize)?, &mut bytes)?;
        Frame::at(&bytes.into(), 0, world).filter(|frame| frame.tick == tick)
    }
}

/// The frames of as many entries as fit in `bytes_max`, and at least of one. Their checksums are not checked.
pub(crate) fn unpack_entries(tables: &Tables, entries: &[Bytes], bytes_max: usize) -> Bytes {
    let mut frames = Vec::new();
    for entry in entries {
        let fits =
            frame_bytes(entry).is_some_and(|it| it <= bytes_max.saturating_sub(frames.len()));
        if !(fits || frames.is_empty()) || unpack_entry(tables, entry, &mut frames).is_none() {
            break;
        }
    }
    frames.into()
}

/// Whether the packed tick gives the frame that starts with `head`: its length, checksum and certificate.
/// The frame is hashed as it comes, so that it never leaves the core's cache.
pub(crate) fn unpacks_to(tables: &Tables, packed: &[u8], head: &[u8]) -> bool {
    const STEP_BYTES: usize = 64 << 10;
    let Some((_, header, [])) = split_entry(head) else { return false };
    let (mut hasher, mut unhashed) = (segment::FRAME.hasher(), head[FRAME_HEAD_BYTES..].to_vec());
    let unpacked = tables.unpack_through(header.tick, packed, &mut unhashed, |unhashed| {
        if unhashed.len() >= STEP_BYTES {
            hasher.update(unhashed.drain(..STEP_BYTES).as_slice());
        }
    });
    let length = u32::try_from(hasher.update(&unhashed).count()).ok();
    unpacked.and(length).is_some_and(|length| {
        head.starts_with(&[&length.to_le_bytes(), &hasher.finalize().as_bytes()[..16]].concat())
    })
}

/// Appends a frame, whose length is checked and whose checksum is not.
fn unpack_entry(tables: &Tables, entry: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let ((head, Header { tick, .. }, packed), start) = (split_entry(entry)?, out.len());
    out.extend_from_slice(head);
    tables.unpack(tick, packed, out).filter(|()| Some(out.len() - start) == frame_bytes(entry))
}

/// The length that an entry claims for its frame.
fn frame_bytes(entry: &[u8]) -> Option<usize> {
    FRAME_HEAD_BYTES.checked_add(u32::from_le_bytes(*entry.first_chunk()?) as usize)
}

/// Splits a frame or an entry after its certificate, and gives its header.
pub(crate) fn split_entry(entry: &[u8]) -> Option<(&[u8], Header, &[u8])> {
    let mut rest = entry.get(FRAME_HEAD_BYTES..)?;
    let certificate: Certificate = decode_first(&mut rest).ok()?;
    Some((&entry[..entry.len() - rest.len()], certificate.header, rest))
}
