//! The ticks in a relay's memory, as its gateway reads them. All are immutable values.
//!
//! An [`Outcome`] has no certificate, and a gateway can make no update from it. Only a [`Shown`] tick gives [`Proofs`].

use crate::{extract::Extract, news::News, wire::Next};
use bytes::Bytes;
use hollowmere_gateway::{Changes, Proofs, Recent, Ticks, View};
use hollowmere_protocol::{
    Area, Certified, CrowdMeter, EntityId, EntityProof, Hash, Header, Receipt, Scene, Tick,
    api::{SurroundingsUpdate, YOUNG_TICKS},
    area_of,
    merkle::{Path, Proof},
};
use hollowmere_state::{Scenery, Threads};
use std::{collections::VecDeque, sync::Arc};

/// Of the extracts that were fetched for one tick. That is enough for 12,000 players who come at once.
const FETCHED_BYTES_MAX: usize = 32 << 20;
const FETCHED_MAX: usize = 256;
/// For each new tick.
const RETIRED_MAX: usize = 2;

#[derive(Clone, Default)]
pub struct Held {
    /// Consecutive, and oldest first.
    pub ticks: VecDeque<Arc<Shown>>,
    /// Whether streams go on, which they do for a while in a relay that has fallen behind.
    pub is_serving: bool,
}

#[derive(Clone)]
pub struct Shown {
    certified: Certified,
    pub outcome: Outcome,
}

/// What a relay has of one tick. It fits the roots of its header.
#[derive(Clone)]
pub struct Outcome {
    header: Header,
    scenery: Scenery,
    /// `None` for the tick with which the relay began.
    news: Option<Arc<News>>,
    /// Of the entities that were followed when the tick was asked for.
    pub followed: Option<Arc<Extract>>,
    /// Of others, oldest first.
    fetched: VecDeque<(Arc<Extract>, usize)>,
}

impl Held {
    pub fn newest(&self) -> Option<&Arc<Shown>> {
        self.ticks.back()
    }

    pub fn shown(&self, tick: Tick) -> Option<&Arc<Shown>> {
        self.ticks.get(tick.index_from(self.ticks.front()?.certified.tick())?)
    }

    /// Adds the next tick, and returns those that no longer fit. A relay keeps what its witness keeps, from `oldest` on.
    /// But late ticks come in a rush, and a stream that misses one in memory needs history and then whole scenes.
    pub fn push(&mut self, shown: Shown, oldest: Tick, is_late: bool) -> Vec<Arc<Shown>> {
        let count = shown.certified.tick().since(oldest).max(YOUNG_TICKS) as usize + 1;
        self.ticks.push_back(shown.into());
        let spared = self.ticks.len().saturating_sub(if is_late { 0 } else { RETIRED_MAX });
        let kept = count.max(spared).min(Recent::TICKS_MAX);
        self.ticks.drain(..self.ticks.len().saturating_sub(kept)).collect()
    }

    /// Does nothing if the tick has left. No tick that was loaded comes back as executed, so the extract has what it needs.
    pub fn add(&mut self, tick: Tick, extract: Extract) {
        let Some(shown) = self.ticks.iter_mut().find(|it| it.certified.tick() == tick) else {
            return;
        };
        let (fetched, bytes) = (&mut Arc::make_mut(shown).outcome.fetched, extract.memory_bytes());
        while fetched.len() >= FETCHED_MAX
            || fetched.iter().map(|it| it.1).sum::<usize>() > FETCHED_BYTES_MAX
        {
            fetched.pop_front();
        }
        fetched.push_back((extract.into(), bytes));
    }
}

impl Shown {
    /// `None` if the certificate is not about the outcome.
    pub fn new(outcome: Outcome, certified: &Certified) -> Option<Self> {
        (outcome.header == certified.header).then(|| Self { certified: certified.clone(), outcome })
    }

    /// The tick with which a relay begins. `None` if these are not its scenes.
    pub fn loaded(scenery: Scenery, certified: Certified) -> Option<Self> {
        let (header, fetched) = (certified.header, VecDeque::new());
        let outcome = Outcome { header, scenery, news: None, followed: None, fetched };
        (outcome.scenery.root() == header.scenes).then_some(Self { certified, outcome })
    }

    pub fn has_receipts(&self) -> bool {
        self.outcome.news.is_some()
    }

