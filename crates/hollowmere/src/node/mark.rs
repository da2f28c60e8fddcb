//! Where a witness keeps its [mark](hollowmere_witness::Mark): a file in memory, which outlives the
//! process but not the boot, and which no backup or snapshot of a disk holds.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Once},
    time::Duration,
};

use anyhow::{Context, ensure};
use hollowmere_protocol::{Hash, decode, encode, keys::PublicKey};
use hollowmere_witness::{Mark, MarkStore};
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Mode, OFlags},
    io::Errno,
};

use super::{last_run::LastRun, stamp};

const TMPFS_MAGIC: u64 = 0x0102_1994;
/// Marks of other worlds and keys are deleted at this age, so that they do not fill the memory.
const ABANDONED: Duration = Duration::from_hours(24);
const BYTES_MAX: u64 = 1 << 20;
/// No note has this seal.
const UNSEALED: &str = "none";

pub fn default_folder() -> PathBuf {
    format!("/dev/shm/hollowmere-{}", rustix::process::geteuid().as_raw()).into()
}

/// What this process wrote last, for [`stamp::keep`] to copy into the log.
pub type Newest = Arc<Mutex<Option<Vec<u8>>>>;

/// The mark's file, if that is the one that the key last ran with. Any other, and the copies in the
/// log, can still show that the log is old, but make it no surer than a mark of great age does.
pub struct Marks {
    file: Option<MarkFile>,
    found: Option<(Vec<u8>, Duration)>,
    /// Whether the file had the present seal at this start, or any if none is noted.
    was_sealed: bool,
    newest: Newest,
    last_run: LastRun,
    log: PathBuf,
    first_use: Once,
}

impl Marks {
    pub fn open(file: Option<MarkFile>, last_run: LastRun, log: PathBuf, newest: Newest) -> Self {
        let (seal, found) = file.as_ref().and_then(MarkFile::read_with_seal).unzip();
        // A note that was lost with its disk or its container does not speak against the mark.
        let noted = last_run.seal();
        let was_sealed =
            seal.as_ref().is_some_and(|it| *it == noted || noted.is_empty() && it != UNSEALED);
        let found = if was_sealed {
            found
        } else {
            let marks = stamp::mark_copies(&log).into_iter().rev().chain(found.map(|it| it.0));
            marks.max_by_key(|mark| Mark::attested_in(mark)).map(|mark| (mark, Duration::MAX))
        };
        if let Some(file) = &file {
            *file.seal.lock() = seal.filter(|_| was_sealed).unwrap_or(UNSEALED.into());
        }
        Self { file, found, was_sealed, newest, last_run, log, first_use: Once::new() }
    }
}

impl MarkStore for Marks {
    fn read(&self) -> Option<(Vec<u8>, Duration)> {
        self.found.clone()
    }

    fn write(&self, bytes: &[u8]) {
        if let Some(file) = &self.file {
            file.write(bytes);
        }
        *self.newest.lock() = Some(bytes.into());
    }

    /// Not at the start, since a key that only waited on an empty disk has outdated nothing.
    fn handle_use(&self) {
        self.first_use.call_once(|| {
            // A seal that stays leaves no moment at which a kill would find the mark without it.
            let sealed = if self.was_sealed { Ok(()) } else { self.last_run.change_seal() };
            if let Some(file) = self.file.as_ref().filter(|_| !self.was_sealed) {
                *file.seal.lock() = self.last_run.seal();
            }
            if let Err(error) = self.last_run.count_a_start(&self.log).and(sealed) {
                tracing::warn!(%error, "cannot note beside the key which log and mark it runs on");
            }
        });
    }
}

pub struct MarkFile {
    path: PathBuf,
    folder: Mutex<File>,
    name: String,
    boot: String,
    /// Written after the boot's id: see [`LastRun`].
    seal: Mutex<String>,
}

