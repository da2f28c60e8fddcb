//! Pins `vectors/social.json`. After a deliberate change, write it again with `UPDATE_VECTORS=1`.

use super::*;
use hollowmere_protocol::{WorldParams, keys::SecretKey};
use hollowmere_social::{Directory, look_of, to_handle};
use serde_json::{Value, json};

const ADDRESS: Address = Address { world: Hash([7; 32]), from: 5, to: 70_000 };
const TEXT: &str = "Meet me by the mere.\nGrüße, Ada 🌲";

fn public(seed: u8) -> PublicKey {
    SecretKey::from_seed(&[seed; 32]).public()
}

#[test]
fn each_reader_opens_a_letter_and_nobody_else_does() {
    let sealed = seal(ADDRESS, &[public(1), public(2)], TEXT).unwrap();
    let opened = [1, 2, 3].map(|seed| open(ADDRESS, &[seed; 32], &sealed));
    assert_eq!(opened, [Some(TEXT.into()), Some(TEXT.into()), None]);
    assert!(!sealed.windows(4).any(|part| part == b"Meet"));
    assert_ne!(seal(ADDRESS, &[public(1), public(2)], TEXT).unwrap()[1..33], sealed[1..33]);
}

#[test]
fn a_letter_that_is_changed_cut_or_posted_by_another_does_not_open() {
    let sealed = seal(ADDRESS, &[public(1), public(2)], TEXT).unwrap();
    for at in 0..sealed.len() {
        let mut changed = sealed.clone();
        changed[at] ^= 0x80;
        assert_eq!(open(ADDRESS, &[1; 32], &changed), None);
        assert_eq!(open(ADDRESS, &[1; 32], &sealed[..at]), None);
    }
    let elsewhere = Address { world: Hash([8; 32]), ..ADDRESS };
    for other in [Address { from: 6, ..ADDRESS }, Address { to: 6, ..ADDRESS }, elsewhere] {
        assert_eq!(open(other, &[1; 32], &sealed), None);
    }
}

#[test]
fn the_longest_text_fills_a_verb_for_any_number_of_owners() {
    for count in 1..=8 {
        let readers = Vec::from_iter((1..=count).map(public));
        let text = "x".repeat(text_bytes_max(readers.len()));
        assert_eq!(seal(ADDRESS, &readers, &text).unwrap().len(), SEALED_BYTES_MAX);
        for bad in [text.clone() + "x", String::new(), "\u{1b}[2J".into(), "\u{9b}".into()] {
            assert_eq!(seal(ADDRESS, &readers, &bad), Err(Error::BadText(text.len())));
        }
    }
}

/// Bytes that are no point, and a point of small order.
fn useless_keys() -> [PublicKey; 2] {
    [2, 1].map(|y| PublicKey(std::array::from_fn(|at| if at == 0 { y } else { 0 })))
}

#[test]
fn a_key_that_anybody_or_nobody_holds_gets_no_wrap() {
    assert_eq!(seal(ADDRESS, &useless_keys(), TEXT), Err(Error::NoReader));
}

/// What a writer's own program could post, and no library writes.
fn steering_a_terminal() -> Vec<u8> {
    let mut head = seal_with(ADDRESS, &[public(1)], "x", [3; 32], [4; 16]).unwrap();
    head.truncate(HEAD_BYTES + SECRET_BYTES);
    let cipher = cipher(&context(ADDRESS, head[1..].first_chunk().unwrap()), [4; 16]);
    encrypt(head, &cipher, b"\x1b[2J")
}

#[test]
fn the_committed_vectors_are_what_this_code_gives() {
    let world = WorldParams::derive(1, 60, 800, 1);
    let ids_used = world.first_ids()[1].end + 256;
    let directory = Directory::below_slots(&world, ids_used).unwrap();
    let typed = [
        "ada",
        " @Ada ",
        "a_d_4",
        "acla",
        "wilma_99",
        "vv1lrnagq",
        "z2e3s5b68t7o0uv",
        "ab",
        "4da",
        "аda",
        "\u{212a}im",
        "a da",
        "a2345678901234567890",
        "a23456789012345678901",
    ];
    let handles = typed.map(|typed| {
        let handle = to_handle(typed);
        let look = handle.as_ref().map(|it| String::from_utf8(look_of(it)).unwrap());
        let id = handle.as_ref().map(|it| directory.id_of(it));
        json!({ "typed": typed, "handle": handle, "look": look, "id": id })
    });
    let readers = [public(1), useless_keys()[0], useless_keys()[1], public(2)];
    let sealed = seal_with(ADDRESS, &readers, TEXT, [3; 32], [4; 16]).unwrap();
    assert_eq!(open(ADDRESS, &[1; 32], &steering_a_terminal()), None);
    let made = json!({
        "about": "See docs/reference/social.md. Two of the letter's readers are no usable keys.",
        "params": world, "directory": directory.first, "handles": handles,
        "letter": {
            "world": ADDRESS.world, "from": ADDRESS.from, "to": ADDRESS.to, "text": TEXT,
            "readers": readers, "seeds": [hex::encode([1; 32]), hex::encode([2; 32])],
            "scalar": hex::encode([3; 32]), "secret": hex::encode([4; 16]),
            "sealed": hex::encode(sealed), "not_plain": hex::encode(steering_a_terminal()),
        },
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/social.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{made:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap(), made);
}