    /// The tick after this one, with the entities that were asked for. `None` if any part does not fit its header.
    pub fn next(&self, next: Next, ids: Vec<EntityId>, threads: &Threads) -> Option<Outcome> {
        let (Next { header, news, extract }, last) = (next, &self.outcome);
        if header.tick != last.header.tick.next() || header.previous != last.header.state_hash() {
            return None;
        }
        let scenes = || {
            let news = News::read(&news)?;
            let scenery = last.scenery.with_deltas(header.tick, &news.deltas, threads).ok()?;
            (scenery.root() == header.scenes).then(|| (scenery, Some(news.into())))
        };
        let entities = || match extract {
            Some(bytes) => Extract::read(&bytes, (ids, true), last.followed.as_deref(), &header)
                .map(|it| Some(it.into())),
            None => Some(None),
        };
        let (scenes, followed) = threads.join(scenes, entities);
        let (scenery, news) = scenes?;
        Some(Outcome { header, scenery, news, followed: followed?, fetched: VecDeque::new() })
    }
}

impl Outcome {
    pub fn followed_ids(&self) -> &[EntityId] {
        self.followed.as_ref().map_or(&[], |extract| extract.ids())
    }

    fn find(&self, id: EntityId) -> Option<&Extract> {
        let fetched = self.fetched.iter().rev().map(|(extract, _)| extract);
        self.followed.iter().chain(fetched).map(Arc::as_ref).find(|extract| extract.has(id))
    }

    fn extract_with(&self, id: EntityId) -> &Extract {
        self.find(id).expect("only known entities are asked about")
    }

    fn news(&self) -> &News {
        self.news.as_ref().expect("a tick that was loaded has no changes")
    }
}

impl Ticks for Held {
    fn get(&self, tick: Tick) -> Option<&dyn Proofs> {
        Some(&**self.shown(tick)?)
    }

    fn newest_tick(&self) -> Option<Tick> {
        self.newest().map(|newest| newest.certified.tick())
    }

    fn current_tick(&self) -> Option<Tick> {
        self.newest_tick().filter(|_| self.is_serving)
    }
}

impl Proofs for Shown {
    fn certified(&self) -> &Certified {
        &self.certified
    }

    fn knows(&self, id: EntityId) -> bool {
        self.outcome.find(id).is_some()
    }

    fn changes(&self) -> Option<&dyn Changes> {
        self.has_receipts().then_some(&self.outcome)
    }

    fn row(&self, id: EntityId) -> (Hash, Bytes) {
        self.outcome.extract_with(id).row(id)
    }

    fn area_of(&self, id: EntityId) -> Option<Area> {
        area_of(&self.row(id).1)
    }

    fn prove_entity(&self, id: EntityId) -> EntityProof {
        let extract = self.outcome.extract_with(id);
        let (pages, record) = extract.row(id);
        EntityProof { record, pages, proof: Proof::of_path(id, &extract.path(id, 0)) }
    }

    fn entity_path(&self, id: EntityId, from: u8) -> Path {
        self.outcome.extract_with(id).path(id, from)
    }

    fn scene(&self, area: Area) -> &Scene {
        self.outcome.scenery.scene(area)
    }

    fn prove_scenes(&self, areas: &[Area]) -> Proof {
        self.outcome.scenery.prove_scenes(areas)
    }

    fn scene_family(&self, level: u8, parent: u32) -> [Hash; 4] {
        self.outcome.scenery.scene_family(level, parent)
    }

    fn surroundings(&self, view: View, meter: &mut CrowdMeter) -> SurroundingsUpdate {
        let Outcome { scenery, news, .. } = &self.outcome;
        let held = view.held.zip(news.as_deref().map(|news| &news.deltas));
        scenery.surroundings((view.centre, view.areas_per_side), view.viewer, held, meter)
    }

    fn new_scenes_length(&self, view: View, meter: &CrowdMeter) -> usize {
        let (around, held) = ((view.centre, view.areas_per_side), view.held);
        let held = held.filter(|_| self.has_receipts());
        self.outcome.scenery.new_scenes_length(around, view.viewer, held, meter)
    }
}

impl Changes for Outcome {
    fn header(&self) -> &Header {
        &self.header
    }

    fn entities(&self) -> &[EntityId] {
        &self.news().changed
    }

    fn leaves(&self) -> &[u32] {
        self.news().deltas.leaves()
    }

    fn delta(&self, place: usize) -> &[u8] {
        &self.news().deltas.at(place).0
    }

    fn receipts(&self, citizen: EntityId) -> (&[Receipt], Proof) {
        self.extract_with(citizen).receipts(citizen)
    }
}
