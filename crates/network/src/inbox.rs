//! Messages that have arrived. Peers take turns and each has its own bound, so a flood costs only the flooder.

use crate::{Channel, Deliver, MESSAGE_BYTES_MAX};
use bytes::Bytes;
use hollowmere_protocol::WitnessId;
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};
use tokio::sync::Notify;

const MESSAGES_PER_PEER_MAX: usize = 256;

#[derive(Clone)]
pub struct Inbox {
    channels: Arc<[(Mutex<Queue>, Notify); Channel::ALL.len()]>,
}

impl Inbox {
    pub fn new(witness_count: usize) -> Self {
        let channels = Channel::ALL.map(|channel| {
            let bytes_max = if channel.is_urgent() { 256 << 10 } else { 4 * MESSAGE_BYTES_MAX };
            let peers = vec![Waiting::default(); witness_count];
            (Mutex::new(Queue { peers, turns: VecDeque::new(), bytes_max }), Notify::new())
        });
        Self { channels: Arc::new(channels) }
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
        while queue.lock().expect("no holder panics").turns.is_empty() {
            arrived.notified().await;
        }
    }

    pub fn try_recv(&self, channel: Channel) -> Option<(WitnessId, Bytes)> {
        self.channels[channel as usize].0.lock().expect("no holder panics").pop()
    }
}

impl Deliver for Inbox {
    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        let (queue, arrived) = &self.channels[channel as usize];
        queue.lock().expect("no holder panics").push(from, message);
        arrived.notify_one();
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
        let Some(waiting) = self.peers.get_mut(usize::from(from)) else { return };
        if message.len() > self.bytes_max {
            return;
        }
        if waiting.messages.is_empty() {
            self.turns.push_back(from);
        }
        waiting.bytes += message.len();
        waiting.messages.push_back(message);
        while waiting.messages.len() > MESSAGES_PER_PEER_MAX || waiting.bytes > self.bytes_max {
            waiting.pop();
        }
    }

    fn pop(&mut self) -> Option<(WitnessId, Bytes)> {
        let from = self.turns.pop_front()?;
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
