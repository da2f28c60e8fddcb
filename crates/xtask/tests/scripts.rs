//! Every check that is not a Rust test, offered as one, so that all share one queue.
//! `src/suite/config.rs` goes by their names: `soak::` is long, and `build::` keeps the compiler busy.

use std::{env, fs, process::Command};

use libtest_mimic::{Arguments, Trial};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

const SCRIPTS: &[(&str, &str)] = &[
    ("build::formatting", "cargo fmt --all --check"),
    ("build::types_of_the_web", "cd web && npm run check"),
    ("build::types_of_python", "python/run check"),
    ("build::lints", "cargo clippy --release --locked --workspace --all-targets -- -D warnings"),
    ("build::examples_in_comments", "cargo test --release --locked --workspace --doc"),
    ("soak::build::planted_bugs", concat!("'", env!("CARGO_BIN_EXE_xtask"), "' planted")),
    ("soak::build::unoptimised_and_years_off", ".ci/other-builds debug clock"),
    ("soak::build::other_processors", ".ci/other-builds aarch64 i686"),
    ("soak::build::modules_on_arm", ".ci/other-builds arm-modules"),
    ("soak::outside", ".ci/outside"),
    (
        "soak::audit",
        "for folder in vectors/fragments/*-seats; do
            audit/run packs vectors/fragments/founding.json $folder
        done
        audit/run --short target/release/hollowmere",
    ),
];

fn main() {
    let scripts = SCRIPTS.iter().map(|(name, script)| trial(name.to_string(), script.to_string()));
    let web = files("web/test", |file| file.ends_with(".test.ts"))
        .map(|file| trial(format!("web::{file}"), format!("cd web && npx vitest run test/{file}")));
    let python = files("python/tests", |file| file.starts_with("test_"))
        .map(|file| trial(format!("python::{file}"), format!("python/run test tests/{file}")));
    libtest_mimic::run(&Arguments::from_args(), scripts.chain(web).chain(python).collect()).exit()
}

fn files(folder: &str, is_test: fn(&String) -> bool) -> impl Iterator<Item = String> {
    let entries = fs::read_dir(format!("{ROOT}/{folder}")).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let tests = Vec::from_iter(names.filter(is_test));
    assert!(!tests.is_empty(), "{folder} has no tests");
    tests.into_iter()
}

fn trial(name: String, script: String) -> Trial {
    let run = move || {
        let mut bash = Command::new("bash");
        // What Cargo tells this test of its own package would make it build some libraries again.
        let is_ours =
            |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        for (name, _) in env::vars().filter(|(name, _)| is_ours(name)) {
            bash.env_remove(name);
        }
        let status = bash.args(["-euo", "pipefail", "-c", &script]).current_dir(ROOT).status()?;
        if status.success() {
            Ok(())
        } else {
            Err(format!("`{script}` ended with {status}").into())
        }
    };
    // Plain `cargo test` has not built the page, and holds the lock that some of these need.
    Trial::test(name, run).with_ignored_flag(env::var_os("SHARED_CORES").is_none())
}
