//! The repository's chores.

mod bugs;
mod dist;
mod planted;
mod suite;

use std::{
    env,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, ExitCode},
    thread,
    time::Instant,
};

use suite::{Part, Suite};

const USAGE: &str = "\
cargo xtask dev [FLAGS]   build the page and the program, and run a small world
cargo xtask build         build the page and both programs
cargo xtask dist          make the files of a release in target/dist; nothing is published
    [--program FILE --out FOLDER]   pack a program that is built already
cargo xtask test          run every check, and all tests but the long ones
cargo xtask soak          run the long tests, the many seeds and the planted bugs
cargo xtask planted [BUG] plant bugs in a copy, and see which seed catches each";

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

type Result = std::result::Result<(), String>;

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    env::set_current_dir(ROOT).expect("the repository is where it was built");
    let done = match arguments.split_first() {
        Some((chore, flags)) if chore == "dev" => dev(flags),
        Some((chore, [])) if chore == "build" => build(),
        Some((chore, [])) if chore == "dist" => dist(),
        Some((chore, [a, program, b, out])) if [chore, a, b] == ["dist", "--program", "--out"] => {
            dist::pack(Path::new(program), Path::new(out))
        }
        Some((chore, [])) if chore == "test" => test(),
        Some((chore, [])) if chore == "soak" => soak(),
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
    run("web", "npm run build -- --emptyOutDir --outDir ../target/page")?;
    // Rewriting the same files would make Cargo build the program, the lab and their tests again.
    if run(".", "diff --recursive --brief target/page web/dist").is_err() {
        run(".", "rm -rf web/dist")?;
        run(".", "cp -R target/page web/dist")?;
    }
    Ok(())
}

fn build() -> Result {
    build_page()?;
    run(".", "cargo build --release --locked")
}

/// Builds the program alone, so that it gets no feature that only the lab or a test asks for.
fn dist() -> Result {
    build_page()?;
    run(".", "cargo build --release --locked --package hollowmere --target-dir target")?;
    run(".", "rm -rf target/dist")?;
    dist::pack(Path::new("target/release/hollowmere"), Path::new("target/dist"))
}

fn dev(flags: &[String]) -> Result {
    build_page()?;
    let arguments = "run --release --locked --package hollowmere -- dev".split(' ');
    // Replaces this process, so that Ctrl-C is the world's alone to handle.
    Err(format!("cannot run cargo: {}", Command::new("cargo").args(arguments).args(flags).exec()))
}

fn test() -> Result {
    build_page()?;
    all([
        run(".", "cargo fmt --all --check"),
        run(".", "cargo clippy --release --locked --workspace --all-targets -- -D warnings"),
        run("web", "npm run check"),
        run(".", "python/run check"),
        suite::build(Part::Quick).and_then(Suite::run),
        run(".", "cargo test --release --locked --workspace --doc"),
    ])
}

fn soak() -> Result {
    build_page()?;
    // First, since the two builds share a lock.
    let tests = suite::build(Part::Long)?;
    let (tested, built) = thread::scope(|scope| {
        let building = scope.spawn(planted::build);
        (tests.run(), building.join().expect("the build does not panic"))
    });
    all([tested, built.and_then(|()| planted::catch(&[]))])
}

/// Each step has run whether or not an earlier one failed, so that one run shows all failures.
fn all(steps: impl IntoIterator<Item = Result>) -> Result {
    let failures: Vec<_> = steps.into_iter().filter_map(Result::err).collect();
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
