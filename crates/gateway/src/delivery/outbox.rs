//! The one writer of a connection. Every byte that a player is sent passes through its outbox, in order.

use crate::{Ended, Frame};
use std::ops::Range;

/// The sending end of a connection: a socket, or the simulator's.
pub trait Wire: Send {
    /// Takes as much of these bytes of the frame as it can without waiting, and returns how many.
    fn write(&mut self, frame: &Frame, bytes: Range<usize>) -> Result<usize, Ended>;

    /// Whether packets have lately been lost on the way. Asked after each update with receipts.
    fn is_lossy(&mut self) -> bool {
        false
    }

    /// Reads the memory that a write will need, and does nothing else.
    fn warm(&self) {}
}

/// A player is not listened to while so many bytes of replies wait behind an update.
const REPLY_BYTES_MAX: usize = 4 << 10;

pub(super) struct Outbox {
    /// An error once the connection has ended.
    wire: Result<Box<dyn Wire>, Ended>,
    unsent: Option<Box<Unsent>>,
}

struct Unsent {
    frame: Frame,
    written: usize,
    /// The frame's length before any replies were added.
    first_length: usize,
    /// The wire took less than it was given, so the player is not reading fast enough.
    is_blocked: bool,
}

impl Outbox {
    pub fn new(wire: Box<dyn Wire>) -> Self {
        Self { wire: Ok(wire), unsent: None }
    }

    pub fn is_empty(&self) -> bool {
        self.unsent.is_none()
    }

    pub fn warm(&self) {
        self.wire.iter().for_each(|wire| wire.warm());
    }

    pub fn is_blocked(&self) -> bool {
        self.unsent.as_ref().is_some_and(|unsent| unsent.is_blocked)
    }

    pub fn is_stuffed(&self) -> bool {
        self.unsent.as_ref().is_some_and(|it| it.frame.len() > it.first_length + REPLY_BYTES_MAX)
    }

    pub fn ended(&self) -> Option<Ended> {
        self.wire.as_ref().err().copied()
    }

    /// The first reason counts. Nothing is written from now on.
    pub fn end(&mut self, ended: Ended) {
        if self.wire.is_ok() {
            self.wire = Err(ended);
        }
    }

    /// Takes the frame, and writes at most `limit` bytes of it unless something is ahead. Returns how many it wrote.
    pub fn send(&mut self, frame: &mut Frame, limit: usize) -> usize {
        let mut written = 0;
        if let Some(unsent) = &mut self.unsent {
            unsent.frame.append(frame);
        } else if self.wire.is_ok() && !frame.is_empty() {
            let is_blocked;
            (written, is_blocked) = write(&mut self.wire, frame, 0, limit);
            if written < frame.len() {
                let (frame, first_length) = (frame.clone(), frame.len());
                self.unsent = Some(Unsent { frame, written, first_length, is_blocked }.into());
            }
        }
        frame.clear();
        written
    }

    /// Writes at most `limit` more bytes of what is unsent. Returns how many.
    pub fn flush(&mut self, limit: usize) -> usize {
        let Some(unsent) = &mut self.unsent else { return 0 };
        let written;
        (written, unsent.is_blocked) = write(&mut self.wire, &unsent.frame, unsent.written, limit);
        unsent.written += written;
        self.unsent.take_if(|unsent| unsent.written == unsent.frame.len());
        written
    }

    /// Follows what was just written with a [filler](Frame::filler), if that can help. Returns the bytes that it wrote.
    pub fn send_filler(&mut self, is_lean: bool) -> usize {
        let helps = self.is_empty() && self.wire.as_mut().is_ok_and(|wire| wire.is_lossy());
        if helps { self.send(&mut Frame::filler(is_lean), usize::MAX) } else { 0 }
    }

    /// The wire has room again.
    pub fn unblock(&mut self) {
        self.unsent.iter_mut().for_each(|unsent| unsent.is_blocked = false);
    }
}

/// Returns the bytes that were taken, and whether more were offered.
fn write(
    wire: &mut Result<Box<dyn Wire>, Ended>,
    frame: &Frame,
    from: usize,
    limit: usize,
) -> (usize, bool) {
    let (Ok(open), bytes) = (wire.as_mut(), from..frame.len().min(from + limit)) else {
        return (0, true);
    };
    let written = open.write(frame, bytes.clone()).unwrap_or_else(|ended| {
        *wire = Err(ended);
        0
    });
    (written, written < bytes.len())
}
