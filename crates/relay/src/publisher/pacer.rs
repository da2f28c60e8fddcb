//! Lets answers onto the witness's link in this order: votes and batches, which never wait; the relays' next tick; all else.

use super::Answer;
use bytes::Bytes;
use futures::{Stream, stream};
use hollowmere_gateway::Clock;
use hollowmere_host::time::Instant;
use hollowmere_network::Uplink;
use parking_lot::Mutex;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// So short an answer, such as a certificate, goes at once if it is urgent.
const SHORT_BYTES: usize = 1 << 10;
/// A timer is late by less. An urgent answer that has not asked again by then is sent, or its relay is not reading.
const GRACE: Duration = Duration::from_millis(3);

pub struct Pacer {
    uplink: Uplink,
    /// Until then, an urgent answer is expected to want the link.
    reserved_until: Mutex<Instant>,
    sent_bytes: AtomicU64,
}

impl Pacer {
    pub fn new(uplink: Uplink) -> Self {
        Self { uplink, reserved_until: Mutex::default(), sent_bytes: 0.into() }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    pub fn pieces(&self, answer: Answer, clock: &dyn Clock) -> impl Stream<Item = Bytes> {
        let Answer { bytes, is_urgent, turn } = answer;
        let is_short = is_urgent && bytes.len() <= SHORT_BYTES;
        stream::unfold((bytes, turn), move |(mut rest, turn)| async move {
            if rest.is_empty() {
                return None;
            }
            while !is_short && let Some(wait) = self.wait(is_urgent, clock.now()) {
                clock.sleep(wait).await;
            }
            let piece = rest.split_to(rest.len().min(self.uplink.piece_bytes() as usize));
            hollowmere_network::probe::max("pace", self.uplink.bytes_per_s() / 125_000);
            self.uplink.spend(piece.len() as u64, clock.now());
            self.sent_bytes.fetch_add(piece.len() as u64, Relaxed);
            Some((piece, (rest, turn)))
        })
    }

    /// `None` if a piece may go now.
    fn wait(&self, is_urgent: bool, now: Instant) -> Option<Duration> {
        let (debt, mut reserved_until) = (self.uplink.debt(now), self.reserved_until.lock());
        if is_urgent {
            *reserved_until = (now + debt + GRACE).max(*reserved_until);
        }
        let wait = if is_urgent { debt } else { debt.max(*reserved_until - now) };
        Some(wait).filter(|wait| !wait.is_zero())
    }
}
