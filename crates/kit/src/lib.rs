//! What a game's author needs beside the `hollowmere` program. None of it compiles the engine.
//!
//! [`Project`] builds a module, with the same bytes wherever it is built. [`TestWorld`] plays that
//! module in unit tests. `docs/your-own-game.md` is the guide.

mod cargo_home;
mod compiler;
mod project;
mod test_world;

pub use project::Project;
pub use test_world::{Fault, Request, TestWorld};

use std::{
    env, io,
    path::PathBuf,
    process::{Command, Stdio},
};

const TARGET: &str = "wasm32-unknown-unknown";

/// Where this user's programs keep what they can make again. `None` for a user without a home.
pub fn cache_folder() -> Option<PathBuf> {
    let named = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    named.or_else(|| Some(env::home_dir()?.join(".cache")))
}

/// The command's standard output. Its errors and its progress go to ours.
fn output(command: &mut Command) -> io::Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.stdin(Stdio::null()).stderr(Stdio::inherit()).output();
    let output =
        output.map_err(|error| io::Error::other(format!("cannot run {program}: {error}")))?;
    if !output.status.success() {
        return Err(io::Error::other(format!("{program} ended with {}", output.status)));
    }
    Ok(String::from_utf8_lossy(&output.stdout).trim_end().into())
}
