//! One witness's part in ordering: messages and the time go in, messages and an agenda come out.
//! It never waits. The link and the log only queue what they are given.

mod spreading;
mod voting;

use crate::{
    Millis, Progress, Standing, Status,
    admission::Admission,
    cuts::{self, Agenda, Chain, Cut, Due, Verdict},
    engine::{self, Engine, Final, Links, Report, View},
    lanes::{Batch, Door, Head, Lane, OwnLane, Throttle},
    log::{Log, Segment},
    message::{Message, Wanted},
    serving::Serving,
    wants::{Name, Wants},
};
use bytes::{Buf, Bytes};
use hollowmere_network::{Inbox, Outbox, To};
use hollowmere_protocol::{Founding, Hash, Tick, WitnessId, decode, encode};
use rand::{CryptoRng, RngExt};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Release},
};

/// Chores come round this often: reporting holdings, counting holders, pruning, the roll call.
const ROUND_MS: Millis = 600;
/// A peer that has been silent for longer is not asked for anything.
const SILENT_MS: Millis = 3 * ROUND_MS;

/// The first byte of a log entry. The engine's journal has the next number.
const BATCH: u8 = 0;
const CUT: u8 = 1;
pub const FINAL: u8 = 2;

#[derive(Clone, Default)]
struct Peer {
    heard_at: Millis,
    holds: Vec<Head>,
    /// It sent a batch that no honest witness sends, so until then its requests go unanswered.
    shunned_until: Option<Millis>,
    pong: Option<voting::Pong>,
}

pub struct Parts {
    pub founding: Arc<Founding>,
    pub me: WitnessId,
    pub outbox: Arc<dyn Outbox>,
    pub inbox: Inbox,
    pub log: Log,
    pub door: Door,
    pub links: Links,
    pub engine: Engine,
    /// Told of each batch, so that its pages can be read ahead. If it is full they are read later.
    pub held: tokio::sync::mpsc::Sender<Arc<Batch>>,
}

pub struct Orderer {
    pub parts: Parts,
    lanes: Vec<Lane>,
    own: OwnLane,
    throttle: Throttle,
    chain: Chain,
    peers: Vec<Peer>,
    wants: Wants,
    serving: Serving,
    admission: Admission,
    pub standing: Standing,
    progress: Progress,

    newest_final: Option<Final>,
    /// The newest final cut that is held, which may lag `newest_final`, and where the log says so.
    final_cut: (Hash, Arc<Cut>),
    final_segment: Option<Segment>,
    syncing_tick: Tick,
    synced_tick: Arc<AtomicU64>,
    /// The newest cut that it voted for, which is worth executing before it is final.
    voted_cut: Option<Hash>,
    view: View,
    due: Due,
    ballots: voting::Ballots,

    lead_ms: i64,
    sealed_at: Millis,
    door_opened_at: Millis,
    /// The last quarter of a round whose chores are done.
    chores_at: u64,
    timings: spreading::Timings,
    /// Whether the agenda may have changed, and whether it waits for data.
    agenda_stale: bool,
    agenda_lacks: bool,
}

impl Orderer {
    pub fn new(parts: Parts, own: OwnLane, progress: Progress, start: u64, now: Millis) -> Self {
        let founding = &parts.founding;
        let first = Cut::first(founding);
        Self {
            lanes: founding
                .witness_ids()
                .map(|_| Lane::new(founding.lane_quota as usize))
                .collect(),
            own,
            throttle: Throttle::new(founding.lane_quota as usize),
            chain: Chain::new(founding),
            peers: vec![Peer::default(); founding.witnesses.len()],
            wants: Wants::default(),
            serving: Serving::new(founding.witnesses.len()),
            admission: Admission::new(start, founding, parts.engine.has_voted(), now),
            standing: Standing::Joining,
            progress,
            newest_final: None,
            final_cut: (first.digest(), Arc::new(first)),
            final_segment: None,
            syncing_tick: 0,
            synced_tick: Arc::default(),
            voted_cut: None,
            view: 1,
            due: Due::default(),
            ballots: voting::Ballots::default(),
            lead_ms: spreading::FIRST_LEAD_MS,
            sealed_at: now,
            door_opened_at: 0,
            chores_at: 0,
            timings: spreading::Timings::default(),
            agenda_stale: true,
            agenda_lacks: false,
            parts,
        }
    }

