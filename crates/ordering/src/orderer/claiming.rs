//! Telling peers which batches this witness holds, and fetching those that they hold and it lacks.

use super::{Orderer, ROUND};
use crate::{
    lanes::{Claim, Head},
    message::{Message, Wanted},
    witness_set::WitnessSet,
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
    /// The lanes that changed. It has fetched a batch, and the leader may be waiting to hear so.
    News,
    /// Once a tick, and once a round if ticks are longer, since any report may be lost.
    Everything,
}

#[derive(Default)]
pub struct Reports {
    owed: Owed,
    sent_at: Instant,
    sent_everything_at: Instant,
    /// The lanes in which there may be more to fetch.
    pub to_fetch: WitnessSet,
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
        let mut report = Vec::new();
        for (id, lane) in self.parts.founding.witness_ids().zip(&mut self.lanes) {
            let claims = lane.own_claims();
            let is_news = lane.claims.handle_report(self.parts.me, claims.clone(), now);
            if is_news || is_whole && !claims.is_empty() {
                report.push((id, claims));
            }
        }
        if is_whole {
            reports.sent_everything_at = now;
        }
        if is_whole || !report.is_empty() {
            reports.sent_at = now;
            Message::Holds(report).send(&*self.parts.outbox, To::All);
        }
        reports.sent_everything_at + ROUND + REPORT_GAP
    }

    pub(super) fn handle_claims(
        &mut self,
        from: WitnessId,
        report: Vec<(WitnessId, Vec<Claim>)>,
        now: Instant,
    ) {
        let peer = &mut self.peers[usize::from(from)];
        if peer.round_report_count == ROUND_REPORTS_MAX {
            return;
        }
        peer.round_report_count += 1;
        peer.claimed_at = now;
        for (id, claims) in report.into_iter().take(self.lanes.len()) {
            let Some(lane) = self.lanes.get_mut(usize::from(id)) else { return };
            if lane.claims.handle_report(from, claims, now) {
                self.reports.to_fetch.insert(id);
            }
        }
    }

    pub(super) fn want_claimed(&mut self, now: Instant) {
        let lanes = std::mem::take(&mut self.reports.to_fetch);
        for id in self.parts.founding.witness_ids().filter(|&id| lanes.contains(id)) {
            for head in self.lanes[usize::from(id)].to_fetch() {
                self.wants.want(only(id, head), true, None, now);
            }
        }
    }

    /// Once a round, since a want lapses, and since an owner's report may overtake its batch. The
    /// owner's word alone is enough to ask that owner, within the lane's bounds.
    pub(super) fn want_all_that_is_claimed(&mut self, now: Instant) {
        self.reports.to_fetch = self.parts.founding.witness_ids().collect();
        for ((id, lane), owner) in (0..).zip(&self.lanes).zip(&mut self.peers) {
            owner.round_report_count = 0;
            let is_live = self.parts.peers.is_live(id, now);
            for head in lane.claims.window(id, true, |it| is_live && !lane.knows(it)) {
                self.wants.want(only(id, head), false, Some(id), now);
            }
        }
    }
}

fn only(lane: WitnessId, head: Head) -> Wanted {
    Wanted::Batches { lane, head, above: head.height - 1 }
}
