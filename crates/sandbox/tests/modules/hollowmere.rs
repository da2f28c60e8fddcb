//! The game that ships gives the same results as a module as it does natively.

use crate::{
    story::{Observed, Story, built, load, succession},
    tape::{Taped, assert_v8_agrees},
};
use hollowmere_game::{Context, Entity, Subject, WorldParams};
use hollowmere_protocol::{Founding, decode};
use hollowmere_rules::{Good, Hollowmere, Outcome, Record, Side, VERSION_MODULE, Verb};
use hollowmere_sandbox::{About, Module};
use hollowmere_state::{Execute, Executor, Hint, Native, Rules, Threads, World, call};
use hollowmere_testing::{Deed, Mob, replica};
use std::sync::{Arc, LazyLock};

static MODULE: LazyLock<&Module> = LazyLock::new(|| load(hollowmere_rules::MODULE));
const NATIVE: &Native = &Native(&Hollowmere);

fn newest(world: &WorldParams) -> Context<'_> {
    Context { version: VERSION_MODULE, ..Context::new(world) }
}

/// The module, which must never need a second try, nor over three quarters of any call's fuel.
fn thrifty() -> &'static dyn Rules {
    Observed::leak(*MODULE, |module, context, entry, ledger, fuel| {
        let given = *fuel;
        let ending = module.call(context, entry, ledger, fuel);
        assert!(*fuel > given / 4, "{ending:?} left {fuel} of {given}");
        ending
    })
}

#[test]
fn the_committed_module_is_what_the_source_builds() {
    let is_same = built("hollowmere-rules") == hollowmere_rules::MODULE;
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
        let [native, boxed] = both.map(|rules| rules.describe(&context, subject));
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
    let (taped, rules) = Taped::new(hollowmere_rules::MODULE.into());
    let params = WorldParams::derive(11, 100, 700, 1);
    let (mut story, mut mob) = (Story::new(rules, newest(&params), 1), Mob::new(&params, 2, 30));
    for tick in 1..=30 {
        story.tick(&replica::inputs(mob.deeds(tick, 100, |id| story.world.record(id))));
    }
    assert!(taped.endings()[0] > 2500, "{:?}", taped.endings());
    assert_v8_agrees(&[taped]);
}
