use super::*;
use crate::{Tick, api::SceneUpdate};
use std::collections::BTreeMap;

/// An entry of 50 bytes.
const BODY: &str = "a citizen whose sight takes forty-five bytes.";

fn delta(changes: &[(u32, &str)]) -> SceneDelta {
    SceneDelta::new(changes.iter().map(|&(key, sight)| (SightKey(key), sight)))
}

fn scene_of(ids: impl IntoIterator<Item = EntityId>) -> Scene {
    let mut sights = BTreeMap::from([(SightKey::new(7, 128), "tree")]);
    sights.extend(ids.into_iter().map(|id| (SightKey::new(id, 0), BODY)));
    Scene::default().apply(&SceneDelta::new(sights)).unwrap()
}

/// As a player does, from the bytes that it is sent.
fn census(scenes: &[&Scene], filter: CrowdFilter) -> Result<Census, SceneError> {
    let sent = |scene: &&Scene| Scene::empty(filter).apply(&scene.thinned(filter).unwrap().whole());
    let unseen = scenes.iter().filter(|_| filter.thinning() > 0).map(|scene| scene.unseen(filter));
    filter.census(&scenes.iter().map(sent).collect::<Result<Vec<_>, _>>()?, &Vec::from_iter(unseen))
}

#[test]
fn a_delta_adds_replaces_and_removes() {
    let before = Scene::default().apply(&delta(&[(1, "a"), (3, "b"), (5, "c"), (9, "d")])).unwrap();
    let after = before.apply(&delta(&[(0, "x"), (3, ""), (5, "yy")])).unwrap();
    assert_eq!(after.whole(), delta(&[(0, "x"), (1, "a"), (5, "yy"), (9, "d")]));
    assert_eq!(before.apply(&delta(&[(2, "x"), (2, "y")])), Err(SceneError));
    for padding in [(3, "b"), (4, "")] {
        assert_eq!(before.apply(&delta(&[padding])), Err(SceneError));
    }
}

#[test]
fn a_key_holds_any_id_and_part() {
    for (id, part) in [(0, 0), (1, 127), (0xab_cdef, 128), ((1 << 24) - 1, 255)] {
        let key = SightKey::new(id, part);
        assert_eq!((key.entity(), key.part(), key.is_fixture()), (id, part, part >= 128));
    }
}

#[test]
fn a_corner_has_four_areas_around_it() {
    let areas = Area { x: 255, y: 0 }.surroundings(256);
    assert_eq!(areas.len(), 4);
    assert!(areas.iter().all(|&area| Area::of_leaf(area.leaf()) == area));
}

#[test]
fn one_change_makes_one_new_leaf_however_large_the_scene() {
    let before = scene_of(0..100_000);
    let after = before.apply(&SceneDelta::new([(SightKey::new(77, 0), "step")])).unwrap();
    let leaves = before.leaves().zip(after.leaves());
    let copied: Vec<_> = leaves.filter(|(old, new)| !std::ptr::eq(*old, *new)).collect();
    assert!(matches!(copied[..], [(_, new)] if new.len() <= 4096));
}

#[test]
fn whatever_ids_a_crowd_has_a_viewer_is_shown_itself_and_no_more_than_the_bound() {
    let few = scene_of([1, 2, 3, 9, 17, 21]);
    // The second crowd has picked the ids that are most like the viewer's.
    for crowd in [scene_of(0..215_000), scene_of((0..30_000).map(|at| at << 9 | 5))] {
        let scenes = [&few, &crowd, &Scene::default()];
        let (filter, wider) = CrowdMeter::default().choose(Tick(0), 5, &scenes);
        let seen = crowd.thinned(filter).unwrap();
        assert!((CROWD_MAX.count / 2..=CROWD_MAX.count).contains(&seen.citizen_count()));
        assert!([(5, 0), (7, 128)].iter().all(|it| seen.get(SightKey::new(it.0, it.1)).is_some()));
        let census = census(&scenes, filter).unwrap();
        assert_eq!(census.hashes, scenes.map(Scene::hash));
        assert_eq!(census.citizen_count, crowd.citizen_count() + 6);
        assert_eq!(census.wider, wider);
    }
}

#[test]
fn a_crowd_may_be_thinned_only_as_far_as_the_rule_says() {
    let allowed = |meter: &CrowdMeter, tick, count| {
        let scenes = [&scene_of(8..count), &scene_of(0..8)];
        let is_allowed = |&thinning: &u8| {
            let census = census(&scenes, CrowdFilter::new(5, thinning).unwrap());
            census.is_ok_and(|census| meter.allows(tick, thinning, census.wider))
        };
        let allowed = Vec::from_iter((0..6).filter(is_allowed));
        assert_eq!(allowed.last(), Some(&meter.choose(tick, 5, &scenes).0.thinning()));
        allowed
    };
    let mut meter = CrowdMeter::default();
    assert_eq!(
        [12_000, 12_001, 24_001, 24_002].map(|it| allowed(&meter, Tick(1), it)),
        [[0], [1], [1], [2]]
    );

    meter.record(Tick(1), 2, CrowdSize { count: 1, bytes: 700_001 }, &[]);
    assert_eq!(allowed(&meter, Tick(200), 7_000), [0, 1, 2]);
    assert_eq!(allowed(&meter, Tick(200), 3_001), [0, 1]);
    assert_eq!(allowed(&meter, Tick(200), 3_000), [0]);
    assert_eq!(allowed(&meter, Tick(201), 7_000), [0]);

    let bytes = |length| SceneDelta(vec![0; length].into());
    meter.record(
        Tick(201),
        0,
        CrowdSize::default(),
        &[SceneUpdate::Whole(bytes(2_000_000)), SceneUpdate::Delta(bytes(450_000))],
    );
    meter.record(Tick(202), 0, CrowdSize::default(), &[SceneUpdate::Delta(bytes(150_000))]);
    assert_eq!(allowed(&meter, Tick(203), 7_000), [0]);
    meter.record(Tick(203), 0, CrowdSize::default(), &[SceneUpdate::Delta(bytes(150_001))]);
    assert_eq!(allowed(&meter, Tick(204), 7_000), [0, 1]);
}

#[test]
fn a_witness_cannot_pass_a_citizen_off_as_unseen_or_show_one_that_is() {
    let (crowd, few, filter) =
        (scene_of(8..13_000), scene_of(0..4), CrowdFilter::new(1, 1).unwrap());
    let (seen, mut unseen) =
        (crowd.thinned(filter).unwrap(), [&crowd, &few].map(|it| it.unseen(filter)));
    let hidden = scene_of([1]).thinned(filter).unwrap();
    unseen[1].rest = SceneDelta::new([0, 2, 3].map(|id| (SightKey::new(id, 0), BODY)));
    assert!(filter.census(&[seen, hidden], &unseen).is_err());
    // The next witness would send no changes to that one, and be blamed for it.
    assert_eq!(Scene::empty(filter).apply(&few.whole()), Err(SceneError));
}
