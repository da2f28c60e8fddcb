//! Pins `vectors/rules.json`. After a deliberate change, write it again with `UPDATE_VECTORS=1`.

use crate::*;
use serde_json::{Value, json};
use std::{collections::BTreeMap, env, fs};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/rules.json");

/// The first example of each variant, under its name.
#[derive(Default)]
struct Examples(BTreeMap<String, Value>);

impl Examples {
    fn add(&mut self, suffix: &str, value: &impl serde::Serialize, bytes: &[u8]) {
        let value = json!(value);
        // Beyond this, a JSON number is not exact in every language.
        fn is_exact(value: &Value) -> bool {
            match value {
                Value::Number(number) => number.as_u64().is_none_or(|n| n < 1 << 53),
                Value::Array(items) => items.iter().all(is_exact),
                Value::Object(fields) => fields.values().all(is_exact),
                _ => true,
            }
        }
        let variant = value.as_object().and_then(|fields| fields.keys().next().cloned());
        let name = variant.unwrap_or_else(|| value.to_string()) + suffix;
        if is_exact(&value) {
            self.0.entry(name).or_insert(json!({ "bytes": hex::encode(bytes), "value": value }));
        }
    }

    fn list(self) -> Value {
        self.0.into_values().collect()
    }
}

fn encodings(params: &Params) -> [(&'static str, Value); 7] {
    let [mut verbs, mut outcomes, mut records, mut pages, mut seen] = <[Examples; 5]>::default();
    let [mut account_verbs, mut account_outcomes] = <[Examples; 2]>::default();
    let (mut ledger, mut mob) = (MemoryStorage::found(params), Mob::new(params, 1, 35));
    for number in 1..300 {
        let tick = play(params, 1, number);
        for deed in mob.deeds(number, 100, |id| ledger.record(id)) {
            let Some(applied) = apply_alone(&tick, &mut ledger, &deed.action()) else { continue };
            let bytes = applied.outcome;
            if let Some(verb) = AccountVerb::decode(&deed.verb) {
                account_verbs.add("", &verb, &deed.verb);
            }
            match Outcome::decode(&bytes) {
                None => account_outcomes.add("", &AccountOutcome::decode(&bytes).unwrap(), &bytes),
                Some(outcome @ Outcome::Failed(_)) => {
                    outcomes.add(&hex::encode(&bytes), &outcome, &bytes)
                }
                Some(outcome) => {
                    outcomes.add("", &outcome, &bytes);
                    if let Some(verb) = Verb::decode(&deed.verb) {
                        verbs.add("", &verb, &deed.verb);
                    }
                }
            }
        }
    }
    // The mob plays version 1.
    let swap = Verb::Swap { good: Good::Sword, worn: Some(Good::Club) };
    for verb in [Verb::Finish { quest: Quest::Firewood }, swap] {
        verbs.add("", &verb, &verb.encode());
    }
    let (town, social_verbs) = society::example();
    social_verbs.iter().for_each(|verb| verbs.add("", verb, &verb.encode()));
    let directory = town.params.directory().unwrap().ids();
    let handles = town.ledger.records.range(directory).map(|(_, record)| record);
    for bytes in ledger.records.values().chain(handles) {
        let record = Record::decode(bytes).unwrap();
        let is_free = matches!(record, Record::Plot(Plot { owner: None, .. }));
        // A citizen's example has its account among its fields.
        let mut value = json!(record);
        if let Some(account) = Account::of_record(bytes) {
            value["citizen"]["account"] = json!(account);
        }
        let is_dealing = matches!(&record, Record::Citizen(it) if it.offer.is_some() && !it.dealings.orders.is_empty());
        records.add(
            if is_free {
                " free"
            } else if is_dealing {
                " dealing"
            } else {
                ""
            },
            &value,
            bytes,
        );
        for (_, _, bytes) in sights(bytes, Tick(0)) {
            seen.add("", &Sight::decode(&bytes).unwrap(), &bytes);
        }
    }
    let mut short_first: Vec<_> = ledger.pages.values().collect();
    short_first.sort_by_key(|bytes| bytes.len());
    for bytes in short_first {
        let page = Page::decode(bytes).unwrap();
        if page.written > 0 {
            pages.add(&bytes[0].to_string(), &page, bytes);
        }
    }
    let bram = town.params.member(BRAM);
    for number in [bram.lists_page(), bram.mailbox_page(ADA)] {
        let bytes = &town.ledger.pages[&(BRAM, number)];
        let page =
            Hollowmere.describe(&Context::new(params), hollowmere_game::Subject::Page(bytes));
        pages.add("", &page, bytes);
    }
    [
        ("account_verbs", account_verbs),
        ("account_outcomes", account_outcomes),
        ("verbs", verbs),
        ("outcomes", outcomes),
        ("records", records),
        ("pages", pages),
        ("sights", seen),
    ]
    .map(|(name, examples)| (name, examples.list()))
}

fn functions(params: &Params) -> [(&'static str, Value); 10] {
    let inputs = [(0, 0, 0), (1, 2, 3), (u32::MAX, 1 << 31, 77)];
    let hashes = inputs
        .map(|(seed, a, b)| json!({ "seed": seed, "a": a, "b": b, "hash": hash(seed, a, b) }));
    let letter = |x, y| ['.', '=', '~', '#'][terrain(params, Tile { x, y }) as usize];
    let rows = (0..66).map(|y| (0..66).map(|x| letter(x, y)).collect::<String>());
    let walks = (0..16).map(|n| {
        let from = Tile::in_area(Area { x: 0, y: 1 }, 16, 2 * n);
        let goal = Tile { x: hash(1, n, 0) as u16 % 48, y: hash(2, n, 0) as u16 % 70 };
        let walk = Walk::plan(params, from, goal, 100);
        let positions = walk.map(|walk| Vec::from_iter((100..106).map(|now| walk.position(now))));
        json!({ "from": from, "goal": goal, "walk": walk, "positions_from_tick_100": positions })
    });
    let things = params.things_in(Area { x: 0, y: 0 }).take(24);
    let things = things.map(|id| (id, first_record(params, id).unwrap()));
    let (mut creatures, mut resources) = (Vec::new(), Vec::new());
    for (id, record) in things {
        match record {
            Record::Creature(mut it) => {
                (it.wounds, it.struck_at) =
                    ([3, it.kind.row().health_max][creatures.len() % 2], 100);
                let positions = Vec::from_iter((100..132).map(|now| it.position(params, id, now)));
                let health = Vec::from_iter((100..152).map(|now| it.health(now)));
                creatures.push(json!({ "id": id, "creature": it, "positions_from_tick_100": positions, "health_from_tick_100": health }));
            }
            Record::Resource(mut it) => {
                it.full_at =
                    100 + u32::from(it.kind.row().stock_max * it.kind.row().regrowth_ticks);
                let stock = Vec::from_iter((100..122).map(|now| it.stock(now)));
                resources.push(json!({ "resource": it, "stock_from_tick_100": stock }));
            }
            _ => {}
        }
    }
    let first_state = (0..3).chain(params.things().step_by(13)).map(|id| {
        let page = Page::decode(&first_page(params, id, 0)).unwrap();
        let end = hex::encode(page.scroll.last_chunk::<12>().unwrap());
        let page =
            json!({ "kind": page.kind, "scroll_length": page.scroll.len(), "scroll_end": end });
        json!({ "id": id, "record": first_record(params, id), "page_0": (id < 3).then_some(page) })
    });
    let dice = [(1, 0), (1, 1), (900_000, 255)].map(|(citizen, strokes)| {
        let seed: [u8; 32] = std::array::from_fn(|at| (37 * at) as u8);
        let rolls = [Die::Stroke, Die::Answer, Die::Coins, Die::Drops, Die::Guard]
            .map(|die| Dice::new(&seed, citizen, strokes).roll(die, 1000));
        json!({ "seed": hex::encode(seed), "citizen": citizen, "strokes": strokes, "rolls_of_1000": rolls })
    });
    let levels = [0, 30, 31, 8990, 8991, 732_510, 732_511, u32::MAX].map(|xp| {
        let career = Career { xp: Experience { combat: xp, ..<_>::default() }, ..<_>::default() };
        json!({ "xp": xp, "level": career.level(Skill::Combat), "health_max": career.health_max() })
    });
    let regions = [1, 2, 3, 4, 7].map(|areas_per_side| {
        let params = Params(WorldParams { areas_per_side, ..params.0 });
        let regions = (0..params.area_count()).map(|number| params.region(params.area(number)));
        json!({ "areas_per_side": areas_per_side, "row_by_row": Vec::from_iter(regions) })
    });
    let mut window = Window::default();
    [5, 600, 90, 599, 130].into_iter().for_each(|sequence| window.mark_used(sequence));
    let used = [5, 88, 89, 90, 130, 517, 599, 600, 601].map(|n| (n, window.is_used(n)));
    [
        ("hashes", hashes.into_iter().collect()),
        ("terrain_rows", rows.collect()),
        ("walks", walks.collect()),
        ("creatures", creatures.into()),
        ("resources", resources.into()),
        ("first_state", first_state.collect()),
        ("dice", dice.into()),
        ("levels", levels.into()),
        ("regions", regions.into()),
        ("windows", json!([{ "window": window, "is_used": used }])),
    ]
}

/// Ticks of one market from an empty book, with their actions in the order of the turns.
fn auctions() -> (&'static str, Value) {
    let (mut story, mut random) = (Story::new(), hollowmere_testing::Random(2));
    let (book_id, head_id) = (story.params.book(Good::Wood), story.params.spare_list());
    let ticks = (0..40).map(|_| {
let verbs = market::haggling(&story, &mut random);
let outcomes = story.tick(&verbs);
let actions = Vec::from_iter(verbs.iter().zip(outcomes).map(|((id, verb), outcome)| (id, hex::encode(verb.encode()), hex::encode(outcome.encode()))));
let (seed, book) = (hex::encode(seed_of(story.now)), market::book(&story));
json!({ "tick": story.now, "seed": seed, "book_id": book_id, "head_id": head_id, "citizen_verb_outcome": actions, "book": book })
});
    ("auctions", ticks.collect())
}

#[test]
fn the_committed_vectors_are_what_the_rules_give() {
    let params = Params(WorldParams::derive(0x1234_5678_9abc, 60, 800, 1));
    let about = "See docs/rules.md. In terrain_rows . is grass, = road, ~ water and # a boulder.";
    let mut text = format!("{{\n\"about\": {},\n\"params\": {}", json!(about), json!(params.0));
    // One example to a line, so that a change shows as a small diff.
    for (name, examples) in
        functions(&params).into_iter().chain([auctions()]).chain(encodings(&params))
    {
        let lines = Vec::from_iter(examples.as_array().unwrap().iter().map(|it| format!("  {it}")));
        text += &format!(",\n\"{name}\": [\n{}\n]", lines.join(",\n"));
    }
    text += "\n}\n";
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(PATH, &text).unwrap();
    }
    let [committed, made] = [fs::read_to_string(PATH).unwrap(), text]
        .map(|text| serde_json::from_str::<Value>(&text).unwrap());
    assert!(committed == made, "the rules' bytes changed");
    let count = |name: &str| made[name].as_array().unwrap().len();
    assert_eq!(["verbs", "outcomes", "records", "pages", "sights"].map(count), [25, 37, 10, 5, 7]);
    assert_eq!(["account_verbs", "account_outcomes"].map(count), [4, 8]);
}
