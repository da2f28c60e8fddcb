//! Immutable versions of one shard, which share one [`Flat`] copy.
//!
//! The flat copy holds one version, the *head*. Every other is a patch on a neighbour that is nearer
//! to the head. A new version becomes the head, and what it replaced becomes its parent's patch. If the
//! parent is not the head, the patches between them are first applied and turned around.
//!
//! No step changes what any version holds, and each is whole before the lock is released. So a
//! reader sees its own version only, whatever is executed or undone meanwhile.

use super::{
    SHARD_IDS,
    flat::{Flat, node_key},
    patch::{Patch, Sparse},
};
use crate::{cache::prefetch, entity::EntityRef, pages::Pages};
use hollowmere_protocol::Hash;
use parking_lot::{RwLock, RwLockReadGuard};
use std::{iter::successors, ops::Range, sync::Arc};

pub(super) struct Version {
    shard: Arc<RwLock<Shard>>,
    /// Into the shard's links.
    number: usize,
}

struct Shard {
    flat: Flat,
    head: usize,
    links: Vec<Link>,
}

#[derive(Default)]
struct Link {
    /// Whether its [`Version`] still exists.
    is_held: bool,
    /// Whether only its records and pages will ever be read. No other version is a patch on such a one.
    lacks_hashes: bool,
    /// The neighbour, and the patch on it. The head has none, nor has a link that is free.
    step: Option<(usize, Box<Patch>)>,
}

impl Default for Version {
    fn default() -> Self {
        Self::alone(Flat::default())
    }
}

impl Version {
    fn alone(flat: Flat) -> Self {
        let shard = Shard { flat, head: 0, links: vec![Link { is_held: true, ..Link::default() }] };
        Self { shard: Arc::new(RwLock::new(shard)), number: 0 }
    }

    pub fn prefetch(&self) {
        prefetch(&*self.shard);
    }

    /// The holder must not block, nor make or drop any version. It may lock others too: this waits only
    /// for a writer that is at work, and a writer waits for no other shard.
    pub fn lock(&self) -> Locked<'_> {
        Locked { shard: self.shard.read_recursive(), number: self.number }
    }

    pub fn read<T>(&self, read: impl FnOnce(View) -> T) -> T {
        read(self.lock().view())
    }

    /// The version that differs from this one by these writes.
    pub fn with<'a>(
        &self,
        records: impl Iterator<Item = (u16, &'a [u8])> + Clone,
        pages: Sparse<Pages>,
        hashes: Sparse<Hash>,
    ) -> Self {
        let shard = &mut *self.shard.write();
        let patches = || shard.view(self.number).patches();
        // Two lines of versions that have grown far apart would drag the flat copy to and fro.
        if patches().map(|patch| patch.records.count()).sum::<usize>() > shard.flat.end().into() {
            let mut flat = shard.flat.clone();
            for patch in Vec::from_iter(patches()).into_iter().rev() {
                apply(&mut flat, patch.clone());
            }
            flat.replace(records, pages, hashes);
            return Self::alone(flat);
        }
        shard.move_head(self.number);
        let undo = shard.flat.replace(records, pages, hashes);
        shard.head = shard.add(Link { is_held: true, ..Link::default() });
        shard.links[self.number].step = Some((shard.head, Box::new(undo)));
        Self { shard: self.shard.clone(), number: shard.head }
    }

    /// A version with the same records and pages, whose hashes mean nothing. Do not make another from it.
    pub fn without_hashes(&self) -> Self {
        let step = Some((self.number, Box::default()));
        let number = self.shard.write().add(Link { is_held: true, lacks_hashes: true, step });
        Self { shard: self.shard.clone(), number }
    }
}

impl Drop for Version {
    fn drop(&mut self) {
        let mut shard = self.shard.write();
        shard.links[self.number].is_held = false;
        let garbage = Vec::from_iter(std::iter::from_fn(|| shard.remove_one()));
        drop(shard);
        garbage.into_iter().for_each(|patch| patch.free());
    }
}

/// Returns the patch that undoes it.
fn apply(flat: &mut Flat, Patch { records, pages, hashes }: Patch) -> Patch {
    flat.replace(records.range(0..SHARD_IDS as u16), pages, hashes)
}

