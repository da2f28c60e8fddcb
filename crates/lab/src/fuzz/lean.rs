//! Lean scenes, from any sights and from a lying gateway.

use super::{Script, honest::HONEST};
use hollowmere_protocol::{Area, Scene, SceneDelta, SightKey, lean};
use std::collections::BTreeMap;

/// Any delta comes back as it was. Spoilt bytes are refused, or stand for a bounded delta that a scene takes or refuses.
pub fn lean(mut script: Script) {
    let held = HONEST.newest().world.scene(Area { x: 0, y: script.below(3) as u8 });
    let (models, mut changes) = (Vec::from_iter(held.sights()), BTreeMap::new());
    for &(key, sight) in models.iter().cycle().take(models.len() + usize::from(script.byte())) {
        let key = match script.byte() {
            ..128 => key,
            part => SightKey::new(script.number() as u32, part << 1 & 131),
        };
        let mut sight = script.spoil(sight);
        sight.truncate(255);
        changes.insert(key, sight);
    }
    let delta = SceneDelta::new(changes);
    for held in [held, &Scene::default()] {
        let Some(honest) = lean::shrink(held, &delta) else { continue };
        assert_eq!(lean::expand(held, &honest).as_ref(), Ok(&delta));
        if let Ok(spoilt) = lean::expand(held, &script.spoil(&honest)) {
            assert!(spoilt.0.len() <= 1 << 20);
            let _ = held.apply(&spoilt);
        }
    }
}
