//! The file beside the key that names the folders on which the key last ran.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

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
        durable::replace(&self.path, format!("{number}\n").as_bytes(), durable::Readers::All)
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
        rotated.write(8).unwrap();
        crate::node::mark::move_out(home.path(), &key_file, &founding, keys[0]).unwrap();
        assert_eq!([old.read().unwrap(), rotated.read().unwrap()], [None, Some(8)]);
        fs::write(&rotated.path, "").unwrap();
        assert!(rotated.read().is_err());
    }
}
