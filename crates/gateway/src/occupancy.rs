//! Who holds the gateway's connections and its memory, and who has to leave when either runs out.
//!
//! That is the newest holder in the address that holds the most, in the network that holds the most.
//!
//! A connection begins in the **lobby**, and leaves it when its stream gets a [place](crate::Places).
//! Only those in the lobby make room for a new connection, so no request or login costs a player
//! its stream. If no network has many there, the one that has been quiet for longest leaves.
//! But while the lobby has no more than the files that are kept for it, the newest spectator makes room.

use crate::{Fair, Limits, Origin, Sender};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// Connections that were displaced and are not closed yet. Each still has a file descriptor.
const LEAVING_MAX: usize = 128;
/// A network with more connections in a full lobby is the first to lose one. A follower needs no more.
const LOBBY_SHARE: u64 = 32;

pub(crate) struct Occupancy {
    limits: Limits,
    memory_bytes: AtomicU64,
    descriptors: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// By their numbers.
    connections: HashMap<u64, Connection>,
    by_address: HashMap<u64, u32>,
    /// The calls to leave of those in the lobby, with their numbers.
    lobby: Fair<(u64, Arc<Notify>)>,
    /// Their numbers, by [`Connection::heard`].
    by_silence: BTreeMap<u64, u64>,
    /// Their calls to leave, by their numbers.
    spectators: BTreeMap<u64, Arc<Notify>>,
    memory: Fair<Holding>,
    /// How many holdings have each shared buffer, by its place in memory. Every holder answers for
    /// the whole buffer when room is made, but in `bytes` it counts once.
    sharers: BTreeMap<Span, usize>,
    bytes: u64,
}

struct Connection {
    path: [u64; 3],
    /// An id that was new at its last request. `None` outside the lobby.
    heard: Option<u64>,
}

/// The address and the length of a buffer.
type Span = (usize, usize);

struct Holding {
    leave: Arc<Notify>,
    own_bytes: u64,
    shared: Vec<Span>,
}

/// Who is at the other end. Goes with each request, and keeps the connection counted.
#[derive(Clone)]
pub(crate) struct Visitor {
    pub sender: Sender,
    stay: Arc<Stay>,
}

struct Stay {
    occupancy: Arc<Occupancy>,
    number: u64,
    leave: Arc<Notify>,
    _descriptor: OwnedSemaphorePermit,
}

/// Memory that is counted until this is dropped.
pub(crate) struct Held {
    occupancy: Arc<Occupancy>,
    path: [u64; 3],
}

impl Occupancy {
    pub fn new(limits: Limits, memory_bytes: u64) -> Arc<Self> {
        let descriptors = Arc::new(Semaphore::new(limits.connections as usize + LEAVING_MAX));
        let memory_bytes = memory_bytes.into();
        Arc::new(Self { limits, memory_bytes, descriptors, state: Mutex::default() })
    }

    pub fn set_memory_bytes(&self, bytes: u64) {
        self.memory_bytes.store(bytes, Relaxed);
    }

    /// Leave to accept one connection. Without this wait, a flood of newcomers could displace
    /// connections faster than they close, until the witness can open no file.
    pub async fn descriptor(&self) -> OwnedSemaphorePermit {
        self.descriptors.clone().acquire_owned().await.expect("it is never closed")
    }

    /// `None` if the newcomer itself is the one who has to leave.
    pub fn enter(
        self: &Arc<Self>,
        peer: IpAddr,
        descriptor: OwnedSemaphorePermit,
    ) -> Option<Visitor> {
        let mut state = self.state.lock();
        let (sender, leave) = (Sender::new(peer.into(), state.new_id()), Arc::default());
        // A proxy's connections all have its address, until their requests name the real ones.
        if !self.limits.trust_forwarded_for && self.is_full_at(&state, sender.origin) {
            return None;
        }
        let [.., number] = sender.path();
        state.insert(sender.path(), Some(Arc::clone(&leave)));
        if state.connections.len() > self.limits.connections as usize
            && state.displace(self.limits.lobby_files()) == number
        {
            return None;
        }
        let stay = Stay { occupancy: self.clone(), number, leave, _descriptor: descriptor };
        Some(Visitor { sender, stay: Arc::new(stay) })
    }

    /// For a sender that has no connection here.
    pub fn new_number(&self) -> u64 {
        self.state.lock().new_id()
    }

    pub fn connections(&self) -> u64 {
        self.state.lock().connections.len() as u64
    }

    pub fn bytes(&self) -> u64 {
        self.state.lock().bytes
    }

    pub fn is_over_full(&self, origin: Origin) -> bool {
        self.state.lock().by_address.get(&origin.address())
            > Some(&self.limits.connections_per_address)
    }

