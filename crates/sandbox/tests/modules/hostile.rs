//! Bugs that would split or halt a world with native rules give one outcome everywhere, and halt nothing.

#[path = "../../../guest/examples/hostile/verbs.rs"]
mod verbs;

use crate::{
    random::apply,
    story::{Observed, Story, built, handmade, load},
    tape::{Taped, assert_v8_agrees},
};
use hollowmere_game::{Context, Entity, Subject, WorldParams};
use hollowmere_governance::amendment::{Amendment, SCHEDULE_ID, Schedule};
use hollowmere_protocol::{
    Tick,
    account::{AccountOutcome::*, AccountVerb},
    keys::SecretKey,
};
use hollowmere_sandbox::Module;
use hollowmere_state::{Ending, Executed, OutOfFuel, Rules, fuel::PER_UNIT};
use hollowmere_testing::{Deed, replica};
use std::{
    collections::BTreeSet,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use verbs::*;

static HOSTILE: LazyLock<&Module> = LazyLock::new(|| load(&built("hostile")));
const BUG_COUNT: u32 = 20;
const DEAREST: u8 = 0xc0;

fn params(citizens: u32) -> WorldParams {
    WorldParams::derive(1, citizens, citizens + 100, 0)
}

fn number(number: u32) -> Vec<u8> {
    [&[0][..], &number.to_le_bytes()].concat()
}

/// A citizen's bug is its id modulo their number. Few have a costly one, so that each gets its second try.
fn every_bug(rules: &'static dyn Rules, threads: usize, citizens: u32) -> Executed {
    let mut story = Story::new(rules, Context::new(&params(citizens)), threads);
    let costly =
        [ENDLESS_LOOP, RECURSION, HUGE_ALLOCATION, GROWTH, ENDLESS_SETTLEMENT, GROWING_SETTLEMENT];
    let verbs = (0..citizens).map(|id| (id, (id % BUG_COUNT) as u8));
    let verbs = verbs.filter(|(id, bug)| *id < 3 * BUG_COUNT || !costly.contains(bug));
    let verbs = Vec::from_iter(verbs.map(|(id, bug)| (id, [bug | DEAREST])));
    (0..3).map(|_| story.tick(&story.inputs(verbs.clone()))).last().unwrap()
}

#[test]
fn each_bug_has_one_outcome_for_every_citizen_and_number_of_threads() {
    let [executed, others @ ..] = [1, 2, 4, 8].map(|threads| every_bug(*HOSTILE, threads, 2000));
    for other in others {
        assert_eq!((executed.header, &executed.faults), (other.header, &other.faults));
    }
    let outcome = |bug: u8| {
        let own = executed.receipts.iter().filter(|it| it.0 % BUG_COUNT == u32::from(bug));
        let mut outcomes = BTreeSet::from_iter(own.map(|it| it.1.outcome.to_vec()));
        assert_eq!(outcomes.len(), 1, "bug {bug} gave {outcomes:?}");
        outcomes.pop_first().unwrap()
    };
    for (bug, expected, is_written) in [
        (STATIC_COUNTER, number(0), true),
        (UNWRITTEN_MEMORY, number(0), true),
        (NAN_BITS, number(0x7fc0_0000), true),
        (ENDLESS_HINT, number(0), true),
        (ENDLESS_TIMER, number(0), true),
        (ENDLESS_LOOP, OverBudget.encode(), false),
        (ENDLESS_READS, OverBudget.encode(), false),
        (HUGE_ALLOCATION, OverBudget.encode(), false),
        (RECURSION, RulesPanicked.encode(), false),
        (PANICKING_DESTRUCTOR, RulesPanicked.encode(), false),
        (ENDLESS_SETTLEMENT, SettlementFailed.encode(), true),
    ] {
        assert_eq!(outcome(bug), expected, "bug {bug}");
        let record = executed.world.record(bug.into()).unwrap();
        assert_eq!(Entity::of_record(&record).unwrap().body == b"written", is_written, "bug {bug}");
    }
    for bug in [LEAKED_ADDRESS, GROWTH, GROWING_SETTLEMENT, WHOLE_LEDGER] {
        assert!(outcome(bug)[0] == 0 && outcome(bug) != number(0), "bug {bug}");
    }
    let cause =
        |bug: u8| &executed.faults.iter().find(|it| it.entity == u32::from(bug)).unwrap().cause;
    let panic = cause(PANICKING_DESTRUCTOR);
    assert!(panic.contains("hostile.rs:") && panic.contains("index out of bounds"), "{panic}");
}

#[test]
fn a_call_with_the_fuel_of_a_timer_can_grow_its_memory() {
    // So much has the second try of a verb of price 1.
    let mut story = Story::new(*HOSTILE, Context::new(&params(1)), 1);
    let executed = story.tick(&story.inputs([(0, [MODEST_GROWTH])]));
    assert_eq!(executed.receipts.of(0)[0].outcome[..], number(300_000));
}

#[test]
fn v8_gives_each_bug_the_same_ending() {
    let (taped, rules) = Taped::new(built("hostile"));
    every_bug(rules, 1, 2 * BUG_COUNT);
    assert!(taped.endings().iter().all(|&count| count > 10), "{:?}", taped.endings());
    assert_v8_agrees(&[taped]);
}

#[test]
fn a_full_tick_of_loops_is_given_a_bounded_fuel_and_every_action_gets_a_receipt() {
    static GIVEN: AtomicU64 = AtomicU64::new(0);
    let rules = Observed::leak(*HOSTILE, |module, context, entry, ledger, fuel| {
        GIVEN.fetch_add(if context.tick > 0 { *fuel } else { 0 }, Relaxed);
        module.call(context, entry, ledger, fuel)
    });
    let mut story = Story::new(rules, Context::new(&params(26_000)), 1);
    let cap = story.committee.founding.tick_work;
    let bug = |at: u32| [ENDLESS_LOOP, ENDLESS_SETTLEMENT, ENDLESS_TIMER, 0][at as usize % 4];
    for _ in 0..2 {
        let executed = story.tick(&story.inputs((0..cap).map(|at| (at / 4, [bug(at)]))));
        assert!(GIVEN.swap(0, Relaxed) / PER_UNIT <= u64::from(cap + 7 * cap / 16 + 32));
        let outcomes = [OverBudget.encode(), SettlementFailed.encode(), number(0), number(0)];
        assert!(
            executed
                .receipts
                .iter()
                .map(|it| it.1.outcome.to_vec())
                .eq(outcomes.into_iter().cycle().take(cap as usize))
        );
    }
}

#[test]
fn a_join_that_loops_is_refused_and_long_parameters_arrive_whole() {
    let (world, text) = (params(4), "x".repeat(1001));
    let mut story = Story::new(*HOSTILE, Context { params: &text, ..Context::new(&world) }, 1);
    let joins = (4..).zip(["spin", "refused", "ada"]).map(|(citizen, name)| {
        let (key, verb) = (
            SecretKey::from_seed(&[citizen as u8; 32]).public(),
            AccountVerb::Join { name: name.into() },
        );
        Deed { citizen, key, sequence: 0, expiry: 1, verb: verb.encode() }
    });
    let inputs = replica::inputs(joins);
    let (rulebook, founding) =
        (crate::story::succession(*HOSTILE, 0, *HOSTILE), &story.committee.founding);
    assert!(
        inputs
            .iter()
            .map(|join| story.world.refuses_join(rulebook, founding, join))
            .eq([true, true, false])
    );
    let executed = story.tick(&inputs);
    let receipts = Vec::from_iter(executed.receipts.iter().map(|it| (it.0, it.1.outcome.to_vec())));
    assert_eq!(receipts, [(6, vec![0, (1001 * u32::from(b'x')) as u8])]);
}

#[test]
fn a_stranger_cannot_make_a_door_read_a_page() {
    let is_refused = |question: &str| {
        let text = format!(
            r#"(module
                (import "hollowmere1" "entity" (func $entity (param i32 i32) (result i32)))
                (import "hollowmere1" "page" (func $page (param i32 i32 i32) (result i32)))
                (memory 1)
                (global (export "inbox") i32 (i32.const 1024))
                (data (i32.const 0) "\10\00\00\00\02\00\00\00\01\00\00\00\00\00\00\00\01x")
                (func (export "run") (param $entry i32) (result i32)
                    (if (i32.eq (local.get $entry) (i32.const 3)) (then (drop {question})))
                    (select (i32.const 32) (i32.const 0) (local.get $entry))))"#
        );
        let (module, world) = (load(&wat::parse_str(text).unwrap()), params(4));
        let story = Story::new(module, Context::new(&world), 1);
        let (key, name) = (SecretKey::from_seed(&[4; 32]).public(), "ada".into());
        let join = Deed {
            citizen: 4,
            key,
            sequence: 0,
            expiry: 1,
            verb: AccountVerb::Join { name }.encode(),
        };
        let rulebook = crate::story::succession(module, 0, module);
        story.world.refuses_join(rulebook, &story.committee.founding, &join.action())
    };
    assert!(!is_refused("(call $entity (i32.const 0) (i32.const 2048))"));
    assert!(is_refused("(call $page (i32.const 0) (i32.const 0) (i32.const 2048))"));
}

