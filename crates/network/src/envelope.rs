//! Which epoch a message between witnesses belongs to. A seat means a key only within one epoch.
//!
//! A message of a later epoch begins with a mark and the epoch's number. One of the founders' epoch
//! has no such prefix, unless it begins with the mark itself, as a batch with a chosen signature can.

use crate::{Backlog, Channel, Outbox, To};
use bytes::Bytes;
use hollowmere_protocol::{Epoch, WitnessId};
use std::sync::Arc;

const MARK: [u8; 8] = [0xff; 8];
pub const BYTES_MAX: usize = MARK.len() + size_of::<Epoch>();

pub fn wrap(epoch: Epoch, message: Bytes) -> Bytes {
    if epoch == Epoch(0) && !message.starts_with(&MARK) {
        return message;
    }
    [&MARK[..], &epoch.0.to_le_bytes(), &message].concat().into()
}

pub fn open(message: Bytes) -> (Epoch, Bytes) {
    match number(&message) {
        Some(number) => (Epoch(number), message.slice(BYTES_MAX..)),
        None => (Epoch(0), message),
    }
}

pub fn epoch_of(message: &[u8]) -> Epoch {
    Epoch(number(message).unwrap_or(0))
}

fn number(message: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*message.strip_prefix(&MARK)?.first_chunk()?))
}

/// Sends all that it is given to the witnesses of one epoch.
pub struct InEpoch(pub Epoch, pub Arc<dyn Outbox>);

impl Outbox for InEpoch {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        self.1.send(to, channel, wrap(self.0, message));
    }

    fn backlogs(&self, epoch: Epoch) -> Vec<(WitnessId, Backlog)> {
        self.1.backlogs(epoch)
    }

    fn favor(&self, peer: WitnessId) {
        self.1.favor(peer);
    }
}
