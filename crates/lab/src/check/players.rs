//! Whether the players keep up with the world, and how soon they are back once it is.

use std::ops::Range;

use hollowmere_protocol::{Tick, WitnessId};

use super::{
    Evidence, Excuse, Excuses, Findings, Histogram, Promise,
    join::{PROMISED_MS, percent},
    report::*,
    verdict::Skippers,
};
use crate::{
    schedule::Health,
    workload::{Cheat, Harm, Phase},
};

/// How long after a halt, an overload or its own stall a bot may still be behind because of it.
/// A witness has as long after a heal.
pub(super) const AFTERMATH_MS: u64 = 10_000;
/// The most that the wait's p99 may be at the peak once a halt or an overload is over.
pub const NORMAL_WAIT_MS: u64 = 1_500;
/// An action counts for goodput if it is verified within this time.
pub const IN_TIME_MS: u32 = 2_000;
/// A phase is called late if a smaller share of its actions is in time.
pub const IN_TIME_PERCENT_MIN: f64 = 90.0;
/// The ticks are back on the clock when this many in a row take no longer than is promised.
const TIMELY_TICKS: usize = 5;

/// A fault, or a phase that was too much, in seconds from the start of the first phase.
struct Upset {
    name: String,
    from_s: f64,
    /// A fault that is never undone counts as over when it strikes.
    to_s: f64,
}