    fn is_full_at(&self, state: &State, origin: Origin) -> bool {
        let held = state.by_address.get(&origin.address());
        held.is_some_and(|&held| held >= self.limits.connections_per_address)
    }
}

impl Visitor {
    /// Notes a request, and the address that a proxy named in it. Fails if that address has too many connections.
    pub fn handle_request(&mut self, named: Option<Origin>) -> bool {
        self.sender.origin = named.unwrap_or(self.sender.origin);
        let (Stay { occupancy, number, leave, .. }, path) = (&*self.stay, self.sender.path());
        let mut state = occupancy.state.lock();
        let moves = state.connections.get(number).is_none_or(|known| known.path != path);
        if named.is_some_and(|origin| moves && occupancy.is_full_at(&state, origin)) {
            return false;
        }
        if state.remove(*number) {
            state.insert(path, Some(leave.clone()));
        }
        true
    }

    /// For a stream that has got a place.
    pub fn leave_lobby(&self) {
        let mut state = self.stay.occupancy.state.lock();
        if state.remove(self.stay.number) {
            state.insert(self.sender.path(), None);
        }
    }

    /// For a stream that has got a spectator's place.
    pub fn give_way(&self) {
        let mut state = self.stay.occupancy.state.lock();
        if state.connections.contains_key(&self.stay.number) {
            state.spectators.insert(self.stay.number, self.call_to_leave());
        }
    }

    /// Whoever notifies this ends [`Self::displaced`].
    pub fn call_to_leave(&self) -> Arc<Notify> {
        self.stay.leave.clone()
    }

    /// Counts memory that waits for this visitor. If that is too much in all, somebody is displaced.
    /// The caller keeps the `shared` buffers alive for as long as the result.
    pub fn hold(&self, own_bytes: u64, shared: &[Bytes]) -> Held {
        let occupancy = self.stay.occupancy.clone();
        let shared = Vec::from_iter(shared.iter().map(|part| (part.as_ptr().addr(), part.len())));
        let weight = own_bytes + shared.iter().map(|&(_, length)| length as u64).sum::<u64>();
        let mut state = occupancy.state.lock();
        let origin = self.sender.origin;
        let path = [origin.network(), origin.address(), state.new_id()];
        let holding = Holding { leave: self.stay.leave.clone(), own_bytes, shared };
        state.count(&holding);
        state.memory.push(&path, weight, holding);
        while state.bytes > occupancy.memory_bytes.load(Relaxed) {
            let loser = state.memory.pop_heaviest().expect("all bytes have a holder");
            state.release(&loser);
            loser.leave.notify_one();
        }
        drop(state);
        Held { occupancy, path }
    }

    /// Returns when the connection has to be closed, at once, to make room.
    pub async fn displaced(&self) {
        self.stay.leave.notified().await;
    }
}

impl State {
    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// With a call to leave, the connection is in the lobby.
    fn insert(&mut self, path: [u64; 3], leave: Option<Arc<Notify>>) {
        let [_, address, number] = path;
        let heard = leave.map(|leave| {
            let heard = self.new_id();
            self.lobby.push(&path, 1, (number, leave));
            self.by_silence.insert(heard, number);
            heard
        });
        *self.by_address.entry(address).or_default() += 1;
        self.connections.insert(number, Connection { path, heard });
    }

    /// Returns whether the connection was counted, which one that was told to leave is not.
    fn remove(&mut self, number: u64) -> bool {
        let Some(Connection { path, heard }) = self.connections.remove(&number) else {
            return false;
        };
        self.spectators.remove(&number);
        if let Some(heard) = heard {
            self.lobby.remove(&path);
            self.by_silence.remove(&heard);
        }
        let held = self.by_address.get_mut(&path[1]).expect("the connection was counted");
        *held -= 1;
        if *held == 0 {
            self.by_address.remove(&path[1]);
        }
        true
    }

    /// Tells a spectator or one connection of the lobby to leave, and returns its number.
    fn displace(&mut self, lobby_files: u32) -> u64 {
        let loser = if self.by_silence.len() <= lobby_files as usize && !self.spectators.is_empty()
        {
            self.spectators.pop_last()
        } else if self.lobby.weight_max() > LOBBY_SHARE {
            self.lobby.pop_heaviest()
        } else {
            let quietest = self.by_silence.values().next();
            quietest.and_then(|number| self.lobby.remove(&self.connections[number].path).pop())
        };
        let (number, leave) = loser.expect("the newcomer is in the lobby");
        self.remove(number);
        leave.notify_one();
        number
    }

    fn count(&mut self, holding: &Holding) {
        self.bytes += holding.own_bytes;
        for &span in &holding.shared {
            let sharers = self.sharers.entry(span).or_default();
            *sharers += 1;
            if *sharers == 1 {
                self.bytes += span.1 as u64;
            }
        }
    }

