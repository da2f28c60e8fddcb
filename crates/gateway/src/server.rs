//! The listening socket, and what all connections share.

use crate::{
    Door, Limits, Millis, Recent, Source, http,
    limits::{Addresses, Lease},
    stream::{self, Seats},
};
use axum::{Router, extract::Request};
use hollowmere_network::watch;
use hollowmere_protocol::{Action, api::Reason};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, Type};
use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Runtime,
    sync::{OwnedSemaphorePermit, Semaphore},
};
use tower::ServiceExt;

/// How long a peer may take over a request, a hello, or reading what it was sent.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct Config {
    pub limits: Limits,
    /// URLs of other gateways of this world, which players may fall back on.
    pub gateways: Vec<String>,
}

/// For metrics. All but the first two only rise.
#[derive(Debug, Default)]
pub struct Counters {
    /// Streams that said hello.
    pub players: AtomicU64,
    /// From being given the tick before the newest, until its last update was written.
    pub delivery_us: AtomicU64,
    pub updates: AtomicU64,
    pub bytes_sent: AtomicU64,
    pub admitted: AtomicU64,
    pub refused: Mutex<BTreeMap<Reason, u64>>,
    /// Connections and requests beyond the [`Limits`].
    pub turned_away: AtomicU64,
    /// Streams that were cut off for not reading.
    pub slow_readers: AtomicU64,
}

pub struct Gateway {
    pub(crate) source: Arc<dyn Source>,
    pub(crate) config: Config,
    pub(crate) addresses: Arc<Addresses>,
    pub(crate) seats: Seats,
    /// Followers' requests in progress. Each answer may take megabytes.
    pub(crate) followers: Semaphore,
    pub counters: Counters,
    recent: watch::Receiver<Arc<Recent>>,
    door: Door,
    started: Instant,
}

/// Who is at the other end. It goes with each request, and holds the connection's place under the limits.
#[derive(Clone)]
pub(crate) struct Visitor {
    pub address: IpAddr,
    _place: Arc<(OwnedSemaphorePermit, Option<Lease>)>,
}

/// A gateway that is listening. Dropping it closes the port and every connection.
pub struct Serving {
    pub gateway: Arc<Gateway>,
    pub address: SocketAddr,
    runtime: Option<Runtime>,
}

impl Gateway {
    pub fn new(source: Arc<dyn Source>, config: Config) -> Arc<Self> {
        Arc::new(Self {
            recent: source.watch(),
            door: Door::new(source.founding().clone()),
            addresses: Addresses::new(config.limits),
            seats: Seats::default(),
            followers: Semaphore::new(64),
            counters: Counters::default(),
            started: Instant::now(),
            source,
            config,
        })
    }

    /// Serves the API and `routes`, such as the game's page, on `threads` new threads.
    pub fn serve(
        self: &Arc<Self>,
        address: SocketAddr,
        routes: Router,
        threads: usize,
    ) -> io::Result<Serving> {
        let listener = listen(address)?;
        let address = listener.local_addr()?;
        // Behind execution, or in an overload the refusals would starve the ticks. But a witness
        // with one thread probably shares its machine, and would yield to everybody's execution.
        let niceness = if threads > 1 { 12 } else { 4 };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads.max(1))
            .max_blocking_threads(4)
            .thread_name("gateway")
            .on_thread_start(move || hollowmere_state::yield_to_voting(niceness))
            .enable_all()
            .build()?;
        let serving = Serving { gateway: self.clone(), address, runtime: Some(runtime) };
        let handle = serving.runtime.as_ref().expect("it was just set").handle().clone();
        let _entered = handle.enter();
        let listener = TcpListener::from_std(listener)?;
        handle.spawn(self.clone().accept(listener, http::router(self, routes)));
        handle.spawn(stream::announce(self.clone()));
        Ok(serving)
    }

    pub(crate) fn recent(&self) -> Arc<Recent> {
        self.recent.borrow().clone()
    }

    pub(crate) fn now(&self) -> Millis {
        self.now_us() / 1000
    }

    pub(crate) fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    pub(crate) fn admit(&self, action: Action, recent: &Recent) -> Result<(), Reason> {
        let submit = |action| self.source.submit(action);
        self.door.admit(action, recent, self.now(), self.source.is_busy(), submit)?;
        self.counters.admitted.fetch_add(1, Relaxed);
        Ok(())
    }

    pub(crate) fn count_refusal(&self, reason: Reason) {
        *self.counters.refused.lock().entry(reason).or_default() += 1;
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, router: Router) {
        let places = Arc::new(Semaphore::new(self.config.limits.connections as usize));
        loop {
            let (socket, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a player: is the limit on open files too low?");
                    tokio::time::sleep(Duration::from_millis(200)).await;
                    continue;
                }
            };
            match self.visitor(peer.ip(), &places) {
                Some(visitor) => drop(tokio::spawn(converse(socket, visitor, router.clone()))),
                None => {
                    self.counters.turned_away.fetch_add(1, Relaxed);
                    let _ = SockRef::from(&socket).send(http::TOO_MANY_CONNECTIONS);
                }
            }
        }
    }

    fn visitor(&self, address: IpAddr, places: &Arc<Semaphore>) -> Option<Visitor> {
        let place = places.clone().try_acquire_owned().ok()?;
        // Behind a proxy, an address is known only once a request names it.
        let lease = match self.config.limits.trust_forwarded_for {
            true => None,
            false => Some(self.addresses.connect(address)?),
        };
        Some(Visitor { address, _place: Arc::new((place, lease)) })
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        // A plain drop would block, which is not allowed inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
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
        socket.set_tcp_notsent_lowat(128 << 10)?;
        socket.set_tcp_user_timeout(Some(PATIENCE))?;
    }
    socket.bind(&address.into())?;
    // When a witness dies, its players all knock at once.
    socket.listen(16_384)?;
    Ok(socket.into())
}

async fn converse(socket: TcpStream, visitor: Visitor, router: Router) {
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(visitor.clone());
        router.clone().oneshot(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(64 << 10);
    // An error here is the peer's, and ends only its own connection.
    let _ = http.serve_connection(TokioIo::new(socket), service).with_upgrades().await;
}