impl Evidence<'_> {
    /// A client may go straight to the newest tick only if something other than one witness's
    /// death or lie put it behind.
    pub(super) fn judge_skips(
        &self,
        health: &Health,
        findings: &mut Findings,
        excuses: &mut Excuses,
    ) {
        let founding = &self.plan.founding;
        for (&(before, shown), &Skippers { count, example }) in &self.verdict.skips {
            let from_ms = founding.boundary_ms(before + 1).saturating_sub(AFTERMATH_MS);
            let halted = |(&tick, &held_ms): (&Tick, &u64)| {
                let due_ms = founding.boundary_ms(tick) + PROMISED_MS;
                held_ms > from_ms && held_ms > due_ms
                    || due_ms > from_ms && self.was_kept_by_cheats(health, tick)
            };
            let seconds = self.second_at(from_ms)..=self.second_at(founding.boundary_ms(shown));
            if self.verdict.held_ms.range(Tick(1)..=shown).any(halted) {
                excuses.add(Excuse::SkipAfterAHalt, count as usize);
            } else if seconds.into_iter().any(|second| self.is_overloaded(second)) {
                excuses.add(Excuse::SkipAfterAnOverload, count as usize);
            } else {
                let who = format!("{count} bots, citizen {example} among them,");
                let case = format!("{who} were shown tick {shown} after tick {before}");
                findings.add(Promise::CertifiedOnly, case);
            }
        }
    }

    /// Cheats whom the quorum needs can keep a certificate to themselves. For all others that is a halt.
    fn was_kept_by_cheats(&self, health: &Health, tick: Tick) -> bool {
        let boundary_ms = self.plan.founding.boundary_ms(tick);
        let due_ms = boundary_ms + PROMISED_MS;
        let keeps = |&witness: &WitnessId| {
            self.cheats(witness.into(), &[Cheat::Skip, Cheat::Bury], boundary_ms..due_ms)
        };
        self.verdict.shown_in_time.get(&tick).is_some_and(|shown_by| shown_by.iter().all(keeps))
            && !health.quorum_connected(boundary_ms, due_ms)
    }

    fn second_at(&self, at_ms: u64) -> u32 {
        (at_ms.saturating_sub(self.plan.start_ms) / 1000) as u32
    }

    fn seconds_since_start(&self, at_ms: u64) -> f64 {
        at_ms.saturating_sub(self.plan.start_ms) as f64 / 1000.0
    }

    /// Whether honest doors said "busy" at least once for every hundred honest actions that were due.
    fn is_overloaded(&self, second: u32) -> bool {
        let from_ms = self.plan.start_ms + u64::from(second) * 1000;
        let cheats = |witness: WitnessId| {
            self.faults_on(witness.into()).any(|fault| {
                matches!(fault.harm, Harm::Byzantine { .. })
                    && (fault.in_force_at(from_ms) || fault.in_force_at(from_ms + 999))
            })
        };
        let doors = self.verdict.happenings.get(&second).into_iter().flat_map(|tally| &tally.busy);
        let busy: u64 = doors.filter(|(witness, _)| !cheats(**witness)).map(|(_, busy)| busy).sum();
        busy > 0 && busy * 100 >= self.verdict.seconds.get(&second).map_or(0, Histogram::count)
    }

    pub(super) fn connections(&self) -> Changes {
        let count = self.verdict.happenings.values().map(|tally| tally.connections).sum();
        changes(count, &self.verdict.reconnections)
    }

    pub(super) fn moves(&self) -> Changes {
        changes(
            self.verdict.happenings.values().map(|tally| tally.moves).sum(),
            &self.verdict.moves,
        )
    }

    pub(super) fn players(&self) -> Vec<PlayersPoint> {
        let mut points = Vec::new();
        for (&at_s, tally) in &self.verdict.happenings {
            let end_ms = self.plan.start_ms + u64::from(at_s + 1) * 1000;
            let mut held = self.verdict.held_ms.iter().rev();
            let world =
                held.find(|(_, held_ms)| **held_ms <= end_ms).map_or(Tick(0), |(&tick, _)| tick);
            // The furthest behind have the lowest ticks.
            let behind = |per_mille| match tally.newest_ticks.count() {
                0 => Some(0),
                _ => tally.newest_ticks.per_mille(per_mille).map(|tick| world.since(Tick(tick))),
            };
            points.push(PlayersPoint {
                at_s,
                ticks_behind: Spread { p50: behind(500), p99: behind(10), max: behind(0) },
                receipts: tally.receipts,
                refusals: tally.refusals,
                connections: tally.connections,
                moves: tally.moves,
            });
        }
        points
    }

    /// One row for each upset, judged until the next begins or the last phase ends.
    pub(super) fn comebacks(&self, ticks: &[TickPoint]) -> Vec<Comeback> {
        let (upsets, end_s) = (self.upsets(), self.seconds_since_start(self.plan.end_ms()));
        let mut rows = Vec::new();
        for &Upset { ref name, from_s, to_s } in &upsets {
            let later = upsets.iter().map(|next| next.from_s).filter(|&next_s| next_s > to_s);
            // Actions that are due just before the next upset run into it.
            let until_s =
                later.map(|next_s| next_s - PROMISED_MS as f64 / 1000.0).fold(end_s, f64::min);
            let seconds_from = |at_s: f64| at_s.round() as u32..until_s.round() as u32;
            if seconds_from(to_s).is_empty() {
                continue;
            }
            let clock_s = back_on_the_clock(ticks, to_s..until_s);
            let normal_s = self.first_normal(seconds_from(to_s)).map(f64::from);
            let after = |at_s: f64, since_s: f64| ((at_s - since_s).max(0.0) * 10.0).round() / 10.0;
            let wait_p99_ms = |margin_s: u32| {
                let seconds = seconds_from(clock_s? + f64::from(margin_s));
                (!seconds.is_empty()).then(|| (margin_s, self.waits(seconds).per_mille(990)))
            };
            rows.push(Comeback {
                after: name.clone(),
                from_s,
                to_s,
                on_the_clock_s: clock_s.map(|at_s| after(at_s, to_s)),
                wait_normal_s: normal_s.map(|at_s| after(at_s, to_s)),
                wait_normal_after_clock_s: normal_s
                    .zip(clock_s)
                    .map(|(at, clock)| after(at, clock)),
                wait_p99_ms_after_clock: [5, 10, 15].into_iter().filter_map(wait_p99_ms).collect(),
            });
        }
        rows
    }

    fn upsets(&self) -> Vec<Upset> {
        let mut upsets = Vec::new();
        for fault in self.faults.faults.iter().chain(&self.faults.relay_faults) {
            upsets.push(Upset {
                name: fault.harm.name().to_owned(),
                from_s: self.seconds_since_start(fault.started_ms),
                to_s: self.seconds_since_start(fault.ended_ms.unwrap_or(fault.started_ms)),
            });
        }
        let workload = &self.plan.workload;
        for ((span, phase), next) in workload.timeline().zip(&workload.phases[1..]) {
            let (from_s, to_s) = (span.start as f64 / 1000.0, span.end as f64 / 1000.0);
            if self.was_too_much(phase, next, from_s as u32..to_s as u32) {
                upsets.push(Upset { name: Comeback::OVERLOAD.to_owned(), from_s, to_s });
            }
        }
        upsets.sort_by(|one, other| one.to_s.total_cmp(&other.to_s));
        upsets
    }

    /// A phase was an overload if the load falls after it, and doors were busy or many waits long.
    fn was_too_much(&self, phase: &Phase, next: &Phase, mut seconds: Range<u32>) -> bool {
        let waits = self.waits(seconds.clone());
        let was_slow = !is_normal(waits.per_mille(500))
            || percent(in_time(&waits), waits.count()) < IN_TIME_PERCENT_MIN;
        let falls = next.actions_per_s < phase.actions_per_s
            || next.online < phase.online
            || next.churn_per_s < phase.churn_per_s;
        falls && (was_slow || seconds.any(|second| self.is_overloaded(second)))
    }

    /// The first second in which the wait's p99 is normal, and from which on it is so over all the rest.
    fn first_normal(&self, seconds: Range<u32>) -> Option<u32> {
        let (mut rest, mut first) = (Histogram::default(), None);
        for (&second, waits) in self.verdict.seconds.range(seconds).rev() {
            rest.merge(waits);
            if is_normal(waits.per_mille(990)) && is_normal(rest.per_mille(990)) {
                first = Some(second);
            }
        }
        first
    }

    /// Of the honest actions that were due in these seconds.
    pub(super) fn waits(&self, seconds: Range<u32>) -> Histogram {
        let mut all = Histogram::default();
        for waits in seconds.filter_map(|second| self.verdict.seconds.get(&second)) {
            all.merge(waits);
        }
        all
    }
}

