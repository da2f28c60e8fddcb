//! Players' connections without sockets: the shipped [`Session`] and [`Door`] on one side, and the
//! same [`Players`] as in a trial on the other.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Clock, Spawner, Supervisor, reschedule};
use futures::future::OptionFuture;
use hollowmere_gateway::{
    Door, Doubted, Limits, Next, Place, Places, Reading, Sender, Session, Source,
};
use hollowmere_host::{or_never, time::instant};
use hollowmere_protocol::{
    api::{Goodbye, HEARTBEAT_MS, Refusal, Reply},
    encode,
};
use rand::{SeedableRng, rngs::StdRng};
use tokio::sync::{
    Notify,
    mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
};

use super::{costs::Costs, now_ms, process::Process, succession::machine_at};
use crate::bots::{Link, Order, Players, record::Record};

/// A reader this far behind is cut off.
const UNREAD_FRAMES_MAX: usize = 24;
/// A real stream reads so many between two updates.
const FRAMES_AT_ONCE: usize = 4;

/// A running witness's public port.
pub struct Gateway {
    process: Process,
    source: Arc<dyn Source>,
    door: Arc<Door>,
    places: Arc<Places>,
    /// Each connection holds a copy, to wake the task that serves the door.
    knocker: Arc<Notify>,
    accepted: AtomicU64,
    costs: Arc<Costs>,
}

enum Event {
    Opened,
    Frame(Bytes),
    Closed,
}

/// The gateway's end of a connection. The player hears when it is dropped.
struct Socket {
    link: Link,
    address: IpAddr,
    frames: UnboundedReceiver<Bytes>,
    events: UnboundedSender<(Link, Event)>,
    unread: Arc<AtomicUsize>,
}

impl Gateway {
    pub fn new(
        process: Process,
        source: Arc<dyn Source>,
        costs: Arc<Costs>,
        players: Option<u32>,
    ) -> Self {
        let (founding, limits) = (source.founding(), Limits { players, ..Limits::default() });
        let door = Arc::new(Door::new(founding.clone(), &limits));
        let places = Places::new(limits.bounds(founding), founding.tick_length());
        let knocker = Arc::new(Notify::new());
        let parts = (source.clone(), door.clone(), knocker.clone());
        process.child("door").spawn(move |clock| async move {
            keep_door(&clock, &*parts.0, &parts.1, &parts.2).await;
        });
        Self { process, source, door, places, knocker, accepted: AtomicU64::new(0), costs }
    }

    pub fn source(&self) -> &dyn Source {
        &*self.source
    }

    pub fn connections(&self) -> usize {
        Arc::strong_count(&self.knocker).saturating_sub(2)
    }

