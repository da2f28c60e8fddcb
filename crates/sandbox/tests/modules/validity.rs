//! What is no module of rules is refused with its reason, and never blamed on the machine.

use crate::story::{built, handmade};
use hollowmere_sandbox::{LoadError, MODULE_BYTES_MAX, Module, validate};
use hollowmere_testing::Random;

#[track_caller]
fn assert_refused(wasm: &[u8], reason: &str) {
    match Module::load(wasm) {
        Err(LoadError::Invalid(invalid)) => {
            assert!(invalid.to_string().contains(reason), "{invalid}")
        }
        other => panic!("{other:?}, and not {reason:?}"),
    }
}

#[test]
fn a_module_can_reach_nothing_but_its_memory_its_globals_and_the_engines_imports() {
    let clock = r#"(import "wasi_snapshot_preview1" "clock_time_get" (func (param i32 i64 i32) (result i32)))"#;
    for (items, body, reason) in [
        (clock, "", "no such import"),
        (r#"(import "sandbox" "stop" (func (param i64 i32)))"#, "", "no such import"),
        (r#"(import "hollowmere1" "take" (func (param i64)))"#, "", "no such import"),
        (r#"(import "hollowmere1" "take" (global i32))"#, "", "no such import"),
        ("(func $s) (start $s)", "", "start function"),
        ("(memory 1)", "", "multiple memories"),
        // The marks, the fuel and the added locals.
        ("", "(i32.store8 1 (i32.const 0) (i32.const 0))", "alignment"),
        ("", "(global.set 1 (i64.const 99))", "unknown global"),
        ("", "(local.set 4 (i32.const 99))", "unknown local"),
        ("", "(br 1)", "unknown label"),
        ("(table 1 funcref)", "(table.set (i32.const 0) (ref.null func))", "not enabled"),
        (
            "(table 1 funcref)",
            "(table.copy (i32.const 0) (i32.const 0) (i32.const 0))",
            "not enabled",
        ),
        (r#"(data "passive")"#, "", "passive"),
        ("", "(drop (v128.const i64x2 0 0))", "SIMD"),
        ("", "(drop (i32.atomic.load (i32.const 0)))", "not enabled"),
        ("", "(return_call $apply)", "not enabled"),
        ("(func (result i32 i32) unreachable)", "", "multiple values"),
        ("(table 1 funcref) (elem (i32.const 0) $set_page)", "", "an import is in the table"),
        ("(table 1 funcref) (elem (i32.const 1) $apply)", "", "outside the table"),
        (r#"(data (i32.const 262144) "x")"#, "", "outside the memory"),
        (r#"(data (i32.const -1) "xx")"#, "", "outside the memory"),
    ] {
        assert_refused(&handmade(items, body), reason);
    }
}

#[test]
fn a_module_at_each_limit_loads_and_one_beyond_it_is_refused() {
    let nested = |count| "loop ".repeat(count) + &"end ".repeat(count);
    // Each `if` ends two runs with three instructions.
    let branchy = format!("(func {})", "(if (i32.const 1) (then))".repeat(1000));
    // Three runs, beside the table's labels.
    let merging = |labels| {
        let (locals, labels) = ("i32 ".repeat(1024), "0 ".repeat(labels));
        format!("(func (local {locals}) (block (br_table 0 {labels} (i32.const 0))))")
    };
    type Items<'a> = &'a dyn Fn(usize) -> String;
    let cases: [(Items, usize, &str); 11] = [
        (&|n| "(func)".repeat(n - 2), 4096, "functions"),
        (&|n| "(global i32 (i32.const 0))".repeat(n - 1), 64, "globals"),
        (&|n| format!("(table {n} funcref)"), 4096, "slots"),
        (&|n| format!("(func (param {}))", "i32 ".repeat(n)), 64, "parameters"),
        (&|n| format!("(func (local {}))", "i32 ".repeat(n)), 1024, "locals"),
        (&|n| format!("(func {})", "nop ".repeat(n - 1)), 32_768, "instructions"),
        (
            &|n| format!("(func (br_table 0 {} (i32.const 0)))", "0 ".repeat(n - 3)),
            32_768,
            "instructions",
        ),
        (&|n| format!("(func {})", nested(n)), 16, "nested loops"),
        (&|n| merging(n - 3), (1 << 19) / 1024, "merges of a function's locals"),
        (&|n| merging(61).repeat(n), (1 << 21) / (64 * 1024) - 1, "merges of locals"),
        (&|n| branchy.repeat(n), (1 << 27) / (2001 * 3001), "complexity"),
    ];
    for (items, limit, reason) in cases {
        Module::load(&handmade(&items(limit), "")).unwrap();
        assert_refused(&handmade(&items(limit + 1), ""), reason);
    }
    assert_refused(&vec![0; MODULE_BYTES_MAX + 1], "bytes are over");
}

#[test]
fn a_module_must_have_the_interface_and_say_what_it_is() {
    let module = |memory: &str, inbox: &str, about: &str, run: &str| {
        let inbox = format!(r#"(global (export "inbox") {inbox})"#);
        let about = if about.is_empty() {
            String::new()
        } else {
            format!(r#"(data (i32.const 0) "{about}")"#)
        };
        wat::parse_str(format!(r#"(module {memory} {inbox} {about} (func (export "run") {run}))"#))
            .unwrap()
    };
    let (memory, inbox, run) =
        ("(memory 1)", "i32 (i32.const 65024)", "(param i32) (result i32) i32.const 0");
    let about = |version: u32, bytes: &[u8]| {
        let answer = [16, bytes.len() as u32, version, 0].map(u32::to_le_bytes).concat();
        String::from_iter([&answer, bytes].concat().iter().map(|byte| format!("\\{byte:02x}")))
    };
    let good = &about(9, b"\x02go\x02\0\0\0\x07\0\0\0");
    let loaded = Module::load(&module(memory, inbox, good, run)).unwrap();
    assert_eq!((&loaded.about().name[..], &loaded.about().migrations[..]), ("go", &[2, 7][..]));

    Module::load(&module(memory, inbox, &about(4096, b"\x02go"), run)).unwrap();
    assert_refused(&module(memory, inbox, &about(4097, b"\x02go"), run), "4096 is the highest");

    assert_refused(b"\0asm", "end-of-file");
    assert_refused(&module("", inbox, "", run), "no memory");
    assert_refused(&module("(memory 5)", inbox, good, run), "first memory");
    assert_refused(&module(memory, "i32 (i32.const 65025)", good, run), "`inbox`");
    assert_refused(&module(memory, "(mut i32) (i32.const 0)", good, run), "`inbox`");
    assert_refused(&module(memory, inbox, good, "(result i32) i32.const 0"), "`run`");
    assert_refused(
        &module(memory, inbox, good, "(param i32) (result i32) (loop (br 0)) i32.const 0"),
        "ran out of fuel",
    );
    for bad in [
        about(0, b"\x02go"),
        about(1, b"\0"),
        about(1, b"\x03go"),
        about(1, b"\x01\xff"),
        about(1, b"\x02go\x02"),
    ] {
        assert_refused(&module(memory, inbox, &bad, run), "malformed");
    }
}

#[test]
fn a_damaged_module_is_either_refused_or_compiled() {
    let (wasm, mut random, mut valid_count) = (built("hostile"), Random(1), 0);
    for round in 0..3000 {
        let mut damaged = wasm.clone();
        // Half of the damage is among the declarations at the start.
        let at = random.below(if round % 2 == 0 { 600 } else { wasm.len() as u32 });
        damaged[at as usize] = random.below(256) as u8;
        if validate(&damaged).is_ok() && (at < 600 || round % 50 == 1) {
            valid_count += 1;
            assert!(!matches!(Module::load(&damaged), Err(LoadError::Machine(_))), "round {round}");
        }
    }
    assert!(valid_count > 30, "{valid_count}");
}
