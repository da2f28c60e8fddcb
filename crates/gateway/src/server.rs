//! The listening socket, and what all connections share.

use crate::{
    Attendance, Bounds, Counters, Delivery, Door, Feed, Limits, Origin, Source, StateFeed,
    TickReceipts, Upstream,
    behind::Behind,
    certificates::{self, Certificates},
    clock::{MachineClock, now},
    cookies::WithoutCookies,
    doorkeeper::Doorkeeper,
    http,
    limits::{OLD_TICKS_PER_ADDRESS_PER_S, PATIENCE},
    named::SharedProofs,
    nap::Naps,
    occupancy::{Occupancy, Visitor},
    shaper::Shaper,
    socket::UNSENT_BYTES_MAX,
    turns::Turns,
};
use axum::{Router, extract::Request};
use hollowmere_history::sweeps::{Age, stretch_of};
use hollowmere_host::time::Instant;
use hollowmere_protocol::Tick;
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, Type};
use std::{
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, UNIX_EPOCH},
};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Handle, Runtime},
};
use tower::ServiceExt;

/// Behind execution, or in an overload the refusals would starve the ticks. But not far behind, or
/// players would take a busy witness for a dead one.
pub(crate) const NICENESS: i32 = 4;

#[derive(Clone, Default)]
pub struct Config {
    pub limits: Limits,
    /// URLs of other gateways of this world, which players may fall back on.
    pub gateways: Vec<String>,
    /// The name on the card of whoever runs a gateway, by its URL. One that has left is not named.
    pub owners: std::collections::BTreeMap<String, String>,
    /// Only to describe its bytes in the HTTP API. Without it they are shown in hex.
    pub game: Option<hollowmere_state::Rulebook<'static>>,
    pub index: Option<Arc<hollowmere_index::Index>>,
    /// URLs of other nodes that keep an index.
    pub indexes: Vec<String>,
    /// For a follower or a relay that stands in public for a private witness.
    pub sentry: Option<Arc<crate::Sentry>>,
    /// Players get what the witness's votes and batches leave of it.
    pub uplink: hollowmere_network::Uplink,
}

/// What is held and what waits, at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub attendance: Attendance,
    pub spectators: Spectators,
    pub connections: u64,
    pub memory_bytes: u64,
    /// At the door, in units of work.
    pub waiting_work: u64,
    pub waiting_messages: u64,
    pub waiting_bytes: u64,
    /// Something waits for a limit in all, or a tick took longer to deliver than a tick lasts.
    pub is_busy: bool,
}

/// The streams that follow an area, at one moment. The last three figures only rise.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Spectators {
    pub count: u64,
    pub attendance: Attendance,
    /// From the start of the last round until its last spectator, the players' part included.
    pub delivery_us: u64,
    pub bytes_sent: u64,
    pub told_to_wait: u64,
    pub sent_away: u64,
}

pub struct Gateway {
    pub(crate) behind: Behind,
    pub(crate) config: Config,
    pub(crate) delivery: Delivery,
    pub(crate) messages: Shaper,
    pub(crate) follower_bytes: Shaper,
    pub(crate) old_ticks: Shaper,
    pub(crate) old_certificates: Shaper,
    /// In units of fuel.
    pub(crate) words: Shaper,
    pub(crate) certificates: Certificates,
    pub(crate) named: SharedProofs,
    pub(crate) turns: Turns,
    /// Followers' requests in progress. Each answer may take megabytes.
    pub(crate) asks: http::Asks,
    pub(crate) written_scenes: http::WrittenScenes,
    pub counters: Arc<Counters>,
    pub(crate) occupancy: Arc<Occupancy>,
    pub(crate) door: Door,
    /// A Unix time in milliseconds that had passed by this instant.
    passed: Mutex<Option<(u64, Instant)>>,
    pub(crate) doorkeeper: Doorkeeper,
}

/// A gateway that is listening. Dropping it closes the port and every connection.
pub struct Serving {
    pub gateway: Arc<Gateway>,
    pub address: SocketAddr,
    pub(crate) router: Router,
    /// Where connections are served. `None` only while the threads are started.
    pub(crate) readers: Option<Handle>,
    runtimes: Vec<Runtime>,
}

