//! The distance between bots and witnesses, in a workload that has regions or lines, and their wait at a
//! witness's capped link. Of a line, only the round trip is modelled.
//!
//! [`Distant`] stands between [`Players`] and their driver, and holds back what passes either way. So real sockets
//! and the simulator's get the same delays. Each connection keeps its order.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};

use super::{Link, Order, Output, Players, Share};
use crate::{
    faults::cards::{Queue, Way},
    packets::Party,
    workload::Network,
};

/// TCP's handshake takes two hops, and the request for a WebSocket a third.
const HOPS_TO_CONNECT: f64 = 3.0;
/// The driver has its turn again after this long, however many frames are due.
const TURN_MS: u64 = 2;

pub struct Distant<P, C> {
    players: P,
    clock: C,
    network: Network,
    share: Share,
    chance: Chance,
    paths: BTreeMap<Link, Path>,
    /// By when they are due, and then by when they came.
    events: BTreeMap<(u64, u64), (Link, Event)>,
    orders: BTreeMap<(u64, u64), Order>,
    count: u64,
    out: Output,
}

struct Path {
    round_trip_ms: f64,
    /// When the last event, and the last order, is due.
    due_ms: [u64; 2],
    queues: [Option<Queue>; 2],
}

enum Event {
    Opened,
    Frame(Bytes),
    Closed,
}

impl<P: Players, C: Fn() -> u64> Distant<P, C> {
    pub fn new(players: P, network: Network, share: Share, seed: u64, clock: C) -> Self {
        let chance = Chance::seed_from_u64(seed ^ u64::from(share.troupe) << 32);
        let (paths, events, orders, out) = Default::default();
        let network = match network {
            Network { link_mbit_s, cards, lines, relays, .. } if network.regions.is_empty() => {
                Network { link_mbit_s, cards, lines, relays, ..Network::default() }
            }
            network => network,
        };
        Self { players, clock, network, share, chance, paths, events, orders, count: 0, out }
    }

    /// Then every call goes straight through.
    fn is_direct(&self) -> bool {
        let Network { regions, lines, link_mbit_s, cards, .. } = &self.network;
        regions.is_empty() && lines.is_empty() && (link_mbit_s.is_none() || cards.is_none())
    }

    fn round_trip_ms(&self, link: Link, from: Party, witness: usize) -> f64 {
        let bot =
            u64::from(link.owner) * u64::from(self.share.troupes) + u64::from(self.share.troupe);
        let line_ms = match from {
            Party::Citizen(citizen) => self.network.line_of(citizen).round_trip_ms,
            _ => self.network.player_ms,
        };
        line_ms + self.network.round_trip_ms_from_region(bot, witness)
    }

    /// A place in a queue for what sets out now. `None` if the link is closed.
    fn due(&mut self, link: Link, way: Way, hops: f64, bytes: usize) -> Option<(u64, u64)> {
        let path = self.paths.get_mut(&link)?;
        let round_trip_ms =
            path.round_trip_ms + self.network.jitter_ms * self.chance.random::<f64>();
        let due_ms = &mut path.due_ms[way as usize];
        let now = UNIX_EPOCH + Duration::from_millis((self.clock)());
        let passed = path.queues[way as usize].as_ref().map_or(now, |it| it.pass(now, bytes));
        let passed_ms = passed.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64;
        *due_ms = (*due_ms).max(passed_ms + (hops * round_trip_ms / 2.0).round() as u64);
        self.count += 1;
        Some((*due_ms, self.count))
    }

    fn hold_event(&mut self, link: Link, event: Event) {
        let bytes = if let Event::Frame(frame) = &event { frame.len() } else { 0 };
        if let Some(due) = self.due(link, Way::Out, 1.0, bytes) {
            self.events.insert(due, (link, event));
        }
    }

    fn hold_orders(&mut self) {
        while let Some(order) = self.players.output().orders.pop_front() {
            let due = match order {
                Order::Connect { link, witness, from, .. } => {
                    let round_trip_ms = self.round_trip_ms(link, from, witness);
                    let queues = [Way::Out, Way::In].map(|way| self.network.queue(witness, way));
                    self.paths.insert(link, Path { round_trip_ms, due_ms: [0; 2], queues });
                    self.due(link, Way::In, HOPS_TO_CONNECT, 0)
                }
                Order::Send { link, ref frame } => self.due(link, Way::In, 1.0, frame.len()),
                Order::Close { link } => {
                    let due = self.due(link, Way::In, 1.0, 0);
                    self.paths.remove(&link);
                    due
                }
            };
            self.orders.extend(due.map(|due| (due, order)));
        }
    }

    fn has_event_due(&self, now_ms: u64) -> bool {
        self.events.first_key_value().is_some_and(|((due_ms, _), _)| *due_ms <= now_ms)
    }
}

impl<P: Players, C: Fn() -> u64> Players for Distant<P, C> {
    fn handle_opened(&mut self, link: Link, now_ms: u64) {
        if self.is_direct() {
            return self.players.handle_opened(link, now_ms);
        }
        self.hold_event(link, Event::Opened);
    }

    fn handle_frame(&mut self, link: Link, frame: &[u8], clock: &dyn Fn() -> u64) {
        if self.is_direct() {
            return self.players.handle_frame(link, frame, clock);
        }
        self.hold_event(link, Event::Frame(Bytes::copy_from_slice(frame)));
    }

    fn handle_closed(&mut self, link: Link, now_ms: u64) {
        if self.is_direct() {
            return self.players.handle_closed(link, now_ms);
        }
        self.hold_event(link, Event::Closed);
    }

    fn handle_schedule(&mut self, now_ms: u64) {
        self.players.handle_schedule(now_ms);
        while self.has_event_due(now_ms) && (self.clock)() < now_ms + TURN_MS {
            self.hold_orders();
            let (_, (link, event)) = self.events.pop_first().expect("one is due");
            match event {
                _ if !self.paths.contains_key(&link) => {}
                Event::Opened => self.players.handle_opened(link, (self.clock)()),
                Event::Frame(frame) => self.players.handle_frame(link, &frame, &self.clock),
                Event::Closed => {
                    self.paths.remove(&link);
                    self.players.handle_closed(link, (self.clock)());
                }
            }
        }
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        if !self.has_event_due(now_ms) {
            self.players.handle_timeout(now_ms);
        }
    }

    fn poll_timeout(&self) -> u64 {
        let firsts = self.events.keys().take(1).chain(self.orders.keys().take(1));
        firsts.map(|&(due_ms, _)| due_ms).fold(self.players.poll_timeout(), u64::min)
    }

    fn urgency(&self, link: Link) -> Option<u64> {
        self.players.urgency(link)
    }

    fn output(&mut self) -> &mut Output {
        if self.is_direct() {
            return self.players.output();
        }
        self.hold_orders();
        let now_ms = (self.clock)();
        while let Some(first) = self.orders.first_entry().filter(|first| first.key().0 <= now_ms) {
            self.out.orders.push_back(first.remove());
        }
        self.out.records.append(&mut self.players.output().records);
        &mut self.out
    }

    fn is_done(&self, now_ms: u64) -> bool {
        self.players.is_done(now_ms)
    }

    fn finish(&mut self, now_ms: u64) {
        self.players.finish(now_ms);
    }
}
