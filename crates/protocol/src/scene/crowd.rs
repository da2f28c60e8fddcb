//! The rule for crowds. An area takes any number of citizens, but if they are too many, or change
//! too fast, a player is shown only those whose id ends in the same bits as the player's own.
//!
//! Those are one node of each scene's trie, so they come with a proof that none is missing. The nodes
//! above it state their size, and the player has seen the changes, so it also knows that the crowd
//! had to be thinned. The rule changes no state and refuses no action: filling an area keeps nobody out.

use super::{
    ENTRY_HEAD, Entry, Scene, SceneDelta, SceneError, SightKey, entries, scene_hash,
    trie::{Builder, ID_BITS, Trie, split_summary},
};
use crate::{EntityId, Hash, Tick, api::SceneUpdate};
use borsh::{BorshDeserializeBounded, BorshSerialize};

/// The most that a player is shown, in all its scenes together. The count bounds what a page has to
/// draw, and the bytes what a phone has to fetch: 3 s at 2 Mbit/s. 7,000 ordinary players take half of that.
pub const CROWD_MAX: CrowdSize = CrowdSize { count: 12_000, bytes: 700_000 };
/// Changes beyond this many bytes a tick thin a crowd further: 2 Mbit/s at the usual tick length.
const BYTES_PER_TICK: u32 = 150_000;
/// Beyond that rate, once. Enough for 7,000 citizens to arrive in one tick.
const BURST_BYTES: u32 = 300_000;
/// How long a thinning may outlast its cause. Widening costs whole scenes, and without this a
/// few citizens who come and go could have them sent in every other tick.
const HOLD_TICKS: u64 = 200;

/// Of some citizens' entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct CrowdSize {
    pub count: u32,
    pub bytes: u32,
}

impl CrowdSize {
    pub(super) fn of<'a>(entries: impl Iterator<Item = Entry<'a>>) -> Self {
        let size = |entry: Entry| Self {
            count: entry.key.is_citizen().into(),
            bytes: entry.bytes.len() as u32,
        };
        entries.map(size).fold(Self::default(), Self::plus)
    }

    /// Saturates, since a witness can claim any size.
    pub(super) fn plus(self, other: Self) -> Self {
        Self {
            count: self.count.saturating_add(other.count),
            bytes: self.bytes.saturating_add(other.bytes),
        }
    }

    fn is_too_large(self) -> bool {
        self.count > CROWD_MAX.count || self.bytes > CROWD_MAX.bytes
    }
}

/// What one player's updates so far allow of thinning. The gateway keeps one to decide, and the player to check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CrowdMeter {
    /// Of the last update.
    thinning: u8,
    debt_bytes: u32,
    /// For each thinning, the first tick in which it is no longer allowed.
    allowed_until: [Tick; ID_BITS as usize + 1],
}

impl CrowdMeter {
    pub fn thinning(&self) -> u8 {
        self.thinning
    }

    /// Whether this meter would choose in `tick` as a new one does, after an update that was not thinned.
    pub fn is_calm(&self, tick: Tick) -> bool {
        self.thinning == 0 && self.allowed_until.iter().all(|&until| until <= tick)
    }

    /// Without the thinnings that are no longer allowed in `tick`, so that meters which choose alike are equal.
    pub fn as_of(self, tick: Tick) -> Self {
        let live = |until| if tick < until { until } else { Tick(0) };
        Self { allowed_until: self.allowed_until.map(live), ..self }
    }

    /// Whether a crowd may be thinned to `thinning` in `tick`, if one bit less shows `wider`.
    pub fn allows(&self, tick: Tick, thinning: u8, wider: CrowdSize) -> bool {
        let mut deeper = self.allowed_until.iter().skip(thinning.into());
        // A crowd that could be sent whole in every tick is never thinned.
        thinning == 0
            || wider.is_too_large()
            || wider.bytes > BYTES_PER_TICK && deeper.any(|&until| tick < until)
    }

