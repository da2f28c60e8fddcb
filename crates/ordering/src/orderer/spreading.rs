//! Batches: sealing its own, taking in the others', and fetching and serving those that went astray.

use super::{BATCH, Orderer, claiming::Owed};
use crate::{
    Progress,
    lanes::{self, Arrival, BATCHES_MAX, Batch, Seal, shares},
    message::{Message, Wanted},
    wants::Name,
};
use bytes::Bytes;
use hollowmere_network::{
    Channel, Offence, To,
    time::{Instant, Now},
};
use hollowmere_protocol::WitnessId;
use std::sync::Arc;

/// Until a leader has said better.
pub const FIRST_LEAD_MS: i64 = 130;
/// Voters must have checked the leader's own last batch by the time that its proposal arrives.
const LEADER_LEAD_MS: i64 = 25;
/// The most that one request is read for. The asker repeats the rest.
const WANTED_MAX: usize = 256;
/// A shunned peer gets so many times less on request. With nothing it would fall behind at the first
/// batch that it missed, and need a download once it is mended.
const SHUNNED_PRICE: usize = 8;

/// How long the closing batches took to arrive and to be checked, for the operator.
#[derive(Default)]
pub struct Timings {
    samples: Vec<(i64, i64)>,
    pub last: (Option<i64>, Option<i64>),
}

impl Orderer {
    pub(super) fn poll_seal(&mut self, now: Now) -> Instant {
        let lead_ms = if self.leader() == self.parts.me { LEADER_LEAD_MS } else { self.lead_ms };
        let founding = self.parts.founding.clone();
        // Or a lead that has shrunk a little would bring the last seal round again.
        let gap = founding.tick_length() / 40;
        let (at, closing) = lanes::next_seal(&founding, self.sealed_at + gap, lead_ms, now);
        if now.instant < at {
            return at;
        }
        self.sealed_at = now.instant;
        // Its way into a final cut takes four hops or more, which may as well pass while it catches up.
        let heard = self.parts.peers.live(now.instant).len();
        let announce = self.admission.is_announcing() && heard + 1 >= founding.quorum();
        if announce {
            let lane = &self.lanes[usize::from(self.parts.me)];
            let left = lane.branch().cloned();
            let resumed = self.own.resume(left);
            let repeated = self.own.announcement(self.admission.nonce()).filter(|_| closing);
            for batch in resumed.iter().chain(repeated) {
                self.parts.outbox.send(To::All, Channel::Batches, batch.bytes.clone());
            }
        }
        let cap = self.cap_wanted();
        if let Some(cap) = cap.filter(|_| self.parts.door.is_full()) {
            self.own.handle_full_door(cap);
        }
        let (start, tick) =
            (self.admission.nonce(), lanes::tick_sealed_for(&founding, lead_ms, now.wall));
        let seal = Seal { start, announce, at: now.wall, tick, closing, cap };
        for batch in self.own.seal(self.parts.door.take(), seal) {
            self.parts.outbox.send(To::All, Channel::Batches, batch.bytes.clone());
            self.hold(batch);
        }
        // The leader timed this batch to reach it just before it proposes, and so will the claims.
        if closing {
            self.reports.owe(Owed::Everything);
        }
        let room = self.own.room(tick + u64::from(closing));
        self.parts.door.open_for(if self.progress.caught_up { room } else { 0 });
        lanes::next_seal(&founding, now.instant + gap, lead_ms, now).0
    }

    fn cap_wanted(&self) -> Option<u32> {
        let Progress { caught_up, saved, tick_work, .. } = self.progress;
        let uncertified = self.agenda_work.iter().filter(|(closed, _)| *closed > saved);
        caught_up.then(|| shares::braked(tick_work, uncertified.map(|(_, work)| work).sum()))
    }

    /// Returns the batch if its signatures are worth checking.
    pub fn handle_batch(&mut self, from: WitnessId, bytes: Bytes, now: Instant) -> Option<Arrival> {
        if !self.lanes[usize::from(from)].has_allowance(now) && self.wants.is_empty() {
            return None;
        }
        let Some(batch) = Batch::parse(bytes, &self.parts.founding) else {
            self.shun(from, now);
            return None;
        };
        if from != batch.lane && self.is_shunned(from, now) {
            return None;
        }
        let want = self.wants.take(Name::Batch(batch.lane, batch.head));
        let suspect = self.is_shunned(batch.lane, now);
        let lane = &mut self.lanes[usize::from(batch.lane)];
        let needed = want.as_ref().is_some_and(|want| want.needed);
        let batch = Arc::new(batch);
        let is_admitted = (want.is_some() || from == batch.lane)
            && lane.admit(&batch, from, needed, suspect, now);
        // Its ancestors are right behind it, and must be let in for the same reason.
        if let Some(Wanted::Batches { lane: id, above, .. }) = want.map(|want| want.wanted)
            && let Some(head) = lane.gap(batch.parent, above)
        {
            // If they are not, the sender has served all that it may.
            let holder = (!needed).then_some(from);
            self.wants.want(Wanted::Batches { lane: id, head, above }, needed, holder, now);
        }
        is_admitted.then(|| Arrival { batch, from, at: now, suspect })
    }

