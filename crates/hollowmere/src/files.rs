//! The files that operators pass around, with errors that name the file.

use std::{
    fs,
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::{Context, anyhow, ensure};
use hollowmere_protocol::Founding;
use hollowmere_sandbox::MODULE_BYTES_MAX;
use rustix::fs::{Mode, OFlags};
use serde::{Serialize, de::DeserializeOwned};

/// For every file that a person may have saved: UTF-8, or what its byte order mark names.
pub fn read_text(path: &Path) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&fs::read(path)?) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(io::Error::new(ErrorKind::InvalidData, "it is not text in UTF-8")),
    }
}

/// For a file that is about to be relied on. A person may have just moved it here, and `cp` and `mv` sync
/// nothing. A pipe or a read-only mount has nothing to lose, and no error is a reason to refuse the file.
pub fn secure(path: &Path) {
    // The path may be a link, whose own name counts too.
    let sync = || sync_upwards(path).and_then(|()| sync_upwards(&path.with_file_name(".")));
    let is_harmless =
        |kind| matches!(kind, ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem);
    if path.is_file()
        && let Err(error) = sync()
        && !is_harmless(error.kind())
    {
        tracing::warn!(%error, file = %path.display(), "cannot sync this file");
    }
}

/// This file or folder and the folders above it, any of which may be new.
pub(crate) fn sync_upwards(lowest: &Path) -> io::Result<()> {
    let lowest = fs::canonicalize(lowest)?;
    let device = fs::metadata(&lowest)?.dev();
    for path in lowest.ancestors() {
        match fs::File::open(path) {
            Ok(file) if file.metadata()?.dev() == device => file.sync_all()?,
            Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
            // On another file system, or another user's.
            _ => break,
        }
    }
    Ok(())
}

pub fn read_founding(path: &Path) -> anyhow::Result<Founding> {
    let shown = path.display();
    let json = read_text(path).with_context(|| {
        format!(
            "cannot read the founding record {shown}; get it from any witness, and pass --founding"
        )
    })?;
    parse_founding(json.as_bytes())
        .with_context(|| format!("{shown} is refused; get a sealed record"))
}

pub fn parse_founding(json: &[u8]) -> anyhow::Result<Founding> {
    // The error's sentence holds its cause, which would be shown twice.
    Founding::from_json(json).map_err(|error| anyhow!("{error}"))
}

/// Reads no more than a module may have, whatever the path leads to.
pub fn read_module(path: &Path) -> anyhow::Result<Vec<u8>> {
    let (shown, mut wasm) = (path.display(), Vec::new());
    let read = |file: fs::File| file.take(MODULE_BYTES_MAX as u64 + 1).read_to_end(&mut wasm);
    fs::File::open(path).and_then(read).with_context(|| format!("cannot read {shown}"))?;
    ensure!(wasm.len() <= MODULE_BYTES_MAX, "{shown} is too long: a module has at most 1 MiB");
    ensure!(wasm.starts_with(b"\0asm"), "{shown} is not WebAssembly");
    Ok(wasm)
}

pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> anyhow::Result<T> {
    let json = read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_str(&json).with_context(|| format!("{} is not {what}", path.display()))
}

/// For a path that the user names. By a slip that may be a key's, so this replaces only a file that is
/// empty, or JSON with none but the same fields.
pub fn write_output(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let new = serde_json::to_value(value)?;
    let is_alike = || {
        let old = read_json::<serde_json::Map<String, serde_json::Value>>(path, "");
        old.is_ok_and(|old| old.keys().all(|field| new.get(field).is_some()))
    };
    let has_contents = match fs::symlink_metadata(path) {
        Ok(about) => about.is_file() && about.len() > 0,
        Err(error) if error.kind() == ErrorKind::NotFound => false,
        Err(error) => return Err(error).context(format!("cannot write {}", path.display())),
    };
    ensure!(
        !has_contents || is_alike(),
        "{} holds something else, and is left as it is; name another file",
        path.display()
    );
    write_json(path, value)
}

/// Follows no link, since a stranger may have put one into a shared folder, and aimed it at a key.
pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let json = serde_json::to_string_pretty(value)? + "\n";
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::NOFOLLOW;
    let write = || {
        let file = rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))?;
        let mut file = fs::File::from(file);
        file.write_all(json.as_bytes())?;
        // A pipe or a device cannot be synced, and must not be replaced.
        if file.metadata()?.is_file() {
            file.sync_all()?;
            hollowmere_client::durable::sync_parent(path)?;
        }
        io::Result::Ok(())
    };
    write().with_context(|| match path.is_symlink() {
        true => format!("cannot write {}, which is a link; remove it", path.display()),
        false => format!("cannot write {}", path.display()),
    })
}