impl Shard {
    fn view(&self, number: usize) -> View<'_> {
        let first = if number == self.head { None } else { self.links[number].step.as_ref() };
        View { shard: self, first }
    }

    fn add(&mut self, link: Link) -> usize {
        // The head has no step either, and may be needed although nobody holds it.
        let is_free = |&number: &usize| {
            number != self.head && !self.links[number].is_held && self.neighbour(number).is_none()
        };
        let free = (0..self.links.len()).find(is_free);
        let number = free.unwrap_or_else(|| {
            self.links.push(Link::default());
            self.links.len() - 1
        });
        self.links[number] = link;
        number
    }

    fn neighbour(&self, number: usize) -> Option<usize> {
        Some(self.links[number].step.as_ref()?.0)
    }

    fn move_head(&mut self, to: usize) {
        let way = successors(Some(to), |&number| self.neighbour(number));
        for number in Vec::from_iter(way.filter(|&number| number != self.head)).into_iter().rev() {
            let (_, mut patch) = self.links[number].step.take().expect("it is not the head");
            *patch = apply(&mut self.flat, *patch);
            self.links[self.head].step = Some((number, patch));
            self.head = number;
        }
    }

    /// Removes a version that nobody holds, unless several others are patches on it. So a version
    /// that is held for long keeps one old copy of each entity, however often that has changed.
    fn remove_one(&mut self) -> Option<Box<Patch>> {
        let numbers = || 0..self.links.len();
        let mut unheld = numbers().filter(|&number| {
            !self.links[number].is_held && (number == self.head || self.neighbour(number).is_some())
        });
        let (number, dependant) = unheld.find_map(|number| {
            let mut dependants = numbers().filter(|&other| self.neighbour(other) == Some(number));
            let first = dependants.next();
            dependants.next().is_none().then_some((number, first))
        })?;
        if number == self.head {
            self.move_head(dependant?);
        }
        let (neighbour, mut patch) = self.links[number].step.take().expect("it is not the head");
        if let Some(Link { step: Some(step), lacks_hashes, .. }) =
            dependant.map(|it| &mut self.links[it])
        {
            step.0 = neighbour;
            step.1.absorb(&mut patch, !*lacks_hashes);
        }
        Some(patch)
    }
}

/// One version, while its shard is locked.
pub(super) struct Locked<'a> {
    shard: RwLockReadGuard<'a, Shard>,
    number: usize,
}

impl Locked<'_> {
    pub fn view(&self) -> View<'_> {
        self.shard.view(self.number)
    }
}

#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    shard: &'a Shard,
    first: Option<&'a (usize, Box<Patch>)>,
}

