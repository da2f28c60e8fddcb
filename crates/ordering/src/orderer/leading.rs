//! Carries out what the pacemaker decides, and makes this witness's own proposals.

use super::Orderer;
use crate::{
    Progress, Standing,
    cuts::{Cut, Proposed, Proposer},
    message::{Message, Proposal},
    pace::Pace,
    pacemaker::{Facts, Offer, Step, Ticket, Turn},
};
use hollowmere_network::{
    To,
    time::{Instant, Now, UnixMs},
};
use hollowmere_protocol::WitnessId;
use std::time::Duration;

impl Orderer {
    pub(super) fn pace(&self) -> Pace {
        self.pacemaker.pace(self.distance.pace)
    }

    pub(super) fn handle_proposal(&mut self, from: WitnessId, proposal: Proposal, now: Now) {
        let Proposal { view, parent, ticket, cut, leads_ms } = proposal;
        if from == self.leader()
            && let Some(&Some(lead_ms)) = leads_ms.get(usize::from(self.parts.me))
        {
            self.lead_ms = lead_ms.into();
        }
        let (boundary, arrived_at) = (self.boundary_of(&cut, now), now.instant);
        let offer = Offer { view, parent, cut: cut.digest(), ticket, boundary, arrived_at };
        self.pacemaker.handle_offer(from, offer);
        self.handle_cuts(from, vec![cut]);
    }

    /// A leader and its accomplices can make a cut final that a third of the voters lack, and then
    /// leave the certificate to them. A late certificate alone may be due to slow execution, or to
    /// this witness's own catching up.
    pub(super) fn handle_certified(&mut self, progress: &Progress, now: Now) {
        let due = now.instant_at(UnixMs(self.parts.founding.boundary_ms(progress.saved)));
        if self.lagged_at < due && due < self.final_batch_asked_at {
            let executed_at = due + Duration::from_millis(progress.execute_ms.into());
            self.pacemaker.handle_starved(executed_at, self.pace(), now.instant);
        }
    }

    /// Returns when to call again.
    pub(super) fn poll_pacemaker(&mut self, now: Now) -> Instant {
        if self.standing != Standing::Voting {
            self.pacemaker.handle_start(now.instant);
            return Instant::MAX;
        }
        self.propose(now);
        let founding = self.parts.founding.clone();
        let due_after = |cut| match self.chain.get(&cut) {
            Some(cut) => self.due.since(&founding, cut.closed + 1, now),
            None => Instant::MAX,
        };
        let (steps, wake_at) = self.parts.links.with_votes(|votes| {
            let facts = Facts { pace: self.distance.pace, votes, due_after: &due_after };
            self.pacemaker.poll(&facts, now.instant)
        });
        for step in steps {
            self.take(step, now);
        }
        let boundary_ms = founding.boundary_ms(founding.tick_at_ms(now.wall.0) + 1);
        wake_at.min(now.instant_at(UnixMs(boundary_ms)))
    }

    fn take(&mut self, step: Step, now: Now) {
        match step {
            Step::Choose(view, motion) => {
                tracing::trace!(
                    view = view.0,
                    motion.leader,
                    motion.parent = motion.parent.0,
                    "choosing a proposal"
                );
                self.parts.links.propose(view, motion);
            }
            Step::GiveUp(view, reason) => {
                tracing::debug!(
                    view = view.0,
                    leader = self.leader(),
                    ?reason,
                    "giving the term up"
                );
                // The bid leaves first, so that whoever counts the vote has the bid.
                self.propose(now);
                self.parts.links.give_up(view);
            }
            Step::Back(backing) => self.send(To::All, &Message::Backing(backing)),
            Step::RepeatBid => {
                if let Some(bid) = &self.last_bid {
                    self.send(To::All, bid);
                }
            }
            Step::Pulse => self.send(To::All, &Message::Pulse),
            Step::Complain(term) => {
                tracing::info!(leader = self.leader(), "the leader is slow or unfair");
                self.send(To::All, &Message::Complaint { term });
            }
        }
    }

    fn propose(&mut self, now: Now) {
        let Some(turn) = self.pacemaker.turn() else { return };
        let Some(cut) = self.cut_for(turn, now) else { return };
        let Turn { view, parent, .. } = turn;
        let mut proposal = Proposal { view, parent, ticket: None, cut, leads_ms: Vec::new() };
        if turn.is_bid() {
            proposal.ticket = Some(Ticket::sign(&self.parts.founding, &self.parts.key, view));
            self.last_bid = Some(Message::Proposal(proposal.clone()));
        } else {
            proposal.leads_ms = self.lanes.iter().map(|lane| lane.lags.lead_ms()).collect();
        }
        self.send(To::All, &Message::Proposal(proposal.clone()));
        self.handle_proposal(self.parts.me, proposal, now);
    }

    fn cut_for(&mut self, turn: Turn, now: Now) -> Option<Cut> {
        let parent = self.cut(turn.parent_cut, None, now.instant)?;
        // A quorum found that tick due, so this witness's clock is behind and it could not lead.
        // Without a bid it costs no more than a witness that is dead.
        if parent.closed > self.parts.founding.tick_at_ms(now.wall.0) {
            return None;
        }
        let pace = self.pace();
        let peers = self.parts.founding.witness_ids().zip(&self.peers);
        let voters = peers.filter(|(_, peer)| peer.has_fresh_claims(pace, now.instant));
        let proposer = Proposer {
            founding: &self.parts.founding,
            lanes: &self.lanes,
            peers: &self.parts.peers,
            voters: voters.map(|(id, _)| id).collect(),
            is_bid: turn.is_bid(),
            is_late: self.pacemaker.is_late(),
            pace,
        };
        let Some(Proposed { cut, owed }) = proposer.propose(&parent, self.progress.saved, now)
        else {
            return turn.is_bid().then(|| Cut::clone(&parent));
        };
        for (lane, owed) in self.lanes.iter_mut().zip(owed) {
            for (head, voters) in owed {
                lane.owe(&head, voters);
            }
        }
        Some(cut)
    }
}
