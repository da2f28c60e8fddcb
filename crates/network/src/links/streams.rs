//! Messages on a link's three streams. A frame is `kind (u8) || length (u32) || message`, where the
//! kind is a [`Channel`], or 255 for what links say to each other. Other kinds are skipped.

use crate::moment;
use crate::{Channel, MESSAGE_BYTES_MAX, URGENT_BYTES_MAX, envelope};
use bytes::Bytes;
use hollowmere_host::Budget;
use quinn_proto::{Chunks, Connection, Dir, ReadError, StreamId, WriteError};
use std::{collections::VecDeque, time::Instant};

pub const CONTROL: u8 = u8::MAX;
const HEAD_BYTES: usize = 5;
/// 20 MB a second from each peer, at a round trip of 200 ms.
pub const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// Two full streams leave room for votes, though QUIC frees room only an eighth at a time.
pub const WINDOW_BYTES: u32 = 2 * STREAM_WINDOW_BYTES + (2 << 20);
/// The longest frame from a key that has no seat. A hand-over has about 2 kB.
pub const STRANGER_BYTES_MAX: usize = 16 << 10;
/// On all links to one key together, with the message that fills a queue.
pub const QUEUED_ANSWER_BYTES_MAX: usize = 9 * MESSAGE_BYTES_MAX;
const QUEUED_FRAMES_MAX: usize = 4096;

/// A stream. Each keeps its own order, and goes ahead of those below it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Class {
    Urgent,
    Batches,
    Asks,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Urgent, Self::Batches, Self::Asks];

    pub fn of(channel: Channel) -> Self {
        match channel {
            Channel::Asks => Self::Asks,
            _ if channel.is_urgent() => Self::Urgent,
            _ => Self::Batches,
        }
    }

    pub(super) fn message_bytes_max(self) -> usize {
        envelope::BYTES_MAX
            + if self == Self::Urgent { URGENT_BYTES_MAX } else { MESSAGE_BYTES_MAX }
    }

    /// An honest peer has at most eight answers on their way.
    fn queued_bytes_max(self) -> usize {
        match self {
            Self::Urgent => 4 * URGENT_BYTES_MAX,
            Self::Batches => 2 * MESSAGE_BYTES_MAX,
            Self::Asks => QUEUED_ANSWER_BYTES_MAX - MESSAGE_BYTES_MAX,
        }
    }
}

/// The peer has broken the rules of the link.
pub struct Breach;

/// A head and a message, which all receivers share.
pub type Frame = [Bytes; 2];

pub fn frame(kind: u8, message: Bytes) -> Frame {
    [[&[kind][..], &(message.len() as u32).to_le_bytes()].concat().into(), message]
}

/// What waits for room in the receiver's window.
pub struct Writer {
    class: Class,
    stream: StreamId,
    chunks: VecDeque<Bytes>,
    queued_bytes: usize,
}

impl Writer {
    /// A stream's number names its class, so they are opened in the order of [`Class::ALL`].
    pub fn open(class: Class, connection: &mut Connection) -> Result<Self, Breach> {
        let stream = connection.streams().open(Dir::Uni).ok_or(Breach)?;
        connection.send_stream(stream).set_priority(-(class as i32)).or(Err(Breach))?;
        Ok(Self { class, stream, chunks: VecDeque::new(), queued_bytes: 0 })
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// A full queue drops the frame.
    pub fn push(&mut self, frame: Frame) {
        if self.queued_bytes < self.class.queued_bytes_max()
            && self.chunks.len() < frame.len() * QUEUED_FRAMES_MAX
            && frame[1].len() <= self.class.message_bytes_max()
        {
            self.queued_bytes += HEAD_BYTES + frame[1].len();
            self.chunks.extend(frame);
        }
    }

    /// Returns how many bytes QUIC took.
    pub fn flush(&mut self, connection: &mut Connection) -> Result<usize, Breach> {
        let before = self.queued_bytes;
        while !self.chunks.is_empty() {
            match connection.send_stream(self.stream).write_chunks(self.chunks.as_mut_slices().0) {
                Ok(written) => {
                    self.chunks.drain(..written.chunks);
                    self.queued_bytes -= written.bytes;
                }
                Err(WriteError::Blocked) => break,
                Err(_) => return Err(Breach),
            }
        }
        Ok(before - self.queued_bytes)
    }
}

pub struct Reader {
    class: Class,
    /// The kind and length of the frame that is being read, once its head is whole.
    head: Option<(u8, usize)>,
    partial: Vec<u8>,
    /// By channel. The last is for all other kinds.
    quotas: [Budget; Channel::ALL.len() + 1],
    /// A peer beyond its quota is read more slowly, which pushes a flood back to its sender.
    pub paused_until: Option<Instant>,
    /// Until QUIC says that more has come.
    pub is_drained: bool,
}

impl Reader {
    pub fn new(class: Class) -> Self {
        let mut quotas = [Budget::per_second(400, 256); _];
        quotas[Channel::ALL.len()] = Budget::per_second(30, 30);
        Self {
            class,
            head: None,
            partial: Vec::new(),
            quotas,
            paused_until: None,
            is_drained: false,
        }
    }

    /// The next whole frame's kind and message.
    pub fn poll(
        &mut self,
        connection: &mut Connection,
        bytes_max: usize,
        now: Instant,
    ) -> Result<Option<(u8, Bytes)>, Breach> {
        self.paused_until.take_if(|until| *until <= now);
        if self.is_drained || self.paused_until.is_some() {
            return Ok(None);
        }
        let stream = StreamId::new(!connection.side(), Dir::Uni, self.class as u64);
        let mut stream = connection.recv_stream(stream);
        let mut chunks = stream.read(true).or(Err(Breach))?;
        let frame = self.read(&mut chunks, bytes_max);
        let _ = chunks.finalize();
        self.is_drained = matches!(frame, Ok(None));
        if let Ok(Some((kind, _))) = frame {
            let debt = self.quotas[Channel::ALL.len().min(kind.into())].charge(1, moment(now));
            self.paused_until = (!debt.is_zero()).then(|| now + debt);
        }
        frame
    }

    fn read(&mut self, from: &mut Chunks, bytes_max: usize) -> Result<Option<(u8, Bytes)>, Breach> {
        loop {
            let wanted = self.head.map_or(HEAD_BYTES, |(_, length)| length);
            while self.partial.len() < wanted {
                match from.next(wanted - self.partial.len()) {
                    Ok(Some(chunk)) => self.partial.extend_from_slice(&chunk.bytes),
                    Err(ReadError::Blocked) => return Ok(None),
                    Ok(None) | Err(ReadError::Reset(_)) => return Err(Breach),
                }
            }
            if let Some((kind, _)) = self.head.take() {
                return Ok(Some((kind, std::mem::take(&mut self.partial).into())));
            }
            let length = *self.partial.last_chunk().expect("the head is whole");
            let length = u32::from_le_bytes(length) as usize;
            if length > bytes_max {
                return Err(Breach);
            }
            self.head = Some((self.partial[0], length));
            self.partial = Vec::with_capacity(length);
        }
    }
}
