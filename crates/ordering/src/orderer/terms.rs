//! Ending a term sooner than the engine would. A timeout is local policy, so none of this is unsafe.

use super::Orderer;
use crate::engine::{self, View};
use hollowmere_network::time::Instant;
use std::time::Duration;

/// A new leader proposes at once, where the engine's timeout also allows for a wait for the next slot.
const FIRST_PROPOSAL: Duration = Duration::from_millis(300);
/// One that voted to end the last term lives. If it entered a hop late and its proposal is being
/// resent, the others' votes for it take this long.
const FIRST_PROPOSAL_OF_LIVE: Duration = Duration::from_millis(340);

#[derive(Default)]
pub struct Term {
    /// Its first view and when it began, until its leader is seen at work or is given up.
    awaited: Option<(View, Instant)>,
    /// The final view when the engine was first seen running.
    found: Option<View>,
}

impl Term {
    pub fn handle_began(&mut self, view: View, now: Instant) {
        self.awaited = Some((view, now));
    }

    /// It sent a cut, which leaves ahead of its sync. It keeps the whole timeout.
    pub fn handle_leader_at_work(&mut self) {
        self.awaited = None;
    }
}

impl Orderer {
    /// It asks for the parent. With the proposal that makes three hops, which on slow links may not
    /// fit into the leader's timeout.
    pub(super) fn handle_leader_fetching(&mut self) {
        if let Some((view, _)) = self.term.awaited.take()
            && self.parts.engine.patience.is_far()
        {
            self.parts.links.proposals().expect(view);
        }
    }

    /// Returns when to call again.
    pub(super) fn poll_first_proposal(&mut self, now: Instant) -> Option<Instant> {
        // On slow links a term lost by mistake costs seconds, and no tick is on time anyway.
        let is_near = self.parts.engine.patience.stretch(FIRST_PROPOSAL) == FIRST_PROPOSAL;
        let (view, began_at) = self.term.awaited.filter(|_| is_near)?;
        let last_term = engine::first_of_term(view - 1)..view;
        let lives = self.parts.links.has_nullified(self.leader(), &last_term);
        let due = began_at + if lives { FIRST_PROPOSAL_OF_LIVE } else { FIRST_PROPOSAL };
        if now < due {
            return Some(due);
        }
        self.term.awaited = None;
        if self.leader() != self.parts.me {
            self.parts.links.proposals().give_up_if_mute(view);
        }
        None
    }

    /// After a crash or a split, voters time out one by one, and on slow links that takes seconds.
    pub(super) fn give_up_lost_term(&mut self, now: Instant) {
        // The engine repeats no vote for a cut, so a term that it finds halted seldom goes on.
        let is_found = self.term.found.is_none() && self.final_tick() > 0;
        let final_view = self.final_view();
        // It may have voted to finalize this very view, so it should first hear what became of it.
        if *self.term.found.get_or_insert(final_view) == final_view
            && self.admission.has_forgotten()
        {
            return;
        }
        if self.is_quiet(now) && (is_found || self.lacks_voters(now)) {
            self.parts.links.proposals().give_up_before(engine::next_term(self.view));
        }
    }

    /// Whether some have given up this term, and without them no quorum is left.
    fn lacks_voters(&self, now: Instant) -> bool {
        let first = engine::first_of_term(self.view).max(self.final_view() + 1);
        let views = first..engine::next_term(self.view);
        let peers = self.parts.founding.witness_ids().zip(&self.peers);
        let live = peers.filter(|(_, peer)| peer.is_live(now));
        let (gone, left): (Vec<_>, Vec<_>) =
            live.partition(|(id, _)| self.parts.links.has_nullified(*id, &views));
        !gone.is_empty() && left.len() + 1 < self.parts.founding.quorum()
    }
}
