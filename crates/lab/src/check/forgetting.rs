//! The two cases in which an honest key may vote twice, both in a halted world whose peers know of
//! no vote that it forgot. Either its disk is old or damaged and cannot know it, and then it counts
//! among the faulty third. Or its operator consented. A wiped witness knows, and needs the consent.
//! One that was restored with no reboot knows from its mark.

use std::collections::BTreeSet;

use super::{Evidence, Excuse, Excuses, Findings, Promise};
use crate::{
    schedule::Injected,
    tap::{Contradiction, Kind, Signed},
    workload::{Cheat, Harm},
};

/// How long after a fault a link may still be down.
const RECONNECT_MS: u64 = 1_000;
/// How long the world must stand still after a start, before a witness trusts its disk.
const HALT_MS: u64 = 2_500;
const LAG_MS: u64 = 2_000;

impl Evidence<'_> {
    /// Those that are excused, and the others. If the disks that cannot know and the cheats are
    /// more than may be faulty, no such disk is excused.
    pub(super) fn sort_out(
        &self,
        all: Vec<Contradiction>,
    ) -> (Vec<Contradiction>, Vec<Contradiction>) {
        let is_unnoticed = |Contradiction(first, second): &Contradiction| {
            first.kind != Kind::Attestation
                && self
                    .forgot_at_ms(first, second)
                    .is_some_and(|at_ms| self.was_halted(first, second.at_ms.min(at_ms + HALT_MS)))
                && self.was_halted(first, second.at_ms.saturating_sub(self.lag_ms(first, second)))
                && self.may_be_unknown(first, second)
        };
        let cannot_know = |it: &Contradiction| {
            is_unnoticed(it)
                && !self.has_consent(it)
                && self.was_wiped_at_ms(it).is_none()
                && !self.has_its_mark(it)
        };
        let cheats =
            self.faults.faults.iter().filter(|it| matches!(it.harm, Harm::Byzantine { .. }));
        let forgetters = all.iter().filter(|it| cannot_know(it)).map(|it| &it.0.witness);
        let faulty: BTreeSet<_> = cheats.flat_map(|it| &it.witnesses).chain(forgetters).collect();
        let is_within_bound = faulty.len() <= self.plan.founding.faults_max();
        all.into_iter().partition(|it| {
            is_unnoticed(it) && self.has_consent(it) || is_within_bound && cannot_know(it)
        })
    }

    /// The last wipe between the two votes, unless a backup has since replaced the empty disk.
    fn was_wiped_at_ms(&self, Contradiction(first, second): &Contradiction) -> Option<u64> {
        let between = first.at_ms..=second.at_ms;
        let losses = self.faults_on(first.witness).filter(|fault| {
            matches!(fault.harm, Harm::Wipe | Harm::Rollback { .. })
                && between.contains(&fault.started_ms)
        });
        let last = losses.max_by_key(|fault| fault.started_ms)?;
        (last.harm == Harm::Wipe).then_some(last.started_ms)
    }

    /// Whether its disk was only ever restored in place between the two votes, and it never rebooted.
    fn has_its_mark(&self, Contradiction(first, second): &Contradiction) -> bool {
        let faults = self.faults_between(first.witness, first, second);
        let mut harms = faults.map(|fault| &fault.harm);
        !harms.any(|harm| match harm {
            Harm::Rollback { in_place, .. } => !in_place,
            harm => harm.loses_a_disk() || *harm == Harm::PowerLoss,
        })
    }

    /// A consent is for the log that was lost then, and not for one that is wiped later.
    fn has_consent(&self, contradiction @ Contradiction(first, second): &Contradiction) -> bool {
        let span = self.was_wiped_at_ms(contradiction).unwrap_or(first.at_ms)..=second.at_ms;
        self.consents().any(|it| it.witness == first.witness && span.contains(&it.at_ms))
    }

    /// A crash must not look like a lost log, or the lab's consents would hide halts that it causes.
    /// Some cheats do sign votes that their log lacks.
    pub(super) fn judge_consents(&self, findings: &mut Findings, excuses: &mut Excuses) {
        for &Signed { witness, at_ms, .. } in self.consents() {
            let earlier = || self.faults_on(witness).filter(|fault| fault.started_ms <= at_ms);
            if earlier().any(|fault| fault.harm.loses_a_disk()) {
                continue;
            }
            if earlier().any(
                |fault| matches!(fault.harm, Harm::Byzantine { how } if how.signs_unlogged_votes()),
            ) {
                excuses.grant(Excuse::ConsentAfterCheating);
            } else {
                findings.add(Promise::Saved, format!("witness {witness} lost its log to no fault"));
            }
        }
    }

    /// A vouch for a disk that may be old would be the lab's own false word.
    pub(super) fn judge_vouches(&self, findings: &mut Findings) {
        for &Signed { witness, machine, at_ms, .. } in self.vouches() {
            let mut faults = self.faults.faults_of(machine);
            if faults.any(|fault| fault.harm.loses_a_disk() && fault.started_ms < at_ms) {
                findings.add(Promise::Saved, format!("witness {witness} got a false vouch"));
            }
        }
    }

    pub(super) fn vouches(&self) -> impl Iterator<Item = &Signed> {
        self.signed.iter().filter(|signed| signed.kind == Kind::Vouch)
    }

    pub(super) fn consents(&self) -> impl Iterator<Item = &Signed> {
        self.signed.iter().filter(|signed| signed.kind == Kind::Consent)
    }

    /// When it first had a disk again from which a fault had taken the first vote.
    fn forgot_at_ms(&self, first: &Signed, second: &Signed) -> Option<u64> {
        let erases = |fault: &&Injected| match fault.harm {
            Harm::Wipe => first.at_ms <= fault.started_ms,
            Harm::Rollback { age_ms, .. } => {
                (first.at_ms..=first.at_ms + age_ms).contains(&fault.started_ms)
            }
            // Damage to a log's very end looks like a write that a power cut tore.
            Harm::CorruptDisk { .. } => true,
            _ => false,
        };
        let faults = self.faults_between(first.witness, first, second);
        faults.filter(erases).filter_map(|fault| fault.ended_ms).min()
    }

    /// How long a vote that was admitted in a halt may lag behind the first new certificate.
    fn lag_ms(&self, first: &Signed, second: &Signed) -> u64 {
        let own = self.faults_between(first.witness, first, second);
        let stalls = own.filter(|it| {
            matches!(it.harm, Harm::Pause | Harm::SlowDisk { .. } | Harm::Slow { .. })
        });
        let length_ms = |it: &Injected| it.ended_ms.unwrap_or(second.at_ms) - it.started_ms;
        LAG_MS + stalls.map(length_ms).sum::<u64>()
    }

    /// No tick that came due after the vote was certified between the vote and then. One that clocks
    /// which ran ahead had certified before the vote says nothing of the time after it.
    fn was_halted(&self, vote: &Signed, until_ms: u64) -> bool {
        let mut later = self.verdict.held_ms.range(self.plan.tick_at(vote.at_ms) + 1..);
        later.all(|(_, held_ms)| !(vote.at_ms..until_ms).contains(held_ms))
    }

    /// Whether the faults left all the peers that it had to ask without word of the first vote.
    fn may_be_unknown(&self, first: &Signed, second: &Signed) -> bool {
        let own = || self.faults_between(first.witness, first, second);
        let delay_ms = |fault: &Injected| match fault.harm {
            Harm::Slow { delay_ms } if fault.in_force_at(first.at_ms) => delay_ms,
            _ => 0,
        };
        let left_ms = first.at_ms + own().map(delay_ms).sum::<u64>();
        let while_sent = |fault: &Injected| fault.started_ms <= left_ms + RECONNECT_MS;
        let just_before = |fault: &Injected| fault.ended_ms.is_some_and(|ms| ms <= first.at_ms);
        // Its links were still coming up, or it stopped while the vote was held back.
        let was_unheard = own().any(|fault| {
            let stops = fault.harm.kills() || fault.harm == Harm::Pause;
            let restarts = fault.harm == Harm::Diverge { bad_build: true };
            // A bad build's process is replaced when its fault ends, unless another such fault
            // still holds. The new process repeats a vote to nullify from its journal.
            let is_replaced = restarts
                && first.kind != Kind::Nullify
                && fault.ended_ms.is_some_and(|ms| {
                    ms < left_ms
                        && !own().any(|it| {
                            it.harm == fault.harm
                                && it.started_ms <= ms
                                && it.ended_ms.is_none_or(|end| end > ms)
                        })
                });
            (stops || restarts) && just_before(fault)
                || first.at_ms < left_ms && (stops && fault.started_ms < left_ms || is_replaced)
        });
        let may_not_know = |&peer: &usize| {
            self.faults_between(peer, first, second).any(|fault| match fault.harm {
                Harm::Pause => while_sent(fault),
                Harm::Partition { .. } => {
                    let has_both =
                        |side: &Vec<usize>| side.contains(&peer) && side.contains(&first.witness);
                    while_sent(fault)
                        && fault.hits(first.witness)
                        && !fault.sides.iter().any(has_both)
                }
                // Peers keep votes in memory. These restart them, or may answer through a twin.
                Harm::DiskFull
                | Harm::Diverge { bad_build: true }
                | Harm::Byzantine { how: Cheat::Equivocate } => true,
                ref harm => harm.kills(),
            })
        };
        // With a consent it must hear from everybody.
        let founding = &self.plan.founding;
        let has_consent = self.has_consent(&Contradiction(*first, *second));
        let asked = if has_consent { founding.witnesses.len() } else { founding.quorum() };
        let peers = (0..founding.witnesses.len()).filter(|&peer| peer != first.witness);
        was_unheard || peers.filter(may_not_know).count() + 1 >= asked
    }

    fn faults_between(
        &self,
        witness: usize,
        first: &Signed,
        second: &Signed,
    ) -> impl Iterator<Item = &Injected> {
        self.faults_on(witness).filter(move |fault| {
            fault.started_ms <= second.at_ms
                && fault.ended_ms.is_none_or(|ended_ms| first.at_ms <= ended_ms + RECONNECT_MS)
        })
    }
}
