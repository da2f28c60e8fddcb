//! The folders from the root down to a data folder, each opened through the one above it. What is seen on
//! that way is true of the folder at its end, whatever is mounted or unmounted meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs, io,
    os::unix::fs::{DirEntryExt, MetadataExt},
    path::{Path, PathBuf},
};

use hollowmere_history::HeldFolder;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

/// The disk at each mount point. `None` where only a folder is known to have had files.
///
/// A container binds a bare mount point as readily as a disk, so a disk is known by the
/// [lasting identity](HeldFolder::lasting_identity) of its top folder.
pub type Points = BTreeMap<PathBuf, Option<u128>>;

pub struct Way {
    /// Without links.
    pub end: PathBuf,
    /// From the root, as far as they can be opened.
    steps: Vec<Step>,
}

pub struct Step {
    pub path: PathBuf,
    pub held: HeldFolder,
    pub disk: u128,
    pub is_mount_point: bool,
    /// Whether it is one, and no folder that is only bound onto itself, as a service unit does it.
    pub is_disk: bool,
    device: u64,
}

impl Way {
    pub fn to(folder: &Path) -> Self {
        let mut way = Self { end: end_of(folder), steps: Vec::new() };
        // What stops it is met again by `make`.
        while !way.is_whole() && way.step(false).is_ok() {}
        way
    }

    fn depth(&self) -> usize {
        self.steps.last().map_or(0, |step| step.path.iter().count())
    }

    fn is_whole(&self) -> bool {
        self.depth() == self.end.components().count()
    }

    fn step(&mut self, may_make: bool) -> io::Result<()> {
        let name = Path::new(self.end.iter().nth(self.depth()).expect("a step is left"));
        let (path, held) = match self.steps.last() {
            None => (name.into(), HeldFolder::open(name)?),
            Some(Step { path, held, .. }) => {
                let made = may_make.then(|| fs::create_dir(held.path().join(name)));
                let entered = held.enter(name).map_err(|error| match made {
                    Some(Err(unmade)) if error.kind() == io::ErrorKind::NotFound => unmade,
                    _ => error,
                });
                match entered {
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                        self.step_from_the_working_folder().ok_or(error)?
                    }
                    entered => (path.join(name), entered?),
                }
            }
        };
        let about = held.metadata()?;
        let (disk, device) = (HeldFolder::lasting_identity(&about), about.dev());
        // Devices alone would miss a bind mount within one device, and only Linux 5.8 and later have the attribute.
        let is_mount_point = self.steps.last().is_none_or(|above| above.device != device)
            || statx(CWD, held.path(), AtFlags::empty(), StatxFlags::empty())
                .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        // A folder's list has the inodes that mounts hide.
        let hides_itself = |above: &Step| {
            let mut entries = fs::read_dir(above.held.path()).into_iter().flatten().flatten();
            entries.any(|it| it.file_name() == name && it.ino() == about.ino())
        };
        let above = self.steps.last().filter(|above| above.device == device);
        let is_disk = is_mount_point && !above.is_some_and(hides_itself);
        self.steps.push(Step { path, held, disk, is_mount_point, is_disk, device });
        Ok(())
    }

    /// Past a folder that this user may not search: the next on the way that can be reached from below.
    fn step_from_the_working_folder(&self) -> Option<(PathBuf, HeldFolder)> {
        let working = env::current_dir().ok()?;
        let is_ahead = |it: &Path| self.end.starts_with(it) && it.iter().count() > self.depth();
        let ahead = working.ancestors().enumerate().filter(|(_, it)| is_ahead(it));
        let open = |(up, path): (usize, &Path)| {
            let held = HeldFolder::open(Path::new(&format!("./{}", "../".repeat(up))));
            Some((path.to_owned(), held.ok()?))
        };
        ahead.filter_map(open).last()
    }

    /// `None` if the way does not come so far.
    pub fn at(&self, path: &Path) -> Option<&Step> {
        self.steps.iter().find(|step| step.path == path)
    }

    /// Where the way enters the file system of this step.
    pub fn top_above<'a>(&'a self, step: &'a Step) -> &'a Step {
        let above = self.steps.iter().rev().skip_while(|it| it.path != step.path);
        above.take_while(|it| it.device == step.device).last().unwrap_or(step)
    }

    /// Makes the folders that are missing. Returns the last one, and the disks above it.
    pub fn make(mut self) -> io::Result<(HeldFolder, Points)> {
        while !self.is_whole() {
            self.step(true)?;
        }
        let mounted = self.steps.iter().filter(|step| step.is_disk);
        let disks = mounted.map(|step| (step.path.clone(), Some(step.disk))).collect();
        Ok((self.steps.pop().ok_or(io::ErrorKind::NotFound)?.held, disks))
    }
}

/// `None` unless a disk is mounted there.
pub fn disk_at(point: &Path) -> Option<u128> {
    Way::to(point).at(point).filter(|step| step.is_disk).map(|step| step.disk)
}

/// The path and the folders above it, along every link on the way, whether or not they are there.
pub fn above(path: &Path) -> BTreeSet<PathBuf> {
    along_links(path).iter().flat_map(|it| it.ancestors()).map(Path::to_owned).collect()
}

/// Where the path leads, as far as that can be known.
pub fn end_of(path: &Path) -> PathBuf {
    along_links(path).pop().unwrap_or_default()
}

/// Where each part of the path leads.
fn along_links(path: &Path) -> Vec<PathBuf> {
    let (mut all, mut real) = (Vec::new(), PathBuf::new());
    for part in std::path::absolute(path).unwrap_or_default().components() {
        real.push(part);
        real = without_links(&real).unwrap_or(real);
        all.push(real.clone());
    }
    all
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
