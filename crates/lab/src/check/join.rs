//! The second step: the verdicts together, with the faults, the signatures and the replay.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use hollowmere_protocol::Tick;

use super::{
    Excuse, Excuses, Findings, GatewayReport, Histogram, Legs, PhaseTally, Promise, Verdict,
    growth::growths, players::in_time, report::*,
};
use crate::{
    bots::{Plan, record::Kind},
    cheats::RUSH_MS,
    run::{Inside, Run, Usage},
    schedule::{FaultLog, Health, Injected, Recovery},
    tap::{self, CHEATING_LINGERS_MS, Signed},
    workload::{Cheat, Harm, Phase, RelayHarm},
};

pub(super) const PROMISED_MS: u64 = 2_000;
/// How far the observer's clock may be behind an honest witness's on another machine.
const CLOCK_TOLERANCE_MS: u64 = 100;
/// How long a fault may take to bite after it was logged.
const ONSET_MS: u64 = 500;
/// How long after a cheat was ended its last lies may still be under way.
const LIES_LINGER_MS: u64 = 3_000;
/// A witness that signs none of this many ticks in a row has stopped signing.
const SILENT_TICKS: u64 = 5;

pub struct Evidence<'a> {
    pub plan: &'a Plan,
    pub run: &'a Run,
    pub faults: &'a FaultLog,
    pub usage: &'a [Usage],
    pub signed: &'a [Signed],
    pub inside: &'a Inside,
    /// All of them, merged.
    pub verdict: Verdict,
    /// Whether the history was replayed. What that found is in the verdict.
    pub replayed: bool,
}

/// Fails if the evidence has holes: what was not looked at cannot be said to be kept.
pub fn judge(mut evidence: Evidence) -> Result<Report> {
    let troupes = &evidence.verdict.troupes;
    let expected = troupes.values().copied().max().unwrap_or(1);
    let missing = (0..expected).find(|troupe| troupes.get(troupe) != Some(&expected));
    ensure!(missing.is_none(), "the records of troupe {missing:?} are missing or cut short");
    let until_ms = evidence.verdict.watched_until_ms.context("the observers' record is missing")?;

    let mut findings = std::mem::take(&mut evidence.verdict.findings);
    let mut excuses = std::mem::take(&mut evidence.verdict.excuses);
    excuses.merge(&evidence.inside.excuses);
    for handover in std::mem::take(&mut evidence.verdict.handovers) {
        super::succession::learn(&evidence.plan.founding, handover, &mut findings)?;
    }
    let health = Health::new(&evidence.plan.workload, evidence.faults);
    evidence.judge_fates(&health, &mut findings);
    let ticks = evidence.time_ticks(&health, until_ms, &mut findings, &mut excuses);
    evidence.judge_early_certificates(&health, &mut findings, &mut excuses);
    let votes_forgotten_unnoticed = evidence.judge_signatures(&mut findings, &mut excuses);
    evidence.judge_keys(&mut findings);
    evidence.judge_lost_logs(&mut findings, &mut excuses);
    evidence.judge_vouches(&mut findings);
    evidence.judge_lies(&mut findings, &mut excuses);
    evidence.judge_skips(&health, &mut findings, &mut excuses);
    let panics = evidence.inside.panics.clone();
    let recoveries = evidence.judge_recoveries(&health, until_ms, &mut excuses);
    let successions = evidence.judge_successions(&health, until_ms, &mut excuses)?;

    let Evidence { plan, run, verdict, .. } = &evidence;
    let phases = plan.workload.timeline().zip(0..);
    Ok(Report {
        workload: plan.workload.name.clone(),
        commit: run.commit.clone(),
        place: run.place.clone(),
        machines: run.machines.clone(),
        network: run.network,
        promises: Promises {
            saved: findings.kept(Promise::Saved),
            one_hash: findings.kept(Promise::OneHash),
            replay: evidence.replayed.then(|| findings.kept(Promise::Replay)),
            exactly_once: findings.kept(Promise::ExactlyOnce),
            certified_only: findings.kept(Promise::CertifiedOnly),
            two_seconds: findings.kept(Promise::TwoSeconds),
        },
        findings,
        excuses,
        panics,
        warnings: evidence.inside.warnings.clone(),
        stalled_after_blackout: evidence.inside.stalled_after_blackout,
        growths: growths(&plan.workload, plan.start_ms, evidence.faults, evidence.usage),
        ticks: verdict.hashes.len() as u64 - 1,
        ticks_late: ticks.iter().filter(|point| point.late).count() as u64,
        last_state_hash: *verdict.hashes.last().context("a history begins with tick 0")?,
        signatures_audited: evidence.signed.iter().filter(|it| it.kind.is_signature()).count(),
        reopenings: BTreeSet::from_iter(evidence.of(tap::Kind::Approval).map(|it| it.digest)).len(),
        // Earlier ones are the founding's.
        vouches: evidence.of(tap::Kind::Vouch).filter(|it| it.at_ms >= plan.start_ms).count(),
        votes_forgotten_unnoticed,
        bots_sharing_nothing: verdict.sharing_nothing,
        lies_caught: verdict.lies.len(),
        refusals: verdict.refusals.clone(),
        failovers: verdict.troubles.clone(),
        connections: evidence.connections(),
        moves: evidence.moves(),
        comebacks: evidence.comebacks(&ticks),
        phases: phases.map(|((span, phase), at)| evidence.phase(at, span, phase, &ticks)).collect(),
        phantoms: Vec::new(),
        recoveries,
        relay_restarts: Vec::new(),
        successions,
        series: Series {
            seconds: verdict.seconds.iter().map(second_point).collect(),
            players: evidence.players(),
            ticks,
        },
    })
}

