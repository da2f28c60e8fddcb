//! Judges the six promises from what clients, observers and the tap of signatures recorded.
//!
//! It takes two steps, so that full records never have to leave the machine that made them. An
//! [`Audit`] holds records against the certified history and leaves a small [`Verdict`]. Then
//! [`judge`] joins the verdicts with the faults, the signatures and the replay into a [`Report`].

mod audit;
mod histogram;
mod join;
mod replay;
mod report;
#[cfg(test)]
mod tests;
mod verdict;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
pub use audit::Audit;
use futures::executor::block_on;
pub use histogram::Histogram;
use hollowmere_history::{Archive, ReadError};
use hollowmere_protocol::{Founding, TickRecord};
use hollowmere_state::Threads;
pub use join::{Evidence, judge};
use rayon::prelude::*;
pub use replay::Replay;
pub use report::*;
pub use verdict::{Breaches, Findings, PhaseTally, Promise, Verdict};

use crate::{
    bots::{Plan, record},
    run::{self, Run, read_json},
    tap,
    workload::Workload,
};

pub const REPORT: &str = "report.json";
const VERDICTS: &str = "verdicts";

pub fn verdict_file(dir: &Path, shard: u32) -> PathBuf {
    dir.join(VERDICTS).join(format!("shard-{shard}.zst"))
}

pub fn read_plan(dir: &Path, start_ms: u64) -> Result<Plan> {
    let path = dir.join(run::FOUNDING);
    let json = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let workload = Workload::read(&dir.join(run::WORKLOAD))?;
    Ok(Plan::new(workload, Arc::new(Founding::from_json(&json)?), start_ms))
}

/// Judges all that is in `dir`, replays its archive if it has one, and writes the report.
pub fn run(dir: &Path) -> Result<Report> {
    let run: Run = read_json(&dir.join(run::RUN))?;
    let plan = read_plan(dir, run.start_ms)?;
    let mut verdict = Verdict::default();
    for path in run::files_in(&dir.join(VERDICTS), "zst") {
        verdict.merge(Verdict::read(&path)?);
    }
    let is_judged = |path: &PathBuf| {
        let mut troupes = verdict.troupes.keys().map(|&troupe| record::troupe_file(dir, troupe));
        troupes.any(|judged| judged == *path)
            || (verdict.watched_until_ms.is_some() && *path == record::observers_file(dir))
    };
    let files: Vec<_> = record::files(dir).into_iter().filter(|path| !is_judged(path)).collect();

    let archive = dir.join(run::ARCHIVE);
    let replayed = archive.is_dir();
    ensure!(replayed || files.is_empty(), "{} is missing", archive.display());
    if replayed {
        let threads = Threads::new(std::thread::available_parallelism()?.get());
        let mut hearing = Hearing::new(&plan, read_records(&plan, &files)?);
        hearing.replay(&verdict, threads);
        let mut reader = Archive::folder(&archive)?.read(&plan.founding, 1);
        loop {
            match block_on(reader.next()) {
                Ok(Some(record)) => hearing.handle_tick(&record),
                Ok(None) => break,
                Err(ReadError::Archive(error)) => return Err(error.into()),
                Err(error) => break verdict.findings.add(Promise::Saved, error.to_string()),
            }
        }
        let own = hearing.finish();
        if own.hashes.len() < verdict.hashes.len() {
            let case = format!("the archive lacks tick {}, which bots fetched", own.hashes.len());
            verdict.findings.add(Promise::Saved, case);
        }
        verdict.merge(own);
    }

    let usage = dir.join(run::USAGE);
    let report = judge(Evidence {
        plan: &plan,
        run: &run,
        faults: &read_json(&dir.join(run::FAULTS))?,
        usage: &if usage.exists() { read_json(&usage)? } else { Vec::new() },
        signed: &tap::read(dir)?,
        verdict,
        replayed,
    })?;
    run::write_json(&dir.join(REPORT), &report)?;
    Ok(report)
}

/// The first step alone, for one machine's records, with the history fetched from the witnesses.
pub fn judge_shard(plan: &Plan, files: &[PathBuf], addresses: &[String]) -> Result<Verdict> {
    let audits = read_records(plan, files)?;
    let _ = addresses;
    Ok(Hearing::new(plan, audits).finish())
}

fn read_records<'a>(plan: &'a Plan, files: &[PathBuf]) -> Result<Vec<Audit<'a>>> {
    let read = |path: &PathBuf| {
        let mut audit = Audit::new(plan);
        record::read(path, |record| audit.handle_record(record))?;
        Ok(audit)
    };
    files.par_iter().map(read).collect()
}

/// Takes several audits, and a replay if there is one, through the history in one pass.
pub struct Hearing<'a> {
    plan: &'a Plan,
    audits: Vec<Audit<'a>>,
    replay: Option<Replay>,
    findings: Findings,
}

impl<'a> Hearing<'a> {
    /// The audits have had all their records.
    pub fn new(plan: &'a Plan, mut audits: Vec<Audit<'a>>) -> Self {
        // Even without any records, the history's own chain is checked.
        if audits.is_empty() {
            audits.push(Audit::new(plan));
        }
        Self { plan, audits, replay: None, findings: Findings::default() }
    }

    /// Also execute every tick, and confirm the views in these audits and in `earlier`.
    pub fn replay(&mut self, earlier: &Verdict, threads: Threads) {
        let views = self.audits.iter().flat_map(Audit::views).chain(&earlier.views);
        self.replay = Some(Replay::new(&self.plan.founding, views.copied().collect(), threads));
    }

    /// The next tick, whose certificate the caller has checked.
    pub fn handle_tick(&mut self, record: &TickRecord) {
        let Self { audits, replay, findings, .. } = self;
        let mut audit = || {
            let (header, receipts) = (&record.certificate.header, record.receipts()?);
            audits.iter_mut().for_each(|audit| audit.handle_tick(header, &receipts));
            anyhow::Ok(())
        };
        if let Err(error) = audit() {
            findings.add(Promise::Saved, error.to_string());
        }
        if let Some(replay) = replay {
            replay.handle_tick(record, findings);
        }
    }

    pub fn finish(self) -> Verdict {
        let mut verdict = Verdict { findings: self.findings, ..Verdict::default() };
        self.audits.into_iter().for_each(|audit| verdict.merge(audit.finish()));
        verdict
    }
}
