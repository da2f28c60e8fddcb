//! The repository's chores.

mod bugs;
mod check;
mod dist;
mod links;
mod modules;
mod planted;
mod suite;

use std::{
    env, fs,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, ExitCode, Stdio},
    time::Instant,
};

use suite::Part;

const USAGE: &str = "\
cargo xtask dev [FLAGS]   build the page and the program, and run a small world
cargo xtask build         build the page and both programs
cargo xtask modules       build the rules as WebAssembly, into crates/rules/hollowmere.wasm
cargo xtask dist          make the files of a release in target/dist; nothing is published
    [--program FILE --out FOLDER]   pack a program that is built already
cargo xtask check [BASE]  judge what has changed since the branch BASE, or main, in minutes
cargo xtask test [FLAGS]  run the lints, and all tests but the long ones; the flags go to cargo-nextest
    [--and-soak]          and the long ones too, as CI does
cargo xtask soak [FLAGS]  run the long tests, the planted bugs, the other builds and the audit
cargo xtask keep-durations    order the tests from now on by how long they took in the last run
cargo xtask planted [BUG] plant bugs in a copy, and see which seed catches each";

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

type Result = std::result::Result<(), String>;

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    env::set_current_dir(ROOT).expect("the repository is where it was built");
    let done = match arguments.split_first() {
        Some((chore, flags)) if chore == "dev" => dev(flags),
        Some((chore, [])) if chore == "build" => build(),
        Some((chore, [])) if chore == "modules" => modules::update(),
        Some((chore, [])) if chore == "dist" => dist(),
        Some((chore, [a, program, b, out])) if [chore, a, b] == ["dist", "--program", "--out"] => {
            dist::pack(Path::new(program), Path::new(out))
        }
        Some((chore, [])) if chore == "check" => check::run_since("main"),
        Some((chore, [base])) if chore == "check" => check::run_since(base),
        Some((chore, [first, flags @ ..])) if [chore, first] == ["test", "--and-soak"] => {
            test(Part::Whole, flags)
        }
        Some((chore, flags)) if chore == "test" => test(Part::Quick, flags),
        Some((chore, flags)) if chore == "soak" => test(Part::Long, flags),
        Some((chore, [])) if chore == "keep-durations" => suite::durations::keep(),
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
    install_web_packages()?;
    run("web", "npm run build -- --emptyOutDir --outDir ../target/page")?;
    // Rewriting the same files would make Cargo build the program, the lab and their tests again.
    if run(".", "diff --recursive --brief target/page web/dist").is_err() {
        run(".", "rm -rf web/dist")?;
        run(".", "cp -R target/page web/dist")?;
    }
    Ok(())
}

/// Only when the lock file has changed, since `npm ci` waits for the network even if it needs nothing.
fn install_web_packages() -> Result {
    const INSTALLED: &str = "web/node_modules/.installed-lock.json";
    let wanted = fs::read("web/package-lock.json").map_err(|error| error.to_string())?;
    if fs::read(INSTALLED).is_ok_and(|installed| installed == wanted) {
        return Ok(());
    }
    run("web", "npm ci --no-audit --no-fund")?;
    fs::write(INSTALLED, wanted).map_err(|error| format!("cannot write {INSTALLED}: {error}"))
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
    // With `--package`, the libraries would get other features than in `build`, and be compiled again.
    let arguments = "run --release --locked --bin hollowmere -- dev".split(' ');
    // Replaces this process, so that Ctrl-C is the world's alone to handle.
    Err(format!("cannot run cargo: {}", Command::new("cargo").args(arguments).args(flags).exec()))
}

fn test(part: Part, flags: &[String]) -> Result {
    build_page()?;
    modules::build()?;
    suite::test(part, flags)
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

/// The command's standard output, without the last line break.
fn output(command: &mut Command) -> std::result::Result<String, String> {
    let output = command.stderr(Stdio::inherit()).output();
    let output = output.map_err(|error| format!("cannot run {command:?}: {error}"))?;
    let text = String::from_utf8_lossy(&output.stdout).trim_end().to_owned();
    if output.status.success() { Ok(text) } else { Err(format!("{text}\n{command:?} failed")) }
}