    pub fn recover(
        &mut self,
        entries: Vec<(Segment, Bytes)>,
        rng: &mut impl CryptoRng,
        now: Millis,
    ) {
        let (mut batches, mut finalization) = (Vec::new(), None);
        for (segment, mut entry) in entries {
            match entry.try_get_u8() {
                Ok(BATCH) => batches.extend(
                    Batch::parse(entry, &self.parts.founding).map(|batch| (batch, segment)),
                ),
                Ok(CUT) => {
                    let Ok(cut) = decode::<Cut>(&entry) else { continue };
                    self.chain.keep(cut.digest(), &Arc::new(cut), false, || segment);
                }
                Ok(FINAL) => finalization = Some(entry),
                _ => {}
            }
        }
        if let Some(finalization) = finalization {
            self.handle_quorum(self.parts.me, finalization, rng, now);
        }
        // The lanes learn the final tick first, or they would take these for orphans.
        self.adopt_final_cut(now);
        for (batch, segment) in batches {
            self.lanes[usize::from(batch.lane)].hold(Arc::new(batch), segment);
        }
    }

    pub fn handle_message(
        &mut self,
        from: WitnessId,
        bytes: &[u8],
        rng: &mut impl CryptoRng,
        now: Millis,
    ) {
        let Ok(message) = decode::<Message>(bytes) else { return };
        self.peers[usize::from(from)].heard_at = now;
        match message {
            Message::Proposal { cut, leads_ms } => {
                if let Some(&Some(lead_ms)) =
                    leads_ms.get(usize::from(self.parts.me)).filter(|_| from == self.leader())
                {
                    self.lead_ms = lead_ms.into();
                }
                self.handle_cuts(from, vec![cut]);
            }
            Message::Cuts(cuts) => self.handle_cuts(from, cuts),
            Message::Holds(heads) if heads.len() == self.lanes.len() => {
                self.peers[usize::from(from)].holds = heads
            }
            Message::Holds(_) => {}
            Message::PassedOn(proposal) => self.handle_passed_on(from, &proposal, rng),
            Message::Ping(at) => {
                let is_voting = self.standing == Standing::Voting;
                self.send(To::One(from), &Message::Pong { at, is_voting })
            }
            Message::Pong { at, is_voting } => {
                let pong =
                    voting::Pong { heard_at: now, round_trip_ms: now.abs_diff(at), is_voting };
                self.handle_pong(from, pong)
            }
            Message::Want(wanted) => self.serve(from, &wanted, now),
            Message::RollCall { start } => {
                let finalization = self
                    .newest_final
                    .as_ref()
                    .filter(|_| self.admission.remembers())
                    .map(Final::encode);
                let present = Message::Present {
                    start,
                    votes: self.parts.links.votes_of(from),
                    finalization,
                };
                self.send(To::One(from), &present);
            }
            Message::Present { .. } if self.standing == Standing::Voting => {}
            Message::Present { start, votes, finalization } => {
                let remembers = finalization.is_some();
                finalization
                    .into_iter()
                    .for_each(|bytes| self.handle_quorum(from, bytes, rng, now));
                for vote in votes.iter().take(engine::VOTES_KEPT) {
                    let settled =
                        self.admission.settled_view(self.parts.engine.journaled, self.final_view());
                    if let Some(view) = self.parts.engine.check_forgotten(vote, settled, rng) {
                        self.admission.handle_forgotten_vote(view, now);
                    }
                }
                self.admission.handle_answer(from, start, remembers);
            }
        }
    }

    fn handle_cuts(&mut self, from: WitnessId, cuts: Vec<Cut>) {
        for cut in cuts.into_iter().take(Chain::ANSWER_MAX) {
            self.wants.take(Name::Cut(cut.digest()));
            self.chain.offer(from, cut);
        }
        self.agenda_stale |= self.agenda_lacks;
    }

