//! A relay that lies, drops or stalls: the one that ships, with other hands between it and its gateway.
//!
//! Its certificates stay true, since it can forge none.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use hollowmere_gateway::{
    Changes, Delivered, Feed, Following, Interest, LaneLoad, Lookup, LookupAnswer, NewestFullness,
    OwnPast, Proofs, Refusals, Searched, Sender, Summary, Ticks, Upstream, View,
};
use hollowmere_protocol::{
    Action, Area, Certified, CrowdMeter, EntityId, EntityProof, Founding, Hash, Header, Receipt,
    Scene, SceneDelta, Tick,
    api::{Reason, SceneUpdate, SurroundingsUpdate},
    merkle::{Path, Proof},
};
use hollowmere_relay::{Relay, RelayFeed};
use parking_lot::Mutex;

use crate::{schedule::RelayConditions, workload::RelayHarm};

/// While no cheat is in force it passes everything on.
pub struct CheatingRelay {
    relay: Arc<Relay>,
    feed: RelayFeed,
    conditions: Mutex<RelayConditions>,
    /// What it held when it began to stall.
    stalled: Mutex<Option<Arc<dyn Ticks>>>,
    rejections: AtomicUsize,
}

struct CheatingFeed(Arc<CheatingRelay>);

/// True ticks, but for the newest.
struct FalseTicks {
    truth: Arc<dyn Ticks>,
    newest: Tick,
    lie: Lie,
}

#[derive(Clone, Copy, PartialEq)]
enum Lie {
    HidesReceipts,
    ChangesRecords,
    HidesDeltas,
}

impl CheatingRelay {
    pub fn new(relay: Arc<Relay>) -> Arc<Self> {
        let (conditions, stalled, rejections) = Default::default();
        Arc::new(Self { feed: relay.feed(), relay, conditions, stalled, rejections })
    }

    pub fn feed(self: &Arc<Self>) -> Box<dyn Feed> {
        Box::new(CheatingFeed(self.clone()))
    }

    pub fn impose(&self, conditions: RelayConditions) {
        let stalled = &mut *self.stalled.lock();
        let held = stalled.take().unwrap_or_else(|| self.feed.ticks());
        *stalled = conditions.contains(&RelayHarm::Stall).then_some(held);
        *self.conditions.lock() = conditions;
    }

    fn does(&self, cheat: RelayHarm) -> bool {
        self.conditions.lock().contains(&cheat)
    }
}

impl Upstream for CheatingRelay {
    fn offer(&self, action: Action, sender: &Sender, refusals: &Refusals) -> Result<(), Reason> {
        if self.does(RelayHarm::Drop) {
            return Ok(());
        }
        if !self.does(RelayHarm::Lie) {
            return Upstream::offer(&*self.relay, action, sender, refusals);
        }
        let turn = self.rejections.fetch_add(1, Relaxed);
        // It lets half of them through all the same, so a client that believed it would be wrong.
        if turn.is_multiple_of(2) {
            let _ = Upstream::offer(&*self.relay, action, sender, refusals);
        }
        Err([Reason::Expired, Reason::NumberUsed, Reason::Forged][turn % 3])
    }

    fn read_past<'a>(
        &'a self,
        tick: Tick,
        citizen: Option<EntityId>,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<OwnPast>> {
        // Another citizen's proof of no receipt is the nearest that it has to one for this citizen.
        let asked = citizen.map(|citizen| citizen ^ u32::from(self.does(RelayHarm::Lie)));
        Upstream::read_past(&*self.relay, tick, asked, sender)
    }

    fn search_past<'a>(
        &'a self,
        tick: Tick,
        citizen: EntityId,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Searched> {
        let asked = citizen ^ u32::from(self.does(RelayHarm::Lie));
        Upstream::search_past(&*self.relay, tick, asked, sender)
    }

    fn look_up<'a>(
        &'a self,
        lookup: Lookup,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Result<LookupAnswer, Reason>> {
        Upstream::look_up(&*self.relay, lookup, sender)
    }

    fn gateways(&self) -> Vec<String> {
        self.relay.gateways()
    }

    fn summary(&self) -> Summary {
        self.relay.summary()
    }
}

impl Feed for CheatingFeed {
    fn ticks(&self) -> Arc<dyn Ticks> {
        let truth = self.0.stalled.lock().clone().unwrap_or_else(|| self.0.feed.ticks());
        let Some(newest) = truth.newest_tick().filter(|_| self.0.does(RelayHarm::Lie)) else {
            return truth;
        };
        let lies = [Lie::HidesReceipts, Lie::ChangesRecords, Lie::HidesDeltas];
        Arc::new(FalseTicks { truth, newest, lie: lies[newest.0 as usize % lies.len()] })
    }

    fn founding(&self) -> &Arc<Founding> {
        self.0.feed.founding()
    }

    fn upcoming(&self) -> Option<Arc<dyn Changes>> {
        self.0.feed.upcoming()
    }

