//! Builds the examples of `hollowmere-guest` as WebAssembly, for the tests of `hollowmere-sandbox`.

use std::{
    env,
    path::{Path, PathBuf},
    process::Command,
};

use crate::{Result, output, run};

const TARGET: &str = "wasm32-unknown-unknown";
const CONDA_PREFIX: &str = "target/wasm-tools";
const CONDA_VERSION: &str = "1.96";

/// The stack, the data and the heap must fit a module's first memory.
const FLAGS: [&str; 2] = ["-Clink-arg=-zstack-size=32768", "-Clink-arg=--initial-memory=262144"];

/// Leaves them in `target/modules/wasm32-unknown-unknown/module/examples`.
pub fn build() -> Result {
    let root = env::current_dir().map_err(|error| error.to_string())?;
    let home = env::var_os("CARGO_HOME").map(PathBuf::from);
    let home = home.or(env::home_dir().map(|home| home.join(".cargo"))).unwrap_or_default();
    // Panics name their files, and the bytes should not depend on where those lie.
    let remapped = [(&home, "cargo"), (&root, ".")]
        .map(|(from, to)| format!("--remap-path-prefix={}={to}", from.display()));
    let flags = [&FLAGS.map(String::from)[..], &remapped].concat();
    let mut cargo = Command::new("cargo");
    cargo.args(["build", "--locked", "--package=hollowmere-guest", "--examples"]);
    cargo.args(["--profile=module", "--target-dir=target/modules", "--target", TARGET]);
    cargo.env("RUSTC", compiler(&root)?).env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));
    output(cargo.env("CARGO_INCREMENTAL", "0")).map(drop)
}

/// The usual one if it has the target. Otherwise conda-forge's, since CI cannot reach rustup's downloads.
fn compiler(root: &Path) -> std::result::Result<PathBuf, String> {
    let (usual, conda) = (PathBuf::from("rustc"), root.join(CONDA_PREFIX).join("bin/rustc"));
    let has_target = |rustc: &&PathBuf| {
        let folder =
            output(Command::new(rustc).args(["--print=target-libdir", "--target", TARGET]));
        folder.is_ok_and(|folder| Path::new(&folder).exists())
    };
    if let Some(found) = [&usual, &conda].into_iter().find(has_target) {
        return Ok(found.clone());
    }
    if output(Command::new("micromamba").arg("--version")).is_err() {
        return run(".", &format!("rustup target add {TARGET}")).map(|()| usual);
    }
    let packages = format!("rust={CONDA_VERSION} rust-std-{TARGET}={CONDA_VERSION}");
    run(".", &format!("micromamba create -y -q -p ./{CONDA_PREFIX} -c conda-forge {packages}"))?;
    Ok(conda)
}