    fn accept(&self, socket: Socket) {
        let (source, door, costs) = (self.source.clone(), self.door.clone(), self.costs.clone());
        let sender = Sender::new(socket.address.into(), self.accepted.fetch_add(1, Relaxed));
        let (knocker, places) = (self.knocker.clone(), self.places.clone());
        self.process.child("player").spawn(move |clock| async move {
            costs.accept().await;
            serve(&clock, socket, &*source, (&door, &knocker, &places), sender, &costs).await;
        });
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

async fn serve(
    clock: &Process,
    mut socket: Socket,
    source: &dyn Source,
    (door, knocker, places): (&Door, &Notify, &Arc<Places>),
    sender: Sender,
    costs: &Costs,
) -> Option<()> {
    let mut session = Session::new(source.founding().clone());
    let (refusals, mut refused) = unbounded_channel();
    let mut watch = source.watch();
    let heartbeat = || Box::pin(clock.sleep(Duration::from_millis(HEARTBEAT_MS)));
    let (mut silence, mut reading) = (heartbeat(), <Reading>::default());
    let mut doubted = Doubted::default();
    let (mut place, leave) = (None::<Place>, Arc::new(Notify::new()));
    let reply_to = |session: &mut Session, frame: &[u8], is_current| {
        let (recent, now) = (source.watch().borrow().clone(), instant(clock));
        let offer = |action| door.offer(action, &sender, &refusals, &recent, now);
        let reply = session.handle_frame(frame, is_current, &recent, offer);
        if reply.is_none() {
            knocker.notify_one();
        }
        reply
    };
    socket.events.send((socket.link, Event::Opened)).ok()?;
    loop {
        let next_frame = OptionFuture::from(doubted.has_room().then(|| socket.frames.recv()));
        select! {
            changed = watch.changed() => {
                changed.ok()?;
                let herald = session.herald(&watch.borrow());
                if let Some(heartbeat) = herald {
                    socket.send(&heartbeat, costs).await?;
                }
            },
            (frame, is_current) = doubted.next() => {
                if let Some(reply) = reply_to(&mut session, &frame, is_current) {
                    socket.send(&reply, costs).await?;
                }
            },
            (tick, past) = reading.done() => {
                let (recent, now) = (watch.borrow().clone(), now_ms(clock));
                if let Some(reply) = session.handle_past(tick, past.as_deref(), &recent, now) {
                    socket.send(&session.pack(reply), costs).await?;
                }
            },
            frame = or_never(next_frame) => {
                costs.receive().await;
                let frame = frame?;
                let opens = session.asks_for_the_newest(&frame);
                let reply = reply_to(&mut session, &frame, !opens || source.has_lease());
                if let Some(hello) = session.take_hello() {
                    let advice;
                    (place, advice) = match places.enter(&sender, &hello, leave.clone(), instant(clock)) {
                        Ok((place, advice)) => (Some(place), advice),
                        Err(last) => return socket.send(&last, costs).await,
                    };
                    if let Some(advice) = advice {
                        socket.send(&advice, costs).await?;
                    }
                }
                if let Some(reply) = reply.and_then(|it| doubted.sift(&frame, it, source)) {
                    socket.send(&reply, costs).await?;
                }
                let (load, now) = (|| source.lane_load(), instant(clock));
                if let Some(advice) = place.as_mut().and_then(|it| it.poll(load, now)) {
                    socket.send(&advice, costs).await?;
                }
                if opens {
                    let is_current = source.confirm().await;
                    let goodbye = session.begin_at_the_newest(is_current, &watch.borrow());
                    if let Some(goodbye) = goodbye {
                        socket.send(&goodbye, costs).await?;
                    }
                }
            },
            refusal = refused.recv() => {
                let (id, reason) = refusal?;
                socket.send(&Reply::Refusal(Refusal::new(Some(id), reason)), costs).await?;
                if sender.is_forger(instant(clock)) {
                    socket.send(&Reply::Goodbye(Goodbye::Forged), costs).await?;
                }
            },
            () = leave.notified() => return socket.send(&Reply::Goodbye(Goodbye::Busy), costs).await,
            () = &mut silence => {
                silence = heartbeat();
                let heartbeat = session.heartbeat(&watch.borrow());
                socket.send(&heartbeat, costs).await?;
            },
        }
        for count in 1.. {
            let next = session.poll(&watch.borrow_and_update());
            let reply = match next {
                Next::Idle => break,
                Next::Send(reply) => reply,
                Next::Past(tick) => {
                    let read = async move {
                        // As on a real stream, where a task of its own reads.
                        reschedule().await;
                        let past = source.past(tick).await?;
                        costs.rebuild(&past).await;
                        Some(past)
                    };
                    reading.want(tick, || Box::pin(read));
                    break;
                }
            };
            let is_corked = session.is_behind(&watch.borrow());
            socket.write(&session.pack(reply), is_corked, costs).await?;
            silence = heartbeat();
            // As on a real stream, neither actions nor a close wait for a long catch-up.
            let is_busy = count > 1 || session.is_behind(&watch.borrow());
            for _ in 0..FRAMES_AT_ONCE {
                let has_frame = !socket.frames.is_empty() || socket.frames.is_closed();
                if !(is_busy && has_frame && doubted.has_room()) {
                    break;
                }
                let frame = socket.frames.recv().await?;
                costs.receive().await;
                let reply = reply_to(&mut session, &frame, true);
                if let Some(reply) = reply.and_then(|it| doubted.sift(&frame, it, source)) {
                    socket.send(&reply, costs).await?;
                }
            }
            // A reader that reads at all keeps up with this.
            if socket.unread.load(Relaxed) > UNREAD_FRAMES_MAX / 2 {
                clock.sleep(Duration::from_millis(5)).await;
            }
        }
    }
}

impl Socket {
    /// `None` if the connection is over.
    async fn send(&self, reply: &Reply, costs: &Costs) -> Option<()> {
        self.write(reply, false, costs).await
    }

    async fn write(&self, reply: &Reply, is_corked: bool, costs: &Costs) -> Option<()> {
        let frame = encode(reply);
        costs.send(frame.len(), is_corked).await;
        self.events.send((self.link, Event::Frame(frame.into()))).ok()?;
        let is_read = self.unread.fetch_add(1, Relaxed) < UNREAD_FRAMES_MAX;
        (is_read && !matches!(reply, Reply::Goodbye(_))).then_some(())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let _ = self.events.send((self.link, Event::Closed));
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

    pub fn step<'a>(&mut self, now_ms: u64, gateway: impl Fn(usize) -> Option<&'a Gateway>) {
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

    fn obey<'a>(&mut self, gateway: impl Fn(usize) -> Option<&'a Gateway>) {
        while let Some(order) = self.players.output().orders.pop_front() {
            match order {
                Order::Connect { link, witness, url, address, .. } => {
                    let ((sender, frames), unread) = (unbounded_channel(), Arc::default());
                    self.wires.insert(link, (sender, Arc::clone(&unread)));
                    let socket =
                        Socket { link, address, frames, events: self.events.0.clone(), unread };
                    if let Some(gateway) =
                        url.map_or(Some(witness), |url| machine_at(&url)).and_then(&gateway)
                    {
                        gateway.accept(socket);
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
