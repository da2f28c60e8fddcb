//! All lanes together: which arriving batches are checked and held, and which are fetched because
//! peers claim them.

use super::{
    Arrival, BATCHES_MAX, Batch, Claim, Claims, Head, Lane, Link,
    reports::{Owed, Reports},
};
use crate::{
    effects::{Effect, Effects, Entry},
    engine::View,
    message::Wanted,
    pace::Pace,
    wants::{Name, Wants},
    witness_set::WitnessSet,
};
use bytes::Bytes;
use hollowmere_host::time::{Instant, Now};
use hollowmere_network::{Offence, PeerTable};
use hollowmere_protocol::{EpochFounding, Tick, WitnessId};
use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

/// Rations grow with no message to say so, so forked lanes are looked at this often.
const RATION_GAP: Duration = Duration::from_millis(100);
/// What all lanes may waste of the 2 GB that the guide gives the log. While ticks are certified on time,
/// the log's start moves on before cheats can send so much.
pub const WASTED_BYTES_MAX: usize = 1_500_000_000;
/// What one lane may waste in any case: the backlog that an honest owner leaves behind at a restart.
const LANE_WASTED_BYTES_FREE: usize = BATCHES_MAX * Batch::BYTES_MAX;
/// The engine asks about two views at a time.
const ROOMS_KEPT: usize = 4;

/// Dereferences to the lanes, by owner.
pub struct Lanes {
    founding: Arc<EpochFounding>,
    peers: PeerTable,
    lanes: Vec<Lane>,
    reports: Reports,
    /// The lanes in which there may be more to fetch.
    to_fetch: WitnessSet,
    next_ration_at: Instant,
    /// By view and lane: how much more work is checked because the proposal names it. `None` once
    /// that has named more than a valid cut can. No proposal uses up the room of another.
    rooms: BTreeMap<View, Vec<Option<usize>>>,
    /// By lane: how many milliseconds this round's last closing batch took to arrive, and to be checked.
    timings: BTreeMap<WitnessId, (i64, i64)>,
    /// The medians of the last round's timings, for the operator.
    pub spread_ms: Option<i64>,
    pub check_ms: Option<i64>,
    /// As `check_ms`, but no longer than some honest lane's check took, whatever the others sent.
    pub honest_check_ms: Option<i64>,
}

impl Lanes {
    /// For an epoch that begins after `final_tick`. A batch's age counts from then, or one that the
    /// first cut leaves out would be dropped as an orphan, and nothing after it could be named.
    pub fn new(founding: Arc<EpochFounding>, peers: PeerTable, final_tick: Tick) -> Self {
        Self {
            lanes: vec![Lane::new(&founding, final_tick); founding.size()],
            reports: Reports::new(founding.size()),
            to_fetch: WitnessSet::default(),
            next_ration_at: Instant::default(),
            rooms: BTreeMap::new(),
            timings: BTreeMap::new(),
            spread_ms: None,
            check_ms: None,
            honest_check_ms: None,
            founding,
            peers,
        }
    }

    /// Has the batch's signatures checked if they are worth it.
    pub fn handle_batch(
        &mut self,
        from: WitnessId,
        bytes: Bytes,
        wants: &mut Wants,
        effects: &mut Effects,
        now: Instant,
    ) {
        if !self.lanes[usize::from(from)].has_allowance(now) && wants.is_empty() {
            return;
        }
        let Some(batch) = Batch::parse(bytes, &self.founding).map(Arc::new) else {
            return self.blame(from, now);
        };
        if from != batch.lane && self.peers.is_penalized(from, Offence::FalseBatch, now)
            || !self.has_room_for(&batch)
        {
            return;
        }
        let want = wants.take(Name::Batch(batch.lane, batch.head), from, now);
        let proposed_in = want.and_then(|want| want.proposed_in);
        let has_room = proposed_in.is_none_or(|view| self.take_room(view, &batch));
        let lane = &mut self.lanes[usize::from(batch.lane)];
        let needed = want.is_some_and(|want| {
            want.needed && has_room && (!want.is_ahead || lane.is_paid_for(&batch, now))
        });
        let suspect = self.peers.is_penalized(batch.lane, Offence::FalseBatch, now);
        let is_admitted = (want.is_some() || from == batch.lane)
            && lane.admit(&batch, from, needed, suspect, now);
        // The batch's ancestors are right behind it, and must be let in for the same reason.
        if let Some(Wanted::Batches { lane: id, above, .. }) = want.map(|want| want.wanted)
            && let Some(head) = lane.gap(batch.parent, above)
        {
            // If they do not come, the sender has served all that it may, so others are asked.
            let holder = (!needed).then_some(from);
            wants.want_for(
                proposed_in,
                Wanted::Batches { lane: id, head, above },
                needed,
                holder,
                now,
            );
        }
        if is_admitted {
            effects.push(Effect::Check(Arrival { batch, from, at: now, suspect }));
        }
    }

