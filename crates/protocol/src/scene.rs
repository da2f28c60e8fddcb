//! A scene is all that is visible in one area. It is kept in the very bytes that are hashed and sent.
//!
//! Those bytes are entries `key (u32) || length (u8) || sight`, by rising key. A delta has the same
//! form, and there an entry of length 0 removes its key.

use crate::{
    Domain, EntityId, Hash, Header,
    merkle::{BadProof, Proof},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;

/// Room for 256 x 256 areas.
pub const SCENE_DEPTH: u8 = 8;

/// 32 x 32 tiles of the map.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserializeBounded,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Area {
    pub x: u8,
    pub y: u8,
}

impl Area {
    /// Its leaf in the scenes tree. The bits of x and y alternate, so neighbours share most of a proof.
    pub fn leaf(self) -> u32 {
        let spread = |byte: u8| {
            let bits = u32::from(byte);
            let bits = (bits | bits << 4) & 0x0f0f;
            let bits = (bits | bits << 2) & 0x3333;
            (bits | bits << 1) & 0x5555
        };
        spread(self.x) | spread(self.y) << 1
    }

    pub fn of_leaf(leaf: u32) -> Self {
        let gather = |bits: u32| (0..8).map(|bit| ((bits >> (2 * bit) & 1) as u8) << bit).sum();
        Self { x: gather(leaf), y: gather(leaf >> 1) }
    }

    /// The 3 x 3 areas around it that are on the map, by rising leaf.
    pub fn surroundings(self, areas_per_side: u32) -> Vec<Self> {
        let near = |at: u8| {
            (at.saturating_sub(1)..=at.saturating_add(1))
                .filter(move |&at| u32::from(at) < areas_per_side)
        };
        let mut areas: Vec<_> =
            near(self.y).flat_map(|y| near(self.x).map(move |x| Self { x, y })).collect();
        areas.sort_unstable_by_key(|area| area.leaf());
        areas
    }
}

/// Names one visible part of one entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SightKey(pub u32);

impl SightKey {
    pub fn new(entity: EntityId, part: u8) -> Self {
        Self(entity << 8 | u32::from(part))
    }

    pub fn entity(self) -> EntityId {
        self.0 >> 8
    }

    pub fn part(self) -> u8 {
        self.0 as u8
    }
}

/// Bytes from a witness mean nothing until their hash was found under a certified root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Scene(pub Bytes);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct SceneDelta(pub Bytes);

impl Scene {
    pub fn hash(&self) -> Hash {
        if self.0.is_empty() { Hash::EMPTY } else { Domain::SCENE.hash(&self.0) }
    }

    /// As [`Self::hash`] of each, but quicker.
    pub fn hash_each(scenes: &[Self]) -> Vec<Hash> {
        let bytes: Vec<_> = scenes.iter().map(|scene| &scene.0[..]).collect();
        let hashes = Domain::SCENE.hash_each(&bytes).into_iter().zip(scenes);
        hashes.map(|(hash, scene)| if scene.0.is_empty() { Hash::EMPTY } else { hash }).collect()
    }

    pub fn sights(&self) -> impl Iterator<Item = (SightKey, &[u8])> {
        entries(&self.0)
    }

    pub fn apply(&self, delta: &SceneDelta) -> Result<Self, SceneError> {
        let mut next = Vec::with_capacity(self.0.len() + delta.0.len());
        let (mut old, mut changes) = (&self.0[..], &delta.0[..]);
        let mut last_key = None;
        while !changes.is_empty() {
            let (key, change) = take_entry(&mut changes).ok_or(SceneError)?;
            if last_key.replace(key) >= Some(key) {
                return Err(SceneError);
            }
            let run = old;
            let mut kept = 0;
            while let Some((old_key, entry)) = take_entry(&mut { old }).filter(|old| old.0 <= key) {
                old = &old[entry.len()..];
                kept += if old_key < key { entry.len() } else { 0 };
            }
            next.extend_from_slice(&run[..kept]);
            if change.len() > ENTRY_HEAD {
                next.extend_from_slice(change);
            }
        }
        next.extend_from_slice(old);
        Ok(Self(next.into()))
    }
}

impl SceneDelta {
    /// `changes` must rise strictly by key. An empty sight removes its key.
    pub fn new<S: AsRef<[u8]>>(changes: impl IntoIterator<Item = (SightKey, S)>) -> Self {
        let mut bytes = Vec::new();
        for (key, sight) in changes {
            let sight = sight.as_ref();
            bytes.extend_from_slice(&key.0.to_le_bytes());
            bytes.push(sight.len().try_into().expect("a sight is at most 255 bytes"));
            bytes.extend_from_slice(sight);
        }
        Self(bytes.into())
    }

    pub fn changes(&self) -> impl Iterator<Item = (SightKey, &[u8])> {
        entries(&self.0)
    }
}

/// All that is visible in one area.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct SceneProof {
    pub scene: Scene,
    pub proof: Proof,
}

impl SceneProof {
    pub fn verify(&self, area: Area, header: &Header) -> Result<(), BadProof> {
        self.proof.verify(SCENE_DEPTH, &[(area.leaf(), self.scene.hash())], &header.scenes)
    }
}

const ENTRY_HEAD: usize = 5;

#[inline]
fn take_entry<'a>(bytes: &mut &'a [u8]) -> Option<(SightKey, &'a [u8])> {
    let &[a, b, c, d, length] = bytes.first_chunk()?;
    let entry = bytes.split_off(..ENTRY_HEAD + usize::from(length))?;
    Some((SightKey(u32::from_le_bytes([a, b, c, d])), entry))
}

fn entries(mut bytes: &[u8]) -> impl Iterator<Item = (SightKey, &[u8])> {
    std::iter::from_fn(move || {
        take_entry(&mut bytes).map(|(key, entry)| (key, &entry[ENTRY_HEAD..]))
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the delta is cut short or out of order")]
pub struct SceneError;

#[cfg(test)]
mod tests {
    use super::*;

    fn delta(changes: &[(u32, &str)]) -> SceneDelta {
        SceneDelta::new(changes.iter().map(|&(key, sight)| (SightKey(key), sight)))
    }

    #[test]
    fn a_delta_adds_replaces_and_removes() {
        let before =
            Scene::default().apply(&delta(&[(1, "a"), (3, "b"), (5, "c"), (9, "d")])).unwrap();
        let after = before.apply(&delta(&[(0, "x"), (3, ""), (4, ""), (5, "yy")])).unwrap();
        assert_eq!(after.0, delta(&[(0, "x"), (1, "a"), (5, "yy"), (9, "d")]).0);
        assert_eq!(before.apply(&delta(&[(2, "x"), (2, "y")])), Err(SceneError));
    }

    #[test]
    fn a_corner_has_four_areas_around_it() {
        let areas = Area { x: 255, y: 0 }.surroundings(256);
        assert_eq!(areas.len(), 4);
        assert!(areas.iter().all(|&area| Area::of_leaf(area.leaf()) == area));
    }
}
