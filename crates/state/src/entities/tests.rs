use super::*;
use crate::{Threads, entity::BLOCK_LEVEL};
use hollowmere_protocol::{entity_leaf, merkle};
use hollowmere_testing::Random;
use std::collections::BTreeMap;

/// A value, and what it should hold.
#[derive(Clone, Default)]
struct Modelled {
    entities: Entities,
    model: BTreeMap<EntityId, (Vec<u8>, Hash)>,
}

/// Near the start and the end of shards and of the tree, and few enough to be hit again and again.
fn ids() -> Vec<EntityId> {
    [0, SHARD_IDS - 12, 5 * SHARD_IDS, (1 << 24) - 24]
        .into_iter()
        .flat_map(|id| id..id + 24)
        .collect()
}

impl Modelled {
    fn changed(&self, random: &mut Random) -> Self {
        let (mut model, mut changes) = (self.model.clone(), Vec::new());
        let rarity = 1 << random.below(6);
        for id in ids() {
            if random.below(rarity) > 0 {
                continue;
            }
            let length_max = 1 << random.below(11);
            let record = vec![random.below(256) as u8; random.below(length_max) as usize];
            let pages = (random.below(3) == 0)
                .then(|| Pages::in_memory(vec![record.clone(); random.below(3) as usize]));
            let old_hash = model.get(&id).map_or(Hash::EMPTY, |old| old.1);
            model.insert(id, (record.clone(), pages.as_ref().map_or(old_hash, Pages::hash)));
            changes.push((id, record, pages));
        }
        let changes =
            changes.iter().map(|it| Change { id: it.0, record: &it.1, pages: it.2.as_ref() });
        let changes = Vec::from_iter(changes);
        let changes = Entities::deal(&Threads::ONE, &[&changes], |it| it.id, |_, &it| Some(it));
        let with =
            self.entities.with_changes(&changes, &Threads::ONE, |_| (), |(), _, _, _| true, drop);
        Self { entities: with.0, model }
    }

    fn get(&self, id: EntityId) -> (Vec<u8>, Hash) {
        self.model.get(&id).cloned().unwrap_or_default()
    }

    fn check(&self) {
        let leaves = self.model.iter().map(|(&id, it)| (id, entity_leaf(&it.0, &it.1)));
        let leaves = Vec::from_iter(leaves.filter(|leaf| leaf.1 != Hash::EMPTY));
        let mut blocks = Vec::from_iter(leaves.iter().map(|leaf| leaf.0 >> (2 * BLOCK_LEVEL)));
        blocks.dedup();
        assert_eq!(self.entities.occupied(BLOCK_LEVEL), blocks);
        let plain = merkle::Tree::build(ENTITY_DEPTH, leaves);
        assert_eq!(self.entities.root(), plain.root());
        for id in ids() {
            let EntityProof { record, pages, proof } = self.entities.prove(id);
            assert_eq!(((record.to_vec(), pages), proof), (self.get(id), plain.prove(&[id])));
        }
    }

    fn check_changes_since(&self, old: &Self) {
        let mut changed = Vec::new();
        self.entities.changes_since(&old.entities, (ENTITY_DEPTH, 0), |id, before, after| {
            let [before, after] = [before, after].map(|it| (it.record.to_vec(), it.pages.hash()));
            changed.extend((before != after).then_some(id));
            assert_eq!((before, after), (old.get(id), self.get(id)));
        });
        assert!(ids().into_iter().filter(|&id| self.get(id) != old.get(id)).eq(changed));
    }
}