#[test]
fn a_migration_leaves_the_entities_at_which_it_loops_and_goes_on() {
    let mut story = Story::new(*HOSTILE, Context::new(&params(40)), 1);
    let steady = Schedule::from_record(None, &story.committee.founding);
    let amendment = Amendment { version: 2, first_tick: Tick(1), ..steady.amendment };
    let record = hollowmere_governance::tagged(&Schedule { amendment, ..steady });
    story.world = story.world.with_record(SCHEDULE_ID, record);
    (0..4).for_each(|_| drop(story.tick(&replica::inputs([]))));
    for id in 0..40 {
        let record = story.world.record(id).unwrap();
        let expected: &[u8] = if id % 2 == 0 { &[2, 0, 0, 0] } else { &[] };
        assert_eq!(Entity::of_record(&record).unwrap().body, expected);
    }
}

#[test]
fn a_loop_in_a_question_costs_only_its_answer() {
    let world = &params(4);
    let check = |params| HOSTILE.check(&Context { params, ..Context::new(world) });
    assert_eq!(check("wrong"), Err("those are wrong".into()));
    assert!(check("spin").unwrap_err().contains("ran out of fuel"));
    assert_eq!(HOSTILE.describe(&Context::new(world), Subject::Verb(&[0]), 256), Err(OutOfFuel));
    assert_eq!(check(""), Ok(()));
}

