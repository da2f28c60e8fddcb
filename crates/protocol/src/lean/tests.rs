//! Also writes `vectors/lean.json`, which the other clients' tests read.

use super::{
    bits::{Code, Writer},
    *,
};
use crate::{Domain, Scene, SceneDelta, SightKey};
use serde_json::{Value, json};
use std::collections::BTreeMap;

type Sights = BTreeMap<SightKey, Vec<u8>>;

/// A generator of our own, since the vectors must not change with a library's.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u32) -> u32 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as u32 % bound
    }

    fn bytes(&mut self, length: u32, spread: u32) -> Vec<u8> {
        (0..length).map(|_| self.below(spread) as u8).collect()
    }

    /// A goal, the way back to the last goal, and a tick.
    fn walk(&mut self, old: &[u8], tick: u8) -> Vec<u8> {
        let [dx, dy] = [(); 2].map(|()| (self.below(9) as u8).wrapping_sub(4));
        let [x, y] = [old[1].wrapping_add(dx), old[3].wrapping_add(dy)];
        vec![0, x, old[2], y, old[4], dx.wrapping_neg(), dy.wrapping_neg(), tick, 0, 0, 0]
    }

    fn speech(&mut self, tick: u8) -> Vec<u8> {
        const WORDS: [&str; 8] = ["iron ", "for ", "sale ", "wolves ", "a ", "by ", "pond ", "é "];
        let words = (0..1 + self.below(4)).map(|_| WORDS[self.below(8) as usize]);
        let text = String::from_iter(words);
        [&[5, tick, 0, 0, 0, text.len() as u8, 0, 0, 0], text.as_bytes()].concat()
    }

    fn town(&mut self, citizens: u32) -> Sights {
        let mut town = Sights::new();
        for _ in 0..citizens {
            let (id, x, y) = (self.below(1 << 24), self.below(32) as u8, self.below(32) as u8);
            town.insert(SightKey::new(id, 0), self.walk(&[0, x, 2, y, 5], 40));
            town.extend((self.below(3) == 0).then(|| (SightKey::new(id, 2), self.speech(40))));
        }
        for id in (1 << 24) - 20..1 << 24 {
            let sight = [vec![1], self.bytes(4, 32), vec![9; 4 * (id as usize % 2)]].concat();
            town.insert(SightKey::new(id, 128), sight);
        }
        town
    }

    fn news(&mut self, town: &Sights) -> Sights {
        let mut news = Sights::new();
        for (&key, old) in town {
            match (key.part(), self.below(10)) {
                (0, 0..4) => news.insert(key, self.walk(old, 41)),
                (0, 4..7) => news.insert(SightKey::new(key.entity(), 2), self.speech(41)),
                (2 | 128, 0) => news.insert(key, Vec::new()),
                _ => None,
            };
        }
        news
    }

    /// Sights of no game, each of which may be new, changed a little, replaced or removed.
    fn noise(&mut self) -> (Sights, Sights) {
        let [ids, spread, longest, kinds] = [1 << 24, 256, 255, 4].map(|most| {
            let bound = most >> self.below(u32::ilog2(most) + 1);
            1 + self.below(bound.max(1))
        });
        let (mut held, mut news) = (Sights::new(), Sights::new());
        for _ in 0..self.below(300) {
            let key = SightKey::new(self.below(ids), [0, 128, 3, 255][self.below(kinds) as usize]);
            let length = longest - self.below(longest.min(kinds * kinds));
            let mut sight = self.bytes(length, spread);
            sight[0] %= kinds as u8;
            if self.below(3) > 0 {
                held.insert(key, sight.clone());
            }
            sight[self.below(length) as usize] ^= 1 << self.below(8);
            let news_of_it = [None, Some(Vec::new()), Some(self.bytes(length / 2, spread))];
            let sight = news_of_it.get(self.below(6) as usize).cloned().unwrap_or(Some(sight));
            news.extend(sight.map(|sight| (key, sight)));
        }
        (held, news)
    }
}

fn scene(sights: &Sights) -> Scene {
    Scene::default().apply(&SceneDelta::new(sights.clone())).unwrap()
}

