//! Scenes follow from the records and the tick's number alone, so they are never stored or downloaded.
//!
//! A citizen's sights fade with time. So that no tick has to look at everyone, time passes for each
//! citizen in steps of [`LOOK_TICKS`], and a tick looks only at the visible ones whose step it is.

use crate::{
    Threads, World,
    cache::{BATCH, prefetch, prefetch_counts_before, prefetch_starts},
    sights::{Seen, SightChange, Sights},
    tree::{Leaf, Tree},
};
use bytes::Bytes;
use foldhash::HashMap;
use hollowmere_protocol::{
    Area, CrowdFilter, CrowdMeter, EntityId, Hash, SCENE_DEPTH, Scene, SceneDelta, SceneError,
    Shares, SightKey, Tick,
    api::{SceneUpdate, SurroundingsUpdate},
};
use parking_lot::Mutex;
use std::sync::{Arc, LazyLock, OnceLock, Weak};

const LOOK_BITS: u8 = 5;
const LOOK_TICKS: u64 = 1 << LOOK_BITS;

/// Enough for their new leaves to be hashed side by side.
const SCENES_AT_ONCE: usize = 64;

/// A task takes whole areas, with about so many changes.
const SHARE_CHANGES: usize = 1024;

/// More than any tick has. A whole world's sights are sorted in rounds, which bounds their memory.
const CHANGES_AT_ONCE: usize = 1 << 20;

/// Less is quicker to copy than to look up.
const SHARED_BYTES_MIN: usize = 16 << 10;

static NO_SCENE: LazyLock<Scene> = LazyLock::new(Scene::default);

/// The time at which an entity is seen in `tick`: the last tick that equals its id, modulo [`LOOK_TICKS`].
pub fn last_look(id: EntityId, tick: Tick) -> Tick {
    tick.saturating_sub(tick.0.wrapping_sub(id.into()) % LOOK_TICKS)
}

#[derive(Clone)]
pub(crate) struct Scenes {
    pub tree: Tree<Scene>,
    pub tick: Tick,
    /// One entry for each citizen who is visible anywhere. No root covers it. A scene serves for
    /// this list since it is persistent, and finds the ids that end in the same bits.
    visible: Arc<Scene>,
    copies: Arc<Copies>,
}

/// Long whole scenes and thinned deltas that are on their way to some player. Others who want the same
/// share those bytes. Nothing here keeps them alive, so the gateway's budget for memory covers them all.
#[derive(Default)]
struct Copies(Mutex<HashMap<CopyName, Weak<SceneDelta>>>);

/// An area, its filter, and whether the scene is whole.
type CopyName = (Area, CrowdFilter, bool);

struct SharedCopy(Arc<SceneDelta>);

impl AsRef<[u8]> for SharedCopy {
    fn as_ref(&self) -> &[u8] {
        &self.0.0
    }
}

impl Copies {
    /// `make` gives at most `length_max` bytes.
    fn share(
        &self,
        name: CopyName,
        length_max: usize,
        make: impl FnOnce() -> SceneDelta,
    ) -> SceneDelta {
        if length_max < SHARED_BYTES_MIN {
            return make();
        }
        let known = self.0.lock().get(&name).and_then(Weak::upgrade);
        let copy = known.unwrap_or_else(|| {
            let copy = Arc::new(make());
            if copy.0.len() >= SHARED_BYTES_MIN {
                self.0.lock().insert(name, Arc::downgrade(&copy));
            }
            copy
        });
        SceneDelta(Bytes::from_owner(SharedCopy(copy)))
    }
}

impl World {
    /// The citizens who are visible anywhere.
    pub fn visible_count(&self) -> usize {
        self.scenes.visible.citizen_count() as usize
    }
}

impl Default for Scenes {
    fn default() -> Self {
        Self {
            tree: Tree::empty(SCENE_DEPTH),
            tick: Tick(0),
            visible: Arc::default(),
            copies: Arc::default(),
        }
    }
}

