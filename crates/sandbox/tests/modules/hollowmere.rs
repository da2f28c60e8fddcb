//! The game that ships gives the same results as a module as it does natively.

use crate::{
    story::{Observed, Story, built, costly_social_ticks, load, succession},
    tape::{Taped, assert_v8_agrees},
};
use hollowmere_game::{Context, Entity, Subject, WorldParams};
use hollowmere_protocol::{Founding, Inputs, decode};
use hollowmere_rules::{MODULE as MODULE_BYTES, *};
use hollowmere_sandbox::{About, Module};
use hollowmere_state::{Execute, Executor, Hint, Native, Rules, Threads, World, call};
use hollowmere_testing::{Deed, Mob, replica, rewritten};
use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

pub static MODULE: LazyLock<&Module> = LazyLock::new(|| load(MODULE_BYTES));
pub static MODULE_5: LazyLock<&Module> =
    LazyLock::new(|| load(include_bytes!("../../../../vectors/modules/hollowmere-5.wasm")));
const NATIVE: &Native = &Native(&Hollowmere);

pub fn newest(world: &WorldParams) -> Context<'_> {
    Context { version: VERSION_MODULE, ..Context::new(world) }
}

/// The module, which must never need a second try, nor over three quarters of any call's fuel.
pub fn thrifty() -> &'static dyn Rules {
    Observed::leak(*MODULE, |module, context, entry, ledger, fuel| {
        let given = *fuel;
        let ending = module.call(context, entry, ledger, fuel);
        assert!(*fuel > given / 4, "{ending:?} left {fuel} of {given}");
        ending
    })
}

#[test]
fn the_committed_module_is_what_the_source_builds() {
    let is_same = built("hollowmere-rules") == MODULE_BYTES;
    assert!(is_same, "run `cargo xtask modules`, and commit crates/rules/hollowmere.wasm");
}

#[test]
fn the_committed_history_replays_with_the_module_from_the_start_or_from_its_amendment() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/history");
    let read = |name| std::fs::read(format!("{folder}/{name}")).unwrap();
    let founding = Arc::new(Founding::from_json(&read("founding.json")).unwrap());
    let hashes = String::from_utf8(read("state-hashes.txt")).unwrap();
    let ticks: Vec<Vec<Deed>> = decode(&read("actions.bin")).unwrap();
    for (from_version, threads) in [(1, 1), (1, 4), (2, 3)] {
        let (rulebook, threads) =
            (succession(NATIVE, from_version, *MODULE), Threads::new(threads));
        let mut world = World::first(rulebook, founding.first_context(), &threads);
        assert_eq!(world.roots(), founding.first_state);
        let executor = Executor::new(founding.clone(), rulebook, threads);
        let mut header = founding.first_header();
        for (deeds, hash) in ticks.iter().zip(hashes.lines()) {
            let executed =
                executor.execute(&world, &header, &replica::inputs(deeds.clone())).unwrap();
            (world, header) = (executed.world, executed.header);
            assert_eq!(header.state_hash().to_string(), hash, "{:?}", executed.faults);
        }
        assert_eq!(header.tick.0, 130);
    }
}

