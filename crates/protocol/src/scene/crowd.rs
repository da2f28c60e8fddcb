//! The rule for crowds. An area takes any number of citizens, but a player is shown at most
//! [`CROWD_MAX`] of them: those whose id ends in the same bits as the player's own.
//!
//! Those are one node of each scene's trie, so they come with a proof that none is missing. The nodes
//! above it count their citizens, which proves that the crowd had to be thinned. The rule changes no
//! state and refuses no action, so filling an area keeps nobody out of it.

use super::{
    Scene, SceneDelta, SceneError, SightKey, entries, scene_hash,
    trie::{Builder, ID_BITS, Trie, side, split_summary},
};
use crate::{EntityId, Hash};
use borsh::{BorshDeserializeBounded, BorshSerialize};

/// The most citizens that a player is shown, in all its scenes together.
pub const CROWD_MAX: u32 = 12_000;
/// A crowd of up to this many is never thinned. From here to [`CROWD_MAX`] a gateway keeps the
/// thinning that the player has. Otherwise one citizen who came and went would cost everyone half a crowd.
pub const CROWD_WHOLE: u32 = 10_000;

/// Passes every fixture, and the citizens whose ids end in the same `thinning` bits as the viewer's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CrowdFilter {
    thinning: u8,
    ending: EntityId,
}

/// What leads from the citizens that a filter passes to the hash of all in the scene.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Unseen {
    /// The hash and the count of citizens of each sibling, from the top down.
    pub siblings: Vec<(Hash, u32)>,
    /// If the way down ends early, in a leaf: the leaf's entries that the filter does not pass.
    pub rest: SceneDelta,
}

/// Some scenes as they are without the filter.
pub struct Census {
    pub hashes: Vec<Hash>,
    pub citizen_count: u32,
}

impl CrowdFilter {
    /// `None` if an id has not that many bits.
    pub fn new(viewer: EntityId, thinning: u8) -> Option<Self> {
        (thinning <= ID_BITS).then(|| Self { thinning, ending: viewer % (1 << thinning) })
    }

    /// The filter that the rule allows for these whole scenes, and that is nearest to the thinning `held`.
    pub fn choose(viewer: EntityId, scenes: &[&Scene], held: u8) -> Self {
        let filter = |thinning| Self::new(viewer, thinning).expect("one citizen is no crowd");
        let count = |thinning| -> u32 {
            scenes.iter().map(|scene| scene.count_passing(filter(thinning))).sum()
        };
        let mut thinning = held;
        while thinning > 0 && count(thinning - 1) <= CROWD_WHOLE {
            thinning -= 1;
        }
        while count(thinning) > CROWD_MAX {
            thinning += 1;
        }
        filter(thinning)
    }

    /// One citizen in 2 to this power passes.
    pub fn thinning(self) -> u8 {
        self.thinning
    }

    pub fn passes(self, key: SightKey) -> bool {
        key.is_fixture() || key.entity() % (1 << self.thinning) == self.ending
    }

    /// Completes scenes that have this filter, and checks that the rule allows it. `unseen` has one
    /// item for each scene, or none if nothing is thinned. The hashes are still to be proved.
    pub fn census(self, scenes: &[Scene], unseen: &[Unseen]) -> Result<Census, SceneError> {
        assert!(scenes.iter().all(|scene| scene.filter == self));
        let seen_count: u32 = scenes.iter().map(Scene::citizen_count).sum();
        let unseen_due = if self.thinning == 0 { 0 } else { scenes.len() };
        if seen_count > CROWD_MAX || unseen.len() != unseen_due {
            return Err(SceneError);
        }
        let Some(wider) =
            self.thinning.checked_sub(1).and_then(|less| Self::new(self.ending, less))
        else {
            let hashes = scenes.iter().map(Scene::hash).collect();
            return Ok(Census { hashes, citizen_count: seen_count });
        };

        let (mut census, mut wider_count) = (Census { hashes: Vec::new(), citizen_count: 0 }, 0);
        for (scene, Unseen { siblings, rest }) in scenes.iter().zip(unseen) {
            let rest = rest.parse()?;
            let reached = u8::try_from(siblings.len()).map_err(|_| SceneError)?;
            let is_leaf = reached < self.thinning;
            let is_unseen = |key| is_leaf && !self.passes(key) && self.is_under(key, reached);
            if reached > self.thinning || !rest.iter().all(|entry| is_unseen(entry.key)) {
                return Err(SceneError);
            }
            let mut summary = scene.citizens.summary();
            if is_leaf {
                let seen = Vec::from_iter(scene.citizens.leaves()).concat();
                let mut builder = Builder::default();
                builder.apply(&Trie::of(&seen, reached), reached, &rest);
                let leaf = builder.finish().pop().expect("one trie was planned");
                let keys = leaf.leaves().flat_map(entries).map(|entry| entry.key);
                wider_count +=
                    keys.filter(|&key| key.is_citizen() && wider.passes(key)).count() as u64;
                summary = leaf.summary();
            } else {
                wider_count += u64::from(summary.1) + u64::from(siblings[siblings.len() - 1].1);
            }
            for (depth, &sibling) in (0..reached).zip(siblings).rev() {
                let mut children = [sibling; 2];
                children[side(self.ending, depth)] = summary;
                summary = split_summary(children);
            }
            census.hashes.push(scene_hash(&summary.0, &scene.fixtures.hash));
            census.citizen_count = census.citizen_count.saturating_add(summary.1);
        }
        if wider_count > CROWD_WHOLE.into() { Ok(census) } else { Err(SceneError) }
    }