    /// The thinnest filter that is allowed for these whole scenes, and what one bit less would show.
    pub fn choose(
        &self,
        tick: Tick,
        viewer: EntityId,
        scenes: &[&Scene],
    ) -> (CrowdFilter, CrowdSize) {
        let (mut filter, mut wider) = (CrowdFilter::default(), CrowdSize::default());
        loop {
            let sizes = scenes.iter().map(|scene| scene.size_passing(filter));
            let size = sizes.fold(CrowdSize::default(), CrowdSize::plus);
            if !self.allows(tick, filter.thinning + 1, size) {
                return (filter, wider);
            }
            filter =
                CrowdFilter::new(viewer, filter.thinning + 1).expect("one citizen is no crowd");
            wider = size;
        }
    }

    /// Only deltas count. A witness cannot pad those, since each of their entries must change something.
    /// They count by their full length, so none of `scenes` may be lean.
    pub fn record(&mut self, tick: Tick, thinning: u8, wider: CrowdSize, scenes: &[SceneUpdate]) {
        let deltas = scenes.iter().filter(|scene| !scene.is_whole());
        self.record_bytes(tick, thinning, wider, deltas.map(|it| it.bytes().len()).sum());
    }

    /// As [`Self::record`], given the length of the deltas.
    pub fn record_bytes(&mut self, tick: Tick, thinning: u8, wider: CrowdSize, bytes: usize) {
        let debt_bytes = (self.debt_bytes + bytes as u32).saturating_sub(BYTES_PER_TICK);
        let until = tick.saturating_add(HOLD_TICKS);
        if debt_bytes > BURST_BYTES {
            self.allowed_until[usize::from(ID_BITS.min(thinning + 1))] = until;
        }
        if wider.is_too_large() {
            self.allowed_until[usize::from(thinning)] = until;
        }
        self.thinning = thinning;
        self.debt_bytes = debt_bytes.min(BURST_BYTES);
    }
}

/// Passes every fixture, and the citizens whose ids end in the same `thinning` bits as the viewer's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CrowdFilter {
    thinning: u8,
    /// The least key of a citizen that passes.
    first: SightKey,
}

/// What leads from the citizens that a filter passes to the hash of all in the scene.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Unseen {
    /// The hash and the size of each sibling, from the top down.
    pub siblings: Vec<(Hash, CrowdSize)>,
    /// If the way down ends early, in a leaf: the leaf's entries that the filter does not pass.
    pub rest: SceneDelta,
}

/// Some scenes as they are without the filter.
pub struct Census {
    pub hashes: Vec<Hash>,
    pub citizen_count: u32,
    /// What would be shown with one bit less of thinning, or nothing if there is none.
    pub wider: CrowdSize,
}

impl CrowdFilter {
    /// `None` if an id has not that many bits.
    pub fn new(viewer: EntityId, thinning: u8) -> Option<Self> {
        (thinning <= ID_BITS)
            .then(|| Self { thinning, first: SightKey::new(viewer % (1 << thinning), 0) })
    }

    /// One citizen in 2 to this power passes.
    pub fn thinning(self) -> u8 {
        self.thinning
    }

    pub fn passes(self, key: SightKey) -> bool {
        key.is_fixture() || self.is_under(key, self.thinning)
    }

