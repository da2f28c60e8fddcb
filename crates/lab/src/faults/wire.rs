//! How long a message takes between two witnesses. No I/O: times go in and come out.

use std::time::{Duration, SystemTime};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::workload::Network;

const SEGMENT_BYTES: usize = 1448;
/// Linux's least retransmission timeout.
const TIMEOUT_MIN: Duration = Duration::from_millis(200);
/// After this many lost copies of one segment, the message counts as lost with its connection.
const RESENDS_MAX: i32 = 8;

/// One direction of a witness's network card, which its links share fairly, as TCP flows do: a
/// vote waits behind bulk data for the same peer, but not behind bulk data for others.
pub struct Cap {
    bits_per_s: Option<f64>,
    busy_until: Vec<SystemTime>,
}

impl Cap {
    pub fn new(network: &Network, links: usize) -> Self {
        let bits_per_s = network.witness_mbit_s.map(|mbit_s| mbit_s * 1e6);
        Self { bits_per_s, busy_until: vec![SystemTime::UNIX_EPOCH; links] }
    }

    /// When the last byte has passed.
    pub fn pass(&mut self, now: SystemTime, link: usize, bytes: usize) -> SystemTime {
        let Some(bits_per_s) = self.bits_per_s else { return now };
        let alone = Duration::from_secs_f64(bytes as f64 * 8.0 / bits_per_s);
        let others = self.busy_until.iter().enumerate().filter(|&(other, _)| other != link);
        let backlogs = others.filter_map(|(_, until)| until.duration_since(now).ok());
        // Each busy link sends as much meanwhile, if it has that much.
        let shared: Duration = backlogs.map(|backlog| backlog.min(alone)).sum();
        self.busy_until[link] = self.busy_until[link].max(now) + alone + shared;
        self.busy_until[link]
    }
}

/// The distance to one witness.
pub struct Distance {
    /// From each of the others.
    round_trips: Vec<Duration>,
    jitter: Duration,
    loss: f64,
    rng: Xoshiro256PlusPlus,
}

impl Distance {
    pub fn new(network: &Network, to: usize, witness_count: usize, seed: u64) -> Self {
        let round_trip =
            |from| Duration::from_secs_f64(network.round_trip_ms_between(from, to) / 1e3);
        Self {
            round_trips: (0..witness_count).map(round_trip).collect(),
            jitter: Duration::from_secs_f64(network.jitter_ms / 1e3),
            loss: network.loss_percent / 100.0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    /// The time of one hop. TCP turns loss into delay: the first resend follows after a round trip
    /// and a quarter, later ones after a timeout that doubles. Congestion control is left out.
    pub fn hop(&mut self, from: usize, bytes: usize) -> Option<Duration> {
        let round_trip = *self.round_trips.get(from)?;
        let mut delay = (round_trip + self.jitter.mul_f64(self.rng.random())) / 2;
        if self.loss == 0.0 {
            return Some(delay);
        }
        let segments = bytes.div_ceil(SEGMENT_BYTES).max(1) as f64;
        let luck: f64 = self.rng.random();
        for copies in 1..=RESENDS_MAX {
            let all_arrived = (1.0 - self.loss.powi(copies)).powf(segments);
            if luck < all_arrived {
                return Some(delay);
            }
            delay += match copies {
                1 => round_trip * 5 / 4,
                _ => (round_trip + TIMEOUT_MIN) * (1 << (copies - 2)),
            };
        }
        None
    }
}
