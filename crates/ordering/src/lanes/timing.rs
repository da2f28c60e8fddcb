//! When a lane seals. Only the last batch before a boundary matters: too early and its later
//! actions wait a whole tick, too late and all of them do.
//!
//! The leader times each lane's closing batches, from the owner's clock at sealing to its own
//! clock once checked, and tells the lane. So the advice covers distance, load and clock error alike.

use hollowmere_host::time::{Instant, Now, UnixMs};
use hollowmere_protocol::{EpochFounding, Tick};
use std::{collections::VecDeque, time::Duration};

const SAMPLES_MAX: usize = 32;
/// The advice is never below the median of so many, so it follows a lasting rise however large.
const RECENT_SAMPLES: usize = 16;
/// To save one of the sampled batches from missing its cut is worth a lead that is this much longer.
const MISS_MS: i64 = 15;
const MARGIN_MS: i64 = 4;
/// With fewer, the closing batch is sent and checked in no time anyway.
const THIRD_ACTIONS_MIN: usize = 32;
/// A shorter tick has only its closing seal.
const EARLY_SEALS_TICK_MS_MIN: u32 = 300;

/// For each of the last ticks, when the lane closed and how long its slowest closing batch took.
#[derive(Clone, Default)]
pub struct Lags(VecDeque<(UnixMs, i64)>);

impl Lags {
    pub fn record(&mut self, sealed_at: UnixMs, held_at: UnixMs) {
        self.0.pop_back_if(|(other, _)| *other == sealed_at);
        if self.0.len() == SAMPLES_MAX {
            self.0.pop_front();
        }
        let lag_ms = held_at.0.wrapping_sub(sealed_at.0) as i64;
        self.0.push_back((sealed_at, lag_ms.clamp(-30_000, 30_000)));
    }

    /// The lead that would have cost least. It covers the usual spread, but no stall far beyond
    /// that, which would make every later action wait longer.
    pub fn lead_ms(&self) -> Option<i16> {
        let mut lags = Vec::from_iter(self.0.iter().map(|&(_, lag)| lag));
        let recent = lags.rchunks_mut(RECENT_SAMPLES).next()?;
        let median = *recent.select_nth_unstable(recent.len() / 2).1;
        lags.sort_unstable();
        let leads = (0..).zip(lags.into_iter().rev()).take_while(|&(_, lag)| lag >= median);
        let (_, lead) = leads.min_by_key(|&(misses, lag)| lag + misses * MISS_MS)?;
        Some((lead + MARGIN_MS) as i16)
    }
}

/// Which of a tick's four seals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    First,
    Second,
    Third,
    Closing,
}

impl Occasion {
    /// A batch costs a packet and a wake-up for each peer, so an early one must be worth that.
    pub fn actions_min(self, founding: &EpochFounding) -> usize {
        match self {
            Self::First => 2 * (founding.size() - 1),
            Self::Second => (founding.size() - 1) / 4,
            Self::Third => THIRD_ACTIONS_MIN,
            Self::Closing => 0,
        }
    }

    /// How much of a tick's room is open after this seal. If it all opened at once, a full door would
    /// have to keep actions for a whole tick to choose fairly among them. An action that finds
    /// room only after a later seal is still in the same tick.
    pub fn thirds_opened(self, founding: &EpochFounding) -> usize {
        match self {
            Self::Closing if founding.tick_ms >= EARLY_SEALS_TICK_MS_MIN => 1,
            Self::First => 2,
            _ => 3,
        }
    }
}

/// The next time to seal, later than `after`.
///
/// The earlier batches leave the closing one a tenth of the tick's actions. So it is quick to send
/// and to check, and few actions wait a tick longer if it misses its cut. The second is early enough to be
/// claimed before the proposal. With hops of a sixth of a tick, none shares the link with a vote.
pub fn next_seal(
    founding: &EpochFounding,
    after: Instant,
    lead_ms: i64,
    now: Now,
) -> (Instant, Occasion) {
    let tick = i64::from(founding.tick_ms);
    let wall_ms = now.wall.0 as i64 + (after.as_ms() as i64 - now.instant.as_ms() as i64);
    let into_tick =
        (wall_ms + lead_ms).wrapping_sub(founding.founded_at_ms as i64).rem_euclid(tick);
    let early = [(10, Occasion::First), (20, Occasion::Second), (27, Occasion::Third)];
    let early = early.map(|(thirtieths, occasion)| (tick * thirtieths / 30, occasion));
    let early = early
        .into_iter()
        .find(|&(at, _)| at > into_tick && founding.tick_ms >= EARLY_SEALS_TICK_MS_MIN);
    let (at, occasion) = early.unwrap_or((tick, Occasion::Closing));
    (after + Duration::from_millis((at - into_tick) as u64), occasion)
}

/// The tick that a batch is meant for, if it is sealed at one of those times or a little later.
pub fn tick_sealed_for(founding: &EpochFounding, lead_ms: i64, sealed_at: UnixMs) -> Tick {
    let ahead_ms = lead_ms + i64::from(founding.tick_ms) * 3 / 4;
    founding.tick_at_ms(sealed_at.0.saturating_add_signed(ahead_ms))
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    /// Each tick has so many closing batches, of which the last takes longest.
    fn lead(batch_count: u64, lags_ms: impl IntoIterator<Item = u64>) -> i64 {
        let mut lags = Lags::default();
        for (sealed_ms, lag_ms) in (0..).step_by(600).zip(lags_ms) {
            for sooner_ms in (0..batch_count).rev() {
                lags.record(UnixMs(sealed_ms), UnixMs(sealed_ms + lag_ms - sooner_ms));
            }
        }
        lags.lead_ms().unwrap().into()
    }

    #[test]
    fn the_lead_covers_the_usual_spread_but_not_two_stalls() {
        for batch_count in [1, 4] {
            let usual = [118, 111].into_iter().chain([104; 24]);
            assert_eq!(lead(batch_count, usual.chain([300, 104, 250])), 118 + MARGIN_MS);
        }
    }

    #[test]
    fn the_lead_follows_a_clock_that_was_set() {
        assert_eq!(lead(1, [100; 32].into_iter().chain([5_000; 8])), 5_000 + MARGIN_MS);
        assert_eq!(lead(1, [5_000; 32].into_iter().chain([100; 9])), 100 + MARGIN_MS);
    }

    #[test]
    fn the_closing_batch_leaves_one_lag_before_the_boundary_despite_one_stall() {
        let lead = lead(1, [103, 100, 900, 106, 101]);
        let founding = TestCommittee::of(4).founding.in_first_epoch();
        let at = Instant::from_ms;
        let now = Now { instant: at(1_000), wall: UnixMs(7_000) };
        assert_eq!(next_seal(&founding, at(1_000), lead, now), (at(1_030), Occasion::Third));
        assert_eq!(next_seal(&founding, at(1_030), lead, now), (at(1_090), Occasion::Closing));
        assert_eq!(next_seal(&founding, at(1_090), lead, now), (at(1_290), Occasion::First));
        let ticks =
            [7_090, 7_200, 7_290, 7_690].map(|ms| tick_sealed_for(&founding, lead, UnixMs(ms)));
        assert_eq!(ticks, [12, 12, 13, 13].map(Tick));
    }
}
