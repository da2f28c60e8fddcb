//! The machine's one link, which players share with the votes and batches for other witnesses.
//!
//! The link's queue is usually the provider's: it serves in the order of arrival, and nobody can see or reorder it.
//! So votes go first only if that queue stays short. Votes and batches leave at once, all bytes are counted here, and
//! players' bytes wait until the link has had time for what was sent before them.
//!
//! That needs the link's rate. What the operator declares is only a ceiling, below which [`gauge`] measures it.

mod gauge;
mod ledger;

pub use ledger::Mark;

use gauge::Gauge;
use hollowmere_host::{Budget, time::Instant};
use ledger::{Bytes, Ledger};
use parking_lot::Mutex;
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

/// The longest queue that players' bytes may join. With less, a timer's lateness would leave the link idle.
const QUEUE_MS: u64 = 4;
/// Of the declared rate. Players' headers and acknowledgements are not counted, and take the rest.
const COUNTED_PERCENT: u64 = 90;
/// Players give way to other witnesses up to this share, so that serving a snapshot cannot starve them.
const PEERS_PERCENT_MAX: u64 = 75;
const PEERS_BURST_MS: u64 = 100;
/// A pause outlasts the queue by so much, so that a mark can leave ahead of the players.
const CHECK_TIME: Duration = Duration::from_millis(5);
/// At most. A peer reads only 30 frames a second of what links say to each other.
pub const MARK_EVERY: Duration = Duration::from_millis(50);
/// While the pace is in doubt, players' bytes of so long call for a mark.
const UNMARKED_MS: u64 = 15;
const PIECE_MS: u64 = 2;
const PIECE_BYTES_MIN: u64 = 2 << 10;
const PIECE_BYTES_MAX: u64 = 64 << 10;

/// A reading of the machine's monotonic clock, alike for all threads that share an [`Uplink`].
pub fn moment(now: std::time::Instant) -> Instant {
    Instant::from_ms(now.saturating_duration_since(clock_start()).as_millis() as u64)
}

/// Where [`moment`] counts from. That is well before its first call, whose reading was taken earlier.
pub fn clock_start() -> std::time::Instant {
    static START: LazyLock<std::time::Instant> = LazyLock::new(|| {
        let now = std::time::Instant::now();
        now.checked_sub(Duration::from_secs(60)).unwrap_or(now)
    });
    *START
}

/// What became of a mark, on the way to most other witnesses.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub mark: Mark,
    pub queue: Duration,
    /// Far more packets were lost about then than any working path loses.
    pub is_lossy: bool,
}

/// A handle that the links and the gateway share. The default has no declared rate.
#[derive(Clone)]
pub struct Uplink(Arc<Mutex<State>>);

struct State {
    ledger: Ledger,
    last_mark: Mark,
    gauge: Gauge,
    /// All bytes at the gauge's rate, and the part of them to which players give way.
    link: Budget,
    peers: Budget,
}

impl Default for Uplink {
    fn default() -> Self {
        Self::new(u32::MAX)
    }
}

impl Uplink {
    /// Keeps to the declared rate, until it is given a [`Reading`].
    pub fn new(declared_mbit_s: u32) -> Self {
        let (gauge, budget) =
            (Gauge::new(counted_per_s(declared_mbit_s)), Budget::per_second(1, 0));
        let (ledger, last_mark) = Default::default();
        let mut state = State { ledger, last_mark, gauge, link: budget, peers: budget };
        state.follow_gauge();
        Self(Arc::new(Mutex::new(state)))
    }

    /// For one that will be given readings. It starts slowly, and trusts no rate before them.
    pub fn measured() -> Self {
        let uplink = Self::default();
        uplink.0.lock().gauge.expect_readings();
        uplink.0.lock().follow_gauge();
        uplink
    }

    /// Players are never paced faster than this.
    pub fn declare(&self, mbit_s: u32) {
        let state = &mut *self.0.lock();
        state.gauge.set_ceiling(counted_per_s(mbit_s));
        state.follow_gauge();
    }

