//! Batches: sealing its own, taking in the others', and fetching and serving those that went astray.

use super::{BATCH, Orderer, ROUND};
use crate::{
    lanes::{self, Arrival, BATCHES_MAX, Batch},
    message::{Message, Wanted},
    wants::Name,
};
use bytes::Bytes;
use hollowmere_network::{
    Channel, To,
    time::{Instant, Now},
};
use hollowmere_protocol::WitnessId;
use rand::{CryptoRng, RngExt};
use std::{sync::Arc, time::Duration};

/// Until a leader has said better.
pub const FIRST_LEAD_MS: i64 = 130;
/// Voters must have checked the leader's own last batch by the time that its proposal arrives.
const LEADER_LEAD_MS: i64 = 25;
/// Short, since a witness that was mended may be needed for a quorum.
const SHUNNED: Duration = Duration::from_secs(3);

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
        let heard = self.peers.iter().filter(|peer| peer.is_live(now.instant)).count();
        let announce = self.admission.is_announcing() && heard + 1 >= founding.quorum();
        if announce {
            let lane = &self.lanes[usize::from(self.parts.me)];
            let left = lane.after(lane.final_head()).map(|held| held.batch.clone());
            let resumed = self.own.resume(left);
            let repeated = self.own.announcement(self.admission.start()).filter(|_| closing);
            for batch in resumed.iter().chain(repeated) {
                self.parts.outbox.send(To::All, Channel::Batches, batch.bytes.clone());
            }
        }
        for batch in self.own.seal(
            self.parts.door.take(),
            self.admission.start(),
            announce,
            now.wall,
            closing,
        ) {
            self.throttle.count(batch.actions.len());
            self.parts.outbox.send(To::All, Channel::Batches, batch.bytes.clone());
            self.hold(batch);
        }
        if closing || self.door_opened_at + founding.tick_length() < now.instant {
            self.door_opened_at = now.instant;
            let waiting = self.final_tick().saturating_sub(self.progress.saved);
            let busy_percent = self.progress.execute_ms.saturating_mul(100) / founding.tick_ms;
            let limit =
                self.throttle.next_limit(waiting, busy_percent, founding.lane_quota as usize);
            self.parts.door.open_for(if self.progress.caught_up {
                self.own.room().min(limit)
            } else {
                0
            });
        }
        lanes::next_seal(&founding, now.instant + gap, lead_ms, now).0
    }

    /// Returns the batch if its signatures are worth checking.
    pub fn handle_batch(&mut self, from: WitnessId, bytes: Bytes, now: Instant) -> Option<Arrival> {
        if !self.lanes[usize::from(from)].has_allowance() && self.wants.is_empty() {
            return None;
        }
        let Some(batch) = Batch::parse(bytes, &self.parts.founding) else {
            self.shun(from, now);
            return None;
        };
        if from != batch.lane && self.parts.inbox.shuns(from) {
            return None;
        }
        let want = self.wants.take(Name::Batch(batch.lane, batch.head));
        let lane = &mut self.lanes[usize::from(batch.lane)];
        let needed = want.as_ref().is_some_and(|want| want.needed);
        if want.is_none() && from != batch.lane || !lane.admit(&batch, needed) {
            return None;
        }
        let suspect = lane.is_suspect(now);
        // Its ancestors are right behind it, and must be let in for the same reason.
        if let Some(Wanted::Batches { lane: id, above, .. }) = want.map(|want| want.wanted)
            && batch.parent.height > above
            && !lane.knows(&batch.parent)
        {
            self.wants.want(
                Wanted::Batches { lane: id, head: batch.parent, above },
                needed,
                Some(from),
                now,
            );
        }
        Some(Arrival { batch: Arc::new(batch), from, at: now, suspect })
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
        if batch.parent.height > above && !lane.knows(&batch.parent) {
            let wanted = Wanted::Batches { lane: batch.lane, head: batch.parent, above };
            self.wants.want(wanted, false, Some(batch.lane), now.instant);
        }
        self.hold(batch);
    }

    /// An honest witness sends only batches that it made or checked, and the link names the sender.
    fn shun(&mut self, peer: WitnessId, now: Instant) {
        self.parts.inbox.shun(peer, now + SHUNNED);
        self.lanes[usize::from(peer)].suspect(now);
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
        let leading = self.leader() == self.parts.me;
        let is_shunned = self.parts.inbox.shuns(to);
        for wanted in wanted.iter().take(4 * self.lanes.len()) {
            if is_shunned || !self.serving.allows(to, leading) {
                return;
            }
            self.serving.count(to, 256);
            match *wanted {
                Wanted::Cut(digest) => {
                    let cuts = self.chain.answer(&digest);
                    self.serving.count(to, cuts.len() * self.lanes.len() * 40);
                    if !cuts.is_empty() {
                        Message::Cuts(cuts).send(&*self.parts.outbox, To::One(to));
                    }
                }
                Wanted::Batches { lane, head, above } => {
                    let Some(lane) = self.lanes.get_mut(usize::from(lane)) else { continue };
                    if leading && head.height > lane.final_head().height {
                        lane.handle_asked(to, self.parts.founding.faults_max(), now);
                    }
                    let ancestors =
                        std::iter::successors(lane.get(&head), |held| lane.get(&held.batch.parent));
                    for held in ancestors
                        .take(BATCHES_MAX)
                        .take_while(|held| held.batch.head.height > above)
                    {
                        let is_open = held.batch.head.height > lane.final_head().height;
                        if !self.serving.allows(to, leading && is_open) {
                            break;
                        }
                        self.serving.count(to, held.batch.bytes.len());
                        self.parts.outbox.send(
                            To::One(to),
                            Channel::Batches,
                            held.batch.bytes.clone(),
                        );
                    }
                }
            }
        }
    }

    /// Once a round: counts who holds what, and fetches what an owner or an honest peer has and it lacks.
    pub(super) fn tally(&mut self, rng: &mut impl CryptoRng, now: Instant) {
        let founding = &self.parts.founding;
        let reporting =
            founding.witness_ids().zip(&self.peers).filter(|(_, peer)| peer.is_live(now));
        for (id, lane) in founding.witness_ids().zip(&mut self.lanes) {
            lane.refill(ROUND.as_millis().div_ceil(founding.tick_ms.into()) as usize, now);
            let tips = reporting
                .clone()
                .filter_map(|(from, peer)| Some((from, *peer.holds.get(usize::from(id))?)));
            let lacking = lane.tally(&tips.collect::<Vec<_>>(), founding.quorum(), now);
            let needed = lacking.len() > founding.faults_max();
            let pick = match needed {
                true => lacking.get(rng.random_range(0..lacking.len())),
                false => lacking.iter().find(|(peer, _)| *peer == id),
            };
            if let Some(&(holder, head)) = pick {
                let above = lane.tip().height.min(head.height - 1);
                self.wants.want(
                    Wanted::Batches { lane: id, head, above },
                    needed,
                    Some(holder),
                    now,
                );
            }
        }
        self.serving.next_round();
        self.parts.inbox.forgive(|until| until <= now);
        let samples = std::mem::take(&mut self.timings.samples);
        let median = |mut values: Vec<i64>| {
            values.sort_unstable();
            values.get(values.len() / 2).copied()
        };
        let (spread, check) = samples.into_iter().unzip();
        self.timings.last = (median(spread), median(check));
    }
}