    /// Only certified ticks shorten the log, and cheats whom the quorum needs decide how seldom those come.
    /// So once too much is wasted, a wasteful lane gets in only what a final cut may need.
    fn has_room_for(&self, batch: &Batch) -> bool {
        let lane = &self.lanes[usize::from(batch.lane)];
        batch.head.height <= lane.final_head().height
            || lane.wasted_bytes() <= LANE_WASTED_BYTES_FREE
            || self.lanes.iter().map(Lane::wasted_bytes).sum::<usize>() <= WASTED_BYTES_MAX
    }

    /// Whether the proposal of this view can be valid with this batch too.
    fn take_room(&mut self, view: View, batch: &Batch) -> bool {
        let Some(rooms) = self.rooms.get_mut(&view) else { return false };
        let id = usize::from(batch.lane);
        if !self.lanes[id].knows(&batch.head) {
            rooms[id] = rooms[id].and_then(|left| left.checked_sub(batch.work));
        }
        rooms[id].is_some()
    }

    /// Splits a want for a chain into one for each batch. A false link names no batch that is wanted.
    pub fn handle_links(&self, id: WitnessId, links: &[Link], wants: &mut Wants) {
        let Some(lane) = self.lanes.get(usize::from(id)) else { return };
        for link in links.iter().take(BATCHES_MAX) {
            let Some(head) = link.head() else { return };
            wants.split(Name::Batch(id, head), |above| lane.gap(link.parent, above));
        }
    }

    pub fn handle_invalid(&mut self, arrival: Arrival, now: Instant) {
        self.lanes[usize::from(arrival.batch.lane)].reject(arrival.batch.head);
        self.blame(arrival.from, now);
    }

    /// An honest witness sends only batches that it made or checked, and the link names the sender.
    fn blame(&mut self, peer: WitnessId, now: Instant) {
        self.peers.blame(peer, Offence::FalseBatch, now);
        self.lanes[usize::from(peer)].drain_allowance(now);
    }

    pub fn handle_valid(
        &mut self,
        Arrival { batch, at, .. }: Arrival,
        is_timed: bool,
        wants: &mut Wants,
        effects: &mut Effects,
        now: Now,
    ) {
        let lane = &mut self.lanes[usize::from(batch.lane)];
        if batch.closing && is_timed {
            lane.lags.record(batch.sealed_at, now.wall);
            let lag_ms = now.wall.0.wrapping_sub(batch.sealed_at.0) as i64;
            let check_ms = (now.instant - at).as_millis() as i64;
            self.timings.insert(batch.lane, (lag_ms.wrapping_sub(check_ms), check_ms));
        }
        // After a loss the owner's next batch shows the gap, long before its next report would.
        let above = lane.final_head().height;
        if let Some(head) = lane.gap(batch.parent, above) {
            let wanted = Wanted::Batches { lane: batch.lane, head, above };
            wants.want(wanted, false, Some(batch.lane), now.instant);
        }
        // Others claimed this batch long ago, and their quorum may lack only this witness's claim.
        if lane.claims.holders(&batch.head).all.count() > self.founding.faults_max() {
            self.reports.owe(Owed::News);
            self.to_fetch.insert(batch.lane);
        }
        self.reports.handle_held(&batch);
        self.hold(batch, effects);
    }