fn trap_of(module: &Module) -> String {
    match apply(module, 0).0 {
        Ending::Trapped(how) => how,
        other => panic!("{other:?}"),
    }
}

/// A compiler keeps every product alive across the call, though there are few locals and a low operand stack.
#[test]
fn the_largest_frames_meet_the_limit_on_depth_before_the_native_stack_ends_on_any_thread() {
    let mut items = Vec::new();
    for (count, ty) in [0, 100, 2000].into_iter().flat_map(|count| [(count, "i64"), (count, "f64")])
    {
        let product =
            |at| format!("(global.set $g ({ty}.mul (local.get 0) ({ty}.const {})))", 2 * at + 1001);
        let products = String::from_iter((0..count).map(product));
        let function =
            format!("(func $f (param {ty}) {products} (call $f (global.get $g)) {products})");
        items.push((
            format!("(global $g (mut {ty}) ({ty}.const 0)) {function}"),
            format!("(call $f ({ty}.const 3))"),
        ));
    }
    let loads = "(f64.load (local.get 0))".repeat(5000);
    items.push((
        format!(
            "(func $f (param i32) (result f64) {loads} (call $f (local.get 0)) {})",
            "f64.copysign ".repeat(5000)
        ),
        "(drop (call $f (local.get $a)))".into(),
    ));
    let passed = String::from_iter((0..64).rev().map(|at| format!("(local.get {at})")));
    items.push((
        format!("(func $f (param {}) (call $f {passed}))", "f64 ".repeat(64)),
        format!("(call $f {})", "(f64.const 1)".repeat(64)),
    ));
    // Nearly every instruction leaves a result in the frame, which also has room for many arguments.
    let (results, many) = ("(call $one)".repeat(64), "f64 ".repeat(64));
    let helpers = format!("(func $one (result f64) (f64.const 1)) (func $all (param {many}))");
    items
        .push((format!("{helpers} (func $f {results} (call $f) (call $all))"), "(call $f)".into()));
    for (items, body) in items {
        let module = load(&handmade(&items, &body));
        let small = std::thread::Builder::new().stack_size(64 << 10).spawn(|| trap_of(module));
        assert_eq!(
            [trap_of(module), small.unwrap().join().unwrap()],
            [": its stack was too deep"; 2]
        );
    }
}

