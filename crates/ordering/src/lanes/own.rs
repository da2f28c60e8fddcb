//! This witness's own lane: the batches that it sealed and that no final cut holds yet, how much
//! more its door may admit, and what it demands of the next cuts.

use super::{
    BACKLOG_SHARES, BATCHES_MAX, Batch, BatchBody, Demand, Head,
    door::DoorRoom,
    shares::{self, even_share},
};
use crate::cuts::Cut;
use hollowmere_host::time::UnixMs;
use hollowmere_protocol::{
    Action, Committee, EpochFounding, Tick, WitnessId,
    keys::{Namespace, SecretKey},
};
use std::{collections::VecDeque, sync::Arc};

/// A lane is left out once so many final cuts in a row have named none of its batches in flight.
/// That is 10 s on the clock, and longer than it takes to replace a leader who censors.
const LEFT_OUT_CUTS: u32 = 16;
/// A shortage that lasts so many cuts is the load's. A briefer one is a burst, in which a busy lane needs its headroom.
const TIGHT_CUTS: u32 = 8;
/// Behind a door that stays full, work that was held up once would stand in the lane for good. So after this many
/// such ticks it counts against the door, and the next cut shows whether the leader still holds work up.
const FULL_TICKS: u32 = 4;
/// Under a tight cap, all lanes together keep only this part of it in reserve. Without any, lanes that take all they can
/// get would leave the others no room for chance. With more, a busy lane would refuse work that the cap has room for.
const HEADROOM_PART: usize = 12;

/// Actions come at random, so a tick's work varies by about twice its square root. Four times that also
/// gives a busy lane more of the spare room when the load rises.
fn ample_headroom(work: usize) -> usize {
    8 * work.isqrt()
}

pub struct OwnLane {
    founding: Arc<EpochFounding>,
    lane: WitnessId,
    key: SecretKey,
    namespace: Namespace,
    final_head: Head,
    final_tick: Tick,
    /// Of the cut after the final one.
    share: usize,
    /// The work that leaders leave for a later cut although they have room, as when voters have not claimed it yet.
    held_up: usize,
    /// In how many final cuts in a row the lanes have demanded more than the cap.
    short_count: u32,
    /// From [`TIGHT_CUTS`] of those on, until the cap has room for every lane's [`ample_headroom`] again.
    is_cap_tight: bool,
    /// Whether the door has turned players away since `peak` last faded.
    was_full: bool,
    /// In how many ticks in a row it has, since `held_up` was last forgotten.
    full_count: u32,
    /// How many final cuts in a row have named none of the batches in flight.
    passed_over_count: u32,
    /// The cap that the final cut has from this lane.
    final_cap: u32,
    /// Each with the tick that it was meant for.
    in_flight: VecDeque<(Arc<Batch>, Tick)>,
    /// How many of those, from the first, an earlier process sealed.
    resumed_count: usize,
    unsealed: Vec<Action>,
    /// The tick of the last seal, and the work that was admitted for it.
    admitted: (Tick, usize),
    /// The most that the lane needed in a recent tick.
    peak: usize,
    /// Of the batches for one tick.
    pub bytes_max: usize,
}

/// The occasion of a seal.
#[derive(Clone, Copy, Default)]
pub struct Seal {
    /// This start's nonce.
    pub start: u64,
    /// Makes sure that a batch bearing `start` is in flight, even an empty one.
    pub announce: bool,
    pub at: UnixMs,
    pub tick: Tick,
    pub closing: bool,
    /// Fewer wait for the next seal.
    pub actions_min: usize,
    /// The cap that this witness asks for. `None` while it is too far behind to have a view.
    pub cap: Option<u32>,
}

impl OwnLane {
    pub fn new(
        founding: Arc<EpochFounding>,
        committee: &Committee,
        lane: WitnessId,
        key: SecretKey,
    ) -> Self {
        Self {
            lane,
            key,
            namespace: Batch::namespace(committee),
            final_head: Head::default(),
            final_tick: committee.first_ordered_tick() - 1,
            share: even_share(&founding, committee.tick_work()),
            held_up: 0,
            short_count: 0,
            is_cap_tight: false,
            was_full: false,
            full_count: 0,
            passed_over_count: 0,
            final_cap: committee.tick_work(),
            in_flight: VecDeque::new(),
            resumed_count: 0,
            unsealed: Vec::new(),
            admitted: (Tick(0), 0),
            peak: 0,
            bytes_max: founding.capacity().lane_bytes(),
            founding,
        }
    }

