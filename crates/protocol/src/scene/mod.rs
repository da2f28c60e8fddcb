//! A scene is all that is visible in one area: citizens, and fixtures such as trees and houses.
//!
//! On the wire a scene is entries `key (u32) || length (u8) || sight`, by rising key.
//! A delta has the same form, and there an entry of length 0 removes its key. In memory a scene is two
//! hash tries (see `trie`), and in a large crowd a player holds only a part of one (see `crowd`).

mod crowd;
#[cfg(test)]
mod tests;
mod trie;

use crate::{
    Area, Domain, EntityId, Hash, Header, Tick,
    merkle::{BadProof, Proof},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
pub use crowd::{CROWD_MAX, Census, CrowdFilter, CrowdMeter, CrowdSize, Unseen};
use smallvec::SmallVec;
use trie::{Builder, ID_BITS, Trie};

/// Room for 256 x 256 areas.
pub const SCENE_DEPTH: u8 = 8;

/// How many tries ahead of a change their memory is asked for.
const TRIES_AHEAD: usize = 8;

/// Names one visible part of one entity. Parts from 128 up are those of fixtures, which a crowd
/// never hides. The others are those of citizens, and a citizen who is visible has a part 0.
///
/// From the top, its bits are the part's highest, the id's 24 in reverse, and the part's other seven.
/// So citizens sort before fixtures, and ids that end in the same bits are neighbours.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SightKey(pub u32);

impl SightKey {
    pub fn new(entity: EntityId, part: u8) -> Self {
        let part = u32::from(part);
        Self((part & 128) << 24 | (entity << 8 >> 8).reverse_bits() >> 1 | part & 127)
    }

    pub fn entity(self) -> EntityId {
        (self.0 >> 7 << 8).reverse_bits()
    }

    pub fn part(self) -> u8 {
        (self.0 >> 24 & 128 | self.0 & 127) as u8
    }

    pub fn is_fixture(self) -> bool {
        self.0 >> 31 == 1
    }

    /// Whether it is the one key by which a citizen is counted.
    pub fn is_citizen(self) -> bool {
        self.part() == 0
    }

    /// Which child of a trie's node at `depth` holds it: that bit of its id.
    fn side(self, depth: u8) -> usize {
        (self.0 >> (30 - depth) & 1) as usize
    }
}

/// An immutable value that shares all but its changes with the scene that it was made from.
/// What came from a witness means nothing until its hash was found under a certified root.
#[derive(Clone, Debug, Default)]
pub struct Scene {
    /// The node of the area's trie at the depth of the filter's thinning.
    citizens: Trie,
    fixtures: Trie,
    filter: CrowdFilter,
}

impl PartialEq for Scene {
    fn eq(&self, other: &Self) -> bool {
        let parts = |scene: &Self| (scene.citizens.hash, scene.fixtures.hash, scene.filter);
        parts(self) == parts(other)
    }
}

/// Changes to a scene. A whole scene travels as the changes to an empty one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct SceneDelta(pub Bytes);

impl Scene {
    pub fn empty(filter: CrowdFilter) -> Self {
        Self { filter, ..Self::default() }
    }

    /// Of a scene that is not thinned. [`CrowdFilter::census`] gives that of any.
    pub fn hash(&self) -> Hash {
        assert_eq!(self.filter.thinning(), 0, "a part of a scene has not the scene's hash");
        scene_hash(&self.citizens.hash, &self.fixtures.hash)
    }

    /// As [`Self::hash`] of each, but quicker.
    pub fn hash_each(scenes: &[Self]) -> Vec<Hash> {
        assert!(scenes.iter().all(|scene| scene.filter.thinning() == 0), "they are not thinned");
        let pairs =
            Vec::from_iter(scenes.iter().map(|it| [it.citizens.hash.0, it.fixtures.hash.0]));
        let inputs = Vec::from_iter(pairs.iter().map(|pair| pair.as_flattened()));
        let hashes = Domain::SCENE.hash_each(&inputs).into_iter().zip(scenes);
        hashes.map(|(hash, scene)| if scene.length() == 0 { Hash::EMPTY } else { hash }).collect()
    }

    pub fn filter(&self) -> CrowdFilter {
        self.filter
    }

    pub fn citizen_count(&self) -> u32 {
        self.citizens.size.count
    }

    /// Of [`Self::whole`], in bytes.
    pub fn length(&self) -> usize {
        self.citizens.size.plus(self.fixtures.size).bytes as usize
    }

    pub fn get(&self, key: SightKey) -> Option<&[u8]> {
        entries(self.leaf_for(key)).find(|entry| entry.key == key).map(Entry::sight)
    }

    fn leaf_for(&self, key: SightKey) -> &[u8] {
        let (trie, depth) = if key.is_fixture() {
            (&self.fixtures, 0)
        } else {
            (&self.citizens, self.filter.thinning())
        };
        trie.descend(key, (depth, ID_BITS), |_| ()).0.leaf()
    }

    /// The addresses of the shared values that a clone or a drop will count, for callers that fetch them into the cache first.
    pub fn allocations(&self) -> impl Iterator<Item = *const u8> {
        [&self.citizens, &self.fixtures].into_iter().filter_map(Trie::allocation)
    }

    /// In the order of their keys.
    pub fn sights(&self) -> impl Iterator<Item = (SightKey, &[u8])> {
        self.leaves().flat_map(entries).map(|entry| (entry.key, entry.sight()))
    }

    /// All of it, as the changes to an empty scene.
    pub fn whole(&self) -> SceneDelta {
        let mut bytes = Vec::with_capacity(self.length());
        for leaf in self.leaves() {
            bytes.extend_from_slice(leaf);
        }
        SceneDelta(bytes.into())
    }

    fn leaves(&self) -> impl Iterator<Item = &[u8]> {
        self.citizens.leaves().chain(self.fixtures.leaves())
    }

    pub fn apply(&self, delta: &SceneDelta) -> Result<Self, SceneError> {
        Ok(Self::apply_each([(self, delta)])?.remove(0))
    }

    /// As [`Self::apply`] for each, but quicker.
    pub fn apply_each<'a>(
        changed: impl IntoIterator<Item = (&'a Self, &'a SceneDelta)>,
    ) -> Result<Vec<Self>, SceneError> {
        let (mut changes, mut scenes) = (Vec::new(), SmallVec::<[_; 9]>::new());
        for (scene, delta) in changed {
            let start = changes.len();
            delta.parse_into(&mut changes)?;
            if !changes[start..].iter().all(|change| scene.filter.passes(change.key)) {
                return Err(SceneError);
            }
            scenes.push((scene, start..changes.len()));
        }
        let tries = scenes.iter().flat_map(|(scene, own)| {
            let own = &changes[own.clone()];
            let (citizens, fixtures) = own.split_at(own.partition_point(|it| !it.key.is_fixture()));
            [(&scene.citizens, scene.filter.thinning(), citizens), (&scene.fixtures, 0, fixtures)]
        });
        let tries: SmallVec<[_; 18]> = tries.collect();
        trie::prefetch_nodes(&tries);
        let mut ahead = tries.iter().map(|(trie, depth, changes)| trie.prefetch(*depth, changes));
        ahead.by_ref().take(TRIES_AHEAD).for_each(drop);
        let mut builder = Builder::default();
        for &(trie, depth, changes) in &tries {
            ahead.next();
            builder.apply(trie, depth, changes)?;
        }
        let mut tries = builder.finish().into_iter();
        let mut next = || tries.next().expect("two tries were planned for each scene");
        let scene = |old: &Self| Self { citizens: next(), fixtures: next(), filter: old.filter };
        Ok(scenes.iter().map(|it| it.0).map(scene).collect())
    }
}

