//! The two files beside the key that say on which folders it last ran, and how far it came.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use hollowmere_client::durable;
use hollowmere_protocol::{Hash, keys::PublicKey};
use hollowmere_witness::KeyNote;

use super::seal::Seal;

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

    /// Known issue: see `journal/bugs/the-keys-disk-is-not-held.md`.
    #[test]
    #[should_panic(expected = "the note went by the folder's name")]
    fn known_issue_the_tick_beside_the_key_stays_in_the_keys_folder() {
        let home = tempfile::tempdir().unwrap();
        let (point, disk) = (home.path().join("key"), home.path().join("disk"));
        fs::create_dir(&point).unwrap();
        let founding = TestCommittee::of(4).founding;
        let key = founding.witnesses[0].ed25519;
        let note = NoteFile::of_tick(&point.join("witness.key"), founding.id(), key);
        note.write(1).unwrap();
        // To a path, this is what an unmount does.
        fs::rename(&point, disk).unwrap();
        fs::create_dir(&point).unwrap();
        note.write(2).unwrap();
        assert!(
            fs::read_dir(&point).unwrap().next().is_none(),
            "the note went by the folder's name"
        );
    }
}
