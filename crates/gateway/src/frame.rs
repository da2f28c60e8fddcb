//! Encoded replies.

use crate::occupancy::{Held, Visitor};
use bytes::Bytes;
use hollowmere_protocol::api::Reply;
use std::{
    io::{self, Cursor, IoSlice, Write},
    ops::Range,
};
use tokio_tungstenite::tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Data, OpCode},
};

/// A smaller scene is quicker to copy than to share.
const SHARED_BYTES_MIN: usize = 2 << 10;
/// The first byte of a [`Reply::Packed`], which the length of the rest follows.
const PACKED_TAG: u8 = 7;
/// Of a WebSocket message from 126 bytes to 64 KiB, which nearly every update is.
const HEADER_BYTES_USUAL: usize = 4;
const EMPTY_PONG: [u8; 2] = [0x8a, 0];

/// Replies as they go on the wire, each a WebSocket message. Their longer scenes stay in buffers that players share.
#[derive(Clone, Default)]
pub struct Frame {
    own: Vec<u8>,
    shared: Vec<Bytes>,
    /// Where in `own` each shared part belongs.
    gaps: Vec<usize>,
}

impl Frame {
    pub fn new(reply: &Reply) -> Self {
        let mut frame = Self::default();
        frame.push_reply(reply);
        frame
    }

    /// Whole WebSocket frames that somebody else has made.
    pub(crate) fn raw(own: Vec<u8>) -> Self {
        Self { own, ..Self::default() }
    }

    /// A [`Reply::Filler`]. A player who would not know that gets a WebSocket pong, which its library passes over.
    pub(crate) fn filler(is_lean: bool) -> Self {
        if is_lean { Self::new(&Reply::Filler) } else { Self::raw(EMPTY_PONG.into()) }
    }

    /// Leaves `other` empty.
    pub(crate) fn append(&mut self, other: &mut Self) {
        self.gaps.extend(other.gaps.drain(..).map(|gap| self.own.len() + gap));
        self.shared.append(&mut other.shared);
        self.own.append(&mut other.own);
    }

    /// The same bytes, in a form of which [`Self::push_frame`] copies little.
    pub(crate) fn for_many(self) -> Self {
        if self.own.len() < SHARED_BYTES_MIN || !self.shared.is_empty() {
            return self;
        }
        Self { own: Vec::new(), shared: vec![self.own.into()], gaps: vec![0] }
    }

    pub(crate) fn push_frame(&mut self, other: &Self) {
        self.gaps.extend(other.gaps.iter().map(|gap| self.own.len() + gap));
        self.shared.extend_from_slice(&other.shared);
        self.own.extend_from_slice(&other.own);
    }

    /// Keeps its own memory for the next replies.
    pub(crate) fn clear(&mut self) {
        self.own.clear();
        self.shared.clear();
        self.gaps.clear();
    }

    pub(crate) fn push_reply(&mut self, reply: &Reply) {
        self.push_message(|frame| {
            let mut length = borsh::object_length(reply).expect("a reply can be encoded");
            if let Reply::Update(update) = reply {
                let scenes = update.surroundings.iter().flat_map(|around| &around.scenes);
                let scenes = scenes.map(|scene| scene.bytes());
                for scene in scenes.filter(|scene| scene.len() >= SHARED_BYTES_MIN) {
                    length -= scene.len();
                    frame.shared.push(scene.clone());
                }
            }
            // The longest header takes six bytes more.
            frame.own.reserve(length + 6);
            borsh::to_writer(&mut *frame, reply).expect("writing to memory cannot fail");
            frame.shared.truncate(frame.gaps.len());
        });
    }

    /// A [`Reply::Packed`] of what `write` appends, followed by the shared bytes that it returns.
    pub(crate) fn push_packed(&mut self, write: impl FnOnce(&mut Vec<u8>) -> Option<Bytes>) {
        self.push_message(|frame| {
            frame.own.extend([PACKED_TAG, 0, 0, 0, 0]);
            let (start, before) = (frame.own.len(), frame.len());
            if let Some(shared) = write(&mut frame.own) {
                frame.gaps.push(frame.own.len());
                frame.shared.push(shared);
            }
            let length = (frame.len() - before) as u32;
            frame.own[start - 4..start].copy_from_slice(&length.to_le_bytes());
        });
    }

    fn push_message(&mut self, write: impl FnOnce(&mut Self)) {
        let (start, gap_count) = (self.own.len(), self.gaps.len());
        self.own.extend([0; HEADER_BYTES_USUAL]);
        let before = self.len();
        write(self);
        let header = FrameHeader { opcode: OpCode::Data(Data::Binary), ..FrameHeader::default() };
        let (length, mut bytes) = ((self.len() - before) as u64, [0; 10]);
        header.format(length, &mut &mut bytes[..]).expect("no header without a mask is longer");
        let bytes = &bytes[..header.len(length)];
        self.own.splice(start..start + HEADER_BYTES_USUAL, bytes.iter().copied());
        for gap in &mut self.gaps[gap_count..] {
            *gap = *gap + bytes.len() - HEADER_BYTES_USUAL;
        }
    }

    pub fn len(&self) -> usize {
        self.own.len() + self.shared.iter().map(Bytes::len).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.shared.is_empty()
    }

    /// Counts this frame's memory against the visitor.
    pub(crate) fn hold(&self, visitor: &Visitor) -> Held {
        visitor.hold(self.own.capacity() as u64, &self.shared)
    }

    /// These bytes of it, if nothing is shared.
    pub(crate) fn as_one_slice(&self, bytes: Range<usize>) -> Option<&[u8]> {
        self.shared.is_empty().then(|| &self.own[bytes])
    }

    /// These bytes of it.
    pub(crate) fn slices(&self, bytes: Range<usize>) -> Vec<IoSlice<'_>> {
        let (mut slices, mut from, mut at) = (Vec::with_capacity(2 * self.gaps.len() + 1), 0, 0);
        let mut push = |part| {
            let part: &[u8] = part;
            let [start, end] =
                [bytes.start, bytes.end].map(|it| it.clamp(at, at + part.len()) - at);
            slices.extend((start < end).then(|| IoSlice::new(&part[start..end])));
            at += part.len();
        };
        for (&gap, part) in self.gaps.iter().zip(&self.shared) {
            push(&self.own[from..gap]);
            push(part);
            from = gap;
        }
        push(&self.own[from..]);
        slices
    }

    /// The encoded replies, for a wire that is no WebSocket.
    pub fn replies(&self) -> Vec<Bytes> {
        let slices = self.slices(0..self.len());
        let mut rest = Bytes::from(Vec::from_iter(slices.iter().map(|it| &**it)).concat());
        let next = || {
            let mut cursor = Cursor::new(&rest[..]);
            let (_, length) = FrameHeader::parse(&mut cursor).expect("we made the header")?;
            let header_bytes = cursor.position() as usize;
            Some(rest.split_to(header_bytes + length as usize).split_off(header_bytes))
        };
        std::iter::from_fn(next).collect()
    }
}

/// The encoder passes a shared part on as it lies in memory, which is how we know it.
impl Write for Frame {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.shared.get(self.gaps.len()) {
            Some(part) if std::ptr::eq(&part[..], bytes) => self.gaps.push(self.own.len()),
            _ => self.own.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
