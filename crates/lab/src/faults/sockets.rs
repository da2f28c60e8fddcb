//! What happens to a trial's packets, between a witness's links and its sockets.
//!
//! Dropping messages alone would leave every link up, and a heal would never need a new one. So a
//! two-way partition drops the packets too, and with real packets so does a one-way partition.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use hollowmere_network::links::{Datagrams, Wire};
use hollowmere_testing::path::HEADER_BYTES;

use super::Faults;

pub struct FaultyWire {
    inner: Arc<dyn Wire>,
    faults: Faults,
    seats: Box<dyn Fn(SocketAddr) -> Option<usize> + Send + Sync>,
    has_real_packets: bool,
    sent_bytes: AtomicU64,
}

impl FaultyWire {
    /// `seats` says whose an address is.
    pub fn new(
        inner: Arc<dyn Wire>,
        faults: Faults,
        seats: impl Fn(SocketAddr) -> Option<usize> + Send + Sync + 'static,
        has_real_packets: bool,
    ) -> Self {
        Self { inner, faults, seats: Box::new(seats), has_real_packets, sent_bytes: 0.into() }
    }

    /// With the headers of IP and UDP.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }
}

impl Wire for FaultyWire {
    fn send(&self, datagrams: Datagrams) {
        let Datagrams { to, bytes, each_bytes, .. } = datagrams;
        let header_bytes = bytes.len().div_ceil(each_bytes) * HEADER_BYTES;
        self.sent_bytes.fetch_add((header_bytes + bytes.len()) as u64, Relaxed);
        let conditions = self.faults.conditions();
        match (self.seats)(to) {
            Some(seat) if conditions.severed_from.contains(&seat) => {}
            Some(seat) if self.has_real_packets && conditions.cut_off_from.contains(&seat) => {}
            _ => self.inner.send(datagrams),
        }
    }
}
