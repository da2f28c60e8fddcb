//! A witness's links to all others, without I/O: datagrams, messages and the time go in.
//!
//! A link is a QUIC connection between two seats' keys. Three things keep lost packets from costing
//! time: a congestion window that only congestion shrinks (`window.rs`), a stream of their own for
//! votes (`streams.rs`), and parity in place of resending (`parity.rs`). See `docs/internals/network.md`.

mod callers;
mod calls;
#[cfg(test)]
mod cheats;
mod contact;
pub mod followers;
mod link;
mod loss;
mod parity;
mod quic;
pub mod relay_stamps;
mod report;
mod roster;
mod stamps;
mod streams;
mod talk;
mod teachers;
mod tls;
mod twins;
mod window;

pub use quic::SILENCE_MAX;
pub use report::LinkReport;
pub use streams::Class;

/// What a model of the links must know of their redundancy.
pub mod redundancy {
    pub use super::{
        link::{PARITY_ROUND_TRIP_MIN, PAYLOAD_BYTES_MIN},
        loss::{LOSS_OF_A_FULL_PATH, parity_count},
        parity::{GROUP_MAX, GROUP_TIME, REPEATS},
    };
}

use crate::{Address, Backlog, Channel, Deliver, MARK_EVERY, To, Uplink, envelope, moment};
use bytes::{Bytes, BytesMut};
use callers::Callers;
use hollowmere_host::time;
use hollowmere_protocol::{
    Epoch, Founding, Upgrade, WitnessId,
    keys::{PublicKey, SecretKey},
};
use link::{Control, Hello, Link};
use parity::ConnectionId;
use quinn_proto::{ClientConfig, ConnectionHandle, DatagramEvent, Endpoint, Transmit};
use rand::{CryptoRng, RngExt};
use roster::Roster;
use stamps::Stamps;
use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    ops::{Index, IndexMut},
    sync::Arc,
    time::{Duration, Instant},
};
use teachers::Teachers;
use twins::Twins;

/// The versions of the protocol between witnesses that this build speaks, newest first. There is one for
/// each upgrade, so the version of a link tells the newest upgrade that both ends have.
pub const VERSIONS: &[&str; Upgrade::NEWEST.0 as usize] =
    &["hollowmere/5", "hollowmere/4", "hollowmere/3", "hollowmere/2"];
/// No witness sends a longer datagram.
const DATAGRAM_BYTES_MAX: usize = 1400;
const CHORES_EVERY: Duration = Duration::from_millis(50);
const CHORES_PER_BEACON: u64 = 4;
const CHORES_PER_SAMPLE: u64 = 20;

pub struct Setup {
    pub founding: Arc<Founding>,
    pub key: SecretKey,
    /// By the names on the cards.
    pub addresses: BTreeMap<String, Address>,
    pub versions: &'static [&'static str],
    /// Shown to the peers' operators.
    pub build: String,
    pub inbox: Arc<dyn Deliver>,
}

/// Datagrams for one address, one after another. Only the last may be shorter than `each_bytes`.
#[derive(Clone, Copy)]
pub struct Datagrams<'a> {
    pub to: SocketAddr,
    /// The own address that the peer has called.
    pub from: Option<IpAddr>,
    pub bytes: &'a [u8],
    pub each_bytes: usize,
}

/// Where datagrams go: to sockets, or into a test's network.
pub trait Wire: Send + Sync + 'static {
    /// Never waits, and may lose them.
    fn send(&self, datagrams: Datagrams);
}

/// Every connection, in whatever stage.
#[derive(Default)]
struct Table(BTreeMap<ConnectionHandle, Box<Link>>);

impl Index<ConnectionHandle> for Table {
    type Output = Link;

    fn index(&self, handle: ConnectionHandle) -> &Link {
        &self.0[&handle]
    }
}

impl IndexMut<ConnectionHandle> for Table {
    fn index_mut(&mut self, handle: ConnectionHandle) -> &mut Link {
        self.0.get_mut(&handle).expect("a handle ends with its link")
    }
}

impl Table {
    fn find(&self, is_meant: impl Fn(&Link) -> bool) -> Vec<ConnectionHandle> {
        self.0.iter().filter(|(_, link)| is_meant(link)).map(|(&handle, _)| handle).collect()
    }
}

pub struct Links {
    setup: Setup,
    wire: Arc<dyn Wire>,
    endpoint: Endpoint,
    dialling: ClientConfig,
    hello: Hello,
    /// Without this witness itself. Empty until its own key is on a card.
    roster: Roster,
    table: Table,
    ids: BTreeMap<ConnectionId, ConnectionHandle>,
    callers: Callers,
    twins: Twins,
    teachers: Teachers,
    lookups: Vec<(PublicKey, Address)>,
    /// See [`crate::Outbox::favor`].
    pub favored: Option<WitnessId>,
    /// The world's newest.
    upgrade: Upgrade,
    chores_at: Instant,
    chore_count: u64,
    /// The favored peer's link, if it has a new message to send.
    first: Option<ConnectionHandle>,
    buffer: Vec<u8>,
    pub uplink: Uplink,
    stamps: Stamps,
    noted_at: time::Instant,
    /// All links are about to send, so a stamp would cost no packet.
    has_broadcast: bool,
    /// By each link that was served in this turn.
    sent_bytes: Vec<u64>,
}

