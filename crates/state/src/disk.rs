//! The few blocking file operations that state needs, so that tests and trials can fail each one.

#[cfg(target_os = "linux")]
mod scattered;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::RwLock;

/// One flat folder of named files.
pub trait Disk: Send + Sync + 'static {
    /// Every file's name and length. A name that is listed will survive a loss of power.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    /// Fills all of `buffer`, or fails.
    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Reads parts of a file, each given by its offset and length, side by side if the disk can.
    /// `take` gets each part's place in the list and its bytes, unless it could not be read.
    /// Returns true if all are known to have been at hand, so that none waited for a device.
    fn read_each(
        &self,
        name: &str,
        parts: &[(u64, usize)],
        take: &mut dyn FnMut(usize, &[u8]),
    ) -> bool {
        let mut buffer = Vec::new();
        for (place, &(offset, length)) in parts.iter().enumerate() {
            buffer.resize(length, 0);
            if self.read(name, offset, &mut buffer).is_ok() {
                take(place, &buffer);
            }
        }
        false
    }
    /// Creates and extends the file as needed. Until `sync`, any part of a write may be lost.
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self, name: &str) -> io::Result<()>;
    /// Atomic, and durable when it returns.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Leaves the disk to others for a moment.
    fn rest(&self) {}
}

/// A folder of the operating system.
pub struct Folder {
    path: PathBuf,
    open: RwLock<BTreeMap<String, Arc<File>>>,
}

impl Folder {
    /// Creates the folder if it is missing.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = path.into();
        fs::create_dir_all(&path)?;
        Ok(Self { path, open: RwLock::default() })
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.read().get(name) {
            return Ok(file.clone());
        }
        let mut options = File::options();
        let file = options.read(true).write(true).create(create).open(self.path.join(name))?;
        Ok(self.open.write().entry(name.into()).or_insert(Arc::new(file)).clone())
    }

    fn sync_names(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        // The last process may have died between a rename and its sync.
        self.sync_names()?;
        // An operator may have moved files aside, and their names must not lead to them any more.
        let identity = |about: fs::Metadata| (about.dev(), about.ino());
        self.open.write().retain(|name, file| {
            let both = file.metadata().and_then(|it| Ok((it, fs::metadata(self.path.join(name))?)));
            both.is_ok_and(|(open, named)| identity(open) == identity(named))
        });
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            match entry.metadata() {
                // Commands look into the folder of a running node, which removes and renames files.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                about => files.push((entry.file_name().to_string_lossy().into(), about?.len())),
            }
        }
        Ok(files)
    }

    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file(name, false)?.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_each(
        &self,
        name: &str,
        parts: &[(u64, usize)],
        take: &mut dyn FnMut(usize, &[u8]),
    ) -> bool {
        self.file(name, false).is_ok_and(|file| scattered::read_each(&file, parts, take))
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file(name, true)?.write_all_at(bytes, offset)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.file(name, true)?.sync_data()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.open.write().retain(|name, _| name != from && name != to);
        fs::rename(self.path.join(from), self.path.join(to))?;
        self.sync_names()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.open.write().remove(name);
        fs::remove_file(self.path.join(name))
    }

    fn rest(&self) {
        std::thread::sleep(std::time::Duration::from_millis(40));
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_file_that_was_moved_aside_is_not_written_to_after_the_next_listing() {
        let home = tempfile::tempdir().unwrap();
        let folder = Folder::open(home.path().join("state")).unwrap();
        folder.write("pages", 0, b"old").unwrap();
        fs::rename(home.path().join("state/pages"), home.path().join("aside")).unwrap();
        assert_eq!(folder.list().unwrap(), []);
        folder.write("pages", 0, b"new").unwrap();
        assert_eq!(fs::read(home.path().join("aside")).unwrap(), b"old");
    }

    #[test]
    fn a_folder_can_be_listed_while_its_owner_removes_files() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let [owner, reader] = [(); 2].map(|()| Folder::open(home.path()).unwrap());
        owner.write("kept", 0, b"abc").unwrap();
        thread::scope(|scope| {
            let pruning = scope.spawn(|| {
                for _ in 0..200 {
                    let names = || (0..100).map(|number| number.to_string());
                    names().for_each(|name| owner.write(&name, 0, b"x").unwrap());
                    names().for_each(|name| owner.remove(&name).unwrap());
                }
            });
            while !pruning.is_finished() {
                assert!(reader.list().unwrap().contains(&("kept".into(), 3)));
            }
        });
    }
}
