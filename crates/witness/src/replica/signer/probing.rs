//! A signer's part in [leases](crate::replica::lease): it sends probes, and answers those of its peers.

use super::{Signer, SignerEffect, emit};
use crate::{
    message::Message,
    proof::SignedAnswer,
    replica::{Effect, Effects, Lease, phase::Readiness},
};
use hollowmere_host::time::Now;
use hollowmere_protocol::{Hash, Tick};

impl Signer {
    /// The answer to a probe, its own included. Only a witness that knows what its key has signed gives one.
    pub(super) fn signed(&self, certified_tip: Tick) -> Option<Tick> {
        let may_answer = self.ordering.acts_as().is_counted()
            && (self.ordering.is_voting
                || self.peers.allowed(certified_tip, true) == Readiness::Serving);
        may_answer.then(|| self.newest_signed().max(certified_tip))
    }

    pub(in crate::replica) fn poll_probes(
        &mut self,
        certified_tip: Tick,
        now: Now,
        effects: &mut Effects,
    ) {
        let (epoch, signed) = (self.epoch(), self.signed(certified_tip));
        let (committee, key) = (self.attester.committee(), self.attester.key());
        // A player from whom the hand-over is hidden would take a retired committee's proof for the present.
        let is_in_office = signed.is_some_and(|signed| signed < committee.last_tick());
        let answer =
            |(nonce, root): (u64, Option<Hash>), signed| match root.filter(|_| is_in_office) {
                None => Message::ProbeAnswer { nonce, signed },
                Some(root) => {
                    let answer = SignedAnswer::new(committee, key, root, signed);
                    Message::ChallengeAnswer { nonce, answer }
                }
            };
        if let Some((nonce, root)) = self.probes.poll_probe(now) {
            let probe =
                root.map_or(Message::Probe { nonce }, |root| Message::Challenge { nonce, root });
            emit(effects, epoch, SignerEffect::Broadcast(probe));
            if let Some(signed) = signed {
                self.probes.handle(
                    self.attester.me(),
                    answer((nonce, root), signed),
                    committee,
                    now.instant,
                );
            }
        }
        if let Some(signed) = signed {
            for (peer, question) in self.probes.poll_unanswered(now.instant) {
                emit(effects, epoch, SignerEffect::Send(peer, answer(question, signed)));
            }
        }
    }

    pub(in crate::replica) fn handle_round(&mut self, root: Option<Hash>) {
        self.probes.handle_round(root);
    }

    /// A committee can vouch only that one of its own ticks is not certified yet.
    pub(in crate::replica) fn poll_lease(
        &mut self,
        newest: Tick,
        effects: &mut Effects,
    ) -> Option<Lease> {
        let committee = self.attester.committee();
        let tick = newest.min(committee.last_tick().saturating_sub(1));
        if !committee.has_tick(tick.next()) {
            return None;
        }
        let proofs = self.probes.poll_proofs(tick, committee);
        effects.extend(proofs.into_iter().map(|(root, proof)| Effect::Proof(root, proof)));
        self.probes.poll_lease(tick, committee)
    }
}
