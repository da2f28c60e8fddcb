//! Runs the tests side by side, each in a process of its own. Cargo runs one test binary at a time,
//! which leaves most cores idle while a few witnesses wait for their next tick.

use std::{
    collections::VecDeque,
    fs,
    io::Read,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Mutex,
    thread,
    time::Instant,
};

use crate::Result;

/// The tests that keep all cores busy for long, and so are left to `cargo xtask soak`.
const LONG: &[&str] = &[
    "two_hundred_seeds_keep_every_promise",
    "seeds_of_newly_founded_worlds_keep_every_promise",
    "a_hundred_storms_end_in_no_halt_and_no_fork",
    "long_workloads_that_found_bugs_pass",
    "every_witness_gets_its_actions_applied_after_a_fault_of_any_length",
    "lost_packets_hold_up_neither_a_bare_quorum_nor_its_players",
    "every_fault_at_every_stage_of_a_succession_keeps_every_promise",
    "a_third_cheating_through_every_stage_of_a_succession_breaks_no_promise",
    "a_loss_of_power_at_any_moment_of_the_switch_beside_a_dead_third_keeps_every_promise",
    "a_world_outlives_all_its_founders",
    "half_of_the_seats_lose_their_fragments_and_every_tick_still_replays",
    "forty_seeds_that_change_their_size_keep_every_promise",
    "the_world_that_93ed34e_founded_grows_to_16_seats_and_shrinks_to_7",
    "the_grown_world_that_d66bea8a_left_plays_on_and_replays",
    "operators_hand_a_living_seat_over_while_a_third_is_down",
    "all_four_founders_are_replaced_and_strangers_still_find_and_check_the_world",
];

/// The test binaries that never wait for a real clock. They run at the lowest priority, so that they
/// cannot starve the real witnesses of other tests.
const SIMULATED: &[&str] = &[
    "gateway/crowds",
    "gateway/failover",
    "gateway/nearest",
    "gateway/recovery",
    "gateway/succession",
    "governance/governance",
    "history/history",
    "lab/buried_ticks",
    "lab/cheats",
    "lab/held_certificates",
    "lab/known_issues",
    "lab/lib",
    "lab/long_faults",
    "lab/lost_disks",
    "lab/players",
    "lab/simulator",
    "lab/skipped_ticks",
    "lab/storms",
    "lab/succession",
    "lab/assumptions",
    "lab/work",
    "network/links",
    "ordering/lib",
    "protocol/lib",
    "state/determinism",
    "state/lib",
];

/// Only ends a test that hangs, so that the run ends and names it.
const HUNG_AFTER: &str = "20m";

/// With fewer cores, a browser needs the machine to itself.
const CORES_FOR_BROWSERS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Quick,
    Long,
}

struct Job {
    name: String,
    command: Command,
    is_simulated: bool,
}

pub struct Suite {
    jobs: Vec<Job>,
    /// These run afterwards, one at a time.
    last: Vec<Job>,
    cores: usize,
}

pub fn build(part: Part) -> std::result::Result<Suite, String> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let mut jobs = rust_tests(part)?;
    let mut last = if part == Part::Quick { web_tests()? } else { Vec::new() };
    if part == Part::Quick {
        jobs.splice(..0, python_tests()?);
    }
    if cores >= CORES_FOR_BROWSERS {
        jobs.splice(..0, last.drain(..));
    }
    Ok(Suite { jobs, last, cores })
}

impl Suite {
    /// Goes on after a failure, so that one run shows all of them.
    pub fn run(self) -> Result {
        let Self { jobs, last, cores } = self;
        // Some tests sync their file system, and would wait for all that the build has written. This may
        // report an old error of any file there, which is no test's failure.
        let _ = output_of(Command::new("sync").args(["-f", "."]));
        let count = jobs.len() + last.len();
        let started = Instant::now();
        let failed = [run_jobs(jobs, cores), run_jobs(last, 1)].concat();
        eprintln!("({} s)", started.elapsed().as_secs());
        println!("\ntests: {} passed, {} failed", count - failed.len(), failed.len());
        if failed.is_empty() { Ok(()) } else { Err(format!("failed:\n  {}", failed.join("\n  "))) }
    }
}

/// Returns the names of those that failed. Half of the cores begin with the tests on a real clock,
/// each of which may be a world of several processes.
fn run_jobs(jobs: Vec<Job>, cores: usize) -> Vec<String> {
    let (simulated, real): (VecDeque<_>, _) = jobs.into_iter().partition(|job| job.is_simulated);
    let (simulated, real) = (Mutex::new(simulated), Mutex::new(real));
    let take = |queue: &Mutex<VecDeque<Job>>| queue.lock().expect("no holder panics").pop_front();
    let failed = Mutex::new(Vec::new());
    let work = |queue| {
        while let Some(mut job) = take(queue) {
            let started = Instant::now();
            let outcome = output_of(&mut job.command);
            let took_s = started.elapsed().as_secs();
            match outcome {
                Ok(_) => println!("ok {took_s:4} s  {}", job.name),
                Err(output) => {
                    println!("FAILED after {took_s} s  {}\n{output}", job.name);
                    failed.lock().expect("no holder panics").push(job.name);
                }
            }
        }
    };
    thread::scope(|scope| {
        for core in 0..cores {
            let (real, simulated) = (&real, &simulated);
            scope.spawn(move || {
                if core < (cores / 2).max(2) {
                    work(real);
                }
                work(simulated);
            });
        }
    });
    failed.into_inner().expect("no holder panics")
}

