//! Wrappers for both ends of a witness's links.
//!
//! What only the sender knows (a partition, its own slowness, its cap) happens in [`FaultyOutbox`].
//! The distance is added in [`Arrivals`], on top of whatever the real socket took, so that a message
//! in flight outlives its sender and a broadcast stays one call. Each stream keeps its order.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Clock, Spawner};
use hollowmere_host::time::instant;
use hollowmere_network::{Backlog, Channel, Deliver, Outbox, To, Uplink, envelope, links::Class};
use hollowmere_protocol::{Epoch, WitnessId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    Faults,
    cards::Way,
    marks::Marks,
    wire::{Cap, Distance},
};
use crate::workload::Network;

/// Beyond this a link drops what it is given, as a full send queue does.
const LINK_BYTES_MAX: usize = 64 << 20;
/// No timer is finer. The cap still counts such a message, and its receiver waits it out.
const NEGLIGIBLE: Duration = Duration::from_millis(1);

/// Messages that wait for their time.
struct Line {
    waiting: BTreeMap<(SystemTime, u64), (WitnessId, Channel, Bytes)>,
    pushed_count: u64,
    /// By [`Self::stream`].
    links: Vec<Link>,
    streams_per_peer: usize,
    /// Told when a message takes the first place, which with a steady delay is rare.
    new_first: Arc<Notify>,
}

#[derive(Clone)]
struct Link {
    last_due: SystemTime,
    count: usize,
    bytes: usize,
}

impl Line {
    fn new(network: &Network, peer_count: usize) -> Self {
        // Without loss, one stream differs only under a cap, and there it is the harsher.
        let has_streams = network.loss_percent > 0.0 && !network.plain_links;
        let streams_per_peer = if has_streams { Class::ALL.len() } else { 1 };
        let link = Link { last_due: SystemTime::UNIX_EPOCH, count: 0, bytes: 0 };
        let links = vec![link; peer_count * streams_per_peer];
        Self {
            waiting: BTreeMap::new(),
            pushed_count: 0,
            links,
            streams_per_peer,
            new_first: Arc::default(),
        }
    }

    fn stream(&self, peer: WitnessId, channel: Channel) -> usize {
        usize::from(peer) * self.streams_per_peer
            + Class::of(channel) as usize % self.streams_per_peer
    }

    fn is_full(&self, stream: usize) -> bool {
        self.links.get(stream).is_none_or(|link| link.bytes > LINK_BYTES_MAX)
    }

    fn push(&mut self, due: SystemTime, peer: WitnessId, channel: Channel, message: Bytes) {
        let stream = self.stream(peer, channel);
        let link = &mut self.links[stream];
        link.last_due = link.last_due.max(due);
        link.count += 1;
        link.bytes += message.len();
        let due = link.last_due;
        if self.next_due().is_none_or(|first| due < first) {
            self.new_first.notify_one();
        }
        self.pushed_count += 1;
        self.waiting.insert((due, self.pushed_count), (peer, channel, message));
    }

    fn next_due(&self) -> Option<SystemTime> {
        self.waiting.first_key_value().map(|((due, _), _)| *due)
    }

    fn pop(&mut self, now: SystemTime) -> Option<(WitnessId, Channel, Bytes)> {
        let first = self.waiting.first_entry().filter(|first| first.key().0 <= now)?.remove();
        let stream = self.stream(first.0, first.1);
        let link = &mut self.links[stream];
        link.count -= 1;
        link.bytes -= first.2.len();
        Some(first)
    }
}

/// Hands on each message of the line when it is due.
fn release<C: Clock + Spawner, T: Send + 'static>(
    context: &C,
    shared: Arc<Mutex<(Line, T)>>,
    hand_on: impl Fn(WitnessId, Channel, Bytes) + Send + 'static,
) {
    let new_first = shared.lock().0.new_first.clone();
    context.child("links").spawn(move |context| async move {
        loop {
            let next_due = {
                let (now, line) = (context.current(), &mut shared.lock().0);
                while let Some((peer, channel, message)) = line.pop(now) {
                    hand_on(peer, channel, message);
                }
                line.next_due()
            };
            match next_due {
                Some(due) => select! {
                    () = context.sleep_until(due) => {},
                    () = new_first.notified() => {},
                },
                None => new_first.notified().await,
            }
        }
    });
}

pub struct FaultyOutbox<C> {
    clock: C,
    inner: Arc<dyn Outbox>,
    faults: Faults,
    shared: Arc<Mutex<(Line, Cap)>>,
    marks: Option<Mutex<Marks>>,
}

