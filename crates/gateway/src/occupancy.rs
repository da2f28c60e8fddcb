//! Who holds the gateway's connections and its memory, and who has to leave when either runs out.
//!
//! That is always the newest holder in the address that holds the most, in the network that holds
//! the most. So whoever stays within an equal share is never displaced, and always gets in.

use crate::{Fair, Limits, Origin, Sender, limits::MB};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, net::IpAddr, sync::Arc};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// Connections that were displaced and are not closed yet. Each still has a file descriptor.
const LEAVING_MAX: usize = 128;

pub(crate) struct Occupancy {
    limits: Limits,
    descriptors: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// Each connection's call to leave.
    connections: Fair<Arc<Notify>>,
    memory: Fair<Holding>,
    /// How many holdings have each shared buffer, by its place in memory. Every holder answers for
    /// the whole buffer when room is made, but in `bytes` it counts once.
    sharers: BTreeMap<Span, usize>,
    bytes: u64,
}

/// The address and the length of a buffer.
type Span = (usize, usize);

struct Holding {
    leave: Arc<Notify>,
    own_bytes: u64,
    shared: Vec<Span>,
}

/// Who is at the other end. Goes with each request, and keeps the connection's place.
#[derive(Clone)]
pub(crate) struct Visitor {
    pub sender: Sender,
    place: Arc<Place>,
}

struct Place {
    occupancy: Arc<Occupancy>,
    path: Mutex<[u64; 3]>,
    leave: Arc<Notify>,
    _descriptor: OwnedSemaphorePermit,
}

/// Memory that is counted until this is dropped.
pub(crate) struct Held {
    occupancy: Arc<Occupancy>,
    path: [u64; 3],
}

impl Occupancy {
    pub fn new(limits: Limits) -> Arc<Self> {
        let descriptors = Arc::new(Semaphore::new(limits.connections as usize + LEAVING_MAX));
        Arc::new(Self { limits, descriptors, state: Mutex::default() })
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
        state.connections.push(&sender.path(), 1, Arc::clone(&leave));
        if state.connections.weight(&[]) > u64::from(self.limits.connections) {
            let loser = state.connections.pop_heaviest().expect("there is the newcomer");
            if Arc::ptr_eq(&loser, &leave) {
                return None;
            }
            loser.notify_one();
        }
        let place = Place {
            occupancy: self.clone(),
            path: sender.path().into(),
            leave,
            _descriptor: descriptor,
        };
        Some(Visitor { sender, place: Arc::new(place) })
    }

    pub fn connections(&self) -> u64 {
        self.state.lock().connections.weight(&[])
    }

    pub fn bytes(&self) -> u64 {
        self.state.lock().bytes
    }

    fn is_full_at(&self, state: &State, origin: Origin) -> bool {
        let held = state.connections.weight(&[origin.network(), origin.address()]);
        held >= u64::from(self.limits.connections_per_address)
    }
}

impl Visitor {
    /// Counts the connection under the address that a proxy named. Fails if that has too many.
    pub fn move_to(&mut self, origin: Origin) -> bool {
        self.sender.origin = origin;
        let (occupancy, mut path) = (&self.place.occupancy, self.place.path.lock());
        if *path == self.sender.path() {
            return true;
        }
        let mut state = occupancy.state.lock();
        if occupancy.is_full_at(&state, origin) {
            return false;
        }
        // If there is nothing to move, the connection has been told to leave.
        for leave in state.connections.remove(&*path) {
            state.connections.push(&self.sender.path(), 1, leave);
        }
        *path = self.sender.path();
        true
    }

    /// Counts memory that waits for this visitor. If that is too much in all, somebody is displaced.
    /// The caller keeps the `shared` buffers alive for as long as the result.
    pub fn hold(&self, own_bytes: u64, shared: &[Bytes]) -> Held {
        let occupancy = self.place.occupancy.clone();
        let shared = Vec::from_iter(shared.iter().map(|part| (part.as_ptr().addr(), part.len())));
        let weight = own_bytes + shared.iter().map(|&(_, length)| length as u64).sum::<u64>();
        let mut state = occupancy.state.lock();
        let origin = self.sender.origin;
        let path = [origin.network(), origin.address(), state.new_id()];
        let holding = Holding { leave: self.place.leave.clone(), own_bytes, shared };
        state.count(&holding);
        state.memory.push(&path, weight, holding);
        while state.bytes > u64::from(occupancy.limits.memory_mb) * MB {
            let loser = state.memory.pop_heaviest().expect("all bytes have a holder");
            state.release(&loser);
            loser.leave.notify_one();
        }
        drop(state);
        Held { occupancy, path }
    }

    /// Returns when the connection has to be closed, at once, to make room.
    pub async fn displaced(&self) {
        self.place.leave.notified().await;
    }
}

impl State {
    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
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

impl Drop for Place {
    fn drop(&mut self) {
        self.occupancy.state.lock().connections.remove(self.path.get_mut());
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
            let occupancy = Occupancy::new(Limits::default());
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
        let occupancy = Occupancy::new(Limits { connections: 500, ..Limits::default() });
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
    fn among_equals_a_full_gateway_keeps_those_who_are_playing() {
        let occupancy = Occupancy::new(Limits { connections: 9, ..Limits::default() });
        let all = (0..20).filter_map(|index| enter(&occupancy, &format!("10.0.{index}.1")));
        let inside = Vec::from_iter(all);
        assert_eq!((inside.len(), count_displaced(&inside)), (9, 0));
    }

    #[test]
    fn a_shared_buffer_counts_once_and_whoever_holds_the_most_memory_makes_room() {
        let occupancy = Occupancy::new(Limits { memory_mb: 10, ..Limits::default() });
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
