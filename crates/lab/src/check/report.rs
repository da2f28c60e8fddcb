//! `report.json`, in the terms of `docs/lab.md`. A time that is `null` is infinite.

use std::{collections::BTreeMap, fmt};

use hollowmere_protocol::{Hash, Tick};
use serde::{Deserialize, Serialize};

use super::{Excuses, Findings, Histogram};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub workload: String,
    pub commit: String,
    #[serde(rename = "where")]
    pub place: String,
    pub machines: String,
    pub promises: Promises,
    pub findings: Findings,
    pub excuses: Excuses,
    pub panics: Vec<String>,
    pub stalled_after_blackout: bool,
    pub ticks: Tick,
    pub ticks_late: u64,
    pub last_state_hash: Hash,
    pub signatures_audited: usize,
    /// Ordering votes that contradict one which their witness lost with its disk, and of which too
    /// few peers could still know: after a consent, or on an old disk that counts among the faults.
    pub votes_forgotten_unnoticed: usize,
    /// How often the lab, as an operator, let a witness vote without its log.
    pub consents: usize,
    pub bots_sharing_nothing: u32,
    /// Seconds in which a cheating witness was caught lying to a client.
    pub lies_caught: usize,
    /// What doors answered to honest and hostile submissions alike.
    pub refusals: BTreeMap<String, u64>,
    /// Why clients left their witness for another.
    pub failovers: BTreeMap<String, u64>,
    pub phases: Vec<PhaseReport>,
    pub recoveries: Vec<RecoveryReport>,
    pub series: Series,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promises {
    pub saved: bool,
    pub one_hash: bool,
    /// `None` where the replay was left for a separate run.
    pub replay: Option<bool>,
    pub exactly_once: bool,
    pub certified_only: bool,
    pub two_seconds: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseReport {
    pub measured: bool,
    pub from_s: f64,
    pub for_s: f64,
    /// The bots that saw a tick, at the median over its ticks.
    pub online: u64,
    pub sent_percent: f64,
    /// How far the bots ran behind their schedule. It is part of the wait.
    pub behind_ms: Waits,
    /// The longest that a busy thread of bots left a frame unread, in each 100 ms. Also part of it.
    pub unread_ms: Spread,
    /// Honest actions of this phase that were certified, whenever that was.
    pub certified_per_s: f64,
    /// Receipts of honest actions that arrived during this phase.
    pub receipts_per_s: f64,
    pub changed_state_percent: f64,
    pub never_certified: u64,
    pub hostile_sent: BTreeMap<String, u64>,
    pub wait_ms: Waits,
    pub worst_10_s_wait_p99_ms: Option<u64>,
    pub worst_witness_wait_p99_ms: Option<u64>,
    pub crowd_wait_ms: Waits,
    pub reply_ticks: Waits,
    pub login_ms: Waits,
    pub tick_ms: Spread,
    pub player_kbit_s: Spread,
    pub crowd_kbit_s: Spread,
    pub witness: WitnessReport,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub p999: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub max: Option<u64>,
}

/// Each figure is that of the witness for which it is highest: rates as means, sizes at their peak.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WitnessReport {
    pub cores: f64,
    pub rss_mb: f64,
    pub disk_mb: f64,
    pub mbit_s_out: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub witness: usize,
    pub fault: String,
    /// From the fault's end. `None` if it had not signed again when the run ended.
    pub signing_again_s: Option<f64>,
    pub allowance_s: f64,
    /// From the fault's end too. Beyond the allowance where other faults came between.
    pub due_s: f64,
    pub overdue: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Series {
    pub seconds: Vec<SecondPoint>,
    pub ticks: Vec<TickPoint>,
}

/// The honest actions that were due in one second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SecondPoint {
    /// From the start of the first phase.
    pub at_s: u32,
    pub sent: u64,
    pub certified: u64,
    pub wait_p50_ms: Option<u64>,
    pub wait_p99_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TickPoint {
    pub tick: Tick,
    /// Its boundary, from the start of the first phase.
    pub at_s: f64,
    pub tick_ms: Option<u64>,
    pub late: bool,
    pub online: u64,
    /// From the boundary until a bot had verified it.
    pub players_p50_ms: Option<u64>,
    pub players_p99_ms: Option<u64>,
}

impl Report {
    /// Whether every promise that was judged was kept, every witness was back within its allowance,
    /// and none panicked.
    pub fn passed(&self) -> bool {
        let is_overdue = self.recoveries.iter().any(|row| row.overdue);
        self.findings.0.is_empty()
            && !is_overdue
            && self.panics.is_empty()
            && !self.stalled_after_blackout
    }
}

impl From<&Histogram> for Waits {
    fn from(all: &Histogram) -> Self {
        Self { p50: all.per_mille(500), p99: all.per_mille(990), p999: all.per_mille(999) }
    }
}

impl From<&Histogram> for Spread {
    fn from(all: &Histogram) -> Self {
        Self { p50: all.per_mille(500), p99: all.per_mille(990), max: all.per_mille(1000) }
    }
}

fn figures(figures: [Option<u64>; 3]) -> String {
    figures.map(|figure| figure.map_or("never".to_owned(), |ms| ms.to_string())).join("/")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workload, place, ticks, ticks_late, last_state_hash, .. } = self;
        writeln!(f, "{workload} ({place}): {ticks} ticks, {ticks_late} late, {last_state_hash:?}")?;
        for (phase, number) in self.phases.iter().zip(1..) {
            let PhaseReport { wait_ms: wait, tick_ms: tick, .. } = phase;
            writeln!(
                f,
                "phase {number}{}: {} online, {:.1}% sent, {:.0}/s certified, {:.0}% changed state\n  \
                 wait p50/p99/p99.9 {} ms, tick p50/p99/max {} ms",
                if phase.measured { "" } else { " (not measured)" },
                phase.online,
                phase.sent_percent,
                phase.certified_per_s,
                phase.changed_state_percent,
                figures([wait.p50, wait.p99, wait.p999]),
                figures([tick.p50, tick.p99, tick.max]),
            )?;
        }
        if self.consents > 0 {
            writeln!(f, "Operators consented {} times to votes without a log.", self.consents)?;
        }
        for row in self.recoveries.iter().filter(|row| row.overdue) {
            let RecoveryReport { witness, fault, due_s, .. } = row;
            writeln!(f, "OVERDUE: witness {witness} was not signing {due_s} s after its {fault}")?;
        }
        for panic in &self.panics {
            writeln!(f, "PANIC: {panic}")?;
        }
        if self.stalled_after_blackout {
            writeln!(f, "STALLED: the world did not move on after the last blackout")?;
        }
        for (promise, breaches) in &self.findings.0 {
            writeln!(f, "BROKEN: {promise:?}, {} times", breaches.count)?;
            breaches.first.iter().try_for_each(|case| writeln!(f, "  {case}"))?;
        }
        match (self.passed(), self.promises.replay) {
            (true, Some(_)) => write!(f, "Every promise was kept."),
            (true, None) => write!(f, "Every promise was kept, but the history was not replayed."),
            (false, _) if self.findings.0.is_empty() => write!(f, "The run failed."),
            (false, _) => write!(f, "A promise was broken."),
        }
    }
}
