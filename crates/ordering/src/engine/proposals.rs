//! Catches a leader that proposes different cuts to different voters.
//!
//! If no cut gets a quorum, the engine would wait out its longest timeout, and two such leaders in a
//! row would make a tick late. So a voter that hears a vote for another cut passes on the proposal
//! that it was given. Whoever then holds two, both signed by the leader, gives up the term at once.
//! A term's first proposal is passed on without such a reason, which saves two hops for each cheat in a row.
//!
//! It also notices a proposal that others have and this voter lacks. With a bare quorum, one voter
//! that gave up on a packet which is being resent would end the term of a good leader.

use super::{Digest, Scheme, View, Vote, decode_vote, first_of_term, leader_of, next_term};
use bytes::Bytes;
use commonware_consensus::{Viewable, simplex::types::Notarize};
use futures::FutureExt;
use hollowmere_protocol::{Founding, Hash, WitnessId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};
use tokio::sync::Notify;

/// For the clock of the engine's voter. Timeouts are always safe to move, and the engine has no call for it.
#[derive(Default)]
pub struct Hints {
    /// Ends the present timeout.
    pub give_up: Notify,
    /// Whether more peers than may cheat have voted for a proposal of the present view, which has not arrived here.
    pub is_under_way: AtomicBool,
}

pub struct Proposals {
    founding: Arc<Founding>,
    me: WitnessId,
    /// The newest that each witness sent here for an odd and an even view that it leads, since the
    /// next proposal may overtake the proof against this one.
    newest: BTreeMap<(WitnessId, View), Given>,
    /// The view that the engine is in.
    view: View,
    /// Who voted for a proposal in it, before one arrived here.
    voters: BTreeSet<WitnessId>,
    /// Where the last term ends whose leader was caught.
    convicted: View,
    hints: Arc<Hints>,
}

struct Given {
    vote: Notarize<Scheme, Digest>,
    /// Until they are passed on.
    bytes: Option<Bytes>,
    /// Each peer gets one check of a signature for each proposal.
    accusers: Vec<WitnessId>,
}

impl Proposals {
    pub fn new(founding: Arc<Founding>, me: WitnessId, hints: Arc<Hints>) -> Self {
        Self {
            founding,
            me,
            newest: BTreeMap::new(),
            view: 1,
            voters: BTreeSet::new(),
            convicted: 0,
            hints,
        }
    }

    pub fn is_convicted(&self, view: View) -> bool {
        next_term(view) == self.convicted
    }

    /// Returns the cut that was proposed here, and that proposal if it is still to be passed on.
    pub fn convict(&mut self, view: View) -> Option<(Hash, Option<Bytes>)> {
        self.convicted = next_term(view);
        self.give_up_if_convicted();
        let given = self.newest.get_mut(&self.place(view))?;
        Some((Hash(given.vote.proposal.payload.0), given.bytes.take()))
    }

    /// One of the two cuts may be notarized all the same, so the term's later views are given up too.
    pub fn handle_entered(&mut self, view: View) {
        if view > self.view {
            self.view = view;
            self.voters.clear();
            self.hints.is_under_way.store(false, Ordering::Relaxed);
            self.give_up_if_convicted();
        }
    }

    /// Gives this view's proposal the extra time of one that others have voted for.
    pub fn expect(&self, view: View) {
        if view == self.view && !self.has_arrived(view) {
            self.hints.is_under_way.store(true, Ordering::Relaxed);
        }
    }

    fn has_arrived(&self, view: View) -> bool {
        self.newest.get(&self.place(view)).is_some_and(|given| given.vote.view().get() == view)
    }

    /// Ends a term whose first proposal has reached neither this voter nor, by their votes, the others.
    pub fn give_up_if_mute(&self, view: View) {
        if !self.has_arrived(view) && !self.hints.is_under_way.load(Ordering::Relaxed) {
            self.give_up_before(view + 1);
        }
    }

    /// The caller may not have heard yet that the engine has moved on.
    pub fn give_up_before(&self, end: View) {
        if self.view < end {
            self.hints.give_up.notify_one();
        }
    }

    fn give_up_if_convicted(&self) {
        if self.is_convicted(self.view) {
            self.hints.give_up.notify_one();
        } else {
            // A call that the engine has not heard yet must not hit the next leader.
            self.hints.give_up.notified().now_or_never();
        }
    }

    /// Returns a proposal to pass on to all.
    pub fn handle_vote(&mut self, from: WitnessId, bytes: &Bytes) -> Option<Bytes> {
        let Vote::Notarize(vote) = decode_vote(bytes)? else { return None };
        let place @ (leader, _) = self.place(vote.view().get());
        // One from the far future must not hide all that its sender proposes until then.
        let far = next_term(next_term(self.view));
        let is_new = self.newest.get(&place).map(|given| given.vote.view()).is_none_or(|given| {
            given < vote.view() || given.get() >= far && vote.view().get() < far
        });
        if is_new && vote.view().get() == self.view && leader != self.me {
            self.voters.insert(from);
            let is_under_way = from != leader && self.voters.len() > self.founding.faults_max();
            self.hints.is_under_way.store(is_under_way, Ordering::Relaxed);
        }
        if from != leader {
            return self.differing_from(&vote)?.bytes.take();
        }
        if !is_new {
            return None;
        }
        let view = vote.view().get();
        self.newest.insert(place, Given { vote, bytes: Some(bytes.clone()), accusers: vec![] });
        let is_due = [self.view, next_term(self.view)].contains(&view);
        (is_due && view == first_of_term(view)).then(|| bytes.clone())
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
        let accusers = &mut self.differing_from(&vote)?.accusers;
        (!accusers.contains(&from)).then(|| {
            accusers.push(from);
            (view, vote)
        })
    }

    fn place(&self, view: View) -> (WitnessId, View) {
        (leader_of(&self.founding, view), view % 2)
    }

    fn differing_from(&mut self, vote: &Notarize<Scheme, Digest>) -> Option<&mut Given> {
        let given = self.newest.get_mut(&self.place(vote.view().get()))?;
        (given.vote.view() == vote.view() && given.vote.proposal != vote.proposal).then_some(given)
    }
}