    pub fn share(&self) -> usize {
        self.share
    }

    /// Whether the world moves on without this lane, so that an action would only expire in it.
    pub fn is_left_out(&self) -> bool {
        self.passed_over_count >= LEFT_OUT_CUTS && !self.in_flight.is_empty()
    }

    /// How much more the door may admit for `tick`. What earlier cuts had no room for comes
    /// first in the share, so the door never makes a queue stand in the lane.
    pub fn room(&self, tick: Tick) -> DoorRoom {
        let competing = self.overflow() + self.waiting(|meant| meant >= tick);
        let in_all = (BACKLOG_SHARES * self.share).saturating_sub(self.waiting(|_| true));
        let sent = self.in_flight.iter().filter(|(_, meant)| *meant >= tick);
        let unsealed = self.unsealed.iter().map(Action::encoded_len);
        let byte_count: usize = sent.map(|(batch, _)| batch.bytes.len()).chain(unsealed).sum();
        let work = self.share.saturating_sub(competing).min(in_all);
        DoorRoom { work, bytes: self.bytes_max.saturating_sub(byte_count) }
    }

    /// The work that the door has admitted for `tick` so far.
    pub fn admitted(&self, tick: Tick) -> usize {
        if self.admitted.0 == tick { self.admitted.1 } else { 0 }
    }

    /// The work in flight that a final cut has passed over.
    fn left_out(&self) -> usize {
        self.sealed_work(|meant| meant <= self.final_tick)
    }

    /// The part of that which lacked room. A leader that holds up as much in every tick still names a
    /// whole tick's work in each cut, so a door that counted all of it would refuse what fits.
    fn overflow(&self) -> usize {
        self.left_out().saturating_sub(self.held_up)
    }

    /// The work that is not sealed yet, and that of the batches in flight for these ticks.
    fn waiting(&self, counts: impl Fn(Tick) -> bool) -> usize {
        self.sealed_work(counts) + self.unsealed_work()
    }

    fn sealed_work(&self, counts: impl Fn(Tick) -> bool) -> usize {
        self.in_flight.iter().filter(|(_, tick)| counts(*tick)).map(|(batch, _)| batch.work).sum()
    }

    fn unsealed_work(&self) -> usize {
        self.unsealed.iter().map(Action::work).sum()
    }

    /// Players wanted more than the share, or than the `work_max` that the door is held back to, and nobody knows how
    /// much. An even share is always granted.
    pub fn handle_full_door(&mut self, cap: u32, work_max: Option<usize>) {
        self.was_full = true;
        let share = self.share.min(work_max.unwrap_or(usize::MAX));
        self.peak = self.peak.max(share * 5 / 4).max(even_share(&self.founding, cap));
    }

    fn demand(&self, cap: u32) -> Demand {
        let overflow = self.overflow() + self.unsealed_work();
        Demand { work: (self.peak + self.headroom(cap) + overflow) as u32, cap }
    }

    fn headroom(&self, cap: u32) -> usize {
        let even = even_share(&self.founding, cap);
        // A lane that takes all it can get earns no further reserve by that.
        let ample = if self.is_cap_tight { 0 } else { ample_headroom(self.peak.min(even)) };
        ample.max(even / HEADROOM_PART)
    }

    /// Those in flight, oldest first.
    pub fn batches(&self) -> impl DoubleEndedIterator<Item = &Arc<Batch>> {
        self.in_flight.iter().map(|(batch, _)| batch)
    }

    /// The batch in flight that was sealed only for its `start`. It is small enough to repeat.
    pub fn announcement(&self, start: u64) -> Option<&Arc<Batch>> {
        self.batches().find(|batch| batch.start == start && batch.actions.is_empty())
    }

    /// Goes on from what an earlier process `left` after the final head, if nothing is in flight yet,
    /// and returns that. A fork beside those batches would lose to them, and cost a whole try.
    pub fn resume(&mut self, left: impl Iterator<Item = Arc<Batch>>) -> Vec<Arc<Batch>> {
        if !self.in_flight.is_empty() {
            return Vec::new();
        }
        self.in_flight.extend(left.take(BATCHES_MAX - 1).map(|batch| (batch, Tick(0))));
        // Behind a backlog, which peers may have refused, its number would wait for many ticks.
        // Behind a join that an older build let in, it would wait for ever.
        if self.batches().map(|batch| batch.work).sum::<usize>() > self.share
            || self.batches().any(|batch| batch.trespasses(&self.founding))
        {
            self.in_flight.clear();
        }
        self.resumed_count = self.in_flight.len();
        self.batches().cloned().collect()
    }