fn line_report((&line, waits): (&u32, &Histogram)) -> LineReport {
    let (actions, wait_ms) = (waits.count(), waits.into());
    LineReport { line, actions, in_time_percent: percent(in_time(waits), actions), wait_ms }
}

fn second_point((&at_s, waits): (&u32, &Histogram)) -> SecondPoint {
    SecondPoint {
        at_s,
        sent: waits.count(),
        certified: waits.count() - waits.count_never(),
        in_time: in_time(waits),
        wait_p50_ms: waits.per_mille(500),
        wait_p99_ms: waits.per_mille(990),
    }
}

impl Evidence<'_> {
    /// Every tick from the start of the first phase whose 2 s the observers sat through.
    fn time_ticks(
        &self,
        health: &Health,
        until_ms: u64,
        findings: &mut Findings,
        excuses: &mut Excuses,
    ) -> Vec<TickPoint> {
        let Plan { founding, start_ms, .. } = self.plan;
        let to_the_letter = Health::to_the_letter(&self.plan.workload, self.faults);
        let mut points = Vec::new();
        for tick in self.plan.tick_at(start_ms.saturating_sub(1)).next().through(Tick::MAX) {
            let boundary_ms = founding.boundary_ms(tick);
            let due_ms = boundary_ms + PROMISED_MS;
            if due_ms > until_ms {
                break;
            }
            let tick_ms = self.verdict.held_ms.get(&tick).map(|ms| ms.saturating_sub(boundary_ms));
            let is_slow = tick_ms.is_none_or(|ms| ms > PROMISED_MS);
            let late = is_slow && health.quorum_connected(boundary_ms, due_ms);
            let at_s = (boundary_ms - start_ms) as f64 / 1000.0;
            if late {
                let took = tick_ms.map_or("for ever".to_owned(), |ms| format!("{ms} ms"));
                findings.add(Promise::TwoSeconds, format!("tick {tick}, at {at_s} s, took {took}"));
            } else if is_slow && to_the_letter.quorum_connected(boundary_ms, due_ms) {
                excuses.grant(Excuse::SlowWhileALostLogWaits);
            } else if is_slow {
                excuses.grant(Excuse::SlowWithoutHealthyQuorum);
            }
            let watchers = self.verdict.watchers.get(&tick);
            let online = watchers.map_or(0, Histogram::count);
            let [players_p50_ms, players_p99_ms] = [500, 990].map(|at| watchers?.per_mille(at));
            points.push(TickPoint {
                tick,
                at_s,
                tick_ms,
                late,
                online,
                players_p50_ms,
                players_p99_ms,
            });
        }
        let ticks = self.verdict.hashes.len() as u64 - 1;
        let timed = points.iter().filter(|point| point.tick <= Tick(ticks)).count();
        excuses.add(Excuse::TickNotTimed, ticks as usize - timed);
        points
    }

    /// Nothing is certified before its boundary, or while no side holds a quorum.
    pub(super) fn judge_early_certificates(
        &self,
        health: &Health,
        findings: &mut Findings,
        excuses: &mut Excuses,
    ) {
        let founding = &self.plan.founding;
        let tolerance_ms = if self.run.place == "many-machines" { CLOCK_TOLERANCE_MS } else { 0 };
        let lead_ms = |fault: &Injected| match fault.harm {
            Harm::ClockSkew { offset_ms } => offset_ms.max(0) as u64,
            Harm::Byzantine { how: Cheat::RushClock } => RUSH_MS as u64,
            _ => 0,
        };
        for (&tick, &held_ms) in self.verdict.held_ms.range(Tick(1)..) {
            let boundary_ms = founding.boundary_ms(tick);
            // For a quorum whose clocks are this far ahead.
            let is_early = |ahead_ms| held_ms + ahead_ms + tolerance_ms < boundary_ms;
            let is_wrong = |ahead_ms| {
                let due_ms = boundary_ms.saturating_sub(ahead_ms + ONSET_MS);
                is_early(ahead_ms) || health.quorum_impossible(due_ms, held_ms)
            };
            if !is_wrong(0) {
                if held_ms < boundary_ms {
                    excuses.grant(Excuse::EarlyWithinClockError);
                } else if health.quorum_impossible(held_ms, held_ms) {
                    excuses.grant(Excuse::CertifiedAsQuorumWasLost);
                } else if health.quorum_divided(held_ms, held_ms) {
                    excuses.grant(Excuse::CertifiedAcrossALeakySplit);
                }
                continue;
            }
            // Those whose clocks can have shown this boundary in time, and before their fault ended.
            let committee = founding.committees.at(tick);
            let seated = self.plan.workload.seatings.of(committee.epoch());
            let hurried = seated.iter().copied().filter(|&witness| {
                let ahead = || {
                    self.faults_on(witness).filter(|it| it.started_ms <= held_ms && lead_ms(it) > 0)
                };
                let most_ms: u64 = ahead().map(lead_ms).sum();
                !is_wrong(most_ms)
                    && ahead().any(|it| {
                        it.ended_ms.is_none_or(|ended_ms| boundary_ms <= ended_ms + most_ms)
                    })
            });
            if hurried.count() >= committee.quorum() {
                excuses.grant(Excuse::EarlyByAQuorumsClocks);
                continue;
            }
            let (promise, how) = match is_early(0) {
                true => (Promise::TwoSeconds, "before its boundary"),
                false => (Promise::OneHash, "while no side held a quorum"),
            };
            findings.add(promise, format!("tick {tick} was certified {how}"));
        }
    }

    pub(super) fn faults_on(&self, witness: usize) -> impl Iterator<Item = &Injected> {
        self.faults.faults.iter().filter(move |fault| fault.hits(witness))
    }

    /// Whether it was told to cheat in one of these ways, at some time in `span`.
    pub(super) fn cheats(&self, witness: usize, ways: &[Cheat], span: Range<u64>) -> bool {
        self.faults_on(witness).any(|fault| {
            matches!(fault.harm, Harm::Byzantine { how } if ways.contains(&how))
                && fault.overlaps(&span)
        })
    }

    pub(super) fn of(&self, kind: tap::Kind) -> impl Iterator<Item = &Signed> {
        self.signed.iter().filter(move |signed| signed.kind == kind)
    }

    /// No honest key contradicts itself, the history, or another honest key. Returns how many
    /// votes were excused.
    fn judge_signatures(&self, findings: &mut Findings, excuses: &mut Excuses) -> usize {
        let (void, signed) = self.part_at_reopenings();
        excuses.add(Excuse::AttestedBeyondAReopening, void.len());
        let contradictions = tap::contradictions(&signed, self.faults);
        let with_lingering = tap::contradictions_beyond(&signed, self.faults, 0).len();
        let lingering = with_lingering.saturating_sub(contradictions.len());
        excuses.add(Excuse::SignedJustAfterCheating, lingering);
        let (excused, others) = self.sort_out(contradictions);
        excuses.add(Excuse::ForgottenVote, excused.len());
        others.iter().for_each(|case| findings.add(Promise::OneHash, case.to_string()));
        let mut agreed: BTreeMap<Tick, _> =
            Tick(0).through(Tick::MAX).zip(self.verdict.hashes.iter().copied()).collect();
        for &Signed { at_ms, witness, number, digest, .. } in
            signed.iter().filter(|it| it.kind == tap::Kind::Attestation)
        {
            let tick = Tick(number);
            let cheats = |from_ms| {
                self.cheats(witness, &[Cheat::WrongHash, Cheat::Mutate], from_ms..at_ms + 1)
            };
            if cheats(at_ms.saturating_sub(CHEATING_LINGERS_MS)) {
                if !cheats(at_ms) && agreed.get(&tick).is_some_and(|agreed| *agreed != digest) {
                    excuses.grant(Excuse::SignedJustAfterCheating);
                }
                continue;
            }
            let agreed = *agreed.entry(tick).or_insert(digest);
            if agreed != digest {
                let case = format!("witness {witness} signed tick {tick} as {digest:?}");
                findings.add(Promise::OneHash, format!("{case}, and others as {agreed:?}"));
            }
        }
        excused.len()
    }

    /// That the client was not fooled does not excuse an honest witness.
    fn judge_lies(&self, findings: &mut Findings, excuses: &mut Excuses) {
        for (&(witness, first, second), lie) in &self.verdict.lies {
            let lies = |from_ms| self.lies_to_clients(witness.into(), from_ms..(second + 1) * 1000);
            if !lies((first * 1000).saturating_sub(LIES_LINGER_MS)) {
                let at_s = second.saturating_sub(self.plan.start_ms / 1000);
                let is_relay = self.plan.workload.relays().contains(&witness.into());
                let kind = if is_relay { "relay" } else { "witness" };
                let case = format!("honest {kind} {witness} failed a check at {at_s} s: {lie}");
                findings.add(Promise::CertifiedOnly, case);
            } else if !lies(second * 1000) {
                excuses.grant(Excuse::LieSeenAfterCheating);
            }
        }
    }

    /// A relay passes its witness's answers from history on as they come.
    fn lies_to_clients(&self, gateway: usize, span: Range<u64>) -> bool {
        let workload = &self.plan.workload;
        let mut own = self.faults.faults_of_relay(gateway, workload.world.witnesses);
        own.any(|(how, fault)| how == RelayHarm::Lie && fault.overlaps(&span))
            || self.cheats(workload.network.witness_behind(gateway), &[Cheat::LieToClients], span)
    }

    fn judge_recoveries(
        &self,
        health: &Health,
        until_ms: u64,
        excuses: &mut Excuses,
    ) -> Vec<RecoveryReport> {
        let signing = self.signing();
        let recovery = |row| self.recovery(row, &signing, until_ms);
        let rows: Vec<_> = health.recoveries().into_iter().map(recovery).collect();
        excuses.add(Excuse::RecoveryNotJudged, health.recoveries_never_due());
        for row in rows.iter().filter(|row| !row.overdue) {
            match row.signing_again_s {
                None => excuses.grant(Excuse::RecoveryNotJudged),
                Some(s) if s > row.allowance_s => excuses.grant(Excuse::RecoveryPostponed),
                Some(_) => {}
            }
        }
        let to_the_letter = Health::to_the_letter(&self.plan.workload, self.faults).recoveries();
        let would_be_overdue = to_the_letter.into_iter().map(recovery).filter(|row| row.overdue);
        let overdue = rows.iter().filter(|row| row.overdue);
        let spared = would_be_overdue.count().saturating_sub(overdue.count());
        excuses.add(Excuse::RecoveryWhileALostLogWaits, spared);
        rows
    }

    fn phase(&self, at: u32, span: Range<u64>, phase: &Phase, ticks: &[TickPoint]) -> PhaseReport {
        let none = PhaseTally::default();
        let tally = self.verdict.phases.get(&at).unwrap_or(&none);
        let (from_s, to_s) = (span.start as f64 / 1000.0, span.end as f64 / 1000.0);
        let ticks = || ticks.iter().filter(|point| (from_s..to_s).contains(&point.at_s));
        let online: Histogram = ticks().map(|point| Some(point.online)).collect();
        let sent = tally.sent.get(&Kind::Honest).copied().unwrap_or(0);
        let scheduled = Plan::scheduled(phase, 1.0);
        let hostile = tally.sent.iter().filter(|(kind, _)| **kind != Kind::Honest);
        let per_s = |count: u64| round(count as f64 / phase.for_s.max(f64::MIN_POSITIVE));
        let watched = tally.spectator_tick_ms.count() - tally.spectator_tick_ms.count_never();
        PhaseReport {
            spectators: watched / (ticks().count() as u64).max(1),
            spectator_tick_ms: (&tally.spectator_tick_ms).into(),
            spectator_kbit_s: tally.spectator_bytes * 8 / (watched * self.plan.tick_ms()).max(1),
            measured: phase.measured,
            from_s,
            for_s: phase.for_s,
            online: online.per_mille(500).unwrap_or(0),
            sent_percent: percent(sent, scheduled),
            behind_ms: (&tally.behind_ms).into(),
            unread_ms: (&tally.unread_ms).into(),
            certified_per_s: per_s(tally.certified),
            receipts_per_s: per_s(tally.receipts),
            in_time_per_s: per_s(in_time(&tally.wait_ms)),
            in_time_percent: percent(in_time(&tally.wait_ms), scheduled.max(sent)),
            connections_per_s: per_s(tally.connections),
            connections_for: tally.connections_for.clone(),
            changed_state_percent: percent(tally.changed_state, tally.certified),
            never_certified: tally.wait_ms.count_never(),
            hostile_sent: hostile
                .map(|(kind, &n)| (format!("{kind:?}").to_lowercase(), n))
                .collect(),
            wait_ms: (&tally.wait_ms).into(),
            worst_10_s_wait_p99_ms: self.worst_10_s(from_s.ceil() as u32..to_s as u32),
            worst_witness_wait_p99_ms: worst_p99(
                tally.by_witness.values().map(|it| it.wait_ms.clone()),
            ),
            legs: Legs::report(&tally.by_witness),
            gateways: GatewayReport::all(tally, ticks().count() as u64),
            crowd_wait_ms: (&tally.crowd_wait_ms).into(),
            follower: self.plan.workload.follower.map(|_| FollowerReport {
                actions: tally.follower_wait_ms.count(),
                wait_ms: (&tally.follower_wait_ms).into(),
                direct_wait_ms: (&tally.direct_wait_ms).into(),
            }),
            lines: tally.by_line.iter().map(line_report).collect(),
            packets: None,
            reply_ticks: (&tally.reply_ticks).into(),
            login_ms: (&tally.login_ms).into(),
            tick_ms: (&ticks().map(|point| point.tick_ms).collect::<Histogram>()).into(),
            player_kbit_s: (&tally.kbit_s).into(),
            crowd_kbit_s: (&tally.crowd_kbit_s).into(),
            relay: None,
            witness: busiest(
                self.usage,
                self.plan.start_ms + span.start..self.plan.start_ms + span.end,
            ),
        }
    }

    fn worst_10_s(&self, seconds: Range<u32>) -> Option<u64> {
        let starts = seconds.start..=seconds.end.saturating_sub(10).max(seconds.start);
        worst_p99(starts.map(|start| self.waits(start..(start + 10).min(seconds.end))))
    }

    /// For each witness, when it sent the right signature for each tick while that was still of
    /// use: no more than a tick after the certificate appeared. A laggard's do not count.
    fn signing(&self) -> BTreeMap<usize, Vec<(u64, Tick)>> {
        let mut signing = BTreeMap::<usize, Vec<_>>::new();
        for &Signed { at_ms, witness, number, digest, .. } in self.of(tap::Kind::Attestation) {
            let tick = Tick(number);
            let held_ms = self.verdict.held_ms.get(&tick);
            if held_ms.is_some_and(|held_ms| at_ms <= held_ms + self.plan.tick_ms())
                && self.verdict.hashes.get(tick.0 as usize) == Some(&digest)
            {
                signing.entry(witness).or_default().push((at_ms, tick));
            }
        }
        signing.values_mut().for_each(|signed| signed.sort_unstable());
        signing
    }

    fn recovery(
        &self,
        Recovery { witness, fault, ended_ms, allowance_ms, due_ms }: Recovery,
        signing: &BTreeMap<usize, Vec<(u64, Tick)>>,
        until_ms: u64,
    ) -> RecoveryReport {
        let signed = signing.get(&witness).map_or(&[][..], Vec::as_slice);
        let (before, signed) =
            signed.split_at(signed.partition_point(|&(at_ms, _)| at_ms < ended_ms));
        let mut again_ms = signed.first().map(|&(at_ms, _)| at_ms);
        // These bite some time after they were injected, so a first signature proves nothing.
        if matches!(fault, "diverge" | "corrupt_disk") {
            let later = self.faults.faults.iter().filter(|fault| fault.hits(witness));
            let next_ms = later.map(|fault| fault.started_ms).filter(|&ms| ms > ended_ms).min();
            let watched_ms = next_ms.unwrap_or(u64::MAX).min(due_ms);
            let watched_tick =
                |tick| self.verdict.held_ms.get(&tick).is_some_and(|&ms| ms < watched_ms);
            for (at, &(_, tick)) in signed.iter().enumerate() {
                let next = signed.get(at + 1);
                let silent = next.is_none_or(|&(_, next)| next > tick + SILENT_TICKS);
                if silent && watched_tick(tick + SILENT_TICKS) {
                    again_ms = next.map(|&(at_ms, _)| at_ms);
                }
            }
        }
        let seconds = |at_ms: u64| (at_ms - ended_ms) as f64 / 1000.0;
        let again = signed.iter().find(|&&(at_ms, _)| Some(at_ms) == again_ms);
        let old_tick = before.last().map_or(Tick(0), |&(_, tick)| tick);
        let ticks_gained = again.map(|(_, tick)| tick.since(old_tick));
        let pace = ticks_gained.zip(again_ms).map(|(ticks, again_ms)| {
            round((ticks * self.plan.tick_ms()) as f64 / (again_ms - ended_ms).max(1) as f64)
        });
        RecoveryReport {
            ticks_gained,
            pace,
            witness,
            fault: fault.to_owned(),
            signing_again_s: again_ms.map(seconds),
            allowance_s: allowance_ms as f64 / 1000.0,
            due_s: seconds(due_ms),
            overdue: again_ms.unwrap_or(until_ms) > due_ms,
        }
    }
}