    fn news(&self) -> BoxStream<'static, ()> {
        self.0.feed.news()
    }

    fn has_lease(&self) -> bool {
        self.0.feed.has_lease()
    }

    fn confirm(&self) -> BoxFuture<'static, bool> {
        self.0.feed.confirm()
    }

    fn silence(&self) -> Duration {
        self.0.feed.silence()
    }

    fn lag(&self) -> Duration {
        self.0.feed.lag()
    }

    fn lane_load(&self) -> LaneLoad {
        self.0.feed.lane_load()
    }

    fn fullness(&self) -> NewestFullness {
        self.0.feed.fullness()
    }

    fn delivered(&self, delivered: Delivered) {
        self.0.feed.delivered(delivered);
    }

    fn follow(&self, ids: &[EntityId], interest: Interest) -> Following {
        self.0.feed.follow(ids, interest)
    }

    fn fetch<'a>(
        &'a self,
        tick: Tick,
        ids: &'a [EntityId],
        sender: &'a Sender,
    ) -> BoxFuture<'a, ()> {
        self.0.feed.fetch(tick, ids, sender)
    }

    fn page_hashes<'a>(
        &'a self,
        tick: Tick,
        id: EntityId,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<Vec<Hash>>> {
        self.0.feed.page_hashes(tick, id, sender)
    }

    fn page<'a>(
        &'a self,
        tick: Tick,
        page: (EntityId, u32, Hash),
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<Bytes>> {
        self.0.feed.page(tick, page, sender)
    }
}

impl FalseTicks {
    fn proofs(&self) -> &dyn Proofs {
        self.truth.get(self.newest).expect("the newest tick is held")
    }

    fn true_changes(&self) -> &dyn Changes {
        self.proofs().changes().expect("only a tick that has changes gives false ones")
    }

    fn doctor(&self, record: Bytes) -> Bytes {
        let mut record = Vec::from(record);
        if let Some(last) = record.last_mut().filter(|_| self.lie == Lie::ChangesRecords) {
            *last ^= 1;
        }
        record.into()
    }
}

impl Ticks for FalseTicks {
    fn get(&self, tick: Tick) -> Option<&dyn Proofs> {
        if tick == self.newest { Some(self) } else { self.truth.get(tick) }
    }

    fn newest_tick(&self) -> Option<Tick> {
        Some(self.newest)
    }

    fn current_tick(&self) -> Option<Tick> {
        self.truth.current_tick()
    }
}

impl Proofs for FalseTicks {
    fn changes(&self) -> Option<&dyn Changes> {
        self.proofs().changes().and(Some(self))
    }

    fn row(&self, id: EntityId) -> (Hash, Bytes) {
        let (pages, record) = self.proofs().row(id);
        (pages, self.doctor(record))
    }

    fn prove_entity(&self, id: EntityId) -> EntityProof {
        let truth = self.proofs().prove_entity(id);
        EntityProof { record: self.doctor(truth.record), ..truth }
    }

    fn surroundings(&self, view: View, meter: &mut CrowdMeter) -> SurroundingsUpdate {
        let mut around = self.proofs().surroundings(view, meter);
        for scene in around.scenes.iter_mut().filter(|_| self.lie == Lie::HidesDeltas) {
            if let SceneUpdate::Delta(entries) | SceneUpdate::Whole(entries) = scene {
                *entries = SceneDelta::default();
            }
        }
        around
    }

    fn certified(&self) -> &Certified {
        self.proofs().certified()
    }

    fn knows(&self, id: EntityId) -> bool {
        self.proofs().knows(id)
    }

    fn area_of(&self, id: EntityId) -> Option<Area> {
        self.proofs().area_of(id)
    }

    fn entity_path(&self, id: EntityId, from: u8) -> Path {
        self.proofs().entity_path(id, from)
    }

    fn scene(&self, area: Area) -> &Scene {
        self.proofs().scene(area)
    }

    fn prove_scenes(&self, areas: &[Area]) -> Proof {
        self.proofs().prove_scenes(areas)
    }

    fn scene_family(&self, level: u8, parent: u32) -> [Hash; 4] {
        self.proofs().scene_family(level, parent)
    }

    fn new_scenes_length(&self, view: View, meter: &CrowdMeter) -> usize {
        self.proofs().new_scenes_length(view, meter)
    }
}

impl Changes for FalseTicks {
    fn delta(&self, place: usize) -> &[u8] {
        if self.lie == Lie::HidesDeltas { &[] } else { self.true_changes().delta(place) }
    }

    fn receipts(&self, citizen: EntityId) -> (&[Receipt], Proof) {
        let (receipts, proof) = self.true_changes().receipts(citizen);
        (if self.lie == Lie::HidesReceipts { &[] } else { receipts }, proof)
    }

    fn header(&self) -> &Header {
        self.true_changes().header()
    }

    fn entities(&self) -> &[EntityId] {
        self.true_changes().entities()
    }

    fn leaves(&self) -> &[u32] {
        self.true_changes().leaves()
    }
}