    fn release(&mut self, holding: &Holding) {
        self.bytes -= holding.own_bytes;
        for span in &holding.shared {
            let sharers = self.sharers.get_mut(span).expect("the holding was counted");
            *sharers -= 1;
            if *sharers == 0 {
                self.sharers.remove(span);
                self.bytes -= span.1 as u64;
            }
        }
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        self.occupancy.state.lock().remove(self.number);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut state = self.occupancy.state.lock();
        for holding in state.memory.remove(&self.path) {
            state.release(&holding);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    fn enter(occupancy: &Arc<Occupancy>, address: &str) -> Option<Visitor> {
        // These tests keep those who were displaced, to count them.
        occupancy.descriptors.add_permits(1);
        occupancy.enter(address.parse().unwrap(), occupancy.descriptor().now_or_never().unwrap())
    }

    fn count_displaced(visitors: &[Visitor]) -> usize {
        visitors.iter().filter(|visitor| visitor.displaced().now_or_never().is_some()).count()
    }

    #[test]
    fn newcomers_get_into_a_full_gateway_at_the_cost_of_those_who_filled_it() {
        let ipv4: fn(u32) -> String = |index| format!("10.0.{}.1", index % 72);
        for attacker in [ipv4, |index| format!("2001:db8:0:{index:x}::1")] {
            let occupancy = Occupancy::new(Limits::default(), 0);
            let flood = || (0..18_000).filter_map(|index| enter(&occupancy, &attacker(index)));
            let idle = Vec::from_iter(flood());
            let alone = (0..1_000).map(|index| format!("11.{}.{}.1", index / 256, index % 256));
            let honest = alone.chain((0..200).map(|_| "192.0.2.1".into()));
            let honest = Vec::from_iter(honest.map(|address| enter(&occupancy, &address).unwrap()));
            let _again = Vec::from_iter(flood());
            assert_eq!((count_displaced(&honest), occupancy.connections()), (0, 18_000));
            assert!(count_displaced(&idle) >= 1_200);
        }
    }

    #[test]
    fn nobody_is_accepted_while_too_many_who_were_displaced_are_still_open() {
        let occupancy = Occupancy::new(Limits { connections: 500, ..Limits::default() }, 0);
        let accept = |index: usize| {
            let address = [10, (index / 500) as u8, 0, 1].into();
            occupancy.enter(address, occupancy.descriptor().now_or_never()?)
        };
        let mut open = Vec::from_iter((0..1_000).map_while(accept));
        assert_eq!(open.len(), 500 + LEAVING_MAX);
        drop(open.remove(499));
        assert!(accept(999).is_some());
    }

    #[test]
    fn a_full_gateway_keeps_those_who_are_playing_even_if_they_share_an_address() {
        let occupancy = Occupancy::new(Limits { connections: 99, ..Limits::default() }, 0);
        let inside = Vec::from_iter((0..99).map(|_| enter(&occupancy, "192.0.2.1").unwrap()));
        inside.iter().for_each(Visitor::leave_lobby);
        assert!((0..20).all(|index| enter(&occupancy, &format!("10.0.{index}.1")).is_none()));
        assert_eq!(count_displaced(&inside), 0);
    }

    #[test]
    fn among_equals_in_a_full_lobby_the_quietest_leaves() {
        let occupancy = Occupancy::new(Limits { connections: 3, ..Limits::default() }, 0);
        let enter = |index| enter(&occupancy, &format!("10.0.{index}.1")).unwrap();
        let mut lobby = Vec::from_iter((0..3).map(enter));
        assert!(lobby[0].handle_request(None));
        lobby.push(enter(3));
        assert_eq!(Vec::from_iter(lobby.chunks(1).map(count_displaced)), [0, 1, 0, 0]);
    }

    #[test]
    fn a_shared_buffer_counts_once_and_whoever_holds_the_most_memory_makes_room() {
        let occupancy = Occupancy::new(Limits::default(), 10_000_000);
        let visitors = |count, address| {
            Vec::from_iter((0..count).map(|_| enter(&occupancy, address).unwrap()))
        };
        let (crowd, hoarders) = (visitors(5, "192.0.2.1"), visitors(20, "198.51.100.1"));
        let scene = [Bytes::from(vec![0; 1_000_000])];
        let mut held = Vec::from_iter(crowd.iter().map(|visitor| visitor.hold(0, &scene)));
        assert_eq!(occupancy.bytes(), 1_000_000);
        held.extend(hoarders.iter().map(|visitor| visitor.hold(1_000_000, &[])));
        assert_eq!((count_displaced(&crowd), count_displaced(&hoarders)), (0, 11));
        drop(held);
        assert_eq!(occupancy.bytes(), 0);
    }
}
