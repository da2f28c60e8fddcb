//! An entity is a small record and some pages. Its leaf commits to both, and to nothing else.

use crate::{
    Area, Domain, Entity, EntityId, Hash, Header, Tick,
    account::Allowance,
    merkle::{BadProof, Claim, Proof},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;

/// Ids are below 4^12, about 16.8 million.
pub const ENTITY_DEPTH: u8 = 12;

/// A citizen who has not acted for this long is resting, and is in no scene. Three minutes.
const RESTING_AFTER_TICKS: u64 = 300;
/// The part number of a fixture's first sight. Every entity without an account is a fixture.
const FIRST_FIXTURE_PART: u8 = 128;

/// Where an entity is, also if it is resting.
pub fn area_of(record: &[u8]) -> Option<Area> {
    Entity::of_record(record)?.area
}

/// Lends `see` each part of a record that is visible at the tick `now`, with its area and number.
/// As time passes without a change of the record, parts only disappear.
pub fn for_each_sight<'a>(record: &'a [u8], now: Tick, mut see: impl FnMut(Area, u8, &'a [u8])) {
    let Some((Entity { area: Some(area), sights, .. }, account)) = Entity::split_record(record)
    else {
        return;
    };
    let acted_at = Allowance::last_action(account);
    // Nobody acts in tick 0, so a founding citizen rests until its first action.
    if acted_at.is_some_and(|at| at == Tick(0) || now.since(at) >= RESTING_AFTER_TICKS) {
        return;
    }
    for (part, sight) in (0..).zip(&sights) {
        let is_there = !sight.bytes.is_empty();
        match acted_at {
            None if is_there => see(area, FIRST_FIXTURE_PART + part, sight.bytes),
            Some(_) if is_there && sight.until.is_none_or(|until| now.0 < until) => {
                see(area, part, sight.bytes)
            }
            // A citizen is counted by its part 0, and has no other without it.
            Some(_) if part == 0 => return,
            _ => {}
        }
    }
}

pub fn page_hash(page: &[u8]) -> Hash {
    Domain::PAGE.hash(page)
}

/// Pages are numbered from 0, without gaps.
pub fn pages_hash(page_hashes: impl IntoIterator<Item = Hash>) -> Hash {
    let hashes = Vec::from_iter(page_hashes);
    if hashes.is_empty() { Hash::EMPTY } else { Domain::PAGES.hash(Hash::joined(&hashes)) }
}

/// A vacant id has an empty record and no pages.
pub fn entity_leaf(record: &[u8], pages: &Hash) -> Hash {
    if record.is_empty() && *pages == Hash::EMPTY {
        return Hash::EMPTY;
    }
    Hash(Domain::ENTITY.hasher().update(&pages.0).update(record).finalize().into())
}

/// As [`entity_leaf`] of each record and its pages' hash, but quicker.
pub fn entity_leaves(entities: &[(&[u8], Hash)]) -> Vec<Hash> {
    let mut leaves = Domain::ENTITY.hash_each_written(entities, |(record, pages), bytes| {
        bytes.extend_from_slice(&pages.0);
        bytes.extend_from_slice(record);
    });
    for (leaf, (record, pages)) in leaves.iter_mut().zip(entities) {
        if record.is_empty() && *pages == Hash::EMPTY {
            *leaf = Hash::EMPTY;
        }
    }
    leaves
}

/// An entity as it was after some tick, or that its id was vacant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct EntityProof {
    pub record: Bytes,
    pub pages: Hash,
    pub proof: Proof,
}

impl EntityProof {
    pub fn verify(&self, id: EntityId, header: &Header) -> Result<(), BadProof> {
        self.claim(id, header).verify()
    }

    pub fn claim<'a>(&'a self, id: EntityId, header: &'a Header) -> Claim<'a> {
        let leaf = entity_leaf(&self.record, &self.pages);
        Claim::new(&self.proof, ENTITY_DEPTH, &[(id, leaf)], &header.entities)
    }
}

/// One of an entity's pages.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct PageProof {
    pub entity: EntityProof,
    /// Of all its pages.
    pub hashes: Vec<Hash>,
    pub page: Bytes,
}

impl PageProof {
    pub fn verify(&self, id: EntityId, number: u32, header: &Header) -> Result<(), BadProof> {
        let is_listed = self.hashes.get(number as usize) == Some(&page_hash(&self.page));
        if !is_listed || pages_hash(self.hashes.iter().copied()) != self.entity.pages {
            return Err(BadProof);
        }
        self.entity.verify(id, header)
    }
}
