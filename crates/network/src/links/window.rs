//! Congestion control that tells a lossy path from a full one.
//!
//! A witness sends short bursts that must not wait, on paths that lose packets for no reason of
//! ours. So the window rests wide open, and each round trip is judged by two signs of congestion:
//!
//! - **A standing queue:** even the round's quickest packet took much longer than the path's least.
//!   If the link used little of its window, the queue is another's burst unless it outlasts a tick.
//! - **Heavy loss:** more than 3% of the round's packets, beyond chance. A short queue shows only so.
//!
//! Either sign shrinks the window to below what the path carried, down to a floor.
//!
//! Most congestion passes, and a lane's batches keep coming meanwhile. So once the queue has gone, the
//! window doubles in each round trip until it has its *former* size. If that brings the congestion
//! back, the former size is halved. Beyond it, the window grows slowly.
//!
//! A path is *choked* if it loses a fifth of a round from a full queue. If that happens again soon,
//! the path is *narrow*, and the floor gives way. Otherwise most packets would be lost, votes too.
//! A *deep* queue loses nothing for seconds, and makes rounds too long to wait for. Its path is narrow at once.

use super::quic::DATAGRAM_BYTES;
use quinn_proto::{
    Connection, RttEstimator, Transmit,
    congestion::{Controller, ControllerFactory},
};
use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

const PACKET: f64 = DATAGRAM_BYTES as f64;
/// 40 Mbit/s. QUIC paces by the window, so a busy lane's batch then leaves within 10 ms.
const RESTING_BYTES_PER_S: f64 = 5e6;
const RESTING_BYTES_MIN: f64 = 128.0 * PACKET;
/// 2 Mbit/s. All of 63 links at their floors take a quarter of the 500 Mbit/s that a seat needs.
const FLOOR_BYTES_PER_S: f64 = 250e3;
/// More than a receiver waits for before it acknowledges.
const FLOOR_BYTES_MIN: f64 = 16.0 * PACKET;
/// The floor of a narrow path, while its queue overflows.
const NARROW_BYTES_MIN: f64 = 3.0 * PACKET;
const CHOKE_MEMORY: Duration = Duration::from_secs(3);
/// For so long, the window of a narrow path grows only by use. Links share their uplink, and the
/// bursts of one that stood wide open would choke the others.
const NARROW_MEMORY: Duration = Duration::from_secs(15);
/// A window that has not had to shrink for so long is the one to return to.
const CALM_TIME: Duration = Duration::from_secs(5);
/// 100 Mbit/s, which brings a full relay's tick in a third of its time.
const FIRM_BYTES_PER_S: f64 = 12.5e6;
const FIRM_BYTES_MAX: f64 = 2e6;
const CEILING_BYTES: f64 = 8e6;
/// Above the 25 ms for which an acknowledgement may be held back.
const QUEUE_MAX: Duration = Duration::from_millis(40);
/// A loss beside such a queue is what a TCP flow yields to, so we yield to it too.
const QUEUE_WITH_LOSS_MAX: Duration = Duration::from_millis(15);
/// Longer than a tick, in each of which the players' updates fill the uplink for a while.
const BURST_TIME_MAX: Duration = Duration::from_millis(700);
/// More than a change of route adds.
const QUEUE_DEEP: Duration = Duration::from_millis(600);
/// After a stall, late acknowledgements come all at once.
const DEEP_TIME_MIN: Duration = Duration::from_millis(500);
const LOSS_MAX: f64 = 0.03;
const CHOKING_LOSS: f64 = 0.2;
/// The path's least round trip is that of the last one or two such spans, since routes change.
const PATH_MEMORY: Duration = Duration::from_secs(10);

pub struct Windows;

impl ControllerFactory for Windows {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Window {
            bytes: RESTING_BYTES_MIN,
            round: Round::new(now),
            least: [Duration::MAX; 2],
            least_since: now,
            drained_at: now,
            shrunk_at: None,
            choked_at: None,
            narrowed_at: None,
            deep_since: None,
            former_bytes: 0.0,
            has_returned: false,
            round_trip: Duration::ZERO,
            is_lifted: Arc::default(),
            is_firm: Arc::default(),
        })
    }
}

fn floor_bytes(least: Duration) -> f64 {
    FLOOR_BYTES_MIN.max(FLOOR_BYTES_PER_S * least.as_secs_f64())
}

fn copy_of(connection: &Connection) -> Box<Window> {
    let window = connection.congestion_state().clone_box().into_any();
    window.downcast().expect("every connection has one")
}

