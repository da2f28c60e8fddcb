//! Catches a leader that proposes different cuts to different voters.
//!
//! If no cut gets a quorum, the engine would wait out its longest timeout, and two such leaders in a
//! row would make a tick late. So a voter that hears a vote for another cut passes on the proposal
//! that it was given. Whoever then holds two, both signed by the leader, gives up the term at once.

use super::{Digest, Scheme, View, Vote, decode_vote, leader_of};
use bytes::Bytes;
use commonware_consensus::{Viewable, simplex::types::Notarize};
use hollowmere_protocol::{Founding, WitnessId};
use std::{collections::BTreeMap, sync::Arc};

pub struct Proposals {
    founding: Arc<Founding>,
    /// The newest that each witness sent here for a view that it leads.
    newest: BTreeMap<WitnessId, Given>,
}

struct Given {
    vote: Notarize<Scheme, Digest>,
    /// Until they are passed on.
    bytes: Option<Bytes>,
    /// Each peer gets one check of a signature for each proposal.
    accusers: Vec<WitnessId>,
}

impl Proposals {
    pub fn new(founding: Arc<Founding>) -> Self {
        Self { founding, newest: BTreeMap::new() }
    }

    /// Returns a proposal to pass on to all.
    pub fn handle_vote(&mut self, from: WitnessId, bytes: &Bytes) -> Option<Bytes> {
        let Vote::Notarize(vote) = decode_vote(bytes)? else { return None };
        let leader = leader_of(&self.founding, vote.view().get());
        if from != leader {
            return self.differing_from(leader, &vote)?.bytes.take();
        }
        if self.newest.get(&leader).is_none_or(|given| given.vote.view() < vote.view()) {
            self.newest
                .insert(leader, Given { vote, bytes: Some(bytes.clone()), accusers: vec![] });
        }
        None
    }

    /// A proposal that a peer passed on, if it differs from the one given here, with its view.
    /// Its signature is still to be checked.
    pub fn handle_passed_on(
        &mut self,
        from: WitnessId,
        bytes: &Bytes,
    ) -> Option<(View, Notarize<Scheme, Digest>)> {
        let Vote::Notarize(vote) = decode_vote(bytes)? else { return None };
        let view = vote.view().get();
        let accusers = &mut self.differing_from(leader_of(&self.founding, view), &vote)?.accusers;
        (!accusers.contains(&from)).then(|| {
            accusers.push(from);
            (view, vote)
        })
    }

    fn differing_from(
        &mut self,
        leader: WitnessId,
        vote: &Notarize<Scheme, Digest>,
    ) -> Option<&mut Given> {
        let given = self.newest.get_mut(&leader)?;
        (given.vote.view() == vote.view() && given.vote.proposal != vote.proposal).then_some(given)
    }
}
