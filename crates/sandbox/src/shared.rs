//! Compiled code that the processes of one machine share, where the program has named a folder for it.
//!
//! Each process of a dev world or a test would otherwise spend a second on the same module. A real witness
//! names none: a restart then also cures a bit that flipped while it compiled. See `journal/game-kit.md`.

use hollowmere_protocol::page_hash;
use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::OnceLock,
};
use wasmtime::{Engine, Module};

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// Whoever can write to the folder can run any code in this process, so it must be this user's alone.
/// Only the first such folder counts.
pub fn share_code_in(folder: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let about = fs::metadata(folder)?;
    if about.uid() != rustix::process::geteuid().as_raw() || about.mode() & 0o077 != 0 {
        return Err(io::Error::other("the folder is not this user's alone"));
    }
    let _ = FOLDER.set(folder.canonicalize()?);
    Ok(())
}

pub fn shared_code() -> Option<&'static Path> {
    Some(FOLDER.get()?)
}

pub fn compile(engine: &Engine, wasm: &[u8]) -> wasmtime::Result<Module> {
    match FOLDER.get() {
        Some(folder) => compile_in(folder, engine, wasm),
        None => Module::from_binary(engine, wasm),
    }
}

/// The same code, for an engine with another stack.
#[allow(unsafe_code)]
pub fn copy_to(engine: &Engine, module: &Module) -> wasmtime::Result<Module> {
    // SAFETY: these are the bytes that Wasmtime has just made.
    unsafe { Module::deserialize(engine, module.serialize()?) }
}

/// A file is a hash, and the code that has it. One that is damaged or of another Wasmtime is written again.
fn compile_in(folder: &Path, engine: &Engine, wasm: &[u8]) -> wasmtime::Result<Module> {
    let path = folder.join(page_hash(wasm).to_string());
    if let Ok(file) = fs::read(&path)
        && let Some((hash, code)) = file.split_first_chunk()
        && page_hash(code).0 == *hash
        // SAFETY: only this function writes to the folder, and the hash shows that the code is whole.
        && let Ok(module) = {
            #[allow(unsafe_code)]
            unsafe {
                Module::deserialize(engine, code)
            }
        }
    {
        return Ok(module);
    }
    let module = Module::from_binary(engine, wasm)?;
    let (code, draft) = (module.serialize()?, path.with_extension(std::process::id().to_string()));
    // The next process can compile for itself.
    let _ = fs::write(&draft, [&page_hash(&code).0, &code[..]].concat())
        .and_then(|()| fs::rename(draft, path));
    Ok(module)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn only_whole_code_from_a_private_folder_is_used() {
        let (folder, engine) = (tempfile::tempdir().unwrap(), Engine::default());
        let wasm = |name| wat::parse_str(format!("(module (func (export {name:?})))")).unwrap();
        let export = |name| {
            let module = compile_in(folder.path(), &engine, &wasm(name)).unwrap();
            module.exports().next().unwrap().name().to_owned()
        };
        assert_eq!([export("a"), export("b")], ["a", "b"]);
        let [a, b] = ["a", "b"].map(|name| folder.path().join(page_hash(&wasm(name)).to_string()));
        fs::copy(&b, &a).unwrap();
        assert_eq!(export("a"), "b", "the file is used");
        let mut damaged = fs::read(&a).unwrap();
        damaged[0] ^= 1;
        fs::write(&a, damaged).unwrap();
        assert_eq!(export("a"), "a");

        fs::set_permissions(&folder, fs::Permissions::from_mode(0o770)).unwrap();
        assert!(share_code_in(folder.path()).is_err());
    }
}
