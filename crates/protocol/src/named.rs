//! Entities and pages that a stream names, wherever they are. `docs/reference/protocol.md` specifies the bytes.
//!
//! Every tick proves all of them anew, changed or not, so a gateway can neither hide a change nor show an old value.
//! Both ends keep the last [`NamedState`], and a [`Named`] reply says only how the next one differs.

use crate::{
    ENTITY_DEPTH, EntityId, Hash, Header, entity_leaf,
    merkle::{BadProof, Path, Proof},
    page_hash, pages_hash,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_game::{PAGE_BYTES_MAX, PAGES_MAX};
use std::{collections::BTreeMap, sync::Arc};

pub const NAMES_MAX: usize = 64;
/// A page needs the hashes of all its entity's pages. With this many, a reply stays under 3 MB.
pub const PAGE_NAMES_MAX: usize = 16;
/// More than any record has. A client keeps records before it has verified them.
const RECORD_BYTES_MAX: usize = 16 << 10;

/// An entity's record, or one of its pages.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub struct Name {
    pub entity: EntityId,
    pub page: Option<u32>,
}

impl Name {
    pub const fn entity(entity: EntityId) -> Self {
        Self { entity, page: None }
    }

    pub const fn page(entity: EntityId, number: u32) -> Self {
        Self { entity, page: Some(number) }
    }
}

/// What a tick proves of each name: its bytes, or `None` for a vacant id or a page that does not exist.
pub type NamedValues = BTreeMap<Name, Option<Bytes>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a stream names at most {NAMES_MAX} things, of which {PAGE_NAMES_MAX} may be pages; ids are below 2^24, \
     and page numbers below {PAGES_MAX}"
)]
pub struct BadNames;

/// A list must also rise strictly.
pub fn check_names(names: &[Name]) -> Result<(), BadNames> {
    let pages = names.iter().filter_map(|name| name.page);
    let is_valid = names.len() <= NAMES_MAX
        && names.is_sorted_by(|a, b| a < b)
        && names.iter().all(|name| name.entity >> (2 * ENTITY_DEPTH) == 0)
        && pages.clone().all(|number| number < PAGES_MAX)
        && pages.count() <= PAGE_NAMES_MAX;
    if is_valid { Ok(()) } else { Err(BadNames) }
}

/// Each distinct id of a list, and whether any of its pages is named.
pub fn ids_of(names: &[Name]) -> impl Iterator<Item = (EntityId, bool)> {
    let runs = names.chunk_by(|a, b| a.entity == b.entity);
    runs.map(|run| (run[0].entity, run.iter().any(|name| name.page.is_some())))
}

/// How the named things in the next update's tick differ from those of the connection's last such reply.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Named {
    /// The list that is proved, unless it is the same.
    pub names: Option<Vec<Name>>,
    pub entities: Vec<EntityChange>,
    /// Each is known by its hash.
    pub pages: Vec<Bytes>,
    /// The two parts of one [`Proof`] of all the entities.
    pub present: Vec<u8>,
    pub siblings: HashChanges,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct EntityChange {
    pub id: EntityId,
    pub record: Bytes,
    pub pages: Hash,
    /// Only if one of its pages is named.
    pub page_hashes: Option<HashChanges>,
}

/// A list's new length, and the hashes that differ, by rising place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct HashChanges {
    pub count: u16,
    pub changed: Vec<(u16, Hash)>,
}

impl HashChanges {
    fn between(old: &[Hash], new: &[Hash]) -> Self {
        let places = (0u16..).zip(new.iter().copied());
        let changed = places.filter(|(place, hash)| old.get(usize::from(*place)) != Some(hash));
        let count = new.len().try_into().expect("no list has over 4,096 hashes");
        Self { count, changed: changed.collect() }
    }

    fn applied_to(self, old: &[Hash]) -> Result<Vec<Hash>, BadProof> {
        ensure(u32::from(self.count) <= PAGES_MAX)?;
        let mut hashes = old.to_vec();
        hashes.resize(self.count.into(), Hash::EMPTY);
        for (place, hash) in self.changed {
            *hashes.get_mut(usize::from(place)).ok_or(BadProof)? = hash;
        }
        Ok(hashes)
    }
}

/// An entity as both ends keep it.
#[derive(Debug)]
pub struct NamedEntity {
    pub record: Bytes,
    pub page_hashes: Option<Vec<Hash>>,
    pages: Hash,
    leaf: Hash,
}

impl NamedEntity {
    /// `page_hashes` must hash to `pages`.
    pub fn new(record: Bytes, pages: Hash, page_hashes: Option<Vec<Hash>>) -> Self {
        Self { leaf: entity_leaf(&record, &pages), record, pages, page_hashes }
    }

    pub fn pages_hash(&self) -> Hash {
        self.pages
    }

    pub fn page_hash(&self, number: u32) -> Option<Hash> {
        self.page_hashes.as_ref()?.get(number as usize).copied()
    }
}

/// One leaf's siblings on every level. A proof of several leaves is put together from theirs.
pub struct Siblings(Box<Path>);

