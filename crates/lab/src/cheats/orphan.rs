//! `orphan`: a cheat that shows one witness a notarization whose parent's nobody else has.
//!
//! While that witness is away, the others need the cheat for a quorum, and it stops voting. They vote
//! in their view and, ahead of their engines, in the next. In secret it completes both notarizations,
//! and shows only the second to the absent witness: unasked, and in answer to each of its reports.
//! A witness with an even id gets both in those answers.

use std::collections::BTreeMap;

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::{
    Viewable,
    simplex::types::{Notarization, Notarize},
};
use commonware_parallel::Sequential;
use commonware_utils::iter::NonEmpty;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::engine::{self, Digest, Quorum, Scheme, View, Vote};
use hollowmere_protocol::WitnessId;

use super::Cheater;
use crate::workload::Cheat;

#[derive(Default)]
pub struct Orphaning {
    votes: BTreeMap<View, BTreeMap<WitnessId, Notarize<Scheme, Digest>>>,
    /// Those that it has completed.
    notarizations: Vec<Bytes>,
    /// Who had no vote in the last of them.
    victims: Vec<WitnessId>,
}

impl Cheater {
    pub(super) fn orphan_intercepts(
        &self,
        from: WitnessId,
        channel: Channel,
        vote: &Bytes,
    ) -> bool {
        if self.does(Cheat::Orphan) && channel == Channel::Attestations {
            self.show_orphans(from);
        }
        if !self.does(Cheat::Orphan) || channel != Channel::Votes {
            return false;
        }
        let Some(Vote::Notarize(vote)) = engine::decode_vote(vote) else { return true };
        let own = Notarize::sign(self.scheme(), vote.proposal.clone());
        let orphaning = &mut self.memory.lock().orphaning;
        let votes = orphaning.votes.entry(vote.view().into()).or_default();
        votes.insert(from, vote.clone());
        votes.retain(|_, it| it.proposal == vote.proposal);
        if let Some(all) = NonEmpty::try_new(votes.values().cloned().chain(own))
            && let Ok(quorum) = Notarization::from_owned_notarizes(self.scheme(), all, &Sequential)
        {
            let absent = Vec::from_iter(
                self.founding
                    .witness_ids()
                    .filter(|id| *id != self.me() && !votes.contains_key(id)),
            );
            let quorum = Quorum::Notarization(quorum).encode();
            orphaning.notarizations.push(quorum.clone());
            orphaning.victims.clone_from(&absent);
            if orphaning.notarizations.len() > 1 {
                for victim in absent {
                    self.did("showed a notarization without its parent's");
                    self.outbox.send(To::One(victim), Channel::Quorums, quorum.clone());
                }
            }
        }
        true
    }

    fn show_orphans(&self, peer: WitnessId) {
        let orphaning = &self.memory.lock().orphaning;
        if orphaning.victims.contains(&peer) {
            let count = if peer.is_multiple_of(2) { 2 } else { 1 };
            for quorum in orphaning.notarizations.iter().rev().take(count).rev() {
                self.outbox.send(To::One(peer), Channel::Quorums, quorum.clone());
            }
        }
    }

    pub(super) fn orphan_swallows(&self, channel: Channel) -> bool {
        self.does(Cheat::Orphan)
            && matches!(channel, Channel::Votes | Channel::Quorums | Channel::Repair)
    }
}