impl Gateway {
    pub fn new(source: Arc<dyn Source>, config: Config) -> Arc<Self> {
        let (feed, recent) = (Box::new(StateFeed::new(source.clone())), source.watch());
        Self::before(Behind::State(source, recent), feed, config)
    }

    /// A gateway without the state. `config` needs a `sentry`, which names the witness and takes its link.
    pub fn for_relay(
        feed: Box<dyn Feed>,
        upstream: Arc<dyn Upstream>,
        config: Config,
    ) -> Arc<Self> {
        assert!(config.sentry.is_some(), "a relay has a witness");
        Self::before(Behind::Relay(upstream), feed, config)
    }

    fn before(behind: Behind, feed: Box<dyn Feed>, config: Config) -> Arc<Self> {
        let (limits, founding) = (config.limits, feed.founding().clone());
        let bounds = limits.bounds(&founding);
        config.uplink.declare(limits.link_mbit_s);
        let clock = Box::<MachineClock>::default();
        let delivery = Delivery::new(feed, &limits, config.uplink.clone(), clock);
        Arc::new(Self {
            messages: Shaper::new(bounds.messages_per_s, limits.messages_per_address_per_s.into()),
            old_certificates: Shaper::new(bounds.old_ticks_per_s, OLD_TICKS_PER_ADDRESS_PER_S),
            old_ticks: Shaper::new(bounds.old_ticks_per_s, OLD_TICKS_PER_ADDRESS_PER_S),
            follower_bytes: Shaper::new(
                bounds.follower_bytes_per_s,
                bounds.follower_bytes_per_address_per_s,
            ),
            words: Shaper::new(limits.word_units_per_s(), limits.word_units_per_s() / 2),
            certificates: Certificates::default(),
            named: SharedProofs::default(),
            turns: Turns::default(),
            asks: Arc::default(),
            written_scenes: http::WrittenScenes::default(),
            counters: delivery.counters.clone(),
            delivery,
            occupancy: Occupancy::new(limits, bounds.memory_bytes),
            door: Door::new(founding, &limits).with_game(config.game),
            passed: Mutex::default(),
            doorkeeper: Doorkeeper::new(),
            behind,
            config,
        })
    }

    /// Serves the API and `routes`, such as the game's page, on new threads: `threads` for the rounds, half as many
    /// for the connections, and one for the door.
    pub fn serve(
        self: &Arc<Self>,
        address: SocketAddr,
        routes: Router,
        threads: usize,
    ) -> io::Result<Serving> {
        self.serve_on(address, routes, |serving| {
            let (gateway, naps) = (self.clone(), Naps::default());
            let readers = (threads / 2).max(threads.min(2));
            let connections = serving.add_runtime(readers, move || naps.take(&gateway))?;
            Ok([connections, serving.add_runtime(threads, || ())?])
        })
    }

    /// Serves the API on the caller's runtime, and so by that runtime's clock, which a test can pause.
    pub fn serve_here(self: &Arc<Self>, address: SocketAddr) -> io::Result<Serving> {
        self.serve_on(address, Router::new(), |_| Ok([Handle::current(), Handle::current()]))
    }