fn scene_hash(citizens: &Hash, fixtures: &Hash) -> Hash {
    if [citizens, fixtures] == [&Hash::EMPTY; 2] {
        return Hash::EMPTY;
    }
    Domain::SCENE.hash([citizens.0, fixtures.0].as_flattened())
}

impl SceneDelta {
    /// `changes` must rise strictly by key. An empty sight removes its key, and each must change something.
    pub fn new<S: AsRef<[u8]>>(changes: impl IntoIterator<Item = (SightKey, S)>) -> Self {
        Self::new_each([changes]).remove(0)
    }

    /// As [`Self::new`] for each, but they share one buffer.
    pub fn new_each<S: AsRef<[u8]>>(
        deltas: impl IntoIterator<Item: IntoIterator<Item = (SightKey, S)>>,
    ) -> Vec<Self> {
        let (mut bytes, mut ranges) = (Vec::new(), Vec::new());
        for changes in deltas {
            let start = bytes.len();
            for (key, sight) in changes {
                let sight = sight.as_ref();
                bytes.extend_from_slice(&key.0.to_le_bytes());
                bytes.push(sight.len().try_into().expect("a sight is at most 255 bytes"));
                bytes.extend_from_slice(sight);
            }
            ranges.push(start..bytes.len());
        }
        let bytes = Bytes::from(bytes.into_boxed_slice());
        ranges.into_iter().map(|range| Self(bytes.slice(range))).collect()
    }

