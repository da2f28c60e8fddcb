//! What modules cost, for `journal/wasm.md`. Run `cargo xtask modules` first.
//!
//! `modules ticks THREADS ACTIONS [trades]`: Hollowmere natively and as a module, tick by tick in turn.
//! `modules fuel`: the fuel that its calls use under a mob.
//! `modules floods THREADS`: ticks at the usual cap, in which every action has one bug.
//! `modules social THREADS`: ticks at the usual cap, of the costliest verbs of version 5 and of older ones.
//! `modules compiling`: as many copies of a function that is slow to compile as a valid module can hold.

#[path = "../tests/modules/story.rs"]
mod story;
#[allow(dead_code)]
#[path = "../../guest/examples/hostile/verbs.rs"]
mod verbs;

use hollowmere_game::{Context, WorldParams};
use hollowmere_rules::{Hollowmere, MODULE, VERSION_MODULE, Verb, play::Kind};
use hollowmere_sandbox::{MODULE_BYTES_MAX, Module, validate};
use hollowmere_state::{Entry, Execute, Native, Rules};
use hollowmere_testing::{Load, Mob, Town, Traffic, replica};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::{collections::BTreeMap, time::Instant};
use story::{Observed, Story, built, costly_social_ticks, handmade, load};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |text: &str| text.parse().expect("a number");
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["ticks", threads, actions] => ticks(number(threads), number(actions), None),
        ["ticks", threads, actions, "trades"] => {
            ticks(number(threads), number(actions), Some(Kind::Trade))
        }
        ["fuel"] => fuel(),
        ["floods", threads] => floods(number(threads)),
        ["social", threads] => social(number(threads)),
        ["compiling"] => compiling(),
        _ => eprintln!("the head of examples/modules.rs lists the arguments"),
    }
}

/// With the processor's time and the wall clock's, in ms.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64, f64) {
    let processor_ms = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
    };
    let (started, before) = (Instant::now(), processor_ms());
    (work(), processor_ms() - before, started.elapsed().as_secs_f64() * 1e3)
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn ticks(threads: usize, actions: usize, only: Option<Kind>) {
    let params = Town::params(4 * actions as u32, 200);
    let context = Context { version: VERSION_MODULE, ..Context::new(&params) };
    let both = [&Native(&Hollowmere) as &dyn Rules, load(MODULE)];
    let mut stories = both.map(|rules| Story::new(rules, context, threads));
    let load = Load { only, ..Load::uneven(params.citizens / 2, actions) };
    let (mut traffic, mut times) = (Traffic::new(&stories[0].world, &params, load, 1), Vec::new());
    for tick in 0..30 {
        let inputs = traffic.inputs(&stories[0].world, stories[0].header.tick.next());
        let mut runs = [tick % 2, 1 - tick % 2].map(|which| {
            let story = &mut stories[which];
            timed(|| {
                inputs.chunks(256).for_each(|batch| story.executor.prefetch(&story.world, batch));
                story.tick(&inputs)
            })
        });
        runs.rotate_left(tick % 2);
        assert_eq!(runs[0].0.header, runs[1].0.header, "{:?}", runs[1].0.faults);
        traffic.handle_executed(&runs[0].0);
        times.push([runs.each_ref().map(|it| it.1), runs.each_ref().map(|it| it.2)]);
    }
    for (clock, name) in ["processor", "wall"].into_iter().enumerate() {
        let times = || times.iter().map(|it| it[clock]);
        let [native, module] = [0, 1].map(|which| median(times().map(|it| it[which])));
        let ratio = median(times().map(|[native, module]| module / native));
        println!("{name} ms a tick: native {native:.1}, module {module:.1}; ratio {ratio:.3}");
    }
}

