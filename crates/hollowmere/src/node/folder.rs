//! A data folder is locked while in use, and labelled with what it holds, in which format and for whom.
//!
//! The label guards against an operator's mistakes, not against damage: all data is checked when it
//! is read. So a label that is itself damaged is written again, and never keeps a witness down.

pub mod foreign;
mod fstab;
mod logs;
pub(super) mod names;
mod place;
mod way;

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
pub(crate) use hollowmere_client::durable::sync_parent;
use hollowmere_client::durable::{self, Readers};
use hollowmere_history::HeldFolder;
use hollowmere_protocol::{Domain, Hash, Upgrade, keys::PublicKey};
pub use names::by_name;
pub use place::{Mounts, NOT_MOUNTED};
use serde::{Deserialize, Serialize};

/// A build reads every format up to its own, and leaves its own in the label. Each upgrade raises it, so that
/// no earlier build starts on a log whose seat has pledged to more than that build has. Raise the first number
/// when earlier builds can no longer read the files.
const FORMAT: u32 = 2 + Upgrade::NEWEST.0 as u32;
/// The first whose builds all note the disks above their folders.
const FORMAT_WITH_NOTES: u32 = 3;
/// The first whose builds check a labelled folder against that note.
const FORMAT_WITH_CHECKS: u32 = 6;
const LABEL_FILE: &str = "label";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    format: u32,
    holds: String,
    world: Hash,
    witness: Option<PublicKey>,
}

impl Label {
    /// A log holds one witness's votes, or a follower's history.
    pub fn log(world: Hash, witness: Option<PublicKey>) -> Self {
        Self { format: FORMAT, holds: "log".into(), world, witness }
    }

    /// State is the same for everybody, so it may be copied from another witness.
    pub fn state(world: Hash) -> Self {
        Self { format: FORMAT, holds: "state".into(), world, witness: None }
    }

    /// Refuses a folder that is labelled otherwise, or may be.
    pub fn check(&self, folder: &Path) -> anyhow::Result<()> {
        self.check_as(folder, folder)
    }

    fn check_as(&self, name: &Path, folder: &Path) -> anyhow::Result<()> {
        let shown = name.display();
        let found = Self::of(folder).with_context(|| {
            format!(
                "cannot read {shown}/{LABEL_FILE}; make it readable, or remove it if this is the \
                 right folder"
            )
        })?;
        let Some(found) = found else { return Ok(()) };
        let Self { holds, world, .. } = self;
        ensure!(
            found.format <= FORMAT,
            "the folder {shown} is in format {}, and this build reads up to format {FORMAT}; \
             run the build that wrote it, or start on an empty folder and let it catch up",
            found.format
        );
        ensure!(
            found.holds == *holds,
            "the folder {shown} holds a {}, not a {holds}; are log_folder and state_folder swapped?",
            found.holds
        );
        ensure!(
            found.world == *world,
            "the folder {shown} belongs to the world {:.16}, but the founding record is that of \
             {world:.16}; use that world's record, or an empty folder",
            found.world
        );
        ensure!(
            found.witness == self.witness,
            "the log in {shown} was written {}; use the same `key` as then, or an empty folder",
            found.witness.map_or("by a follower".into(), |key| format!("with the key {key:.16}"))
        );
        Ok(())
    }

    fn write(&self, folder: &Path) -> io::Result<()> {
        durable::replace(&folder.join(LABEL_FILE), self.to_text().as_bytes(), Readers::All)
    }

    /// `None` if it is missing or damaged.
    fn of(folder: &Path) -> io::Result<Option<Self>> {
        match fs::read(folder.join(LABEL_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(Self::from_text(&String::from_utf8_lossy(&bytes?))),
        }
    }

    fn to_text(&self) -> String {
        let json = serde_json::to_string(self).expect("a label is plain data");
        format!("{json}\n{}\n", checksum(&json))
    }

    fn from_text(text: &str) -> Option<Self> {
        let (json, sum) = text.split_once('\n')?;
        serde_json::from_str(json).ok().filter(|_| sum == format!("{}\n", checksum(json)))
    }
}

fn checksum(text: &str) -> Hash {
    Domain::named("hollowmere/folder-label").hash(text.as_bytes())
}

/// The lock lasts until this is dropped or the process ends, however it ends. All its files are reached
/// through the folder that was locked, and not by that folder's name.
pub struct DataFolder {
    /// As the settings have it.
    name: PathBuf,
    held: Arc<HeldFolder>,
    /// Those that were above it when it was opened.
    disks: way::Points,
    _lock: File,
}

impl DataFolder {
    pub fn lock(name: &Path) -> anyhow::Result<Self> {
        let held = fs::create_dir_all(name).and_then(|()| HeldFolder::open(name));
        Self::lock_held(name, (held.with_context(|| unusable(name))?, way::Points::new()))
    }

    /// Refuses a folder beneath a bare mount point, and makes none there.
    pub fn lock_on(mounts: &Mounts, name: &Path) -> anyhow::Result<Self> {
        Self::lock_held(name, mounts.way_to(name)?.make().with_context(|| unusable(name))?)
    }

    fn lock_held(name: &Path, (held, disks): (HeldFolder, way::Points)) -> anyhow::Result<Self> {
        let _lock = lock_as(name, File::open(held.path()))?;
        fs::create_dir_all(files_in(held.path())).with_context(|| unusable(name))?;
        Ok(Self { name: name.into(), held: Arc::new(held), disks, _lock })
    }

