//! Many seeds side by side, and what makes one fail.

use std::{collections::BTreeMap, fs, ops::Range, thread};

use anyhow::Result;
use hollowmere_witness::StandingWord;
use parking_lot::Mutex;
use serde::Serialize;

use super::{Args, Played, draw, facts, keep, knocks, not_back, play, spoiled::SpoiledTerms};
use crate::{
    bots::record::Record,
    check::{self, Audit, Evidence, Excuse, Excuses, Promise, RecoveryReport, Report, TickPoint},
    run,
    schedule::Health,
    tap::Kind,
    workload::{Harm, Workload},
};

/// A known miss: on slower links, ticks may be late. The other is in [`super::spoiled`].
const ROUND_TRIP_MAX_MS: f64 = 300.0;
/// A seed that passes with less than this to spare shows what will fail among ten times as many.
const CLOSE_TICK_MS: u64 = 300;
const CLOSE_RECOVERY_S: f64 = 3.0;

pub struct Judged {
    pub report: Report,
    /// Why the seed fails. Empty if it passes.
    pub failures: Vec<String>,
    pub close_calls: Vec<String>,
}

/// Whether they approved a risky statement that leaves out an attested tick, or gave their word for a restored disk.
fn did_operators_risk_a_fork(Played { plan, signed, .. }: &Played) -> bool {
    let of = |kind| signed.iter().filter(move |it| it.kind == kind);
    let gave_up_a_tick = of(Kind::Risk).any(|risk| {
        of(Kind::Attestation).any(|it| it.at_ms <= risk.at_ms && it.number > risk.number)
    });
    let Workload { simulator, faults, .. } = &plan.workload;
    let gave_their_word = simulator.standing_word == StandingWord::NeverRestored
        || simulator.hides_restores && of(Kind::Vouch).next().is_some();
    let restored = faults.iter().any(|it| matches!(it.harm, Harm::Rollback { .. }));
    gave_up_a_tick || gave_their_word && restored
}

