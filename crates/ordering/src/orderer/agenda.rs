//! From final cuts to the agenda: which ticks there are to execute, and with which batches.

use super::{CUT, FINAL, Orderer};
use crate::{
    cuts::{self, Agenda, ClosedCut, Cut, Verdict},
    message::Wanted,
};
use hollowmere_network::time::Instant;
use hollowmere_protocol::{Hash, WitnessId, encode};
use std::sync::Arc;

impl Orderer {
    /// Once the newest final cut's body is here, moves the lanes up to it.
    pub(super) fn adopt_final_cut(&mut self, now: Instant) {
        let Some(finalization) =
            self.newest_final.clone().filter(|new| new.cut() != self.final_cut.0)
        else {
            return;
        };
        let digest = finalization.cut();
        let Some(cut) = self.cut(digest, None, now) else { return };
        self.keep(digest, &cut, true);
        self.final_segment = Some(self.parts.log.append(&[&[FINAL], &finalization.encode()]));
        let (me, own_head) = (usize::from(self.parts.me), cut.heads[usize::from(self.parts.me)]);
        let moved = own_head != self.lanes[me].final_head();
        let shares = cut.shares(&self.parts.founding);
        let own_batch = self.own.handle_final(&cut, shares[me]);
        let start = own_batch.map_or(!self.admission.nonce(), |batch| batch.start);
        self.admission.handle_cut(finalization.view(), cut.closed, moved.then_some(start), now);
        for ((lane, &head), share) in self.lanes.iter_mut().zip(&cut.heads).zip(shares) {
            lane.handle_final(head, cut.closed);
            lane.set_share(share);
        }
        self.final_cut = (digest, cut);
        self.agenda_stale = true;
    }

    /// Walks back from the newest cut to the ticks that are no longer needed, asking for what it lacks.
    pub(super) fn agenda(&mut self, now: Instant) -> Agenda {
        let mut agenda = Agenda { cuts: Vec::new(), final_tick: self.final_tick() };
        self.agenda_lacks = false;
        let mut next = Some(self.final_cut.clone());
        // Far behind, the batches are gone from the peers' memory, and history is the way.
        let floor = self
            .progress
            .needed_after
            .max(agenda.final_tick.saturating_sub(cuts::TICKS_AHEAD_MAX + 32));
        while let Some((digest, cut)) = next.take().filter(|(_, cut)| cut.closed > floor) {
            let Some(parent) = self.cut(cut.parent, None, now) else {
                // Ticks that it has signed may lie behind the gap, and no peer may be left to fill it.
                (self.agenda_lacks, next) = (true, self.chain.newest_final(cut.closed - 1));
                continue;
            };
            self.keep(cut.parent, &parent, true);
            let close = || cuts::close(&self.parts.founding, &parent, &cut, &self.lanes, now);
            match self.chain.closed(&digest).map_or_else(close, Verdict::Vote) {
                Verdict::Vote(closed) => {
                    self.chain.set_closed(closed.clone());
                    agenda.cuts.push(closed);
                }
                Verdict::Wait(wanted) => {
                    self.agenda_lacks = true;
                    if cut.closed <= self.progress.needed_after + 32 {
                        self.want_batches(wanted, None, now);
                    }
                }
                Verdict::Refuse(why) => tracing::error!(
                    why,
                    "a final cut is invalid: over a third of the witnesses cheat"
                ),
            }
            next = Some((cut.parent, parent));
        }
        agenda.cuts.reverse();
        agenda.cuts.extend(self.proposed_cuts());
        self.agenda_work = agenda.cuts.iter().map(|cut| (*cut.ticks.end(), cut.work())).collect();
        agenda
    }

    /// The cuts up to the one that it last voted for, oldest first, if they extend the final cut.
    fn proposed_cuts(&self) -> Vec<Arc<ClosedCut>> {
        let mut proposed = Vec::new();
        let mut at = self.voted_cut;
        while let Some(closed) = at
            .and_then(|digest| self.chain.closed(&digest))
            .filter(|closed| *closed.ticks.start() > self.final_tick())
        {
            at = self.chain.get(&closed.digest).map(|cut| cut.parent);
            proposed.push(closed);
        }
        proposed.reverse();
        if at == Some(self.final_cut.0) { proposed } else { Vec::new() }
    }

    pub(super) fn prune(&mut self) {
        let Some(floor) = self.chain.prune(self.progress.keep_after) else { return };
        let lanes = self
            .lanes
            .iter_mut()
            .zip(&floor.heads)
            .filter_map(|(lane, head)| lane.prune(head.height));
        let others = [
            self.chain.oldest_segment(),
            self.final_segment,
            self.parts.engine.journal.oldest_segment(),
        ];
        let oldest = lanes.chain(others.into_iter().flatten()).min();
        self.parts.log.keep_from(oldest.unwrap_or(0));
    }

    /// The cut, or else a request for it.
    pub(super) fn cut(
        &mut self,
        digest: Hash,
        holder: Option<WitnessId>,
        now: Instant,
    ) -> Option<Arc<Cut>> {
        let cut = self.chain.get(&digest);
        if cut.is_none() {
            self.wants.want(
                Wanted::Cut(digest),
                true,
                holder.filter(|&holder| holder != self.parts.me),
                now,
            );
        }
        cut
    }

    pub(super) fn keep(&mut self, digest: Hash, cut: &Arc<Cut>, is_final: bool) {
        self.chain
            .keep(digest, cut, is_final, || self.parts.log.append(&[&[CUT], &encode(&**cut)]));
    }
}
