//! Whether a folder's path still leads to the same folder, and if not, whether its disk is away.
//!
//! A path leads to the disk beneath once its own is unmounted. A file that is absent there may still exist, and
//! one that is written there is hidden when the disk returns. Nothing there shows that, so a node notes
//! what is mounted above its folders, and creates nothing where one of those disks is away.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::UNIX_EPOCH,
};

use hollowmere_client::durable::{self, Readers};
use hollowmere_witness::{CheckPlace, FindArchive};
use rustix::fs::{AtFlags, CWD, Statx, StatxAttributes, StatxFlags, statx};

use super::{DataFolder, LABEL_FILE};
use crate::node::config::{Config, FILE_NAME};

/// Is in each error that [`Mounts::check`] returns.
pub const NOT_MOUNTED: &str = "has lost its disk";

pub(super) const NOTE: &str = ".last-run.mounts";

/// What is mounted at each point, as [`disk_at`] says it. `None` where only a folder is known to have had files.
type Points = BTreeMap<PathBuf, Option<u128>>;

/// The disks above a node's folders.
#[derive(Clone)]
pub struct Mounts {
    /// Beside the key, and in the log folder, since the key's may be read-only.
    notes: [PathBuf; 2],
    /// Those that only this process knows: each note lies on that disk itself, or cannot be written.
    unnoted: Points,
}

impl Mounts {
    /// Those that earlier starts have noted.
    pub fn of(config: &Config) -> Self {
        let key = config.key.as_ref().map(|key| config.seal_beside(key));
        let beside = key.unwrap_or_else(|| config.home.join(FILE_NAME));
        let notes = [beside.with_file_name(NOTE), config.log_folder.join(NOTE)];
        Self { notes, unnoted: Points::new() }
    }

    /// Adds those that are above this folder now.
    pub fn add(&mut self, folder: &Path) {
        let mounted = above(folder).into_iter().filter(|path| is_mount_point(path));
        self.note(mounted.filter_map(|path| Some((path.clone(), Some(disk_at(&path)?)))).collect());
    }

    /// For a folder that has had files, on disks that nobody has noted. While it is empty, one of them is away.
    pub fn expect_files_in(&mut self, folder: &Path) {
        if !has_files(folder) {
            self.note([(folder.to_owned(), None)].into());
        }
    }

    fn note(&mut self, mut points: Points) {
        let is_log_there = self.notes[1].with_file_name(LABEL_FILE).exists();
        for note in self.notes.iter().take(1 + usize::from(is_log_there)) {
            let (before, beneath) = (read(note).unwrap_or_default(), above(note));
            let mut noted = points.clone();
            noted.retain(|path, _| !beneath.contains(path));
            let still_holds =
                |(path, disk): &(PathBuf, Option<_>)| disk.is_some() || !has_files(path);
            noted.extend(before.clone().into_iter().filter(still_holds));
            // A log without a note is taken for that of an earlier build.
            if (noted != before || *note == self.notes[1] && !note.exists())
                && let Err(error) = write(note, &noted)
            {
                tracing::warn!(%error, note = %note.display(), "cannot note the disks here");
            }
        }
        let noted = self.noted().unwrap_or_default();
        points.retain(|path, _| !noted.contains_key(path) && !self.unnoted.contains_key(path));
        self.unnoted.extend(points);
    }

    fn noted(&self) -> io::Result<Points> {
        let [of_key, of_log] = &self.notes;
        // A log folder that cannot be read has its own errors.
        Ok(read(of_log).unwrap_or_default().into_iter().chain(read(of_key)?).collect())
    }

    /// Fails if the folder lies beneath a mount point that has lost its disk, or if that cannot be known.
    pub fn check(&self, folder: &Path) -> io::Result<()> {
        self.check_noted(folder).and_then(|()| refuse_a_dead_link(folder))
    }

    fn check_noted(&self, folder: &Path) -> io::Result<()> {
        // A log or a state that was copied to another disk is for the witness to judge.
        let (noted, is_labelled) = (self.noted()?, folder.join(LABEL_FILE).exists());
        let is_away = |path: &PathBuf| {
            let disk = noted.get(path).or(self.unnoted.get(path));
            disk.is_some_and(|&disk| !(is_there(path, disk) || is_labelled && is_mount_point(path)))
        };
        let Some(bare) = above(folder).into_iter().find(is_away) else { return Ok(()) };
        let way_out = match noted.contains_key(&bare) {
            true => "run `hollowmere reopen give-up-folders`",
            false => "restart this node",
        };
        let if_right =
            if is_mount_point(&bare) { "if another has rightly taken its place, or " } else { "" };
        Err(io::Error::other(format!(
            "the folder {} {NOT_MOUNTED}; mount that again at {}, or {if_right}if it is lost for good, {way_out}",
            folder.display(),
            bare.display()
        )))
    }