    /// For a batch that this witness has checked or sealed. From now on a vote may rest on it.
    pub fn hold(&mut self, batch: Arc<Batch>, effects: &mut Effects) {
        let lane = &mut self.lanes[usize::from(batch.lane)];
        assert!(lane.get(&batch.head).is_none(), "a batch that is held is not logged again");
        assert!(batch.bytes.len() <= Batch::BYTES_MAX, "the next start could not read it");
        let segment = effects.append(Entry::Batch(batch.clone()));
        lane.hold(batch, segment);
    }

    pub fn handle_claims(
        &mut self,
        from: WitnessId,
        report: Vec<(WitnessId, Vec<Claim>)>,
        now: Instant,
    ) {
        // A whole report also replaces the claims in the lanes that it leaves out: a restart forgets them.
        let mut whole = Vec::from_iter(self.founding.witness_ids().map(|id| (id, Vec::new())));
        for (id, claims) in report.into_iter().take(self.lanes.len()) {
            if let Some(listed) = whole.get_mut(usize::from(id)) {
                listed.1 = claims;
            }
        }
        self.read_report(from, whole, now, |it, claims| it.handle_report(from, claims, now));
    }

    pub fn handle_more_claims(
        &mut self,
        from: WitnessId,
        report: Vec<(WitnessId, Vec<Claim>)>,
        now: Instant,
    ) {
        self.read_report(from, report, now, |it, claims| !it.add(from, claims, now).is_empty());
    }

    /// `apply` returns whether a lane's claims changed.
    fn read_report(
        &mut self,
        from: WitnessId,
        report: Vec<(WitnessId, Vec<Claim>)>,
        now: Instant,
        apply: impl Fn(&mut Claims, Vec<Claim>) -> bool,
    ) {
        if !self.reports.admit(from, report.iter().map(|(_, claims)| claims.len()).sum(), now) {
            return;
        }
        for (id, claims) in report.into_iter().take(self.lanes.len()) {
            let Some(lane) = self.lanes.get_mut(usize::from(id)) else { return };
            if apply(&mut lane.claims, claims) {
                self.to_fetch.insert(id);
            }
        }
    }

    /// The leader timed the closing batch to reach it just before it proposes. So will a report.
    pub fn handle_closing_seal(&mut self) {
        self.reports.owe(Owed::Everything);
    }

    /// Renews each peer's budget for reports, and asks again for what is claimed and missing, since
    /// a want lapses and since an owner's report may overtake its batch.
    pub fn handle_round(&mut self, wants: &mut Wants, now: Instant) {
        self.to_fetch = self.founding.witness_ids().collect();
        // The owner's word alone is enough to ask that owner, within the lane's bounds.
        for owner in self.peers.live(now) {
            let lane = &self.lanes[usize::from(owner)];
            for head in lane.claims.window(owner, true, None, |head| !lane.knows(head)) {
                wants.want(only(owner, head), false, Some(owner), now);
            }
        }
        let (spread_ms, mut check_ms): (_, Vec<_>) =
            std::mem::take(&mut self.timings).into_values().unzip();
        check_ms.sort_unstable();
        let honest_ms = check_ms.iter().nth_back(self.founding.faults_max()).copied();
        self.spread_ms = median(spread_ms);
        self.check_ms = median(check_ms);
        self.honest_check_ms = honest_ms.min(self.check_ms);
    }

    pub fn handle_link_delay(&mut self, delay: Duration) {
        self.reports.link_delay = delay;
    }

    /// A whole report also tells the cap that this machine has `borne`. Returns when to call again.
    pub fn poll_report(
        &mut self,
        me: WitnessId,
        borne: Option<u32>,
        effects: &mut Effects,
        now: Instant,
    ) -> Instant {
        self.reports.poll(me, borne, &mut self.lanes, effects, now)
    }

    /// The peers whose claims are up to date. The others are down, or too slow to be waited for.
    pub fn reporters(&self, pace: Pace, now: Instant) -> WitnessSet {
        self.reports.up_to_date(pace.resend(), now)
    }