    pub fn seal(&mut self, mut actions: Vec<Action>, seal: Seal) -> Vec<Arc<Batch>> {
        // One such join would stop the lane.
        actions.retain(|action| self.founding.may_carry(self.lane, action));
        let Seal { start, announce, at: sealed_at, tick, closing, cap, .. } = seal;
        let told_cap = self.batches().next_back().map_or(self.final_cap, |it| it.demand.cap);
        let cap = cap.unwrap_or(told_cap);
        if self.admitted.0 != tick {
            self.full_count = if self.was_full { self.full_count + 1 } else { 0 };
            if self.full_count == FULL_TICKS {
                (self.full_count, self.held_up) = (0, 0);
            }
            let faded = self.peak * 7 / 8;
            self.peak = if std::mem::take(&mut self.was_full) {
                faded.max(even_share(&self.founding, cap).saturating_sub(self.headroom(cap)))
            } else if self.short_count > 0 {
                // Room for a backlog that is gone is taken from a lane that still has one.
                faded.min(self.admitted.1.max(self.peak / 2))
            } else {
                faded
            };
            self.admitted = (tick, 0);
        }
        self.admitted.1 += actions.iter().map(Action::work).sum::<usize>();
        self.peak = self.peak.max(self.admitted.1);
        let demand = self.demand(cap);
        self.unsealed.extend(actions);

        // An idle lane's word on the cap counts as much as a busy one's.
        let mut has_news = closing && demand.cap != told_cap
            || announce && self.batches().all(|batch| batch.start != start);
        let mut sealed = Vec::new();
        if !has_news && self.unsealed.len() < seal.actions_min {
            return sealed;
        }
        while self.in_flight.len() < BATCHES_MAX && (has_news || !self.unsealed.is_empty()) {
            has_news = false;
            let count = Batch::fitting(&self.unsealed, &self.founding);
            let (lane, actions) = (self.lane, self.unsealed.drain(..count).collect());
            let parent = self.batches().next_back().map_or(self.final_head, |batch| batch.head);
            let body = BatchBody { lane, parent, start, sealed_at, closing, demand, actions };
            // One chain from the final head, so that this process never forks its own lane.
            let height = self.final_head.height + self.in_flight.len() as u64;
            assert_eq!(parent.height, height, "a batch follows all that are in flight");
            let batch = Arc::new(Batch::seal(&self.namespace, &self.key, body));
            assert!(batch.bytes.len() <= Batch::BYTES_MAX, "peers would take it for junk");
            assert!(batch.work <= self.founding.batch_work_max(), "peers would take it for junk");
            assert!(batch.joins <= self.founding.lane_joins_max(), "no cut would have room for it");
            self.in_flight.push_back((batch.clone(), tick));
            sealed.push(batch);
        }
        sealed
    }

    /// Returns the batch at the cut's head if it is one of those in flight. `share` is of the next cut.
    pub fn handle_final(&mut self, cut: &Cut, share: usize) -> Option<Arc<Batch>> {
        let (head, demand) =
            (cut.heads[usize::from(self.lane)], cut.demands[usize::from(self.lane)]);
        let with_next = self.batches().take_while(|batch| batch.parent.height <= head.height);
        let had_room = with_next.map(|batch| batch.work).sum::<usize>() <= self.share;
        let works = || cut.demands.iter().map(|it| it.work as usize);
        let demanded = works().sum::<usize>();
        // Doors share out what is borne, also where voters would accept more.
        let cap = shares::borne(&self.founding, &cut.demands) as usize;
        self.short_count = if demanded > cap { self.short_count.saturating_add(1) } else { 0 };
        self.is_cap_tight = self.short_count >= TIGHT_CUTS
            || self.is_cap_tight && demanded + works().map(ample_headroom).sum::<usize>() > cap;
        self.final_tick = cut.closed;
        self.final_cap = demand.cap;
        self.share = share;
        let last = self.advance_to(head);
        let left_out = self.left_out();
        self.held_up = if had_room { left_out } else { self.held_up.min(left_out) };
        let (tick, held_up, admitted) = (cut.closed.0, self.held_up, self.admitted.1);
        tracing::debug!(
            tick,
            cap,
            demanded,
            share,
            admitted,
            left_out,
            held_up,
            "the lane moves on"
        );
        last
    }

