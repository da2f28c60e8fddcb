//! What a trial with phantoms adds to each phase's report: the load that the real witness bore, where
//! its ticks' time went, and whether the phantoms kept up.

use std::{collections::BTreeMap, fmt, fs, path::Path};

use anyhow::{Context, Result};
use hollowmere_protocol::{Tick, WitnessId};
use hollowmere_witness::Stages;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::REAL;
use crate::{
    bots::Plan,
    check::{Histogram, Spread, or_never},
    run,
};

/// In the phantoms' folder: a [`Line`] for each tick.
pub const TICKS: &str = "ticks.jsonl";

/// What the phantoms have counted.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tally {
    pub sent: u64,
    pub refused: u64,
    pub outcomes: u64,
    pub changed_state: u64,
    /// How many lanes have had their first outcome.
    pub lanes_begun: u64,
    pub requests: u64,
    /// The longest.
    pub behind_ms: u64,
}

impl Tally {
    pub fn merge(&mut self, other: Self) {
        self.sent += other.sent;
        self.refused += other.refused;
        self.outcomes += other.outcomes;
        self.changed_state += other.changed_state;
        self.lanes_begun += other.lanes_begun;
        self.requests += other.requests;
        self.behind_ms = self.behind_ms.max(other.behind_ms);
    }
}

/// A tick as the model saved it.
#[derive(Serialize, Deserialize)]
pub struct Line {
    pub tick: Tick,
    pub receipts: u64,
    pub stages: Stages,
    pub leader: Option<WitnessId>,
    /// Of the whole process, since it began.
    pub cpu_s: f64,
    /// Since the last line.
    pub tally: Tally,
}

/// Of the ticks that fell due in one phase. Times of stages count from the boundary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhantomsReport {
    /// The phantoms' lanes whose actions have been applied, in this phase or any other.
    pub lanes: u64,
    /// The receipts of all lanes, the real witness's included.
    pub world_per_s: f64,
    pub changed_state_percent: f64,
    /// When the real witness held all of a proposal's batches, checked.
    pub proposed_ms: Spread,
    /// How long it took to execute a tick.
    pub execute_ms: Spread,
    pub saved_ms: Spread,
    /// How often it asked for batches, cuts or history, which the model then served for a phantom.
    pub requests: u64,
    /// The most that any phantom's action was behind its schedule, in each tick.
    pub behind_ms: Spread,
    /// Phantoms' actions for which their lane had no room within a tick and a half.
    pub refused_percent: f64,
    /// Every certificate waits for the model's execution.
    pub model_execute_ms: Spread,
    /// Of the phantoms' process.
    pub cores: f64,
    pub leader_changes: usize,
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    // The writer was killed, perhaps within its last line.
    Ok(text.lines().map_while(|line| serde_json::from_str(line).ok()).collect())
}

fn spread(values: impl Iterator<Item = Option<i64>>) -> Spread {
    (&Histogram::from_iter(values.flatten().map(|ms| Some(ms.max(0) as u64)))).into()
}

fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { (100.0 * part / whole).round() / 100.0 } else { 0.0 }
}

/// When the model had each certificate, if the real witness has faults. Observers see the world only through that.
pub fn saved_ms(dir: &Path, plan: &Plan) -> Result<BTreeMap<Tick, u64>> {
    if !plan.workload.world.phantoms || plan.workload.faults.is_empty() {
        return Ok(BTreeMap::new());
    }
    let lines: Vec<Line> = read_lines(&dir.join(run::PHANTOMS).join(TICKS))?;
    let saved_ms = |Line { tick, stages, .. }| {
        Some((tick, plan.founding.boundary_ms(tick).saturating_add_signed(stages.saved?)))
    };
    Ok(lines.into_iter().filter_map(saved_ms).collect())
}

/// One for each phase, or none if the workload has no phantoms.
pub fn read_report(dir: &Path, plan: &Plan) -> Result<Vec<PhantomsReport>> {
    if !plan.workload.world.phantoms {
        return Ok(Vec::new());
    }
    let lines: Vec<Line> = read_lines(&dir.join(run::PHANTOMS).join(TICKS))?;
    let real: Vec<(Tick, Stages)> =
        read_lines(&run::witness_folder(dir, REAL.into()).join(run::STAGES))?;
    let lanes = lines.iter().map(|line| line.tally.lanes_begun).sum();
    let report = |phase| {
        let is_within = |tick| plan.phase_at(plan.founding.boundary_ms(tick)) == Some(phase);
        let pairs = lines.windows(2).map(|pair| (&pair[0], &pair[1]));
        let pairs = Vec::from_iter(pairs.filter(|(_, line)| is_within(line.tick)));
        let lines = || pairs.iter().map(|(_, line)| line);
        let real = || real.iter().filter(|(tick, _)| is_within(*tick)).map(|(_, stages)| stages);
        let execute_ms = |stages: &Stages| Some(stages.executed? - stages.executing?);
        let seconds = (pairs.len() as u64 * plan.tick_ms()) as f64 / 1000.0;
        let mut tally = Tally::default();
        lines().for_each(|line| tally.merge(line.tally));
        let percent = |part: u64, whole: u64| ratio(100.0 * part as f64, whole as f64);
        PhantomsReport {
            lanes,
            world_per_s: ratio(lines().map(|line| line.receipts as f64).sum(), seconds),
            changed_state_percent: percent(tally.changed_state, tally.outcomes),
            proposed_ms: spread(real().map(|stages| stages.proposed)),
            execute_ms: spread(real().map(execute_ms)),
            saved_ms: spread(real().map(|stages| stages.saved)),
            requests: tally.requests,
            behind_ms: spread(lines().map(|line| Some(line.tally.behind_ms as i64))),
            refused_percent: percent(tally.refused, tally.sent),
            model_execute_ms: spread(lines().map(|line| execute_ms(&line.stages))),
            cores: ratio(pairs.iter().map(|(last, it)| it.cpu_s - last.cpu_s).sum(), seconds),
            leader_changes: pairs.iter().filter(|(last, it)| last.leader != it.leader).count(),
        }
    };
    Ok((0..plan.workload.phases.len() as u32).map(report).collect())
}

impl fmt::Display for PhantomsReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { world_per_s, changed_state_percent, requests, refused_percent, .. } = self;
        let [proposed, execute, saved, behind, model] = [
            self.proposed_ms,
            self.execute_ms,
            self.saved_ms,
            self.behind_ms,
            self.model_execute_ms,
        ]
        .map(|it| [it.p50, it.p99, it.max].map(or_never).join("/"));
        writeln!(
            f,
            "  all lanes: {world_per_s:.0}/s, {changed_state_percent:.0}% changed state\n  \
             the real witness, p50/p99/max: held the proposal at {proposed} ms, executed it in \
             {execute} ms, saved it at {saved} ms; {requests} requests"
        )?;
        write!(
            f,
            "  the phantoms: {behind} ms behind, {refused_percent}% refused, executed in {model} ms, \
             {} cores, {} changes of leader",
            self.cores, self.leader_changes
        )
    }
}
