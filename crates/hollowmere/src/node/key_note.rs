//! The two files beside the key that say on which folders it last ran, and how far it came.

use std::{
    ffi::OsString,
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::Context;
use hollowmere_client::durable;
use hollowmere_history::HeldFolder;
use hollowmere_protocol::{Hash, keys::PublicKey};
use hollowmere_witness::KeyNote;
use parking_lot::Mutex;

use super::{folder::names, health::Health, key_file, seal::Seal};

/// The folder of the notes and the seal. It is held open as the log's is, and is left only for one that a
/// start would take in its place.
#[derive(Clone)]
pub struct KeyFolder {
    /// With its identity, which a dead disk may no longer tell.
    held: Arc<Mutex<(Arc<HeldFolder>, u128)>>,
    name: PathBuf,
    file_name: OsString,
    /// The key in that file. `None` for the settings, which stand for a key that is handed in.
    key: Option<PublicKey>,
}

impl KeyFolder {
    pub fn hold(file: &Path, key: Option<PublicKey>) -> anyhow::Result<Self> {
        let name = file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        let held = open(name)
            .with_context(|| format!("cannot open the key's folder, {}", name.display()))?;
        names::keep(held.0.clone(), name);
        let file_name = file.file_name().unwrap_or_default().into();
        Ok(Self { held: Arc::new(held.into()), name: name.into(), file_name, key })
    }

    /// The file that was named to [`Self::hold`], by a path that stays in the folder that is held now.
    pub fn file(&self) -> PathBuf {
        self.held.lock().0.path().join(&self.file_name)
    }

    /// As [`Self::file`], after taking up the folder of that name if it is another and has the key, as
    /// when a disk has failed and is mounted again.
    pub fn follow(&self) -> PathBuf {
        if self.check_name().is_err()
            && let Ok(named) = open(&self.name)
            && self.has_key(&named.0)
        {
            names::keep(named.0.clone(), &self.name);
            *self.held.lock() = named;
            tracing::info!(
                "{} is another folder with the key, and is used now",
                self.name.display()
            );
        }
        self.file()
    }

    fn has_key(&self, folder: &HeldFolder) -> bool {
        let file = folder.path().join(&self.file_name);
        let is_in_file = |key| key_file::read(&file).is_ok_and(|it| it.ed25519().public() == key);
        file.is_file() && self.key.is_none_or(is_in_file)
    }

    pub fn tag(&self, world: Hash, key: PublicKey) -> Tag {
        Tag { folder: self.clone(), world, key }
    }

    pub fn watched_tick(
        &self,
        world: Hash,
        key: PublicKey,
        health: Arc<Health>,
    ) -> anyhow::Result<WatchedTick> {
        let file = NoteFile::of_readable_tick(&self.file(), world, key)?;
        let found = file.read()?;
        let (exists, highest) = (found.is_some().into(), found.unwrap_or(0).into());
        let (file, folder) = (file.into(), self.clone());
        Ok(WatchedTick { file, folder, world, key, exists, highest, health })
    }

    /// The next start goes by the name, and would find an old note in another folder.
    fn check_name(&self) -> io::Result<()> {
        let named = HeldFolder::identity(&fs::metadata(&self.name)?);
        if named == self.held.lock().1 {
            return Ok(());
        }
        let name = self.name.display();
        Err(io::Error::other(format!("{name} is no longer the folder that the key was read from")))
    }
}

fn open(name: &Path) -> io::Result<(Arc<HeldFolder>, u128)> {
    let folder = HeldFolder::open(name)?;
    let identity = HeldFolder::identity(&folder.metadata()?);
    Ok((folder.into(), identity))
}

/// The note of the folders on which the key last ran.
pub struct Tag {
    folder: KeyFolder,
    world: Hash,
    key: PublicKey,
}

impl KeyNote for Tag {
    fn read(&self) -> io::Result<Option<u64>> {
        NoteFile::of_tag(&self.folder.file(), self.world, self.key).read()
    }

    fn write(&self, tag: u64) -> io::Result<()> {
        NoteFile::of_tag(&self.folder.follow(), self.world, self.key).write(tag)
    }
}

/// The note of the newest tick, which tells [`Health`] for how long it has been behind.
pub struct WatchedTick {
    file: Mutex<NoteFile>,
    folder: KeyFolder,
    world: Hash,
    key: PublicKey,
    /// A folder that has never taken a note, such as a read-only one, has none that could fall behind.
    exists: AtomicBool,
    /// Of the ticks that this run has found or was to note.
    highest: AtomicU64,
    health: Arc<Health>,
}

impl WatchedTick {
    fn write_and_check(&self, tick: u64) -> io::Result<()> {
        let highest = self.highest.fetch_max(tick, Relaxed).max(tick);
        let present = NoteFile::of_tick(&self.folder.follow(), self.world, self.key);
        let mut file = self.file.lock();
        // Such a note may be all that shows the next start that its log is old.
        if present.path != file.path && present.read()? > Some(highest) {
            return Err(io::Error::other("the key's folder has come back with a later tick"));
        }
        *file = present;
        file.write(tick)?;
        self.exists.store(true, Relaxed);
        self.folder.check_name()
    }
}

impl KeyNote for WatchedTick {
    fn read(&self) -> io::Result<Option<u64>> {
        self.file.lock().read()
    }

    fn write(&self, tick: u64) -> io::Result<()> {
        self.health.set_key_note_behind(true);
        let written = self.write_and_check(tick);
        self.health.set_key_note_behind(written.is_err() && self.exists.load(Relaxed));
        written
    }
}

pub struct NoteFile {
    pub path: PathBuf,
}

impl NoteFile {
    pub fn of_tag(key_file: &Path, world: Hash, key: PublicKey) -> Self {
        Self { path: Seal::beside(key_file, world, key).path.with_extension("tag") }
    }

    pub fn of_tick(key_file: &Path, world: Hash, key: PublicKey) -> Self {
        Self { path: Seal::beside(key_file, world, key).path.with_extension("tick") }
    }

    /// No witness starts without knowing how far its key has come.
    pub fn of_readable_tick(key_file: &Path, world: Hash, key: PublicKey) -> anyhow::Result<Self> {
        let note = Self::of_tick(key_file, world, key);
        note.read().with_context(|| {
            let path = note.path.display();
            format!("cannot read {path}; make it readable, or delete it if it is damaged")
        })?;
        Ok(note)
    }

    pub fn remove(&self) -> io::Result<()> {
        if !self.path.try_exists()? {
            return Ok(());
        }
        fs::remove_file(&self.path)?;
        durable::sync_parent(&self.path)
    }
}

impl KeyNote for NoteFile {
    fn read(&self) -> io::Result<Option<u64>> {
        match fs::read_to_string(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => text?.trim_end().parse().map(Some).map_err(io::Error::other),
        }
    }

    fn write(&self, number: u64) -> io::Result<()> {
        let text = format!("{number:<20}\n");
        match fs::File::options().write(true).open(&self.path) {
            // A write within one sector is atomic, takes one sync, and needs no room.
            Ok(file) if file.metadata()?.len() == text.len() as u64 => {
                file.write_all_at(text.as_bytes(), 0)?;
                file.sync_data()
            }
            _ => durable::replace(&self.path, text.as_bytes(), durable::Readers::All),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn each_key_has_its_own_tag_until_it_moves_out_and_damage_is_no_absence() {
        let (home, founding) = (tempfile::tempdir().unwrap(), TestCommittee::of(4).founding);
        let (key_file, keys) = (home.path().join("key"), [1, 2].map(|it| PublicKey([it; 32])));
        let [old, rotated] = keys.map(|key| NoteFile::of_tag(&key_file, founding.id(), key));
        old.write(7).unwrap();
        assert_eq!(rotated.read().unwrap(), None);
        rotated.write(u64::MAX).unwrap();
        rotated.write(8).unwrap();
        crate::node::mark::move_out(home.path(), &key_file, &founding, keys[0]).unwrap();
        assert_eq!([old.read().unwrap(), rotated.read().unwrap()], [None, Some(8)]);
        fs::write(&rotated.path, "").unwrap();
        assert!(rotated.read().is_err());
    }

    #[test]
    fn the_tick_beside_the_key_stays_in_the_keys_folder_and_lags_while_that_is_away() {
        let home = tempfile::tempdir().unwrap();
        let (point, disk) = (home.path().join("key"), home.path().join("disk"));
        fs::create_dir(&point).unwrap();
        let (folder, health) =
            (KeyFolder::hold(&point.join("witness.key"), None).unwrap(), Arc::default());
        let note =
            folder.watched_tick(Hash::EMPTY, PublicKey([1; 32]), Arc::clone(&health)).unwrap();
        note.write(1).unwrap();
        assert_eq!(health.key_note_lag(), None);

        // To a path, this is what an unmount does.
        fs::rename(&point, &disk).unwrap();
        fs::create_dir(&point).unwrap();
        let written = note.write(2);
        assert!(
            fs::read_dir(&point).unwrap().next().is_none(),
            "the note went by the folder's name"
        );
        assert_eq!(note.read().unwrap(), Some(2));
        assert!(written.is_err() && health.key_note_lag().is_some());

        fs::rename(&disk, &point).unwrap();
        note.write(3).unwrap();
        assert_eq!(health.key_note_lag(), None);
    }

    #[test]
    fn the_notes_go_on_in_a_folder_that_comes_back_with_this_key_and_no_later_tick() {
        let (home, world, health) = (tempfile::tempdir().unwrap(), Hash::EMPTY, Arc::default());
        let (point, file) = (home.path().join("key"), home.path().join("key/witness.key"));
        let replace = |seed| {
            let _ = fs::remove_dir_all(&point);
            fs::create_dir(&point).unwrap();
            key_file::create(&file, &[seed; 32]).unwrap().ed25519().public()
        };
        let key = replace(1);
        let folder = KeyFolder::hold(&file, Some(key)).unwrap();
        let note = folder.watched_tick(world, key, Arc::clone(&health)).unwrap();
        let named = NoteFile::of_tick(&file, world, key);
        note.write(1).unwrap();

        replace(2);
        assert!(note.write(2).is_err());
        assert_eq!(named.read().unwrap(), None, "the folder is another key's");

        replace(1);
        named.write(9).unwrap();
        assert!(note.write(3).is_err() && health.key_note_lag().is_some());
        assert_eq!(named.read().unwrap(), Some(9));

        replace(1);
        named.write(1).unwrap();
        note.write(4).unwrap();
        assert_eq!((named.read().unwrap(), health.key_note_lag()), (Some(4), None));

        replace(1);
        folder.tag(world, key).write(7).unwrap();
        assert_eq!(NoteFile::of_tag(&file, world, key).read().unwrap(), Some(7));
    }

    #[test]
    fn a_write_that_hangs_counts_as_a_lag_and_a_folder_that_never_took_a_note_does_not() {
        let home = tempfile::tempdir().unwrap();
        let (folder, health) =
            (KeyFolder::hold(&home.path().join("key"), None).unwrap(), Arc::default());
        let note =
            folder.watched_tick(Hash::EMPTY, PublicKey([1; 32]), Arc::clone(&health)).unwrap();
        let path = note.file.lock().path.clone();
        fs::create_dir(&path).unwrap();
        assert!(note.write(1).is_err());
        assert_eq!(health.key_note_lag(), None);

        // Opening a pipe waits for its reader.
        fs::remove_dir(&path).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let writer = std::thread::spawn(move || note.write(2));
        while health.key_note_lag().is_none() {
            std::thread::yield_now();
        }
        fs::File::options()
            .read(true)
            .write(true)
            .open(&path)
            .map(|_reader| writer.join())
            .unwrap()
            .unwrap()
            .unwrap();
        assert_eq!(health.key_note_lag(), None);
    }
}
