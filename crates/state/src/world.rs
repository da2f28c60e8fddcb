//! The whole state after some tick, as an immutable value.

use crate::{
    Damaged, PageName, Threads,
    entities::Entities,
    entity::{BLOCK_IDS, BLOCK_LEVEL, Entity},
    pages::{Pages, Warm, Warmed},
    scenes::{self, Faded, SceneDeltas, Scenes},
    sights::Sights,
};
use hollowmere_protocol::{
    Area, Certified, ENTITY_DEPTH, EntityId, EntityProof, Hash, Roots, Tick,
    merkle::{Path, Proof},
};

/// Cloning costs four counts. Dropping the last clone frees what no other world shares, which after
/// a busy tick takes milliseconds: do that away from the tick's path, but not on a thread of low
/// priority, since reading and dropping a world take locks that the next tick needs.
///
/// The default holds nothing at all.
#[derive(Clone, Default)]
pub struct World {
    pub(crate) entities: Entities,
    pub(crate) scenes: Scenes,
}

/// A world whose roots are the certified ones.
#[derive(Clone, Debug)]
pub struct Snapshot {
    world: World,
    certified: Certified,
}

impl Snapshot {
    /// Gives the world back if the certificate is not about it.
    pub fn new(world: World, certified: Certified) -> Result<Self, World> {
        let roots = Roots { entities: certified.header.entities, scenes: certified.header.scenes };
        if world.roots() == roots { Ok(Self { world, certified }) } else { Err(world) }
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    pub fn certified(&self) -> &Certified {
        &self.certified
    }

    pub fn tick(&self) -> Tick {
        self.certified.tick()
    }

    pub fn into_parts(self) -> (World, Certified) {
        (self.world, self.certified)
    }
}

impl World {
    pub fn tick(&self) -> Tick {
        self.scenes.tick
    }

    pub fn roots(&self) -> Roots {
        Roots { entities: self.entities.root(), scenes: self.scenes.tree.root() }
    }

    /// A copy. `None` if the id is vacant.
    pub fn record(&self, id: EntityId) -> Option<Vec<u8>> {
        self.entities.read(id, |entity| (!entity.is_vacant()).then(|| entity.record.to_vec()))
    }

    /// `id` must be below 4^[`ENTITY_DEPTH`] for the proof to hold.
    pub fn prove_entity(&self, id: EntityId) -> EntityProof {
        self.entities.prove(id)
    }

    /// Lends an entity's record, and the hash of its pages. `read` must not block.
    pub fn read_entity<T>(&self, id: EntityId, read: impl FnOnce(&[u8], Hash) -> T) -> T {
        self.entities.read(id, |entity| read(entity.record, entity.pages.hash()))
    }

    /// The nodes around the way from an entity's leaf to the root, from the level `from` up.
    pub fn entity_path(&self, id: EntityId, from: u8) -> Path {
        self.entities.path(id, from)
    }

    /// The four nodes of the scenes' tree at `level` under the node `parent`.
    pub fn scene_family(&self, level: u8, parent: u32) -> [Hash; 4] {
        self.scenes.tree.family(level, parent)
    }

    /// With these, [`EntityProof::pages`] proves any one page.
    pub fn page_hashes(&self, id: EntityId) -> Vec<Hash> {
        self.entities.pages(id).hashes()
    }

    /// May block on the disk.
    pub fn page(&self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        self.entities.pages(id).read(id, number)
    }

