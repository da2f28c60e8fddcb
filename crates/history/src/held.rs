//! A folder that is held open, so that its files are reached whatever becomes of its name.
//!
//! A path leads to the disk beneath for as long as its own is unmounted, and no check of the path can
//! see an absence that is over. The storage libraries take only paths. So they get the one that Linux
//! gives to each open file, `/proc/self/fd/N`, which leads to that folder and to no other.

use rustix::fs::{Mode, OFlags};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::{fd::AsRawFd, unix::fs::MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

#[derive(Debug)]
pub struct HeldFolder {
    folder: File,
    path: PathBuf,
}

impl HeldFolder {
    /// Needs no right to read the folder.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with(path, OFlags::empty())
    }

    /// A folder in this one. Follows no link.
    pub fn enter(&self, name: &Path) -> io::Result<Self> {
        Self::open_with(&self.path.join(name), OFlags::NOFOLLOW)
    }

    fn open_with(path: &Path, flags: OFlags) -> io::Result<Self> {
        let flags = flags | OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let folder = File::from(rustix::fs::open(path, flags, Mode::empty())?);
        let path = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
        // Otherwise every file would seem to be absent.
        if fs::read_link(&path).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            return Err(io::Error::other("data folders are reached through /proc, so mount that"));
        }
        Ok(Self { folder, path })
    }

    /// Leads to this folder only in this process, and only until `self` is dropped.
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.folder.metadata()
    }

    /// Tells a folder from any other, until the next boot.
    pub fn identity(about: &Metadata) -> u128 {
        Self::lasting_identity(about) ^ u128::from(about.dev()) << 96
    }

    /// Leaves out the device, whose number can change at a reboot. The time of birth counts, since a new
    /// folder often gets the inode of one that was just deleted.
    pub fn lasting_identity(about: &Metadata) -> u128 {
        let born = about.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        u128::from(about.ino()) << 64 ^ born.unwrap_or_default().as_nanos()
    }
}