/// Beyond the promises, every witness must be back in time, and the world on its clock at the end.
pub fn judge(played: &Played) -> Result<Judged> {
    let Played { plan, faults, signed, history, inside, usage, .. } = played;
    let audit = |records: &[Record]| {
        let mut audit = Audit::new(plan);
        records.iter().for_each(|record| audit.handle_record(record.clone()));
        audit
    };
    let audits = vec![audit(&played.bots), audit(&played.observers)];
    let mut verdict = check::hear(plan, audits, history.iter().cloned().map(Ok));
    check::replay_in_memory(&plan.founding, history, &mut verdict);
    let run = &facts(played);
    let mut report = check::judge(Evidence {
        plan,
        run,
        faults,
        usage,
        signed,
        inside,
        verdict,
        replayed: true,
    })?;

    let restarts = played.relay_starts.iter().filter_map(|it| check::RelayRestart::of(it, plan));
    report.relay_restarts = restarts.collect();

    let against_held = played.signed_against_held.first().map(|it| format!("Held: {it}"));
    if plan.workload.simulator.may_fork || plan.workload.misplaces_folders() {
        let panic = inside.panics.first().map(|panic| format!("Panic: {panic}"));
        let mut failures = Vec::from_iter(against_held.into_iter().chain(panic));
        if !plan.workload.simulator.may_fork {
            failures.extend(super::misplaced::failures(played));
        } else if !report.promises.one_hash && did_operators_risk_a_fork(played) {
            report.excuses.grant(Excuse::ForkedOnTheOperatorsWord);
        } else if !report.promises.one_hash {
            failures.push("OneHash: the world forked with no false word and no risk taken".into());
        }
        return Ok(Judged { report, failures, close_calls: Vec::new() });
    }
    let may_halt = Health::new(&plan.workload, faults).may_halt_for_good();
    if may_halt && (history.len() as u64) < plan.tick_at(plan.end_ms()).0 {
        report.excuses.grant(Excuse::HaltedWithoutASafeReopening);
        let failures =
            against_held.into_iter().chain(breaches_in_a_halt(played, &report)).collect();
        return Ok(Judged { report, failures, close_calls: Vec::new() });
    }

    let has_slow_links = plan.workload.network.round_trip_ms > ROUND_TRIP_MAX_MS;
    let quorum = |epoch| hollowmere_protocol::safe_quorum(plan.workload.seatings.of(epoch).len());
    let spoiled = SpoiledTerms::new(signed, faults, quorum);
    let mut failures = Vec::new();
    for point in report.series.ticks.iter().filter(|point| point.late) {
        if has_slow_links {
            report.excuses.grant(Excuse::LateOnSlowLinks);
        } else if spare_ms(played, &spoiled, point).is_some()
            || lost_its_quorum_in_time(played, &spoiled, point)
        {
            report.excuses.grant(Excuse::LateForSpoiledTerms);
        } else if failures.is_empty() {
            let TickPoint { tick, at_s, tick_ms, .. } = point;
            failures.push(format!("TwoSeconds: tick {tick}, at {at_s} s, took {tick_ms:?} ms"));
        }
    }
    for (promise, breaches) in &report.findings.0 {
        if *promise != Promise::TwoSeconds || breaches.count > report.ticks_late {
            failures.push(format!("{promise:?}, {} times: {}", breaches.count, breaches.first[0]));
        }
    }
    failures.extend(against_held);
    failures.extend(report.panics.first().map(|panic| format!("Panic: {panic}")));
    failures.extend(report.growths.first().map(|growth| format!("Growing: {growth}")));
    failures.extend(knocks::unanswered(played).pop());
    let overdue = report.recoveries.iter().find(|row| row.overdue);
    failures.extend(overdue.map(|row| format!("Recovery: {row:?}")));
    let overdue = report.successions.iter().find(|row| row.overdue);
    failures.extend(overdue.map(|row| format!("Succession: {row:?}")));
    if !has_slow_links {
        let cases = not_back(played, &report);
        let count = cases.len();
        failures.extend(cases.last().map(|last| format!("Players, for {count} s: last {last}")));
    }
    let mut in_phases =
        report.series.ticks.iter().filter(|it| it.tick <= plan.tick_at(plan.end_ms()));
    let stalled = in_phases.find(|point| point.tick_ms.is_none());
    failures.extend(stalled.map(|point| format!("Stalled: tick {} never came", point.tick)));
    failures.extend(
        report.stalled_after_blackout.then(|| "Stalled: after the last blackout".to_owned()),
    );
    let close_calls = close_calls(played, &spoiled, &report);
    Ok(Judged { report, failures, close_calls })
}

/// A world that has lost a quorum's disks may lack its newest ticks, and gives no more fates. All else must hold.
fn breaches_in_a_halt(played: &Played, report: &Report) -> Vec<String> {
    let broken = report.findings.0.iter();
    let broken = broken.filter(|(_, breaches)| breaches.count > breaches.cut_short);
    let broken = broken.map(|(promise, breaches)| format!("{promise:?}: {}", breaches.first[0]));
    broken.chain(played.inside.panics.first().map(|panic| format!("Panic: {panic}"))).collect()
}

/// What this tick left of its 2 s, and of what spoiled terms add to them. `None` if it took longer.
fn spare_ms(played: &Played, spoiled: &SpoiledTerms, point: &TickPoint) -> Option<u64> {
    let (from_ms, tick_ms) = (played.plan.founding.boundary_ms(point.tick), point.tick_ms?);
    (2_000 + spoiled.excused_ms(from_ms..from_ms + tick_ms)).checked_sub(tick_ms)
}

/// A tick is late only if a healthy quorum stayed connected for all of the time that it was allowed.
fn lost_its_quorum_in_time(played: &Played, spoiled: &SpoiledTerms, point: &TickPoint) -> bool {
    let health = Health::new(&played.plan.workload, &played.faults);
    let from_ms = played.plan.founding.boundary_ms(point.tick);
    let until_ms = from_ms + point.tick_ms.unwrap_or(0);
    let lost_ms = (from_ms..until_ms).find(|&at_ms| !health.quorum_connected(from_ms, at_ms));
    lost_ms.is_some_and(|lost_ms| lost_ms <= from_ms + 2_000 + spoiled.excused_ms(from_ms..lost_ms))
}

