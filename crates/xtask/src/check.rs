//! Judges a change in minutes: formatting, lints, twenty seeds, and the brief tests of the crates that it touches.

use std::{collections::BTreeSet, fs, path::Path, process::Command};

use crate::{
    Result, all, modules, output, run,
    suite::{self, Part},
};

/// Cargo keeps these builds apart from the usual ones, and shares the libraries.
const INCREMENTAL: &str = "--config=profile.release.incremental=true";

/// The change is all that differs from where this branch left `base`, committed or not.
pub fn run_since(base: &str) -> Result {
    let git = |line: &str| output(Command::new("git").args(line.split(' ')));
    let edited = git(&format!("diff --name-only --merge-base {base}"))?;
    let changed = format!("{edited}\n{}", git("ls-files --others --exclude-standard")?);
    let touches = |folder| changed.lines().any(|path| path.starts_with(folder));
    let clippy = format!("cargo clippy {INCREMENTAL} --release --locked --workspace --all-targets");
    all([
        run(".", "cargo fmt --all --check"),
        run(".", &format!("{clippy} -- -D warnings")),
        if touches("web/") { run("web", "npm run check") } else { Ok(()) },
        if touches("python/") { run(".", "python/run check") } else { Ok(()) },
        modules::build(),
        suite::test(Part::Brief, &selection(&crates_of(&changed))),
    ])
}

fn crates_of(changed: &str) -> BTreeSet<&str> {
    let folders = changed.lines().filter_map(|path| path.strip_prefix("crates/")?.split_once('/'));
    let exists = |name: &&str| Path::new("crates").join(name).join("Cargo.toml").exists();
    folders.map(|(name, _)| name).filter(exists).collect()
}

/// Builds in the whole workspace, since a few crates alone would need the libraries with other features.
fn selection(crates: &BTreeSet<&str>) -> Vec<String> {
    let mut flags =
        Vec::from([INCREMENTAL, "--lib", "--bins", "--test=simulator"].map(String::from));
    // These two compile the whole witness, and optimising that would take most of the time.
    for name in ["hollowmere", "hollowmere-lab"] {
        flags.push(format!("--config=profile.release.package.{name}.opt-level=1"));
    }
    for test in
        ["twenty_seeds_keep_every_promise", "tests::every_planted_bug_still_fits_its_source"]
    {
        flags.push(format!("--filterset=test(~{test})"));
    }
    for name in crates {
        flags.push(format!("--filterset=package(/(^|-){name}$/)"));
        let tests = fs::read_dir(format!("crates/{name}/tests")).into_iter().flatten().flatten();
        for path in tests.map(|entry| entry.path()) {
            if path.extension().is_some_and(|it| it == "rs") || path.join("main.rs").exists() {
                flags.push(format!("--test={}", path.file_stem().unwrap_or_default().display()));
            }
        }
    }
    flags
}
