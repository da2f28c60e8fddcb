//! The modules in the state folder. An operator leaves one there for the witness, which uploads it once a
//! quorum has voted for it. The node keeps a copy of the one in force, so that a start compiles it while the state loads.

use std::{
    convert::Infallible,
    fs, io,
    path::{Path, PathBuf},
    thread,
};

use anyhow::Context;
use hollowmere_client::durable::{self, Readers};
use hollowmere_governance::{amendment::Schedule, chunks::ModuleName, modules::Shelves};
use hollowmere_protocol::Hash;
use hollowmere_sandbox::Module;
use hollowmere_witness::Handle;

const IN_FORCE: &str = "modules/in-force.wasm";

fn path(state_folder: &Path, module: Hash) -> PathBuf {
    state_folder.join(format!("modules/{module}.wasm"))
}

/// The state folder must exist. The witness may be running.
pub fn offer(state_folder: &Path, wasm: &[u8]) -> anyhow::Result<PathBuf> {
    let path = path(state_folder, ModuleName::of(wasm).context("this is no module")?.hash);
    write(&path, wasm).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

fn write(path: &Path, wasm: &[u8]) -> io::Result<()> {
    let made = fs::create_dir(path.with_file_name(""));
    made.or_else(|it| if it.kind() == io::ErrorKind::AlreadyExists { Ok(()) } else { Err(it) })?;
    durable::replace(path, wasm, Readers::All)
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

/// Compiled modules are known by the hash of their bytes, so a wrong copy costs only this thread's time.
pub(super) fn compile_the_last_in_force(state_folder: &Path) {
    if let Ok(wasm) = crate::files::read_module(&state_folder.join(IN_FORCE)) {
        compile(wasm);
    }
}

/// At the usual priority, since the next tick needs it. That tick reports a failure.
fn compile(wasm: Vec<u8>) {
    let thread = thread::Builder::new().name("compiler".into()).stack_size(8 << 20);
    _ = thread.spawn(move || Module::cached(&wasm).is_ok());
}

/// Also has the module compiled before a tick asks for it, as after a founding or a download.
pub(super) async fn keep_the_one_in_force(state_folder: &Path, handle: &Handle) -> Infallible {
    let (mut recent, mut kept) = (handle.watch(), None);
    loop {
        let newest = recent.borrow_and_update().newest().cloned();
        let new = newest.and_then(|newest| {
            let (world, shelves) = (&newest.world, Shelves::of(&newest.world));
            let module =
                shelves.module_at(&Schedule::of(world, handle.founding()), world.tick())?;
            (kept.replace(module) != Some(module)).then_some(())?;
            shelves.bytes_of(module, world)
        });
        if let Some(wasm) = new {
            compile(wasm.clone());
            let path = state_folder.join(IN_FORCE);
            // A failure only slows the next start, and a disk that hangs must hold nothing up.
            tokio::task::spawn_blocking(move || {
                fs::read(&path).is_ok_and(|old| old == wasm) || write(&path, &wasm).is_ok()
            });
        }
        if recent.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}