    /// Brings these pages into memory, many at a time. They need not exist.
    pub(crate) fn read_ahead<'a>(&self, warm: &'a Warm, wanted: &[(EntityId, u32)]) -> Warmed<'a> {
        let (ids, numbers): (Vec<_>, Vec<_>) = wanted.iter().copied().unzip();
        warm.prefetch(&Vec::from_iter(self.entities.pages_of(&ids).iter().zip(numbers)))
    }

    /// The entity's pages, if the named one is among them.
    pub(crate) fn pages_with(&self, name: &PageName) -> Option<Pages> {
        let pages = self.entities.pages(name.entity);
        (pages.hash_of(name.number) == Some(name.hash)).then_some(pages)
    }

    /// Reads the pages of whole entities from `from` on, until it has read about `page_count`.
    /// Returns those that are damaged, and where to go on: at 0 after the last entity.
    pub fn scrub(&self, from: EntityId, page_count: usize) -> (Vec<PageName>, EntityId) {
        let (mut lists, mut read_count, mut next) = (Vec::new(), 0, 0);
        let blocks = self.entities.occupied(BLOCK_LEVEL).into_iter();
        let ids = blocks.flat_map(|block| from.max(block * BLOCK_IDS)..(block + 1) * BLOCK_IDS);
        // Looking at an entity costs about a sixteenth of reading a page.
        for (looked_count, id) in ids.enumerate() {
            if read_count + looked_count / 16 >= page_count {
                next = id;
                break;
            }
            read_count += lists.push_mut((id, self.entities.pages(id))).1.len();
        }
        let lists = Vec::from_iter(lists.iter().map(|(id, pages)| (*id, pages)));
        (Pages::damaged(&lists), next)
    }

    pub fn scene_hash(&self, area: Area) -> Hash {
        self.scenes.tree.hash(0, area.leaf())
    }

    /// `areas` must rise strictly by leaf, as [`Area::surroundings`] gives them.
    pub fn prove_scenes(&self, areas: &[Area]) -> Proof {
        self.scenes.tree.prove(&areas.iter().map(|area| area.leaf()).collect::<Vec<_>>())
    }

    /// Where an entity is, whether it is visible or not.
    pub fn area_of(&self, id: EntityId) -> Option<Area> {
        self.entities.read(id, |entity| hollowmere_protocol::area_of(entity.record))
    }

    /// The same world with one record replaced, and its scenes following.
    pub fn with_record(&self, id: EntityId, record: Vec<u8>) -> Self {
        let entity = Entity { record: record.into(), pages: self.entities.pages(id) };
        let entities = self.entities.with(vec![(id, entity)], &Threads::ONE);
        self.with_entities(entities, self.scenes.tick, &Threads::ONE).0
    }

    /// For tests: the same entities, with another world's scenes.
    pub fn with_scenes_of(&self, other: &Self) -> Self {
        Self { entities: self.entities.clone(), scenes: other.scenes.clone() }
    }

    /// For tests: one record is replaced as by bad memory, so no hash and no scene follows.
    pub fn with_rotten_record(&self, id: EntityId, record: Vec<u8>) -> Self {
        Self { entities: self.entities.with_rotten_record(id, &record), ..self.clone() }
    }

    /// For tests: a bit flips in the hash of one node of the entities' tree.
    pub fn with_rotten_hash(&self, level: u8, index: u32) -> Self {
        Self { entities: self.entities.with_rotten_hash(level, index), ..self.clone() }
    }

    /// The same records, with all hashes above them and the scenes made anew, in case those no longer
    /// fit them.
    pub fn derived_again(&self, threads: &Threads) -> Self {
        let mut entities = Entities::default();
        // The caller copies, since `threads` may be too slow to hold a lock that a tick needs.
        for blocks in self.entities.occupied(BLOCK_LEVEL).chunk_by(|a, b| a / 128 == b / 128) {
            let mut copies = Vec::new();
            for &block in blocks {
                self.entities.each(BLOCK_LEVEL, block, |id, it| copies.push((id, it.to_owned())));
            }
            let rehashed =
                |(id, it): (_, Entity)| (id, Entity { pages: it.pages.rehashed(), ..it });
            entities = entities.with(threads.map(copies, rehashed), threads);
        }
        Self::default().with_entities(entities, self.scenes.tick, threads).0
    }

    /// How its scenes differ from those of an earlier world.
    pub fn deltas_since(&self, earlier: &Self) -> SceneDeltas {
        earlier.with_entities(self.entities.clone(), self.scenes.tick, &Threads::ONE).1
    }

    /// The world that has these entities in `tick`. It costs as much as they differ from this one's,
    /// unless `tick` is an earlier one: what has faded since cannot be found without looking at all.
    pub(crate) fn with_entities(
        &self,
        entities: Entities,
        tick: Tick,
        threads: &Threads,
    ) -> (Self, SceneDeltas) {
        if tick < self.scenes.tick {
            return Self::default().with_entities(entities, tick, threads);
        }
        const TASK_LEVEL: u8 = 8;
        let tasks = (0..1 << (2 * (ENTITY_DEPTH - TASK_LEVEL))).collect();
        let sights = threads.map(tasks, |index| {
            let mut sights = Sights::between((self.scenes.tick, tick), 0);
            entities.changes_since(&self.entities, (TASK_LEVEL, index), |id, old, new| {
                sights.compare(id, old.record, new.record);
            });
            // A copy has no spare room, which for a whole world would be a tenth of its memory.
            sights.clone()
        });
        let changed = Vec::from_iter(sights.iter().flat_map(|sights| &sights.ids).copied());
        let faded = Faded::until(tick, self, threads);
        let (scenes, deltas) = scenes::follow((&self.scenes, faded), (&changed, sights), threads);
        (Self { entities, scenes }, deltas)
    }
}

impl crate::Parent for World {
    fn seen_in(&self, area: Area, count_max: usize) -> Vec<EntityId> {
        let (ids, mut last) = (self.scene(area).sights().map(|(key, _)| key.entity()), None);
        let ids = ids.filter(|&id| last.replace(id) != Some(id));
        let mut ids = Vec::from_iter(ids.take(count_max));
        ids.sort_unstable();
        ids
    }

    fn occupied_from(&self, id: EntityId) -> Option<EntityId> {
        self.entities.occupied_from(id)
    }

    fn record(&self, id: EntityId) -> Option<Vec<u8>> {
        self.record(id)
    }
}

impl std::fmt::Debug for World {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("World").field(&self.roots()).finish()
    }
}
