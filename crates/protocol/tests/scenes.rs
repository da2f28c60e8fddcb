//! Incremental hashes of scenes against their plain definition.

use hollowmere_protocol::{CrowdFilter, Domain, Scene, SceneDelta, SightKey};
use hollowmere_testing::plain_scene_hash;
use std::collections::BTreeMap;

#[test]
fn a_scene_that_grows_and_shrinks_has_the_hash_of_its_entries_and_so_has_a_part_of_it() {
    let filter = CrowdFilter::new(5, 2).unwrap();
    let (mut scene, mut part, mut model) =
        (Scene::default(), Scene::empty(filter), BTreeMap::new());
    for round in 0..200u32 {
        // Ids that share their low bits make deep tries, and one entity can outgrow a leaf alone.
        let changes = (0..1 + round % 7 * 50).map(|at| {
            let [id, shift, part, length, luck, ..] = Domain::PAGE.hash_encoded(&(round, at)).0;
            let id = u32::from(id % 8) << (shift % 3 * 10);
            let is_removed = u32::from(luck) < round % 100 * 4;
            let sight = vec![luck; if is_removed { 0 } else { length.into() }];
            (SightKey::new(id, part % 64 + u8::from(part > 200) * 128), sight)
        });
        let mut changes = BTreeMap::from_iter(changes);
        if round % 100 > 90 {
            changes.extend(model.keys().step_by(2).map(|&key| (key, Vec::new())));
        }
        changes.retain(|key, sight| sight != model.get(key).unwrap_or(&Vec::new()));
        let delta = SceneDelta::new(changes.clone());
        model.extend(changes);
        model.retain(|_, sight| !sight.is_empty());

        scene = scene.apply(&delta).unwrap();
        assert_eq!(scene.hash(), plain_scene_hash(&model), "round {round}");
        assert_eq!(scene.whole(), SceneDelta::new(model.clone()));
        assert!(model.iter().all(|(&key, sight)| scene.get(key) == Some(sight)));
        part = part.apply(&delta.thinned(filter, &delta.starts())).unwrap();
        assert_eq!(Some(&part), scene.thinned(filter).as_ref());
        assert!(part.sights().eq(scene.sights().filter(|sight| filter.passes(sight.0))));
    }
}
