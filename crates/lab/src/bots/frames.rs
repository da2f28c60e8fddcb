//! An open WebSocket that keeps no buffers between its messages.
//!
//! The library's would have each bot's own buffer zeroed and filled, long after it has left the processor's cache,
//! and would read a second time to learn that nothing is left. Here all of a thread's bots read into one.

use std::io::{self, Cursor, ErrorKind, Read, Write};

use bytes::Bytes;
use hollowmere_protocol::api::REPLY_BYTES_MAX;
use mio::net::TcpStream;
use tokio_tungstenite::tungstenite::protocol::frame::{
    Frame, FrameHeader,
    coding::{Data, OpCode},
};

const UNSENT_BYTES_MAX: usize = 1 << 20;
const BINARY: OpCode = OpCode::Data(Data::Binary);

pub struct Frames {
    stream: TcpStream,
    /// The beginning of a message.
    unread: Vec<u8>,
    unsent: Vec<u8>,
}

impl Frames {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, unread: Vec::new(), unsent: Vec::new() }
    }

    pub fn send(&mut self, message: Bytes) -> io::Result<()> {
        let mut frame = Frame::message(message, BINARY, true);
        frame.header_mut().mask = Some(rand::random());
        self.unsent.reserve(frame.len());
        frame.format(&mut self.unsent).map_err(io::Error::other)?;
        self.flush()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match self.stream.write(&self.unsent) {
                Ok(length) => self.unsent = self.unsent[length..].to_vec(),
                Err(error) if would_block(&error) && self.unsent.len() <= UNSENT_BYTES_MAX => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads once, through `buffer`, and hands over each whole message. Returns whether the buffer was filled.
    pub fn read(&mut self, buffer: &mut [u8], handle: impl FnMut(&[u8])) -> io::Result<bool> {
        let length = match self.stream.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if would_block(&error) => return Ok(false),
            length => length?,
        };
        if self.unread.is_empty() {
            self.unread = take_messages(&buffer[..length], handle)?.to_vec();
        } else {
            self.unread.extend_from_slice(&buffer[..length]);
            let rest = take_messages(&self.unread, handle)?;
            if rest.len() < self.unread.len() {
                self.unread = rest.to_vec();
            }
        }
        Ok(length == buffer.len())
    }
}

/// Returns the bytes that are left. A gateway sends each message in one binary frame, so any other ends the connection.
fn take_messages(mut bytes: &[u8], mut handle: impl FnMut(&[u8])) -> io::Result<&[u8]> {
    loop {
        let mut cursor = Cursor::new(bytes);
        let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(io::Error::other)?
        else {
            return Ok(bytes);
        };
        if header.opcode != BINARY || !header.is_final || length > REPLY_BYTES_MAX as u64 {
            return Err(ErrorKind::InvalidData.into());
        }
        let body = &bytes[cursor.position() as usize..];
        let Some((message, rest)) = body.split_at_checked(length as usize) else {
            return Ok(bytes);
        };
        handle(message);
        bytes = rest;
    }
}

fn would_block(error: &io::Error) -> bool {
    error.kind() == ErrorKind::WouldBlock
}