    /// From now on [`Self::path`] stays good until the process ends, for threads that outlive `self`, and
    /// messages show the folder's name in its place.
    pub fn hold_for_good(self) -> Self {
        names::keep(self.held.clone(), &self.name);
        self
    }

    /// Good only in this process, and while `self` lives.
    pub fn path(&self) -> &Path {
        self.held.path()
    }

    pub fn files(&self) -> PathBuf {
        files_in(self.path())
    }

    pub fn label(&self) -> Option<Label> {
        Label::of(self.path()).ok()?
    }

    /// Labels the folder. A label that it has only gets this build's format, and one that cannot be read now stays.
    pub fn claim(&self, label: &Label) {
        // A full disk must not stop the start: the witness waits for room by itself.
        let write = |found: Option<Label>| match found {
            None => label.write(self.path()),
            Some(old) if old.format < FORMAT => Label { format: FORMAT, ..old }.write(self.path()),
            Some(_) => Ok(()),
        };
        if let Err(error) = Label::of(self.path()).and_then(write) {
            tracing::warn!(folder = %self.name.display(), %error, "cannot read or write the label");
        }
    }

    pub fn check(&self, wanted: &Label) -> anyhow::Result<()> {
        wanted.check_as(&self.name, self.path())
    }
}

/// The key that a log folder was written with, which may since have been erased.
pub fn witness_of(log_folder: &Path) -> Option<PublicKey> {
    Label::of(log_folder).ok()??.witness
}

/// Makes the folder if need be.
pub fn lock(path: &Path) -> anyhow::Result<File> {
    lock_as(path, fs::create_dir_all(path).and_then(|()| File::open(path)))
}

fn lock_as(path: &Path, folder: io::Result<File>) -> anyhow::Result<File> {
    let folder = folder.with_context(|| unusable(path))?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => bail!(
            "the folder {} is in use; stop the process that has it, or name another folder",
            path.display()
        ),
        Err(TryLockError::Error(error)) => Err(error).with_context(|| unusable(path)),
    }
}

fn unusable(path: &Path) -> String {
    format!("cannot use the folder {}; name one that this user may write to", path.display())
}

/// Where a data folder keeps its data, apart from the label.
pub fn files_in(folder: &Path) -> PathBuf {
    folder.join("files")
}

/// At any depth, in no order. What cannot be listed is left out.
pub fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| path.to_owned())),
    }
}

/// Like [`files_under`], for a caller that must not take a failed listing for an empty folder.
pub fn try_files_under(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let named =
        |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", folder.display()));
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).map_err(named)? {
        let path = entry.map_err(named)?.path();
        match fs::metadata(&path) {
            // A new disk has this folder, which only root may open.
            Ok(about) if about.is_dir() && !path.ends_with("lost+found") => {
                files.extend(try_files_under(&path)?)
            }
            Ok(about) if about.is_file() => files.push(path),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(named(error)),
            _ => {}
        }
    }
    Ok(files)
}

pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Writes a line into a new file that only this user can read, and syncs it. Never overwrites.
pub(crate) fn create_secret(path: &Path, line: &str) -> io::Result<()> {
    durable::create(path, format!("{line}\n").as_bytes(), Readers::Owner)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORLD: Hash = Hash([1; 32]);
    const ADA: Option<PublicKey> = Some(PublicKey([2; 32]));

    #[test]
    fn a_folder_serves_one_process_one_world_one_key_and_one_purpose() {
        let home = tempfile::tempdir().unwrap();
        let folder = DataFolder::lock(home.path()).unwrap();
        assert!(DataFolder::lock(home.path()).err().unwrap().to_string().contains("is in use"));
        folder.claim(&Label::log(WORLD, ADA));
        folder.check(&Label::log(WORLD, ADA)).unwrap();

        let refusal = |label| folder.check(&label).unwrap_err().to_string();
        assert!(refusal(Label::log(Hash([9; 32]), ADA)).contains("belongs to the world 0101"));
        assert!(refusal(Label::log(WORLD, None)).contains("with the key 0202"));
        assert!(refusal(Label::state(WORLD)).contains("swapped"));
        Label { format: 1, ..Label::log(WORLD, ADA) }.write(home.path()).unwrap();
        folder.check(&Label::log(WORLD, ADA)).unwrap();
        folder.claim(&Label::log(WORLD, ADA));
        assert_eq!(folder.label(), Some(Label::log(WORLD, ADA)), "older builds refuse it now");
        Label { format: 99, ..Label::log(WORLD, ADA) }.write(home.path()).unwrap();
        assert!(refusal(Label::log(WORLD, ADA)).contains("is in format 99"));
    }

    #[test]
    fn a_label_that_cannot_be_read_is_not_taken_for_a_missing_one() {
        let home = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(LABEL_FILE, home.path().join(LABEL_FILE)).unwrap();
        let refusal = Label::state(WORLD).check(home.path()).unwrap_err().to_string();
        assert!(refusal.contains("/label; make it readable, or remove it"), "{refusal}");
    }

    #[test]
    fn a_flipped_bit_in_the_label_never_keeps_a_witness_down() {
        let home = tempfile::tempdir().unwrap();
        let folder = DataFolder::lock(home.path()).unwrap();
        let label = Label::log(WORLD, ADA);
        for position in 0..label.to_text().len() {
            let mut bytes = label.to_text().into_bytes();
            bytes[position] ^= 1;
            fs::write(home.path().join(LABEL_FILE), bytes).unwrap();
            assert_eq!(folder.label(), None);
        }
        folder.claim(&label);
        assert_eq!(folder.label(), Some(label));
    }
}
