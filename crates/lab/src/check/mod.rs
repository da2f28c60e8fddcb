//! Judges the six promises from what clients, observers and the tap of signatures recorded.
//!
//! It takes two steps, so that full records never have to leave the machine that made them. An
//! [`Audit`] holds records against the certified history and leaves a small [`Verdict`]. Then
//! [`judge`] joins the verdicts with the faults, the signatures and the replay into a [`Report`].

mod audit;
mod excuses;
mod extracts;
mod fates;
mod forgetting;
mod gateways;
mod growth;
mod histogram;
mod join;
mod legs;
mod packets;
mod players;
mod relays;
mod replay;
mod report;
#[cfg(test)]
mod resized;
mod spectators;
mod succession;
#[cfg(test)]
mod tests;
mod verdict;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
pub use audit::Audit;
pub use excuses::{Excuse, Excuses};
pub use extracts::Clerk;
use extracts::Extract;
use futures::executor::block_on;
pub use gateways::{GatewayReport, GatewayTally};
pub use histogram::Histogram;
use hollowmere::replay::Source;
use hollowmere_history::Archive;
use hollowmere_protocol::{Founding, Tick, TickRecord};
pub use join::{Evidence, judge};
pub use legs::{Legs, LegsReport};
pub use packets::{LinkReport, PacketsReport};
pub use players::{IN_TIME_MS, IN_TIME_PERCENT_MIN, NORMAL_WAIT_MS};
use rayon::prelude::*;
pub use replay::{each_state, replay_in_memory};
pub use report::*;
pub use verdict::{Breaches, Findings, PhaseTally, Promise, Verdict};

use crate::{
    bots::{Plan, record},
    run::{self, Inside, Run, read_json},
    tap,
    workload::Workload,
};

pub const REPORT: &str = "report.json";
const VERDICTS: &str = "verdicts";
const REFUSALS_TIME_MAX: Duration = Duration::from_secs(30);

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
        let mut reader = Archive::folder(&archive)?.read(&plan.founding, Tick(1));
        let history = std::iter::from_fn(|| block_on(reader.next()).transpose());
        let own = hear(&plan, read_records(&plan, &files)?, history.map(|it| Ok(Arc::new(it?))));
        let last = own.hashes.len() as u64 - 1;
        if own.hashes.len() < verdict.hashes.len() {
            let case = format!("the archive ends with tick {last}, and bots fetched later ones");
            verdict.findings.add(Promise::Saved, case);
        }
        verdict.merge(own);
        replay::replay_archive(&plan.founding, &archive, dir, Tick(last), &mut verdict)?;
    }

    let held_ms = crate::trial::phantoms::saved_ms(dir, &plan)?;
    verdict.merge(Verdict { held_ms, ..Verdict::default() });

    let usage = dir.join(run::USAGE);
    let mut report = judge(Evidence {
        plan: &plan,
        run: &run,
        faults: &read_json(&dir.join(run::FAULTS))?,
        usage: &if usage.exists() { read_json(&usage)? } else { Vec::new() },
        signed: &tap::read(dir)?,
        inside: &Inside::read(dir)?,
        verdict,
        replayed,
    })?;
    report.phantoms = crate::trial::phantoms::read_report(dir, &plan)?;
    relays::add_to(&mut report, &plan, dir)?;
    let samples = crate::packets::read(dir)?;
    for (phase, at) in report.phases.iter_mut().zip(0..) {
        let during = samples.iter().filter(|(_, sample)| plan.phase_at(sample.at_ms) == Some(at));
        phase.packets = PacketsReport::of(&Vec::from_iter(during));
    }
    run::write_json(&dir.join(REPORT), &report)?;
    Ok(report)
}

/// The first step alone, for one machine's records, with the history's [`extracts`] for its bots.
pub fn judge_shard(plan: &Plan, files: &[PathBuf], addresses: &[String]) -> Result<Verdict> {
    let audits = read_records(plan, files)?;
    let newest = newest_at(&plan.founding, addresses)?;
    let last = audits.iter().map(Audit::newest_seen).fold(newest, Tick::max);
    let citizens = audits.iter().flat_map(Audit::citizens).collect();
    Ok(hear_extracts(plan, audits, extracts::fetch(plan, addresses, last, citizens)?))
}

/// Also teaches `founding` the hand-overs. A witness that is serving much history to others refuses for a while.
fn newest_at(founding: &Arc<Founding>, addresses: &[String]) -> Result<Tick> {
    let urls: Vec<_> = addresses.iter().map(|address| format!("http://{address}")).collect();
    let began = Instant::now();
    loop {
        match Source::open(founding, &urls) {
            Err(_) if began.elapsed() < REFUSALS_TIME_MAX => {
                thread::sleep(Duration::from_millis(250))
            }
            source => return Ok(source?.newest()),
        }
    }
}

fn read_records<'a>(plan: &'a Plan, files: &[PathBuf]) -> Result<Vec<Audit<'a>>> {
    let read = |path: &PathBuf| {
        let mut audit = Audit::new(plan);
        record::read(path, |record| audit.handle_record(record))?;
        Ok(audit)
    };
    files.par_iter().map(read).collect()
}

/// Takes audits that have had all their records through the history, from tick 1 on. Whoever gives
/// the history has checked its certificates; where it fails, the history ends.
pub fn hear<'a>(
    plan: &'a Plan,
    audits: Vec<Audit<'a>>,
    history: impl Iterator<Item = Result<Arc<TickRecord>>>,
) -> Verdict {
    hear_extracts(plan, audits, history.map(|record| Extract::of(&*record?)))
}

fn hear_extracts<'a>(
    plan: &'a Plan,
    mut audits: Vec<Audit<'a>>,
    mut history: impl Iterator<Item = Result<Extract>>,
) -> Verdict {
    // Even without any records, the history's own chain is checked.
    audits.push(Audit::new(plan));
    let began = Instant::now();
    let heard = history.try_for_each(|extract| {
        let Extract { certificate, receipts } = extract?;
        audits.iter_mut().for_each(|audit| audit.handle_tick(&certificate.header, &receipts));
        anyhow::Ok(())
    });
    let mut verdict = Verdict::default();
    tracing::info!("the records were held against the history in {:.1?}", began.elapsed());
    if let Err(error) = heard {
        verdict.findings.add(Promise::Saved, format!("{error:#}"));
    }
    audits.into_iter().for_each(|audit| verdict.merge(audit.finish()));
    verdict
}
