//! How far each bot is from the witnesses: its own line, and its region.

use std::time::Duration;

use anyhow::{Result, ensure};
use hollowmere_protocol::EntityId;
use hollowmere_testing::path::Path;
use serde::Deserialize;

use super::Network;

/// Steps of an irrational share of 2^64 spread any run of numbers evenly. These two, of the golden
/// ratio and of the root of 2, are unrelated, so each region has every kind of line.
const REGION_STEP: u64 = 0x9e37_79b9_7f4a_7c15;
const LINE_STEP: u64 = 0x6a09_e667_f3bc_c909;

/// One kind of line between a bot and the internet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Line {
    /// The share of the bots that have one.
    pub percent: f64,
    pub round_trip_ms: f64,
    /// Each way.
    pub loss_percent: f64,
    /// Each way, for each bot.
    pub mbit_s: Option<f64>,
}

impl Network {
    /// The place of this citizen's kind among `lines`, if there are any.
    pub fn kind_of_line(&self, citizen: EntityId) -> Option<usize> {
        let mut percent =
            u64::from(citizen).wrapping_mul(LINE_STEP) as f64 / u64::MAX as f64 * 100.0;
        let holds = |line: &Line| {
            percent -= line.percent;
            percent < 0.0
        };
        self.lines.iter().position(holds).or(self.lines.len().checked_sub(1))
    }

    pub fn line_of(&self, citizen: EntityId) -> Line {
        let plain = Line { round_trip_ms: self.player_ms, ..Line::default() };
        self.kind_of_line(citizen).map_or(plain, |kind| self.lines[kind])
    }

    /// From the region of the bot with this number, without its line. Each lives beside one of the witnesses.
    pub fn round_trip_ms_from_region(&self, bot: u64, witness: usize) -> f64 {
        let witnesses: usize = self.regions.iter().sum();
        let place = u128::from(bot.wrapping_mul(REGION_STEP)) * witnesses as u128;
        if witnesses == 0 {
            0.0
        } else {
            self.round_trip_ms_between((place >> 64) as usize, self.witness_behind(witness))
        }
    }

    /// Either way between a citizen's bot and a witness, for real packets.
    pub fn path_of_bot(&self, citizen: EntityId, witness: usize) -> Path {
        let Line { round_trip_ms, loss_percent, .. } = self.line_of(citizen);
        let half = |ms: f64| Duration::from_secs_f64(ms / 2e3);
        Path {
            hop: half(round_trip_ms + self.round_trip_ms_from_region(citizen.into(), witness)),
            jitter: half(if self.regions.is_empty() { 0.0 } else { self.jitter_ms }),
            loss: loss_percent / 100.0,
            burst: Duration::ZERO,
        }
    }

    pub(super) fn check_lines(&self) -> Result<()> {
        if self.lines.is_empty() {
            return Ok(());
        }
        ensure!(self.player_ms == 0.0, "give `player_ms` or `lines`, not both");
        for (line, number) in self.lines.iter().zip(1..) {
            let Line { percent, round_trip_ms, loss_percent, mbit_s } = *line;
            ensure!(percent > 0.0, "line {number} needs a `percent` above 0");
            ensure!(
                (0.0..=60_000.0).contains(&round_trip_ms),
                "the `round_trip_ms` of line {number} is from 0 to 60,000"
            );
            ensure!(
                (0.0..=100.0).contains(&loss_percent),
                "the `loss_percent` of line {number} is from 0 to 100"
            );
            ensure!(
                mbit_s.is_none_or(|rate| rate >= 0.001),
                "the `mbit_s` of line {number} must be at least 0.001"
            );
        }
        let percent: f64 = self.lines.iter().map(|line| line.percent).sum();
        ensure!((percent - 100.0).abs() < 0.01, "the `lines` add up to {percent} percent, not 100");
        Ok(())
    }
}
