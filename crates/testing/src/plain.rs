//! A slow second opinion on the hashing of scenes.

use hollowmere_protocol::{Domain, Hash, SceneDelta, SightKey};
use std::collections::BTreeMap;

/// A scene's hash as `docs/reference/protocol.md` defines it, with nothing incremental about it.
pub fn plain_scene_hash(sights: &BTreeMap<SightKey, Vec<u8>>) -> Hash {
    fn node(sights: Vec<(SightKey, &Vec<u8>)>, depth: u32) -> (Hash, [u32; 2]) {
        let count = sights.iter().filter(|(key, _)| key.part() == 0).count() as u32;
        let bytes = SceneDelta::new(sights.iter().copied()).0;
        let size = [count, bytes.len() as u32];
        if bytes.is_empty() {
            return (Hash::EMPTY, size);
        }
        if bytes.len() <= 4096 || depth == 24 {
            return (Domain::SIGHTS.hash(&bytes), size);
        }
        let (left, right) = sights.into_iter().partition(|(key, _)| key.entity() >> depth & 1 == 0);
        (Domain::SPLIT.hash_encoded(&(node(left, depth + 1), node(right, depth + 1))), size)
    }
    if sights.is_empty() {
        return Hash::EMPTY;
    }
    let all = sights.iter().map(|(&key, sight)| (key, sight));
    let (citizens, fixtures) = all.partition(|(key, _)| key.part() < 128);
    Domain::SCENE.hash_encoded(&(node(citizens, 0).0, node(fixtures, 0).0))
}