pub fn is_choked(connection: &Connection) -> bool {
    copy_of(connection).choked_at.is_some()
}

/// Whether the window is below its usual floor.
pub fn is_narrow(connection: &Connection) -> bool {
    connection.congestion_state().window() < floor_bytes(connection.min_rtt()) as u64
}

/// For the link between a relay and its witness, at both ends. The queue that it meets is that of the relay's players,
/// and they all wait for this link. So it keeps [`FIRM_BYTES_PER_S`] whatever the round trip, and their TCP yields.
pub fn make_firm(controller: Box<dyn Controller>) {
    let window: Box<Window> = controller.into_any().downcast().expect("every connection has one");
    window.is_firm.store(true, Relaxed);
}

/// One datagram, even if the window is full.
pub fn poll_beyond(
    connection: &mut Connection,
    buffer: &mut Vec<u8>,
    now: Instant,
) -> Option<Transmit> {
    let window = copy_of(connection);
    window.is_lifted.store(true, Relaxed);
    let transmit = connection.poll_transmit(now, 1, buffer);
    window.is_lifted.store(false, Relaxed);
    transmit
}

#[derive(Clone)]
struct Window {
    bytes: f64,
    round: Round,
    /// The least round trips of this span and the one before.
    least: [Duration; 2],
    least_since: Instant,
    /// The end of the last round that met no queue.
    drained_at: Instant,
    shrunk_at: Option<Instant>,
    choked_at: Option<Instant>,
    narrowed_at: Option<Instant>,
    /// Since then, every packet that was acknowledged has met a deep queue.
    deep_since: Option<Instant>,
    /// At most the resting window.
    former_bytes: f64,
    /// Whether the window has doubled since it last shrank or was calm.
    has_returned: bool,
    /// The smoothed one or the last, whichever is longer.
    round_trip: Duration,
    /// Shared, since QUIC hands out only copies of its controller.
    is_lifted: Arc<AtomicBool>,
    is_firm: Arc<AtomicBool>,
}

/// Ends when a packet that was sent in it is acknowledged.
#[derive(Clone)]
struct Round {
    began_at: Instant,
    quickest: Duration,
    /// Of QUIC's own samples, which a lost acknowledgement does not lengthen.
    slowest: Duration,
    acked_bytes: f64,
    lost_bytes: f64,
    is_over: bool,
}

impl Round {
    fn new(began_at: Instant) -> Self {
        Self {
            began_at,
            quickest: Duration::MAX,
            slowest: Duration::ZERO,
            acked_bytes: 0.0,
            lost_bytes: 0.0,
            is_over: false,
        }
    }

    fn sent_bytes(&self) -> f64 {
        self.acked_bytes + self.lost_bytes
    }

    /// Neither an outage nor random loss comes with a queue.
    fn has_overflowed(&self, least: Duration) -> bool {
        self.lost_bytes > 0.0 && self.slowest > least + QUEUE_MAX
    }

    fn is_choked(&self, least: Duration) -> bool {
        self.has_overflowed(least) && self.lost_bytes > CHOKING_LOSS * self.sent_bytes() + PACKET
    }

    /// If the path was congested, the share of the round's pace that it can carry.
    fn congestion(&self, least: Duration, may_be_a_burst: bool) -> Option<f64> {
        let sent_bytes = self.sent_bytes();
        if self.lost_bytes > LOSS_MAX * sent_bytes + 3.0 * PACKET {
            return Some(self.acked_bytes / sent_bytes);
        }
        let queue_max = if self.lost_bytes > 0.0 { QUEUE_WITH_LOSS_MAX } else { QUEUE_MAX };
        (!may_be_a_burst && self.quickest > least + queue_max)
            .then(|| least.div_duration_f64(self.quickest))
    }
}

impl Window {
    /// What was sent before the window last shrank says nothing about its present size.
    fn is_news(&self, sent: Instant) -> bool {
        self.shrunk_at.is_none_or(|at| sent >= at)
    }

    /// One choked round may be another's burst. After a second, the path counts as narrow, and the
    /// part of the window that was not in use goes at once.
    fn note_choking(&mut self, round: &Round, least: Duration, now: Instant) {
        self.choked_at.take_if(|at| now >= *at + CHOKE_MEMORY);
        self.narrowed_at.take_if(|at| now >= *at + NARROW_MEMORY);
        if round.is_choked(least) && self.choked_at.replace(now).is_some() {
            self.bytes = self.bytes.min(round.sent_bytes().max(floor_bytes(least)));
            self.narrowed_at = Some(now);
        }
    }