/// The slowest tick and the slowest recovery, if they nearly failed the seed.
fn close_calls(played: &Played, spoiled: &SpoiledTerms, report: &Report) -> Vec<String> {
    let health = Health::new(&played.plan.workload, &played.faults);
    let round_trip_ms = played.plan.workload.network.round_trip_ms;
    let ticks = report.series.ticks.iter().filter(|point| {
        let from_ms = played.plan.founding.boundary_ms(point.tick);
        round_trip_ms <= ROUND_TRIP_MAX_MS
            && spare_ms(played, spoiled, point).is_some_and(|ms| ms <= CLOSE_TICK_MS)
            && health.quorum_connected(from_ms, from_ms + 2_000)
    });
    let tick = ticks.filter_map(|point| Some((point.tick_ms?, point.at_s))).max_by_key(|it| it.0);
    let rows = report.recoveries.iter().filter(|row| !row.overdue);
    let spares = rows.filter_map(|row| Some((row.due_s - row.signing_again_s?, row)));
    let recovery = spares
        .filter(|(spare_s, _)| (0.0..CLOSE_RECOVERY_S).contains(spare_s))
        .min_by(|one, other| one.0.total_cmp(&other.0));
    let tick = tick.map(|(ms, at_s)| format!("the tick at {at_s} s took {ms} ms"));
    let recovery = recovery.map(|(spare_s, RecoveryReport { witness, fault, .. })| {
        format!("witness {witness} had {spare_s:.1} s to spare after {fault}")
    });
    let said = tick.into_iter().chain(recovery);
    said.map(|call| format!("{call}, on links of {round_trip_ms} ms")).collect()
}

pub fn run_seed(seed: u64) -> Result<(Played, Judged)> {
    let workload: Workload = draw(seed).parse()?;
    let played = play(&workload, workload.simulator)?;
    let judged = judge(&played)?;
    Ok((played, judged))
}

#[derive(Default, Serialize)]
struct Summary {
    seeds: String,
    commit: String,
    passed: u64,
    passed_with_64_witnesses: u64,
    failed: BTreeMap<u64, String>,
    /// The known misses: seeds that had late ticks for these reasons, and how many each.
    late_for_slow_links: BTreeMap<u64, u64>,
    late_for_spoiled_terms: BTreeMap<u64, u64>,
    /// Of all seeds together.
    excuses: Excuses,
    /// Seeds in which a witness that lost its disk voted twice, as the threat model allows.
    forgot_unnoticed: Vec<u64>,
    /// Seeds in which operators reopened the world, and how often.
    reopenings: BTreeMap<u64, usize>,
    /// And those in which they vouched for a log.
    vouches: BTreeMap<u64, usize>,
    close_calls: BTreeMap<u64, String>,
    faults: BTreeMap<&'static str, u64>,
    ticks: u64,
    signatures_audited: u64,
    simulated_hours: f64,
    core_hours: f64,
}

