//! What lost and restored disks excuse, and what the lab's operators may do about them.
//!
//! An honest key may contradict a vote only in a halt, if a fault took that vote from its disk, and a reboot took
//! the mark that would have told. A restored key must then be seconding: more than a third of its peers
//! have cast the new vote before it. A key whose log was silently damaged counts among the cheats.

use std::collections::BTreeSet;

use hollowmere_protocol::safe_quorum;

use super::{Evidence, Excuse, Excuses, Findings, Promise};
use crate::{
    schedule::Injected,
    tap::{self, Contradiction, Kind, Signed},
    workload::Harm,
};

/// How long a vote that was cast in a halt may lag behind the first new certificate.
const LAG_MS: u64 = 2_000;

impl Evidence<'_> {
    /// Those that are excused, and the others. Beside a cheat or a damaged log, none is excused if
    /// they and the forgetful are more than may be faulty in that vote's committee.
    pub(super) fn sort_out(
        &self,
        all: Vec<Contradiction>,
    ) -> (Vec<Contradiction>, Vec<Contradiction>) {
        let is_excused = |it: &Contradiction| self.is_seconded(it) || self.is_by_silent_damage(it);
        let mut faulty = self.cheats_until(u64::MAX);
        faulty.extend(all.iter().filter(|it| self.is_by_silent_damage(it)).map(|it| it.0.witness));
        if !faulty.is_empty() {
            faulty.extend(all.iter().filter(|it| is_excused(it)).map(|it| it.0.witness));
        }
        let is_within_bound = |Contradiction(_, second): &Contradiction| {
            let seated = self.plan.workload.seatings.of(second.epoch);
            let count = seated.iter().filter(|it| faulty.contains(it)).count();
            count <= seated.len() - safe_quorum(seated.len())
        };
        all.into_iter().partition(|it| is_within_bound(it) && is_excused(it))
    }

    fn is_seconded(&self, contradiction @ Contradiction(first, second): &Contradiction) -> bool {
        let mut replacements = self.between(contradiction).filter(|it| it.harm.replaces_a_disk());
        let is_restored = replacements.next_back().is_some_and(|it| it.harm != Harm::Wipe);
        let is_erased = self.between(contradiction).any(|fault| match fault.harm {
            Harm::Rollback { age_ms, .. } => fault.started_ms <= first.at_ms + age_ms,
            _ => false,
        });
        let subject = |it: &Signed| (it.epoch, it.generation, it.number, it.digest);
        let earlier = self.of(second.kind).filter(|it| it.at_ms <= second.at_ms);
        // A cheat can claim a vote that it never sent.
        let mut backers = self.cheats_until(second.at_ms);
        backers.extend(earlier.filter(|it| subject(it) == subject(second)).map(|it| it.witness));
        backers.remove(&second.witness);
        is_restored
            && is_erased
            && self.is_a_vote_across_a_reboot(contradiction)
            && self
                .plan
                .founding
                .committees
                .of(second.epoch)
                .is_some_and(|it| backers.len() > it.faults_max())
    }

    /// Damage to a log's very end looks like a write that a power cut tore.
    fn is_by_silent_damage(&self, contradiction: &Contradiction) -> bool {
        self.between(contradiction).any(|it| matches!(it.harm, Harm::CorruptDisk { .. }))
            && self.is_a_vote_across_a_reboot(contradiction)
    }

    fn is_a_vote_across_a_reboot(&self, contradiction: &Contradiction) -> bool {
        let Contradiction(first, second) = contradiction;
        // The blackout that ends a simulated run is in no fault log.
        let is_after_the_run = self.verdict.watched_until_ms.is_some_and(|ms| ms < second.at_ms);
        let reboots = |it: &Injected| {
            matches!(it.harm, Harm::PowerLoss | Harm::Wipe | Harm::Rollback { in_place: false, .. })
        };
        first.kind != Kind::Attestation
            && self.was_halted(contradiction)
            && (is_after_the_run || self.between(contradiction).any(reboots))
    }

    /// No tick that came due after the first vote was certified between the two. One that clocks which
    /// ran ahead had certified before the first says nothing of the time after it.
    fn was_halted(&self, contradiction @ Contradiction(first, second): &Contradiction) -> bool {
        let stalls = self.between(contradiction).filter(|it| {
            matches!(it.harm, Harm::Pause | Harm::SlowDisk { .. } | Harm::Slow { .. })
        });
        let length_ms = |it: &Injected| it.ended_ms.unwrap_or(second.at_ms) - it.started_ms;
        let until_ms = second.at_ms.saturating_sub(LAG_MS + stalls.map(length_ms).sum::<u64>());
        let mut later = self.verdict.held_ms.range(self.plan.tick_at(first.at_ms) + 1..);
        later.all(|(_, held_ms)| !(first.at_ms..until_ms).contains(held_ms))
    }

    fn between(
        &self,
        Contradiction(first, second): &Contradiction,
    ) -> impl DoubleEndedIterator<Item = &Injected> {
        self.faults.faults.iter().filter(move |fault| {
            fault.hits(first.witness)
                && fault.started_ms <= second.at_ms
                && fault.ended_ms.is_none_or(|ended_ms| first.at_ms <= ended_ms)
        })
    }

    fn cheats_until(&self, at_ms: u64) -> BTreeSet<usize> {
        let earlier = self.faults.faults.iter().filter(|it| it.started_ms <= at_ms);
        let cheats = earlier.filter(|it| matches!(it.harm, Harm::Byzantine { .. }));
        cheats.flat_map(|it| it.witnesses.iter().copied()).collect()
    }

    /// The attestations that a later reopening made void, and all else. An attestation is void if its
    /// tick is beyond the base, no quorum shares it, and its key was no member or had lost its disk.
    pub(super) fn part_at_reopenings(&self) -> (Vec<Signed>, Vec<Signed>) {
        let approvals = Vec::from_iter(self.of(Kind::Approval));
        let is_void = |signed: &Signed| {
            let passes_over = |approval: &&Signed| {
                let span = signed.at_ms..approval.at_ms;
                let is_member = || {
                    let mut own = approvals.iter().filter(|it| it.machine == signed.machine);
                    own.any(|it| it.digest == approval.digest)
                };
                let has_lost_it = || {
                    let mut own = self.faults_on(signed.witness);
                    own.any(|it| it.harm.loses_a_disk() && span.contains(&it.started_ms))
                };
                !span.is_empty()
                    && approval.number < signed.number
                    && (!is_member() || has_lost_it())
            };
            let signers = || {
                let is_alike =
                    |it: &&Signed| (it.number, it.digest) == (signed.number, signed.digest);
                BTreeSet::from_iter(
                    self.of(Kind::Attestation).filter(is_alike).map(|it| it.witness),
                )
            };
            approvals.iter().any(passes_over)
                && signers().len()
                    < self
                        .plan
                        .founding
                        .committees
                        .at(hollowmere_protocol::Tick(signed.number))
                        .quorum()
        };
        self.signed.iter().partition(|it| it.kind == Kind::Attestation && is_void(it))
    }

    /// A crash must not look like a lost log, or the lab's reopenings would hide halts that it causes.
    /// Some cheats do sign votes that their log lacks.
    pub(super) fn judge_lost_logs(&self, findings: &mut Findings, excuses: &mut Excuses) {
        for &Signed { witness, at_ms, .. } in self.of(Kind::Lost) {
            let earlier = || self.faults_on(witness).filter(|fault| fault.started_ms <= at_ms);
            if earlier().any(|fault| fault.harm.loses_a_disk()) {
                continue;
            }
            if earlier().any(
                |fault| matches!(fault.harm, Harm::Byzantine { how } if how.signs_unlogged_votes()),
            ) {
                excuses.grant(Excuse::LostLogAfterCheating);
            } else {
                findings.add(Promise::Saved, format!("witness {witness} lost its log to no fault"));
            }
        }
    }

    /// A vouch for a disk that was replaced since its key was last sure would be the lab's own false word.
    pub(super) fn judge_vouches(&self, findings: &mut Findings) {
        for &Signed { witness, machine, at_ms, .. } in self.of(Kind::Vouch) {
            let earlier = self.signed.iter().filter(|it| it.at_ms <= at_ms);
            let span = tap::last_sure_ms(earlier, machine)..at_ms;
            let mut faults = self.faults.faults_of(machine);
            if faults.any(|it| it.harm.replaces_a_disk() && span.contains(&it.started_ms)) {
                findings.add(Promise::Saved, format!("witness {witness} got a false vouch"));
            }
        }
    }
}
