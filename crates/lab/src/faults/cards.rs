//! A model of each witness's network card, which its peers' and its players' traffic share.
//!
//! Each way it is one queue, which knows no priorities and drops nothing. All that is kept of a queue
//! is when it will be empty.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use hollowmere_protocol::FoundingRecord;

const QUEUES: usize = 2 * FoundingRecord::WITNESSES_MAX;
/// Of IP and TCP, or about as much of IP, UDP and QUIC.
const HEADER_BYTES: usize = 52;
const PAYLOAD_BYTES: usize = 1448;

/// As the witness sees it.
#[derive(Clone, Copy)]
pub enum Way {
    Out,
    In,
}

#[derive(Clone, Debug)]
pub struct Cards {
    /// In nanoseconds of Unix time.
    empty_at: Arc<[AtomicU64]>,
}

impl Default for Cards {
    fn default() -> Self {
        Self { empty_at: (0..QUEUES).map(|_| AtomicU64::new(0)).collect() }
    }
}

impl PartialEq for Cards {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.empty_at, &other.empty_at)
    }
}

impl Cards {
    pub fn queue(&self, witness: usize, way: Way, mbit_s: f64) -> Queue {
        Queue { cards: self.clone(), index: 2 * witness + way as usize, mbit_s }
    }
}

pub struct Queue {
    cards: Cards,
    index: usize,
    mbit_s: f64,
}

impl Queue {
    /// When the last of these bytes has passed, in packets with their headers.
    pub fn pass(&self, now: SystemTime, bytes: usize) -> SystemTime {
        let bytes = bytes + bytes.div_ceil(PAYLOAD_BYTES) * HEADER_BYTES;
        let now_ns =
            now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        let after = |ns: u64| ns.max(now_ns) + (bytes as f64 * 8e3 / self.mbit_s) as u64;
        let before = self.cards.empty_at[self.index].update(Relaxed, Relaxed, after);
        now + Duration::from_nanos(after(before) - now_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_waits_behind_the_others_at_the_same_card_only() {
        let (cards, now) = (Cards::default(), SystemTime::UNIX_EPOCH);
        // Ten and a half hours' worth.
        cards.queue(3, Way::Out, 12.0).pass(now, 37_800_000 * PAYLOAD_BYTES);
        let wait = |seat, way| cards.queue(seat, way, 12.0).pass(now, 0).duration_since(now).ok();
        assert_eq!(wait(3, Way::Out).unwrap().as_secs() / 3_600, 10);
        assert_eq!([wait(3, Way::In), wait(2, Way::Out)], [Some(Duration::ZERO); 2]);
    }
}
