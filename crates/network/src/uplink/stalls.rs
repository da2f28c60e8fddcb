//! How long this machine holds its own threads up.
//!
//! A virtual machine on a busy host does so for tens of milliseconds, many times a second. A mark that was held up
//! here looks like one that waited in the link's queue, but fewer bytes for players would not have helped it.

use hollowmere_host::time::Instant;
use std::{collections::VecDeque, time::Duration};

const MEMORY: Duration = Duration::from_secs(5);
/// A longer stall must not hide a deep queue.
const STALL_MAX: Duration = Duration::from_millis(300);
/// Any timer may be so late.
const USUAL: Duration = Duration::from_millis(4);

/// Each stall that no later one has outdone, with its end.
#[derive(Default)]
pub(super) struct Stalls(VecDeque<(Instant, Duration)>);

impl Stalls {
    pub fn add(&mut self, lateness: Duration, now: Instant) {
        let stall = lateness.saturating_sub(USUAL).min(STALL_MAX);
        while self.0.pop_back_if(|(_, earlier)| *earlier <= stall).is_some() {}
        while self.0.pop_front_if(|(at, _)| now > *at + MEMORY).is_some() {}
        self.0.push_back((now, stall));
    }

    /// Of the last seconds.
    pub fn longest(&self) -> Duration {
        self.0.front().map_or(Duration::ZERO, |&(_, stall)| stall)
    }
}
