//! `report.json`, in the terms of `docs/internals/lab.md`. A time that is `null` is infinite.

use std::{collections::BTreeMap, fmt};

use hollowmere_protocol::{Hash, Tick};
use serde::{Deserialize, Serialize};

use super::{Excuses, Findings, Histogram, IN_TIME_MS, IN_TIME_PERCENT_MIN, PacketsReport};
use crate::packets::Effort;

/// Beyond these, the lab's own delays are a large part of what a phase measured.
const UNREAD_MS_MAX: u64 = 300;
const LATE_PACKETS_PERCENT_MAX: f64 = 5.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub workload: String,
    pub commit: String,
    #[serde(rename = "where")]
    pub place: String,
    pub machines: String,
    #[serde(default)]
    pub network: crate::run::Imitation,
    pub promises: Promises,
    pub findings: Findings,
    pub excuses: Excuses,
    pub panics: Vec<String>,
    #[serde(default)]
    pub warnings: crate::warnings::Warnings,
    pub stalled_after_blackout: bool,
    /// Logs and memories that did not level off.
    #[serde(default)]
    pub growths: Vec<String>,
    pub ticks: u64,
    pub ticks_late: u64,
    pub last_state_hash: Hash,
    pub signatures_audited: usize,
    /// Ordering votes that contradict one which their witness's disk lost unnoticed.
    pub votes_forgotten_unnoticed: usize,
    /// How many statements to reopen the world the lab approved, as the operators.
    #[serde(default)]
    pub reopenings: usize,
    /// How often it told a witness that its log was not from a backup.
    #[serde(default)]
    pub vouches: usize,
    pub bots_sharing_nothing: u32,
    /// Seconds in which a cheating witness was caught lying to a client.
    pub lies_caught: usize,
    /// What doors answered to honest and hostile submissions alike.
    pub refusals: BTreeMap<String, u64>,
    /// Why clients left their witness for another.
    pub failovers: BTreeMap<String, u64>,
    /// The count includes logins. The figures for players are of those opened after the first tick.
    pub connections: Changes,
    /// Changes of witness.
    pub moves: Changes,
    pub comebacks: Vec<Comeback>,
    pub phases: Vec<PhaseReport>,
    /// One for each phase, in a trial with phantoms.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub phantoms: Vec<crate::trial::phantoms::PhantomsReport>,
    pub recoveries: Vec<RecoveryReport>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relay_restarts: Vec<RelayRestart>,
    #[serde(default)]
    pub successions: Vec<SuccessionReport>,
    pub series: Series,
}

/// A seat that was to change hands. Times count from the fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SuccessionReport {
    pub witness: usize,
    pub fault: String,
    /// The newcomer's, as the certified hand-over names it.
    pub first_tick: Option<Tick>,
    /// That tick's boundary.
    pub begins_s: Option<f64>,
    /// 150 s, or more if other faults were in the way.
    pub due_s: Option<f64>,
    pub overdue: bool,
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
    /// Goodput: honest actions of this phase that were verified within 2 s of their scheduled time.
    pub in_time_per_s: f64,
    /// The same, as a share of those that were scheduled.
    pub in_time_percent: f64,
    /// Opened by honest bots during this phase, logins included.
    pub connections_per_s: f64,
    /// How many were opened for each purpose. Spectators' are listed too.
    #[serde(default)]
    pub connections_for: BTreeMap<String, u64>,
    pub changed_state_percent: f64,
    pub never_certified: u64,
    pub hostile_sent: BTreeMap<String, u64>,
    pub wait_ms: Waits,
    pub worst_10_s_wait_p99_ms: Option<u64>,
    pub worst_witness_wait_p99_ms: Option<u64>,
    #[serde(default)]
    pub legs: Vec<super::LegsReport>,
    #[serde(default)]
    pub gateways: Vec<super::GatewayReport>,
    pub crowd_wait_ms: Waits,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follower: Option<FollowerReport>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lines: Vec<LineReport>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub packets: Option<PacketsReport>,
    pub reply_ticks: Waits,
    pub login_ms: Spread,
    pub tick_ms: Spread,
    pub player_kbit_s: Spread,
    pub crowd_kbit_s: Spread,
    /// How many got a tick, at the mean over the phase's ticks.
    #[serde(default)]
    pub spectators: u64,
    /// From a tick's boundary until a spectator had verified it, over all spectators and ticks.
    #[serde(default)]
    pub spectator_tick_ms: Spread,
    /// At the mean.
    #[serde(default)]
    pub spectator_kbit_s: u64,
    pub witness: WitnessReport,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<WitnessReport>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RelayRestart {
    pub relay: usize,
    pub at_s: f64,
    /// From the start of its process. `None` if it was killed again first, or the run ended.
    pub serving_again_s: Option<f64>,
}

