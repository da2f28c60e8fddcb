//! The whole state after some tick, as an immutable value.

use crate::{
    Damaged, PageName, Threads,
    cache::{touch, touch_bytes},
    entity::{BLOCK_IDS, BLOCK_LEVEL, Entities, Entity},
    pages::Pages,
    scenes::{self, SceneDeltas, Scenes, Sights},
    tree::Tree,
};
use bytes::Bytes;
use hollowmere_protocol::{
    Area, Certified, ENTITY_DEPTH, EntityId, EntityProof, Hash, Roots, Tick, entity_leaf,
    merkle::Proof,
};

/// Cloning costs four counts. Dropping the last clone frees what no other world shares, which after
/// a busy tick takes milliseconds: do that away from the tick's path.
#[derive(Clone)]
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

impl Default for World {
    /// Nothing at all.
    fn default() -> Self {
        Self { entities: Tree::empty(ENTITY_DEPTH), scenes: Scenes::default() }
    }
}

impl World {
    pub fn roots(&self) -> Roots {
        Roots { entities: self.entities.root(), scenes: self.scenes.tree.root() }
    }

    /// `None` if the id is vacant.
    pub fn record(&self, id: EntityId) -> Option<&[u8]> {
        self.entities.get(id).map(|entity| &*entity.record)
    }

    /// `id` must be below 4^[`ENTITY_DEPTH`] for the proof to hold.
    pub fn prove_entity(&self, id: EntityId) -> EntityProof {
        let entity = Entity::or_vacant(self.entities.get(id));
        let record = Bytes::copy_from_slice(&entity.record);
        EntityProof { record, pages: entity.pages.hash(), proof: self.entities.prove(&[id]) }
    }

    /// With these, [`EntityProof::pages`] proves any one page.
    pub fn page_hashes(&self, id: EntityId) -> Vec<Hash> {
        Entity::or_vacant(self.entities.get(id)).pages.hashes()
    }

    /// May block on the disk.
    pub fn page(&self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        self.pages(id).read(id, number)
    }

    pub(crate) fn pages(&self, id: EntityId) -> &Pages {
        &Entity::or_vacant(self.entities.get(id)).pages
    }

    /// These entities, with their records brought into the processor's cache.
    pub(crate) fn look_up(&self, ids: &[EntityId]) -> Vec<&Entity> {
        let entities: Vec<_> =
            self.entities.get_many(ids).into_iter().map(Entity::or_vacant).collect();
        touch(entities.iter().map(|entity| entity.record.len()));
        touch_bytes(entities.iter().map(|entity| &*entity.record));
        entities
    }

    /// The entity's pages, if the named one is among them.
    pub(crate) fn pages_with(&self, name: &PageName) -> Option<Pages> {
        let pages = self.pages(name.entity);
        (pages.hash_of(name.number) == Some(name.hash)).then(|| pages.clone())
    }

    /// Reads the pages of whole entities from `from` on, until it has read about `page_count`.
    /// Returns those that are damaged, and where to go on: at 0 after the last entity.
    pub fn scrub(&self, from: EntityId, page_count: usize) -> (Vec<PageName>, EntityId) {
        let (mut read, mut read_count) = (Vec::new(), 0);
        let blocks = self.entities.occupied(BLOCK_LEVEL).into_iter();
        let ids = blocks.flat_map(|block| from.max(block * BLOCK_IDS)..(block + 1) * BLOCK_IDS);
        // Looking at an entity costs about a sixteenth of reading a page.
        for (looked_count, entity) in ids.enumerate() {
            if read_count + looked_count / 16 >= page_count {
                return (Pages::damaged(&read), entity);
            }
            read_count += self.pages(entity).len();
            read.push((entity, self.pages(entity)));
        }
        (Pages::damaged(&read), 0)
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
        hollowmere_protocol::area_of(self.record(id)?)
    }

    /// The same world with one record replaced, and its scenes following.
    pub fn with_record(&self, id: EntityId, record: Vec<u8>) -> Self {
        let pages = Entity::or_vacant(self.entities.get(id)).pages.clone();
        let leaf = Entity { record: record.into(), pages }.into_leaf(id);
        let entities = self.entities.with(vec![leaf], &Threads::ONE);
        self.with_entities(entities, self.scenes.tick, &Threads::ONE).0
    }

    /// For tests: one record is replaced as by bad memory, so no hash and no scene follows.
    pub fn with_rotten_record(&self, id: EntityId, record: Vec<u8>) -> Self {
        let pages = Entity::or_vacant(self.entities.get(id)).pages.clone();
        let leaf = Entity { record: record.into(), pages }.with_hash(id, self.entities.hash(0, id));
        Self { entities: self.entities.with(vec![leaf], &Threads::ONE), ..self.clone() }
    }

    /// For tests: a bit flips in the hash of one node of the entities' tree.
    pub fn with_rotten_hash(&self, level: u8, index: u32) -> Self {
        Self { entities: self.entities.with_rotten_hash(level, index), ..self.clone() }
    }

    /// The same records, with all hashes above them and the scenes made anew, in case those no longer
    /// fit them.
    pub fn derived_again(&self, threads: &Threads) -> Self {
        let blocks = threads.map(self.entities.occupied(BLOCK_LEVEL), |block| {
            let mut leaves = Vec::new();
            self.entities.each(BLOCK_LEVEL, block, |id, hash, Entity { record, pages }| {
                let (old, pages) = (pages, pages.rehashed());
                let fits = pages.is_shared_with(old) && entity_leaf(record, &pages.hash()) == *hash;
                leaves.push(if fits {
                    self.entities.leaf(id)
                } else {
                    Entity { record: record.clone(), pages }.into_leaf(id)
                });
            });
            leaves
        });
        let leaves = blocks.into_iter().flatten().collect();
        let entities = Tree::empty(ENTITY_DEPTH).with(leaves, threads);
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
        let mut changes = Vec::new();
        entities.changes_since(&self.entities, (ENTITY_DEPTH, 0), |id, old, new| {
            changes.push((id, &*Entity::or_vacant(old).record, &*Entity::or_vacant(new).record));
        });
        let sights = threads.map(changes.chunks(BLOCK_IDS as usize).collect(), |changes| {
            let mut sights = Sights::between(self.scenes.tick, tick);
            for &(id, old, new) in changes.iter() {
                sights.compare(id, old, new);
            }
            sights
        });
        let changed: Vec<_> = changes.iter().map(|change| change.0).collect();
        let (scenes, deltas) = scenes::follow(self, tick, (&changed, sights), threads);
        (Self { entities, scenes }, deltas)
    }
}

impl std::fmt::Debug for World {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("World").field(&self.roots()).finish()
    }
}
