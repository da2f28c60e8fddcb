//! Messages that have arrived. Peers take turns and each has its own bound, so a flood costs only the flooder.

use crate::{Channel, Deliver, MESSAGE_BYTES_MAX, URGENT_BYTES_MAX, envelope};
use bytes::Bytes;
use hollowmere_protocol::{Epoch, FoundingRecord, WitnessId};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use tokio::sync::Notify;

const MESSAGES_PER_PEER_MAX: usize = 256;

#[derive(Clone)]
pub struct Inbox {
    channels: Arc<[(Mutex<Queue>, Notify); Channel::ALL.len()]>,
    witness_count: usize,
    /// `None` until it is told to [sort](Self::sort).
    epochs: Arc<Mutex<Option<OpenEpochs>>>,
    is_chain_loaded: Arc<Mutex<bool>>,
    may_have_twin: Arc<Mutex<bool>>,
}

/// Each with its own inbox. The founders' messages have no envelope, and need none.
type OpenEpochs = BTreeMap<Epoch, Option<Inbox>>;

impl Inbox {
    pub fn new(witness_count: usize) -> Self {
        let channels = Channel::ALL.map(|channel| {
            let bytes_max =
                if channel.is_urgent() { URGENT_BYTES_MAX } else { 4 * MESSAGE_BYTES_MAX };
            let peers = vec![Waiting::default(); witness_count];
            (Mutex::new(Queue { peers, turns: VecDeque::new(), bytes_max }), Notify::new())
        });
        let (epochs, is_chain_loaded, may_have_twin) = Default::default();
        Self { channels: Arc::new(channels), witness_count, epochs, is_chain_loaded, may_have_twin }
    }

    /// Whether an empty message has ever come, which is how the links tell of a twin.
    pub fn may_have_twin(&self) -> bool {
        *self.may_have_twin.lock()
    }

    /// See [`Deliver::is_chain_loaded`].
    pub fn handle_chain_loaded(&self) {
        *self.is_chain_loaded.lock() = true;
    }

    /// From now on the messages of these epochs wait in [`Self::of_epoch`], out of their envelopes,
    /// and those of any other are dropped. Only [`Channel::Asks`] stays here as it came.
    pub fn sort(&self, epochs: impl IntoIterator<Item = Epoch>) {
        let mut open = self.epochs.lock();
        let mut before = open.take().unwrap_or_default();
        let new = |epoch| (epoch > Epoch(0)).then(|| Self::new(self.witness_count));
        let inbox = |epoch| (epoch, before.remove(&epoch).unwrap_or_else(|| new(epoch)));
        *open = Some(epochs.into_iter().map(inbox).collect());
    }

    pub fn of_epoch(&self, epoch: Epoch) -> Self {
        let open = self.epochs.lock();
        let inbox = open.as_ref().and_then(|open| open.get(&epoch)).expect("the epoch is sorted");
        inbox.as_ref().unwrap_or(self).clone()
    }

    fn push(&self, from: WitnessId, channel: Channel, message: Bytes) {
        let (queue, arrived) = &self.channels[channel as usize];
        queue.lock().push(from, message);
        arrived.notify_one();
    }

    /// Loses nothing if dropped while it waits. A channel has one reader at a time.
    pub async fn recv(&self, channel: Channel) -> (WitnessId, Bytes) {
        loop {
            if let Some(message) = self.try_recv(channel) {
                return message;
            }
            self.channels[channel as usize].1.notified().await;
        }
    }

    /// Waits until [`Self::try_recv`] has something.
    pub async fn ready(&self, channel: Channel) {
        let (queue, arrived) = &self.channels[channel as usize];
        while queue.lock().turns.is_empty() {
            arrived.notified().await;
        }
    }

    pub fn try_recv(&self, channel: Channel) -> Option<(WitnessId, Bytes)> {
        self.try_recv_up_to(channel, usize::MAX)
    }

    /// Passes over the peers whose next message is longer. They keep their places in line.
    pub fn try_recv_up_to(&self, channel: Channel, bytes_max: usize) -> Option<(WitnessId, Bytes)> {
        self.channels[channel as usize].0.lock().pop(bytes_max)
    }
}