/// All that the command printed, which is the error if it failed.
fn output_of(command: &mut Command) -> std::result::Result<String, String> {
    // A file, since a pipe stays open for as long as any process that a failed test left behind.
    let name = format!("xtask-{}-{:?}", std::process::id(), thread::current().id());
    let path = std::env::temp_dir().join(name);
    let mut run = || {
        let file = fs::File::create_new(&path)?;
        let mut reader = fs::File::open(&path)?;
        fs::remove_file(&path)?;
        let status =
            command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file).status()?;
        let mut output = Vec::new();
        reader.read_to_end(&mut output)?;
        std::io::Result::Ok((status, String::from_utf8_lossy(&output).into_owned()))
    };
    match run() {
        Ok((status, output)) if status.success() => Ok(output),
        Ok((status, output)) => Err(format!("{output}{status}")),
        Err(error) => Err(format!("cannot run {command:?}: {error}")),
    }
}

fn rust_tests(part: Part) -> std::result::Result<Vec<Job>, String> {
    let mut jobs = Vec::new();
    for Binary { name: binary, program, package } in build_tests()? {
        let list = |flags: &[&str]| {
            let listed = output_of(Command::new(&program).arg("--list").args(flags))?;
            let names = listed.lines().filter_map(|line| line.strip_suffix(": test"));
            Ok::<_, String>(Vec::from_iter(names.map(String::from)))
        };
        let ignored = list(&["--ignored"])?;
        for test in list(&[])? {
            let is_long = LONG.contains(&test.rsplit("::").next().unwrap_or_default());
            if ignored.contains(&test) || is_long != (part == Part::Long) {
                continue;
            }
            let is_simulated = SIMULATED.contains(&binary.as_str());
            let mut command = Command::new("timeout");
            command.args(["--foreground", "--verbose", HUNG_AFTER, "nice"]);
            command.args(["-n", if is_simulated { "19" } else { "0" }]).arg(&program);
            command.args(["--exact", &test]).current_dir(&package);
            command.env("CARGO_MANIFEST_DIR", &package);
            jobs.push(Job { name: format!("{binary} {test}"), command, is_simulated });
        }
    }
    Ok(jobs)
}

struct Binary {
    /// Such as `lab/cheats` for `crates/lab/tests/cheats.rs`, or `lab/lib` for that crate's unit tests.
    name: String,
    program: PathBuf,
    package: PathBuf,
}

fn build_tests() -> std::result::Result<Vec<Binary>, String> {
    let line =
        "test --release --locked --workspace --no-run --message-format=json-render-diagnostics";
    eprintln!("\n$ cargo {line}");
    let built = Command::new("cargo").args(line.split(' ')).stderr(Stdio::inherit()).output();
    let built = built.map_err(|error| format!("cannot run cargo: {error}"))?;
    if !built.status.success() {
        return Err("the tests do not build".into());
    }
    let mut binaries = Vec::new();
    for line in String::from_utf8_lossy(&built.stdout).lines() {
        let message: serde_json::Value = serde_json::from_str(line).map_err(|it| it.to_string())?;
        if message["profile"]["test"] != true {
            continue;
        }
        let text = |pointer| {
            let text = message.pointer(pointer).and_then(|value| value.as_str());
            text.ok_or(format!("cargo names no {pointer} in {line}"))
        };
        let package = Path::new(text("/manifest_path")?).with_file_name("");
        let kind = text("/target/kind/0")?;
        let target = if kind == "test" { text("/target/name")? } else { kind };
        let name = format!("{}/{target}", package.file_name().unwrap_or_default().display());
        binaries.push(Binary { name, program: text("/executable")?.into(), package });
    }
    binaries.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(binaries)
}

/// One job for each file.
fn web_tests() -> std::result::Result<Vec<Job>, String> {
    let mut list = Command::new("npx");
    let listed = output_of(list.args(["vitest", "list", "--filesOnly"]).current_dir("web"))?;
    let mut jobs = Vec::new();
    for file in listed.lines().filter(|line| line.contains(".test.")) {
        let mut command = Command::new("npx");
        command.args(["vitest", "run", file]).current_dir("web");
        jobs.push(Job { name: format!("web/{file}"), command, is_simulated: false });
    }
    if jobs.is_empty() { Err(format!("vitest found no tests: {listed}")) } else { Ok(jobs) }
}

/// One job for each file.
fn python_tests() -> std::result::Result<Vec<Job>, String> {
    let mut jobs = Vec::new();
    for entry in fs::read_dir("python/tests").map_err(|error| error.to_string())?.flatten() {
        let file = format!("tests/{}", entry.file_name().display());
        if file.starts_with("tests/test_") {
            let mut command = Command::new("timeout");
            command.args(["--verbose", HUNG_AFTER, "python/run", "test", &file]);
            jobs.push(Job { name: format!("python/{file}"), command, is_simulated: false });
        }
    }
    Ok(jobs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_job_runs_and_each_failure_is_reported() {
        for cores in [1, 2, 8] {
            let job = |(program, is_simulated): (&str, bool)| Job {
                name: format!("{program} {is_simulated}"),
                command: Command::new(program),
                is_simulated,
            };
            let jobs = [("false", true), ("true", true), ("false", false), ("/absent", false)];
            let mut failed = run_jobs(jobs.map(job).into(), cores);
            failed.sort();
            assert_eq!(failed, ["/absent false", "false false", "false true"]);
        }
    }
}
