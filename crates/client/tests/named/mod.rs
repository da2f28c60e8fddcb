//! Pins named entities in `vectors/named.json`. `UPDATE_VECTORS=1` rewrites the file.

use hollowmere_protocol::{
    ENTITY_DEPTH, Hash, Header,
    api::{Reply, Request},
    entity_leaf,
    merkle::Tree,
    named::{Name, Named, NamedEntity, NamedState, ids_of},
    page_hash, pages_hash,
};
use serde_json::{Value, json};

use crate::{Story, hex};

const GUILD: u32 = 70_000;
const ALL: [Name; 5] = [
    Name::entity(3),
    Name::entity(4),
    Name::entity(GUILD),
    Name::page(GUILD, 1),
    Name::page(GUILD, 2),
];

/// A board, a stranger, and a guild with pages. Returns the root too.
fn state(names: &[Name], [board, stranger]: [&str; 2], pages: &[&str]) -> (Hash, NamedState) {
    let page = |page: &&str| (page_hash(page.as_bytes()), page.to_string().into());
    let entity = |id| match id {
        3 => (board, Vec::new()),
        9 => (stranger, Vec::new()),
        GUILD => ("guild", pages.iter().map(|it| page(it).0).collect()),
        _ => ("", Vec::new()),
    };
    let leaf = |id| (id, entity_leaf(entity(id).0.as_bytes(), &pages_hash(entity(id).1)));
    let tree = Tree::build(ENTITY_DEPTH, [3, 9, GUILD].map(leaf).into());
    let named = |(id, has_pages): (u32, bool)| {
        let (record, hashes) = entity(id);
        let (record, pages) = (record.to_string().into(), pages_hash(hashes.clone()));
        (id, NamedEntity::new(record, pages, has_pages.then_some(hashes)).into())
    };
    let state = NamedState {
        names: names.into(),
        entities: ids_of(names).map(named).collect(),
        pages: names.iter().filter_map(|name| pages.get(name.page? as usize)).map(page).collect(),
        proof: tree.prove(&Vec::from_iter(ids_of(names).map(|(id, _)| id))),
    };
    (tree.root(), state)
}

#[test]
fn the_committed_vectors_of_named_entities_are_what_this_build_makes() {
    let first = Story::new().committee.founding.first_header();
    let receive = |held: &NamedState, named: &Named, entities| {
        held.after(named.clone())?.verify(&Header { entities, ..first })
    };
    let states = [
        (Hash::EMPTY, NamedState::default()),
        state(&ALL, ["ada leads", "here"], &["charter", "hello"]),
        state(&ALL, ["bo leads", "there"], &["charter", "goodbye"]),
        state(&ALL, ["bo leads", "gone"], &["charter", "goodbye"]),
        state(&ALL[..3], ["bo leads", "gone"], &["charter", "unseen"]),
        state(&ALL, ["", "gone"], &["charter", "unseen", ""]),
    ];
    let honest = |at: usize| states[at].1.changes_since(&states[at - 1].1);
    let replies = (1..states.len()).map(|at| {
        let (root, named) = (states[at].0, honest(at));
        let values = receive(&states[at - 1].1, &named, root).unwrap().into_iter();
        let values =
            values.map(|(name, bytes)| json!([name.entity, name.page, bytes.map(hex::encode)]));
        let request = hex(&Request::Name(states[at].1.names.clone()));
        let (frame, values) = (hex(&Reply::Named(named)), Vec::from_iter(values));
        json!({ "request": request, "frame": frame, "root": root, "values": values })
    });

    type Lie = (&'static str, fn(&mut Named));
    let lies: [Lie; 11] = [
        ("a change is hidden", |it| drop(it.entities.remove(0))),
        ("the last tick again", |it| (it.entities, it.siblings.changed) = Default::default()),
        ("a false record", |it| it.entities[0].record = "cy leads".into()),
        ("a false vacancy", |it| it.entities[0].record.clear()),
        ("a page is left out", |it| it.pages.clear()),
        ("a false page", |it| it.pages = vec!["false".into()]),
        ("a page passes for absent", |it| it.entities[1].page_hashes = None),
        ("an old page", |it| it.entities[1].page_hashes.as_mut().unwrap().changed.clear()),
        ("a hash beyond its list", |it| it.siblings.changed.push((900, Hash::EMPTY))),
        ("a name without its entity", |it| it.names = Some(vec![Name::entity(9)])),
        ("names out of order", |it| it.names = Some(ALL.into_iter().rev().collect())),
    ];
    let lies = lies.map(|(name, lie)| {
        let (root, mut named) = (states[2].0, honest(2));
        lie(&mut named);
        assert!(receive(&states[1].1, &named, root).is_err(), "{name}");
        json!({ "name": name, "frame": hex(&Reply::Named(named)), "root": root })
    });

    let vectors = json!({
        "about": "Cases for \"Named entities\" in docs/reference/protocol.md, made by crates/client/tests/named. \
            `root` is `entities` of the header that follows the frame. Each value is an id, a page's number and the bytes.",
        "replies": Vec::from_iter(replies),
        "lies_after_the_first_reply": lies,
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/named.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(committed == vectors, "the protocol changed: every other client must change with it");
}
