//! Players' connections without sockets: the shipped conversations, [`Delivery`] and [`Door`] on one side, and the
//! same [`Players`] as in a trial on the other.

mod connection;
mod dock;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use commonware_runtime::{Clock, Spawner, Supervisor};
use hollowmere_gateway::{Delivery, Door, Feed, Limits, Sender, Source, StateFeed};
use hollowmere_host::time::instant;
use hollowmere_relay::Publisher;
use rand::{SeedableRng, rngs::StdRng};
use tokio::sync::{
    Notify,
    mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
};

use super::{costs::Costs, process::Process, succession::machine_at};
use crate::{
    bots::{Link, Order, Players, record::Record},
    cheats::CheatingRelay,
};
pub use connection::Timer;
use connection::{Behind, Caller, Parcel, Port, Socket, Witness};
pub use dock::Dock;

/// The public port of a witness or a relay that runs.
pub struct Gateway {
    process: Process,
    port: Arc<Port>,
    /// A witness has one from its first relay on.
    publisher: OnceLock<Arc<Publisher>>,
}

enum Event {
    Opened,
    Frame(Bytes),
    Closed,
}

impl Gateway {
    pub fn new(
        process: Process,
        source: Arc<dyn Source>,
        costs: Arc<Costs>,
        players: Option<u32>,
    ) -> Self {
        let limits = Limits { players, ..Limits::default() };
        let door = Door::new(source.founding().clone(), &limits);
        let feed = Box::new(StateFeed::new(source.clone()));
        let witness = Arc::new(Witness { source, door, knocker: Notify::new() });
        let own = witness.clone();
        process.child("door").spawn(move |clock| async move {
            keep_door(&clock, &*own.source, &own.door, &own.knocker).await;
        });
        Self::serve(process, (feed, Behind::Witness(witness)), costs, limits)
    }

    pub fn of_relay(
        process: Process,
        relay: &Arc<CheatingRelay>,
        costs: Arc<Costs>,
        players: Option<u32>,
    ) -> Self {
        let limits = Limits { players, ..Limits::for_relay() };
        Self::serve(process, (relay.feed(), Behind::Relay(relay.clone())), costs, limits)
    }

    fn serve(
        process: Process,
        (feed, behind): (Box<dyn Feed>, Behind),
        costs: Arc<Costs>,
        limits: Limits,
    ) -> Self {
        let timer = Timer { process: process.child("timer"), costs: costs.clone() };
        let delivery = Delivery::new(feed, &limits, costs.uplink.clone(), Box::new(timer));
        let (card, parcels) = unbounded_channel();
        let (accepted, connections) = Default::default();
        let port = Arc::new(Port { behind, delivery, costs, card, accepted, connections });
        let own = port.clone();
        process.child("delivery").spawn(move |_| async move {
            let (delivery, card) = (&own.delivery, Parcel::carry(parcels, &own.costs));
            let lag = delivery.time_readers(|| own.costs.pass_readers());
            futures::future::join4(delivery.announce(1, || ()), delivery.work(), card, lag).await;
        });
        Self { process, port, publisher: OnceLock::new() }
    }

    pub fn source(&self) -> &dyn Source {
        &*self.port.witness().source
    }

    pub fn connections(&self) -> usize {
        self.port.connections.load(Relaxed)
    }

    fn accept(&self, socket: Socket, frames: UnboundedReceiver<Bytes>) {
        let sender = Sender::new(socket.address.into(), self.port.accepted.fetch_add(1, Relaxed));
        let port = self.port.clone();
        let serve = move |process| Caller::new(process, port, sender, socket, frames).serve();
        self.process.child("player").spawn(serve);
    }
}

async fn keep_door(clock: &Process, source: &dyn Source, door: &Door, knocker: &Notify) {
    // The verdicts do not depend on it.
    let rng = &mut StdRng::seed_from_u64(0);
    loop {
        while door.serve(source.room(), instant(clock), rng, |action| source.submit(action)) {}
        if door.backlog() == 0 { knocker.notified().await } else { clock.sleep(Door::RETRY).await }
    }
}

type Queue<T> = (UnboundedSender<T>, UnboundedReceiver<T>);

/// Players, and their ends of all their connections.
pub struct Seats<P> {
    pub players: P,
    wires: BTreeMap<Link, (UnboundedSender<Bytes>, Arc<AtomicUsize>)>,
    events: Queue<(Link, Event)>,
    /// What has come for each link that is not being read.
    unread: BTreeMap<Link, VecDeque<Event>>,
}

impl<P: Players> Seats<P> {
    pub fn new(players: P) -> Self {
        Self {
            players,
            wires: BTreeMap::new(),
            events: unbounded_channel(),
            unread: BTreeMap::new(),
        }
    }

    /// Waits until there is something for [`Self::step`] to do. Safe to cancel.
    pub async fn arrival(&mut self) {
        let (link, event) = self.events.1.recv().await.expect("it holds a sender itself");
        self.unread.entry(link).or_default().push_back(event);
    }

    /// `gateway` is told whether the number is a newcomer's, which a relay may have too.
    pub fn step<'a>(&mut self, now_ms: u64, gateway: impl Fn(usize, bool) -> Option<&'a Gateway>) {
        while let Ok((link, event)) = self.events.1.try_recv() {
            self.unread.entry(link).or_default().push_back(event);
        }
        let is_read = |link: &Link, _: &mut _| self.players.urgency(*link).is_some();
        for (link, events) in self.unread.extract_if(.., is_read).collect::<Vec<_>>() {
            for event in events {
                self.handle(link, event, now_ms);
                self.obey(&gateway);
            }
        }
        self.players.handle_schedule(now_ms);
        self.players.handle_timeout(now_ms);
        self.obey(&gateway);
    }

    fn handle(&mut self, link: Link, event: Event, now_ms: u64) {
        let Some((_, unread)) = self.wires.get(&link) else { return };
        match event {
            Event::Opened => self.players.handle_opened(link, now_ms),
            Event::Frame(frame) => {
                unread.fetch_sub(1, Relaxed);
                self.players.handle_frame(link, &frame, &|| now_ms);
            }
            Event::Closed => {
                self.wires.remove(&link);
                self.players.handle_closed(link, now_ms);
            }
        }
    }

    fn obey<'a>(&mut self, gateway: impl Fn(usize, bool) -> Option<&'a Gateway>) {
        while let Some(order) = self.players.output().orders.pop_front() {
            match order {
                Order::Connect { link, witness, url, address, .. } => {
                    let ((sender, frames), unread) = (unbounded_channel(), Arc::default());
                    self.wires.insert(link, (sender, Arc::clone(&unread)));
                    let socket = Socket { link, address, events: self.events.0.clone(), unread };
                    let number = url.as_deref().map_or(Some(witness), machine_at);
                    if let Some(gateway) = number.and_then(|it| gateway(it, url.is_some())) {
                        gateway.accept(socket, frames);
                    }
                }
                Order::Send { link, frame } => {
                    self.wires.get(&link).and_then(|(sender, _)| sender.send(frame).ok());
                }
                Order::Close { link } => drop(self.wires.remove(&link)),
            }
        }
    }

    pub fn finish(mut self, now_ms: u64) -> Vec<Record> {
        self.players.finish(now_ms);
        std::mem::take(&mut self.players.output().records)
    }
}
