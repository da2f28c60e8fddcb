//! A player's WebSocket, on which every byte is accounted for.
//!
//! The library reads, but only so many bytes for each message. Replies do not go through it, since
//! it would copy each into a buffer that it never shrinks: the header that it makes and the reply's
//! shared parts go straight to the kernel.

use crate::{frame::Frame, limits::PATIENCE, occupancy::Visitor};
use bytes::Bytes;
use futures::{FutureExt, SinkExt, StreamExt};
use hollowmere_protocol::{
    api::{self, Goodbye, Reply, Wait},
    encode,
};
use socket2::SockRef;
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, Join, Take},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::timeout,
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        Error, Message,
        error::ProtocolError,
        protocol::{
            Role, WebSocketConfig,
            frame::{
                FrameHeader,
                coding::{Control, Data, OpCode},
            },
        },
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

pub(crate) struct Socket {
    stream: WebSocketStream<Join<Take<OwnedReadHalf>, Writer>>,
    /// The library answers a ping by itself, and may have written only half of the pong.
    may_owe_pong: bool,
    /// A frame was begun and not finished, so nothing more can be said.
    is_torn: bool,
    is_corked: bool,
}

/// The sending half, which a stream can lend to its [`crate::seat::Seat`].
#[derive(Clone)]
pub(crate) struct Writer(Arc<OwnedWriteHalf>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Ended {
    Closed,
    /// The player stopped reading, and our patience or the kernel's ran out.
    TimedOut,
    With(Goodbye),
    InLine(Wait),
}

pub(crate) struct Received {
    /// `None` for a ping or a pong. Text counts as no bytes, which are malformed.
    pub payload: Option<Bytes>,
    pub wire_bytes: u64,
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
        let io = tokio::io::join(reader.take(WIRE_BYTES_MAX), Writer(writer.into()));
        let stream = WebSocketStream::from_partially_read(io, unread, Role::Server, Some(config));
        Self { stream: stream.await, may_owe_pong: false, is_torn: false, is_corked: false }
    }

    /// Loses nothing if dropped while it waits.
    pub async fn recv(&mut self) -> Result<Received, Ended> {
        let message = self.stream.next().await.ok_or(Ended::Closed)?;
        let reader = self.stream.get_mut().reader_mut();
        let wire_bytes = WIRE_BYTES_MAX - reader.limit();
        reader.set_limit(WIRE_BYTES_MAX);
        let payload = match message {
            Ok(Message::Binary(payload)) => Some(payload),
            Ok(Message::Text(_)) => Some(Bytes::new()),
            Ok(Message::Close(_)) => {
                let _ = self.stream.flush().now_or_never();
                return Err(Ended::Closed);
            }
            Ok(_) => {
                self.may_owe_pong = true;
                None
            }
            Err(_) if wire_bytes == WIRE_BYTES_MAX => return Err(Ended::With(Goodbye::Oversized)),
            Err(error) => return Err(error.into()),
        };
        Ok(Received { payload, wire_bytes })
    }

    /// `None` while nobody else may write.
    pub fn writer(&self) -> Option<Writer> {
        (!self.may_owe_pong).then(|| self.stream.get_ref().writer().clone())
    }

    /// Says that a frame was begun through a [`Writer`], and will not be finished.
    pub fn tear(&mut self) {
        self.is_torn = true;
    }

    /// Sends all of the frame but its first `written` bytes.
    /// A slow line may take as long as it needs, since what waits for it is counted.
    pub async fn send(
        &mut self,
        frame: &Frame,
        written: usize,
        visitor: &Visitor,
    ) -> Result<(), Ended> {
        let mut slices = frame.slices();
        let mut slices = &mut slices[..];
        IoSlice::advance_slices(&mut slices, written);
        let mut stalled = None;
        self.is_torn = true;
        if written == 0 && std::mem::take(&mut self.may_owe_pong) {
            timeout(PATIENCE, self.stream.flush()).await.map_err(|_| Ended::TimedOut)??;
        }
        let writer = self.stream.get_mut().writer_mut();
        while !slices.is_empty() {
            let written = match writer.socket().try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    stalled.get_or_insert_with(|| visitor.hold(STALLED_BYTES, &[]));
                    let written = timeout(PATIENCE, writer.write_vectored(slices)).await;
                    written.map_err(|_| Ended::TimedOut)?
                }
                written => written,
            };
            IoSlice::advance_slices(&mut slices, written.map_err(Error::Io)?);
        }
        self.is_torn = false;
        Ok(())
    }

    /// While corked, the kernel sends only full packets, or what has waited for 200 ms.
    pub fn set_corked(&mut self, is_corked: bool) {
        if std::mem::replace(&mut self.is_corked, is_corked) != is_corked {
            #[cfg(target_os = "linux")]
            let _ = SockRef::from(self.stream.get_ref().writer().socket()).set_tcp_cork(is_corked);
        }
    }

    /// Sends the goodbye, if there is one and the player reads it within `patience`.
    pub async fn close(&mut self, ended: Ended, patience: Duration) {
        let last = match ended {
            Ended::With(goodbye) => Some(Reply::Goodbye(goodbye)),
            Ended::InLine(wait) => Some(Reply::Wait(wait)),
            Ended::Closed | Ended::TimedOut => None,
        };
        if let Some(last) = last.filter(|_| !self.is_torn) {
            let _ = timeout(patience, self.say(encode(&last))).await;
        }
        // The player is not reading. A reset frees what the kernel holds for it.
        if self.is_torn {
            let socket = SockRef::from(self.stream.get_ref().writer().socket());
            let _ = socket.set_linger(Some(Duration::ZERO));
        }
    }

    async fn say(&mut self, frame: Vec<u8>) -> io::Result<()> {
        let mut bytes = header(OpCode::Data(Data::Binary), frame.len());
        bytes.extend(frame.into_iter().chain(header(OpCode::Control(Control::Close), 0)));
        self.is_torn = true;
        let _ = self.stream.flush().await;
        let io = self.stream.get_mut();
        io.write_all(&bytes).await?;
        io.shutdown().await?;
        self.is_torn = false;
        // Closing with unread bytes resets the connection, which can take the goodbye with it.
        io.reader_mut().set_limit(8 * WIRE_BYTES_MAX);
        tokio::io::copy(io, &mut tokio::io::sink()).await.map(drop)
    }
}

impl Writer {
    fn socket(&self) -> &TcpStream {
        (*self.0).as_ref()
    }

    /// One write, which never waits. Returns the bytes that the kernel took. Whoever sends the rest meets any error again.
    pub fn try_send(&self, frame: &Frame) -> usize {
        // Past the runtime, whose record of the socket's readiness would be one more miss in the processor's cache.
        let socket = SockRef::from(self.socket());
        let sent = match frame.as_one_slice() {
            Some(bytes) => socket.send(bytes),
            None => socket.send_vectored(&frame.slices()),
        };
        sent.unwrap_or(0)
    }
}

impl AsyncWrite for Writer {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.socket().poll_write_ready(context))?;
            match self.socket().try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(self.socket()).shutdown(std::net::Shutdown::Write))
    }
}

fn header(opcode: OpCode, length: usize) -> Vec<u8> {
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    let mut bytes = Vec::with_capacity(header.len(length as u64));
    header.format(length as u64, &mut bytes).expect("writing to memory cannot fail");
    bytes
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
