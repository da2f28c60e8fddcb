//! Whether a folder's disk is still mounted.
//!
//! A folder is reached by its path, which leads to the disk beneath once its own is unmounted. A file that is
//! absent there may still exist, and a file that is written there is hidden when the disk returns.

use rustix::fs::{AtFlags, CWD, Statx, StatxAttributes, StatxFlags, statx};
use std::{
    io,
    path::{Path, PathBuf},
};

/// Where the file system that holds a folder was mounted when the folder was opened.
#[derive(Clone, Debug)]
pub struct MountPoint(PathBuf);

impl MountPoint {
    pub fn of(folder: &Path) -> io::Result<Self> {
        let folder = folder.canonicalize()?;
        let point = folder.ancestors().find(|path| is_mount_point(path));
        Ok(Self(point.unwrap_or(Path::new("/")).into()))
    }

    /// This may block, as any call to the folder can.
    pub fn is_mounted(&self) -> bool {
        is_mount_point(&self.0)
    }
}

/// Devices alone would miss a bind mount within one device, and only Linux 5.8 and later have the attribute.
fn is_mount_point(path: &Path) -> bool {
    let look = |path| statx(CWD, path, AtFlags::empty(), StatxFlags::empty()).ok();
    let device = |about: Statx| (about.stx_dev_major, about.stx_dev_minor);
    look(path).is_some_and(|about| {
        about.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
            || path.parent().and_then(look).map(device) != Some(device(about))
    })
}
