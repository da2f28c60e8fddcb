//! The files beside the key that say on which folders it last ran, and how far it came.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use hollowmere_client::durable;
use hollowmere_protocol::{Hash, keys::PublicKey};
use hollowmere_witness::KeyNote;
use parking_lot::Mutex;

use super::{health::Health, key_folder::KeyFolder, seal::Seal};

/// One note, in each of the key's folders.
pub struct Notes {
    pub folder: KeyFolder,
    pub world: Hash,
    pub key: PublicKey,
    pub of: fn(&Path, Hash, PublicKey) -> NoteFile,
}

impl KeyNote for Notes {
    fn read(&self) -> io::Result<Option<u64>> {
        let found = self.folder.in_each(|file| (self.of)(file, self.world, self.key).read())?;
        // A folder that has lost its name is the one on which this run began.
        Ok(found.last().copied().flatten())
    }

    fn write(&self, number: u64) -> io::Result<()> {
        self.folder.in_each(|file| (self.of)(file, self.world, self.key).write(number)).map(drop)
    }
}

/// The note of the newest tick, which tells [`Health`] for how long it has been behind.
pub struct WatchedTick {
    folder: KeyFolder,
    world: Hash,
    key: PublicKey,
    /// The files that this run has found at its start, or has written. A folder that has never taken a note,
    /// such as a read-only one, has none that could fall behind.
    own: Mutex<BTreeSet<PathBuf>>,
    health: Arc<Health>,
}

impl WatchedTick {
    pub fn open(
        folder: &KeyFolder,
        world: Hash,
        key: PublicKey,
        health: Arc<Health>,
    ) -> anyhow::Result<Self> {
        let NoteFile { path } = NoteFile::of_readable_tick(&folder.file(), world, key)?;
        let own = BTreeSet::from_iter(path.try_exists()?.then_some(path)).into();
        Ok(Self { folder: folder.clone(), world, key, own, health })
    }

    fn write_beside(&self, key_file: &Path, tick: u64) -> io::Result<()> {
        let note = NoteFile::of_tick(key_file, self.world, self.key);
        let is_own = key_file == self.folder.file() && self.own.lock().is_empty()
            || self.own.lock().contains(&note.path);
        // Such a note may be all that shows the next start that its log is old.
        if !is_own && note.read()? > Some(tick) {
            return Err(io::Error::other("the key's folder has come back with a later tick"));
        }
        note.write(tick)?;
        self.own.lock().insert(note.path);
        Ok(())
    }
}

impl KeyNote for WatchedTick {
    fn read(&self) -> io::Result<Option<u64>> {
        let read = |file: &Path| NoteFile::of_tick(file, self.world, self.key).read();
        Ok(self.folder.in_each(read)?.into_iter().max().flatten())
    }

    fn write(&self, tick: u64) -> io::Result<()> {
        self.health.set_key_note_behind(true);
        let written = self.folder.in_each(|file| self.write_beside(file, tick));
        let written = written.and_then(|_| self.folder.check_name());
        self.health.set_key_note_behind(written.is_err() && !self.own.lock().is_empty());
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

    pub fn of_unsaved(key_file: &Path, world: Hash, key: PublicKey) -> Self {
        Self { path: Seal::beside(key_file, world, key).path.with_extension("unsaved") }
    }

    /// No witness starts without knowing how far its key has come.
    pub fn of_readable_tick(key_file: &Path, world: Hash, key: PublicKey) -> anyhow::Result<Self> {
        for note in [Self::of_tick, Self::of_unsaved].map(|of| of(key_file, world, key)) {
            note.read().with_context(|| {
                let path = note.path.display();
                format!("cannot read {path}; make it readable, or delete it if it is damaged")
            })?;
        }
        Ok(Self::of_tick(key_file, world, key))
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
        let note = WatchedTick::open(&folder, Hash::EMPTY, PublicKey([1; 32]), Arc::clone(&health))
            .unwrap();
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
    fn a_copy_of_the_key_gets_the_notes_too_and_ends_no_alarm_while_the_first_folder_lasts() {
        let (home, world, health) = (tempfile::tempdir().unwrap(), Hash::EMPTY, Arc::default());
        let [point, disk] = ["key", "disk"].map(|it| home.path().join(it));
        let file = point.join("witness.key");
        let put_key = |seed| {
            let _ = fs::remove_dir_all(&point);
            fs::create_dir(&point).unwrap();
            crate::node::key_file::create(&file, &[seed; 32]).unwrap().ed25519().public()
        };
        let key = put_key(1);
        let folder = KeyFolder::hold(&file, Some(key)).unwrap();
        let note = WatchedTick::open(&folder, world, key, Arc::clone(&health)).unwrap();
        let tag = Notes { folder, world, key, of: NoteFile::of_tag };
        let files = [file.clone(), disk.join("witness.key")];
        let noted = |of: fn(&Path, Hash, PublicKey) -> NoteFile| {
            files.each_ref().map(|file| of(file, world, key).read().unwrap())
        };
        let note_and_alarm = |tick| {
            assert_eq!(note.write(tick).is_err(), health.key_note_lag().is_some());
            (noted(NoteFile::of_tick), health.key_note_lag().is_some())
        };
        note.write(1).unwrap();

        fs::rename(&point, &disk).unwrap();
        put_key(2);
        assert_eq!(note_and_alarm(2), ([None, Some(2)], true), "the folder is another key's");
        put_key(1);
        NoteFile::of_tick(&file, world, key).write(4).unwrap();
        assert_eq!(note_and_alarm(3), ([Some(4), Some(3)], true), "a later tick stays");
        assert_eq!(note_and_alarm(5), ([Some(5); 2], true));
        tag.write(7).unwrap();
        assert_eq!(noted(NoteFile::of_tag), [Some(7); 2]);

        fs::remove_dir_all(&disk).unwrap();
        assert_eq!(note_and_alarm(6), ([Some(6), None], false));
    }

    #[test]
    fn a_write_that_hangs_counts_as_a_lag_and_a_folder_that_never_took_a_note_does_not() {
        let home = tempfile::tempdir().unwrap();
        let (folder, health) =
            (KeyFolder::hold(&home.path().join("key"), None).unwrap(), Arc::default());
        let note = WatchedTick::open(&folder, Hash::EMPTY, PublicKey([1; 32]), Arc::clone(&health))
            .unwrap();
        let path = NoteFile::of_tick(&folder.file(), Hash::EMPTY, PublicKey([1; 32])).path;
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
