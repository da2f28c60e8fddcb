//! Peers' messages on their way to the engine. Votes are counted for the pacemaker as they pass.

use super::{Links, VOTES_KEPT};
use crate::{
    engine::{Digest, Motion, View, Vote, decode_vote},
    pacemaker::Votes,
};
use bytes::Bytes;
use commonware_consensus::Viewable;
use commonware_parallel::Sequential;
use hollowmere_host::Budget;
use hollowmere_network::{Channel, Offence};
use hollowmere_protocol::{Committee, WitnessId};
use rand::{SeedableRng, rngs::StdRng};
use std::collections::VecDeque;

/// Each vote to nullify costs a signature check, so a peer's are read at this rate. An honest peer
/// sends far fewer, and repeats the one that matters.
const NULLIFIES_PER_S: u64 = 16;

pub(super) struct Heard {
    newest: Votes,
    /// Each peer's last votes, so that the pacemaker counts none twice.
    votes: Vec<VecDeque<Bytes>>,
    /// By peer: see [`NULLIFIES_PER_S`].
    nullifies: Vec<Budget>,
}

impl Heard {
    pub fn new(committee: &Committee) -> Self {
        let nullifies = Budget::per_second(NULLIFIES_PER_S, 2 * NULLIFIES_PER_S);
        Self {
            newest: Votes::new(committee),
            votes: vec![VecDeque::new(); committee.size()],
            nullifies: vec![nullifies; committee.size()],
        }
    }
}

impl Links {
    pub async fn recv(&self, channel: Channel) -> (WitnessId, Bytes) {
        loop {
            let (from, message) = self.0.inbox.recv(channel).await;
            let mut heard = self.0.heard.lock();
            let votes = &mut heard.votes[usize::from(from)];
            if channel == Channel::Votes && message.len() < 256 && !votes.contains(&message) {
                // A copy, since the message may be a slice of a large buffer.
                votes.push_front(Bytes::copy_from_slice(&message));
                votes.truncate(VOTES_KEPT);
                self.count(&mut heard.newest, from, &message);
            }
            let (budget, now) = (&mut heard.nullifies[usize::from(from)], self.0.tasks.now());
            if !self.0.peers.is_penalized(from, Offence::FalseVote, now)
                && (channel != Channel::Votes || self.is_fit_for_engine(from, &message, budget))
            {
                return (from, message);
            }
        }
    }

    fn count(&self, votes: &mut Votes, from: WitnessId, vote: &Bytes) {
        let is_news = match decode_vote(vote) {
            Some(Vote::Notarize(vote)) => {
                votes.handle_notarize(from, View::from(vote.view()), Motion::of(&vote.proposal))
            }
            Some(Vote::Nullify(vote)) => {
                votes.handle_nullify(from, View::from(vote.view()));
                true
            }
            Some(Vote::Finalize(_)) | None => false,
        };
        if is_news {
            self.0.votes_changed.notify_one();
        }
    }

    /// The pacemaker has forgotten what this witness chose before its start. If it now chooses something
    /// else, the engine keeps to its journal, and the view must do without this witness.
    pub fn count_earlier_votes(&self, votes: &[Bytes]) {
        let notarize = |vote| match decode_vote(vote)? {
            Vote::Notarize(vote) => Some((View::from(vote.view()), Motion::of(&vote.proposal))),
            _ => None,
        };
        // Only the newest are kept.
        let mut votes = Vec::from_iter(votes.iter().filter_map(notarize));
        votes.sort_unstable();
        let newest = &mut self.0.heard.lock().newest;
        for (view, motion) in votes {
            newest.handle_notarize(self.0.me, view, motion);
        }
    }

    /// A copy, so that the engine never waits for whoever reads it.
    pub fn votes(&self) -> Votes {
        self.0.heard.lock().newest.clone()
    }

    pub async fn votes_changed(&self) {
        self.0.votes_changed.notified().await
    }

    /// The engine keeps a peer's first vote to nullify a view, even a false one, and refuses any
    /// other. If the view cannot end without that peer, it would not end once the peer is mended either.
    fn is_fit_for_engine(&self, from: WitnessId, vote: &Bytes, nullifies: &mut Budget) -> bool {
        let Some(Vote::Nullify(vote)) = decode_vote(vote) else { return true };
        if !nullifies.try_spend(1, self.0.tasks.now()) {
            return false;
        }
        // One signature is checked without random numbers.
        let rng = &mut StdRng::from_seed([0; 32]);
        let is_valid = vote.verify::<_, Digest>(rng, &self.0.scheme, &Sequential);
        if !is_valid {
            self.blame(from);
        }
        is_valid
    }
}