    pub fn changes(&self) -> impl Iterator<Item = (SightKey, &[u8])> {
        entries(&self.0).map(|entry| (entry.key, entry.sight()))
    }

    fn parse(&self) -> Result<Vec<Entry<'_>>, SceneError> {
        let mut changes = Vec::new();
        self.parse_into(&mut changes).map(|()| changes)
    }

    /// Appends to `changes`.
    fn parse_into<'a>(&'a self, changes: &mut Vec<Entry<'a>>) -> Result<(), SceneError> {
        let (mut bytes, mut last_key) = (&self.0[..], None);
        changes.reserve(bytes.len() / 16);
        while !bytes.is_empty() {
            let change = take_entry(&mut bytes).ok_or(SceneError)?;
            if last_key.replace(change.key) >= Some(change.key) {
                return Err(SceneError);
            }
            changes.push(change);
        }
        Ok(())
    }
}

/// What one viewer is shown of one area.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct SceneProof {
    pub thinning: u8,
    pub scene: SceneDelta,
    /// There if `thinning` is not 0.
    pub unseen: Option<Unseen>,
    pub proof: Proof,
}

impl SceneProof {
    /// `proof` is that of the scene's leaf.
    pub fn new(scene: &Scene, viewer: EntityId, proof: Proof) -> Self {
        let (filter, _) = CrowdMeter::default().choose(Tick(0), viewer, &[scene]);
        let (thinning, seen) = (filter.thinning(), scene.thinned(filter));
        let unseen = (thinning > 0).then(|| scene.unseen(filter));
        Self { thinning, scene: seen.expect("the scene is whole").whole(), unseen, proof }
    }

    /// Returns the scene as the viewer is shown it, and how many citizens the area has in all.
    pub fn verify(
        &self,
        area: Area,
        viewer: EntityId,
        header: &Header,
    ) -> Result<(Scene, u32), BadProof> {
        let filter = CrowdFilter::new(viewer, self.thinning).ok_or(BadProof)?;
        let scenes = [Scene::empty(filter).apply(&self.scene).map_err(|_| BadProof)?];
        let census = filter.census(&scenes, self.unseen.as_slice()).map_err(|_| BadProof)?;
        self.proof.verify(SCENE_DEPTH, &[(area.leaf(), census.hashes[0])], &header.scenes)?;
        if !CrowdMeter::default().allows(header.tick, self.thinning, census.wider) {
            return Err(BadProof);
        }
        let [scene] = scenes;
        Ok((scene, census.citizen_count))
    }
}

const ENTRY_HEAD: usize = 5;

#[derive(Clone, Copy)]
struct Entry<'a> {
    key: SightKey,
    /// With the key and the length.
    bytes: &'a [u8],
}

impl<'a> Entry<'a> {
    fn sight(self) -> &'a [u8] {
        &self.bytes[ENTRY_HEAD..]
    }
}

#[inline]
fn take_entry<'a>(bytes: &mut &'a [u8]) -> Option<Entry<'a>> {
    let &[a, b, c, d, length] = bytes.first_chunk()?;
    let bytes = bytes.split_off(..ENTRY_HEAD + usize::from(length))?;
    Some(Entry { key: SightKey(u32::from_le_bytes([a, b, c, d])), bytes })
}

fn entries(mut bytes: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || take_entry(&mut bytes))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the entries are cut short or out of order, change nothing, or break the rule for crowds")]
pub struct SceneError;
