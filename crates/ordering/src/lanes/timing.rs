//! When a lane seals. Only the last batch before a boundary matters: too early and its later
//! actions wait a whole tick, too late and all of them do.
//!
//! The leader times each lane's closing batches, from the owner's clock at sealing to its own
//! clock once checked, and tells the lane. So the advice covers distance, load and clock error alike.

use crate::Millis;
use hollowmere_protocol::Founding;
use std::collections::VecDeque;

const SAMPLES_MAX: usize = 16;

/// An experiment: the early seals in 600ths of a tick, how many of the worst lags are let go, and the margin.
const SETTINGS: [(&[i64], usize, i64); 8] = [
    (&[240, 480], 1, 4),
    (&[300, 550], 1, 4),
    (&[300, 550], 4, 2),
    (&[240, 460, 560], 4, 2),
    (&[240, 480], 0, 10),
    (&[240, 450, 520, 570], 7, 1),
    (&[240, 460, 560], 1, 4),
    (&[240, 480], 1, 4),
];

/// Each holds for 35 s, in step with the phases of `seal-steps`.
fn setting(founding: &Founding, now: Millis) -> (&'static [i64], usize, i64) {
    SETTINGS[(now.saturating_sub(founding.founded_at_ms + 25_000) / 35_000).min(7) as usize]
}

#[derive(Default)]
pub struct Lags(VecDeque<i64>);

impl Lags {
    pub fn record(&mut self, sealed_at: Millis, held_at: Millis) {
        if self.0.len() == SAMPLES_MAX {
            self.0.pop_front();
        }
        self.0.push_back((held_at.wrapping_sub(sealed_at) as i64).clamp(-30_000, 30_000));
    }

    /// Covers all but the worst sample. One stall must not make every later action wait longer.
    pub fn lead_ms(&self, founding: &Founding, now: Millis) -> Option<i16> {
        let (_, let_go, margin_ms) = setting(founding, now);
        let mut lags: Vec<_> = self.0.iter().copied().collect();
        lags.sort_unstable();
        let high = *lags.get(lags.len().saturating_sub(1 + let_go))?;
        Some((high.min(lags[lags.len() / 2] + 40) + margin_ms) as i16)
    }
}

/// The next time to seal, after `now`, and whether that batch closes a tick.
///
/// Two earlier batches take most of the signature checks out of the closing one's way.
pub fn next_seal(founding: &Founding, now: Millis, lead_ms: i64) -> (Millis, bool) {
    let tick = i64::from(founding.tick_ms);
    let into_tick =
        (now as i64 + lead_ms).wrapping_sub(founding.founded_at_ms as i64).rem_euclid(tick);
    let early = setting(founding, now)
        .0
        .iter()
        .map(|at| at * tick / 600)
        .find(|&at| at > into_tick && tick >= 300);
    (now + (early.unwrap_or(tick) - into_tick) as u64, early.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::testing::Committee;

    #[test]
    fn the_closing_batch_leaves_one_lag_before_the_boundary_despite_one_stall() {
        let mut lags = Lags::default();
        [103, 100, 900, 106, 101].into_iter().for_each(|lag| lags.record(5_000, 5_000 + lag));
        let founding = Committee::of(4).founding;
        let lead = lags.lead_ms(&founding, 0).unwrap().into();
        assert_eq!(next_seal(&founding, 1_000, lead), (1_090, true));
        assert_eq!(next_seal(&founding, 1_090, lead), (1_330, false));
    }
}
