//! Keeps the newest reports that pass between a witness and its links, to be read later.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use hollowmere_network::{Backlog, Channel, Deliver, Outbox, To, envelope};
use hollowmere_protocol::{Attestation, Epoch, WitnessId, decode};
use hollowmere_witness::message::Message;
use parking_lot::Mutex;

/// An honest witness sends two reports in a tick, and fewer than 50 probes and answers.
const KEPT_MAX: usize = 64;
/// Only a report on a backlog of ticks is longer, and those ticks are not judged.
const MESSAGE_BYTES_MAX: usize = 8 << 10;

/// A peer's seat in the message's epoch, or `None` for this witness.
pub type Sender = Option<WitnessId>;

#[derive(Default)]
pub struct Tap(Mutex<BTreeMap<Sender, VecDeque<(Instant, Bytes)>>>);

/// An inbox or an outbox with a [`Tap`] on it.
pub struct Tapped<T>(pub Arc<Tap>, pub T);

impl Tap {
    fn keep(&self, sender: Sender, channel: Channel, message: &Bytes) {
        if channel == Channel::Attestations && message.len() <= MESSAGE_BYTES_MAX {
            let mut all = self.0.lock();
            let kept = all.entry(sender).or_default();
            kept.truncate(KEPT_MAX - 1);
            kept.push_front((Instant::now(), message.clone()));
        }
    }

    /// The attestations since the last call, unchecked, each sender's oldest first.
    pub(super) fn take(&self, mut each: impl FnMut(Sender, Epoch, Attestation, Instant)) {
        let all = std::mem::take(&mut *self.0.lock());
        for (sender, kept) in all {
            for (at, message) in kept.into_iter().rev() {
                let (epoch, message) = envelope::open(message);
                if let Ok(Message::Report(report)) = decode(&message) {
                    report.attestations.into_iter().for_each(|it| each(sender, epoch, it, at));
                }
            }
        }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the inbox's own answer")]
impl Deliver for Tapped<Arc<dyn Deliver>> {
    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        self.0.keep(Some(from), channel, &message);
        self.1.deliver(from, channel, message);
    }

    fn is_chain_loaded(&self) -> bool {
        self.1.is_chain_loaded()
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the outbox's own answer")]
impl<T: Outbox> Outbox for Tapped<Arc<T>> {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        if to == To::All {
            self.0.keep(None, channel, &message);
        }
        self.1.send(to, channel, message);
    }

    fn backlogs(&self, epoch: Epoch) -> Vec<(WitnessId, Backlog)> {
        self.1.backlogs(epoch)
    }

    fn favor(&self, peer: WitnessId) {
        self.1.favor(peer);
    }
}
