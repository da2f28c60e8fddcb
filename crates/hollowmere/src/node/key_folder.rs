//! The folder of the key's notes and its seal, held open as the log's is.
//!
//! Its name may come to lead elsewhere: to the same folder after its disk has failed and is mounted again, or
//! to a copy beneath the mount point. Nobody knows which of them the next start will find. So every folder that
//! has had the name and the key gets every note, until it is deleted or has come back on another device.

use std::{
    ffi::OsString,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use hollowmere_history::HeldFolder;
use hollowmere_protocol::keys::PublicKey;
use parking_lot::Mutex;

use super::{folder::names, key_file};

#[derive(Clone)]
pub struct KeyFolder {
    /// Never empty.
    all: Arc<Mutex<Vec<Held>>>,
    name: PathBuf,
    file_name: OsString,
    /// The key in that file. `None` for the settings, which stand for a key that is handed in.
    key: Option<PublicKey>,
}

/// With its identities, which a dead disk may no longer tell.
#[derive(Clone)]
struct Held {
    folder: Arc<HeldFolder>,
    identity: u128,
    lasting_identity: u128,
}

impl Held {
    fn open(name: &Path) -> io::Result<Self> {
        let folder = Arc::new(HeldFolder::open(name)?);
        let about = folder.metadata()?;
        let lasting_identity = HeldFolder::lasting_identity(&about);
        Ok(Self { folder, identity: HeldFolder::identity(&about), lasting_identity })
    }

    fn is_deleted(&self) -> bool {
        self.folder.metadata().is_ok_and(|it| it.nlink() == 0)
    }
}

impl KeyFolder {
    pub fn hold(file: &Path, key: Option<PublicKey>) -> anyhow::Result<Self> {
        let name = file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        let held = Held::open(name)
            .with_context(|| format!("cannot open the key's folder, {}", name.display()))?;
        names::keep(held.folder.clone(), name);
        let (all, file_name) = (vec![held].into(), file.file_name().unwrap_or_default().into());
        Ok(Self { all: Arc::new(all), name: name.into(), file_name, key })
    }

    /// The file that was named to [`Self::hold`], by a path that stays in the oldest folder that is still held.
    pub fn file(&self) -> PathBuf {
        self.file_in(&self.all.lock()[0])
    }

    fn file_in(&self, held: &Held) -> PathBuf {
        held.folder.path().join(&self.file_name)
    }

    /// Calls `act` with that file in every folder, also after a failure. The one that has the name comes first.
    pub fn in_each<T>(&self, mut act: impl FnMut(&Path) -> io::Result<T>) -> io::Result<Vec<T>> {
        let (named, mut all) = (self.take_up_the_named(), self.all.lock().clone());
        let is_named =
            |it: &Held| named.as_ref().is_some_and(|named| named.identity == it.identity);
        all.sort_by_key(|it| !is_named(it));
        let mut results = Vec::new();
        for held in all {
            let result = act(&self.file_in(&held));
            // A snapshot has its original's lasting identity too, so the original must also have failed.
            let is_succeeded_by = |named: &Held| {
                held.is_deleted()
                    || result.is_err() && named.lasting_identity == held.lasting_identity
            };
            if !is_named(&held) && named.as_ref().is_some_and(is_succeeded_by) {
                self.all.lock().retain(|it| it.identity != held.identity);
            } else {
                results.push(result);
            }
        }
        results.into_iter().collect()
    }

    /// `None` if the name leads to no folder with the key.
    fn take_up_the_named(&self) -> Option<Held> {
        let identity = HeldFolder::identity(&fs::metadata(&self.name).ok()?);
        let known = |identity| self.all.lock().iter().find(|it| it.identity == identity).cloned();
        known(identity).or_else(|| {
            let named = Held::open(&self.name).ok().filter(|it| self.has_key(it))?;
            let mut all = self.all.lock();
            if all.iter().all(|it| it.identity != named.identity) {
                tracing::warn!("{} is now another folder with the key", self.name.display());
                names::keep(named.folder.clone(), &self.name);
                all.push(named.clone());
            }
            Some(named)
        })
    }

    fn has_key(&self, held: &Held) -> bool {
        let file = self.file_in(held);
        let is_in_file = |key| key_file::read(&file).is_ok_and(|it| it.ed25519().public() == key);
        file.is_file() && self.key.is_none_or(is_in_file)
    }

    /// Fails unless there is just one folder, and it has the name. Any other is out of reach once this process ends.
    pub fn check_name(&self) -> io::Result<()> {
        let named = HeldFolder::identity(&fs::metadata(&self.name)?);
        if self.all.lock().iter().all(|it| it.identity == named) {
            return Ok(());
        }
        let name = self.name.display();
        Err(io::Error::other(format!("{name} is no longer the folder that the key was read from")))
    }
}
