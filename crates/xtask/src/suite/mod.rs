//! Runs the tests of all three languages, the lints and the other checks through cargo-nextest: in one
//! queue, each in a process of its own, the longest first. `journal/test-suite.md` says why.

mod config;
pub mod durations;

use std::{env, fs, path::Path, process::Command};

use rustix::thread::{CpuSet, sched_getaffinity};

use crate::{Result, run};

const NEXTEST_VERSION: &str = "0.9.132";
const NEXTEST: &str = "target/tools/bin/cargo-nextest";
const CONFIG: &str = "target/nextest.toml";

#[derive(Clone, Copy)]
pub enum Part {
    /// What `cargo xtask check` may run: unit tests and simulations that take little time.
    Brief,
    Quick,
    Long,
    Whole,
}

/// Goes on after a failure, so that one run shows all of them. `flags` are those of `cargo nextest run`.
pub fn test(part: Part, flags: &[String]) -> Result {
    if !Path::new(NEXTEST).exists() {
        let crate_ = format!("cargo-nextest@{NEXTEST_VERSION}");
        run(".", &format!("cargo install --locked --root target/tools {crate_}"))?;
    }
    let allowed = sched_getaffinity(None).map_err(|error| error.to_string())?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    let shared = Vec::from_iter(cores[cores.len() / 4..].iter().map(usize::to_string));

    let config = config::write(part, cores.len(), &durations::kept()?);
    fs::write(CONFIG, config).map_err(|error| format!("cannot write {CONFIG}: {error}"))?;
    fs::write(durations::MEASURED, "").map_err(|error| error.to_string())?;
    let root = env::current_dir().map_err(|error| error.to_string())?;
    let nextest = |more: &[&str], failure: &str| {
        let status = Command::new(NEXTEST)
            .args(["nextest", "run", "--release", "--locked", "--workspace"])
            .args(["--config-file", CONFIG])
            .args(more)
            .args(flags)
            .env("SHARED_CORES", shared.join(","))
            .env("HOLLOWMERE_SHARED_CODE", root.join("target/compiled"))
            .env("DURATIONS_FILE", root.join(durations::MEASURED))
            .status();
        let status = status.map_err(|error| format!("cannot run {NEXTEST}: {error}"))?;
        if status.success() { Ok(()) } else { Err(failure.to_owned()) }
    };
    if flags.iter().any(|flag| flag == "--no-run") {
        return nextest(&["--timings"], "the tests do not build");
    }
    nextest(&["--no-run"], "the tests do not build")?;
    // Some tests sync their file system, and would wait for all that the build has written. This may
    // report an old error of any file there, which is no test's failure.
    let _ = Command::new("sync").arg("--file-system").arg(env::temp_dir()).status();
    nextest(&[], "tests failed")
}