/// Labels weigh nothing, and the compiler gives each float a new slot wherever so many paths meet.
fn recursion_with_a_slot_for_each_merge(stages: usize, floats: usize) -> Vec<u8> {
    let (zero, kept) = ("(i32.load (i32.const 3000))", 12);
    let tees = String::from_iter((kept..floats).map(|at| format!("local.tee {at} ")));
    let ways_out = String::from_iter((1..=stages).map(|label| format!("{label} ")));
    let mut code = "block ".repeat(stages);
    code += &format!("{zero} if (f64.load (i32.const 3008)) {tees} drop ");
    code += &format!("{zero} br_table {ways_out} end ");
    for stage in 0..stages {
        let labels = format!("0 {} ", stages - stage).repeat(206);
        code += &format!("end block {zero} br_table {labels} end ");
    }
    code.extend((0..floats).map(|at| format!("local.get {at} ")));
    let function = format!("(func $f (param {}) {code} call $f)", "f64 ".repeat(floats));
    handmade(&function, &format!("(call $f {})", "(f64.const 1)".repeat(floats)))
}

#[test]
fn frames_that_are_far_larger_than_their_weight_still_meet_the_limit_on_depth() {
    for (stages, floats) in [(19, 64), (8, 64), (25, 48)] {
        let module = load(&recursion_with_a_slot_for_each_merge(stages, floats));
        let small = std::thread::Builder::new().stack_size(64 << 10).spawn(|| trap_of(module));
        assert_eq!(
            [trap_of(module), small.unwrap().join().unwrap()],
            [": its stack was too deep"; 2]
        );
    }
}

#[test]
fn frames_may_weigh_98304_together_and_no_more() {
    // `run` weighs 16 + 2 + 34, `$apply` 16 + 4 + 3 and its padding, and each `$f` 16 + 1 + 8.
    let function = "(func $f (param i32)
        (if (local.get 0) (then (call $f (i32.sub (local.get 0) (i32.const 1))))))";
    let (frames, padding) = ((98_304 - 52 - 23) / 25, (98_304 - 52 - 23) % 25);
    for (padding, endings) in [(padding, [1, 0, 0]), (padding + 1, [0, 1, 0])] {
        let body = format!("{} (call $f (i32.const {}))", "(nop)".repeat(padding), frames - 1);
        let (taped, rules) = Taped::new(handmade(function, &body));
        apply(rules, 0);
        assert_eq!(taped.endings(), endings);
        assert_v8_agrees(&[taped]);
    }
}