impl Drop for Scenes {
    fn drop(&mut self) {
        std::mem::replace(&mut self.tree, Tree::empty(SCENE_DEPTH)).dismantle(|scenes| {
            let counted = Vec::from_iter(scenes.iter().flat_map(Scene::allocations));
            counted.into_iter().for_each(prefetch_counts_before);
        });
    }
}

/// How one tick changed the scenes.
#[derive(Clone, Debug, Default)]
pub struct SceneDeltas {
    /// Apart from the deltas, since a gateway searches them nine times for each player.
    leaves: Vec<u32>,
    deltas: Vec<SceneDelta>,
    /// Of each delta's entries. Found when the first player wants a part of that delta.
    starts: Vec<OnceLock<Vec<u32>>>,
}

impl SceneDeltas {
    /// `leaves` must rise strictly, and have a delta each.
    pub fn new(leaves: Vec<u32>, deltas: Vec<SceneDelta>) -> Self {
        assert!(leaves.len() == deltas.len() && leaves.is_sorted_by(|a, b| a < b));
        Self { starts: vec![OnceLock::new(); leaves.len()], leaves, deltas }
    }

    /// `None` if nothing changed there.
    pub fn get(&self, area: Area) -> Option<&SceneDelta> {
        Some(&self.deltas[self.leaves.binary_search(&area.leaf()).ok()?])
    }

    /// Of the areas that changed, rising.
    pub fn leaves(&self) -> &[u32] {
        &self.leaves
    }

    /// By its place in [`Self::leaves`].
    pub fn at(&self, place: usize) -> &SceneDelta {
        &self.deltas[place]
    }

    fn thinned(&self, area: Area, filter: CrowdFilter, copies: &Copies) -> SceneDelta {
        let Ok(at) = self.leaves.binary_search(&area.leaf()) else { return SceneDelta::default() };
        let delta = &self.deltas[at];
        match filter.thinning() {
            // Each delta was encoded once, when the tick was executed. Here it is only shared.
            0 => delta.clone(),
            _ => copies.share((area, filter, false), delta.0.len(), || {
                delta.thinned(filter, self.starts[at].get_or_init(|| delta.starts()))
            }),
        }
    }

    /// By rising leaf.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Area, &SceneDelta)> {
        self.leaves.iter().map(|&leaf| Area::of_leaf(leaf)).zip(&self.deltas)
    }
}

/// The scenes of the tick until which they have `faded`. `sights` has each entity of `changed` once, and
/// those rise by id. All other entities are as they were.
pub(crate) fn follow(
    (scenes, Faded { tick, sights: faded }): (&Scenes, Faded),
    (changed, mut sights): (&[EntityId], Vec<Sights>),
    threads: &Threads,
) -> (Scenes, SceneDeltas) {
    sights.extend(faded.into_iter().map(|it| it.without(changed)));
    let sights = Arc::new(sights);
    let change_areas = || {
        let lists = Vec::from_iter(sights.iter().map(|sights| &sights.changes[..]));
        let count: usize = lists.iter().map(|list| list.len()).sum();
        let round_count = count.div_ceil(CHANGES_AT_ONCE).next_power_of_two();
        let mut changed = Vec::new();
        for round in 0..round_count {
            let own = |list: usize, seen: &Seen| {
                let is_own = usize::from(seen.leaf) & (round_count - 1) == round;
                is_own.then(|| (list as u32, seen.clone()))
            };
            let length = SHARE_CHANGES * round_count;
            let shares = Shares::deal(threads, &lists, length, |it| it.leaf.into(), own);
            let (numbers, tree, sights) = (shares.numbers(), scenes.tree.clone(), sights.clone());
            let sizes = Vec::from_iter(numbers.iter().map(|&number| shares.length(number)));
            let next = threads.map_repeating(&sizes, move |at| {
                let mut seen = shares.gather(numbers[at]);
                seen.sort_unstable_by_key(|(_, it)| u64::from(it.leaf) << 32 | u64::from(it.key.0));
                let changes = seen.iter().map(|(list, seen)| sights[*list as usize].change(seen));
                let changes = Vec::from_iter(changes);
                let areas = Vec::from_iter(changes.chunk_by(|a, b| a.leaf == b.leaf));
                Vec::from_iter(areas.chunks(SCENES_AT_ONCE).map(|it| next_scenes(&tree, it)))
            });
            changed.reserve(next.iter().flatten().map(Vec::len).sum());
            next.into_iter().flatten().for_each(|some| changed.extend(some));
        }
        changed.sort_unstable_by_key(|(leaf, _)| leaf.index);
        let (changed, deltas): (Vec<_>, _) = changed.into_iter().unzip();
        let leaves = Vec::from_iter(changed.iter().map(|leaf| leaf.index));
        (scenes.tree.with(changed, threads), SceneDeltas::new(leaves, deltas))
    };
    let ((tree, deltas), visible) = threads.join(change_areas, || visible_after(scenes, &sights));
    (Scenes { tree, tick, visible, copies: Arc::default() }, deltas)
}