impl MarkFile {
    pub fn open(path: &Path, world: Hash, key: PublicKey) -> anyhow::Result<Self> {
        let folder = Mutex::new(open_folder(path)?);
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")
            .context("the boot's id cannot be read")?;
        let name = format!("{world:.32}-{key}.mark");
        delete_abandoned(path, &name);
        Ok(Self { path: path.into(), folder, name, boot, seal: Mutex::default() })
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&*self.folder.lock(), name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    fn read_with_seal(&self) -> Option<(String, (Vec<u8>, Duration))> {
        let mut contents = Vec::new();
        let file = self.open_file(&self.name, OFlags::RDONLY).ok()?;
        file.take(BYTES_MAX).read_to_end(&mut contents).ok()?;
        let (boot, written_s, bytes): (String, u64, Vec<u8>) = decode(&contents).ok()?;
        let age_s = uptime_s().ok()?.checked_sub(written_s)?;
        Some((boot.strip_prefix(&self.boot)?.into(), (bytes, Duration::from_secs(age_s))))
    }

    /// By way of a second file, so that a kill leaves one mark or the other.
    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        let boot = self.boot.clone() + &self.seal.lock();
        let contents = encode(&(&boot, uptime_s()?, bytes));
        let new = format!("{}.new", self.name);
        self.open_file(&new, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?
            .write_all(&contents)?;
        let folder = self.folder.lock();
        Ok(rustix::fs::renameat(&*folder, &new, &*folder, &self.name)?)
    }

    /// Returns whether the folder had been deleted, as systemd does when its owner logs out, and is back.
    fn renew_folder(&self) -> bool {
        let mut folder = self.folder.lock();
        folder.metadata().is_ok_and(|it| it.nlink() == 0)
            && open_folder(&self.path).map(|new| *folder = new).is_ok()
    }
}

impl MarkStore for MarkFile {
    fn read(&self) -> Option<(Vec<u8>, Duration)> {
        Some(self.read_with_seal()?.1)
    }

    fn write(&self, bytes: &[u8]) {
        let again = |error| if self.renew_folder() { self.replace(bytes) } else { Err(error) };
        let Err(error) = self.replace(bytes).or_else(again) else { return };
        match rustix::fs::unlinkat(&*self.folder.lock(), &self.name, AtFlags::empty()) {
            Ok(()) => tracing::warn!(%error, "the mark cannot be written, and is removed"),
            Err(Errno::NOENT) => {}
            // A mark that stayed behind would make a backup of this moment pass for the newest log.
            Err(removal) => {
                tracing::error!(%error, %removal, "the mark can be neither written nor removed");
                std::process::exit(1);
            }
        }
    }
}

/// Refuses a folder that a backup could hold, or in which another user could forge a mark.
fn open_folder(path: &Path) -> anyhow::Result<File> {
    // If this fails, so does opening it.
    let _ = DirBuilder::new().mode(0o700).create(path);
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    ensure!(rustix::fs::fstatfs(&folder)?.f_type as u64 == TMPFS_MAGIC, "it is not on a tmpfs");
    let about = folder.metadata()?;
    ensure!(
        about.uid() == rustix::process::geteuid().as_raw() && about.mode() & 0o777 == 0o700,
        "it must belong to this user, with mode 700"
    );
    Ok(folder)
}

/// Nobody can set this clock, and it runs on while the machine sleeps.
fn uptime_s() -> io::Result<u64> {
    let text = fs::read_to_string("/proc/uptime")?;
    text.split('.').next().unwrap_or_default().parse().map_err(io::Error::other)
}

fn delete_abandoned(folder: &Path, own_name: &str) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let age =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        let is_mark = name.ends_with(".mark") || name.ends_with(".mark.new");
        if is_mark && name != own_name && age.is_some_and(|age| age > ABANDONED) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Tick;
    use hollowmere_testing::TestCommittee;
    use std::{os::unix::fs::PermissionsExt, time::SystemTime};

    fn open(folder: &Path, world: u8) -> anyhow::Result<MarkFile> {
        MarkFile::open(folder, Hash([world; 32]), TestCommittee::of(4).keys[0].ed25519().public())
    }

