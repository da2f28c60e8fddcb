//! The feed of a node that has the whole state.

use super::{Changes, Feed, Proofs, Ticks, View};
use crate::{Delivered, LaneLoad, NewestFullness, Recent, SavedTick, Sender, Source, Upcoming};
use bytes::Bytes;
use futures::{
    StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use hollowmere_host::watch;
use hollowmere_protocol::{
    Area, Certified, CrowdMeter, EntityId, EntityProof, Founding, Hash, Header, Receipt, Scene,
    Tick,
    api::SurroundingsUpdate,
    merkle::{Path, Proof},
};
use hollowmere_state::Executed;
use std::sync::Arc;
use tokio::task::spawn_blocking;

pub struct StateFeed {
    source: Arc<dyn Source>,
    recent: watch::Receiver<Arc<Recent>>,
    upcoming: watch::Receiver<Option<Arc<Upcoming>>>,
}

impl StateFeed {
    pub fn new(source: Arc<dyn Source>) -> Self {
        Self { recent: source.watch(), upcoming: source.watch_upcoming(), source }
    }
}

impl Feed for StateFeed {
    fn founding(&self) -> &Arc<Founding> {
        self.source.founding()
    }

    fn ticks(&self) -> Arc<dyn Ticks> {
        self.recent.borrow().clone()
    }

    fn upcoming(&self) -> Option<Arc<dyn Changes>> {
        Some(self.upcoming.borrow().as_ref()?.executed.clone())
    }

    /// A source that has ended changes no more, but its players still get heartbeats.
    fn news(&self) -> BoxStream<'static, ()> {
        news_of(self.source.watch(), self.source.watch_upcoming())
    }

    fn has_lease(&self) -> bool {
        self.source.has_lease()
    }

    fn confirm(&self) -> BoxFuture<'static, bool> {
        self.source.confirm()
    }

    fn lane_load(&self) -> LaneLoad {
        self.source.lane_load()
    }

    fn fullness(&self) -> NewestFullness {
        self.source.fullness()
    }

    fn delivered(&self, delivered: Delivered) {
        self.source.delivered(delivered);
    }

    fn page_hashes(
        &self,
        tick: Tick,
        id: EntityId,
        _: &Sender,
    ) -> BoxFuture<'_, Option<Vec<Hash>>> {
        let saved = self.recent.borrow().get(tick).cloned();
        Box::pin(async move { Some(saved?.world.page_hashes(id)) })
    }

    fn page(
        &self,
        tick: Tick,
        (id, number, _): (EntityId, u32, Hash),
        _: &Sender,
    ) -> BoxFuture<'_, Option<Bytes>> {
        let saved = self.recent.borrow().get(tick).cloned();
        let read = move || saved?.world.page(id, number).ok()?;
        Box::pin(async { spawn_blocking(read).await.ok()?.map(Bytes::from) })
    }
}

/// For [`Feed::news`].
pub fn news_of(
    ticks: watch::Receiver<impl Send + Sync + 'static>,
    upcoming: watch::Receiver<impl Send + Sync + 'static>,
) -> BoxStream<'static, ()> {
    stream::select(changes(ticks), changes(upcoming)).chain(stream::pending()).boxed()
}

fn changes<T: Send + Sync + 'static>(watch: watch::Receiver<T>) -> BoxStream<'static, ()> {
    stream::unfold(watch, |mut watch| async { watch.changed().await.ok().map(|()| ((), watch)) })
        .boxed()
}

impl Ticks for Recent {
    fn get(&self, tick: Tick) -> Option<&dyn Proofs> {
        Some(&**self.get(tick)?)
    }

    fn newest_tick(&self) -> Option<Tick> {
        self.newest().map(|newest| newest.certified.tick())
    }

    fn current_tick(&self) -> Option<Tick> {
        self.newest_tick().filter(|_| self.current)
    }
}

impl Proofs for SavedTick {
    fn certified(&self) -> &Certified {
        &self.certified
    }

    fn changes(&self) -> Option<&dyn Changes> {
        Some(self.executed.as_deref()?)
    }

    fn row(&self, id: EntityId) -> (Hash, Bytes) {
        self.world.read_entity(id, |record, pages| (pages, Bytes::copy_from_slice(record)))
    }

    fn area_of(&self, id: EntityId) -> Option<Area> {
        self.world.area_of(id)
    }

    fn prove_entity(&self, id: EntityId) -> EntityProof {
        self.world.prove_entity(id)
    }

    fn entity_path(&self, id: EntityId, from: u8) -> Path {
        self.world.entity_path(id, from)
    }

    fn scene(&self, area: Area) -> &Scene {
        self.world.scene(area)
    }

    fn prove_scenes(&self, areas: &[Area]) -> Proof {
        self.world.prove_scenes(areas)
    }

    fn scene_family(&self, level: u8, parent: u32) -> [Hash; 4] {
        self.world.scene_family(level, parent)
    }

    fn surroundings(&self, view: View, meter: &mut CrowdMeter) -> SurroundingsUpdate {
        let held = view.held.zip(self.executed.as_deref().map(|executed| &executed.deltas));
        self.world.surroundings((view.centre, view.areas_per_side), view.viewer, held, meter)
    }

    fn new_scenes_length(&self, view: View, meter: &CrowdMeter) -> usize {
        let held = view.held.filter(|_| self.executed.is_some());
        self.world.new_scenes_length((view.centre, view.areas_per_side), view.viewer, held, meter)
    }
}

impl Changes for Executed {
    fn header(&self) -> &Header {
        &self.header
    }

    fn entities(&self) -> &[EntityId] {
        &self.changed
    }

    fn leaves(&self) -> &[u32] {
        self.deltas.leaves()
    }

    fn delta(&self, place: usize) -> &[u8] {
        &self.deltas.at(place).0
    }

    fn receipts(&self, citizen: EntityId) -> (&[Receipt], Proof) {
        self.receipts.prove_borrowed(citizen)
    }
}
