//! The clock of delays, which counts only **open** ticks: those in which an owner could have cancelled.
//!
//! Ticks fall due during a halt too, and run in seconds afterwards. Nothing in such a tick tells it from
//! a quiet one. So while any delay is running, each witness sends a **beat** now and then, which names a tick that
//! it had on time and with its door open. The governance crate counts them.

use crate::{EntityId, Epoch, FoundingRecord, Tick, decode, encode};
use borsh::{BorshDeserializeBounded, BorshSerialize};

/// The citizen id of beats, and the entity whose record is the [`Clock`]. It is vacant until a delay begins.
pub const CLOCK_ID: EntityId = (1 << 24) - 701;

const TAG: u8 = 0xff;
const DAY_MS: u32 = 86_400_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Clock {
    /// The open ticks so far. Every `due` is a value of this.
    pub open: u64,
    /// Witnesses beat until `open` has reached this.
    pub wanted: u64,
    /// The newest tick up to which more seats than can cheat have sent beats.
    pub vouched: Tick,
    pub epoch: Epoch,
    /// The newest beat of each seat of `epoch`.
    pub beats: Vec<Tick>,
}

impl Clock {
    /// Of the entity [`CLOCK_ID`].
    pub fn of_record(record: &[u8]) -> Self {
        record.strip_prefix(&[TAG]).and_then(|it| decode(it).ok()).unwrap_or_default()
    }

    pub fn record(&self) -> Vec<u8> {
        encode(&(TAG, self))
    }

    pub fn is_running(&self) -> bool {
        self.open < self.wanted
    }

    /// Of `tick`, which follows this reading.
    pub fn moment(&self, tick: Tick, timing: Timing) -> Moment {
        // Ticks before this one may still be counted, and are no part of a delay that begins now.
        let (lag, life) = (tick.since(self.vouched), timing.beat_life_ticks());
        let uncounted = if lag <= timing.gap_ticks_max() + life { lag } else { life };
        Moment { open: self.open, start: self.open + uncounted, timing, may_overdraw: false }
    }
}

/// The clock as the actions of one tick find it.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub open: u64,
    /// From which a delay counts that begins in this tick.
    pub(super) start: u64,
    pub timing: Timing,
    /// Whether an owner's verbs of recovery have an [overdraft](crate::account::ALLOWANCE_OVERDRAFT).
    pub may_overdraw: bool,
}

impl Moment {
    /// In a world whose newest upgrade is this one.
    pub fn under(self, upgrade: crate::Upgrade) -> Self {
        Self { may_overdraw: upgrade >= crate::Upgrade::WHOLE_MIGRATIONS, ..self }
    }
}

/// What follows from a founding record.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// A day, or the notice of an amendment in a world where that is shorter.
    pub delay_ticks_min: u32,
    /// 30 days.
    pub delay_ticks_max: u32,
    /// Three days.
    pub delay_ticks_usual: u32,
}

impl Timing {
    pub fn of(record: &FoundingRecord) -> Self {
        let day = DAY_MS / record.tick_ms;
        Self {
            delay_ticks_min: record.notice_ticks.clamp(16, day),
            delay_ticks_max: day.saturating_mul(30),
            delay_ticks_usual: 3 * day,
        }
    }

    /// From one of a witness's beats to the next.
    pub fn beat_ticks(self) -> u64 {
        u64::from(self.delay_ticks_min / 16).clamp(4, 40)
    }

    /// A longer time without beats is not counted at all.
    pub fn gap_ticks_max(self) -> u64 {
        2 * self.beat_ticks()
    }

    /// With the longest gap this is 96 ticks at most, so a cancellation outlives any halt that is counted.
    pub fn beat_life_ticks(self) -> u64 {
        self.gap_ticks_max().min(16)
    }
}
