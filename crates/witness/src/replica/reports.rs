//! What peers report of their newest ticks, and what a witness may conclude from that.

use super::phase::Readiness;
use crate::{PeerStatus, message::Report};
use hollowmere_host::time::Instant;
use hollowmere_network::{Offence, PeerTable};
use hollowmere_ordering::Standing;
use hollowmere_protocol::{Certificate, Certified, Conflict, EpochFounding, Tick, WitnessId};
use std::{collections::BTreeMap, sync::Arc};

/// A peer's last report. All of it is the peer's own word.
#[derive(Clone, Copy, Default)]
struct Reported {
    saved: Tick,
    is_reliable: bool,
    standing: Option<Standing>,
    nonce: u64,
    previewed: Tick,
    attested: Tick,
}

pub struct PeerReports {
    founding: Arc<EpochFounding>,
    table: PeerTable,
    reports: BTreeMap<WitnessId, Reported>,
}

impl PeerReports {
    pub fn new(founding: Arc<EpochFounding>, table: PeerTable) -> Self {
        Self { founding, table, reports: BTreeMap::new() }
    }

    pub fn table(&self) -> &PeerTable {
        &self.table
    }

    pub fn handle_report(&mut self, from: WitnessId, report: &Report, now: Instant) {
        self.table.handle_report(from, report.saved.header.tick, now);
        let last = self.reports.entry(from).or_default();
        last.saved = report.saved.header.tick;
        last.is_reliable = report.is_reliable;
        (last.standing, last.nonce) = (Some(report.standing), report.nonce);
        last.previewed = report.previews.last().map_or(last.previewed, |it| it.tick);
        last.attested = report.attestations.last().map_or(last.attested, |it| it.tick);
    }

    pub fn verify(&self, from: WitnessId, new: Certificate, now: Instant) -> Option<Certified> {
        self.check(from, now, || new.verify(&self.founding).ok())
    }

    /// One piece of evidence against a witness is enough.
    pub fn is_new_evidence(&self, conflict: &Conflict, now: Instant) -> bool {
        let from = conflict.witness;
        let is_new = !self.table.is_penalized(from, Offence::Equivocation, now)
            && self.check(from, now, || conflict.holds(&self.founding).then_some(())).is_some();
        if is_new {
            self.table.blame(from, Offence::Equivocation, now);
        }
        is_new
    }

    /// Checks signatures in a peer's report, unless that peer has just sent false ones. A check
    /// holds up every tick for a millisecond or two, so none may fail for free.
    fn check<T>(
        &self,
        from: WitnessId,
        now: Instant,
        check: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        if self.table.is_penalized(from, Offence::FalseCertificate, now) {
            return None;
        }
        let checked = check();
        if checked.is_none() {
            self.table.blame(from, Offence::FalseCertificate, now);
        }
        checked
    }

    /// What the reports allow, since they say how far the world is. Serving needs reliable ones, for
    /// players must never be shown an older tick than anybody was before.
    pub fn allowed(&self, certified_tip: Tick, is_counted: bool) -> Readiness {
        let reports = self.reports.values();
        // A lost or unsure witness is not one of the quorum for serving: the rest may be stale or lie.
        if self.suffice(reports.clone().filter(|it| it.is_reliable), is_counted, certified_tip) {
            Readiness::Serving
        } else if self.suffice(reports, true, certified_tip) {
            Readiness::Voting
        } else {
            Readiness::Behind
        }
    }

    /// The peers that are connected and say that they have this standing, with their nonces.
    pub fn with_standing(
        &self,
        standing: Standing,
        now: Instant,
    ) -> impl Iterator<Item = (WitnessId, u64)> {
        let said = self.reports.iter().filter(move |(_, it)| it.standing == Some(standing));
        said.map(|(&peer, it)| (peer, it.nonce))
            .filter(move |&(peer, _)| self.table.is_live(peer, now))
    }

    /// A peer whose disk is empty or old reports tick 0. Such a report counts only at the founding,
    /// or to show that nobody is left to ask.
    fn suffice<'a>(
        &self,
        reports: impl Iterator<Item = &'a Reported> + Clone,
        counts_itself: bool,
        certified_tip: Tick,
    ) -> bool {
        let is_from_everybody = reports.clone().count() + 1 == self.founding.witness_ids().len();
        let count = reports.filter(|it| it.saved > Tick(0) || certified_tip == Tick(0)).count();
        count + usize::from(counts_itself) >= self.founding.quorum()
            || is_from_everybody && count > self.founding.faults_max()
    }

    pub fn statuses(&self, now: Instant) -> Vec<PeerStatus> {
        let status = |peer| {
            let Reported { standing, previewed, attested, .. } =
                self.reports.get(&peer).copied().unwrap_or_default();
            PeerStatus { connected: self.table.is_live(peer, now), standing, previewed, attested }
        };
        self.founding.witness_ids().map(status).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_lost_log_does_not_serve_on_the_word_of_one_cheat_and_one_stale_witness() {
        let serves = |is_counted, peer_count| {
            let mut peers = PeerReports::new(
                TestCommittee::of(4).founding.in_first_epoch(),
                PeerTable::default(),
            );
            let report = Reported { saved: Tick(5), is_reliable: true, ..Reported::default() };
            peers.reports.extend((1..=peer_count).map(|peer| (peer, report)));
            peers.allowed(Tick(5), is_counted) == Readiness::Serving
        };
        assert_eq!([serves(true, 2), serves(false, 2), serves(false, 3)], [true, false, true]);
    }
}
