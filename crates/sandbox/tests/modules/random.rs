//! Random modules, which write everywhere in every way, and branch, call, trap and run out of fuel.

use crate::{
    story::handmade,
    tape::{Taped, assert_v8_agrees},
};
use hollowmere_game::{Area, Call, Context, Entity, EntityId, Ledger, Sight, Signer, WorldParams};
use hollowmere_sandbox::Module;
use hollowmere_state::{CallLedger, Ending, Entry, Rules};
use hollowmere_testing::Random;

const FUNCTION_COUNT: u32 = 3;

/// `$dice` gives addresses in the first memory. They depend on the action, and on all that it has computed.
const ITEMS: &str = r#"
    (import "hollowmere1" "entity" (func $entity (param i32 i32) (result i32)))
    (import "hollowmere1" "page" (func $page (param i32 i32 i32) (result i32)))
    (import "hollowmere1" "in_area" (func $in_area (param i32) (result i32)))
    (import "hollowmere1" "signer" (func $signer (param i32) (result i32)))
    (import "hollowmere1" "take" (func $take (param i32)))
    (type $f (func (param i32) (result i32)))
    (table 5 funcref)
    (elem (i32.const 0) $f0 $f1 $f2 $dice)
    (data (i32.const 100000) "some data, which is restored by a copy")
    (global $x (mut i32) (i32.const 1))
    (global $y (mut f64) (f64.const 1.5))
    (func $dice (result i32)
        (global.set $x (i32.add (i32.mul (global.get $x) (i32.const 1664525)) (i32.load (i32.const 1116))))
        (i32.add (i32.const 2048) (i32.shr_u (i32.mul (global.get $x) (i32.const 0x9e3779b1)) (i32.const 14))))
    (func $mix (param i32) (global.set $x (i32.xor (global.get $x) (local.get 0))))"#;

const INTEGER_OPS: &str =
    "add sub mul div_s div_u rem_s rem_u and or xor shl shr_s shr_u rotl rotr";
const FLOAT_OPS: &str = "add sub mul div min max copysign";

struct Author(Random);

