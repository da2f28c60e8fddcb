//! The modules that an operator has left for the witness, which uploads one once a quorum has voted for it.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use hollowmere_client::durable::{self, Readers};
use hollowmere_governance::chunks::ModuleName;
use hollowmere_protocol::Hash;

fn path(state_folder: &Path, module: Hash) -> PathBuf {
    state_folder.join(format!("modules/{module}.wasm"))
}

/// The state folder must exist. The witness may be running.
pub fn offer(state_folder: &Path, wasm: &[u8]) -> anyhow::Result<PathBuf> {
    let path = path(state_folder, ModuleName::of(wasm).context("this is no module")?.hash);
    let write = || {
        let made = fs::create_dir(path.with_file_name(""));
        made.or_else(
            |it| if it.kind() == io::ErrorKind::AlreadyExists { Ok(()) } else { Err(it) },
        )?;
        durable::replace(&path, wasm, Readers::All)
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

/// A file that cannot be read or has other bytes is reported, and left as it is.
pub fn offered(state_folder: &Path, module: Hash) -> Option<Vec<u8>> {
    let path = path(state_folder, module);
    let wasm = path.try_exists().unwrap_or(true).then(|| crate::files::read_module(&path))?;
    let wasm = wasm.inspect_err(|error| tracing::warn!("{error:#}")).ok()?;
    let is_right = ModuleName::of(&wasm).is_some_and(|name| name.hash == module);
    if !is_right {
        tracing::warn!("{} is not the module of that name", path.display());
    }
    is_right.then_some(wasm)
}