#[test]
fn any_delta_comes_back_as_it_was() {
    let (mut dice, mut shrunk_count) = (Dice(1), 0);
    for _ in 0..3_000 {
        let (held, news) = dice.noise();
        let (held, delta) = (scene(&held), SceneDelta::new(news));
        for (held, delta) in [(&held, &delta), (&Scene::default(), &held.whole())] {
            let Some(lean) = shrink(held, delta) else { continue };
            assert_eq!(expand(held, &lean).as_ref(), Ok(delta));
            shrunk_count += 1;
        }
    }
    assert!(shrunk_count > 4_000, "{shrunk_count}");
}

#[test]
fn a_step_in_a_crowd_takes_under_two_bytes() {
    let mut dice = Dice(2);
    let town = dice.town(3_000);
    let steps = Sights::from_iter(dice.news(&town).into_iter().filter(|it| it.0.part() == 0));
    let lean = shrink(&scene(&town), &SceneDelta::new(steps.clone())).unwrap();
    assert!(lean.len() < 2 * steps.len(), "{} bytes for {} steps", lean.len(), steps.len());
}

#[test]
fn a_scene_is_made_lean_only_if_a_player_would_take_it() {
    let of_length = |bytes: usize| {
        let ids = 0..(bytes / 16) as u32;
        SceneDelta::new(Sights::from_iter(ids.map(|id| (SightKey::new(id, 0), vec![7; 11]))))
    };
    let (longest, held) = (of_length(ENTRIES_BYTES_MAX), Scene::default());
    assert_eq!(expand(&held, &shrink(&held, &longest).unwrap()), Ok(longest));
    assert_eq!(shrink(&held, &of_length(ENTRIES_BYTES_MAX + 16)), None);
}

enum Field {
    Bits(u32, u32),
    Number(u32),
    /// Its low bits, and its values. It has high parts.
    Series(u32, Vec<u32>),
    /// A series of zeros, which takes no bits.
    Zeros,
}
use Field::*;

fn bits_of(fields: impl IntoIterator<Item = Field>) -> Vec<u8> {
    let mut out = Writer::default();
    for field in fields {
        match field {
            Bits(count, value) => out.bits(count, value),
            Number(value) => out.number(value),
            Series(low_bits, values) => {
                out.series(Code { low_bits, has_high: true, total_bits: 0 }, values.into_iter());
            }
            Zeros => out.bits(6, 0),
        }
    }
    out.number(0);
    out.finish()
}

/// A table of new citizens with ids from `first`, up to its columns.
fn newcomers(count: u32, first: u32, width: u32) -> Vec<Field> {
    vec![Number(count), Bits(9, 0), Number(first), Zeros, Bits(5, width)]
}

fn constant(byte: u32) -> Vec<Field> {
    vec![Bits(3, 0b100), Bits(8, byte), Zeros]
}

