//! What a network does to packets. No I/O: times go in and come out, counted from any one moment.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use std::time::Duration;

/// Of IPv4 and UDP.
pub const HEADER_BYTES: usize = 28;

/// One direction between two machines.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    pub hop: Duration,
    /// A random extra of up to this much.
    pub jitter: Duration,
    /// The share of packets that are lost.
    pub loss: f64,
    /// If not zero, they are lost in outages of this length.
    pub burst: Duration,
}

/// A path in use. It keeps the order of its packets.
pub struct Line {
    pub path: Path,
    seed: u64,
    rng: Xoshiro256PlusPlus,
    last_due: Duration,
}

impl Line {
    pub fn new(path: Path, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { path, seed: rng.random(), rng, last_due: Duration::ZERO }
    }

    /// Draws the fate of one packet.
    pub fn loses(&mut self, sent_at: Duration) -> bool {
        match sent_at.as_nanos().checked_div(self.path.burst.as_nanos()) {
            Some(span) => Xoshiro256PlusPlus::seed_from_u64(self.seed ^ span as u64)
                .random_bool(self.path.loss),
            None => self.rng.random_bool(self.path.loss),
        }
    }

    /// When a packet arrives.
    pub fn carry(&mut self, sent_at: Duration) -> Option<Duration> {
        let due = sent_at + self.path.hop + self.path.jitter.mul_f64(self.rng.random());
        self.last_due = self.last_due.max(due);
        (!self.loses(sent_at)).then_some(self.last_due)
    }
}

/// A narrow link with one queue, which drops what does not fit.
#[derive(Clone, Copy, Debug)]
pub struct Bottleneck {
    bits_per_s: f64,
    queue: Duration,
    busy_until: Duration,
}

impl Bottleneck {
    pub fn new(mbit_s: f64, queue: Duration) -> Self {
        Self { bits_per_s: mbit_s * 1e6, queue, busy_until: Duration::ZERO }
    }

    /// When a datagram of this length has passed.
    pub fn pass(&mut self, now: Duration, bytes: usize) -> Option<Duration> {
        if self.busy_until > now + self.queue {
            return None;
        }
        let time = Duration::from_secs_f64((HEADER_BYTES + bytes) as f64 * 8.0 / self.bits_per_s);
        self.busy_until = self.busy_until.max(now) + time;
        Some(self.busy_until)
    }
}
