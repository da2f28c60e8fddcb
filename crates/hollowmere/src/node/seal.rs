//! The seal: an empty file beside the key, whose times name the one mark that the key last ran with.
//!
//! A mark that was left alone while the key ran with another shows no sign of that itself. So a key
//! that takes up another mark first changes the seal. An empty file can be made on a full disk, has
//! no contents to damage, and has another time of birth once it has been copied or restored.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use hollowmere_protocol::{Hash, keys::PublicKey};

pub struct Seal {
    pub path: PathBuf,
}

/// What a mark bears of a seal.
pub struct Imprint {
    pub text: String,
    /// By its time of change, which `chown` and `chmod` move too. Earlier releases wrote this form, and
    /// some file systems keep no time of birth.
    by_change: String,
}

impl Imprint {
    pub fn is(&self, text: &str) -> bool {
        text == self.text || text == self.by_change
    }
}

impl Seal {
    pub fn beside(key_file: &Path, world: Hash, key: PublicKey) -> Self {
        Self { path: key_file.with_file_name(format!(".last-run-{world:.8}-{key:.8}.seal")) }
    }

    pub fn read(&self) -> io::Result<Option<Imprint>> {
        if !self.path.try_exists()? {
            return Ok(None);
        }
        let about = fs::metadata(&self.path)?;
        let ns = |seconds: i64, rest: i64| i128::from(seconds) * 1_000_000_000 + i128::from(rest);
        let modified = ns(about.mtime(), about.mtime_nsec());
        let by_change = format!("{:?}", (ns(about.ctime(), about.ctime_nsec()), modified));
        let born = about.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let by_birth =
            born.filter(|it| !it.is_zero()).map(|it| format!("born {} {modified}", it.as_nanos()));
        Ok(Some(Imprint { text: by_birth.unwrap_or_else(|| by_change.clone()), by_change }))
    }

    /// From then on no mark is sealed. This needs no sync, since no mark outlives a loss of power.
    pub fn remove(&self) -> io::Result<()> {
        if !self.path.try_exists()? {
            return Ok(());
        }
        // A backup by hard links shares this very file, and could bring it back.
        if fs::metadata(&self.path)?.nlink() > 1 {
            File::open(&self.path)?.set_modified(UNIX_EPOCH)?;
        }
        fs::remove_file(&self.path)
    }

    pub fn create(&self) -> io::Result<Option<Imprint>> {
        let date = UNIX_EPOCH + Duration::from_secs(rand::random_range(1 << 29..1 << 30));
        File::create_new(&self.path)?.set_modified(date)?;
        self.read()
    }
}