fn fuel() {
    static USED: Mutex<BTreeMap<String, Vec<u64>>> = Mutex::new(BTreeMap::new());
    let rules = Observed::leak(load(MODULE), |module, context, entry, ledger, fuel| {
        let (kind, units) = match entry {
            Entry::Apply(call) if call.verb.is_empty() => ("apply".into(), 1),
            Entry::Apply(call) => (format!("apply {:02x}", call.verb[0]), call.price().into()),
            Entry::Join(..) => ("join".into(), 8),
            Entry::Settle(_, all) => {
                let units: u64 = all.iter().map(|it| u64::from(it.call.price())).sum();
                (format!("settle under {:5} units", (units + 1).next_power_of_two()), units)
            }
            _ => ("first".into(), 1),
        };
        let before = *fuel;
        let ending = module.call(context, entry, ledger, fuel);
        USED.lock().entry(kind).or_default().push((before - *fuel) / units);
        ending
    });
    let params = WorldParams::derive(11, 4000, 24_000, 8);
    let context = Context { version: VERSION_MODULE, ..Context::new(&params) };
    let (mut story, mut mob) = (Story::new(rules, context, 1), Mob::new(&params, 1, 30));
    for tick in 1..=400 {
        let count = [20, 1000, 5000][tick as usize % 3];
        story.tick(&replica::inputs(mob.deeds(tick, count, |id| story.world.record(id))));
    }
    for (kind, used) in USED.lock().iter().filter(|it| it.1.len() > 200 || it.0.starts_with('s')) {
        let (mean, most) =
            (used.iter().sum::<u64>() / used.len() as u64, used.iter().max().unwrap());
        println!("{kind:26} {:7} calls; fuel a unit: mean {mean:6}, most {most:6}", used.len());
    }
}

fn social(threads: usize) {
    const CAP: u32 = 104_000;
    let params = WorldParams::derive(1, CAP / 4, CAP / 2, 0);
    let context = Context { version: VERSION_MODULE, ..Context::new(&params) };
    let mut story = Story::new(load(MODULE), context, threads);
    let full = |verb: Verb| {
        let (verb, citizens) = (verb.encode(), params.citizens);
        Vec::from_iter(
            (0..CAP / u32::from(1 + (verb[0] >> 5))).map(|at| (at % citizens, verb.clone())),
        )
    };
    let older = [
        ("speech", full(Verb::Say { text: "x".repeat(100) })),
        ("walks", full(Verb::Move { to: hollowmere_rules::Tile { x: 0, y: 0 } })),
        ("attacks on one", full(Verb::Attack { creature: 0 })),
    ];
    let visits = ("visits to one", full(Verb::Visit { citizen: 0 }));
    let mut worst = BTreeMap::new();
    for (name, verbs) in costly_social_ticks(CAP / 8).into_iter().chain([visits]).chain(older) {
        let inputs = story.inputs(verbs);
        let (_, processor_ms, wall_ms) = timed(|| story.tick(&inputs));
        let times: &mut (f64, f64) = worst.entry(name).or_default();
        *times = (times.0.max(processor_ms), times.1.max(wall_ms));
    }
    for (name, (processor_ms, wall_ms)) in worst {
        println!("{name:16} at most: processor {processor_ms:5.0} ms, wall {wall_ms:5.0} ms");
    }
}