    /// Asks for the batches that an honest witness claims and this one lacks.
    /// Returns when to call again.
    pub fn want_claimed(&mut self, wants: &mut Wants, now: Instant) -> Instant {
        let ids = self.founding.witness_ids();
        let rationed = WitnessSet::from_iter(ids.filter(|&id| self[usize::from(id)].is_rationed()));
        let mut changed = std::mem::take(&mut self.to_fetch);
        if now >= self.next_ration_at {
            self.next_ration_at = now + RATION_GAP;
            changed = changed | rationed;
        }
        for id in self.founding.witness_ids().filter(|&id| changed.contains(id)) {
            let lane = &mut self.lanes[usize::from(id)];
            if lane.lacks_claimed() {
                lane.to_fetch(now).into_iter().for_each(|head| wants.want_ahead(id, head, now));
            }
        }
        if rationed.count() > 0 { self.next_ration_at } else { Instant::MAX }
    }

    /// Asks for each missing batch up to a final cut's heads by its own name, if claims tell that.
    /// Asked for as a chain, its head would come from every holder, and the rest a sweep later.
    pub fn want_final(&self, heads: &[Head], wants: &mut Wants, now: Instant) {
        for ((id, lane), last) in (0..).zip(&self.lanes).zip(heads) {
            let wide = lane.claims.wide().take_while(|(head, _)| head.height <= last.height);
            let wide = Vec::from_iter(wide.map(|(head, _)| head));
            // In a forked lane the claims may be of rivals. `Links` then give the names.
            if lane.is_rationed() || wide.windows(2).any(|pair| pair[0].height == pair[1].height) {
                continue;
            }
            for head in wide.into_iter().filter(|head| !lane.knows(head)) {
                wants.want_alone(id, head, now);
            }
        }
    }

    /// As [`Self::want_named`], until more has come of some lane than the work that it has `room` for.
    pub fn want_proposed(
        &mut self,
        missing: Vec<Wanted>,
        (view, leader): (View, WitnessId),
        room: impl Iterator<Item = usize>,
        wants: &mut Wants,
        now: Instant,
    ) {
        let left = self.rooms.entry(view).or_insert_with(|| room.map(Some).collect());
        if !left.contains(&None) {
            self.want_named(missing, Some((view, leader)), wants, now);
        }
        if self.rooms.len() > ROOMS_KEPT {
            self.rooms.pop_first();
        }
    }

    /// Asks for those of a cut's missing batches that are not being checked already. If the cut is
    /// not final, `proposed` has its view and its leader.
    pub fn want_named(
        &self,
        missing: Vec<Wanted>,
        proposed: Option<(View, WitnessId)>,
        wants: &mut Wants,
        now: Instant,
    ) {
        for wanted in missing {
            if let Wanted::Batches { lane, head, .. } = wanted
                && !self.lanes[usize::from(lane)].knows(&head)
            {
                let (view, leader) = proposed.unzip();
                wants.want_for(view, wanted, true, leader, now);
                // The leader may have counted on a fetch that the rations did not allow.
                if self.lanes[usize::from(lane)].is_rationed() {
                    wants.hurry();
                }
            }
        }
    }

    /// Which live peers to ask for something.
    pub fn likely_holders(
        &self,
        wanted: &Wanted,
        leader: WitnessId,
        now: Instant,
    ) -> Vec<WitnessId> {
        let mut live = self.peers.live(now);
        if let Wanted::Batches { lane, head, .. } = wanted {
            // Fewer claimers may all be cheats, and nobody claims a batch that is final.
            let holders = self.lanes[usize::from(*lane)].claims.holders(head).all;
            if holders.count() > self.founding.faults_max() {
                // The leader's link is kept free for what it owes, for which it is asked by name.
                live.retain(|&peer| holders.contains(peer) && peer != leader);
            }
        }
        live
    }
}

impl Deref for Lanes {
    type Target = [Lane];

    fn deref(&self) -> &[Lane] {
        &self.lanes
    }
}

impl DerefMut for Lanes {
    fn deref_mut(&mut self) -> &mut [Lane] {
        &mut self.lanes
    }
}

fn only(lane: WitnessId, head: Head) -> Wanted {
    Wanted::Batches { lane, head, above: head.height - 1 }
}

fn median(mut values: Vec<i64>) -> Option<i64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
