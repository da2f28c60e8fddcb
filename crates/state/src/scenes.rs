//! Scenes follow from records alone, so they are never stored or downloaded.

use crate::{
    Threads,
    tree::{Leaf, Tree},
};
use hollowmere_protocol::{Area, EntityId, Hash, Scene, SceneDelta, SightKey};
use hollowmere_rules as rules;
use std::sync::Arc;

/// How one tick changed the scenes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SceneDeltas(Vec<(u32, SceneDelta)>);

impl SceneDeltas {
    /// `None` if nothing changed there.
    pub fn get(&self, area: Area) -> Option<&SceneDelta> {
        let at = self.0.binary_search_by_key(&area.leaf(), |entry| entry.0).ok()?;
        Some(&self.0[at].1)
    }

    /// By rising leaf.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Area, &SceneDelta)> {
        self.0.iter().map(|(leaf, delta)| (Area::of_leaf(*leaf), delta))
    }
}

/// An id with its record before and after. A vacant id has an empty one.
pub(crate) type RecordChange<'a> = (EntityId, &'a [u8], &'a [u8]);

/// An empty sight removes its key.
struct SightChange {
    leaf: u32,
    key: SightKey,
    sight: Vec<u8>,
}

pub(crate) fn area_of(id: EntityId, record: &[u8]) -> Option<Area> {
    rules::sights(id, record).map(|(area, _)| Area { x: area.x, y: area.y })
}

pub(crate) fn follow(
    scenes: &Tree<Scene>,
    changes: &[RecordChange],
    threads: &Threads,
) -> (Tree<Scene>, SceneDeltas) {
    let sights = threads.map(changes.chunks(256).collect(), |changes| {
        let mut sights = Vec::with_capacity(changes.len());
        changes.iter().for_each(|change| compare_sights(change, &mut sights));
        sights
    });
    let mut sights: Vec<_> = sights.into_iter().flatten().collect();
    threads.sort(&mut sights, |change| (change.leaf, change.key));

    let changed = threads.map(sights.chunk_by(|a, b| a.leaf == b.leaf).collect(), |changes| {
        let index = changes[0].leaf;
        let delta = SceneDelta::new(changes.iter().map(|change| (change.key, &change.sight)));
        let scene = scenes.get(index).unwrap_or(&Scene::default()).apply(&delta);
        let scene = scene.expect("the keys are distinct and sorted");
        let hash = scene.hash();
        (
            Leaf { index, hash, value: (hash != Hash::EMPTY).then(|| Arc::new(scene)) },
            (index, delta),
        )
    });
    let (leaves, deltas) = changed.into_iter().unzip();
    (scenes.with(leaves, threads), SceneDeltas(deltas))
}

fn compare_sights(&(id, old, new): &RecordChange, changes: &mut Vec<SightChange>) {
    let look = |record: &[u8]| match rules::sights(id, record) {
        Some((area, parts)) => (Area { x: area.x, y: area.y }.leaf(), parts),
        None => (0, Vec::new()),
    };
    let ((old_leaf, old), (leaf, new)) = (look(old), look(new));
    let moved = old_leaf != leaf;
    for &(part, _) in &old {
        if moved || new.iter().all(|kept| kept.0 != part) {
            let key = SightKey::new(id, part);
            changes.push(SightChange { leaf: old_leaf, key, sight: Vec::new() });
        }
    }
    for part in new.into_iter().filter(|part| moved || !old.contains(part)) {
        changes.push(SightChange { leaf, key: SightKey::new(id, part.0), sight: part.1 });
    }
}