/// The honest actions of the bots with one kind of line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LineReport {
    /// Its place among the workload's `lines`, from 0.
    pub line: u32,
    pub actions: u64,
    pub in_time_percent: f64,
    pub wait_ms: Waits,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FollowerReport {
    /// The honest actions that were sent through the follower.
    pub actions: u64,
    pub wait_ms: Waits,
    /// Of the bots that played on witnesses meanwhile.
    pub direct_wait_ms: Waits,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub p999: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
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
    /// From the last tick that it signed before the fault's end to the first that it signed after.
    #[serde(default)]
    pub ticks_gained: Option<u64>,
    /// Those ticks in that time, as a multiple of the world's pace.
    #[serde(default)]
    pub pace: Option<f64>,
    pub allowance_s: f64,
    /// From the fault's end too. Beyond the allowance where other faults came between.
    pub due_s: f64,
    pub overdue: bool,
}

/// A player is one login.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    pub count: u64,
    pub most_by_one_player: u64,
    /// The share of the players with at least one.
    pub players_percent: f64,
}

/// How soon the world and its players were back after a fault or an overloaded phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comeback {
    pub after: String,
    pub from_s: f64,
    pub to_s: f64,
    /// From its end until the ticks were back on the clock.
    pub on_the_clock_s: Option<f64>,
    /// From its end until the wait was normal.
    pub wait_normal_s: Option<f64>,
    pub wait_normal_after_clock_s: Option<f64>,
    /// Of all actions from 5, 10 and 15 s after the ticks were back on the clock.
    pub wait_p99_ms_after_clock: BTreeMap<u32, Option<u64>>,
}

/// What happened in one second, whenever its cause was.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlayersPoint {
    pub at_s: u32,
    /// How many ticks the bots lacked, as the second ended, of those that the observers held.
    pub ticks_behind: Spread,
    pub receipts: u64,
    pub refusals: u64,
    pub connections: u64,
    pub moves: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Series {
    pub seconds: Vec<SecondPoint>,
    pub players: Vec<PlayersPoint>,
    pub ticks: Vec<TickPoint>,
}

/// The honest actions that were due in one second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SecondPoint {
    /// From the start of the first phase.
    pub at_s: u32,
    pub sent: u64,
    pub certified: u64,
    /// Verified within 2 s.
    pub in_time: u64,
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
        let is_overdue = self.recoveries.iter().any(|row| row.overdue)
            || self.successions.iter().any(|row| row.overdue);
        self.findings.0.is_empty()
            && !is_overdue
            && self.panics.is_empty()
            && self.growths.is_empty()
            && !self.stalled_after_blackout
    }

    /// A sentence for each measured phase that was late. No promise limits the wait, so these fail no run.
    pub fn lateness(&self) -> impl Iterator<Item = String> {
        let late = self.phases.iter().zip(1..).filter(|(it, _)| it.measured && it.is_late());
        late.map(|(phase, number)| {
            let (percent, limit_s) = (phase.in_time_percent, IN_TIME_MS / 1000);
            format!(
                "in phase {number}, {percent:.1}% of the actions were verified within {limit_s} s"
            )
        })
    }

    /// A sentence for each part of the lab that was itself short of processor in a measured phase.
    pub fn distortions(&self) -> Vec<String> {
        let mut sentences = Vec::new();
        for (phase, number) in self.phases.iter().zip(1..).filter(|(phase, _)| phase.measured) {
            if let Some(ms) = phase.unread_ms.p99.filter(|&ms| ms > UNREAD_MS_MAX) {
                sentences.push(format!(
                    "in phase {number}, the bots left updates unread for {ms} ms: give them more \
                     cores, or keep the witnesses off theirs with `shared_cores`"
                ));
            }
            let late_percent = phase.packets.map_or(0.0, |packets| packets.late_percent);
            if late_percent > LATE_PACKETS_PERCENT_MAX {
                sentences.push(format!(
                    "in phase {number}, the lab forwarded {late_percent:.0}% of the packets over {} ms late",
                    Effort::LAG_MS_MAX
                ));
            }
        }
        sentences
    }
}

impl PhaseReport {
    pub fn is_late(&self) -> bool {
        self.in_time_percent < IN_TIME_PERCENT_MIN
    }
}

impl Comeback {
    /// The `after` of an overloaded phase.
    pub const OVERLOAD: &str = "overload";
}

