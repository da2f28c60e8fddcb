//! Runs the [`Links`] on real sockets, in a thread of their own.

mod probe;
mod udp;

pub use probe::probe;
pub use udp::Sockets;

use crate::{
    Backlog, Channel, Outbox, To, Uplink,
    links::{LinkReport, Links, Setup, Wire},
};
use bytes::Bytes;
use futures::{FutureExt, future::LocalBoxFuture};
use hollowmere_protocol::{Epoch, Upgrade, WitnessId, keys::PublicKey};
use mio::{Events, Poll, Token, Waker};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    sync::{
        Arc, Weak,
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};
use udp::Buffers;

const WAKER: Token = Token(usize::MAX);
/// Messages on their way to the thread, which takes them all at each turn.
const HANDED_MAX: usize = 16_384;
/// After a turn in which something came, so that the next takes many peers' datagrams for one wake-up.
/// A message to send ends it.
const REST: Duration = Duration::from_millis(2);
/// A turn that took so many datagrams from one socket is followed by no rest, or the socket could overflow.
const BUSY_DATAGRAMS: usize = 48;
const REPORT_EVERY: Duration = Duration::from_millis(500);
const BACKLOGS_EVERY: Duration = Duration::from_millis(20);

type Message = (To, Channel, Bytes);
type Lookup = (PublicKey, LocalBoxFuture<'static, io::Result<Vec<SocketAddr>>>);

/// A witness's running links. They end when this is dropped.
pub struct Network {
    messages: SyncSender<Message>,
    waker: Waker,
    favored: Mutex<Option<WitnessId>>,
    upgrade: Mutex<Upgrade>,
    shared_upgrades: Mutex<Vec<(PublicKey, Upgrade)>>,
    reports: Mutex<Vec<LinkReport>>,
    backlogs: Mutex<Vec<(Epoch, WitnessId, Backlog)>>,
    uplink: Uplink,
}

impl Network {
    /// For whoever else sends on this machine's link.
    pub fn uplink(&self) -> Uplink {
        self.uplink.clone()
    }

    /// The names of the peers whose keys two processes use.
    pub fn twins(&self) -> Vec<String> {
        self.reports.lock().iter().filter(|it| it.has_twin).map(|it| it.name.clone()).collect()
    }

    /// See [`Links::handle_upgrade`].
    pub fn handle_upgrade(&self, upgrade: Upgrade) {
        *self.upgrade.lock() = upgrade;
    }

    /// See [`Links::shared_upgrades`].
    pub fn shared_upgrades(&self) -> Vec<(PublicKey, Upgrade)> {
        self.shared_upgrades.lock().clone()
    }

    pub fn reports(&self) -> Vec<LinkReport> {
        self.reports.lock().clone()
    }
}

impl Outbox for Network {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let _ = self.messages.try_send((to, channel, message));
        let _ = self.waker.wake();
    }

    fn backlogs(&self, epoch: Epoch) -> Vec<(WitnessId, Backlog)> {
        let all = self.backlogs.lock();
        all.iter().filter(|it| it.0 == epoch).map(|&(_, seat, backlog)| (seat, backlog)).collect()
    }

    fn favor(&self, peer: WitnessId) {
        *self.favored.lock() = Some(peer);
    }
}

/// Keeps a link to every witness, as the founding record learns of them. A newcomer's links open
/// once its key is on a card. `wire` is `sockets`, or something that leads to them.
pub fn connect(
    setup: Setup,
    sockets: Arc<Sockets>,
    wire: Arc<dyn Wire>,
) -> io::Result<Arc<Network>> {
    let poll = Poll::new()?;
    sockets.register(poll.registry())?;
    let (messages, handed) = mpsc::sync_channel(HANDED_MAX);
    let waker = Waker::new(poll.registry(), WAKER)?;
    let (favored, upgrade, shared_upgrades, reports, backlogs) = Default::default();
    let links = Links::new(setup, wire, &mut rand::rng(), Instant::now());
    let uplink = links.uplink.clone();
    let network = Arc::new(Network {
        messages,
        waker,
        favored,
        upgrade,
        shared_upgrades,
        reports,
        backlogs,
        uplink,
    });
    let seat_count = links.seat_count();
    let driver =
        Driver { links, sockets, seat_count, poll, handed, network: Arc::downgrade(&network) };
    thread::Builder::new().name("links".into()).spawn(move || driver.run())?;
    Ok(network)
}

struct Driver {
    links: Links,
    sockets: Arc<Sockets>,
    /// The sockets are enough for so many seats.
    seat_count: usize,
    poll: Poll,
    handed: Receiver<Message>,
    network: Weak<Network>,
}

impl Driver {
    fn run(mut self) {
        let (mut events, mut buffers) = (Events::with_capacity(128), Buffers::default());
        let mut lookups = Vec::new();
        // Sockets take turns, so that a flood on one holds up neither the others nor what we send.
        let mut readable = BTreeSet::new();
        let [mut report_at, mut backlogs_at] = [Instant::now(); 2];
        let mut interrupting = None;
        while let Some(favored) = self.network.upgrade().map(|it| *it.favored.lock()) {
            self.links.favored = favored;
            let (now, mut most_received) = (Instant::now(), 0);
            readable.retain(|&socket| {
                let mut received = 0;
                self.sockets.receive(socket, &mut buffers, |from, to, datagram| {
                    self.links.handle_datagram(from, to, datagram, now);
                    received += 1;
                    most_received = received.max(most_received);
                })
            });
            let handed = interrupting.take().into_iter().chain(self.handed.try_iter());
            for (to, channel, message) in handed.take(HANDED_MAX) {
                self.links.handle_message(to, channel, message, now);
            }
            self.tend_lookups(&mut lookups, now);
            let wake_at = self.links.poll(Instant::now());
            if now >= report_at
                && let Some(network) = self.network.upgrade()
            {
                *network.reports.lock() = self.links.reports();
                *network.shared_upgrades.lock() = self.links.shared_upgrades();
                report_at = now + REPORT_EVERY;
                let wanted = self.links.seat_count();
                if wanted > self.seat_count && self.sockets.grow_to(wanted).is_ok() {
                    self.seat_count = wanted;
                }
            }
            if now >= backlogs_at
                && let Some(network) = self.network.upgrade()
            {
                self.links.handle_upgrade(*network.upgrade.lock(), now);
                *network.backlogs.lock() = self.links.backlogs();
                backlogs_at = now + BACKLOGS_EVERY;
            }
            if (1..BUSY_DATAGRAMS).contains(&most_received) && readable.is_empty() {
                interrupting = self.handed.recv_timeout(now + REST - Instant::now()).ok();
            }
            let is_idle = readable.is_empty() && interrupting.is_none();
            let wait = if is_idle { wake_at - Instant::now() } else { Duration::ZERO };
            if let Err(error) = self.poll.poll(&mut events, Some(wait)) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
            }
            readable.extend(events.iter().map(|event| event.token()).filter(|it| *it != WAKER));
        }
    }

    /// An answer wakes nobody, since the links want a turn several times a second anyway.
    fn tend_lookups(&mut self, lookups: &mut Vec<Lookup>, now: Instant) {
        while let Some((key, address)) = self.links.poll_lookup() {
            lookups.push((key, async move { address.resolve().await }.boxed_local()));
        }
        lookups.retain_mut(|(key, lookup)| {
            lookup.now_or_never().map(|found| self.links.handle_lookup(*key, found, now)).is_none()
        });
    }
}
