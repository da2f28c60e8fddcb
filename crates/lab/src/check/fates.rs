//! Whether each action had its fate in time, whatever ticks its player skipped.

use super::{Evidence, Findings, Promise, verdict::Skippers};
use crate::schedule::Health;

/// From when an action's fate is certified and a quorum runs, until its player has the proof.
pub const FATE_MS: u64 = 10_000;
/// The same beyond this many actions a second, where history rebuilds only a few ticks in each.
const RECORD_FATE_MS: u64 = 30_000;
const RECORD_ACTIONS_PER_S: f64 = 100_000.0;

impl Evidence<'_> {
    pub(super) fn judge_fates(&self, health: &Health, findings: &mut Findings) {
        let phases = &self.plan.workload.phases;
        let is_record = phases.iter().any(|phase| phase.actions_per_s > RECORD_ACTIONS_PER_S);
        let limit_ms = if is_record { RECORD_FATE_MS } else { FATE_MS };
        for (&(tick, from_s, until_s), &Skippers { count, example }) in &self.verdict.late_fates {
            let Some(&held_ms) = self.verdict.held_ms.get(&tick) else { continue };
            let (from_ms, until_ms) = (held_ms.max(from_s * 1000), until_s * 1000);
            let mut starts = (from_ms..until_ms.saturating_sub(limit_ms)).step_by(1000);
            if starts.any(|at_ms| health.quorum_connected(at_ms, at_ms + limit_ms)) {
                let (who, late_s) = (format!("citizen {example}'s"), (until_ms - held_ms) / 1000);
                let case = format!(
                    "{count} fates of tick {tick}, {who} among them, were not proved {late_s} s after it"
                );
                findings.add(Promise::TwoSeconds, case);
            }
        }
    }
}