    /// Follows the engine's quorums while it does not vote itself.
    pub fn handle_quorum(
        &mut self,
        from: WitnessId,
        bytes: Bytes,
        rng: &mut impl CryptoRng,
        now: Millis,
    ) {
        let final_view = self.final_view();
        match self.parts.engine.check_final(bytes, final_view, rng) {
            Ok(Some(finalization)) => {
                if self.parts.engine.has_signed(&finalization) {
                    self.admission.handle_own_signature(finalization.view(), now);
                }
                self.handle_report(Report::Final(finalization), now);
            }
            Ok(None) => {}
            Err(engine::Forged) => self.parts.links.mute(from),
        }
    }

    pub fn handle_progress(&mut self, progress: Progress) {
        self.agenda_stale |=
            progress.needed_after < self.progress.needed_after || self.agenda_lacks;
        self.progress = progress;
    }

    /// Does all that has become possible. Returns a new agenda, if there is one, and when to call again.
    pub fn poll(&mut self, rng: &mut impl CryptoRng, now: Millis) -> (Option<Agenda>, Millis) {
        self.adopt_final_cut(now);
        self.due.record(&self.parts.founding, self.progress.saved, now);
        let seal_at = self.poll_seal(now);
        let ballots_at = self.poll_ballots(now);
        let chores_at = self.poll_chores(rng, now);
        let agenda = std::mem::take(&mut self.agenda_stale).then(|| self.agenda(now));
        self.poll_wants(rng, now);

        if self.progress.saved > 0
            || self.final_tick() > 0
            || self.newest_final.as_ref().is_some_and(|newest| newest.cut() != self.final_cut.0)
        {
            self.admission.handle_past();
        }
        let ready = self.progress.caught_up
            && self.parts.engine.unexplained(self.final_view()).next().is_none();
        let begun = now >= self.parts.founding.boundary_ms(1);
        let standing = self.admission.poll(self.final_view(), ready, begun, now);
        match (std::mem::replace(&mut self.standing, standing), standing) {
            (before, after) if before == after => {}
            (_, Standing::Twin) => tracing::error!(
                "another process uses this key, so this one signs nothing: stop one of them"
            ),
            (_, Standing::Forgot) => tracing::warn!(
                "the disk lacks votes that this witness cast: it waits for the world to move without it"
            ),
            (_, standing) => tracing::debug!(?standing, view = self.final_view()),
        }
        let wake_at = [ballots_at, self.wants.next_ask()]
            .into_iter()
            .flatten()
            .fold(seal_at.min(chores_at), Millis::min);
        (agenda, wake_at)
    }

    /// Each chore has its own quarter of the round, away from the boundary where it would cost time.
    fn poll_chores(&mut self, rng: &mut impl CryptoRng, now: Millis) -> Millis {
        const QUARTER_MS: Millis = ROUND_MS / 4;
        let offset = self.parts.founding.founded_at_ms % ROUND_MS;
        let quarter = (now + ROUND_MS - offset) / QUARTER_MS;
        let last = std::mem::replace(&mut self.chores_at, quarter);
        for quarter in (last.max(quarter.saturating_sub(4)) + 1)..=quarter {
            match quarter % 4 {
                1 => {
                    self.send(To::All, &Message::Holds(self.lanes.iter().map(Lane::tip).collect()))
                }
                3 => {
                    self.tally(rng, now);
                    self.prune();
                    self.repeat_quorums(now);
                    self.ping(now);
                    self.agenda_stale |= self.agenda_lacks;
                }
                _ => {}
            }
            if quarter % 2 == 1 && self.standing != Standing::Voting {
                self.send(To::All, &Message::RollCall { start: self.admission.start() });
            }
            if quarter % 16 == 3 {
                self.parts.links.unmute_all();
            }
        }
        ((quarter + 1) * QUARTER_MS + offset).saturating_sub(ROUND_MS)
    }

