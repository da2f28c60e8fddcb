//! One command at a time signs with a citizen file, and writes its action down before any witness sees it.
//!
//! An action consists of little but its number, its expiry and its verb. Two runs that knew nothing of each other
//! could sign the same bytes, and both take the one receipt for their own.

use super::CitizenFile;
use crate::files;
use anyhow::Context;
use hollowmere_client::durable::{self, Readers};
use hollowmere_protocol::{Action, Founding, decode, encode, keys::PublicKey};
use serde::{Deserialize, Serialize};
use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

pub struct Turn {
    /// Its lock ends with the process, however that ends.
    _lock: File,
    path: PathBuf,
    notes: Notes,
    place: String,
}

#[derive(Default, Serialize, Deserialize)]
struct Notes {
    /// A key, and the lowest number above all that it has signed here.
    next: Option<(PublicKey, u64)>,
    /// Where `next` was noted. A copy of these notes has another place.
    #[serde(default)]
    place: String,
    /// The action whose fate has not been reported, if any.
    #[serde(with = "hex")]
    unsettled: Vec<u8>,
}

impl Turn {
    /// Waits until no other command has it.
    pub fn take(citizen_path: &Path) -> anyhow::Result<Self> {
        let lock_path = beside(citizen_path, "lock");
        let cannot = || format!("cannot lock {}; its folder must be writable", lock_path.display());
        let lock =
            File::options().append(true).create(true).open(&lock_path).with_context(cannot)?;
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            eprintln!("Another command acts as {}. Waiting.", citizen_path.display());
        }
        lock.lock().with_context(cannot)?;
        let path = beside(citizen_path, "action");
        let notes = is_there(&path)?.then(|| files::read_json(&path, "a note of the last action"));
        let place = place_of(&lock).with_context(cannot)?;
        Ok(Self { _lock: lock, notes: notes.transpose()?.unwrap_or_default(), path, place })
    }

    /// The action of a command that was interrupted, unless the file was another citizen's then.
    pub fn unsettled(&self, citizen: &CitizenFile, founding: &Founding) -> Option<Action> {
        let action = decode::<Action>(&self.notes.unsettled).ok()?;
        (action.citizen == citizen.citizen && action.check_form(founding).is_ok()).then_some(action)
    }

    /// `None` for a key that has not been used here.
    pub fn next_sequence(&self, citizen: &CitizenFile) -> Option<u64> {
        self.notes.next.filter(|(key, _)| *key == citizen.key().public()).map(|(_, next)| next)
    }

    /// Whether another folder or machine may hold the same notes, and so go on from the same number.
    pub fn may_be_a_copy(&self) -> bool {
        self.notes.place != self.place
    }

    /// For a key that was just made. The next write saves that. Using the number 0 would not show that the key's
    /// holder has acted, since a stranger can pass a join on.
    pub fn count_from_one(&mut self, citizen: &CitizenFile) {
        self.notes.next = Some((citizen.key().public(), 1));
    }

    /// No later command takes this action's number.
    pub fn reserve(&mut self, action: &Action) -> anyhow::Result<()> {
        self.notes.next = Some((action.key, action.sequence.saturating_add(1)));
        self.notes.place.clone_from(&self.place);
        replace(&self.path, &self.notes)
    }

    /// Until [`Self::settle`], a later command will look for this action's fate.
    pub fn begin(&mut self, action: &Action) -> anyhow::Result<()> {
        self.notes.unsettled = encode(action);
        self.reserve(action)
    }

    pub fn settle(&mut self) -> anyhow::Result<()> {
        self.notes.unsettled.clear();
        replace(&self.path, &self.notes)
    }
}

/// What a copy of a file that is never written does not share with it, even if a whole disk was copied.
fn place_of(lock: &File) -> io::Result<String> {
    let (it, boot) = (lock.metadata()?, fs::read_to_string("/proc/sys/kernel/random/boot_id"));
    let boot = boot.unwrap_or_default();
    Ok(format!("{} {} {} {}.{}", boot.trim(), it.dev(), it.ino(), it.ctime(), it.ctime_nsec()))
}

/// A link and the file that it names are one citizen file.
pub fn resolve(path: &Path) -> PathBuf {
    path.is_symlink().then(|| path.canonicalize().ok()).flatten().unwrap_or_else(|| path.into())
}

/// `citizen.json.EXTENSION`.
pub fn beside(citizen_path: &Path, extension: &str) -> PathBuf {
    resolve(citizen_path).with_added_extension(extension)
}

/// Unlike [`Path::exists`], this takes no error for an absence.
pub fn is_there(path: &Path) -> anyhow::Result<bool> {
    match path.try_exists() {
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(false),
        found => found.with_context(|| format!("cannot look for {}", path.display())),
    }
}

/// Never overwrites. A kill leaves the whole file or none.
pub fn create(path: &Path, value: &impl Serialize) -> io::Result<()> {
    durable::create(path, &json(value)?, Readers::Owner)
}

/// A kill leaves the old file or the new one.
pub fn replace(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    durable::replace(path, &json(value)?, Readers::Owner)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn json(value: &impl Serialize) -> io::Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(value)? + "\n").into())
}
