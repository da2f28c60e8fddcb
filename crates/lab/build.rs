//! Embeds the commit that the lab is built from, which every report names. Asking git when the lab
//! runs would name whatever is checked out by then. A build without `.git` sets `HOLLOWMERE_COMMIT`.

use std::{env, path::Path, process::Command};

fn main() {
    println!("cargo::rerun-if-env-changed=HOLLOWMERE_COMMIT");
    let commit = env::var("HOLLOWMERE_COMMIT").ok().or_else(describe);
    println!("cargo::rustc-env=HOLLOWMERE_LAB_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

fn describe() -> Option<String> {
    // Every commit and checkout appends to this log, and an edit of the source makes the tree dirty.
    let head_log = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
    for path in [&head_log, "..", "../../Cargo.toml", "../../Cargo.lock"] {
        // Cargo would build again every time for a path that is not there.
        if Path::new(path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["describe", "--always", "--dirty", "--exclude=*"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