#[test]
fn a_mob_gets_the_same_hashes_hints_and_descriptions_from_both() {
    let params = WorldParams::derive(11, 800, 5000, 8);
    let context = newest(&params);
    let (mut native, mut boxed) =
        (Story::new(NATIVE, context, 1), Story::new(thrifty(), context, 3));
    let both = [NATIVE as &dyn Rules, *MODULE];
    let assert_described_alike = |subject: Subject| {
        let [native, boxed] = both.map(|rules| rules.describe(&context, subject, 256).unwrap());
        assert_eq!(native, boxed, "{subject:?}");
        usize::from(native.is_some())
    };
    let mut mob = Mob::new(&params, 1, 30);
    for tick in 1..=300 {
        let count = if tick % 3 == 0 { 1000 } else { 20 };
        let inputs = replica::inputs(mob.deeds(tick, count, |id| native.world.record(id)));
        let [own, other] = [&mut native, &mut boxed].map(|story| story.tick(&inputs));
        assert_eq!((own.header, &own.faults), (other.header, &other.faults));

        let calls = Vec::from_iter(inputs.iter().map(|action| call(action)));
        let [native, boxed] = both.map(|rules| {
            let mut hints = vec![Hint::default(); calls.len()];
            rules.hint(&context, &calls, &mut hints);
            hints
        });
        for (call, (native, boxed)) in calls.iter().zip(native.into_iter().zip(boxed)) {
            assert_eq!(native, boxed, "{call:?}");
        }
        if tick == 300 {
            let ids = 0..params.first_ids()[1].end + 100;
            let records = Vec::from_iter(ids.filter_map(|id| own.world.record(id)));
            let entities = Vec::from_iter(records.iter().flat_map(|it| Entity::of_record(it)));
            let pages = Vec::from_iter((0..100).filter_map(|id| own.world.page(id, 0).unwrap()));
            let subjects = [
                Vec::from_iter(calls.iter().map(|call| Subject::Verb(call.verb))),
                Vec::from_iter(own.receipts.iter().map(|it| Subject::Outcome(&it.1.outcome))),
                Vec::from_iter(entities.iter().map(Subject::Entity)),
                Vec::from_iter(entities.iter().map(|it| Subject::Sight(it.sights[0].bytes))),
                Vec::from_iter(pages.iter().map(|it| Subject::Page(it))),
            ];
            for subjects in subjects {
                assert!(subjects.into_iter().map(assert_described_alike).sum::<usize>() > 50);
            }
        }
    }
}

/// Runs a tick under both, in which each citizen that is named makes that trade in wood.
fn trade(
    stories: &mut [Story; 2],
    trades: impl Iterator<Item = (u32, Side, u32, u32)>,
) -> Vec<Outcome> {
    let verbs = trades.map(|(citizen, side, price, amount)| {
        (citizen, Verb::Trade { side, good: Good::Wood, price, amount }.encode())
    });
    let inputs = stories[0].inputs(verbs);
    let [native, boxed] = stories.each_mut().map(|story| story.tick(&inputs));
    assert_eq!((native.header, native.faults), (boxed.header, boxed.faults));
    native.receipts.iter().map(|it| Outcome::decode(&it.1.outcome).unwrap()).collect()
}

/// Natively, these versions have no budgets. So equal hashes show that no settlement has overspent.
#[test]
fn one_trade_settles_a_book_of_fifty_prices_and_so_does_a_full_tick_of_trades() {
    let params = WorldParams::derive(11, 26_000, 27_000, 0);
    let stories = &mut [NATIVE, thrifty()].map(|rules| Story::new(rules, newest(&params), 3));
    trade(stories, (1..=50).map(|price| (price, Side::Buy, price, 1)));
    let holds_enough = |id: &u32| {
        let record = stories[0].world.record(*id).unwrap();
        let record = Record::of_entity(&Entity::of_record(&record).unwrap());
        matches!(record, Some(Record::Citizen(citizen)) if citizen.bag[Good::Wood] >= 50)
    };
    let seller = (100..params.citizens).find(holds_enough).unwrap();
    let swept = trade(stories, [(seller, Side::Sell, 1, 50)].into_iter());
    assert!(matches!(swept[..], [Outcome::Traded { filled: 50, .. }]), "{swept:?}");

    let count = stories[0].committee.founding.tick_work / 2;
    let side = |at: u32| [Side::Buy, Side::Sell][at as usize % 2];
    let outcomes = trade(stories, (0..count).map(|at| (at / 2, side(at), 1 + at * 7 % 47, 1)));
    let traded = outcomes.iter().filter(|it| matches!(it, Outcome::Traded { .. })).count();
    assert!(traded > count as usize * 9 / 10, "{traded} of {count}");
}

