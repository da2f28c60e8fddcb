//! Telling peers which batches this witness holds, and fetching those that they hold and it lacks.

use super::{Orderer, ROUND};
use crate::{
    lanes::Head,
    message::{Claim, Message, Wanted},
};
use hollowmere_network::{To, time::Instant};
use hollowmere_protocol::WitnessId;
use std::time::Duration;

/// The least time between two of a witness's reports.
const REPORT_GAP: Duration = Duration::from_millis(50);
/// More reports than that allows in a round, even if some come late.
const ROUND_REPORTS_MAX: u8 = 16;

/// What the next report must hold.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owed {
    #[default]
    Nothing,
    /// It has fetched a batch, and the leader may be waiting to hear so.
    News,
    /// Once a tick, and once a round if ticks are longer, since any report may be lost.
    Everything,
}

#[derive(Default)]
pub struct Reports {
    owed: Owed,
    sent_at: Instant,
    sent_everything_at: Instant,
}

impl Reports {
    pub fn owe(&mut self, owed: Owed) {
        self.owed = self.owed.max(owed);
    }
}

impl Orderer {
    /// Returns when to call again.
    pub(super) fn poll_claims(&mut self, now: Instant) -> Instant {
        let reports = &mut self.reports;
        let overdue_at = reports.sent_everything_at + ROUND + REPORT_GAP;
        if now >= overdue_at {
            reports.owe(Owed::Everything);
        }
        if reports.owed == Owed::Nothing {
            return overdue_at;
        }
        if now < reports.sent_at + REPORT_GAP {
            return reports.sent_at + REPORT_GAP;
        }
        let is_whole = std::mem::take(&mut reports.owed) == Owed::Everything;
        let mut claims = Vec::new();
        for (id, lane) in self.parts.founding.witness_ids().zip(&mut self.lanes) {
            for (head, is_first_hand) in lane.own_claims() {
                let news = lane.claims.handle_claim(self.parts.me, head, is_first_hand, now);
                if is_whole || news.is_some() {
                    claims.push(Claim { lane: id, head, is_first_hand });
                }
            }
        }
        if is_whole {
            reports.sent_everything_at = now;
        }
        if is_whole || !claims.is_empty() {
            reports.sent_at = now;
            Message::Holds(claims).send(&*self.parts.outbox, To::All);
        }
        reports.sent_everything_at + ROUND + REPORT_GAP
    }

    pub(super) fn handle_claims(&mut self, from: WitnessId, claims: Vec<Claim>, now: Instant) {
        let peer = &mut self.peers[usize::from(from)];
        if peer.round_report_count == ROUND_REPORTS_MAX {
            return;
        }
        peer.round_report_count += 1;
        peer.claimed_at = now;
        for Claim { lane: id, head, is_first_hand } in claims {
            let Some(lane) = self.lanes.get_mut(usize::from(id)) else { return };
            if let Some(holders) = lane.claims.handle_claim(from, head, is_first_hand, now)
                && holders.first_hand.count() > self.parts.founding.faults_max()
                && !lane.knows(&head)
            {
                self.wants.want(only(id, head), true, None, now);
            }
        }
    }

    /// Once a round. An owner's word alone is enough to ask that owner, within the lane's bounds.
    pub(super) fn want_what_is_claimed(&mut self, now: Instant) {
        let faults_max = self.parts.founding.faults_max();
        for (id, lane) in self.parts.founding.witness_ids().zip(&self.lanes) {
            for (head, holders) in lane.claims.iter().filter(|(head, _)| !lane.knows(head)) {
                if holders.first_hand.count() > faults_max {
                    self.wants.want(only(id, head), true, None, now);
                } else if holders.first_hand.contains(id)
                    && self.peers[usize::from(id)].is_live(now)
                {
                    self.wants.want(only(id, head), false, Some(id), now);
                }
            }
        }
        for peer in &mut self.peers {
            peer.round_report_count = 0;
        }
    }
}

fn only(lane: WitnessId, head: Head) -> Wanted {
    Wanted::Batches { lane, head, above: head.height - 1 }
}
