//! Seats that changed hands: whether they did in time, and whether only the right keys signed.

use anyhow::{Result, ensure};
use hollowmere_protocol::{Certificate, Epoch, Founding, Handover, HandoverError, Tick};

use super::{Evidence, Excuse, Excuses, Findings, Promise, SuccessionReport};
use crate::{
    schedule::{Health, SEAT_BEGINS_MS_MAX},
    tap::{Kind, Signed},
    trial::world,
    workload::Cheat,
};

/// A trial writes its fault log every 5 s.
const NOTICED_WITHIN_MS: u64 = 15_000;

/// Adds a hand-over to the chain. One that is no part of any chain is only a lie.
pub(super) fn learn(
    founding: &Founding,
    handover: Handover,
    findings: &mut Findings,
) -> Result<(), HandoverError> {
    match founding.learn(handover) {
        Err(error @ HandoverError::TwoChains(_)) => {
            findings.add(Promise::OneHash, error.to_string())
        }
        other => _ = other?,
    }
    Ok(())
}

/// In words, if a quorum of another committee than its tick's has signed the certificate.
pub(super) fn by_another_committee(
    certificate: &Certificate,
    founding: &Founding,
) -> Option<String> {
    let tick = certificate.header.tick;
    let own = founding.committees.at(tick).epoch();
    let mut others = founding.committees.iter().filter(|committee| committee.epoch() != own);
    let other = others.find(|it| certificate.check_signers(founding, it).is_ok())?.epoch();
    Some(format!("tick {tick} is of epoch {own}, and the committee of epoch {other} certified it"))
}

impl Evidence<'_> {
    /// An honest key attests only to the ticks, and votes only in the epochs, in which it has a seat.
    pub(super) fn judge_keys(&self, findings: &mut Findings) {
        let committees = &self.plan.founding.committees;
        for &Signed { at_ms, witness, machine, epoch, kind, number, .. } in self.signed {
            let committee = match kind {
                Kind::Attestation => Some(committees.at(Tick(number))),
                Kind::Notarize | Kind::Nullify | Kind::Finalize => committees.of(epoch),
                _ => None,
            };
            // A witness may know of a hand-over that the run's records end before.
            let Some(committee) = committee else { continue };
            let seat = self.plan.workload.seatings.seat_of(witness, committee.epoch());
            let card = seat.and_then(|seat| committee.cards().get(usize::from(seat)));
            if card.is_none_or(|card| card.name != world::witness_name(machine))
                && !self.cheats(witness, &[Cheat::WrongHash, Cheat::Mutate], 0..at_ms + 1)
            {
                let (name, epoch) = (world::witness_name(machine), committee.epoch());
                let case =
                    format!("{name} sent {kind:?} for {number}, with no seat in epoch {epoch}");
                findings.add(Promise::OneHash, case);
            }
        }
    }

    pub(super) fn judge_successions(
        &self,
        health: &Health,
        until_ms: u64,
        excuses: &mut Excuses,
    ) -> Result<Vec<SuccessionReport>> {
        let (founding, mut turn_ms, mut rows) = (&self.plan.founding, 0, Vec::new());
        for succession in self.faults.successions() {
            let started_ms = succession.fault.started_ms;
            let first_tick = succession.change(founding).map(|change| change.first_tick);
            let begins_ms = first_tick.map(|tick| founding.boundary_ms(tick));
            // Or the seat would count as unhealthy for ever, and excuse every late tick.
            let is_unnoticed = succession.fault.ended_ms.is_none()
                && begins_ms.is_some_and(|ms| ms + NOTICED_WITHIN_MS < until_ms);
            ensure!(!is_unnoticed, "the fault log lacks the beginning of seat {}", succession.seat);
            let due_ms = health.seat_due_ms(succession, turn_ms);
            let overdue = due_ms.is_some_and(|due_ms| begins_ms.unwrap_or(until_ms) > due_ms);
            match begins_ms {
                _ if overdue => {}
                None => excuses.grant(Excuse::RecoveryNotJudged),
                Some(ms) if ms > started_ms + SEAT_BEGINS_MS_MAX => {
                    excuses.grant(Excuse::RecoveryPostponed)
                }
                Some(_) => {}
            }
            if !self.faults.is_replaced(succession.newcomer) || begins_ms.is_some() {
                turn_ms = begins_ms.unwrap_or(u64::MAX);
            }
            let seconds = |at_ms: u64| at_ms.saturating_sub(started_ms) as f64 / 1000.0;
            rows.push(SuccessionReport {
                witness: succession.seat,
                fault: succession.fault.harm.name().to_owned(),
                first_tick,
                begins_s: begins_ms.map(seconds),
                due_s: due_ms.map(seconds),
                overdue,
            });
        }
        rows.extend(self.judge_sizes(until_ms));
        Ok(rows)
    }

    /// Each change of size must be in force before the run ends. Its row has the new size for a seat.
    fn judge_sizes(&self, until_ms: u64) -> impl Iterator<Item = SuccessionReport> {
        let (founding, start_ms) = (&self.plan.founding, self.plan.start_ms);
        let seconds = move |at_ms: u64| at_ms.saturating_sub(start_ms) as f64 / 1000.0;
        (0..).zip(self.plan.workload.seatings.all()).skip(1).map(move |(epoch, seated)| {
            let committee =
                founding.committees.of(Epoch(epoch)).filter(|it| it.size() == seated.len());
            let first_tick = committee.map(|committee| committee.first_tick());
            SuccessionReport {
                witness: seated.len(),
                fault: SuccessionReport::RESIZE.to_owned(),
                first_tick,
                begins_s: first_tick.map(|tick| seconds(founding.boundary_ms(tick))),
                due_s: Some(seconds(until_ms)),
                overdue: first_tick.is_none_or(|tick| !self.verdict.held_ms.contains_key(&tick)),
            }
        })
    }
}