/// Takes the sorted changes of each of some areas.
fn next_scenes(tree: &Tree<Scene>, areas: &[&[SightChange]]) -> Vec<(Leaf<Scene>, SceneDelta)> {
    let leaves = Vec::from_iter(areas.iter().map(|changes| changes[0].leaf));
    let olds = Vec::from_iter(tree.get_many(&leaves).iter().map(|old| old.unwrap_or(&NO_SCENE)));
    prefetch_starts(olds.iter().copied());
    olds.iter().copied().for_each(prefetch);
    prefetch_starts(areas.iter().copied().flatten().map(|change| change.sight));
    let changes = areas.iter().map(|changes| changes.iter().map(|it| (it.key, it.sight)));
    let deltas = SceneDelta::new_each(changes);
    let news = Scene::apply_each(olds.into_iter().zip(&deltas));
    hashed(&leaves, news.expect("the keys are distinct and sorted")).zip(deltas).collect()
}

fn hashed(leaves: &[u32], scenes: Vec<Scene>) -> impl Iterator<Item = Leaf<Scene>> {
    let hashed = leaves.iter().zip(Scene::hash_each(&scenes));
    hashed.zip(scenes).map(|((&index, hash), scene)| Leaf {
        index,
        hash,
        value: (hash != Hash::EMPTY).then(|| Arc::new(scene)),
    })
}

impl Scenes {
    /// The scenes of `tick`, from deltas that another node made. The list of the visible is left empty.
    pub fn with_deltas(
        &self,
        tick: Tick,
        deltas: &SceneDeltas,
        threads: &Threads,
    ) -> Result<Self, SceneError> {
        if deltas.leaves.last().is_some_and(|last| last >> (2 * SCENE_DEPTH) > 0) {
            return Err(SceneError);
        }
        let batches =
            deltas.leaves.chunks(SCENES_AT_ONCE).zip(deltas.deltas.chunks(SCENES_AT_ONCE));
        let batches = threads.map(batches.collect(), |(leaves, deltas)| {
            let olds = self.tree.get_many(leaves).into_iter().map(|old| old.unwrap_or(&NO_SCENE));
            Ok(Vec::from_iter(hashed(leaves, Scene::apply_each(olds.zip(deltas))?)))
        });
        let batches: Vec<_> = batches.into_iter().collect::<Result<_, _>>()?;
        let tree = self.tree.with(batches.into_iter().flatten().collect(), threads);
        Ok(Self { tree, tick, visible: Arc::default(), copies: Arc::default() })
    }
}

/// What time alone would do to the visible citizens until some tick.
pub(crate) struct Faded {
    tick: Tick,
    sights: Vec<Sights>,
}