impl SuccessionReport {
    /// The `fault` of a change of size.
    pub const RESIZE: &str = "resize";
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

pub fn or_never(figure: Option<impl fmt::Display>) -> String {
    figure.map_or("never".to_owned(), |figure| figure.to_string())
}

fn figures(figures: [Option<u64>; 3]) -> String {
    figures.map(or_never).join("/")
}

impl fmt::Display for Comeback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [clock, normal, after_clock] =
            [self.on_the_clock_s, self.wait_normal_s, self.wait_normal_after_clock_s]
                .map(|s| or_never(s.map(|s| format!("{s} s"))));
        write!(
            f,
            "after the {} at {:.0} s: ticks on the clock {clock}, ",
            self.after, self.from_s
        )?;
        write!(f, "wait normal {normal} ({after_clock} after the ticks)")
    }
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
                 {:.0}/s in time ({:.1}%), {:.1} connections/s\n  \
                 wait p50/p99/p99.9 {} ms, tick p50/p99/max {} ms",
                if phase.measured { "" } else { " (not measured)" },
                phase.online,
                phase.sent_percent,
                phase.certified_per_s,
                phase.changed_state_percent,
                phase.in_time_per_s,
                phase.in_time_percent,
                phase.connections_per_s,
                figures([wait.p50, wait.p99, wait.p999]),
                figures([tick.p50, tick.p99, tick.max]),
            )?;
            if let Spread { p50, p99, max: max @ (None | Some(1..)) } = phase.spectator_tick_ms {
                let (count, kbit_s) = (phase.spectators, phase.spectator_kbit_s);
                let ms = figures([p50, p99, max]);
                writeln!(f, "  {count} spectators at {kbit_s} kbit/s, tick p50/p99/max {ms} ms")?;
            }
            if let Some(phantoms) = self.phantoms.get(number - 1) {
                writeln!(f, "{phantoms}")?;
            }
            for LineReport { line, in_time_percent, wait_ms: wait, .. } in &phase.lines {
                let (number, wait) = (line + 1, figures([wait.p50, wait.p99, wait.p999]));
                writeln!(f, "  on line {number}: {in_time_percent:.1}% in time, wait {wait} ms")?;
            }
            if let Some(WitnessReport { cores, rss_mb, mbit_s_out, .. }) = phase.relay {
                writeln!(
                    f,
                    "  busiest relay: {cores:.2} cores, {rss_mb} MB, {mbit_s_out:.0} Mbit/s"
                )?;
            }
            if let Some(packets) = phase.packets {
                writeln!(f, "  busiest link: {}", packets.out)?;
            }
            if let Some(FollowerReport { actions, wait_ms, direct_wait_ms }) = phase.follower {
                let [through, direct] =
                    [wait_ms, direct_wait_ms].map(|wait| figures([wait.p50, wait.p99, wait.p999]));
                writeln!(
                    f,
                    "  {actions} through the follower {through} ms, the others {direct} ms"
                )?;
            }
        }
        for SuccessionReport { witness, fault, begins_s, due_s, overdue, .. } in &self.successions {
            let [begins, due] = [begins_s, due_s].map(|s| or_never(s.map(|s| format!("{s} s"))));
            let verdict = if *overdue { ": OVERDUE" } else { "" };
            if fault == SuccessionReport::RESIZE {
                writeln!(f, "the world has {witness} seats from {begins} (due {due}){verdict}")?;
                continue;
            }
            writeln!(f, "after {fault}, seat {witness} begins anew {begins} (due {due}){verdict}")?;
        }
        for RelayRestart { relay, at_s, serving_again_s } in &self.relay_restarts {
            let serving = or_never(serving_again_s.map(|s| format!("after {s} s")));
            writeln!(f, "relay {relay} started at {at_s:.0} s, and served {serving}")?;
        }
        for comeback in &self.comebacks {
            writeln!(f, "{comeback}")?;
        }
        let Self { connections, moves, refusals, .. } = self;
        writeln!(
            f,
            "{} connections (at most {} more by one player), {} moves (by {:.1}% of the players), \
             refusals {refusals:?}",
            connections.count, connections.most_by_one_player, moves.count, moves.players_percent,
        )?;
        if self.reopenings > 0 {
            writeln!(f, "Operators approved {} statements to reopen the world.", self.reopenings)?;
        }
        if self.vouches > 0 {
            writeln!(f, "Operators vouched {} times for a log after a reboot.", self.vouches)?;
        }
        for (message, count) in &self.warnings.0 {
            writeln!(f, "Logged {count} times: {message}")?;
        }
        for row in self.recoveries.iter().filter(|row| row.overdue) {
            let RecoveryReport { witness, fault, due_s, .. } = row;
            writeln!(f, "OVERDUE: witness {witness} was not signing {due_s} s after its {fault}")?;
        }
        for panic in &self.panics {
            writeln!(f, "PANIC: {panic}")?;
        }
        for growth in &self.growths {
            writeln!(f, "GROWING: {growth}")?;
        }
        if self.stalled_after_blackout {
            writeln!(f, "STALLED: the world did not move on after the last blackout")?;
        }
        for (promise, breaches) in &self.findings.0 {
            writeln!(f, "BROKEN: {promise:?}, {} times", breaches.count)?;
            breaches.first.iter().try_for_each(|case| writeln!(f, "  {case}"))?;
        }
        self.distortions().iter().try_for_each(|it| writeln!(f, "DISTORTED: {it}"))?;
        self.lateness().try_for_each(|sentence| writeln!(f, "LATE: {sentence}"))?;
        match (self.passed(), self.promises.replay) {
            (true, Some(_)) => write!(f, "Every promise was kept."),
            (true, None) => write!(f, "Every promise was kept, but the history was not replayed."),
            (false, _) if self.findings.0.is_empty() => write!(f, "The run failed."),
            (false, _) => write!(f, "A promise was broken."),
        }?;
        if self.lateness().next().is_some() {
            write!(f, " Players were served LATE.")?;
        }
        Ok(())
    }
}