impl Siblings {
    /// `proof` must be a true one of that leaf alone.
    pub fn new(id: EntityId, proof: &Proof) -> Self {
        let mut path: Box<Path> = Box::new([[Hash::EMPTY; 4]; _]);
        let places = (0..).zip(path.iter_mut()).flat_map(|(level, family)| {
            let own = id >> (2 * level) & 3;
            (0..).zip(family).filter(move |&(child, _)| child != own).map(|(_, place)| place)
        });
        let listed =
            places.enumerate().filter(|(at, _)| proof.present[at / 8] >> (at % 8) & 1 == 1);
        for ((_, place), hash) in listed.zip(&proof.hashes) {
            *place = *hash;
        }
        Self(path)
    }

    /// `ids` must rise strictly, and `of` gives the siblings of the id at a place among them.
    pub fn join<'a>(ids: &[EntityId], of: impl Fn(usize) -> &'a Self) -> Proof {
        Proof::build(ENTITY_DEPTH, ids, |level, parent| {
            of(ids.partition_point(|id| id >> (2 * level + 2) < parent)).0[usize::from(level)]
        })
    }
}

/// All that one connection names, in one tick. Nothing in it is verified.
#[derive(Default)]
pub struct NamedState {
    pub names: Vec<Name>,
    pub entities: BTreeMap<EntityId, Arc<NamedEntity>>,
    pub pages: BTreeMap<Hash, Bytes>,
    pub proof: Proof,
}

impl NamedState {
    pub fn changes_since(&self, old: &Self) -> Named {
        let kind = |entity: &Arc<NamedEntity>| (entity.leaf, entity.page_hashes.is_some());
        let mut entities = Vec::new();
        for (&id, new) in &self.entities {
            if old.entities.get(&id).map(kind) != Some(kind(new)) {
                let changes = |new| HashChanges::between(old.page_hashes(id), new);
                let page_hashes = new.page_hashes.as_deref().map(changes);
                let (record, pages) = (new.record.clone(), new.pages);
                entities.push(EntityChange { id, record, pages, page_hashes });
            }
        }
        let pages = self.pages.iter().filter(|(hash, _)| !old.pages.contains_key(hash));
        Named {
            names: (self.names != old.names).then(|| self.names.clone()),
            entities,
            pages: pages.map(|(_, page)| page.clone()).collect(),
            present: self.proof.present.clone(),
            siblings: HashChanges::between(&old.proof.hashes, &self.proof.hashes),
        }
    }

    /// Checks all but the proof, which needs the header that follows.
    pub fn after(&self, named: Named) -> Result<Self, BadProof> {
        let names = named.names.unwrap_or_else(|| self.names.clone());
        check_names(&names).map_err(|_| BadProof)?;
        ensure(named.entities.len() <= NAMES_MAX && named.pages.len() <= PAGE_NAMES_MAX)?;
        let mut known_entities = self.entities.clone();
        for EntityChange { id, record, pages, page_hashes } in named.entities {
            let hashes = page_hashes.map(|it| it.applied_to(self.page_hashes(id))).transpose()?;
            ensure(record.len() <= RECORD_BYTES_MAX)?;
            ensure(hashes.as_ref().is_none_or(|it| pages_hash(it.iter().copied()) == pages))?;
            known_entities.insert(id, NamedEntity::new(record, pages, hashes).into());
        }
        let mut known_pages = self.pages.clone();
        for page in named.pages {
            ensure(page.len() <= PAGE_BYTES_MAX)?;
            known_pages.insert(page_hash(&page), page);
        }

        let (mut entities, mut pages) = (BTreeMap::new(), BTreeMap::new());
        for name in &names {
            let entity = known_entities.get(&name.entity).ok_or(BadProof)?;
            ensure(name.page.is_none() || entity.page_hashes.is_some())?;
            if let Some(hash) = name.page.and_then(|number| entity.page_hash(number)) {
                pages.insert(hash, known_pages.get(&hash).ok_or(BadProof)?.clone());
            }
            entities.insert(name.entity, entity.clone());
        }
        let hashes = named.siblings.applied_to(&self.proof.hashes)?;
        Ok(Self { names, entities, pages, proof: Proof { present: named.present, hashes } })
    }

    /// For a state that [`Self::after`] returned.
    pub fn verify(&self, header: &Header) -> Result<NamedValues, BadProof> {
        let leaves = Vec::from_iter(self.entities.iter().map(|(&id, entity)| (id, entity.leaf)));
        self.proof.verify(ENTITY_DEPTH, &leaves, &header.entities)?;
        let value = |name: Name| {
            let entity = &self.entities[&name.entity];
            match name.page {
                Some(number) => entity.page_hash(number).map(|hash| self.pages[&hash].clone()),
                None => Some(entity.record.clone()).filter(|record| !record.is_empty()),
            }
        };
        Ok(self.names.iter().map(|&name| (name, value(name))).collect())
    }

    fn page_hashes(&self, id: EntityId) -> &[Hash] {
        self.entities.get(&id).and_then(|entity| entity.page_hashes.as_deref()).unwrap_or_default()
    }
}

fn ensure(holds: bool) -> Result<(), BadProof> {
    if holds { Ok(()) } else { Err(BadProof) }
}
