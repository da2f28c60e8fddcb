//! Who may begin a handshake. Every caller has first shown that it receives at its address.
//!
//! Each network has a rate of its own, and those at which no witness is known share one more.
//! Half of that is kept for networks that have not called for a second.
//! When all places are taken, the network that holds the most gives up its oldest.

use crate::moment;
use hollowmere_host::Budget;
use quinn_proto::ConnectionHandle;
use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    time::{Duration, Instant},
};

const PLACES: usize = 512;
/// A handshake takes about 0.2 ms.
const STRANGERS_PER_S: u64 = 500;

pub struct Callers {
    /// All witnesses may share one address, and start together.
    new_rate: Budget,
    networks: BTreeMap<IpAddr, Network>,
    strangers: Budget,
    place_count: usize,
}

struct Network {
    rate: Budget,
    admitted_at: Option<Instant>,
    /// Oldest first.
    places: Vec<ConnectionHandle>,
}

impl Network {
    fn is_quiet(&self, now: Instant) -> bool {
        self.admitted_at.is_none_or(|at| now >= at + Duration::from_secs(1))
    }
}

/// An IPv4 address, or the /48 that one IPv6 site commonly has.
pub fn network_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into(),
    }
}

fn rate_among(witness_count: usize) -> Budget {
    Budget::per_second(20, 20 + 2 * witness_count as u64)
}

impl Callers {
    pub fn new(witness_count: usize) -> Self {
        Self {
            new_rate: rate_among(witness_count),
            networks: BTreeMap::new(),
            strangers: Budget::per_second(STRANGERS_PER_S, STRANGERS_PER_S),
            place_count: 0,
        }
    }

    /// At a hand-over. Every network's rate starts full.
    pub fn resize(&mut self, witness_count: usize) {
        self.new_rate = rate_among(witness_count);
        self.networks.values_mut().for_each(|network| network.rate = self.new_rate);
    }

    pub fn admits(&mut self, from: IpAddr, is_known: bool, now: Instant) -> bool {
        let is_quiet = self.networks.get(&network_of(from)).is_none_or(|it| it.is_quiet(now));
        let kept = if is_quiet { 0 } else { STRANGERS_PER_S / 2 };
        let is_admitted = (is_known || self.strangers.left(moment(now)) > kept)
            && self.network(from).rate.try_spend(1, moment(now));
        if is_admitted {
            self.network(from).admitted_at = Some(now);
            self.strangers.spend((!is_known).into(), moment(now));
        }
        is_admitted
    }

    /// Returns the call that must end to make room.
    pub fn take_place(&mut self, from: IpAddr, call: ConnectionHandle) -> Option<ConnectionHandle> {
        self.network(from).places.push(call);
        self.place_count += 1;
        let greediest = || self.networks.values().max_by_key(|network| network.places.len());
        (self.place_count > PLACES).then(greediest)??.places.first().copied()
    }

    /// For a call that has ended, or has shown a seat's key.
    pub fn leave_place(&mut self, from: IpAddr, call: ConnectionHandle) {
        if let Some(network) = self.networks.get_mut(&network_of(from)) {
            self.place_count -= network.places.extract_if(.., |held| *held == call).count();
        }
    }

    pub fn forget_idle(&mut self, now: Instant) {
        self.networks.retain(|_, it| {
            !it.places.is_empty() || !it.is_quiet(now) || !it.rate.is_full(moment(now))
        });
    }

    fn network(&mut self, from: IpAddr) -> &mut Network {
        let new = Network { rate: self.new_rate, admitted_at: None, places: Vec::new() };
        self.networks.entry(network_of(from)).or_insert(new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strangers_at_many_addresses_use_up_no_known_addresss_rate() {
        let (mut callers, now) = (Callers::new(64), Instant::now());
        let stranger = |number: u32| IpAddr::from(number.to_be_bytes());
        let admitted = (0..100_000).filter(|&number| callers.admits(stranger(number), false, now));
        assert_eq!(admitted.count() as u64, STRANGERS_PER_S);
        assert_eq!(callers.networks.len() as u64, STRANGERS_PER_S);
        assert!(callers.admits([192, 0, 2, 1].into(), true, now));
    }

    #[test]
    fn the_site_that_holds_the_most_places_makes_room() {
        let mut callers = Callers::new(64);
        assert_eq!(callers.take_place([192, 0, 2, 1].into(), ConnectionHandle(0)), None);
        let ended = (1..PLACES + 2).filter_map(|call| {
            let from = [0x2001, 0xdb8, 0, call as u16, 0, 0, 0, 1].into();
            callers
                .take_place(from, ConnectionHandle(call))
                .inspect(|&it| callers.leave_place(from, it))
        });
        assert_eq!(Vec::from_iter(ended), [1, 2].map(ConnectionHandle));
    }
}