    /// Forgets the disks above the node's folders that are away, and returns where they were.
    pub fn give_up(config: &Config) -> io::Result<BTreeSet<PathBuf>> {
        let folders = [&config.log_folder, &config.state_folder, Path::new(&config.archive)];
        let points = BTreeSet::from_iter(folders.into_iter().flat_map(above));
        Self::forget(config, |path, disk| points.contains(path) && !is_there(path, disk))
    }

    /// For a node that moves to another machine.
    pub fn forget_all(config: &Config) -> io::Result<()> {
        Self::forget(config, |_, _| true).map(drop)
    }

    fn forget(
        config: &Config,
        is_gone: impl Fn(&Path, Option<u128>) -> bool,
    ) -> io::Result<BTreeSet<PathBuf>> {
        let mut all_gone = BTreeSet::new();
        // The service may be handed the key that a command reads from a file.
        for note in Self::of(config).notes.iter().chain([&config.home.join(NOTE)]) {
            let (gone, kept): (Points, Points) =
                read(note)?.into_iter().partition(|(path, disk)| is_gone(path, *disk));
            if !gone.is_empty() {
                write(note, &kept)?;
                all_gone.extend(gone.into_keys());
            }
        }
        Ok(all_gone)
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

    /// `path` is `setting` without its links. An archive that was deleted from a disk that is still there is made anew.
    pub fn watch_archive(&self, setting: PathBuf, path: PathBuf) -> FindArchive {
        let last = Mutex::new((self.clone(), None));
        let find = |path: &Path| fs::metadata(path).map(|it| identity(&it) ^ birth(&it));
        Arc::new(move || {
            let (found, (mounts, last)) =
                (find(&path).ok(), &mut *last.lock().expect("no call panics"));
            if found.is_none() || found != *last {
                mounts.check(&path)?;
                if last.is_none() {
                    // Its disk may never have been noted.
                    refuse_a_dead_link(&setting)?;
                }
                mounts.add(&path);
                *last = Some(fs::create_dir_all(&path).and_then(|()| find(&path))?);
            }
            Ok(last.expect("it was just found"))
        })
    }
}

/// No node makes a link's target, which may belong on a disk that is away.
fn refuse_a_dead_link(folder: &Path) -> io::Result<()> {
    let folder = PathBuf::from_iter(folder.components());
    let is_dead = |it: &&Path| it.is_symlink() && matches!(it.try_exists(), Ok(false));
    let Some(link) = folder.ancestors().find(is_dead) else { return Ok(()) };
    Err(io::Error::other(format!(
        "the folder {} {NOT_MOUNTED}: the link {} leads to {}, which is not there; mount its disk, or if that \
         is mounted or lost for good, make that folder",
        folder.display(),
        link.display(),
        without_links(link)?.display()
    )))
}

/// Like `canonicalize`, also for a path that leads to nothing.
pub fn without_links(path: &Path) -> io::Result<PathBuf> {
    let path = PathBuf::from_iter(std::path::absolute(path)?.components());
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == io::ErrorKind::NotFound => {
            match path.read_link() {
                Ok(target) => without_links(&parent.join(target)),
                Err(_) => Ok(without_links(parent)?.join(name)),
            }
        }
        (real, _) => real,
    }
}

fn read(note: &Path) -> io::Result<Points> {
    let points = match fs::read(note) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Points::new()),
        bytes => bytes.and_then(|it| Ok(serde_json::from_slice(&it)?)),
    };
    points.map_err(|error| {
        io::Error::other(format!("cannot read {} ({error}); mend or delete it", note.display()))
    })
}

fn write(note: &Path, points: &Points) -> io::Result<()> {
    durable::replace(note, &serde_json::to_vec(points)?, Readers::All)
}

fn is_there(point: &Path, disk: Option<u128>) -> bool {
    disk.map_or_else(|| has_files(point), |_| disk_at(point) == disk)
}

/// A container binds a bare mount point as readily as a disk, so a disk is known by its top folder.
/// A device's number can change at a reboot.
fn disk_at(point: &Path) -> Option<u128> {
    fs::metadata(point).ok().map(|about| u128::from(about.ino()) << 64 ^ birth(&about))
}

/// A new folder often gets the inode of one that was just deleted.
fn birth(about: &fs::Metadata) -> u128 {
    let born = about.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    born.unwrap_or_default().as_nanos()
}

/// A node's files lie in subfolders. An operator may have left a marker in a bare mount point.
fn has_files(folder: &Path) -> bool {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    entries(folder).any(|entry| entries(&entry.path()).next().is_some())
}

fn identity(about: &fs::Metadata) -> u128 {
    u128::from(about.dev()) << 64 | u128::from(about.ino())
}

/// The path and the folders above it, along every link on the way, whether or not they are there.
fn above(path: &Path) -> BTreeSet<PathBuf> {
    let (mut all, mut real) = (BTreeSet::new(), PathBuf::new());
    for part in std::path::absolute(path).unwrap_or_default().components() {
        real.push(part);
        real = without_links(&real).unwrap_or(real);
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
