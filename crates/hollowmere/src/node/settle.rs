//! After a failed sync, Linux goes on showing bytes that never reached the disk, and no later sync
//! writes them. A witness would send such a vote again, and forget it at the next power cut.
//!
//! A start cannot know whether that has happened. So it writes what the cache shows once more. To
//! drop the cache instead can leave a page unreadable, with the votes that were synced in it before.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use super::{
    folder::{free_bytes, sync_parent, try_files_under},
    padding::HEADER_BYTES,
};

/// Takes the place of a file that cannot be written where it lies.
const COPY: &str = "copy";
/// A file system with no more room than this may refuse a write for that reason.
const FULL_BYTES: u64 = 16 << 20;

/// For the log's files, before the runtime starts.
pub fn after_errors(folder: &Path) -> io::Result<()> {
    rustix::fs::access(folder, rustix::fs::Access::WRITE_OK)?;
    let _ = fs::remove_file(folder.join(COPY));
    let mut files = try_files_under(folder)?;
    files.sort();
    for log in files.chunk_by(|a, b| a.parent() == b.parent()) {
        // A log ends at its first error, and may have made its next file by then.
        let has_entries = |path| fs::metadata(path).is_ok_and(|it| it.len() > HEADER_BYTES as u64);
        for path in &log[log.iter().rposition(has_entries).unwrap_or(0)..] {
            settle(path, folder)?;
        }
    }
    Ok(())
}

/// Fails, and leaves the cache alone, while a disk that has room takes no writes.
fn settle(path: &Path, folder: &Path) -> io::Result<()> {
    let (file, bytes) = match read_cached(path) {
        Ok(read) => read,
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Err(error),
        // A bad sector must not stop the start.
        Err(error) => {
            tracing::warn!(file = %path.display(), %error, "cannot read a log file");
            return forget_cached(path);
        }
    };
    let Err(error) = write(&file, &bytes) else { return Ok(()) };
    tracing::warn!(file = %path.display(), %error, "cannot write a log file again");
    let copy = folder.join(COPY);
    let copied = File::create(&copy).and_then(|it| write(&it, &bytes));
    let Err(error) = copied.and_then(|()| fs::rename(&copy, path)) else {
        return sync_parent(path);
    };
    let _ = fs::remove_file(copy);
    // Nor must a full file system that never writes in place, since only a start can make room.
    let is_full = free_bytes(folder)? < bytes.len() as u64 + FULL_BYTES;
    if is_full { forget_cached(path) } else { Err(error) }
}

fn read_cached(path: &Path) -> io::Result<(File, Vec<u8>)> {
    let (mut file, mut bytes) = (File::options().read(true).write(true).open(path)?, Vec::new());
    // Takes the old error, if nobody has been told of it.
    let _ = file.sync_data();
    file.read_to_end(&mut bytes)?;
    Ok((file, bytes))
}

fn write(file: &File, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(bytes, 0)?;
    file.sync_data()
}

fn forget_cached(path: &Path) -> io::Result<()> {
    // What cannot be opened shows nothing.
    let Ok(file) = File::open(path) else { return Ok(()) };
    let _ = file.sync_data();
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}
