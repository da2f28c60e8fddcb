//! Long scenes in their [lean] form, made once for all who see them.

use crate::{Proofs, Ticks};
use bytes::Bytes;
use foldhash::HashMap;
use hollowmere_protocol::{
    Area, CrowdFilter, Scene, SceneDelta, Tick,
    api::{SceneUpdate, SurroundingsUpdate},
    lean,
};
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};

/// A shorter delta has few viewers, and the scene that it applies to is much longer. Packing serves those nearly as well.
const BYTES_MIN: usize = 1 << 10;
/// The same for a whole scene that a player walks towards. A login is not packed, so its scenes have the lower limit.
const NEW_SCENE_BYTES_MIN: usize = 4 << 10;
/// All is forgotten once it stands for so many bytes of entries, as it could during a halt.
const KEPT_BYTES_MAX: usize = 32 << 20;

/// What has been made since the newest tick was first asked for. One serves all of a gateway's sessions.
#[derive(Default)]
pub struct LeanScenes(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    newest: Tick,
    bytes: usize,
    scenes: HashMap<Key, Arc<OnceLock<Option<Bytes>>>>,
}

#[derive(PartialEq, Eq, Hash)]
struct Key {
    tick: Tick,
    leaf: u32,
    filter: CrowdFilter,
    is_whole: bool,
}

impl LeanScenes {
    /// Of the update that `proofs` gave for the areas that a viewer sees through `filter`.
    pub(super) fn shrink(
        &self,
        around: &mut SurroundingsUpdate,
        (areas, filter): (&[Area], CrowdFilter),
        proofs: &dyn Proofs,
        recent: &dyn Ticks,
    ) {
        let (tick, is_login) =
            (proofs.certified().tick(), around.scenes.iter().all(SceneUpdate::is_whole));
        let whole_bytes_min = if is_login { BYTES_MIN } else { NEW_SCENE_BYTES_MIN };
        for (scene, &area) in around.scenes.iter_mut().zip(areas) {
            let lean = match scene {
                SceneUpdate::Delta(delta) => self.delta(&delta.0, (tick, area, filter), recent),
                SceneUpdate::Whole(whole) if whole.0.len() >= whole_bytes_min => {
                    let key = Key { tick, leaf: area.leaf(), filter, is_whole: true };
                    let make = || lean::shrink(&Scene::default(), whole);
                    self.share(key, whole.0.len(), make).map(SceneUpdate::LeanWhole)
                }
                _ => None,
            };
            if let Some(lean) = lean {
                *scene = lean;
            }
        }
    }

    /// `None` if the delta is better sent as it is, or if the tick before is not in memory.
    pub(super) fn delta(
        &self,
        entries: &[u8],
        (tick, area, filter): (Tick, Area, CrowdFilter),
        recent: &dyn Ticks,
    ) -> Option<SceneUpdate> {
        if entries.len() < BYTES_MIN {
            return None;
        }
        let before = recent.get(Tick(tick.0.checked_sub(1)?))?;
        let make = || {
            let held = before.scene(area).thinned(filter).expect("the scene is whole");
            lean::shrink(&held, &SceneDelta(Bytes::copy_from_slice(entries)))
        };
        let key = Key { tick, leaf: area.leaf(), filter, is_whole: false };
        self.share(key, entries.len(), make).map(SceneUpdate::LeanDelta)
    }

    fn share(&self, key: Key, bytes: usize, make: impl FnOnce() -> Option<Bytes>) -> Option<Bytes> {
        let mut guard = self.0.lock();
        let kept = &mut *guard;
        if key.tick > kept.newest || kept.bytes > KEPT_BYTES_MAX {
            (kept.newest, kept.bytes) = (kept.newest.max(key.tick), 0);
            kept.scenes.clear();
        }
        let scene = kept.scenes.entry(key).or_insert_with(|| {
            kept.bytes += bytes;
            Arc::default()
        });
        let scene = scene.clone();
        drop(guard);
        scene.get_or_init(make).clone()
    }
}
