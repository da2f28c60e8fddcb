//! What a killed process wrote and did not sync can be read, and is gone after a power cut. So a start
//! syncs all that it inherits before it relies on any of it.
//!
//! The runtime does that with `syncfs`, which also waits for every other program's writes. The runtime
//! has no setting for it, so this module defines that function, and syncs the node's own files alone.
//! Wherever that fails, or the linker takes the C library's function, the whole file system is synced.

use std::{
    fs::{self, File},
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use super::{
    config::{self, Config},
    folder::files_in,
};
use crate::files::{self, sync_upwards};

/// Of the notes beside a key or the settings.
const NOTE_PREFIX: &[u8] = b".last-run";
/// Of an archive's folders, which grow by 14 a day. Far fewer are written at a time.
const CHAPTERS_MAX: usize = 64;
/// The log's own file system has just answered, so one that takes this long is another.
const PATIENCE: Duration = Duration::from_secs(5);

/// Only the log's errors bar the start. The archive is left out unless it shares the log's file system.
pub fn sync(config: &Config, log_folder: &Path, state_folder: &Path) -> io::Result<()> {
    sync_small_files(config);
    let log = File::open(log_folder)?;
    let device = log.metadata()?.dev();
    let own = || {
        sync_data_folder(log_folder)?;
        let archive = config.archive_folder().filter(|it| is_on_device(it, device));
        archive.map_or(Ok(()), sync_archive)
    };
    own().or_else(|error| sync_file_system(&log, &error))?;
    if let Err(error) = sync_data_folder(state_folder)
        .or_else(|error| sync_file_system(&File::open(state_folder)?, &error))
    {
        tracing::warn!(%error, "cannot sync the state");
    }
    Ok(())
}

/// They may have just been copied here, and no start could do without them after a power cut. The key
/// was synced when it was read.
fn sync_small_files(config: &Config) {
    let named = [&config.founding, &config.addresses].into_iter();
    named.chain(&config.file).chain(&config.sentry_for).for_each(|file| files::secure(file));
    for beside in config.key.iter().chain([&config.home.join(config::FILE_NAME)]) {
        let entries = fs::read_dir(beside.with_file_name(".")).into_iter().flatten().flatten();
        let notes = entries.filter(|it| it.file_name().as_bytes().starts_with(NOTE_PREFIX));
        notes.for_each(|note| files::secure(&note.path()));
    }
}

/// For a path that may lead to a mount that hangs.
fn is_on_device(path: &Path, device: u64) -> bool {
    let (path, (answer, answered)) = (path.to_owned(), mpsc::channel());
    let look = move || answer.send(fs::metadata(path).is_ok_and(|it| it.dev() == device));
    thread::Builder::new().spawn(look).is_ok() && answered.recv_timeout(PATIENCE) == Ok(true)
}

/// Called by the runtime as it starts, with the folder of its storage. Only on these processors does
/// `rustix` go to the kernel without coming back here.
#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
#[expect(unsafe_code, reason = "the runtime has no other way to leave other programs' files alone")]
// SAFETY: the signature is the C library's. Only the runtime calls it, and needs only that folder synced.
#[unsafe(no_mangle)]
extern "C" fn syncfs(folder: std::ffi::c_int) -> std::ffi::c_int {
    // SAFETY: the caller keeps the descriptor open during the call.
    let descriptor = unsafe { std::os::fd::BorrowedFd::borrow_raw(folder) };
    let synced = sync_folder(format!("/proc/self/fd/{folder}").as_ref())
        .or_else(|error| sync_file_system(descriptor, &error))
        .inspect_err(|error| tracing::error!(%error, "cannot sync the log"));
    if synced.is_ok() { 0 } else { -1 }
}

/// Other folders in it are not the node's concern: `lost+found`, or an archive of any size.
fn sync_data_folder(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_file() {
            File::open(path)?.sync_all()?;
        }
    }
    sync_folder(&files_in(folder))
}

/// With all that is in it, and the names that lead to it.
fn sync_folder(folder: &Path) -> io::Result<()> {
    sync_contents(folder)?;
    sync_upwards(folder)
}

fn sync_contents(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let about = fs::metadata(&path)?;
        if about.is_dir() {
            sync_contents(&path)?;
        } else if !about.is_file() {
            // Opening a pipe would hang.
            continue;
        }
        File::open(path)?.sync_all()?;
    }
    Ok(())
}

/// Each file of an archive is synced before it gets its name, and its folder right after. So only the
/// folders that changed last can hold a name that is not synced.
fn sync_archive(archive: &Path) -> io::Result<()> {
    let mut chapters = Vec::new();
    for entry in fs::read_dir(archive)? {
        let path = entry?.path();
        let about = fs::metadata(&path)?;
        if about.is_dir() {
            chapters.push((about.modified()?, path));
        }
    }
    chapters.sort_unstable();
    for (_, path) in chapters.iter().rev().take(CHAPTERS_MAX) {
        File::open(path)?.sync_all()?;
    }
    sync_upwards(archive)
}

/// A file that cannot be opened or synced must not stop a start that the kernel would allow.
#[cfg(target_os = "linux")]
fn sync_file_system(folder: impl std::os::fd::AsFd, cause: &io::Error) -> io::Result<()> {
    tracing::warn!(%cause, "cannot sync each file, so the whole file system is synced");
    // Linux reports an old error of any file here, but only once.
    Ok(rustix::fs::syncfs(&folder).or_else(|_| rustix::fs::syncfs(&folder))?)
}

/// Elsewhere the runtime syncs each file as it opens it.
#[cfg(not(target_os = "linux"))]
fn sync_file_system(_folder: &File, _cause: &io::Error) -> io::Result<()> {
    Ok(())
}
