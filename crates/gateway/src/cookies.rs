//! Empties the `Cookie` headers of a connection before the HTTP library reads them.
//!
//! No route reads cookies. But any host can set them for its whole domain, and enough of them would make the library
//! refuse every request of that browser (`journal/bugs/N71-cookies-under-one-domain.md`).

use crate::{Gateway, occupancy::Visitor};
use futures::future::BoxFuture;
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// In one request. Chromium has sent 721 kB.
const COOKIE_BYTES_MAX: usize = 1 << 20;
/// The headers after which other bytes than a request may follow.
const LAST_HEADS: [&[u8]; 3] = [b"content-length:", b"transfer-encoding:", b"upgrade:"];

/// Stops for good after the first request that may have a body. So it never has to agree with the library
/// on where a body ends.
#[derive(Default)]
struct Sieve {
    /// The start of the present line, in lower case.
    line: [u8; 18],
    line_length: usize,
    dropped_bytes: usize,
    is_last_head: bool,
    has_stopped: bool,
}

impl Sieve {
    /// Moves the bytes that stay to the front, and returns their number.
    fn sift(&mut self, bytes: &mut [u8]) -> usize {
        let mut kept = 0;
        for at in 0..bytes.len() {
            if self.has_stopped {
                bytes.copy_within(at.., kept);
                return kept + bytes.len() - at;
            }
            bytes[kept] = bytes[at];
            kept += usize::from(self.keeps(bytes[at]));
        }
        kept
    }

    fn keeps(&mut self, byte: u8) -> bool {
        let line = &self.line[..self.line_length];
        if byte == b'\n' {
            self.is_last_head |= LAST_HEADS.iter().any(|name| line.starts_with(name));
            if matches!(line, b"" | b"\r") {
                (self.has_stopped, self.dropped_bytes) = (self.is_last_head, 0);
            }
            self.line_length = 0;
        } else if line == b"cookie:" && byte != b'\r' {
            self.dropped_bytes += 1;
            self.has_stopped = self.dropped_bytes == COOKIE_BYTES_MAX;
            return false;
        } else if let Some(place) = self.line.get_mut(self.line_length) {
            (*place, self.line_length) = (byte.to_ascii_lowercase(), self.line_length + 1);
        }
        true
    }
}

pub(crate) struct WithoutCookies {
    pub socket: TcpStream,
    sieve: Sieve,
    payer: (Arc<Gateway>, Visitor),
    unpaid_bytes: usize,
    /// Dropped bytes cost what a body's do, and nothing more is read until they are paid for.
    paying: Option<BoxFuture<'static, ()>>,
}

impl WithoutCookies {
    pub fn new(socket: TcpStream, payer: (Arc<Gateway>, Visitor)) -> Self {
        Self { socket, sieve: Sieve::default(), payer, unpaid_bytes: 0, paying: None }
    }
}

impl AsyncRead for WithoutCookies {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (this, start) = (self.get_mut(), buffer.filled().len());
        loop {
            if let Some(paying) = &mut this.paying {
                ready!(paying.as_mut().poll(context));
                this.paying = None;
            }
            ready!(Pin::new(&mut this.socket).poll_read(context, buffer))?;
            let read = &mut buffer.filled_mut()[start..];
            let (length, kept) = (read.len(), this.sieve.sift(read));
            buffer.set_filled(start + kept);
            this.unpaid_bytes += length - kept;
            if this.unpaid_bytes >= 1 << 10 {
                let (gateway, visitor) = this.payer.clone();
                let cost = (std::mem::take(&mut this.unpaid_bytes) >> 10) as u64;
                let pay = async move { gateway.messages.pay(&visitor, cost).await };
                this.paying = Some(Box::pin(pay));
            }
            // No bytes would mean the end of the connection.
            if kept > 0 || length == 0 {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl AsyncWrite for WithoutCookies {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sifted(text: &str, piece_bytes: usize) -> String {
        let (mut sieve, mut bytes, mut kept) = (Sieve::default(), Vec::from(text), Vec::new());
        for piece in bytes.chunks_mut(piece_bytes) {
            let length = sieve.sift(piece);
            kept.extend_from_slice(&piece[..length]);
        }
        String::from_utf8(kept).unwrap()
    }

    #[test]
    fn cookies_are_emptied_until_a_body_may_follow_however_the_bytes_arrive() {
        let get = |value| format!("GET / HTTP/1.1\r\nCookie:{value}\r\nx-cookie: b\r\n\r\n");
        for last in ["Content-Length: 9", "transfer-encoding: chunked", "UPGRADE: websocket"] {
            let post = |value| format!("POST / HTTP/1.1\n{last}\ncookie:{value}\n\ncookie: a\n");
            let text = |value| [get(value), get(value), post(value), get(" a=1")].concat();
            for piece_bytes in [1, 2, 7, 1000] {
                assert_eq!(sifted(&text(" a=1; b=2"), piece_bytes), text(""));
            }
        }
        let endless = "x".repeat(COOKIE_BYTES_MAX + 5);
        assert_eq!(sifted(&get(&endless), 4096), get("xxxxx"));
    }
}