impl Author {
    fn pick<'a>(&mut self, words: &'a str) -> &'a str {
        let words = Vec::from_iter(words.split_whitespace());
        words[self.0.below(words.len() as u32) as usize]
    }

    /// Often beside a multiple of 512, where the engine's marks could be wrong by one.
    fn distance(&mut self) -> u32 {
        let near = [1, 3, 10, 300][self.0.below(4) as usize];
        let cards = 512 * self.0.below(near);
        cards + [0, 1, 504, 511, self.0.below(512)][self.0.below(5) as usize]
    }

    fn address(&mut self) -> String {
        let local = format!("(local.get {})", self.pick("$a $b $c $d"));
        match self.0.below(4) {
            0 => format!("(i32.or {local} (i32.const 511))"),
            1 => format!("(i32.add {local} (i32.const {}))", self.distance()),
            2 => "(call $dice)".into(),
            _ => local,
        }
    }

    fn value(&mut self, ty: &str, depth: u32) -> String {
        let (bits, is_float) = (&ty[1..], ty.starts_with('f'));
        let other_bits = self.pick("32 64");
        match (self.0.below(if depth < 3 { 9 } else { 3 }), is_float) {
            (0, false) => format!("({ty}.const {})", self.pick("-1 7 255 0x7654321")),
            (0, true) => format!("({ty}.const {})", self.pick("0 -1.5 inf -nan:0x123 0x1p-140")),
            (1, false) => {
                let load = self.pick("load load8_s load8_u load16_s load16_u");
                format!("({ty}.{load} {})", self.address())
            }
            (1, true) => format!("({ty}.load {})", self.address()),
            (2, _) => match ty {
                "i32" => "(call $dice)".into(),
                "i64" => format!("(i64.extend_i32_{} (call $dice))", self.pick("s u")),
                "f32" => "(f32.demote_f64 (global.get $y))".into(),
                _ => format!("(f64.promote_f32 {})", self.value("f32", 3)),
            },
            (3, false) => {
                let op = self.pick("clz ctz popcnt extend8_s extend16_s");
                format!("({ty}.{op} {})", self.value(ty, depth + 1))
            }
            (3, true) => {
                let op = self.pick("abs neg ceil floor trunc nearest sqrt");
                format!("({ty}.{op} {})", self.value(ty, depth + 1))
            }
            (4, _) => {
                let (kind, op) = match is_float {
                    true => ("i", "convert"),
                    false => ("f", self.pick("trunc trunc_sat trunc_sat trunc_sat")),
                };
                let (from, sign) = (format!("{kind}{other_bits}"), self.pick("s u"));
                format!("({ty}.{op}_{from}_{sign} {})", self.value(&from, depth + 1))
            }
            (5, _) => {
                let from = format!("{}{bits}", if is_float { "i" } else { "f" });
                format!("({ty}.reinterpret_{from} {})", self.value(&from, depth + 1))
            }
            (6, _) => {
                let [a, b] = [(); 2].map(|()| self.value(ty, depth + 1));
                format!("(block (result {ty}) (drop (br_if 0 {a} {})) {b})", self.chance(2))
            }
            _ => {
                let [a, b] = [(); 2].map(|()| self.value(ty, depth + 1));
                format!(
                    "({ty}.{} {a} {b})",
                    self.pick(if is_float { FLOAT_OPS } else { INTEGER_OPS })
                )
            }
        }
    }

    /// True once in so many times.
    fn chance(&self, times: u32) -> String {
        format!("(i32.eqz (i32.rem_u (call $dice) (i32.const {times})))")
    }

    fn write(&mut self) -> String {
        let address = self.address();
        let length = match self.0.below(3) {
            0 => format!("(i32.const {})", self.pick("0 1 511 512 513 520 521 522 1024 1025")),
            1 => format!("(i32.const {})", self.distance()),
            _ => "(i32.and (call $dice) (i32.const 1023))".into(),
        };
        match self.0.below(12) {
            0 => format!("(memory.fill {address} (i32.const 7) {length})"),
            1 => format!("(memory.copy {address} (i32.const 1024) {length})"),
            2 => format!("(call $mix (call $entity (call $dice) {address}))"),
            3 => format!("(call $mix (call $page (call $dice) (i32.const 0) {address}))"),
            4 => format!("(call $mix (call $signer {address})) (call $take {address})"),
            5 => format!("(if (call $in_area (call $dice)) (then {}))", self.write()),
            _ => {
                let op = self.pick(
                    "i32.store i32.store8 i32.store16 f32.store f64.store
                     i64.store i64.store8 i64.store16 i64.store32",
                );
                format!("({op} offset={} {address} {})", self.distance(), self.value(&op[..3], 2))
            }
        }
    }

    /// `leave` returns from the function.
    fn code(&mut self, nesting: u32, leave: &str) -> String {
        (0..if nesting == 0 { 8 } else { 2 }).map(|_| self.statement(nesting, leave)).collect()
    }

    fn statement(&mut self, nesting: u32, leave: &str) -> String {
        let inner = |author: &mut Self| author.code(nesting + 1, leave);
        let (often, seldom, rarely) = (self.chance(2), self.chance(5), self.chance(150));
        match self.0.below(if nesting < 2 { 16 } else { 12 }) {
            0 => format!("(local.set {} (call $dice))", self.pick("$a $b $c $d")),
            1 => format!("(call $mix (i32.wrap_i64 {}))", self.value("i64", 0)),
            2 => format!("(global.set $y {})", self.value("f64", 0)),
            3 => format!("(if {seldom} (then {leave} (nop) {}))", self.write()),
            4 => match self.0.below(4) {
                0 => format!("(if {rarely} (then (unreachable)))"),
                1 => format!("(if {rarely} (then (loop (br 0))))"),
                2 => format!("(if {rarely} (then (call $mix (call $deep (i32.const 0)))))"),
                _ => {
                    let pages = self.pick("0 1 2 4093");
                    format!("(if {seldom} (then (call $mix (memory.grow (i32.const {pages})))))")
                }
            },
            5 if nesting == 0 => {
                let slot =
                    format!("(select (call $dice) (i32.const {}) {rarely})", self.0.below(3));
                let slot = format!("(i32.rem_u {slot} (i32.const 6))");
                format!(
                    "(if {often} (then (call $mix (call_indirect (type $f) (memory.size) {slot}))))"
                )
            }
            12 => format!("(if {often} (then {}) (else {}))", inner(self), inner(self)),
            13 => format!("(loop {} (br_if 0 {often}))", inner(self)),
            14 => format!("(block {} (br_if 0 {often}) {})", inner(self), inner(self)),
            15 => {
                let switch = "(br_table 0 1 0 2 (i32.and (call $dice) (i32.const 3)))";
                format!("(block (block (block {switch}) {} (br 1)) {})", inner(self), inner(self))
            }
            _ => self.write(),
        }
    }

    fn module(mut self) -> Vec<u8> {
        let start =
            ["$a", "$b", "$c", "$d"].map(|it| format!("(local.set {it} (call $dice))")).concat();
        let functions = String::from_iter((0..FUNCTION_COUNT).map(|number| {
            let leave = self.pick("(return(local.get$a)) (br$all(local.get$b))").replace('$', " $");
            let locals = "(local $a i32) (local $b i32) (local $c i32) (local $d i32)";
            let body = format!("{start} {} (local.get 0)", self.code(0, &leave));
            format!("(func $f{number} (type $f) {locals} (block $all (result i32) {body}))")
        }));
        // The sum shows how deep the stack went, since it is given to the ledger on the way down.
        let deep = format!(
            "(func $deep (type $f) {} (drop (call $in_area (local.get 0)))
                (call $deep (i32.add (local.get 0) (i32.const 1))))",
            "(nop)".repeat(2000 + self.0.below(2000) as usize)
        );
        let answer =
            "(i32.store (i32.const 52) (global.get $x)) (f64.store (i32.const 56) (global.get $y))";
        let body = format!(
            "{start} {} (call $mix (call $f0 (i32.const 0))) {answer}",
            self.code(0, "(return)")
        );
        handmade(&format!("{ITEMS} {functions} {deep}"), &body)
    }
}