#[test]
fn a_bad_address_for_the_engine_is_a_trap() {
    let import = |name, ty| format!(r#"(import "hollowmere1" "{name}" (func $it {ty}))"#);
    let (two, one) = ("(param i32 i32)", "(param i32) (result i32)");
    for (items, body) in [
        (
            import("entity", "(param i32 i32) (result i32)"),
            "(drop (call $it (i32.const 1) (i32.const 262100)))",
        ),
        (import("signer", one), "(drop (call $it (i32.const -1)))"),
        (import("create", one), "(drop (call $it (i32.const 262100)))"),
        (
            import("set_entity", two),
            "(i64.store (i32.const 264) (i64.const -1)) (call $it (i32.const 1) (i32.const 200))",
        ),
        (import("fail", two), "(call $it (i32.const 1) (i32.const -1))"),
        (
            String::new(),
            "(call $set_page (i32.const 0) (i32.const 0) (i32.const 1) (i32.const -1))",
        ),
        (String::new(), "(i32.store (i32.const 36) (i32.const -1))"),
    ] {
        assert_eq!(
            trap_of(load(&handmade(&items, body))),
            ": it gave the engine a bad address",
            "{body}"
        );
    }
}

#[test]
fn memory_grows_to_256_mib_and_no_further() {
    let body = "(i32.store (i32.const 48) (memory.grow (i32.const 4092)))
        (i32.store (i32.const 52) (memory.grow (i32.const 1)))
        (i64.store (i32.const 0xffffff8) (i64.const -1))
        (memory.fill (i32.const 0x10000000) (i32.const 1) (i32.const 0))
        (i32.store (i32.const 56) (memory.size))";
    let (taped, module) = Taped::new(handmade("", body));
    let rules = Observed::leak(*HOSTILE, |_, context, entry, ledger, _| {
        module.call(context, entry, ledger, &mut (1 << 30))
    });
    for _ in 0..2 {
        let Ending::Done(applied) = apply(rules, 0).0 else { panic!("it failed") };
        assert_eq!(applied.outcome, [4, u32::MAX, 4096, 0].map(u32::to_le_bytes).concat());
    }
    assert_v8_agrees(&[taped]);
}

#[test]
fn a_bulk_write_that_takes_the_last_fuel_is_the_last_thing_that_a_call_does() {
    let fail = r#"(import "hollowmere1" "fail" (func $fail (param i32 i32)))"#;
    let least_fuel = |write: &str, length: u64| {
        let body = format!(
            "({write} (i32.const 9000) (i32.const 0) (i32.const {length}))
            (call $fail (i32.const 0) (i32.const 0))"
        );
        let module = load(&handmade(fail, &body));
        (0..2000).find(|&fuel| {
            let rules = Observed::leak(module, move |module, context, entry, ledger, _| {
                module.call(context, entry, ledger, &mut { fuel })
            });
            !matches!(apply(rules, 0).0, Ending::OutOfFuel)
        })
    };
    for write in ["memory.fill", "memory.copy"] {
        let base = least_fuel(write, 0).unwrap();
        for length in [4, 512, 513, 4000] {
            assert_eq!(least_fuel(write, length), Some(base + length / 4), "{write} of {length}");
        }
    }
}

/// Runs these tests again in a process whose limit is what two instances would take without one.
#[test]
fn modules_run_alike_under_a_limit_on_address_space() {
    let mut limited = std::process::Command::new("prlimit");
    limited.arg(format!("--as={}", 16u64 << 30)).arg(std::env::current_exe().unwrap());
    limited.args(["hostile::", "random::", "--test-threads=2", "--skip=under_a_limit"]);
    let output = limited.output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains("many_threads_run_a_module"), "{said}");
}

#[test]
fn many_threads_run_a_module_at_once() {
    let (module, all) = (load(&handmade("", "")), std::sync::RwLock::new(()));
    std::thread::scope(|scope| {
        let _running = all.write();
        for _ in 0..32 {
            let (done, has_run) = std::sync::mpsc::channel();
            let all = &all;
            scope.spawn(move || (done.send(apply(module, 0).1), drop(all.read())));
            has_run.recv().expect("a thread failed to run the module");
        }
    });
}
