//! Builds Hollowmere's rules as WebAssembly, and the hostile game that the tests of the sandbox play.

use std::{fs, io, path::PathBuf};

use hollowmere_kit::Project;

use crate::Result;

const COMMITTED: &str = "crates/rules/hollowmere.wasm";

/// Leaves both in `target/`, where a test compares the first with the committed one.
pub fn build() -> Result {
    build_both().map(drop).map_err(|error| error.to_string())
}

/// Also replaces the committed one. Writing the same bytes would make Cargo build everything again.
pub fn update() -> Result {
    let updated = build_both().and_then(fs::read).and_then(|built| {
        let is_same = fs::read(COMMITTED).is_ok_and(|committed| committed == built);
        eprintln!("{COMMITTED} {}", if is_same { "is up to date" } else { "has changed" });
        if is_same { Ok(()) } else { fs::write(COMMITTED, built) }
    });
    updated.map_err(|error| error.to_string())
}

fn build_both() -> io::Result<PathBuf> {
    Project::open("crates/guest".as_ref())?.build_example("hostile")?;
    Project::open("crates/rules".as_ref())?.build()
}