impl<C: Clock + Spawner> FaultyOutbox<C> {
    /// `context` must tell the true time.
    pub fn new(context: C, inner: Arc<dyn Outbox>, network: &Network, faults: Faults) -> Self {
        let count = faults.witness_count();
        let line = Line::new(network, count);
        let cap = Cap::new(network, faults.witness().into(), Way::Out, line.links.len());
        let shared = Arc::new(Mutex::new((line, cap)));
        let outbox = inner.clone();
        release(&context, shared.clone(), move |peer, channel, message| {
            outbox.send(To::One(peer), channel, message);
        });
        Self { clock: context, inner, faults, shared, marks: None }
    }

    /// Measures the modelled link for the gateway that shares it.
    pub fn telling(self, uplink: Option<Uplink>, network: &Network) -> Self {
        let round_trip = Duration::from_secs_f64(network.round_trip_ms / 1e3);
        Self { marks: uplink.map(|uplink| Marks::new(uplink, round_trip).into()), ..self }
    }
}

impl<C: Clock> Outbox for FaultyOutbox<C> {
    fn backlogs(&self, epoch: Epoch) -> Vec<(WitnessId, Backlog)> {
        let (now, own) = (self.clock.current(), usize::from(self.faults.witness()));
        let peers = (0..).zip(self.faults.seatings().of(epoch)).filter(|(_, it)| **it != own);
        let (line, cap) = &*self.shared.lock();
        if let Some(marks) = &self.marks {
            marks.lock().handle_sent(0, false, cap.shared_queue(now), instant(&self.clock));
        }
        let peer_count = peers.clone().count();
        let capped =
            |peer| Some((peer, cap.backlog(now, line.stream(peer, Channel::Batches), peer_count)?));
        let backlogs: Option<_> = peers.map(|(peer, _)| capped(peer)).collect();
        backlogs.unwrap_or_else(|| self.inner.backlogs(epoch))
    }

    fn favor(&self, peer: WitnessId) {
        self.inner.favor(peer);
    }

    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let seated = (0..).zip(self.faults.seatings().of(envelope::epoch_of(&message)));
        let peers = Vec::from_iter(seated.filter(|&(seat, &witness)| match to {
            To::All => witness != usize::from(self.faults.witness()),
            To::One(peer) => seat == peer,
        }));
        let (now, conditions) = (self.clock.current(), self.faults.conditions());
        let (line, cap) = &mut *self.shared.lock();
        let mut at_once = Vec::with_capacity(peers.len());
        let queue_before = cap.shared_queue(now);
        for &(peer, witness) in &peers {
            let stream = line.stream(peer, channel);
            if conditions.cut_off_from.contains(witness) || line.is_full(stream) {
                continue;
            }
            let due = cap.pass(now, stream, message.len())
                + Duration::from_millis(conditions.send_delay_ms);
            if due < now + NEGLIGIBLE && line.links[stream].count == 0 {
                at_once.push(peer);
            } else {
                line.push(due, peer, channel, message.clone());
            }
        }
        if let Some(marks) = &self.marks {
            let (bytes, queue) =
                (peers.len() * message.len(), (queue_before + cap.shared_queue(now)) / 2);
            marks.lock().handle_sent(bytes, to == To::All, queue, instant(&self.clock));
        }
        if at_once.len() == peers.len() {
            return self.inner.send(to, channel, message);
        }
        for peer in at_once {
            self.inner.send(To::One(peer), channel, message.clone());
        }
    }
}

pub struct Arrivals<C> {
    inner: Arc<dyn Deliver>,
    clock: C,
    shared: Arc<Mutex<(Line, (Cap, Distance))>>,
}

impl<C: Clock + Spawner> Arrivals<C> {
    /// `context` must tell the true time. `seed` decides jitter and loss.
    pub fn new(
        context: C,
        inner: Arc<dyn Deliver>,
        network: &Network,
        witness: usize,
        witness_count: usize,
        seed: u64,
    ) -> Self {
        let line = Line::new(network, witness_count);
        let wire = (
            Cap::new(network, witness, Way::In, line.links.len()),
            Distance::new(network, witness, witness_count, seed),
        );
        let shared = Arc::new(Mutex::new((line, wire)));
        let receiver = inner.clone();
        release(&context, shared.clone(), move |from, channel, message| {
            receiver.deliver(from, channel, message);
        });
        Self { inner, clock: context, shared }
    }
}

impl<C: Clock> Deliver for Arrivals<C> {
    fn is_chain_loaded(&self) -> bool {
        self.inner.is_chain_loaded()
    }

    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        let now = self.clock.current();
        let (line, (cap, distance)) = &mut *self.shared.lock();
        let stream = line.stream(from, channel);
        let hop = distance.hop(from.into(), Class::of(channel), message.len(), now);
        if let Some(hop) = hop.filter(|_| !line.is_full(stream)) {
            line.push(cap.pass(now, stream, message.len()) + hop, from, channel, message);
        }
    }
}