    fn note_depth(&mut self, round_trip: Duration, now: Instant) {
        let is_deep = round_trip.saturating_sub(self.least[0].min(self.least[1])) > QUEUE_DEEP;
        self.deep_since = is_deep.then(|| self.deep_since.unwrap_or(now));
        if self.deep_since.is_some_and(|since| now >= since + DEEP_TIME_MIN) {
            self.bytes = self.bytes.min(FLOOR_BYTES_MIN);
            (self.choked_at, self.narrowed_at) = (Some(now), Some(now));
            self.shrunk_at.get_or_insert(now);
        }
    }

    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        if now >= self.least_since + PATH_MEMORY {
            (self.least, self.least_since) = ([Duration::MAX, self.least[0]], now);
        }
        self.least[0] = self.least[0].min(round.quickest);
        let least = self.least[0].min(self.least[1]);
        let resting = RESTING_BYTES_MIN.max(RESTING_BYTES_PER_S * least.as_secs_f64());
        let is_clear = round.quickest <= least + QUEUE_WITH_LOSS_MAX;
        let is_calm = self.shrunk_at.is_none_or(|at| now >= at + CALM_TIME);
        if is_clear && is_calm && self.narrowed_at.is_none() {
            self.former_bytes = self.former_bytes.max(self.bytes).min(resting);
            self.has_returned = false;
        }
        self.note_choking(&round, least, now);
        // Links that share a narrow path find their shares as TCP flows do: each yields to any
        // overflow, and then regains a packet in each round.
        let must_yield = self.narrowed_at.is_some() && round.has_overflowed(least);
        let floor =
            if must_yield { NARROW_BYTES_MIN } else { floor_bytes(least).min(self.bytes + PACKET) };
        let was_used = round.acked_bytes >= self.bytes / 2.0;
        if round.quickest <= least + QUEUE_MAX {
            self.drained_at = now;
        }
        let may_be_a_burst = !was_used && now < self.drained_at + BURST_TIME_MAX;
        let congestion = round.congestion(least, may_be_a_burst).or(must_yield.then_some(1.0));
        let bytes = match (congestion, self.shrunk_at, was_used) {
            (Some(share), ..) => {
                self.shrunk_at = Some(now);
                self.former_bytes /= if std::mem::take(&mut self.has_returned) { 2.0 } else { 1.0 };
                self.bytes * (0.8 * share).max(0.4)
            }
            (None, _, true) if is_clear && self.bytes < self.former_bytes => {
                self.has_returned = true;
                self.former_bytes.min(2.0 * self.bytes)
            }
            (None, None, true) => resting.max(self.bytes * 1.5),
            (None, None, false) => resting.max(self.bytes),
            (None, Some(_), true) if self.bytes < floor_bytes(least) => self.bytes * 1.05 + PACKET,
            (None, Some(_), true) => self.bytes * 1.05,
            (None, Some(_), false) if self.narrowed_at.is_some() => self.bytes,
            (None, Some(_), false) => resting.min(self.bytes * 1.25).max(self.bytes),
        };
        self.bytes = bytes.max(floor).min(CEILING_BYTES);
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        self.round_trip = rtt.conservative();
        self.note_depth(now - sent, now);
        if self.is_news(sent) {
            if self.round.acked_bytes == 0.0 {
                self.round.began_at = now;
            }
            self.round.quickest = self.round.quickest.min(now - sent);
            self.round.slowest = self.round.slowest.max(rtt.conservative());
            self.round.acked_bytes += bytes as f64;
            self.round.is_over |= sent >= self.round.began_at;
        }
    }

    fn on_end_acks(&mut self, now: Instant, _: u64, _: bool, _: Option<u64>) {
        if self.round.is_over {
            self.end_round(now);
        }
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        if self.is_news(sent) {
            self.round.lost_bytes += lost_bytes as f64;
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        let firm_bytes = (FIRM_BYTES_PER_S * self.round_trip.as_secs_f64()).min(FIRM_BYTES_MAX);
        match (self.is_lifted.load(Relaxed), self.is_firm.load(Relaxed)) {
            (true, _) => u32::MAX.into(),
            (_, true) => self.bytes.max(firm_bytes) as u64,
            _ => self.bytes as u64,
        }
    }

    fn initial_window(&self) -> u64 {
        RESTING_BYTES_MIN as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