/// Each name says what is wrong with the second bytes, and is just right in the first.
fn edges(held_count: u32) -> Vec<(&'static str, [Vec<u8>; 2])> {
    let join = |parts: [Vec<Field>; 3]| bits_of(parts.into_iter().flatten());
    let unchanged = |count| vec![Bits(count, 0)];
    let place = |place| {
        let head = vec![Number(1), Bits(1, 1), Number(place), Zeros, Bits(5, 0)];
        join([head, constant(0), vec![]])
    };
    let id = |first| join([newcomers(2, first, 1), constant(1), constant(7)]);
    let source = |column| {
        let guessed = vec![Bits(3, 0b110), Bits(5, column), Bits(8, 0), Zeros];
        join([newcomers(1, 0, 1), constant(1), guessed])
    };
    let length = |length| join([newcomers(1, 0, 2), constant(length), unchanged(2)]);
    let step = |value| {
        let column = vec![Bits(3, 0b100), Bits(8, 0), Series(23, vec![value])];
        join([newcomers(1, 0, 1), constant(1), column])
    };
    let low_bits = |count| {
        let column = vec![Bits(3, 0b100), Bits(8, 0), Series(count, vec![1])];
        join([newcomers(1, 0, 1), constant(1), column])
    };
    let tails = |lengths: Vec<u32>, repeat, rank| {
        let lengths = vec![Bits(3, 0b100), Bits(8, 1), Series(0, lengths)];
        let alphabet = [Bits(8, 1), Bits(8, 97), Series(0, vec![rank])];
        let tails = [Series(0, vec![0, repeat])].into_iter().chain(alphabet).collect();
        join([newcomers(2, 0, 0), lengths, tails])
    };
    let rows = |count| join([newcomers(count, 0, 27), constant(27), unchanged(27)]);
    let long_tails = |count| {
        let letters = vec![Zeros, Bits(8, 0), Zeros];
        join([newcomers(count, 0, 0), constant(251), letters])
    };
    vec![
        ("a place beyond the held entries", [held_count - 1, held_count].map(place)),
        ("an id beyond 24 bits", [(1 << 24) - 2, (1 << 24) - 1].map(id)),
        ("a column that follows itself", [0, 1].map(source)),
        ("a sight shorter than the columns", [2, 1].map(length)),
        ("a value beyond 24 bits", [(1 << 24) - 1, 1 << 24].map(step)),
        ("over 24 low bits", [24, 25].map(low_bits)),
        ("a repeat of a later tail", [1, 2].map(|repeat| tails(vec![0, 0], repeat, 0))),
        ("a repeat of another length", [0, 2].map(|step| tails(vec![0, step], 1, 0))),
        ("a letter beyond the alphabet", [0, 1].map(|rank| tails(vec![0, 0], 1, rank))),
        ("over 1 MiB of columns", [1 << 15, (1 << 15) + 1].map(rows)),
        ("over 1 MiB with the tails", [1 << 12, (1 << 12) + 1].map(long_tails)),
        ("16 million rows", [1, (1 << 24) - 1].map(rows)),
        ("a byte after the end", [vec![0], vec![0, 0]]),
        ("no end", [vec![0], vec![]]),
    ]
}

/// The start of the entries' hash, or null if the bytes are refused.
fn verdict(held: &Scene, lean: &[u8]) -> Value {
    json!(expand(held, lean).ok().map(|it| hex::encode(&Domain::PAGE.hash(&it.0).0[..4])))
}

#[test]
fn the_committed_vectors_are_what_this_build_makes() {
    let mut dice = Dice(3);
    let town = dice.town(60);
    let mut pairs = vec![(town.clone(), dice.news(&town)), (Sights::new(), town.clone())];
    let is_short = |it: &(Sights, Sights)| {
        (200..1_500).contains(&SceneDelta::new(it.1.clone()).0.len()) && it.0.len() < 100
    };
    pairs.extend(std::iter::repeat_with(|| dice.noise()).filter(is_short).take(6));
    let scenes = pairs.into_iter().filter_map(|(held, news)| {
        let (held, delta) = (scene(&held), SceneDelta::new(news));
        let lean = shrink(&held, &delta)?;
        let damaged = (0..lean.len().min(400)).map(|at| {
            let mut damaged = lean.to_vec();
            damaged[at] ^= 1 << (at % 8);
            verdict(&held, &damaged).as_str().unwrap_or("-").to_owned()
        });
        let damaged = Vec::from_iter(damaged).join(" ");
        let [held, lean, entries] = [&held.whole().0, &lean, &delta.0].map(hex::encode);
        Some(json!({ "held": held, "lean": lean, "entries": entries, "damaged": damaged }))
    });
    let held = scene(&town);
    let edges = edges(town.len() as u32).into_iter().map(|(name, [right, wrong])| {
        assert!(expand(&held, &right).is_ok() && expand(&held, &wrong).is_err(), "{name}");
        let digest = verdict(&held, &right);
        json!({ "name": name, "right": hex::encode(right), "digest": digest, "wrong": hex::encode(wrong) })
    });
    let vectors = json!({
        "about": "Lean scenes (docs/reference/protocol.md), made by crates/protocol/src/lean/tests.rs. \
            A digest is the first 4 bytes of H(page, the entries), before they are checked as a delta. \
            Word n of `damaged` is the digest once bit n % 8 of byte n is flipped, or - if that is refused. \
            The edges apply to what the first scene holds, and each `wrong` must be refused.",
        "scenes": Vec::from_iter(scenes),
        "edges": Vec::from_iter(edges),
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/lean.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(committed == vectors, "lean scenes changed: every other client must change with them");
}
