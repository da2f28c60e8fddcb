//! Scenes follow from the records and the tick's number alone, so they are never stored or downloaded.
//!
//! A citizen's sights fade with time. So that no tick has to look at everyone, time passes for each
//! citizen in steps of [`LOOK_TICKS`], and a tick looks only at the visible ones whose step it is.

use crate::{
    Threads, World,
    cache::{BATCH, touch, touch_bytes},
    tree::{Leaf, Tree},
};
use bytes::Bytes;
use foldhash::HashMap;
use hollowmere_protocol::{
    Area, CrowdFilter, CrowdMeter, EntityId, Hash, SCENE_DEPTH, Scene, SceneDelta, SightKey, Tick,
    api::{SceneUpdate, SurroundingsUpdate},
    for_each_sight,
};
use parking_lot::Mutex;
use std::sync::{Arc, LazyLock, OnceLock, Weak};

const LOOK_BITS: u8 = 5;
const LOOK_TICKS: u64 = 1 << LOOK_BITS;

/// Enough for their new leaves to be hashed side by side.
const SCENES_AT_ONCE: usize = 128;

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
    /// `None` if nothing changed there.
    pub fn get(&self, area: Area) -> Option<&SceneDelta> {
        Some(&self.deltas[self.leaves.binary_search(&area.leaf()).ok()?])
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

/// How some entities' sights changed from one tick to another.
#[derive(Default)]
pub(crate) struct Sights {
    ticks: (Tick, Tick),
    changes: Vec<Seen>,
    /// The citizens who appeared (true) or disappeared.
    visible: Vec<(EntityId, bool)>,
    /// All that was seen, end to end, so that looking allocates nothing.
    bytes: Vec<u8>,
    old: Vec<Seen>,
}

/// A length of 0 removes the key.
#[derive(Clone, Copy)]
struct Seen {
    leaf: u32,
    key: SightKey,
    start: u32,
    length: u8,
}

impl Seen {
    fn of(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start as usize..][..self.length.into()]
    }
}

impl Sights {
    pub fn between(old_tick: Tick, new_tick: Tick) -> Self {
        Self { ticks: (old_tick, new_tick), ..Self::default() }
    }

    /// A vacant id has an empty record.
    pub fn compare(&mut self, id: EntityId, old_record: &[u8], new_record: &[u8]) {
        let Self { ticks, changes, visible, bytes, old } = self;
        let keep = |bytes: &mut Vec<u8>, area: Area, part, sight: &[u8]| {
            let (start, length) = (bytes.len() as u32, sight.len() as u8);
            bytes.extend_from_slice(sight);
            Seen { leaf: area.leaf(), key: SightKey::new(id, part), start, length }
        };
        for_each_sight(old_record, last_look(id, ticks.0), |area, part, sight| {
            old.push(keep(bytes, area, part, sight))
        });
        let (was_visible, mut is_visible) = (old.iter().any(|old| old.key.is_citizen()), false);
        for_each_sight(new_record, last_look(id, ticks.1), |area, part, sight| {
            let new = keep(bytes, area, part, sight);
            is_visible |= new.key.is_citizen();
            let before = old.iter().position(|old| (old.leaf, old.key) == (new.leaf, new.key));
            if before.is_none_or(|at| old.swap_remove(at).of(bytes) != sight) {
                changes.push(new);
            }
        });
        changes.extend(old.drain(..).map(|gone| Seen { length: 0, ..gone }));
        if is_visible != was_visible {
            visible.push((id, is_visible));
        }
    }
}

/// The scenes of `tick`, which is not before the parent's. `sights` has each entity of `changed`
/// once, and those rise by id.
pub(crate) fn follow(
    parent: &World,
    tick: Tick,
    (changed, mut sights): (&[EntityId], Vec<Sights>),
    threads: &Threads,
) -> (Scenes, SceneDeltas) {
    sights.extend(fade(parent, tick, changed, threads));
    let scenes = &parent.scenes;
    let changes = sights.iter().flat_map(|sights| {
        sights.changes.iter().map(|seen| {
            let place = u64::from(seen.leaf) << 32 | u64::from(seen.key.0);
            (place, seen.key, seen.of(&sights.bytes))
        })
    });
    let mut changes: Vec<_> = changes.collect();
    threads.sort(&mut changes, |change| change.0);
    let areas: Vec<_> = changes.chunk_by(|a, b| a.0 >> 32 == b.0 >> 32).collect();

    let batches = threads.map(areas.chunks(SCENES_AT_ONCE).collect(), |areas| {
        let leaves: Vec<_> = areas.iter().map(|changes| (changes[0].0 >> 32) as u32).collect();
        let olds = scenes.tree.get_many(&leaves).into_iter().map(|old| old.unwrap_or(&NO_SCENE));
        let olds: Vec<_> = olds.collect();
        touch(olds.iter().map(|old| old.length()));
        // Most scenes have one leaf of citizens, which sort first, and one of fixtures.
        touch_bytes(olds.iter().zip(areas).flat_map(|(old, changes)| {
            [changes[0].1, changes[changes.len() - 1].1].map(|key| old.leaf_for(key))
        }));
        touch_bytes(areas.iter().copied().flatten().map(|change| change.2));
        let deltas =
            areas.iter().map(|changes| SceneDelta::new(changes.iter().map(|it| (it.1, it.2))));
        let deltas: Vec<_> = deltas.collect();
        let news = Scene::apply_each(olds.into_iter().zip(&deltas))
            .expect("the keys are distinct and sorted");
        let changed = leaves.into_iter().zip(news).zip(deltas).map(|((index, scene), delta)| {
            let hash = scene.hash();
            let value = (hash != Hash::EMPTY).then(|| Arc::new(scene));
            (Leaf { index, hash, value }, (index, delta))
        });
        changed.collect::<Vec<_>>()
    });
    let (changed, (leaves, deltas)): (_, (Vec<_>, _)) = batches.into_iter().flatten().unzip();
    let starts = vec![OnceLock::new(); leaves.len()];
    let (tree, visible) = (scenes.tree.with(changed, threads), visible_after(scenes, &sights));
    (Scenes { tree, tick, visible, copies: Arc::default() }, SceneDeltas { leaves, deltas, starts })
}

/// What time alone does to the visible citizens whose records did not change.
fn fade(parent: &World, tick: Tick, changed: &[EntityId], threads: &Threads) -> Vec<Sights> {
    let old_tick = parent.scenes.tick;
    let step = match tick.0.checked_sub(old_tick.0).expect("scenes are never derived backwards") {
        0 => return Vec::new(),
        1 => CrowdFilter::new(tick.0 as EntityId, LOOK_BITS),
        _ => Some(CrowdFilter::default()),
    };
    let due = step.and_then(|step| parent.scenes.visible.thinned(step)).expect("the list is whole");
    let ids = due.sights().map(|(key, _)| key.entity());
    let ids: Vec<_> = ids.filter(|id| changed.binary_search(id).is_err()).collect();
    threads.map(ids.chunks(BATCH).collect(), |ids| {
        let mut sights = Sights::between(old_tick, tick);
        for (&id, entity) in ids.iter().zip(parent.look_up(ids)) {
            sights.compare(id, &entity.record, &entity.record);
        }
        sights
    })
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
