//! What happens to a trial's packets, between a witness's links and its sockets.
//!
//! Dropping messages alone would leave every link up, and a heal would never need a new one. So a
//! two-way partition drops the packets too. With real packets, the workload's distance, loss and cap
//! are also applied here, where the links' congestion control and parity feel them.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use hollowmere_network::links::{Datagrams, Wire};
use hollowmere_testing::path::{Bottleneck, HEADER_BYTES, Line};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{
    Faults,
    cards::{Queue, Way},
};
use crate::workload::Network;

/// Of a link that the workload caps.
const QUEUE: Duration = Duration::from_millis(100);

pub struct FaultyWire {
    inner: Arc<dyn Wire>,
    faults: Faults,
    seats: Box<dyn Fn(SocketAddr) -> Option<usize> + Send + Sync>,
    far: Option<Arc<Far>>,
    sent_bytes: AtomicU64,
}

impl FaultyWire {
    /// `seats` says whose an address is. `packets` is the network and a seed, if it is to be applied here.
    pub fn new(
        inner: Arc<dyn Wire>,
        faults: Faults,
        seats: impl Fn(SocketAddr) -> Option<usize> + Send + Sync + 'static,
        packets: Option<(&Network, u64)>,
    ) -> Self {
        let far = packets.map(|(network, seed)| {
            let (far, wire) = (Arc::new(Far::new(network, &faults, seed)), inner.clone());
            let released = far.clone();
            thread::spawn(move || released.release(&*wire));
            far
        });
        Self { inner, faults, seats: Box::new(seats), far, sent_bytes: AtomicU64::new(0) }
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
        match ((self.seats)(to), &self.far) {
            (Some(seat), _) if conditions.severed_from.contains(&seat) => {}
            (Some(seat), Some(_)) if conditions.cut_off_from.contains(&seat) => {}
            (Some(seat), Some(far)) => far.carry(seat, datagrams),
            _ => self.inner.send(datagrams),
        }
    }
}

/// Packets on their way from this witness.
struct Far {
    began_at: Instant,
    air: Mutex<Air>,
    has_new_first: Condvar,
}

struct Air {
    bottleneck: Option<Bottleneck>,
    /// In place of that, if players share it.
    card: Option<Queue>,
    /// By seat.
    lines: Vec<Line>,
    flying: BTreeMap<(Duration, u64), Packet>,
    count: u64,
}

impl Air {
    /// When a datagram has left the witness, unless a full queue drops it.
    fn leave(&mut self, now: Duration, bytes: usize) -> Option<Duration> {
        let Some(card) = &self.card else {
            return self.bottleneck.as_mut().map_or(Some(now), |it| it.pass(now, bytes));
        };
        let wall = SystemTime::now();
        let wait = |bytes| card.pass(wall, bytes).duration_since(wall).unwrap_or_default();
        (wait(0) <= QUEUE).then(|| now + wait(bytes))
    }
}

type Packet = (SocketAddr, Option<IpAddr>, Vec<u8>);

impl Far {
    fn new(network: &Network, faults: &Faults, seed: u64) -> Self {
        let line =
            |to| Line::new(network.path(faults.witness().into(), to), seed ^ (to as u64) << 48);
        let air = Air {
            bottleneck: network.witness_mbit_s.map(|mbit_s| Bottleneck::new(mbit_s, QUEUE)),
            card: network.queue(faults.witness().into(), Way::Out),
            lines: (0..faults.witness_count()).map(line).collect(),
            flying: BTreeMap::new(),
            count: 0,
        };
        Self { began_at: Instant::now(), air: Mutex::new(air), has_new_first: Condvar::new() }
    }

    fn carry(&self, seat: usize, Datagrams { to, from, bytes, each_bytes }: Datagrams) {
        let (now, air) = (self.began_at.elapsed(), &mut *self.air.lock());
        for datagram in bytes.chunks(each_bytes) {
            let left_at = air.leave(now, datagram.len());
            let Some(due) = left_at.and_then(|at| air.lines[seat].carry(at)) else { continue };
            if air.flying.first_key_value().is_none_or(|((first, _), _)| due < *first) {
                self.has_new_first.notify_one();
            }
            air.count += 1;
            air.flying.insert((due, air.count), (to, from, datagram.to_vec()));
        }
    }

    fn release(&self, wire: &dyn Wire) {
        let mut air = self.air.lock();
        loop {
            let Some(first) = air.flying.first_entry() else {
                self.has_new_first.wait(&mut air);
                continue;
            };
            let due = self.began_at + first.key().0;
            if due > Instant::now() {
                self.has_new_first.wait_until(&mut air, due);
                continue;
            }
            let (to, from, bytes) = first.remove();
            let datagrams = Datagrams { to, from, bytes: &bytes, each_bytes: bytes.len() };
            MutexGuard::unlocked(&mut air, || wire.send(datagrams));
        }
    }
}