    pub fn handle_checked(
        &mut self,
        Arrival { batch, from, at, .. }: Arrival,
        valid: bool,
        now: Now,
    ) {
        let lane = &mut self.lanes[usize::from(batch.lane)];
        if !valid {
            lane.reject(batch.head);
            return self.shun(from, now.instant);
        }
        if batch.closing {
            lane.lags.record(batch.sealed_at, now.wall);
            let lag_ms = now.wall.0.wrapping_sub(batch.sealed_at.0) as i64;
            let check_ms = (now.instant - at).as_millis() as i64;
            self.timings.samples.push((lag_ms.wrapping_sub(check_ms), check_ms));
        }
        // After a loss the owner's next batch shows the gap, long before its next report would.
        let above = lane.final_head().height;
        if let Some(head) = lane.gap(batch.parent, above) {
            let wanted = Wanted::Batches { lane: batch.lane, head, above };
            self.wants.want(wanted, false, Some(batch.lane), now.instant);
        }
        // Its claim is overdue, and a quorum may be incomplete without it.
        if lane.claims.holders(&batch.head).all.count() > self.parts.founding.faults_max() {
            self.reports.owe(Owed::News);
            self.reports.to_fetch.insert(batch.lane);
        }
        self.hold(batch);
    }

    /// An honest witness sends only batches that it made or checked, and the link names the sender.
    fn shun(&mut self, peer: WitnessId, now: Instant) {
        self.parts.peers.blame(peer, Offence::FalseBatch, now);
        self.lanes[usize::from(peer)].drain_allowance(now);
    }

    fn is_shunned(&self, peer: WitnessId, now: Instant) -> bool {
        self.parts.peers.is_penalized(peer, Offence::FalseBatch, now)
    }

    fn hold(&mut self, batch: Arc<Batch>) {
        let segment = self.parts.log.append(&[&[BATCH], &batch.bytes]);
        let _ = self.parts.held.try_send(batch.clone());
        self.lanes[usize::from(batch.lane)].hold(batch, segment);
        self.agenda_stale |= self.agenda_lacks;
    }

    pub(super) fn want_batches(
        &mut self,
        wanted: Vec<Wanted>,
        holder: Option<WitnessId>,
        now: Instant,
    ) {
        for wanted in wanted {
            let Wanted::Batches { lane, head, .. } = wanted else { continue };
            if !self.lanes[usize::from(lane)].knows(&head) {
                self.wants.want(wanted, true, holder, now);
            }
        }
    }

    pub(super) fn serve(&mut self, to: WitnessId, wanted: &[Wanted], now: Instant) {
        let price = if self.is_shunned(to, now) { SHUNNED_PRICE } else { 1 };
        for wanted in wanted.iter().take(WANTED_MAX) {
            match *wanted {
                Wanted::Cut(digest) if self.serving.spend(to, 1, now) => {
                    let cuts = self.chain.answer(&digest);
                    if !cuts.is_empty()
                        && self.serving.spend(to, price * cuts.len() * self.lanes.len() * 48, now)
                    {
                        Message::Cuts(cuts).send(&*self.parts.outbox, To::One(to));
                    }
                }
                Wanted::Cut(_) => {}
                Wanted::Batches { lane, mut head, above } => {
                    let Some(lane) = self.lanes.get_mut(usize::from(lane)) else { continue };
                    if lane.get(&head).is_some() && head.height <= lane.final_head().height {
                        self.final_batch_asked_at = now;
                    }
                    for _ in 0..BATCHES_MAX {
                        let batch = lane.get(&head).filter(|_| head.height > above);
                        let Some(batch) = batch.cloned() else { break };
                        if lane.pass_on(&head, to) {
                            if lane.was_withheld(&head) {
                                self.parts.peers.blame(batch.lane, Offence::WithheldBatch, now);
                            }
                        } else if !self.serving.spend(to, price * batch.bytes.len(), now) {
                            break;
                        }
                        self.parts.outbox.send(To::One(to), Channel::Batches, batch.bytes.clone());
                        head = batch.parent;
                    }
                }
            }
        }
    }

    /// Renews each peer's budget for reports, and asks for what is still claimed and missing.
    pub(super) fn next_round(&mut self, now: Instant) {
        self.want_all_that_is_claimed(now);
        let samples = std::mem::take(&mut self.timings.samples);
        let median = |mut values: Vec<i64>| {
            values.sort_unstable();
            values.get(values.len() / 2).copied()
        };
        let (spread, check) = samples.into_iter().unzip();
        self.timings.last = (median(spread), median(check));
    }
}