impl Links {
    /// All chance that shapes the traffic comes from `rng`, so that a test's course can be repeated.
    pub fn new(setup: Setup, wire: Arc<dyn Wire>, rng: &mut impl CryptoRng, now: Instant) -> Self {
        let (world, process) = (setup.founding.id(), rng.random());
        let (endpoint, dialling) = quic::endpoint(&setup.key, &world, setup.versions, rng.random());
        Self {
            wire,
            endpoint,
            dialling,
            hello: Hello { process, build: setup.build.clone() },
            roster: Self::roster(&setup),
            table: Table::default(),
            ids: BTreeMap::new(),
            callers: Callers::new(setup.founding.committees.newest().size()),
            twins: Twins::new(&world, setup.key.clone(), process),
            teachers: Teachers::default(),
            lookups: Vec::new(),
            favored: None,
            upgrade: Upgrade::NONE,
            chores_at: now,
            chore_count: 0,
            first: None,
            buffer: Vec::new(),
            uplink: Uplink::measured(),
            stamps: Stamps::default(),
            noted_at: time::Instant::default(),
            has_broadcast: false,
            sent_bytes: Vec::new(),
            setup,
        }
    }

    fn roster(Setup { founding, key, addresses, .. }: &Setup) -> Roster {
        let (mut roster, own) = (Roster::new(founding, addresses), key.public());
        let has_card = founding.committees.cards().any(|card| card.ed25519 == own);
        roster.peers.retain(|key, _| has_card && *key != own);
        roster
    }

    /// In the newest committee that is known.
    pub(crate) fn seat_count(&self) -> usize {
        self.setup.founding.committees.newest().size()
    }

    /// A message for a peer without a link is dropped.
    pub fn handle_message(&mut self, to: To, channel: Channel, message: Bytes, now: Instant) {
        let epoch = envelope::epoch_of(&message);
        if epoch > self.roster.newest {
            self.follow_committees(now);
        }
        let frame = streams::frame(channel as u8, message);
        self.has_broadcast |= to == To::All;
        for peer in self.roster.peers.values() {
            if let Some(&seat) = peer.seats.get(&epoch)
                && (to == To::All || to == To::One(seat))
                && let Some((handle, _)) = peer.contact.chosen
            {
                self.table[handle].push(Class::of(channel), frame.clone());
                if self.favored == Some(seat) {
                    self.first = Some(handle);
                }
            }
        }
    }

    /// Of each link that is up, with its peer's seat in each epoch.
    pub fn backlogs(&self) -> Vec<(Epoch, WitnessId, Backlog)> {
        let mut backlogs = Vec::new();
        for peer in self.roster.peers.values() {
            let Some((handle, _)) = peer.contact.chosen else { continue };
            let backlog = self.table[handle].backlog();
            backlogs.extend(peer.seats.iter().map(|(&epoch, &seat)| (epoch, seat, backlog)));
        }
        backlogs
    }

    /// For the fuzzer: writes bytes, which need be no frame, on this stream of each link.
    #[doc(hidden)]
    pub fn write_unframed(&mut self, class: Class, bytes: Bytes) {
        for handle in self.table.find(Link::is_welcomed) {
            self.table[handle].push(class, [Bytes::new(), bytes.clone()]);
        }
    }

    /// `to` is the own address at which it arrived.
    pub fn handle_datagram(
        &mut self,
        from: SocketAddr,
        to: Option<IpAddr>,
        datagram: &[u8],
        now: Instant,
    ) {
        if datagram.len() > DATAGRAM_BYTES_MAX {
            return;
        }
        if !parity::is_parity(datagram) {
            return self.handle_quic(from, to, datagram, now);
        }
        if let Some(&handle) = parity::connection_id(datagram).and_then(|id| self.ids.get(&id)) {
            let parity = Bytes::copy_from_slice(datagram);
            for restored in self.table[handle].restorer.handle_parity(parity, now) {
                self.handle_quic(from, to, &restored, now);
            }
        }
    }

