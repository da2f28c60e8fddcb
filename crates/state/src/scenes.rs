//! Scenes follow from records alone, so they are never stored or downloaded.

use crate::{
    Threads,
    cache::{touch, touch_bytes},
    tree::{Leaf, Tree},
};
use hollowmere_protocol::{Area, EntityId, Hash, Scene, SceneDelta, SightKey};
use hollowmere_rules as rules;
use std::sync::Arc;

/// Scenes to work on at a time. Each is some fifty cache lines.
const SCENES_AT_ONCE: usize = 16;

/// How one tick changed the scenes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SceneDeltas {
    /// Apart from the deltas, since a gateway searches them nine times for each player.
    leaves: Vec<u32>,
    deltas: Vec<SceneDelta>,
}

impl SceneDeltas {
    /// `None` if nothing changed there.
    pub fn get(&self, area: Area) -> Option<&SceneDelta> {
        Some(&self.deltas[self.leaves.binary_search(&area.leaf()).ok()?])
    }

    /// By rising leaf.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Area, &SceneDelta)> {
        self.leaves.iter().map(|&leaf| Area::of_leaf(leaf)).zip(&self.deltas)
    }
}

/// How some entities' sights changed.
#[derive(Default)]
pub(crate) struct Sights {
    changes: Vec<Seen>,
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
    /// A vacant id has an empty record.
    pub fn compare(&mut self, id: EntityId, old_record: &[u8], new_record: &[u8]) {
        let Self { changes, bytes, old } = self;
        let keep = |bytes: &mut Vec<u8>, area: rules::Area, part, sight: &[u8]| {
            let (start, length) = (bytes.len() as u32, sight.len() as u8);
            bytes.extend_from_slice(sight);
            Seen { leaf: area.morton(), key: SightKey::new(id, part), start, length }
        };
        if !old_record.is_empty() {
            rules::sights_with(old_record, |area, part, sight| {
                old.push(keep(bytes, area, part, sight))
            });
        }
        rules::sights_with(new_record, |area, part, sight| {
            let new = keep(bytes, area, part, sight);
            let before = old.iter().position(|old| (old.leaf, old.key) == (new.leaf, new.key));
            if before.is_none_or(|at| old.swap_remove(at).of(bytes) != sight) {
                changes.push(new);
            }
        });
        changes.extend(old.drain(..).map(|gone| Seen { length: 0, ..gone }));
    }
}

pub(crate) fn area_of(record: &[u8]) -> Option<Area> {
    rules::sights_with(record, |_, _, _| ()).map(|area| Area { x: area.x, y: area.y })
}

/// No entity may be in `sights` twice.
pub(crate) fn follow(
    scenes: &Tree<Scene>,
    sights: &[Sights],
    threads: &Threads,
) -> (Tree<Scene>, SceneDeltas) {
    let changes = sights.iter().flat_map(|sights| {
        sights.changes.iter().map(|seen| (seen.leaf, seen.key, seen.of(&sights.bytes)))
    });
    let mut changes: Vec<_> = changes.collect();
    threads.sort(&mut changes, |&(leaf, key, _)| u64::from(leaf) << 32 | u64::from(key.0));
    let areas: Vec<_> = changes.chunk_by(|a, b| a.0 == b.0).collect();

    let batches = threads.map(areas.chunks(SCENES_AT_ONCE).collect(), |areas| {
        let olds = scenes.get_many(&areas.iter().map(|changes| changes[0].0).collect::<Vec<_>>());
        touch(olds.iter().flatten().map(|old| old.0.len()));
        touch_bytes(olds.iter().flatten().map(|old| &old.0[..]));
        touch_bytes(areas.iter().copied().flatten().map(|change| change.2));
        let applied = areas.iter().zip(olds).map(|(changes, old)| {
            let delta = SceneDelta::new(changes.iter().map(|&(_, key, sight)| (key, sight)));
            let scene = old.unwrap_or(&Scene::default()).apply(&delta);
            (scene.expect("the keys are distinct and sorted"), (changes[0].0, delta))
        });
        let (news, deltas): (Vec<_>, Vec<_>) = applied.unzip();
        let hashes = Scene::hash_each(&news);
        let changed =
            news.into_iter().zip(hashes).zip(deltas).map(|((scene, hash), (index, delta))| {
                (
                    Leaf { index, hash, value: (hash != Hash::EMPTY).then(|| Arc::new(scene)) },
                    (index, delta),
                )
            });
        changed.collect::<Vec<_>>()
    });
    let (changed, (leaves, deltas)) = batches.into_iter().flatten().unzip();
    (scenes.with(changed, threads), SceneDeltas { leaves, deltas })
}