/// How many of these waits count for goodput.
pub(super) fn in_time(waits_ms: &Histogram) -> u64 {
    waits_ms.count() - waits_ms.count_above(IN_TIME_MS)
}

fn is_normal(wait_ms: Option<u64>) -> bool {
    wait_ms.is_some_and(|ms| ms <= NORMAL_WAIT_MS)
}

/// When the first of a run of timely ticks came, or the span's start if no slow one came before it.
fn back_on_the_clock(ticks: &[TickPoint], span_s: Range<f64>) -> Option<f64> {
    let came_s = |point: &TickPoint| point.tick_ms.map(|ms| point.at_s + ms as f64 / 1000.0);
    let first = ticks.iter().position(|point| came_s(point).is_none_or(|s| s >= span_s.start))?;
    let is_timely = |point: &TickPoint| point.tick_ms.is_some_and(|ms| ms <= PROMISED_MS);
    match ticks[first..].windows(TIMELY_TICKS).position(|run| run.iter().all(is_timely))? {
        0 => Some(span_s.start),
        slow => came_s(&ticks[first + slow]).filter(|&at_s| at_s < span_s.end),
    }
}

fn changes(count: u64, by_player: &Histogram) -> Changes {
    Changes {
        count,
        most_by_one_player: by_player.per_mille(1000).unwrap_or(0),
        players_percent: percent(by_player.count_above(0), by_player.count().max(1)),
    }
}