    /// How long players' bytes have to wait.
    pub fn debt(&self, now: Instant) -> Duration {
        let state = self.0.lock();
        let check = state.gauge.checks_at().map(|at| at + CHECK_TIME);
        state.link.debt(now).max(check.unwrap_or(state.gauge.paused_until()) - now)
    }

    /// About how much to write to players before asking for the [`Self::debt`] again.
    pub fn piece_bytes(&self) -> u64 {
        (self.bytes_per_s() * PIECE_MS / 1000).clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX)
    }

    /// Counts what is written to players or followers now.
    pub fn spend(&self, bytes: u64, now: Instant) {
        let state = &mut *self.0.lock();
        state.ledger.add(Bytes { all: bytes, players: bytes }, now);
        state.link.spend(bytes, now);
    }

    /// What the link carries, as far as is known.
    pub fn bytes_per_s(&self) -> u64 {
        self.0.lock().gauge.bytes_per_s()
    }

    /// Whether the link may well carry far more than [`Self::bytes_per_s`], which will then soon show. Bytes that wait
    /// for such a pace are no sign of an overload.
    pub fn is_climbing(&self, now: Instant) -> bool {
        self.0.lock().gauge.is_climbing(now)
    }

    /// What votes and batches have lately left of that.
    pub fn player_bytes_per_s(&self) -> u64 {
        let state = self.0.lock();
        let per_s = state.gauge.bytes_per_s();
        per_s - state.ledger.peer_bytes_per_s().min(per_s / 100 * PEERS_PERCENT_MAX)
    }

    /// Counts what has just been sent to other witnesses.
    pub fn count_peers(&self, bytes: u64, now: Instant) {
        let state = &mut *self.0.lock();
        state.ledger.add(Bytes { all: bytes, players: 0 }, now);
        let ahead_of_players = bytes.min(state.peers.left(now));
        state.gauge.handle_peer_bytes(ahead_of_players, now);
        state.peers.spend(ahead_of_players, now);
        state.link.spend(ahead_of_players, now);
    }

    /// For a mark that leaves behind all that has been counted.
    pub fn mark(&self, now: Instant) -> Mark {
        let state = &mut *self.0.lock();
        state.last_mark = state.ledger.mark(now);
        state.gauge.handle_mark(&state.ledger, state.last_mark);
        state.follow_gauge();
        state.last_mark
    }

    /// Only then are marks worth their bytes.
    pub fn has_players(&self, now: Instant) -> bool {
        self.0.lock().ledger.has_players(now)
    }

    /// When the next mark should leave, even if there is no message to take it along. That is before `usually_from`
    /// only at the end of a pause.
    pub fn wants_mark_at(&self, usually_from: Instant) -> Option<Instant> {
        let State { ledger, gauge, last_mark, .. } = &*self.0.lock();
        let is_unwatched = gauge.is_below_ceiling()
            && ledger.player_bytes_since(*last_mark) > gauge.bytes_per_s() * UNMARKED_MS / 1000;
        gauge.checks_at().filter(|&at| at > last_mark.at).or(is_unwatched.then_some(usually_from))
    }

    /// Readings come in the order of their marks.
    pub fn handle_reading(&self, reading: Reading, now: Instant) {
        let state = &mut *self.0.lock();
        state.gauge.handle_reading(&state.ledger, reading, now);
        let (queue, mbit_s) = (reading.queue, state.gauge.bytes_per_s() / 125_000);
        tracing::trace!(?queue, reading.is_lossy, age = ?(now - reading.mark.at), mbit_s, "read a mark");
        state.follow_gauge();
    }
}

impl State {
    fn follow_gauge(&mut self) {
        let per_s = self.gauge.bytes_per_s();
        self.link.change_to(Budget::per_second(per_s, per_s * QUEUE_MS / 1000));
        let peers_per_s = per_s / 100 * PEERS_PERCENT_MAX;
        self.peers.change_to(Budget::per_second(peers_per_s, per_s * PEERS_BURST_MS / 1000));
    }
}

fn counted_per_s(mbit_s: u32) -> u64 {
    u64::from(mbit_s) * 125_000 * COUNTED_PERCENT / 100
}