impl Faded {
    /// `tick` is not before the world's.
    pub fn until(tick: Tick, World { entities, scenes }: &World, threads: &Threads) -> Self {
        let step =
            match tick.0.checked_sub(scenes.tick.0).expect("scenes are never derived backwards") {
                0 => return Self { tick, sights: Vec::new() },
                1 => CrowdFilter::new(tick.0 as EntityId, LOOK_BITS),
                _ => Some(CrowdFilter::default()),
            };
        let due = step.and_then(|step| scenes.visible.thinned(step)).expect("the list is whole");
        let ids = Vec::from_iter(due.sights().map(|(key, _)| key.entity()));
        let sights = threads.map(ids.chunks(4 * BATCH).collect(), |ids| {
            let mut sights = Sights::between((scenes.tick, tick), ids.len());
            entities.records_of(ids, |id, record| sights.compare(id, record, record));
            sights
        });
        Self { tick, sights }
    }
}

fn visible_after(scenes: &Scenes, sights: &[Sights]) -> Arc<Scene> {
    let changes = sights
        .iter()
        .flat_map(|sights| &sights.visible)
        .map(|&(id, is_visible)| (SightKey::new(id, 0), if is_visible { &[1][..] } else { &[] }));
    let mut changes: Vec<_> = changes.collect();
    changes.sort_unstable();
    Arc::new(scenes.visible.apply(&SceneDelta::new(changes)).expect("the ids are distinct"))
}

impl World {
    pub fn scene(&self, area: Area) -> &Scene {
        self.scenes.tree.get(area.leaf()).unwrap_or(&NO_SCENE)
    }

    /// What `viewer` is sent of the areas around `centre`. `held` is the centre that it holds of the tick
    /// before, and what changed since. The rule for crowds bounds the size, and through `meter` the rate.
    pub fn surroundings(
        &self,
        (centre, areas_per_side): (Area, u32),
        viewer: EntityId,
        held: Option<(Area, &SceneDeltas)>,
        meter: &mut CrowdMeter,
    ) -> SurroundingsUpdate {
        if held.is_none() {
            // The player's own meter may have started afresh, and must allow all that this one does.
            *meter = CrowdMeter::default();
        }
        let areas = centre.surroundings(areas_per_side);
        let scenes: Vec<_> = areas.iter().map(|&area| self.scene(area)).collect();
        let (filter, wider) = meter.choose(self.scenes.tick, viewer, &scenes);
        let (thinning, copies) = (filter.thinning(), &*self.scenes.copies);
        let update = |(&area, scene): (&Area, &&Scene)| match held {
            Some((old, deltas)) if meter.thinning() <= thinning && is_in_sight(old, area) => {
                SceneUpdate::Delta(deltas.thinned(area, filter, copies))
            }
            _ => SceneUpdate::Whole(copies.share((area, filter, true), scene.length(), || {
                scene.thinned(filter).expect("the scene is whole").whole()
            })),
        };
        let unseen = scenes.iter().filter(|_| thinning > 0).map(|it| it.unseen(filter)).collect();
        let scenes: Vec<_> = areas.iter().zip(&scenes).map(update).collect();
        meter.record(self.scenes.tick, thinning, wider, &scenes);
        SurroundingsUpdate { centre, thinning, scenes, unseen, proof: self.prove_scenes(&areas) }
    }

    /// The bytes of the scenes that [`Self::surroundings`] would send whole because the player did
    /// not have them in sight from `held`. Copies nothing.
    pub fn new_scenes_length(
        &self,
        (centre, areas_per_side): (Area, u32),
        viewer: EntityId,
        held: Option<Area>,
        meter: &CrowdMeter,
    ) -> usize {
        let areas = centre.surroundings(areas_per_side);
        let scenes: Vec<_> = areas.iter().map(|&area| self.scene(area)).collect();
        let meter = if held.is_some() { meter } else { &CrowdMeter::default() };
        let (filter, _) = meter.choose(self.scenes.tick, viewer, &scenes);
        let new = areas
            .iter()
            .zip(scenes)
            .filter(|&(&area, _)| held.is_none_or(|old| !is_in_sight(old, area)));
        new.map(|(_, scene)| scene.thinned(filter).expect("the scene is whole").length()).sum()
    }
}

fn is_in_sight(centre: Area, area: Area) -> bool {
    centre.x.abs_diff(area.x).max(centre.y.abs_diff(area.y)) <= 1
}