    fn serve_on(
        self: &Arc<Self>,
        address: SocketAddr,
        routes: Router,
        runtimes: impl FnOnce(&mut Serving) -> io::Result<[Handle; 2]>,
    ) -> io::Result<Serving> {
        let listener = listen(address)?;
        let address = listener.local_addr()?;
        let router = http::router(self, routes);
        let mut serving =
            Serving { gateway: self.clone(), address, router, readers: None, runtimes: Vec::new() };
        let [handle, rounds] = runtimes(&mut serving)?;
        serving.readers = Some(handle.clone());
        // One thread cannot starve many cores, and the lane closes while the round takes them all.
        let niceness = if rounds.metrics().num_workers() < 4 { NICENESS } else { 0 };
        let gateway = self.clone();
        let door = thread::Builder::new().name("door".into()).spawn(move || {
            hollowmere_host::yield_to_voting(niceness);
            if gateway.upstream().is_none() {
                gateway.keep_door();
            }
        })?;
        self.doorkeeper.thread.set(door.thread().clone()).expect("a gateway is served once");
        let _entered = handle.enter();
        let listener = TcpListener::from_std(listener)?;
        handle.spawn(self.clone().accept(listener, serving.router.clone()));
        let gateway = self.clone();
        handle.spawn(async move { gateway.delivery.time_readers(tokio::task::yield_now).await });
        rounds.spawn(certificates::collect(self.clone()));
        let (gateway, workers) = (self.clone(), rounds.metrics().num_workers());
        rounds.spawn(async move {
            let keep_house = || {
                let gateway = gateway.clone();
                tokio::spawn(async move { gateway.keep_house() });
            };
            gateway.delivery.announce(workers, keep_house).await
        });
        for gateway in std::iter::repeat_n(self.clone(), workers) {
            rounds.spawn(async move { gateway.delivery.work().await });
        }
        let gateway = self.clone();
        rounds.spawn(
            async move { futures::future::join_all(gateway.shapers().map(Shaper::run)).await },
        );
        Ok(serving)
    }

    pub fn bounds(&self) -> Bounds {
        self.delivery.places.bounds()
    }

    /// The bounds follow from the number of seats, which a hand-over may have changed.
    fn follow_committee(&self) {
        let bounds = self.config.limits.bounds(self.founding());
        if bounds != self.bounds() {
            self.occupancy.set_memory_bytes(bounds.memory_bytes);
            self.door.set_checks_per_s(bounds.signature_checks_per_s);
            self.messages.set_rate(bounds.messages_per_s);
            self.old_ticks.set_rate(bounds.old_ticks_per_s);
            self.old_certificates.set_rate(bounds.old_ticks_per_s);
            self.delivery.places.set_bounds(bounds);
        }
    }

    /// The wall clock may be ahead, so this goes no further than certified ticks and the monotonic clock show.
    pub(crate) fn least_unix_ms(&self) -> u64 {
        let newest = self.feed().ticks().newest_tick().unwrap_or_default();
        let (mut passed, now) = (self.passed.lock(), now());
        let counted_ms = passed.map_or(0, |(ms, at)| ms + (now - at).as_millis() as u64);
        let least_ms = counted_ms.max(self.founding().boundary_ms(newest));
        *passed = Some((least_ms, now));
        least_ms.min(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
    }

    pub fn load(&self) -> Load {
        let (waiting_messages, waiting_bytes) =
            (self.messages.backlog(), self.delivery.waiting_bytes());
        let (connections, waiting_work) = (self.occupancy.connections(), self.door.backlog());
        let delivery = Duration::from_micros(self.counters.delivery_us.load(Relaxed));
        let attendance = self.delivery.places.attendance(now());
        let is_busy = waiting_messages + waiting_bytes > 0
            || self.counters.players.load(Relaxed) >= attendance.places
            || self.upstream().is_none() && waiting_work > self.source().room() as u64
            || connections >= u64::from(self.config.limits.connections)
            || delivery > self.founding().tick_length();
        let memory_bytes = self.occupancy.bytes();
        let Delivery { counters, places, .. } = self.delivery.spectators();
        let spectators = Spectators {
            count: counters.players.load(Relaxed),
            attendance: places.attendance(now()),
            delivery_us: counters.delivery_us.load(Relaxed),
            bytes_sent: counters.bytes_sent.load(Relaxed),
            told_to_wait: counters.told_to_wait.load(Relaxed),
            sent_away: counters.sent_away.load(Relaxed),
        };
        Load {
            attendance,
            spectators,
            connections,
            memory_bytes,
            waiting_work,
            waiting_messages,
            waiting_bytes,
            is_busy,
        }
    }

    pub(crate) fn shapers(&self) -> [&Shaper; 5] {
        [&self.messages, &self.follower_bytes, &self.old_ticks, &self.old_certificates, &self.words]
    }

    /// Called with each round.
    pub(crate) fn keep_house(&self) {
        self.follow_committee();
        self.shapers().into_iter().for_each(Shaper::forget_idle);
    }

    /// A tick from history, once the visitor's turn has come.
    pub(crate) async fn read_past(
        &self,
        visitor: &Visitor,
        tick: Tick,
    ) -> Option<Arc<TickReceipts>> {
        self.old_ticks.pay(visitor, 1).await;
        self.read_paid_past(visitor.sender.origin, tick).await
    }

    pub(crate) async fn read_paid_past(
        &self,
        origin: Origin,
        tick: Tick,
    ) -> Option<Arc<TickReceipts>> {
        self.in_turn(origin, tick, async { self.source().past(tick).await }).await
    }

    /// Each stretch of old ticks makes all others wait, so an address may want only a few at a time. A crowd that wants
    /// the same ticks must wait together, or each tick would be rebuilt many times.
    pub(crate) async fn in_turn<T>(
        &self,
        origin: Origin,
        tick: Tick,
        read: impl Future<Output = T>,
    ) -> T {
        let newest = self.feed().ticks().newest_tick().unwrap_or(Tick::MAX);
        let _turn = match Age::of(tick, newest) {
            Age::Recent => None,
            Age::Old => Some(self.turns.take_together(origin, stretch_of(tick)).await),
        };
        read.await
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, router: Router) {
        loop {
            let descriptor = self.occupancy.descriptor().await;
            let (socket, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a player: is the limit on open files too low?");
                    tokio::time::sleep(Duration::from_millis(200)).await;
                    continue;
                }
            };
            match self.occupancy.enter(peer.ip(), descriptor) {
                Some(visitor) => {
                    drop(tokio::spawn(self.clone().converse(socket, visitor, router.clone())))
                }
                None => self.say_busy(&socket),
            }
        }
    }

