//! Whether a folder's path still leads to the folder that was locked, and if not, whether its disk is away.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use hollowmere_host::MountPoint;

#[derive(Clone)]
pub struct Place {
    path: PathBuf,
    /// Without links.
    real_path: PathBuf,
    /// The folder's device and inode.
    identity: (u64, u64),
    disk: MountPoint,
}

impl Place {
    pub(super) fn of(path: &Path, folder: &File) -> io::Result<Self> {
        let (about, real_path) = (folder.metadata()?, path.canonicalize()?);
        let disk = MountPoint::of(&real_path)?;
        Ok(Self { path: path.into(), real_path, identity: (about.dev(), about.ino()), disk })
    }

    /// Of the folder, or if there is none, of the nearest above it. `None` if that cannot be opened, since
    /// the folders above a failed disk say nothing of its mount.
    pub fn near(path: &Path) -> Option<Self> {
        let path = std::path::absolute(path).ok()?;
        let nearest = path.ancestors().find(|it| !matches!(it.try_exists(), Ok(false)))?;
        Self::of(nearest, &File::open(nearest).ok()?).ok()
    }

    /// Only a path that is known to lead elsewhere fails. Any other error is for a read or a write to meet.
    pub fn check(&self) -> io::Result<()> {
        let mut what = match fs::metadata(&self.path) {
            Ok(about) if (about.dev(), about.ino()) != self.identity => "has been replaced".into(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => format!("is gone: {error}"),
            _ => return Ok(()),
        };
        if self.is_unmounted() {
            what = "has lost its disk; mount that again, or restart this node to go on without it"
                .into();
        }
        Err(io::Error::other(format!("the folder {} {what}", self.path.display())))
    }

    /// Whether the path now ends on a disk beneath the folder's mount point.
    pub fn is_unmounted(&self) -> bool {
        let is_redirected = self.path.canonicalize().is_ok_and(|path| path != self.real_path);
        !is_redirected && !self.disk.is_mounted()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_fails_is_not_taken_for_the_one_above_it() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join("log");
        assert!(Place::near(&path).is_some());
        std::os::unix::fs::symlink("log", &path).unwrap();
        assert!(Place::near(&path).is_none());
    }
}