/// Answers with bytes that are not zero, and keeps the pages that it is given.
#[derive(Default)]
struct Noisy(Vec<u8>);

const NOISE: [u8; 4096] = [0xa5; 4096];

impl CallLedger for Noisy {
    fn has_failed(&self) -> bool {
        false
    }
}

impl Ledger for Noisy {
    fn entity(&self, id: EntityId) -> Option<Entity<'_>> {
        let noise = |most: usize| &NOISE[..id as usize % most];
        let fading = Sight { bytes: noise(256), until: Some(u64::MAX - u64::from(id)) };
        let sights = [Sight::lasting(noise(7)), Sight::NONE, fading, Sight::NONE];
        let area = id.is_multiple_of(2).then_some(Area { x: id as u8, y: 3 });
        (!id.is_multiple_of(5)).then_some(Entity { area, sights, body: noise(1500) })
    }

    fn page(&mut self, id: EntityId, _: u32) -> Option<Vec<u8>> {
        (!id.is_multiple_of(5)).then(|| NOISE[..id as usize % 1500].into())
    }

    fn set_page(&mut self, _: EntityId, _: u32, page: Vec<u8>) {
        self.0.extend(page);
    }

    fn in_area(&self, area: Area) -> Vec<EntityId> {
        vec![0xa5a5_a5a5; area.x.into()]
    }

    fn signer(&self) -> Option<Signer> {
        Some(Signer { key: [0xa5; 32], is_owner: true })
    }

    fn set_entity(&mut self, _: EntityId, _: &Entity) {}

    fn create(&mut self, _: &Entity) -> Option<EntityId> {
        None
    }

    fn wake(&mut self, _: EntityId, _: u64) {}
}

/// Calls differ in their dice, their fuel, and in whether their input fits the inbox.
pub fn apply(rules: &dyn Rules, number: u32) -> (Ending, u64) {
    let (world, random) = (&WorldParams::derive(1, 10, 100, 0), &mut Random(number.into()));
    let params = "p".repeat([0, 0, 152, 153, 900][random.below(5) as usize]);
    let context = Context { params: &params, tick: 7, seed: [9; 32], ..Context::new(world) };
    let verb = &NOISE[..[1, 256][random.below(2) as usize]];
    let call = Call { citizen: random.below(u32::MAX), sequence: u64::MAX, verb };
    let mut fuel = if number % 4 == 3 { random.below(10_000).into() } else { 2_500_000 };
    (rules.call(&context, &mut Entry::Apply(call), &mut Noisy::default(), &mut fuel), fuel)
}

/// All that the next call finds in its memory.
fn memory(module: &Module) -> Vec<u8> {
    let (world, mut ledger) = (&WorldParams::derive(1, 10, 100, 0), Noisy::default());
    let ending = module.call(&Context::new(world), &mut Entry::Wake(0), &mut ledger, &mut 100_000);
    assert!(matches!(ending, Ending::Done(_)), "{ending:?}");
    ledger.0
}

#[test]
fn after_any_call_the_next_finds_the_memory_and_the_globals_of_a_new_instance() {
    for seed in 0..200 {
        let module = Module::load(&Author(Random(seed)).module()).unwrap();
        // The only call so far was of `about`, which in these modules writes nothing.
        let (new, first) = (memory(&module), format!("{:?}", apply(&module, 0)));
        assert_eq!(new.len(), 256 << 10);
        for number in 1..60 {
            let ending = apply(&module, number);
            assert!(memory(&module) == new, "module {seed}, after call {number}: {ending:?}");
        }
        assert_eq!(format!("{:?}", apply(&module, 0)), first, "module {seed}");
    }
}

