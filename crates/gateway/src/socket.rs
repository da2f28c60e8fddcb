//! A player's WebSocket, on which every byte is accounted for.
//!
//! The library reads, but only so many bytes for each message. It never writes to the socket, since it would copy each
//! reply into a buffer that it never shrinks. Even its pongs go through the stream's outbox, and so to the [`Wire`].

use crate::{
    Ended, Frame, Message, Wire,
    limits::PATIENCE,
    losses::{Losses, count_resent},
    occupancy::{Held, Visitor},
};
use bytes::Bytes;
use futures::{FutureExt, SinkExt, StreamExt, future::BoxFuture};
use hollowmere_protocol::api::{self, Goodbye};
use socket2::SockRef;
use std::{
    io::{self, IoSlice},
    net::Shutdown,
    ops::Range,
    os::fd::AsRawFd,
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, Join, Take},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::timeout,
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        self, Error,
        error::ProtocolError,
        protocol::{Role, WebSocketConfig},
    },
};

/// Beyond the protocol's limit, so that a frame which is merely too long gets a refusal, not a goodbye.
pub(crate) const MESSAGE_BYTES_MAX: usize = 8 << 10;
/// With the headers of its fragments, of which there could otherwise be any number, all empty.
const WIRE_BYTES_MAX: u64 = MESSAGE_BYTES_MAX as u64 + 1024;
/// The kernel takes no more from us while it has this much that it could not send yet.
pub(crate) const UNSENT_BYTES_MAX: u32 = 32 << 10;
/// What the kernel holds for a socket that takes no more: that, and the packet that it was filling.
const STALLED_BYTES: u64 = UNSENT_BYTES_MAX as u64 + (64 << 10);

/// A WebSocket frame that closes the connection, and gives no reason.
const CLOSE: [u8; 2] = [0x88, 0];

pub(crate) struct Socket {
    /// What the library wants to write is collected in memory.
    stream: WebSocketStream<Join<Take<OwnedReadHalf>, Vec<u8>>>,
    writer: Arc<OwnedWriteHalf>,
    /// Of the last message, with the headers of its fragments.
    pub last_wire_bytes: u64,
}

struct SocketWire {
    writer: Arc<OwnedWriteHalf>,
    visitor: Visitor,
    /// The memory of a frame that the kernel did not take, and the kernel's own.
    stalled: Option<Box<[Held; 2]>>,
    losses: Losses,
}

impl Socket {
    /// `unread` came in behind the HTTP request.
    pub async fn new(socket: TcpStream, unread: Vec<u8>) -> Self {
        // Left alone, the kernel lets these grow to megabytes. It doubles both figures, which is
        // enough for 200 actions a second, and for 1 MB a second over a round trip of 200 ms.
        let _ = SockRef::from(&socket).set_recv_buffer_size(16 << 10);
        let _ = SockRef::from(&socket).set_send_buffer_size(128 << 10);
        // The library's buffer is 128 KiB by default, and it zeroes that before every read.
        let config = WebSocketConfig::default()
            .read_buffer_size(api::REQUEST_BYTES_MAX)
            .write_buffer_size(0)
            .max_write_buffer_size(api::REQUEST_BYTES_MAX)
            .max_frame_size(Some(MESSAGE_BYTES_MAX))
            .max_message_size(Some(MESSAGE_BYTES_MAX));
        let (reader, writer) = socket.into_split();
        let io = tokio::io::join(reader.take(WIRE_BYTES_MAX), Vec::new());
        let stream = WebSocketStream::from_partially_read(io, unread, Role::Server, Some(config));
        Self { stream: stream.await, writer: writer.into(), last_wire_bytes: 0 }
    }

    pub fn wire(&self, visitor: Visitor) -> Box<dyn Wire> {
        let (writer, losses) = (self.writer.clone(), Losses::default());
        Box::new(SocketWire { writer, visitor, stalled: None, losses })
    }

