//! Players must be back as soon as the world is. When that is follows from the schedule alone.
//!
//! A second is *settled* if a healthy quorum is connected, every fault that was undone has had its
//! allowance, and the last overload ended 10 s ago. Witnesses may be down if they have been for 10 s.
//! The same holds for relays, whose allowance is 10 s. All this must last until the second's actions are due to have their receipts.

use super::Played;
use crate::{
    check::{Report, or_never},
    schedule::{Health, Injected},
    workload::{Harm, RelayHarm},
};

/// What players are allowed at the peak with a third of the witnesses down.
const WAIT_P99_MAX_MS: u64 = 2_600;
/// As many as fall due in that time.
const BEHIND_TICKS_MAX: u64 = 4;
/// Twice the peak, which 4 cores still carry.
const ACTIONS_PER_S_MAX: f64 = 60_000.0;
const AFTER_OVERLOAD_MS: u64 = 10_000;

/// The settled seconds of a run, from the start of its first phase.
pub fn settled_seconds(played: &Played) -> Vec<u32> {
    let (workload, start_ms) = (&played.plan.workload, played.plan.start_ms);
    let health = Health::new(workload, &played.faults);
    let is_settled = |&second: &u32| {
        let from_ms = u64::from(second) * 1000;
        let to_ms = from_ms + 1000 + WAIT_P99_MAX_MS;
        let is_overloaded = workload.timeline().any(|(span, phase)| {
            phase.actions_per_s * f64::from(played.scale) > ACTIONS_PER_S_MAX
                && span.start < to_ms
                && from_ms < span.end + AFTER_OVERLOAD_MS
        });
        let span = (start_ms + from_ms).saturating_sub(AFTER_OVERLOAD_MS)..start_ms + to_ms;
        let is_old_death = |fault: &Injected| {
            fault.harm == Harm::Relay { how: RelayHarm::Kill } && fault.started_ms <= span.start
        };
        let mut relay_faults = played.faults.relay_faults.iter().filter(|it| it.overlaps(&span));
        !is_overloaded
            && relay_faults.all(is_old_death)
            && health.is_settled(start_ms + from_ms, start_ms + to_ms)
    };
    (0..(workload.length_ms() / 1000) as u32).filter(is_settled).collect()
}

/// The settled seconds in which players waited too long or were behind, each in words.
pub fn not_back(played: &Played, report: &Report) -> Vec<String> {
    let mut cases = Vec::new();
    for second in settled_seconds(played) {
        let due = report.series.seconds.iter().find(|point| point.at_s == second);
        let wait_ms = due.map_or(Some(0), |point| point.wait_p99_ms);
        let players = report.series.players.iter().find(|point| point.at_s == second);
        let behind = players.and_then(|point| point.ticks_behind.max).unwrap_or(0);
        if wait_ms.is_none_or(|ms| ms > WAIT_P99_MAX_MS) || behind > BEHIND_TICKS_MAX {
            let wait_ms = or_never(wait_ms);
            cases.push(format!("at {second} s, wait p99 {wait_ms} ms and {behind} ticks behind"));
        }
    }
    cases
}