pub(super) fn busiest(usage: &[Usage], span: Range<u64>) -> WitnessReport {
    let mut by_witness = BTreeMap::<usize, Vec<&Usage>>::new();
    for usage in usage.iter().filter(|usage| span.contains(&usage.at_ms)) {
        by_witness.entry(usage.witness).or_default().push(usage);
    }
    let mean = |figure: fn(&Usage) -> f64| {
        let sum = |samples: &Vec<&Usage>| samples.iter().copied().map(figure).sum::<f64>();
        round(by_witness.values().map(|all| sum(all) / all.len() as f64).fold(0.0, f64::max))
    };
    let peak = |figure: fn(&Usage) -> f64| {
        round(by_witness.values().flatten().copied().map(figure).fold(0.0, f64::max))
    };
    WitnessReport {
        cores: mean(|usage| usage.cores),
        rss_mb: peak(|usage| usage.rss_mb),
        disk_mb: peak(|usage| usage.disk_mb),
        mbit_s_out: mean(|usage| usage.mbit_s_out),
    }
}

fn worst_p99(histograms: impl Iterator<Item = Histogram>) -> Option<u64> {
    histograms.map(|waits| waits.per_mille(990)).try_fold(0, |worst, p99| Some(worst.max(p99?)))
}

pub(super) fn percent(part: u64, whole: u64) -> f64 {
    if whole == 0 { 100.0 } else { round(100.0 * part as f64 / whole as f64) }
}

pub(super) fn round(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}