    /// Whether the key belongs under the node at `depth` on the way down to this filter's citizens.
    fn is_under(self, key: SightKey, depth: u8) -> bool {
        (key.entity() ^ self.ending).is_multiple_of(1 << depth)
    }
}

impl Scene {
    /// What `filter` passes of it. `None` if that is more than it holds.
    pub fn thinned(&self, filter: CrowdFilter) -> Option<Self> {
        if CrowdFilter::new(filter.ending, self.filter.thinning) != Some(self.filter)
            || filter.thinning < self.filter.thinning
        {
            return None;
        }
        let citizens = match self.descend(filter, |_| ()) {
            (trie, reached) if reached == filter.thinning => trie.clone(),
            (leaf, _) => Trie::of(&select(leaf, |key| filter.passes(key)), filter.thinning),
        };
        Some(Self { citizens, fixtures: self.fixtures.clone(), filter })
    }

    /// Of a scene that is not thinned.
    pub fn unseen(&self, filter: CrowdFilter) -> Unseen {
        let mut unseen = Unseen::default();
        let (trie, reached) = self.descend(filter, |it| unseen.siblings.push(it.summary()));
        if reached < filter.thinning {
            unseen.rest = SceneDelta(select(trie, |key| !filter.passes(key)).into());
        }
        unseen
    }

    fn count_passing(&self, filter: CrowdFilter) -> u32 {
        match self.descend(filter, |_| ()) {
            (trie, reached) if reached == filter.thinning => trie.citizen_count,
            (leaf, _) => {
                let keys = entries(leaf.leaf()).map(|entry| entry.key);
                keys.filter(|&key| key.is_citizen() && filter.passes(key)).count() as u32
            }
        }
    }

    fn descend(&self, filter: CrowdFilter, pass: impl FnMut(&Trie)) -> (&Trie, u8) {
        self.citizens.descend(filter.ending, (self.filter.thinning, filter.thinning), pass)
    }
}

fn select(leaf: &Trie, is_wanted: impl Fn(SightKey) -> bool) -> Vec<u8> {
    let wanted = entries(leaf.leaf()).filter(|entry| is_wanted(entry.key));
    Vec::from_iter(wanted.map(|entry| entry.bytes)).concat()
}

impl SceneDelta {
    /// Where each entry starts.
    pub fn starts(&self) -> Vec<u32> {
        let mut end = 0;
        let start = |entry: super::Entry| {
            end += entry.bytes.len();
            (end - entry.bytes.len()) as u32
        };
        entries(&self.0).map(start).collect()
    }

    /// What `filter` passes of it, without reading the rest. `starts` are its own [`Self::starts`].
    pub fn thinned(&self, filter: CrowdFilter, starts: &[u32]) -> Self {
        let first_that_is_not = |is_before: &dyn Fn(SightKey) -> bool| {
            let at = starts.partition_point(|&start| {
                entries(&self.0[start as usize..]).next().is_some_and(|entry| is_before(entry.key))
            });
            starts.get(at).map_or(self.0.len(), |&start| start as usize)
        };
        let least = SightKey::new(filter.ending, 0);
        let start = first_that_is_not(&|key| key < least);
        let end = first_that_is_not(&|key| key < least || !key.is_fixture() && filter.passes(key));
        let fixtures = first_that_is_not(&|key| !key.is_fixture());
        Self([&self.0[start..end], &self.0[fixtures..]].concat().into())
    }
}