fn floods(threads: usize) {
    let params = WorldParams::derive(1, 26_000, 26_100, 0);
    let flood = |name: &str, module: &'static Module, verb: u8| {
        let mut story = Story::new(module, Context::new(&params), threads);
        let inputs = story.inputs((0..4 * params.citizens).map(|at| (at / 4, [verb])));
        let (_, processor_ms, wall_ms) = timed(|| story.tick(&inputs));
        let (_, next_ms, _) = timed(|| story.tick(&story.inputs([(0, [0])])));
        println!(
            "{name:28} processor {processor_ms:5.0} ms, wall {wall_ms:5.0} ms; next tick {next_ms:3.0} ms"
        );
    };
    let hostile = load(&built("hostile"));
    for (name, verb) in [
        ("no bug", 0),
        ("endless loop", verbs::ENDLESS_LOOP),
        ("endless reads", verbs::ENDLESS_READS),
        ("recursion", verbs::RECURSION),
        ("allocating 1 GiB", verbs::HUGE_ALLOCATION),
        ("growing memory", verbs::GROWTH),
        ("panicking destructor", verbs::PANICKING_DESTRUCTOR),
        ("endless settlements", verbs::ENDLESS_SETTLEMENT),
        ("growing settlements", verbs::GROWING_SETTLEMENT),
        ("endless timers", verbs::ENDLESS_TIMER),
        ("endless hints", verbs::ENDLESS_HINT),
    ] {
        flood(name, hostile, verb);
    }
    let chain = |ty: &str, start: &str, step: &str| {
        let steps = step.repeat(100);
        format!("(loop ({ty}.store (i32.const 64) ({ty}.load (i32.const {start})) {steps}) (br 0))")
    };
    let dirty = "(loop (i32.store offset=512 (local.get $a) (i32.const 1))
        (local.set $a (i32.and (i32.add (local.get $a) (i32.const 768)) (i32.const 0x3fbff))) (br 0))";
    for (name, body) in [
        ("subnormal products", chain("f64", "8", "(f64.mul (f64.const 0x1.01p+0))")),
        ("pointer chasing", chain("i32", "64", "i32.load ")),
        (
            "divisions",
            chain("i64", "0", "(i64.div_u (i64.load (i32.const 8))) (i64.or (i64.const -4))"),
        ),
        ("counting bits", chain("i64", "0", "i64.clz ")),
        ("squares", chain("i64", "0", "(local.tee $e) (local.get $e) i64.mul ")),
        (
            "short fills",
            "(loop (memory.fill (i32.const 99) (i32.const 1) (i32.load (i32.const 8))) (br 0))"
                .into(),
        ),
        (
            "long copies",
            "(loop (memory.copy (i32.const 99) (i32.const 98) (i32.const 60000)) (br 0))".into(),
        ),
        ("dirtying all memory", dirty.into()),
        ("a load out of bounds", "(drop (i32.load (i32.const -8)))".into()),
    ] {
        flood(name, load(&handmade("", &format!("(local $e i64) {body}"))), 0);
    }
    // Without a hint, so these turns run more than once.
    let import = r#"(import "hollowmere1" "set_entity" (func $set (param i32 i32)))"#;
    for (name, rounds) in [("looping on one entity", -1), ("just in fuel, on one entity", 4700)] {
        let next = "(local.tee $a (i32.add (local.get $a) (i32.const 1)))";
        let body = format!(
            "(call $set (i32.const 70000) (i32.const 200))
            (loop (br_if 0 (i32.lt_u {next} (i32.const {rounds}))))"
        );
        flood(name, load(&handmade(import, &body)), 0);
    }
}

fn compiling() {
    let time = |name: &str, wasm: &[u8]| {
        let (loaded, processor_ms, _) = timed(|| Module::load(wasm).map(drop));
        println!("{name:44} {:7} bytes, {processor_ms:6.0} ms {loaded:?}", wasm.len());
    };
    time("hollowmere", MODULE);
    for (locals, count) in [(1000, 3000), (1000, 300), (4, 3000), (4, 300)] {
        let each = |count, text: &dyn Fn(usize) -> String| String::from_iter((0..count).map(text));
        let bump = |at: usize| {
            format!("(local.set {0} (i32.add (local.get {0}) (local.get 0)))", 1 + at % locals)
        };
        let uses = each(locals, &|at| format!("(i32.store (i32.const 64) (local.get {}))", at + 1));
        let product =
            |at| format!("(i32.store (i32.const 64) (i32.mul (local.get 0) (i32.const {at})))");
        let branches =
            each(count, &|at| format!("(if (i32.load (local.get 0)) (then {}))", bump(at)));
        let exits = each(count, &|at| format!("{} (br_if 0 (i32.load (local.get 0)))", bump(at)));
        for (name, body) in [
            (
                "nested loops",
                each(count / 16, &|at| {
                    "loop ".repeat(16) + &bump(at) + &"local.get 0 br_if 0 end ".repeat(16)
                }),
            ),
            ("branches", branches.clone()),
            ("exits", format!("(block {exits})")),
            ("copies", "(memory.copy (local.get 0) (local.get 1) (local.get 2))".repeat(count)),
            ("indirect calls", "(call_indirect (local.get 0))".repeat(count)),
            ("casts", "(local.set 0 (i32.trunc_f32_u (f32.load (local.get 0))))".repeat(count)),
            (
                "products kept",
                each(count / 2, &product)
                    + branches[..branches.len() / 3].rsplit_once("(if").unwrap().0
                    + &each(count / 2, &product),
            ),
        ] {
            let function =
                format!("(func (param i32) (local {}) {body} {uses})", "i32 ".repeat(locals));
            let module = |copies: usize| {
                handmade(&format!("(table 1 funcref) {}", function.repeat(copies)), "")
            };
            let counts = Vec::from_iter(1..=MODULE_BYTES_MAX / function.len() * 16);
            let most = counts.partition_point(|&it| validate(&module(it)).is_ok());
            time(&format!("{most} x {count} {name} over {locals} locals"), &module(most));
        }
    }
}