/// Stores to few addresses, among all that could make an earlier mark for one of them void.
fn stores(random: &mut Random, nesting: u32) -> String {
    let statement = |random: &mut Random| {
        let [local, other] = [(); 2].map(|()| ["$a", "$b"][random.below(2) as usize]);
        let store = format!("i32.store offset={}", [0, 8, 2000][random.below(3) as usize]);
        let (get, tee) =
            (format!("(local.get {local})"), format!("(local.tee {other} (call $dice))"));
        let often = "(i32.and (call $dice) (i32.const 64))";
        let kind = random.below(if nesting < 3 { 12 } else { 7 });
        let [one, two] =
            [(); 2].map(|()| if kind < 7 { String::new() } else { stores(random, nesting + 1) });
        match kind {
            0 => format!("(local.set {local} (call $dice))"),
            1 => format!(
                "({store} {get} (local.tee {other} (i32.xor (local.get {other}) (i32.const 4096))))"
            ),
            2 => format!("({store} {tee} (i32.const 7))"),
            3 => format!(
                "({store} (select {get} (i32.const 9000) (i32.and (global.get $x) (i32.const 64))) (local.get {other}))"
            ),
            4..7 => format!("({store} {get} (i32.const 7))"),
            7 => format!("(if {often} (then {one}))"),
            8 => format!("(if {often} (then {one}) (else {two}))"),
            9 => format!("(loop {one} (br_if 0 {often}))"),
            10 => format!("(block (block (br_if 1 {often}) {one} (br_if 0 {often})) {two})"),
            _ => format!(
                "(block (block (br_table 0 1 {often})) {one} (if {often} (then (br 1))) {two})"
            ),
        }
    };
    (0..3).map(|_| statement(random)).collect()
}

#[test]
fn a_store_whose_mark_is_left_out_is_undone_on_every_way_to_it() {
    let functions = String::from_iter((0..3).map(|at| format!("(func $f{at})")));
    for seed in 0..100 {
        let random = &mut Random(seed);
        let start = "(local.set $a (call $dice)) (local.set $b (call $dice))";
        let body = String::from_iter((0..4).map(|_| start.to_owned() + &stores(random, 0)));
        let module = Module::load(&handmade(&format!("{ITEMS} {functions}"), &body)).unwrap();
        let new = memory(&module);
        for number in 0..12 {
            apply(&module, number);
            assert!(memory(&module) == new, "module {seed}, after call {number}");
        }
    }
}

#[test]
fn a_call_that_cannot_pay_for_a_run_is_out_of_fuel_whatever_would_follow() {
    let import = r#"(import "hollowmere1" "signer" (func $signer (param i32) (result i32)))
        (func $short (block (br_if 0 (i32.load (i32.const 64)))) (drop (i32.const 1)))"#;
    let runs = "(block (br_if 0 (i32.load (i32.const 64))) (call $short))".repeat(2);
    let modules = [
        "(drop (i32.load (i32.const -8)))",
        "(drop (i32.div_u (i32.const 1) (local.get $a)))",
        "(unreachable)",
        "(call $short) (drop (call $signer (i32.const -8)))",
        "",
    ];
    let modules = modules.map(|end| {
        let (taped, rules) = Taped::new(handmade(import, &format!("{runs} {end}")));
        let world = &WorldParams::derive(1, 10, 100, 0);
        for mut fuel in 0..400 {
            let entry = &mut Entry::Apply(Call { citizen: 0, sequence: 0, verb: &[0] });
            rules.call(&Context::new(world), entry, &mut Noisy::default(), &mut fuel);
        }
        assert!(taped.endings().iter().all(|&count| count < 400), "the fuel must be on both sides");
        taped
    });
    assert_v8_agrees(&modules);
}

#[test]
fn v8_with_a_new_instance_for_each_call_gives_the_same_endings_answers_and_fuel() {
    let modules = Vec::from_iter((1000..1100).map(|seed| {
        let (taped, rules) = Taped::new(Author(Random(seed)).module());
        (0..30).for_each(|number| drop(apply(rules, number)));
        taped
    }));
    for ending in 0..3 {
        let count: usize = modules.iter().map(|taped| taped.endings()[ending]).sum();
        assert!(count > 300, "only {count} calls have ending {ending}");
    }
    assert_v8_agrees(&modules);
}
