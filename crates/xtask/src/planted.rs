//! Shows that the checks can fail. Every bug of [`BUGS`] goes into one copy of the source, each
//! behind a switch, so that one build serves all and none comes near the build that ships.

use std::{
    collections::BTreeMap,
    env, fs,
    io::Read,
    ops::Range,
    path::Path,
    process::{Command, Stdio},
    sync::Mutex,
    thread,
    time::Duration,
};

use crate::{
    Result,
    bugs::{BUGS, Bug, LAST_CAUGHT_BY, NARROW},
};

const COPY: &str = "target/planted";
const SEEDS_MAX: u64 = 1_000;
/// For a bug of [`NARROW`], most of whose seeds are skipped.
const NARROW_SEEDS_MAX: u64 = 10_000;
const SEEDS_AT_ONCE: u64 = 4;
/// A bug is not caught by a tick that it happened to make late.
const ONLY_TIMING: [&str; 2] = ["TwoSeconds:", "Recovery:"];
const SWITCH: &str = r#"
fn planted(bug: &str) -> bool {
    extern crate std;
    static BUG: std::sync::OnceLock<std::string::String> = std::sync::OnceLock::new();
    BUG.get_or_init(|| std::env::var("PLANTED_BUG").unwrap_or_default()) == bug
}
"#;

/// Tries the bugs of these names, or all.
pub fn run(names: &[String]) -> Result {
    if let Some(name) = names.iter().find(|&name| BUGS.iter().all(|bug| bug.name != name)) {
        return Err(format!("no bug is called {name}"));
    }
    build()?;
    catch(names)
}

fn build() -> Result {
    copy_with_bugs().map_err(|error| error.to_string())?;
    // The libraries are shared with the usual build, and only the finished program lands in the copy.
    let flags = "--release --offline --config build.build-dir='..' --target-dir target";
    // Simulations run next to nothing of the command line, which takes long to optimise.
    let quickly = "--config profile.release.package.hollowmere.opt-level=0";
    crate::run(COPY, &format!("cargo build {flags} {quickly} --bin hollowmere-lab"))
}

/// Needs [`build`] first.
fn catch(names: &[String]) -> Result {
    let is_wanted = |bug: &&Bug| names.is_empty() || names.iter().any(|name| name == bug.name);
    let bugs: Vec<_> = BUGS.iter().filter(is_wanted).collect();
    let known = LAST_CAUGHT_BY.iter().filter(|(name, _)| bugs.iter().any(|bug| bug.name == *name));
    let mut caught = hunt(known.map(|&(name, seed)| (name, seed..seed + 1)));
    let at_large = Vec::from_iter(bugs.iter().filter(|bug| !caught.contains_key(bug.name)));
    let firsts = (1..=NARROW_SEEDS_MAX).step_by(SEEDS_AT_ONCE as usize);
    caught.extend(hunt(firsts.flat_map(|first| {
        let searched = at_large.iter().filter(move |bug| first <= seeds_max(bug.name));
        searched.map(move |bug| (bug.name, first..first + SEEDS_AT_ONCE))
    })));
    println!("\n| Bug | Caught by seed | As |\n| --- | ---: | --- |");
    for Bug { name, .. } in &bugs {
        match caught.get(name) {
            Some((seed, how)) => println!("| `{name}` | {seed} | {how:.150} |"),
            None => println!("| `{name}` | none of {} | |", seeds_max(name)),
        }
    }
    let missed = bugs.len() - caught.len();
    println!("\nplanted: {} passed, {missed} failed", caught.len());
    if missed == 0 { Ok(()) } else { Err("a planted bug went unnoticed".into()) }
}

/// Leaves unchanged files alone, so that a second run builds little.
fn copy_with_bugs() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let listed = Command::new("git")
        .args(["ls-files", "--cached", "--others", "--exclude-standard"])
        .output()?;
    let mut files = BTreeMap::new();
    for path in String::from_utf8(listed.stdout)?.lines() {
        files.extend(fs::read(path).map(|bytes| (path.to_owned(), bytes)));
    }
    files.extend(plant(Path::new("."))?.into_iter().map(|(path, text)| (path, text.into())));
    // Under another version, Cargo keeps the planted crates apart from the true ones.
    let manifest = fs::read_to_string("Cargo.toml")?;
    let (before, after) = manifest.split_once("\nversion = \"").ok_or("the version has moved")?;
    files.insert("Cargo.toml".into(), format!("{before}\nversion = \"999{after}").into());
    remove_all_but(&files, Path::new("crates"))?;
    for (path, bytes) in files {
        let copy = Path::new(COPY).join(path);
        if fs::read(&copy).ok().as_ref() != Some(&bytes) {
            fs::create_dir_all(copy.parent().expect("it is in the copy"))?;
            fs::write(copy, bytes)?;
        }
    }
    Ok(())
}

