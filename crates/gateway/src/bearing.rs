//! How many usual streams a gateway bears, going by its last rounds.
//!
//! The limits are reckoned for an idle machine. Beside other work, or other traffic, a round
//! may take longer than a tick. Then every player would fall behind, and would ask other gateways that are no better off.

use std::time::Duration;

/// One slow round may be a stall of the machine, so the best of so many counts.
const ROUNDS: usize = 3;
/// If all links are full, a lower cap makes updates shorter within so many ticks. Players who were sent away meanwhile
/// would only ask the others for what they have missed. But no cap cures a round of over so many hundredths of a tick.
const ROUNDS_FOR_THE_CAP: usize = 10;
const CURABLE_PERCENT: u64 = 150;
/// A write takes the processor about as long as two updates take to make.
const EXTRA_UPDATES_PER_STREAM: u64 = 3;
/// So many updates without surroundings are about as long as a usual one.
const TRAILING_PER_STREAM: u64 = 4;

/// What one round has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    pub streams: u64,
    /// Beyond the first for each stream. A long update counts as several.
    pub extra_updates: u64,
    /// Streams besides those, which wait for the link and get no surroundings meanwhile.
    pub trailing: u64,
    /// For each of both kinds, the usual updates beyond one that it needs in a tick, up to [`Self::WEIGHT_MAX`] in all.
    pub extra_weight: u64,
    /// For the link, or the rate of bytes.
    pub has_waited: bool,
}

pub struct Bearing {
    tick_length: Duration,
    /// With so few streams, they are not what makes a round slow.
    pub floor: u64,
    /// How many streams each of the last rounds would have served in a tick's time, the newest first.
    rounds: [u64; ROUNDS_FOR_THE_CAP],
    has_waited: bool,
    /// How many they would have served at least.
    proven: [u64; ROUNDS],
    /// What the mean stream of the last round costs, in usual ones.
    weight: f64,
}

impl Pace {
    /// If heavy streams counted in full, a few hundred who watch a crowd could keep all newcomers out.
    pub const WEIGHT_MAX: u64 = 4;

    pub(crate) fn add(&mut self, other: Self) {
        self.streams += other.streams;
        self.extra_updates += other.extra_updates;
        self.trailing += other.trailing;
        self.extra_weight += other.extra_weight;
        self.has_waited |= other.has_waited;
    }
}

impl Bearing {
    pub fn new(tick_length: Duration, floor: u64) -> Self {
        Self {
            tick_length,
            floor,
            rounds: [u64::MAX; ROUNDS_FOR_THE_CAP],
            has_waited: false,
            proven: [0; ROUNDS],
            weight: 1.0,
        }
    }

    pub fn handle_round(&mut self, pace: Pace, took: Duration) {
        let per_stream = if pace.has_waited { 1 } else { EXTRA_UPDATES_PER_STREAM };
        let served =
            pace.streams + pace.extra_updates / per_stream + pace.trailing / TRAILING_PER_STREAM;
        let streams = (pace.streams + pace.trailing).max(1);
        self.weight = 1.0 + pace.extra_weight as f64 / (streams * per_stream) as f64;
        // The time of a short round is mostly chance.
        let short = self.tick_length / 4;
        self.has_waited = pace.has_waited;
        self.rounds.rotate_right(1);
        self.proven.rotate_right(1);
        self.proven[0] =
            (served as f64 * self.tick_length.div_duration_f64(took.max(short))) as u64;
        self.rounds[0] = if took < short { u64::MAX } else { self.proven[0] };
    }

    pub fn proven_streams(&self) -> u64 {
        self.proven.into_iter().fold(self.floor, u64::max)
    }

    /// The same for streams that cost what the present ones do.
    pub fn real_streams(&self, percent: u64) -> u64 {
        (self.streams(percent) as f64 / self.weight) as u64
    }

    /// With more streams than these, some must leave.
    pub fn streams_max(&self) -> u64 {
        let curable = self.rounds.into_iter().fold(0, u64::max).min(self.streams(CURABLE_PERCENT));
        self.streams(100).max(if self.has_waited { curable } else { 0 })
    }

    /// The usual streams whose round takes so many hundredths of a tick.
    pub fn streams(&self, percent: u64) -> u64 {
        let best = self.rounds[..ROUNDS].iter().copied().fold(0, u64::max);
        self.floor.max(best.saturating_mul(percent) / 100)
    }
}