/// With the longest record that the rules can make, and so the most to decode and encode.
pub fn burden(story: &mut Story, id: u32, at: Tile, orders: usize) {
    let record = story.world.record(id).unwrap();
    let mut citizen = Citizen::decode(&record).unwrap();
    let all = |amount| Goods::of(&Good::ALL.map(|good| (good, amount)));
    (citizen.name, citizen.bag, citizen.dealings.bound) =
        ("n".repeat(24), all(1 << 40), all(1 << 20));
    citizen.walk = Walk::standing(at, 0);
    citizen.speech = Some(Speech { at: 0, text: "t".repeat(246) });
    let order =
        Order { number: 1, side: Side::Buy, good: Good::Wood, price: 2, amount: 3, pool: 4 };
    citizen.dealings.orders = vec![order; orders];
    citizen.offer = Some(Offer { to: id ^ 1, until: u32::MAX, terms: longest_terms() });
    let (worn, xp) = (|good| Some(Worn { good, uses: 5 }), xp_for(LEVEL_MAX));
    let piece =
        |slot| Good::ALL.into_iter().find(|it| it.row().gear.is_some_and(|it| it.slot == slot));
    let [tool, weapon, armour] =
        [Slot::Tool, Slot::Weapon, Slot::Armour].map(|it| worn(piece(it).unwrap()));
    citizen.career.gear = Gear { tool, weapon, armour };
    citizen.career.xp =
        Experience { woodcraft: xp, mining: xp, herbalism: xp, crafting: xp, combat: xp };
    // The next blow makes it look through its bag for a remedy.
    citizen.healed_at = u32::MAX;
    story.world = story.world.with_record(id, rewritten(&record, &Record::Citizen(citizen)));
}

fn longest_terms() -> Terms {
    let lots =
        Vec::from_iter(Good::ALL[..OFFER_LOTS_MAX].iter().map(|&good| Lot { good, amount: 1 }));
    Terms { gives: lots.clone(), wants: lots }
}

#[test]
fn the_heaviest_citizen_does_everything_within_three_quarters_of_its_fuel() {
    let params = WorldParams::derive(11, 100, 9_000, 8);
    let mut story = Story::new(thrifty(), newest(&params), 1);
    let first = story.world.clone();
    let (road, text) = (Tile::in_area(Area { x: 1, y: 1 }, 0, 16), "t".repeat(SPEECH_BYTES_MAX));
    let mut verbs = vec![
        Verb::Move { to: road.offset(30, 0) },
        Verb::Travel { area: Area { x: 0, y: 0 } },
        Verb::Say { text },
        Verb::Offer { to: 1, terms: longest_terms() },
        Verb::Accept { from: 1, terms: longest_terms() },
        Verb::Retract,
        Verb::Claim,
        Verb::Mend { slot: Slot::Armour },
    ];
    verbs.extend(Recipe::ALL.map(|recipe| Verb::Craft { recipe, times: u16::MAX }));
    for good in Good::ALL {
        verbs.push(Verb::Trade { side: Side::Sell, good, price: 1, amount: 1 });
        verbs.push(Verb::Deposit { vault: 0, good, amount: 1 });
        verbs.push(Verb::Equip { good });
    }
    let mut deeds = Vec::from_iter(verbs.into_iter().map(|verb| (road, verb)));
    for id in params.first_ids()[1].clone().step_by(13) {
        deeds.push(match Record::decode(&first.record(id).unwrap()).unwrap() {
            Record::Resource(it) => (it.tile, Verb::Gather { resource: id }),
            Record::Creature(it) => (it.den, Verb::Attack { creature: id }),
            Record::Plot(it) => (it.tile, Verb::Build { plot: id, material: Good::Wood }),
            _ => unreachable!("the first state has no other things"),
        });
        // Long walks over open ground, which has more to work out than a road.
        let from = deeds[deeds.len() - 1].0;
        deeds.push((from, Verb::Move { to: from.offset(24, 24) }));
    }
    let mut done = BTreeSet::new();
    for (at, verb) in deeds {
        story.world = first.clone();
        let orders = ORDERS_MAX - usize::from(matches!(verb, Verb::Trade { .. }));
        (0..2).for_each(|id| burden(&mut story, id, at, orders));
        let executed = story.tick(&story.inputs([(0, verb.encode())]));
        assert_eq!(executed.faults, []);
        if Outcome::decode(&executed.receipts.of(0)[0].outcome).unwrap().changed_state() {
            done.insert(verb.encode()[0]);
        }
    }
    assert!(done.len() >= 13, "only these verbs succeeded: {done:x?}");
}

