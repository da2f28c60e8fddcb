//! The repository's chores. No dependencies, so that it starts at once on a fresh machine.

mod bugs;
mod planted;

use std::{
    env,
    os::unix::process::CommandExt,
    process::{Command, ExitCode},
    time::Instant,
};

const USAGE: &str = "\
cargo xtask dev [FLAGS]   build the page and the program, and run a small world
cargo xtask build         build the page and both programs
cargo xtask test          run every check and test
cargo xtask planted [BUG] plant bugs in a copy, and see which seed catches each";

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

type Result = std::result::Result<(), String>;

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    env::set_current_dir(ROOT).expect("the repository is where it was built");
    let done = match arguments.split_first() {
        Some((chore, flags)) if chore == "dev" => dev(flags),
        Some((chore, [])) if chore == "build" => build(),
        Some((chore, [])) if chore == "test" => test(),
        Some((chore, names)) if chore == "planted" => planted::run(names),
        _ => Err(USAGE.into()),
    };
    match done {
        Ok(()) => ExitCode::SUCCESS,
        Err(message) => {
            eprintln!("{message}");
            ExitCode::FAILURE
        }
    }
}

/// The page comes first, because the program carries a copy of it.
fn build_page() -> Result {
    run("web", "npm ci --no-audit --no-fund")?;
    run("web", "npm run build")
}

fn build() -> Result {
    build_page()?;
    run(".", "cargo build --release --locked")
}

fn dev(flags: &[String]) -> Result {
    build_page()?;
    let arguments = "run --release --locked --package hollowmere -- dev".split(' ');
    // Replaces this process, so that Ctrl-C is the world's alone to handle.
    Err(format!("cannot run cargo: {}", Command::new("cargo").args(arguments).args(flags).exec()))
}

/// Goes on after a failure, so that one run shows all of them.
fn test() -> Result {
    build()?;
    let checks = [
        (".", "cargo fmt --all --check"),
        (".", "cargo clippy --release --locked --workspace --all-targets -- -D warnings"),
        (".", "cargo test --release --locked --workspace --no-fail-fast"),
        ("web", "npm run check"),
        ("web", "npm test"),
    ];
    let failures: Vec<_> =
        checks.iter().filter_map(|(folder, line)| run(folder, line).err()).collect();
    if failures.is_empty() { Ok(()) } else { Err(failures.join("\n")) }
}

fn run(folder: &str, line: &str) -> Result {
    eprintln!("\n$ {line}");
    let started = Instant::now();
    let mut words = line.split(' ');
    let program = words.next().expect("a command has a name");
    let status = Command::new(program).args(words).current_dir(folder).status();
    let status = status.map_err(|error| format!("cannot run {program}: {error}"))?;
    eprintln!("({} s)", started.elapsed().as_secs());
    if status.success() { Ok(()) } else { Err(format!("`{line}` failed")) }
}