/// A source that has moved would otherwise be in the copy twice.
fn remove_all_but(files: &BTreeMap<String, Vec<u8>>, folder: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(Path::new(COPY).join(folder)).into_iter().flatten() {
        let entry = entry?;
        let path = folder.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            remove_all_but(files, &path)?;
            // Fails unless the folder is now empty.
            let _ = fs::remove_dir(entry.path());
        } else if !files.contains_key(&*path.to_string_lossy()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// The files that the bugs change, by their paths from `root`, or every edit that no longer fits.
fn plant(root: &Path) -> std::result::Result<BTreeMap<String, String>, String> {
    let mut files = BTreeMap::new();
    let mut misfits = Vec::new();
    for Bug { name, edits } in BUGS {
        for (path, old, new) in *edits {
            let text = files.entry(format!("crates/{path}")).or_insert_with_key(|path| {
                fs::read_to_string(root.join(path)).unwrap_or_default() + SWITCH
            });
            if text.matches(old).count() != 1 {
                misfits.push(format!("{name} no longer fits: {path} must have `{old}` once"));
            }
            let new = new.replace("BUG", &format!("planted({name:?})")).replace("OLD", old);
            *text = text.replace(old, &new);
        }
    }
    if misfits.is_empty() { Ok(files) } else { Err(misfits.join("\n")) }
}

fn narrowing(bug: &str) -> Option<&'static str> {
    NARROW.iter().find(|(name, _)| *name == bug).map(|(_, flag)| *flag)
}

fn seeds_max(bug: &str) -> u64 {
    if narrowing(bug).is_some() { NARROW_SEEDS_MAX } else { SEEDS_MAX }
}

/// For each bug, the lowest of its jobs' seeds that fails with it and passes without, and how it fails.
fn hunt(
    jobs: impl Iterator<Item = (&'static str, Range<u64>)> + Send,
) -> BTreeMap<&'static str, (u64, String)> {
    let jobs = Mutex::new(jobs);
    let caught = Mutex::new(BTreeMap::<_, (u64, String)>::new());
    let work = || {
        while let Some((name, seeds)) = { jobs.lock().expect("no holder panics").next() } {
            let first = seeds.start;
            let is_caught = || {
                caught.lock().expect("no holder panics").get(name).is_some_and(|it| it.0 < first)
            };
            if is_caught() {
                continue;
            }
            let is_the_bugs =
                |(seed, _): &(u64, String)| failures("", *seed..seed + 1, || false).is_empty();
            if let Some(found) = failures(name, seeds, is_caught).into_iter().find(is_the_bugs) {
                eprintln!("{name}: seed {}: {:.150}", found.0, found.1);
                let mut caught = caught.lock().expect("no holder panics");
                let best = caught.entry(name).or_insert(found.clone());
                *best = found.min(best.clone());
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..cores).for_each(|_| drop(scope.spawn(work))));
    caught.into_inner().expect("no holder panics")
}

/// Large committees are left out: they cost most and show no more.
/// A planted bug can make a seed run for ever, so the run is ended once its result `is_needless`.
fn failures(bug: &str, seeds: Range<u64>, is_needless: impl Fn() -> bool) -> Vec<(u64, String)> {
    let lab =
        env::current_dir().unwrap_or_default().join(COPY).join("target/release/hollowmere-lab");
    let seeds = format!("--seeds={seeds:?}");
    let mut sim = Command::new(lab);
    sim.env("PLANTED_BUG", bug).args(["sim", &seeds, "--threads=1", "--witnesses-max=10"]);
    sim.args(narrowing(bug)).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut sim = sim.spawn().expect("it was just built");
    let (mut output, mut said) = (sim.stdout.take().expect("it is piped"), Vec::new());
    thread::scope(|scope| {
        let reader = scope.spawn(|| output.read_to_end(&mut said));
        while !reader.is_finished() {
            if is_needless() {
                let _ = sim.kill();
            }
            thread::sleep(Duration::from_millis(5));
        }
    });
    sim.wait().expect("it was started");
    let failure = |line: &str| {
        let (seed, reasons) = line.strip_prefix("seed ")?.split_once(" FAILED: ")?;
        let is_timing = |reason: &&str| ONLY_TIMING.iter().any(|word| reason.starts_with(word));
        let mut reasons = reasons.split("; ").filter(|it| it.starts_with(char::is_uppercase));
        // A failed assertion is the cause of whatever else broke.
        let panic = reasons.clone().find(|it| it.starts_with("Panic"));
        Some((seed.parse().ok()?, panic.or(reasons.find(|it| !is_timing(it)))?.to_owned()))
    };
    String::from_utf8_lossy(&said).lines().filter_map(failure).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_planted_bug_still_fits_its_source() {
        if let Err(misfits) = plant(Path::new(crate::ROOT)) {
            panic!("move these along with their code, in crates/xtask/src/bugs.rs:\n{misfits}");
        }
        let mut names = NARROW.iter().map(|it| it.0).chain(LAST_CAUGHT_BY.iter().map(|it| it.0));
        assert!(names.all(|name| BUGS.iter().any(|bug| bug.name == name)));
    }
}