/// Changes, reads and drops values of any age, in any order.
fn wander(held: &parking_lot::Mutex<Vec<Modelled>>, seed: u64) {
    let mut random = Random(seed);
    let pick = |random: &mut Random| {
        let held = held.lock();
        let age_max = if random.below(3) == 0 { held.len() } else { 1 };
        held[held.len() - 1 - random.below(age_max as u32) as usize].clone()
    };
    for _ in 0..300 {
        let next = pick(&mut random).changed(&mut random);
        next.check_changes_since(&pick(&mut random));
        pick(&mut random).check();
        let mut held = held.lock();
        held.push(next);
        let drop_count = held.len().saturating_sub(1 + random.below(40) as usize).min(3);
        let remove_one = |_| {
            let at = random.below(held.len() as u32);
            held.remove(at as usize)
        };
        let dropped = Vec::from_iter((0..drop_count).map(remove_one));
        drop(held);
        dropped.iter().for_each(Modelled::check);
    }
}

#[test]
fn every_value_keeps_its_records_and_proofs_whatever_is_made_from_it_or_dropped() {
    for seed in 0..8 {
        wander(&vec![Modelled::default()].into(), seed);
    }
}

#[test]
fn a_reader_sees_only_its_own_value_while_other_threads_make_and_drop_others() {
    let held = &vec![Modelled::default()].into();
    std::thread::scope(|scope| {
        (0..6).for_each(|seed| drop(scope.spawn(move || wander(held, seed))))
    });
}

#[test]
fn contents_tell_what_changed_and_spoil_no_value_in_whatever_order_all_are_dropped() {
    for seed in 0..8 {
        let (mut random, mut held, mut saved) =
            (Random(seed), vec![Modelled::default()], Vec::new());
        for _ in 0..200 {
            let parent = &held[random.below(held.len() as u32) as usize];
            if random.below(8) == 0 {
                saved.push((Contents::of(&parent.entities), parent.model.clone()));
            }
            held.push(parent.changed(&mut random));
            while held.len() > 1 + random.below(8) as usize {
                held.remove(random.below(held.len() as u32) as usize).check();
            }
            if saved.len() > 2 {
                saved.remove(random.below(3) as usize);
            }
            let new = &held[held.len() - 1];
            for (contents, model) in &saved {
                let (mut model, mut lists) = (model.clone(), Vec::new());
                contents.changes_in(&new.entities, (ENTITY_DEPTH, 0), |id, before, after| {
                    let [old, new] =
                        [before, after].map(|it| (it.record.to_vec(), it.pages.hash()));
                    assert_eq!(model.insert(id, new).unwrap_or_default(), old);
                    lists.extend(
                        (!after.pages.is_shared_with(before.pages)).then(|| after.pages.hash()),
                    );
                });
                assert!(
                    ids().iter().all(|id| model.remove(id).unwrap_or_default() == new.get(*id))
                );
                assert!(contents.new_pages_in(&new.entities).iter().map(Pages::hash).eq(lists));
            }
        }
    }
}

#[test]
fn contents_keep_one_old_copy_of_each_record_and_no_old_hash() {
    let first = rewrite(&Entities::default(), 0);
    let _contents = Contents::of(&first);
    let newest = (1..20).fold(first, |entities, round| rewrite(&entities, round));
    assert_eq!(newest.shard_of(0).old_record_count(), 100);
    assert_eq!(newest.shard_of(0).old_hash_count(), 0);
}

fn rewrite(entities: &Entities, round: u8) -> Entities {
    let entity = |id| (id, Entity { record: [round].into(), ..Entity::default() });
    entities.with((0..100).map(entity).collect(), &Threads::ONE)
}

#[test]
fn a_value_that_is_held_for_long_keeps_one_old_copy_of_each_entity_and_then_none() {
    let pinned = rewrite(&Entities::default(), 0);
    let newest = (1..200).fold(pinned.clone(), |entities, round| rewrite(&entities, round));
    drop(rewrite(&newest, 255));
    assert_eq!(newest.shard_of(0).old_record_count(), 100);
    assert_eq!((&*pinned.get(7).record, &*newest.get(7).record), (&[0][..], &[199][..]));
    drop(pinned);
    assert_eq!(newest.shard_of(0).old_record_count(), 0);
}