impl Summary {
    fn add(&mut self, seed: u64, outcome: &Result<(Played, Judged)>) {
        let failures = match outcome {
            Ok((_, judged)) => judged.failures.join("; "),
            Err(error) => format!("{error:#}"),
        };
        if !failures.is_empty() {
            println!("seed {seed} FAILED: {failures}");
            self.failed.insert(seed, failures);
        }
        let Ok((played, judged)) = outcome else { return };
        let passed = u64::from(judged.failures.is_empty());
        self.passed += passed;
        self.passed_with_64_witnesses +=
            passed * u64::from(played.plan.workload.world.witnesses == 64);
        self.excuses.merge(&judged.report.excuses);
        for (seeds, excuse, why) in [
            (&mut self.late_for_slow_links, Excuse::LateOnSlowLinks, "slow links"),
            (&mut self.late_for_spoiled_terms, Excuse::LateForSpoiledTerms, "spoiled terms"),
        ] {
            let count = judged.report.excuses.count(excuse);
            if count > 0 {
                println!("seed {seed}: {count} late ticks, a known miss: {why}");
                seeds.insert(seed, count);
            }
        }
        if !judged.close_calls.is_empty() {
            let calls = judged.close_calls.join("; ");
            println!("seed {seed} was close: {calls}");
            self.close_calls.insert(seed, calls);
        }
        self.forgot_unnoticed.extend((judged.report.votes_forgotten_unnoticed > 0).then_some(seed));
        if judged.report.reopenings > 0 {
            self.reopenings.insert(seed, judged.report.reopenings);
        }
        if judged.report.vouches > 0 {
            self.vouches.insert(seed, judged.report.vouches);
        }
        for fault in played.faults.faults.iter().chain(&played.faults.relay_faults) {
            *self.faults.entry(fault.harm.name()).or_default() += 1;
        }
        self.ticks += judged.report.ticks;
        self.signatures_audited += judged.report.signatures_audited as u64;
        self.simulated_hours += played.length_ms as f64 / 3_600_000.0;
    }
}

pub fn run(seeds: Range<u64>, args: &Args) -> Result<bool> {
    if seeds.end.saturating_sub(seeds.start) == 1 {
        return run_one(seeds.start, args);
    }
    let summary = Summary {
        seeds: format!("{seeds:?}"),
        commit: crate::trial::commit(),
        ..Summary::default()
    };
    let is_wanted = |&seed: &u64| {
        let workload = draw(seed);
        let has_word = args.with.as_ref().is_none_or(|word| workload.contains(word));
        has_word
            && workload.parse().is_ok_and(|it: Workload| {
                it.world.witnesses <= args.witnesses_max
                    && it.network.round_trip_ms >= args.round_trip_min
            })
    };
    let (summary, seeds) = (Mutex::new(summary), Mutex::new(seeds.filter(is_wanted)));
    let work = || {
        let _quiet = tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
        while let Some(seed) = { seeds.lock().next() } {
            let began = thread_seconds();
            let outcome = run_seed(seed);
            let mut summary = summary.lock();
            summary.add(seed, &outcome);
            summary.core_hours += (thread_seconds() - began) / 3_600.0;
        }
    };
    let threads = args.threads.unwrap_or(thread::available_parallelism()?.get());
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let summary = summary.into_inner();
    if let Some(dir) = &args.out {
        fs::create_dir_all(dir)?;
        run::write_json(&dir.join(format!("seeds-{}.json", summary.seeds)), &summary)?;
    }
    let Summary { passed, passed_with_64_witnesses, simulated_hours, core_hours, .. } = summary;
    println!(
        "{passed_with_64_witnesses} passed with 64 witnesses; {simulated_hours:.2} hours simulated in \
         {core_hours:.2} core hours. Known misses: slow links in {} seeds, spoiled terms in {}.",
        summary.late_for_slow_links.len(),
        summary.late_for_spoiled_terms.len(),
    );
    if let Some(seed) = summary.failed.keys().next() {
        println!("To repeat the first failure: hollowmere-lab sim --seeds {seed} --out DIR");
    }
    println!("seeds: {passed} passed, {} failed", summary.failed.len());
    Ok(summary.failed.is_empty())
}

/// The processor time that this thread has used.
fn thread_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// With all that there is to say about it.
fn run_one(seed: u64, args: &Args) -> Result<bool> {
    let text = draw(seed);
    println!("{text}");
    let outcome = run_seed(seed);
    if let Ok((played, judged)) = &outcome {
        println!("{}\nfingerprint {:.16}", judged.report, played.fingerprint);
        args.out.iter().try_for_each(|dir| keep(&text, played, dir).map(drop))?;
    }
    let mut summary = Summary::default();
    summary.add(seed, &outcome);
    Ok(summary.failed.is_empty())
}
