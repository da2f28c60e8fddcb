//! How long each test took. Every run measures that, and the repository keeps the figures of one
//! whole run, by which the queue is ordered.

use std::{cmp::Reverse, fs};

/// `run-as` appends a line for each test: seconds by the clock, in the program and in the kernel, and its name.
pub const MEASURED: &str = "target/durations.txt";
const KEPT: &str = "crates/xtask/durations.txt";
const HEADING: &str = "\
# Seconds by the clock and of processor time, of the tests that take over 3 s, in one run of .ci/run on 32 cores.
# `cargo xtask keep-durations` writes this from the last run.
";
const KEPT_ABOVE_S: u32 = 3;

#[derive(Debug, PartialEq)]
pub struct Duration {
    pub wall_s: u32,
    pub processor_s: u32,
    pub binary: String,
    pub test: String,
}

/// The longest first.
pub fn kept() -> Result<Vec<Duration>, String> {
    read(KEPT)
}

pub fn keep() -> crate::Result {
    let mut text = String::from(HEADING);
    for Duration { wall_s, processor_s, binary, test } in read(MEASURED)? {
        if wall_s.max(processor_s) > KEPT_ABOVE_S {
            text += &format!("{wall_s:4} {processor_s:4} {binary} {test}\n");
        }
    }
    fs::write(KEPT, text).map_err(|error| format!("cannot write {KEPT}: {error}"))
}

fn read(path: &str) -> Result<Vec<Duration>, String> {
    let text = fs::read_to_string(path).map_err(|error| format!("cannot read {path}: {error}"))?;
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    let parsed = lines.map(|line| parse(line).ok_or(format!("{path} has no duration in `{line}`")));
    let mut durations = parsed.collect::<Result<Vec<_>, _>>()?;
    durations.sort_by_key(|it| Reverse(it.wall_s));
    Ok(durations)
}

fn parse(line: &str) -> Option<Duration> {
    let words = Vec::from_iter(line.split_whitespace());
    let [wall_s, processor_s @ .., binary, test] = words.as_slice() else { return None };
    Some(Duration {
        wall_s: wall_s.parse().ok()?,
        processor_s: processor_s.iter().map(|it| it.parse::<u32>().ok()).sum::<Option<_>>()?,
        binary: binary.to_string(),
        test: test.to_string(),
    })
}