    #[test]
    fn a_mark_counts_only_in_its_own_world_and_boot() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = home.path().join("marks");
        open(&folder, 1).unwrap().write(b"one");
        assert_eq!(open(&folder, 1).unwrap().read().unwrap().0, b"one");
        assert_eq!(open(&folder, 2).unwrap().read(), None);
        assert_eq!(MarkFile { boot: "another".into(), ..open(&folder, 1).unwrap() }.read(), None);
    }

    #[test]
    fn a_folder_that_is_a_link_or_open_to_others_or_not_on_a_tmpfs_is_refused() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let [folder, link] = ["marks", "link"].map(|name| home.path().join(name));
        open(&folder, 1).unwrap();
        std::os::unix::fs::symlink(&folder, &link).unwrap();
        assert!(open(&link, 1).is_err());
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o770)).unwrap();
        assert!(open(&folder, 1).is_err());
        assert!(open(Path::new("/proc"), 1).is_err_and(|it| it.to_string().contains("tmpfs")));
    }

    #[test]
    fn only_the_mark_that_the_key_last_ran_with_is_fresh() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let key = home.path().join("witness.key");
        let last_run = LastRun::beside(&key, Hash([1; 32]), PublicKey([2; 32]));
        let start = |name: &str| {
            let file = open(&home.path().join(name), 1).ok();
            Marks::open(file, last_run.clone(), home.path().into(), Newest::default())
        };
        let sign = |name| Mark::open(Arc::new(start(name))).handle_attested(Tick(1));
        let is_fresh = |name| start(name).read().expect("there is a mark").1 < Duration::MAX;
        for other in ["second", "no/such/folder"] {
            sign("first");
            // A start elsewhere that signs nothing, and one here that is killed before it writes.
            start(other).write(b"two");
            start("first").handle_use();
            assert!(is_fresh("first") && !is_fresh("second"));
            sign(other);
            assert!(!is_fresh("first"));
        }
    }

    #[test]
    fn a_mark_stays_fresh_if_the_key_comes_back_from_a_backup_without_its_notes() {
        let [home, marks] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        let key = home.path().join("witness.key");
        let last_run = LastRun::beside(&key, Hash([1; 32]), PublicKey([2; 32]));
        let start = |name: &str| {
            let file = open(&marks.path().join(name), 1).ok();
            Marks::open(file, last_run.clone(), home.path().into(), Newest::default())
        };
        let sign = |name| Mark::open(Arc::new(start(name))).handle_attested(Tick(1));
        let is_fresh = |name| start(name).read().expect("there is a mark").1 < Duration::MAX;
        sign("first");
        start("second").write(b"two");
        fs::remove_dir_all(&home).unwrap();
        fs::create_dir(&home).unwrap();
        assert!(is_fresh("first") && !is_fresh("second"));
        sign("first");
        assert!(is_fresh("first"));
        sign("second");
        assert!(!is_fresh("first") && is_fresh("second"));
    }

    /// Known issue S2.
    #[test]
    #[should_panic(expected = "the old mark passes for the last")]
    fn an_earlier_mark_is_not_fresh_although_the_notes_are_lost() {
        let [home, marks] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        let key = home.path().join("witness.key");
        let last_run = LastRun::beside(&key, Hash([1; 32]), PublicKey([2; 32]));
        let start = |name: &str| {
            let file = open(&marks.path().join(name), 1).ok();
            Marks::open(file, last_run.clone(), home.path().into(), Newest::default())
        };
        Mark::open(Arc::new(start("first"))).handle_attested(Tick(1));
        Mark::open(Arc::new(start("second"))).handle_attested(Tick(2));
        fs::remove_dir_all(&home).unwrap();
        let (_, age) = start("first").read().expect("there is a mark");
        assert_eq!(age, Duration::MAX, "the old mark passes for the last");
    }

    #[test]
    fn a_write_that_fails_leaves_no_mark() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = home.path().join("marks");
        let mark = open(&folder, 1).unwrap();
        mark.write(b"one");
        fs::create_dir(folder.join(format!("{}.new", mark.name))).unwrap();
        mark.write(b"two");
        assert_eq!(mark.read(), None);
    }

    #[test]
    fn a_folder_that_is_deleted_under_a_running_witness_is_made_again() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = home.path().join("marks");
        let mark = open(&folder, 1).unwrap();
        mark.write(b"one");
        fs::remove_dir_all(&folder).unwrap();
        mark.write(b"two");
        assert_eq!(open(&folder, 1).unwrap().read().expect("there is a mark").0, b"two");
    }

    #[test]
    fn a_start_deletes_the_marks_that_others_have_abandoned() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = home.path().join("marks");
        let marks = [1, 2, 3].map(|world| open(&folder, world).unwrap());
        marks.iter().for_each(|mark| mark.write(b"one"));
        for mark in &marks[..2] {
            let file = mark.open_file(&mark.name, OFlags::WRONLY).unwrap();
            file.set_modified(SystemTime::now() - 2 * ABANDONED).unwrap();
        }
        open(&folder, 1).unwrap();
        assert_eq!(marks.map(|mark| mark.read().is_some()), [true, false, true]);
    }
}