    fn advance_to(&mut self, head: Head) -> Option<Arc<Batch>> {
        let has_moved = std::mem::replace(&mut self.final_head, head) != head;
        let is_passed_over = !has_moved && !self.in_flight.is_empty();
        self.passed_over_count =
            if is_passed_over { self.passed_over_count.saturating_add(1) } else { 0 };
        if !has_moved {
            return None;
        }
        if let Some(at) = self.in_flight.iter().position(|(batch, _)| batch.head == head) {
            self.resumed_count = self.resumed_count.saturating_sub(at + 1);
            return self.in_flight.drain(..=at).next_back().map(|(batch, _)| batch);
        }
        // A branch from before this start won. Go on from it, and carry the actions over.
        let lost = self.in_flight.drain(..).skip(std::mem::take(&mut self.resumed_count));
        self.unsealed.splice(..0, lost.flat_map(|(batch, _)| batch.actions.clone()));
        None
    }

    /// The actions that no final cut holds, for when the epoch has no more cuts.
    pub fn abandon(&mut self) -> Vec<Action> {
        let sealed = self.in_flight.drain(..).skip(std::mem::take(&mut self.resumed_count));
        sealed.flat_map(|(batch, _)| batch.actions.clone()).chain(self.unsealed.drain(..)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Scene;

    const ANNOUNCING: Seal = Seal {
        start: 7,
        announce: true,
        at: UnixMs(0),
        tick: Tick(1),
        closing: true,
        actions_min: 0,
        cap: None,
    };

    fn cut_at(scene: &Scene, head: Head) -> Cut {
        Cut { heads: vec![head; 4], ..Cut::first(scene.founding.committees.founders()) }
    }

    #[test]
    fn an_owner_that_lost_its_disk_goes_on_from_its_final_head_and_loses_no_action() {
        let scene = Scene::new();
        let forgotten = scene.batch(0, Head::default(), 1);
        let mut own = scene.own_lane(0);
        own.seal(scene.actions(3), ANNOUNCING);
        assert!(own.handle_final(&cut_at(&scene, forgotten.head), 512).is_none());
        let [again] = &own.seal(Vec::new(), ANNOUNCING)[..] else { panic!("one batch") };
        assert_eq!((again.parent, again.actions.len()), (forgotten.head, 3));
        assert_eq!(
            own.handle_final(&cut_at(&scene, again.head), 512).map(|batch| batch.start),
            Some(7)
        );
    }

    #[test]
    fn a_restarted_owner_announces_itself_after_the_batches_that_it_left() {
        let scene = Scene::new();
        let left = scene.batch(0, Head::default(), 1);
        let restart = || {
            let mut own = scene.own_lane(0);
            own.resume([left.clone()].into_iter());
            assert_eq!(own.seal(Vec::new(), ANNOUNCING)[0].parent, left.head);
            own
        };
        let mut own = restart();
        own.handle_final(&cut_at(&scene, left.head), 512);
        assert!(own.seal(Vec::new(), ANNOUNCING).is_empty(), "its number is still in flight");

        let (mut own, rival) = (restart(), scene.batch(0, Head::default(), 2));
        own.handle_final(&cut_at(&scene, rival.head), 512);
        let again = &own.seal(Vec::new(), ANNOUNCING)[0];
        assert_eq!((again.parent, again.actions.len()), (rival.head, 0));
    }

    #[test]
    fn a_lane_gives_up_room_that_it_no_longer_uses_sooner_while_the_cap_is_short() {
        let peaks = |others_demand| {
            let scene = Scene::new();
            let mut own = scene.own_lane(0);
            let demands = vec![Demand { work: others_demand, cap: scene.founding.tick_work }; 4];
            own.handle_final(&Cut { demands, ..cut_at(&scene, Head::default()) }, 512);
            let ticks = (1..).map(Tick).zip([256, 80, 80, 80, 0]);
            Vec::from_iter(ticks.map(|(tick, count)| {
                own.seal(scene.actions(count), Seal { tick, ..ANNOUNCING });
                own.peak
            }))
        };
        assert_eq!(peaks(512), [256, 224, 196, 171, 149]);
        assert_eq!(peaks(513), [256, 224, 112, 80, 70]);
    }

    #[test]
    fn a_restarted_owner_does_not_queue_behind_a_backlog() {
        let scene = Scene::new();
        let full = |parent| scene.batch(0, parent, scene.founding.batch_work_max());
        let left = std::iter::successors(Some(full(Head::default())), |last| Some(full(last.head)));
        let mut own = scene.own_lane(0);
        assert!(own.resume(left.take(5)).is_empty());
        assert_eq!(own.seal(Vec::new(), ANNOUNCING)[0].parent, Head::default());
    }
}