    /// Loses nothing if dropped while it waits. Text counts as no bytes, which are malformed.
    pub async fn receive(&mut self) -> Result<Message, Ended> {
        let message = self.stream.next().await.ok_or(Ended::Closed)?;
        let reader = self.stream.get_mut().reader_mut();
        self.last_wire_bytes = WIRE_BYTES_MAX - reader.limit();
        reader.set_limit(WIRE_BYTES_MAX);
        match message {
            Ok(tungstenite::Message::Binary(payload)) => Ok(Message::Request(payload)),
            Ok(tungstenite::Message::Text(_)) => Ok(Message::Request(Bytes::new())),
            Ok(tungstenite::Message::Close(_)) => Err(Ended::Closed),
            Ok(_) => Ok(Message::Control(self.take_answer())),
            Err(_) if self.last_wire_bytes == WIRE_BYTES_MAX => {
                Err(Ended::With(Goodbye::Oversized))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// What the library has to say to the last ping or close.
    fn take_answer(&mut self) -> Vec<u8> {
        let _ = self.stream.flush().now_or_never();
        std::mem::take(self.stream.get_mut().writer_mut())
    }

    /// A slow line may take as long as it needs for a frame, since what waits for it is counted.
    pub fn writable(&self) -> BoxFuture<'static, Result<(), Ended>> {
        let writer = self.writer.clone();
        Box::pin(async move {
            let ready = timeout(PATIENCE, writer.writable()).await.map_err(|_| Ended::TimedOut)?;
            Ok(ready.map_err(Error::Io)?)
        })
    }

    /// Once the wire is no longer used. Sends the last reply, if there is one and the wire is between two others, and
    /// gives the player `patience` to read it.
    pub async fn close(&mut self, ended: Ended, is_whole: bool, patience: Duration) {
        let (last, writer) = (ended.last_reply(), self.writer.clone());
        let mut frame = last.as_ref().map(Frame::new).unwrap_or_default();
        frame.append(&mut Frame::raw(if last.is_some() {
            CLOSE.into()
        } else {
            self.take_answer()
        }));
        let socket = SockRef::from((*writer).as_ref());
        let is_said = || send((*writer).as_ref(), &frame, 0..frame.len()).ok() == Some(frame.len());
        if !(is_whole && (frame.is_empty() || is_said())) {
            // The player is not reading. A reset frees what the kernel holds for it.
            let _ = socket.set_linger(Some(Duration::ZERO));
        } else if last.is_some() && socket.shutdown(Shutdown::Write).is_ok() {
            // Closing with unread bytes resets the connection, which can take the goodbye with it.
            let reader = self.stream.get_mut().reader_mut();
            reader.set_limit(8 * WIRE_BYTES_MAX);
            let _ = timeout(patience, tokio::io::copy(reader, &mut tokio::io::sink())).await;
        }
    }
}

impl Wire for SocketWire {
    fn write(&mut self, frame: &Frame, bytes: Range<usize>) -> Result<usize, Ended> {
        let written = send((*self.writer).as_ref(), frame, bytes.clone()).map_err(Error::Io)?;
        if written < bytes.len() {
            let hold = || [frame.hold(&self.visitor), self.visitor.hold(STALLED_BYTES, &[])].into();
            self.stalled.get_or_insert_with(hold);
        } else if bytes.end == frame.len() {
            self.stalled = None;
        }
        Ok(written)
    }

    fn is_lossy(&mut self) -> bool {
        self.losses.is_lossy(|| count_resent((*self.writer).as_ref()))
    }

    fn warm(&self) {
        std::hint::black_box((*self.writer).as_ref().as_raw_fd());
    }
}

/// Never waits. Returns the bytes that the kernel took.
fn send(socket: &TcpStream, frame: &Frame, bytes: Range<usize>) -> io::Result<usize> {
    // Past the runtime, whose record of the socket's readiness would be one more miss in the processor's cache.
    let mut result = match frame.as_one_slice(bytes.clone()) {
        Some(slice) => SockRef::from(socket).send(slice),
        None => SockRef::from(socket).send_vectored(&frame.slices(bytes.clone())),
    };
    let (mut written, mut is_known_to_the_runtime) = (0, false);
    loop {
        match result {
            Ok(more) => written += more,
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            Err(_) if is_known_to_the_runtime => return Ok(written),
            Err(_) => {}
        }
        if written == bytes.len() {
            return Ok(written);
        }
        // The runtime must see for itself that the socket is full, or it would not wait for room.
        let rest: Vec<IoSlice> = frame.slices(bytes.start + written..bytes.end);
        (result, is_known_to_the_runtime) = (socket.try_write_vectored(&rest), true);
    }
}

impl From<Error> for Ended {
    fn from(error: Error) -> Self {
        match error {
            Error::Capacity(_) => Self::With(Goodbye::Oversized),
            Error::Io(error) if error.kind() == io::ErrorKind::TimedOut => Self::TimedOut,
            Error::Protocol(ProtocolError::ResetWithoutClosingHandshake) => Self::Closed,
            Error::Protocol(_) | Error::Utf8(_) => Self::With(Goodbye::Malformed),
            _ => Self::Closed,
        }
    }
}