impl Deliver for Inbox {
    fn is_chain_loaded(&self) -> bool {
        *self.is_chain_loaded.lock()
    }

    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        let open = self.epochs.lock();
        let Some(open) = open.as_ref().filter(|_| channel != Channel::Asks) else {
            return self.push(from, channel, message);
        };
        // A twin matters to every epoch.
        let is_for_all = message.is_empty();
        if is_for_all {
            *self.may_have_twin.lock() = true;
        }
        let (epoch, message) = envelope::open(message);
        for (_, inbox) in open.iter().filter(|(open, _)| is_for_all || **open == epoch) {
            inbox.as_ref().unwrap_or(self).push(from, channel, message.clone());
        }
    }
}

struct Queue {
    peers: Vec<Waiting>,
    /// The peers that have messages waiting.
    turns: VecDeque<WitnessId>,
    bytes_max: usize,
}

#[derive(Clone, Default)]
struct Waiting {
    messages: VecDeque<Bytes>,
    bytes: usize,
}

impl Waiting {
    fn pop(&mut self) -> Option<Bytes> {
        self.messages.pop_front().inspect(|message| self.bytes -= message.len())
    }
}

impl Queue {
    /// When a peer's share is full its oldest message goes, since the newest says the most.
    fn push(&mut self, from: WitnessId, message: Bytes) {
        let seat = usize::from(from);
        if seat >= FoundingRecord::WITNESSES_MAX || message.len() > self.bytes_max {
            return;
        }
        // A later committee may be larger.
        self.peers.resize_with(self.peers.len().max(seat + 1), Waiting::default);
        let waiting = &mut self.peers[seat];
        if waiting.messages.is_empty() {
            self.turns.push_back(from);
        }
        waiting.bytes += message.len();
        waiting.messages.push_back(message);
        while waiting.messages.len() > MESSAGES_PER_PEER_MAX || waiting.bytes > self.bytes_max {
            waiting.pop();
        }
    }

    fn pop(&mut self, bytes_max: usize) -> Option<(WitnessId, Bytes)> {
        let fits = |&peer: &WitnessId| self.peers[usize::from(peer)].messages[0].len() <= bytes_max;
        let from = self.turns.remove(self.turns.iter().position(fits)?)?;
        let waiting = &mut self.peers[usize::from(from)];
        let message = waiting.pop().expect("a peer has a turn only with a message");
        if !waiting.messages.is_empty() {
            self.turns.push_back(from);
        }
        Some((from, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_reaches_only_its_own_epoch_and_word_of_a_twin_reaches_all() {
        let inbox = Inbox::new(4);
        inbox.sort([Epoch(0), Epoch(1)]);
        for epoch in 0..3 {
            inbox.deliver(1, Channel::Cuts, envelope::wrap(Epoch(epoch), vec![epoch as u8].into()));
        }
        inbox.deliver(1, Channel::Cuts, Bytes::new());
        for epoch in 0..2 {
            let own = inbox.of_epoch(Epoch(epoch));
            let messages = std::iter::from_fn(|| own.try_recv(Channel::Cuts)).map(|it| it.1);
            assert_eq!(Vec::from_iter(messages), [vec![epoch as u8], vec![]]);
        }
    }

    /// A batch begins with its owner's signature, and is passed on as it came.
    #[test]
    fn a_message_that_looks_like_an_envelope_reaches_its_own_epoch_as_it_was() {
        let (inbox, message) = (Inbox::new(4), Bytes::from(vec![0xff; 64]));
        inbox.sort([Epoch(0), Epoch(1)]);
        for epoch in [Epoch(0), Epoch(1)] {
            inbox.deliver(1, Channel::Batches, envelope::wrap(epoch, message.clone()));
            let arrived = inbox.of_epoch(epoch).try_recv(Channel::Batches);
            assert_eq!(arrived, Some((1, message.clone())));
        }
    }

    #[test]
    fn a_flood_neither_grows_nor_delays_another_peer() {
        let inbox = Inbox::new(4);
        (0..10_000).for_each(|_| inbox.deliver(1, Channel::Votes, Bytes::from("junk")));
        inbox.deliver(2, Channel::Votes, Bytes::from("vote"));
        let senders: Vec<_> =
            std::iter::from_fn(|| inbox.try_recv(Channel::Votes)).map(|m| m.0).collect();
        assert_eq!(senders[..2], [1, 2]);
        assert_eq!(senders.len(), MESSAGES_PER_PEER_MAX + 1);
    }
}
