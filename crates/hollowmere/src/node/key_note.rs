//! The two files beside the key that say on which folders it last ran, and how far it came.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::Context;
use hollowmere_client::durable;
use hollowmere_history::HeldFolder;
use hollowmere_protocol::{Hash, keys::PublicKey};
use hollowmere_witness::KeyNote;

use super::{folder::names, health::Health, seal::Seal};

/// The folder of the notes and the seal, held open for the life of the process as the log's is.
#[derive(Clone)]
pub struct KeyFolder {
    held: Arc<HeldFolder>,
    name: PathBuf,
    /// The file that was named to [`Self::hold`], by a path that stays in this folder.
    pub file: PathBuf,
}

impl KeyFolder {
    pub fn hold(file: &Path) -> anyhow::Result<Self> {
        let name = file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        let held = HeldFolder::open(name)
            .with_context(|| format!("cannot open the key's folder, {}", name.display()))?;
        let (file, held) = (held.path().join(file.file_name().unwrap_or_default()), Arc::new(held));
        names::keep(held.clone(), name);
        Ok(Self { held, name: name.into(), file })
    }

    pub fn watched_tick(
        &self,
        world: Hash,
        key: PublicKey,
        health: Arc<Health>,
    ) -> anyhow::Result<WatchedTick> {
        let file = NoteFile::of_readable_tick(&self.file, world, key)?;
        let exists = file.path.try_exists()?.into();
        Ok(WatchedTick { file, folder: self.clone(), exists, health })
    }

    /// The next start goes by the name, and would find an old note in another folder.
    fn check_name(&self) -> io::Result<()> {
        let named = HeldFolder::identity(&fs::metadata(&self.name)?);
        if named == HeldFolder::identity(&self.held.metadata()?) {
            return Ok(());
        }
        let name = self.name.display();
        Err(io::Error::other(format!("{name} is no longer the folder that the key was read from")))
    }
}

/// The note of the newest tick, which tells [`Health`] for how long it has been behind.
pub struct WatchedTick {
    file: NoteFile,
    folder: KeyFolder,
    /// A folder that has never taken a note, such as a read-only one, has none that could fall behind.
    exists: AtomicBool,
    health: Arc<Health>,
}

impl KeyNote for WatchedTick {
    fn read(&self) -> io::Result<Option<u64>> {
        self.file.read()
    }

    fn write(&self, tick: u64) -> io::Result<()> {
        self.health.set_key_note_behind(true);
        let written = self.file.write(tick).and_then(|()| {
            self.exists.store(true, Relaxed);
            self.folder.check_name()
        });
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
            (KeyFolder::hold(&point.join("witness.key")).unwrap(), Arc::default());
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
    fn a_write_that_hangs_counts_as_a_lag_and_a_folder_that_never_took_a_note_does_not() {
        let home = tempfile::tempdir().unwrap();
        let (folder, health) = (KeyFolder::hold(&home.path().join("key")).unwrap(), Arc::default());
        let note =
            folder.watched_tick(Hash::EMPTY, PublicKey([1; 32]), Arc::clone(&health)).unwrap();
        let path = note.file.path.clone();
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
