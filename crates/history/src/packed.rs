//! Packed segments: [packs](crate::pack) in which each tick lies behind its frame's length, checksum
//! and certificate. So unpacking gives the very frame that the log held, and its checksum tests that.

use crate::pack::{Packer, Tables};
use crate::segment::{
    self, CHAPTER_TICKS, FRAME_HEAD_BYTES, Frame, Kind, MAGIC_BYTES, Parts, Span,
};
use bytes::Bytes;
use hollowmere_protocol::{Certificate, Hash, Tick, decode_first};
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
        self.push_parts(&frame.parts().ok_or(Unpackable(frame.tick))?)
    }

    pub fn push_parts(&mut self, parts: &Parts) -> Result<(), Unpackable> {
        let Parts { tick, ref head, ref inputs, ref outcomes } = *parts;
        if self.span.is_some_and(|it| it.last.next() != tick || tick.is_multiple_of(CHAPTER_TICKS))
        {
            self.seal()?;
        }
        self.span.get_or_insert(Span { first: tick, last: tick, kind: Kind::Packed }).last = tick;
        self.packer.push_split(tick, [head, inputs, outcomes]).ok_or(Unpackable(tick))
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
            opened.frame(tick, &self.world).ok_or(Unpackable(tick))?;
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

/// Appends a frame, whose length is checked and whose checksum is not.
fn unpack_entry(tables: &Tables, entry: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let ((head, tick, packed), start) = (split_entry(entry)?, out.len());
    out.extend_from_slice(head);
    tables.unpack(tick, packed, out).filter(|()| Some(out.len() - start) == frame_bytes(entry))
}

/// The length that an entry claims for its frame.
fn frame_bytes(entry: &[u8]) -> Option<usize> {
    FRAME_HEAD_BYTES.checked_add(u32::from_le_bytes(*entry.first_chunk()?) as usize)
}

/// Splits an entry after its certificate, and names its tick.
fn split_entry(entry: &[u8]) -> Option<(&[u8], Tick, &[u8])> {
    let mut rest = entry.get(FRAME_HEAD_BYTES..)?;
    let certificate: Certificate = decode_first(&mut rest).ok()?;
    Some((&entry[..entry.len() - rest.len()], certificate.header.tick, rest))
}