    fn handle_quic(&mut self, from: SocketAddr, to: Option<IpAddr>, datagram: &[u8], now: Instant) {
        self.buffer.clear();
        match self.endpoint.handle(now, from, to, None, BytesMut::from(datagram), &mut self.buffer)
        {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let Some(link) = self.table.0.get_mut(&handle) else { return };
                // A peer that could move its link could aim our traffic at somebody else.
                if from.ip() != link.connection.remote_address().ip() {
                    return;
                }
                link.connection.handle_event(event);
                link.wake_at = None;
                if let Some(id) = parity::connection_id(datagram).filter(|_| link.is_welcomed()) {
                    link.handle_datagram(datagram);
                    if link.id != Some(id) {
                        link.id.replace(id).and_then(|old| self.ids.remove(&old));
                        self.ids.insert(id, handle);
                    }
                }
            }
            Some(DatagramEvent::NewConnection(call)) => self.answer(call, now),
            Some(DatagramEvent::Response(response)) => {
                quic::shorten_reset(&mut self.buffer);
                self.respond(&response);
            }
            None => {}
        }
    }

    /// Sends what the endpoint has left in the buffer. That is always shorter than what it answers.
    fn respond(&self, response: &Transmit) {
        let (to, from, bytes) = (response.destination, response.src_ip, &self.buffer);
        self.wire.send(Datagrams { to, from, bytes, each_bytes: bytes.len() });
    }

    /// Delivers and sends all that is due. Returns when to call it again, if nothing comes first.
    pub fn poll(&mut self, now: Instant) -> Instant {
        if now >= self.chores_at {
            self.do_chores(now);
        }
        let stamp_count = self.put_notes(moment(now));
        let mut due = self.table.find(|link| link.wake_at.is_none_or(|at| at <= now));
        if let Some(first) = self.first.take()
            && let Some(at) = due.iter().position(|&handle| handle == first)
        {
            due.rotate_left(at);
        }
        for handle in due {
            // Serving one link can end another.
            if self.table.0.contains_key(&handle)
                && let Err(why) = self.serve(handle, now)
            {
                self.end(handle, &why, now);
            }
        }
        self.tell_uplink(stamp_count, moment(now));
        let wakes = self.table.0.values().map(|link| link.wake_at.unwrap_or(now));
        let mark_at = self.mark_at().map(|at| now + (at - moment(now)));
        wakes.chain(mark_at).fold(self.chores_at, Instant::min)
    }

    /// Gives each peer's link the stamp and the answers that are due. Returns on how many there is a stamp.
    fn put_notes(&mut self, now: time::Instant) -> Option<usize> {
        let rides_along =
            std::mem::take(&mut self.has_broadcast) && now >= self.noted_at + MARK_EVERY;
        let is_wanted = self.mark_at().is_some_and(|at| at <= now);
        if !rides_along && !is_wanted {
            return None;
        }
        let stamp = (is_wanted || self.uplink.has_players(now)).then_some(self.stamps.number);
        let mut stamp_count = 0;
        for (handle, _) in self.roster.peers.values().filter_map(|peer| peer.contact.chosen) {
            let link = &mut self.table[handle];
            let counts = link.counts();
            if let Some(note) = link.stamper.note(stamp, counts, now) {
                stamp_count += usize::from(note.stamp.is_some());
                link.tell(&Control::Note(note));
            }
        }
        self.noted_at = now;
        stamp.map(|_| stamp_count)
    }

    fn mark_at(&self) -> Option<time::Instant> {
        self.uplink.wants_mark_at(self.noted_at + MARK_EVERY)
    }

    fn tell_uplink(&mut self, stamp_count: Option<usize>, now: time::Instant) {
        // The median peer's stamp left behind the first half of the links.
        let (first, rest) = self.sent_bytes.split_at(self.sent_bytes.len() / 2);
        self.uplink.count_peers(first.iter().sum(), now);
        if let Some(count) = stamp_count {
            self.stamps.handle_sent(self.uplink.mark(now), count);
        }
        self.uplink.count_peers(rest.iter().sum(), now);
        self.sent_bytes.clear();
        while let Some(reading) = self.stamps.poll(self.seat_count() - 1, now) {
            self.uplink.handle_reading(reading, now);
        }
    }

    fn do_chores(&mut self, now: Instant) {
        (self.chores_at, self.chore_count) = (now + CHORES_EVERY, self.chore_count + 1);
        self.follow_committees(now);
        self.tend_calls(now);
        for peer in self.roster.peers.values() {
            if self.chore_count.is_multiple_of(CHORES_PER_BEACON) {
                peer.contact.introduce_twins(&mut self.table);
            }
            if self.chore_count.is_multiple_of(CHORES_PER_SAMPLE)
                && let Some((handle, _)) = peer.contact.chosen
            {
                self.table[handle].sample_loss();
            }
        }
    }

    fn follow_committees(&mut self, now: Instant) {
        if self.roster.newest == self.setup.founding.committees.newest().epoch() {
            return;
        }
        self.callers.resize(self.setup.founding.committees.newest().size());
        for (key, old) in std::mem::replace(&mut self.roster, Self::roster(&self.setup)).peers {
            if let Some(peer) = self.roster.peers.get_mut(&key) {
                peer.contact = old.contact;
                continue;
            }
            for handle in self.table.find(|link| link.key == Some(key)) {
                self.end(handle, &calls::End::NoSeat, now);
            }
        }
        for handle in self.table.find(Link::awaits_welcome) {
            self.table[handle].wake_at = None;
        }
    }
}