impl<'a> View<'a> {
    /// From its own towards the head. The first that has an entry is right.
    fn patches(self) -> impl Iterator<Item = &'a Patch> {
        successors(self.first, move |step| self.shard.links[step.0].step.as_ref()).map(|it| &*it.1)
    }

    /// This may hold another version.
    pub fn flat(self) -> &'a Flat {
        &self.shard.flat
    }

    pub fn record(self, place: u16) -> &'a [u8] {
        let patched = self.patches().find_map(|patch| patch.records.get(place));
        patched.unwrap_or_else(|| self.shard.flat.record(place))
    }

    pub fn pages(self, place: u16) -> &'a Pages {
        let patched = self.patches().find_map(|patch| patch.pages.get(place));
        patched.unwrap_or_else(|| self.shard.flat.pages(place))
    }

    pub fn entity(self, place: u16) -> EntityRef<'a> {
        EntityRef { record: self.record(place), pages: self.pages(place) }
    }

    /// The four nodes at `level` under the node `parent`.
    pub fn family(self, level: u8, parent: u32) -> [Hash; 4] {
        let first = node_key(level, 4 * parent);
        let mut family = *self.shard.flat.family(first);
        self.patch_family(first, &mut family);
        family
    }

    /// Appends the [`Self::family`] of each parent, in a loop whose waits for memory overlap.
    pub fn add_families(self, level: u8, parents: &[u32], families: &mut Vec<[Hash; 4]>) {
        let (firsts, start) = (parents.iter().map(|it| node_key(level, 4 * it)), families.len());
        families.extend(firsts.clone().map(|first| self.shard.flat.family(first)));
        if self.first.is_some() {
            firsts.zip(&mut families[start..]).for_each(|(first, it)| self.patch_family(first, it));
        }
    }

    /// Turns the flat copy's family, which begins with the node `first`, into this version's.
    #[inline(always)]
    fn patch_family(self, first: u16, family: &mut [Hash; 4]) {
        let mut is_patched = [false; 4];
        for patch in self.patches() {
            for (key, hash) in patch.hashes.range(first..first + 4) {
                if !std::mem::replace(&mut is_patched[usize::from(key % 4)], true) {
                    family[usize::from(key % 4)] = *hash;
                }
            }
        }
    }

    /// Those of the places at which the two may differ in their pages, or in records if those count, rising.
    pub fn places_apart(self, other: Self, places: Range<u16>, records_count: bool) -> Vec<u16> {
        if !std::ptr::eq(self.shard, other.shard) {
            let end = self.flat().end().max(other.flat().end());
            return Vec::from_iter(places.start..places.end.min(end));
        }
        // Both ways end at the head, and the patches that lie on both change both alike.
        let [mut own, mut theirs] = [self, other].map(|view| Vec::from_iter(view.patches()));
        while own.pop_if(|own| theirs.last().is_some_and(|it| std::ptr::eq(*it, *own))).is_some() {
            theirs.pop();
        }
        let mut is_apart = [0_u64; SHARD_IDS as usize / 64];
        for Patch { records, pages, .. } in own.into_iter().chain(theirs) {
            let of_records = records.places(if records_count { places.clone() } else { 0..0 });
            for place in of_records.chain(pages.keys(places.clone())) {
                is_apart[usize::from(place / 64)] |= 1 << (place % 64);
            }
        }
        let mut apart =
            Vec::with_capacity(is_apart.iter().map(|it| it.count_ones() as usize).sum());
        for (first, mut bits) in (0..).step_by(64).zip(is_apart) {
            while bits != 0 {
                apart.push(first + bits.trailing_zeros() as u16);
                bits &= bits - 1;
            }
        }
        apart
    }

    /// As [`Self::entity`] for each of some rising places, but it reads each patch only once.
    pub fn entities(self, places: &[u16]) -> Vec<EntityRef<'a>> {
        let (Some(&first), Some(&last)) = (places.first(), places.last()) else {
            return Vec::new();
        };
        let flat = &self.shard.flat;
        places.iter().for_each(|&place| flat.prefetch_slot(place));
        let plain = |&place| EntityRef { record: flat.record(place), pages: flat.pages(place) };
        let mut entities = Vec::from_iter(places.iter().map(plain));
        for patch in Vec::from_iter(self.patches()).into_iter().rev() {
            let mut at = 0;
            for (place, record) in patch.records.range(first..last + 1) {
                if advance(places, &mut at, place) {
                    entities[at].record = record;
                }
            }
            at = 0;
            for (place, pages) in patch.pages.range(first..last + 1) {
                if advance(places, &mut at, place) {
                    entities[at].pages = pages;
                }
            }
        }
        entities
    }
}

/// Moves `at` on to the first of the rising `places` that is not below `place`, and says if that is it.
fn advance(places: &[u16], at: &mut usize, place: u16) -> bool {
    *at += places[*at..].iter().take_while(|&&it| it < place).count();
    places.get(*at) == Some(&place)
}

#[cfg(test)]
impl Version {
    /// In all patches of its shard.
    pub fn old_record_count(&self) -> usize {
        let shard = self.shard.read();
        shard.links.iter().filter_map(|link| Some(link.step.as_ref()?.1.records.count())).sum()
    }

    pub fn old_hash_count(&self) -> usize {
        let shard = self.shard.read();
        let patches = shard.links.iter().filter_map(|link| Some(&link.step.as_ref()?.1));
        patches.map(|patch| patch.hashes.keys(0..u16::MAX).count()).sum()
    }
}
