//! What a lying gateway says of the entities that a stream names.

use super::{Script, honest::HONEST};
use hollowmere_protocol::{
    decode, encode,
    named::{Name, NamedEntity, NamedState, Siblings, ids_of},
    page_hash,
};
use hollowmere_state::World;
use std::collections::BTreeSet;

/// Whatever verifies is true, also after earlier replies that were spoilt.
pub fn named(mut script: Script) {
    let (mut sent, mut held) = (NamedState::default(), NamedState::default());
    let is_honest = script.is_over();
    for saved in &HONEST.ticks {
        let name = |_| Name {
            entity: script.below(12) as u32,
            page: (script.below(4) as u32).checked_sub(1),
        };
        let truth =
            prove(&saved.world, BTreeSet::from_iter((0..4).map(name)).into_iter().collect());
        let frame = script.spoil(&encode(&truth.changes_since(&sent)));
        sent = truth;
        let Some(state) = decode(&frame).ok().and_then(|it| held.after(it).ok()) else {
            return assert!(!is_honest);
        };
        held = state;
        let values = held.verify(&saved.certified.header);
        assert!(values.is_ok() || !is_honest);
        for (Name { entity, page }, value) in values.into_iter().flatten() {
            let truth = match page {
                Some(number) => saved.world.page(entity, number).unwrap(),
                None => saved.world.record(entity),
            };
            assert_eq!(value.as_deref(), truth.as_deref());
        }
    }
}

fn prove(world: &World, names: Vec<Name>) -> NamedState {
    let (mut state, mut siblings) = (NamedState::default(), Vec::new());
    for (id, has_pages) in ids_of(&names) {
        let (proof, hashes) = (world.prove_entity(id), has_pages.then(|| world.page_hashes(id)));
        siblings.push(Siblings::new(id, &proof.proof));
        state.entities.insert(id, NamedEntity::new(proof.record, proof.pages, hashes).into());
    }
    let pages = names.iter().filter_map(|name| world.page(name.entity, name.page?).unwrap());
    let pages = pages.map(|page| (page_hash(&page), page.into())).collect();
    let proof = Siblings::join(&Vec::from_iter(state.entities.keys().copied()), |at| &siblings[at]);
    NamedState { names, pages, proof, ..state }
}