#[test]
fn the_costliest_handles_lists_and_letters_get_the_same_hashes_within_three_quarters_of_their_fuel()
{
    let params = WorldParams::derive(11, 300, 1_000, 4);
    let mut stories = [(NATIVE as &dyn Rules, 1), (thrifty(), 3)]
        .map(|(rules, threads)| Story::new(rules, newest(&params), threads));
    for story in &mut stories {
        (0..2).for_each(|id| burden(story, id, Tile { x: 16, y: 16 }, ORDERS_MAX));
        // The directory's part for the first handle has room for just one more.
        let id = Params(params).directory().unwrap().id_of(&("m".repeat(15) + "aaaaa"));
        let body = [vec![0x70], vec![9; 12 * 340]].concat();
        story.world = story.world.with_record(id, Entity::unseen(&body).begin_record(0));
    }
    for (name, verbs) in costly_social_ticks(300) {
        let inputs = stories[0].inputs(verbs);
        let [native, boxed] = stories.each_mut().map(|story| story.tick(&inputs));
        assert_eq!((native.header, &boxed.faults[..]), (boxed.header, &[][..]), "{name}");
        for (_, receipt) in boxed.receipts.iter() {
            let outcome = Outcome::decode(&receipt.outcome).unwrap();
            assert!(outcome.changed_state(), "{name}: {outcome:?}");
        }
    }
}

#[test]
fn under_version_4_the_module_does_what_that_of_version_4_does() {
    let params = WorldParams::derive(11, 300, 2_000, 4);
    let old = load(include_bytes!("../../../../vectors/modules/hollowmere-4.wasm"));
    let context = Context { version: 4, ..Context::new(&params) };
    let mut stories = [old, *MODULE].map(|module| Story::new(module, context, 1));
    let mut mob = Mob::new(&params, 1, 30);
    for (_, verbs) in costly_social_ticks(8) {
        let (tick, world) = (stories[0].header.tick.0 + 1, &stories[0].world);
        let mut actions = replica::inputs(mob.deeds(tick, 100, |id| world.record(id))).to_vec();
        actions.extend(stories[0].inputs(verbs).iter().cloned());
        let inputs = Inputs::new(actions);
        let [old, new] = stories.each_mut().map(|story| story.tick(&inputs).header);
        assert_eq!(old, new);
    }
}

#[test]
fn under_version_5_the_module_does_what_that_of_version_5_does() {
    let params = WorldParams::derive(11, 300, 2_000, 4);
    let context = Context { version: 5, ..Context::new(&params) };
    let mut stories = [*MODULE_5, *MODULE].map(|module| Story::new(module, context, 1));
    let mut mob = Mob::new(&params, 1, 30);
    for tick in 1..=150 {
        let inputs = replica::inputs(mob.deeds(tick, 300, |id| stories[0].world.record(id)));
        let [old, new] = stories.each_mut().map(|story| story.tick(&inputs).header);
        assert_eq!(old, new);
    }
}

#[test]
fn the_module_says_what_it_is_and_checks_parameters_as_the_game_does() {
    let about =
        About { name: "hollowmere".into(), version_newest: VERSION_MODULE, migrations: vec![] };
    assert_eq!(*MODULE.about(), about);
    let world = WorldParams::derive(11, 800, 5000, 8);
    assert_eq!(MODULE.check(&newest(&world)), Ok(()));
    let context = &Context { params: "any", ..newest(&world) };
    assert_eq!(MODULE.check(context).unwrap_err(), NATIVE.check(context).unwrap_err());
}

#[test]
fn v8_counts_the_same_fuel_for_a_first_state_and_a_mob() {
    let (taped, rules) = Taped::new(MODULE_BYTES.into());
    let params = WorldParams::derive(11, 100, 700, 1);
    let (mut story, mut mob) = (Story::new(rules, newest(&params), 1), Mob::new(&params, 2, 30));
    for tick in 1..=30 {
        story.tick(&replica::inputs(mob.deeds(tick, 100, |id| story.world.record(id))));
    }
    assert!(taped.endings()[0] > 2500, "{:?}", taped.endings());
    assert_v8_agrees(&[taped]);
}
