//! The folder of a state that is being written. Its parts must never take or keep the log's room.
//!
//! Each writer holds a shared lock on the folder. So one that has neither a lock nor a head is abandoned.
//! A bucket has no locks and fills no disk, so nothing here touches one.

use super::{Archive, ArchiveError};
use crate::folder::if_present;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// A state leaves a tenth of the disk free, or this much if that is less: minutes of history at the peak.
const MARGIN_BYTES_MAX: u64 = 1 << 30;

impl Archive {
    /// Makes the folder, which is not abandoned while the returned file is open.
    pub(crate) async fn claim_folder(&self, name: String) -> Result<Option<File>, ArchiveError> {
        let claim = move |root: &Path| {
            let path = root.join(name);
            fs::create_dir_all(&path)?;
            let folder = File::open(&path)?;
            if is_taken(folder.try_lock_shared())
                || fs::metadata(&path)?.ino() != folder.metadata()?.ino()
            {
                return Err(io::Error::other("the state's folder is being removed"));
            }
            Ok(Some(folder))
        };
        self.of_no_world().in_folder(claim).await
    }

    /// Fails unless the disk has room for so many bytes and the margin.
    pub(crate) async fn check_room(&self, bytes: u64) -> Result<(), ArchiveError> {
        let check = move |root: &Path| {
            let disk = rustix::fs::statvfs(root)?;
            let [size, free] =
                [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
            // Some file systems give no size.
            if size > 0 && free < bytes + MARGIN_BYTES_MAX.min(size / 10) {
                return Err(io::Error::new(ErrorKind::StorageFull, "too little room for a state"));
            }
            Ok(())
        };
        self.of_no_world().in_folder(check).await
    }

    /// A folder that has anything named `head` stays, even if that is damaged or unreadable.
    pub(crate) async fn remove_if_abandoned(
        &self,
        name: String,
        head: &'static str,
    ) -> Result<(), ArchiveError> {
        let remove = move |root: &Path| {
            let path = root.join(name);
            let find_head = || if_present(path.join(head).symlink_metadata());
            let Some(folder) = if_present(File::open(&path))? else { return Ok(()) };
            if !is_taken(folder.try_lock()) && find_head()?.is_none() {
                if_present(fs::remove_dir_all(&path))?;
            }
            Ok(())
        };
        self.of_no_world().in_folder(remove).await
    }
}

/// A file system without locks is taken to have one writer.
fn is_taken(lock: Result<(), TryLockError>) -> bool {
    matches!(lock, Err(TryLockError::WouldBlock))
}
