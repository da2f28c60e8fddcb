//! The paces of the archive's background work.

use std::{num::NonZeroU32, num::NonZeroU64, time::Duration};

use super::Settings;

/// About a week.
const STATE_EVERY_TICKS: u64 = 1_000_000;
const MB_PER_S: u32 = 8;

#[derive(Clone, Debug, PartialEq)]
pub struct ArchivePaces {
    mend_mb_per_s: u32,
    scrub_mb_per_s: u32,
    scrub_every_days: Option<u16>,
    state_every_ticks: u64,
}

impl ArchivePaces {
    pub(super) fn merge(flags: &Settings, file: &Settings) -> Self {
        let pace = |flag: Option<NonZeroU32>, key| flag.or(key).map_or(MB_PER_S, NonZeroU32::get);
        let state_every_ticks = flags.state_every_ticks.or(file.state_every_ticks);
        Self {
            mend_mb_per_s: pace(flags.mend_mb_per_s, file.mend_mb_per_s),
            scrub_mb_per_s: pace(flags.scrub_mb_per_s, file.scrub_mb_per_s),
            scrub_every_days: flags.scrub_every_days.or(file.scrub_every_days),
            state_every_ticks: state_every_ticks.unwrap_or(STATE_EVERY_TICKS),
        }
    }

    pub(crate) fn apply(&self, config: &mut hollowmere_witness::Config) {
        config.history.mend_bytes_per_s = u64::from(self.mend_mb_per_s) << 20;
        config.history.scrub_bytes_per_s = u64::from(self.scrub_mb_per_s) << 20;
        if let Some(days) = self.scrub_every_days {
            config.history.scrub_period = Duration::from_hours(24 * u64::from(days));
        }
        config.state_every_ticks = NonZeroU64::new(self.state_every_ticks);
    }
}
