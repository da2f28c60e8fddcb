//! Whether a folder's path still leads to the same folder, and if not, whether its disk is away.
//!
//! A path leads to the disk beneath once its own is unmounted. A file that is absent there may still exist, and
//! one that is written there is hidden when the disk returns. Nothing there shows that, so a node notes
//! the mount points above its folders beside its key, and creates nothing beneath one that is bare.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::UNIX_EPOCH,
};

use hollowmere_client::durable::{self, Readers};
use hollowmere_witness::{CheckPlace, FindArchive};
use rustix::fs::{AtFlags, CWD, Statx, StatxAttributes, StatxFlags, statx};

use super::DataFolder;
use crate::node::config::{Config, FILE_NAME};

/// Is in each error that [`Mounts::check`] returns.
pub const NOT_MOUNTED: &str = "has lost its disk";

/// The mount points above a node's folders.
#[derive(Clone)]
pub struct Mounts {
    note: PathBuf,
    /// Those that only this process knows: the note lies on that disk itself, or cannot be written.
    unnoted: BTreeSet<PathBuf>,
}

impl Mounts {
    /// Those that earlier starts have noted.
    pub fn of(config: &Config) -> Self {
        let key = config.key.as_ref().map(|key| config.seal_beside(key));
        Self::beside(&key.unwrap_or_else(|| config.home.join(FILE_NAME)))
    }

    fn beside(file: &Path) -> Self {
        Self { note: file.with_file_name(".last-run.mounts"), unnoted: BTreeSet::new() }
    }

    /// Adds those that are above this folder now.
    pub fn add(&mut self, folder: &Path) {
        let (mut present, mut noted) = (above(folder), self.read().unwrap_or_default());
        present.retain(|path| is_mount_point(path));
        let new = &(&present - &above(&self.note)) - &noted;
        noted.extend(new.iter().cloned());
        if !new.is_empty()
            && let Err(error) = self.write(&noted)
        {
            tracing::warn!(%error, "cannot note which disks must be mounted at the next start");
            noted.clear();
        }
        self.unnoted.extend(&present - &noted);
    }

    fn read(&self) -> io::Result<BTreeSet<PathBuf>> {
        match fs::read(&self.note) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        }
    }

    fn write(&self, points: &BTreeSet<PathBuf>) -> io::Result<()> {
        durable::replace(&self.note, &serde_json::to_vec(points)?, Readers::All)
    }

    /// Fails if the folder lies beneath a mount point that is bare, or if that cannot be known.
    pub fn check(&self, folder: &Path) -> io::Result<()> {
        let noted = self.read().map_err(|error| {
            let note = self.note.display();
            io::Error::other(format!("cannot read {note} ({error}); mend or delete it"))
        })?;
        let points = &above(folder) & &(&noted | &self.unnoted);
        let Some(bare) = points.iter().find(|path| !is_mount_point(path)) else { return Ok(()) };
        let way_out = match noted.contains(bare) {
            true => "run `hollowmere reopen give-up-folders`",
            false => "restart this node",
        };
        Err(io::Error::other(format!(
            "the folder {} {NOT_MOUNTED}; mount that again at {}, or if it is lost for good, {way_out}",
            folder.display(),
            bare.display()
        )))
    }

    /// Forgets the bare mount points above the node's folders, and returns them.
    pub fn give_up(config: &Config) -> io::Result<BTreeSet<PathBuf>> {
        let folders = [&config.log_folder, &config.state_folder, Path::new(&config.archive)];
        let bare = folders.into_iter().flat_map(above).filter(|path| !is_mount_point(path));
        let (bare, mut given_up) = (BTreeSet::from_iter(bare), BTreeSet::new());
        // The service may be handed the key that a command reads from a file.
        for mounts in [Self::of(config), Self::beside(&config.home.join(FILE_NAME))] {
            let noted = mounts.read()?;
            if !noted.is_disjoint(&bare) {
                mounts.write(&(&noted - &bare))?;
                given_up.extend(&noted & &bare);
            }
        }
        Ok(given_up)
    }

    /// Only a path that is known to lead elsewhere fails. Any other error is for a read or a write to meet.
    pub fn watch(&self, folders: [&DataFolder; 2]) -> io::Result<CheckPlace> {
        let [log, state] =
            folders.map(|it| io::Result::Ok((it.path.clone(), identity(&it.lock.metadata()?))));
        let (mounts, folders) = (self.clone(), [log?, state?]);
        Ok(Arc::new(move || {
            for (path, locked) in &folders {
                let what = match fs::metadata(path) {
                    Ok(about) if identity(&about) != *locked => "has been replaced".into(),
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {
                        format!("is gone: {error}")
                    }
                    _ => continue,
                };
                mounts.check(path)?;
                return Err(io::Error::other(format!("the folder {} {what}", path.display())));
            }
            Ok(())
        }))
    }

    /// `path` has no links. An archive that was deleted from a disk that is still there is made anew.
    pub fn watch_archive(&self, path: PathBuf) -> FindArchive {
        let last = Mutex::new((self.clone(), None));
        let find = |path: &Path| {
            let about = fs::metadata(path)?;
            // A new folder often gets the inode of one that was just deleted.
            let born = about.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
            io::Result::Ok(identity(&about) ^ born.unwrap_or_default().as_nanos())
        };
        Arc::new(move || {
            let (found, (mounts, last)) =
                (find(&path).ok(), &mut *last.lock().expect("no call panics"));
            if found.is_none() || found != *last {
                mounts.check(&path)?;
                mounts.add(&path);
                *last = Some(fs::create_dir_all(&path).and_then(|()| find(&path))?);
            }
            Ok(last.expect("it was just found"))
        })
    }
}

fn identity(about: &fs::Metadata) -> u128 {
    u128::from(about.dev()) << 64 | u128::from(about.ino())
}

/// The path and the folders above it, along every link on the way, whether or not they are there.
fn above(path: &Path) -> BTreeSet<PathBuf> {
    let (mut all, mut real) = (BTreeSet::new(), PathBuf::new());
    for part in std::path::absolute(path).unwrap_or_default().components() {
        real.push(part);
        real = match (real.canonicalize(), real.read_link()) {
            (Ok(real), _) => real,
            (_, Ok(target)) => real.with_file_name(target),
            _ => real,
        };
        all.extend(real.ancestors().map(Path::to_owned));
    }
    all
}

/// Devices alone would miss a bind mount within one device, and only Linux 5.8 and later have the attribute.
fn is_mount_point(path: &Path) -> bool {
    let look = |path| statx(CWD, path, AtFlags::empty(), StatxFlags::empty()).ok();
    let device = |about: Statx| (about.stx_dev_major, about.stx_dev_minor);
    look(path).is_some_and(|about| {
        about.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
            || path.parent().and_then(look).map(device) != Some(device(about))
    })
}