    /// Completes scenes that have this filter, and checks that they show no more than [`CROWD_MAX`]. `unseen` has one
    /// item for each scene, or none if nothing is thinned. The hashes are still to be proved.
    pub fn census(self, scenes: &[Scene], unseen: &[Unseen]) -> Result<Census, SceneError> {
        assert!(scenes.iter().all(|scene| scene.filter == self));
        let seen =
            scenes.iter().map(|it| it.citizens.size).fold(CrowdSize::default(), CrowdSize::plus);
        let unseen_due = if self.thinning == 0 { 0 } else { scenes.len() };
        if seen.is_too_large() || unseen.len() != unseen_due {
            return Err(SceneError);
        }
        let Some(wider) =
            self.thinning.checked_sub(1).and_then(|less| Self::new(self.first.entity(), less))
        else {
            let hashes = Scene::hash_each(scenes);
            return Ok(Census { hashes, citizen_count: seen.count, wider: CrowdSize::default() });
        };

        let mut census =
            Census { hashes: Vec::new(), citizen_count: 0, wider: CrowdSize::default() };
        for (scene, Unseen { siblings, rest }) in scenes.iter().zip(unseen) {
            let rest = rest.parse()?;
            let reached = u8::try_from(siblings.len()).map_err(|_| SceneError)?;
            let is_leaf = reached < self.thinning;
            let is_unseen = |key| is_leaf && !self.passes(key) && self.is_under(key, reached);
            if reached > self.thinning || !rest.iter().all(|entry| is_unseen(entry.key)) {
                return Err(SceneError);
            }
            let mut summary = scene.citizens.summary();
            let wider_size = if is_leaf {
                let seen = Trie::of(&Vec::from_iter(scene.citizens.leaves()).concat(), reached);
                let mut builder = Builder::default();
                builder.apply(&seen, reached, &rest)?;
                let leaf = builder.finish().pop().expect("one trie was planned");
                summary = leaf.summary();
                CrowdSize::of(leaf.leaves().flat_map(entries).filter(|it| wider.passes(it.key)))
            } else {
                summary.1.plus(siblings[siblings.len() - 1].1)
            };
            census.wider = census.wider.plus(wider_size);
            for (depth, &sibling) in (0..reached).zip(siblings).rev() {
                let mut children = [sibling; 2];
                children[self.first.side(depth)] = summary;
                summary = split_summary(children);
            }
            census.hashes.push(scene_hash(&summary.0, &scene.fixtures.hash));
            census.citizen_count = census.citizen_count.saturating_add(summary.1.count);
        }
        Ok(census)
    }

    /// Whether the key belongs under the node at `depth` on the way down to this filter's citizens.
    fn is_under(self, key: SightKey, depth: u8) -> bool {
        (key.0 ^ self.first.0) >> (31 - depth) == 0
    }
}

impl Scene {
    /// How many bytes of deltas these whole scenes can surely take, and still be no crowd that is too large to
    /// show. `None` if they are one now.
    pub fn room_bytes<'a>(scenes: impl Iterator<Item = &'a Self>) -> Option<usize> {
        let size = scenes.map(|it| it.citizens.size).fold(CrowdSize::default(), CrowdSize::plus);
        let newcomers = CROWD_MAX.count.checked_sub(size.count)? as usize;
        Some((CROWD_MAX.bytes.checked_sub(size.bytes)? as usize).min(newcomers * ENTRY_HEAD))
    }

    /// What `filter` passes of it. `None` if that is more than it holds.
    pub fn thinned(&self, filter: CrowdFilter) -> Option<Self> {
        if !self.filter.passes(filter.first) || filter.thinning < self.filter.thinning {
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

    fn size_passing(&self, filter: CrowdFilter) -> CrowdSize {
        match self.descend(filter, |_| ()) {
            (trie, reached) if reached == filter.thinning => trie.size,
            (leaf, _) => CrowdSize::of(entries(leaf.leaf()).filter(|it| filter.passes(it.key))),
        }
    }

    fn descend(&self, filter: CrowdFilter, pass: impl FnMut(&Trie)) -> (&Trie, u8) {
        self.citizens.descend(filter.first, (self.filter.thinning, filter.thinning), pass)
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
        let start = |entry: Entry| {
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
        let least = filter.first;
        let start = first_that_is_not(&|key| key < least);
        let end = first_that_is_not(&|key| key < least || !key.is_fixture() && filter.passes(key));
        let fixtures = first_that_is_not(&|key| !key.is_fixture());
        Self([&self.0[start..end], &self.0[fixtures..]].concat().into())
    }
}
