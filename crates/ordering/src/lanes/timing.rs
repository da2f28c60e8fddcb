//! When a lane seals. Only the last batch before a boundary matters: too early and its later
//! actions wait a whole tick, too late and all of them do.
//!
//! The leader times each lane's closing batches, from the owner's clock at sealing to its own
//! clock once checked, and tells the lane. So the advice covers distance, load and clock error alike.

use hollowmere_host::time::{Instant, Now, UnixMs};
use hollowmere_protocol::{EpochFounding, Tick};
use std::{collections::VecDeque, time::Duration};

const SAMPLES_MAX: usize = 16;
const MARGIN_MS: i64 = 4;

#[derive(Clone, Default)]
pub struct Lags(VecDeque<i64>);

impl Lags {
    pub fn record(&mut self, sealed_at: UnixMs, held_at: UnixMs) {
        if self.0.len() == SAMPLES_MAX {
            self.0.pop_front();
        }
        self.0.push_back((held_at.0.wrapping_sub(sealed_at.0) as i64).clamp(-30_000, 30_000));
    }

    /// Covers all but the worst sample. One stall must not make every later action wait longer.
    pub fn lead_ms(&self) -> Option<i16> {
        let mut lags: Vec<_> = self.0.iter().copied().collect();
        lags.sort_unstable();
        let high = *lags.get(lags.len().saturating_sub(2))?;
        Some((high.min(lags[lags.len() / 2] + 40) + MARGIN_MS) as i16)
    }
}

/// Which of a tick's three seals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    First,
    Second,
    Closing,
}

impl Occasion {
    /// A batch costs a packet and a wake-up for each peer, so an early one must be worth that.
    pub fn actions_min(self, founding: &EpochFounding) -> usize {
        match self {
            Self::First => founding.size() - 1,
            Self::Second => (founding.size() - 1) / 4,
            Self::Closing => 0,
        }
    }
}

/// The next time to seal, later than `after`.
///
/// Two earlier batches take most of the signature checks out of the closing one's way.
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
    let early = [(tick * 2 / 5, Occasion::First), (tick * 4 / 5, Occasion::Second)];
    let early = early.into_iter().find(|&(at, _)| at > into_tick && tick >= 300);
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

    #[test]
    fn the_closing_batch_leaves_one_lag_before_the_boundary_despite_one_stall() {
        let mut lags = Lags::default();
        [103, 100, 900, 106, 101]
            .into_iter()
            .for_each(|lag| lags.record(UnixMs(5_000), UnixMs(5_000 + lag)));
        let lead = lags.lead_ms().unwrap().into();
        let founding = TestCommittee::of(4).founding.in_first_epoch();
        let at = Instant::from_ms;
        let now = Now { instant: at(1_000), wall: UnixMs(7_000) };
        assert_eq!(next_seal(&founding, at(1_000), lead, now), (at(1_090), Occasion::Closing));
        assert_eq!(next_seal(&founding, at(1_090), lead, now), (at(1_330), Occasion::First));
        let ticks =
            [7_090, 7_200, 7_330, 7_690].map(|ms| tick_sealed_for(&founding, lead, UnixMs(ms)));
        assert_eq!(ticks, [12, 12, 13, 13].map(Tick));
    }
}