    fn poll_wants(&mut self, rng: &mut impl CryptoRng, now: Millis) {
        let peers = self.parts.founding.witness_ids().zip(&self.peers);
        let alive = peers.filter(|(_, peer)| now < peer.heard_at + SILENT_MS);
        let asks = self.wants.poll(now, |wanted| {
            let claims = |peer: &Peer| match *wanted {
                Wanted::Cut(_) => true,
                Wanted::Batches { lane, head, .. } => {
                    peer.holds.get(usize::from(lane)).is_some_and(|tip| tip.height >= head.height)
                }
            };
            // Cheats may claim everything, so half the picks ignore the claims.
            let by_claim = rng.random_bool(0.5) && alive.clone().any(|(_, peer)| claims(peer));
            let likely: Vec<_> =
                alive.clone().filter(|(_, peer)| !by_claim || claims(peer)).collect();
            (!likely.is_empty()).then(|| likely[rng.random_range(0..likely.len())].0)
        });
        for (peer, wanted) in asks {
            self.send(To::One(peer), &Message::Want(wanted));
        }
    }

    /// Once the newest final cut's body is here, moves the lanes up to it.
    fn adopt_final_cut(&mut self, now: Millis) {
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
        let own_batch = self.own.handle_final(own_head);
        let start = own_batch.map_or(!self.admission.start(), |batch| batch.start);
        self.admission.handle_cut(finalization.view(), moved.then_some(start), now);
        self.lanes
            .iter_mut()
            .zip(&cut.heads)
            .for_each(|(lane, &head)| lane.handle_final(head, cut.closed));
        self.final_cut = (digest, cut);
        self.agenda_stale = true;
    }

    /// Walks back from the newest cut to the ticks that are no longer needed, asking for what it lacks.
    fn agenda(&mut self, now: Millis) -> Agenda {
        let mut agenda = Agenda {
            cuts: Vec::new(),
            final_tick: self.final_tick(),
            synced_tick: self.synced_tick.clone(),
        };
        self.agenda_lacks = false;
        let mut next = Some(self.final_cut.clone());
        // Far behind, the batches are gone from the peers' memory, and history is the way.
        let floor = self
            .progress
            .needed_after
            .max(agenda.final_tick.saturating_sub(cuts::TICKS_AHEAD_MAX + 32));
        while let Some((digest, cut)) = next.take().filter(|(_, cut)| cut.closed > floor) {
            let Some(parent) = self.cut(cut.parent, None, now) else {
                self.agenda_lacks = true;
                break;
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
        // These ticks will be shown, and no later vote may come to sync their finalization or their
        // batches, which a witness that lags fetches only afterwards.
        if !self.agenda_lacks && agenda.final_tick > self.syncing_tick {
            self.syncing_tick = agenda.final_tick;
            let (synced_tick, tick) = (self.synced_tick.clone(), agenda.final_tick);
            self.parts.log.after_sync(move || synced_tick.store(tick, Release));
        }

        let mut proposed = Vec::new();
        let mut at = self.voted_cut;
        while let Some(closed) = at
            .and_then(|digest| self.chain.closed(&digest))
            .filter(|closed| *closed.ticks.start() > agenda.final_tick)
        {
            at = self.chain.get(&closed.digest).map(|cut| cut.parent);
            proposed.push(closed);
        }
        if at == Some(self.final_cut.0) {
            agenda.cuts.extend(proposed.into_iter().rev());
        }
        agenda
    }

    fn prune(&mut self) {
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
    fn cut(&mut self, digest: Hash, holder: Option<WitnessId>, now: Millis) -> Option<Arc<Cut>> {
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

    fn keep(&mut self, digest: Hash, cut: &Arc<Cut>, is_final: bool) {
        self.chain
            .keep(digest, cut, is_final, || self.parts.log.append(&[&[CUT], &encode(&**cut)]));
    }

    fn send(&self, to: To, message: &Message) {
        message.send(&*self.parts.outbox, to);
    }

    pub fn newest_final(&self) -> Option<Final> {
        self.newest_final.clone()
    }

    fn final_view(&self) -> View {
        self.newest_final.as_ref().map_or(0, Final::view)
    }

    fn final_tick(&self) -> Tick {
        self.final_cut.1.closed
    }

    fn leader(&self) -> WitnessId {
        engine::leader_of(&self.parts.founding, self.view)
    }

    pub fn status(&self) -> Status {
        let (spread_ms, check_ms) = self.timings.last;
        Status {
            standing: self.standing,
            remembers: self.admission.remembers(),
            leader: self.leader(),
            ordered: self.final_tick(),
            spread_ms,
            check_ms,
        }
    }
}