    async fn converse(self: Arc<Self>, socket: TcpStream, visitor: Visitor, router: Router) {
        let asker = visitor.clone();
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(asker.clone());
            router.clone().oneshot(request)
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(16 << 10);
        // A request runs to its end although its sender has hung up, and so is paid for.
        http.half_close(true);
        let socket = WithoutCookies::new(socket, (self.clone(), visitor.clone()));
        let mut connection = http.serve_connection(TokioIo::new(socket), service).with_upgrades();
        tokio::select! {
            biased;
            // An error here is the peer's, and ends only its own connection.
            _ = &mut connection => {}
            () = visitor.displaced() => {
                if let Some(parts) = connection.into_parts() {
                    self.say_busy(&parts.io.inner().socket);
                }
            }
        }
    }

    /// If the kernel takes no more, the peer is not reading, and a reset frees what is held for it.
    fn say_busy(&self, socket: &TcpStream) {
        self.counters.turned_away.fetch_add(1, Relaxed);
        let socket = SockRef::from(socket);
        if socket.send(http::TOO_MANY_CONNECTIONS).is_err() {
            let _ = socket.set_linger(Some(Duration::ZERO));
        }
    }
}

impl Serving {
    fn add_runtime(
        &mut self,
        threads: usize,
        before_sleep: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Handle> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder
            .worker_threads(threads.max(1))
            .max_blocking_threads(4)
            .thread_name("gateway")
            .on_thread_start(move || hollowmere_host::yield_to_voting(NICENESS))
            .on_thread_park(before_sleep)
            .enable_all();
        // A build that is refused a thread drops what it has made, which panics inside another runtime.
        let building = thread::Builder::new().spawn(move || builder.build())?;
        let runtime = building.join().expect("building returns its errors")?;
        let handle = runtime.handle().clone();
        self.runtimes.push(runtime);
        Ok(handle)
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        self.gateway.doorkeeper.close();
        // A plain drop would block, which is not allowed inside another runtime.
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
}

/// Accepted sockets inherit these options.
fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    // Left alone, the kernel keeps up to 4 MiB for each reader that has stopped, for as long as it likes.
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        socket.set_tcp_user_timeout(Some(PATIENCE))?;
    }
    socket.bind(&address.into())?;
    // When a witness dies, its players all connect at once.
    socket.listen(16_384)?;
    Ok(socket.into())
}
