//! What a signer tells the operator.

use super::Signer;
use crate::{PhaseLabel, Status, replica::clock_check};
use hollowmere_host::time::Now;
use hollowmere_ordering::Standing;
use hollowmere_protocol::WitnessId;

impl Signer {
    /// Fills in all but the phase, which must be up to date, and logs what is news to the operator.
    pub(in crate::replica) fn update_status(
        &self,
        status: &mut Status,
        signers: &[Signer],
        now: Now,
    ) {
        status.witness = Some(self.attester.me());
        status.leader = Some(self.ordering.leader);
        status.failed_term = self.ordering.failed_term.map(|(view, leader)| crate::FailedTerm {
            epoch: self.epoch(),
            view,
            leader,
        });
        status.work = Some(self.ordering.work);
        status.ordered = self.ordering.ordered;
        status.attested = status.attested.max(self.newest_attested);
        status.peers = self.peers.statuses(now.instant);
        status.start = Some(self.nonce);
        status.standing = self.ordering.has_read_log.then_some(self.ordering.standing);
        status.is_unread = self.ordering.is_unread;

        let known = std::mem::take(&mut status.names);
        (status.forgetful, status.names.forgetful) =
            self.waiting(Standing::Lost, status, signers, now);
        if status.names.forgetful.iter().any(|name| !known.forgetful.contains(name)) {
            tracing::warn!(
                witnesses = ?status.names.forgetful,
                "the world is halted, and these have lost their logs: they vote only once it \
                 moves without them, or after `hollowmere reopen`"
            );
        }
        (status.unsure, status.names.unsure) = self.waiting(Standing::Unsure, status, signers, now);
        if status.names.unsure.iter().any(|name| !known.unsure.contains(name)) {
            tracing::warn!(
                witnesses = ?status.names.unsure,
                "the world is halted, and these cannot tell their logs from backups: they vote \
                 beside more than a third who are sure, or after `hollowmere vouch`"
            );
        }

        // The estimate jitters with the links, so only its crossing of the limit is logged.
        let was_wrong = status.clock_error().is_some();
        status.clock_ahead_ms =
            clock_check::ahead_ms(&self.peers.table().pongs(), self.committee().faults_max(), now);
        match status.clock_error() {
            Some(error) if !was_wrong => tracing::warn!("{error}"),
            None if was_wrong && status.clock_ahead_ms.is_some() => {
                tracing::info!("the clock is right again");
            }
            _ => {}
        }
    }

    /// Who waits in this standing while the world is halted, by seat and by name.
    fn waiting(
        &self,
        standing: Standing,
        status: &Status,
        signers: &[Signer],
        now: Now,
    ) -> (Vec<WitnessId>, Vec<String>) {
        use PhaseLabel::{Forgot, NoQuorum, SplitVote, Unsure};
        // A peer that is cut off takes the world to be halted, and a liar can say that it is.
        if !matches!(status.phase, Forgot | Unsure | NoQuorum | SplitVote) {
            return Default::default();
        }
        let mut waiting =
            Vec::from_iter(self.peers.with_standing(standing, now.instant).map(|it| it.0));
        waiting.extend(status.witness.filter(|_| status.standing == Some(standing)));
        waiting.sort_unstable();
        let mut names = self.names_of(&waiting);
        for other in signers {
            let peers = other.peers.with_standing(standing, now.instant);
            let cards = peers.map(|(id, _)| &other.committee().cards()[usize::from(id)]);
            let cards = cards.filter(|card| self.committee().witness_with(&card.ed25519).is_none());
            names.extend(cards.map(|card| card.name.clone()));
        }
        (waiting, names)
    }

    fn names_of(&self, ids: &[WitnessId]) -> Vec<String> {
        ids.iter().map(|&id| self.committee().cards()[usize::from(id)].name.clone()).collect()
    }
}
