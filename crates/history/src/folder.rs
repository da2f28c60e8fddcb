//! What an archive in a folder needs beyond an object store's calls. Every function blocks.

use crate::archive::{STAMP, Stamp};
use hollowmere_protocol::encode;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

/// A younger draft may be that of another process, which is still writing it.
const DRAFT_AGE_MAX: Duration = Duration::from_secs(3_600);

/// `None` if there is nothing at the path, and only then.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(None),
        _ => Err(error),
    })
}

/// The store's own listing looks into every entry, and so fails at one like `lost+found`.
pub(crate) fn names(folder: &Path) -> io::Result<Vec<String>> {
    let entries = if_present(fs::read_dir(folder))?.into_iter().flatten();
    entries.filter_map(|it| it.map(|it| it.file_name().into_string().ok()).transpose()).collect()
}

/// Syncs a file, and each folder up to the archive's.
pub(crate) fn sync(root: &Path, name: &str) -> io::Result<()> {
    let mut names = Path::new(name).ancestors();
    let synced = names.try_for_each(|it| File::open(root.join(it))?.sync_all());
    if_present(synced).map(drop)
}

/// The next read of a synced file then shows what the disk holds.
pub(crate) fn forget_cached(file: &Path) -> io::Result<()> {
    if let Some(_file) = if_present(File::open(file))? {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&_file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

/// The store writes `NAME#1` before it renames that to `NAME`, so a kill can leave such a draft.
pub(crate) fn sweep_drafts(folder: &Path, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
    let is_draft = |name: &String| {
        name.split_once('#').is_some_and(|(name, n)| is_ours(name) && n.parse::<u32>().is_ok())
    };
    for draft in names(folder)?.into_iter().filter(is_draft).map(|name| folder.join(name)) {
        let written_at = if_present(fs::metadata(&draft).and_then(|it| it.modified()))?;
        if written_at.is_some_and(|at| at.elapsed().is_ok_and(|age| age > DRAFT_AGE_MAX)) {
            if_present(fs::remove_file(draft))?;
        }
    }
    Ok(())
}

/// A copy can keep a file's inode, size and time of modification, but not its time of change.
pub(crate) fn stamp(root: &Path, name: &str) -> io::Result<Option<Stamp>> {
    Ok(if_present(fs::metadata(root.join(name)))?.map(|file| {
        let times = [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()];
        STAMP.hash(&encode(&(name, file.ino(), file.len(), times)))
    }))
}
