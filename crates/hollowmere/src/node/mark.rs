//! Where a witness keeps its [mark](hollowmere_witness::Mark): a file in memory, which outlives the
//! process but not the boot, and which no backup or snapshot of a disk holds.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Once},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, bail, ensure};
use hollowmere_protocol::{Founding, Hash, Tick, decode, encode, keys::PublicKey};
use hollowmere_witness::{Mark, MarkStore};
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Mode, OFlags, RenameFlags},
    io::Errno,
};

use super::{key_folder::KeyFolder, key_note::NoteFile, seal::Seal};

pub(super) const TMPFS_MAGIC: u64 = 0x0102_1994;
const BYTES_MAX: u64 = 1 << 20;
/// A mark is padded to this length, so that no later one needs more room. Two epochs' votes take 10 kB.
const BYTES_MIN: usize = 16 << 10;
/// No seal reads like this.
const UNSEALED: &str = "none";

pub fn default_folder() -> PathBuf {
    format!("/dev/shm/hollowmere-{}", rustix::process::geteuid().as_raw()).into()
}

/// For a key that has never run, at its founding. No key can have signed before the first tick is due,
/// so the mark's age counts from then.
pub fn vouch_for_founding(
    folder: &Path,
    key_file: &Path,
    founding: &Founding,
    key: PublicKey,
) -> anyhow::Result<()> {
    let mut store = SealedMark::open(folder, key_file, founding.id(), key)?;
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
    let ahead_s = (founding.boundary_ms(Tick(1)) / 1000) as i64 - now_s as i64;
    // These folders may be a backup from before a founding that has long been made.
    ensure!(ahead_s > -600, "the first tick was due over ten minutes ago");
    store.file.as_mut().context("there is no `mark_folder`")?.postdated_s = ahead_s;
    Mark::open(Arc::new(store)).vouch_for_founding();
    Ok(())
}

/// After this, no start on this machine is sure of a log or a folder by what the key did here before.
pub fn move_out(
    folder: &Path,
    key_file: &Path,
    founding: &Founding,
    key: PublicKey,
) -> anyhow::Result<()> {
    // The seal alone decides, and also covers a mark in another folder, such as the service unit's.
    let seal = Seal::beside(key_file, founding.id(), key);
    seal.remove().with_context(|| format!("cannot remove {}", seal.path.display()))?;
    let tag = NoteFile::of_tag(key_file, founding.id(), key);
    tag.remove().with_context(|| format!("cannot remove {}", tag.path.display()))?;
    let mark = folder.join(file_name(founding.id(), key));
    match fs::remove_file(&mark) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", mark.display())),
    }
}

/// The mark's file, with the [`Seal`] that says whether the key last ran with it.
pub struct SealedMark {
    file: Option<MarkFile>,
    found: Option<(Vec<u8>, Duration)>,
    was_sealed: bool,
    seal: Seal,
    /// In a running witness, whose first signature may come long after its start.
    key_folder: Option<KeyFolder>,
    first_use: Once,
}

impl SealedMark {
    /// Fails if a mark or a seal cannot be read, since that may be all that shows a log to be old.
    pub fn open(
        folder: &Path,
        key_file: &Path,
        world: Hash,
        key: PublicKey,
    ) -> anyhow::Result<Self> {
        let shown = folder.display();
        let file = match MarkFile::open(folder, world, key) {
            Ok(file) => Some(file),
            Err(error) if has_no_mark(folder, world, key) => {
                tracing::warn!(
                    "cannot use {shown} as the `mark_folder`, so each start counts as a reboot: {error:#}"
                );
                None
            }
            Err(error) => bail!("{}: {error:#}", unreadable(folder)),
        };
        let seal = Seal::beside(key_file, world, key);
        let found = file.as_ref().map(MarkFile::read).transpose();
        let (sealed_with, found) =
            found.with_context(|| format!("cannot read the mark in {shown}"))?.flatten().unzip();
        let present =
            seal.read().with_context(|| format!("cannot read {}", seal.path.display()))?;
        let present = present.filter(|it| sealed_with.as_ref().is_some_and(|text| it.is(text)));
        let was_sealed = present.is_some();
        if let Some((file, present)) = file.as_ref().zip(present) {
            *file.seal.lock() = present.text;
        }
        Ok(Self { file, found, was_sealed, seal, key_folder: None, first_use: Once::new() })
    }

    pub(super) fn open_in(
        folder: &Path,
        key_folder: &KeyFolder,
        world: Hash,
        key: PublicKey,
    ) -> anyhow::Result<Self> {
        let mark = Self::open(folder, &key_folder.file(), world, key)?;
        Ok(Self { key_folder: Some(key_folder.clone()), ..mark })
    }

    /// From every folder that a start may find. Returns the seal that the next start will probably look for.
    fn remove_seals(&self) -> io::Result<Seal> {
        let name = self.seal.path.file_name().unwrap_or_default();
        let remove = |beside: &Path| {
            let seal = Seal { path: beside.with_file_name(name) };
            seal.remove().map(|()| seal)
        };
        match &self.key_folder {
            Some(folder) => Ok(folder.in_each(remove)?.remove(0)),
            None => remove(&self.seal.path),
        }
    }

    fn change_seal(&self) {
        let path = self.seal.path.display();
        let seal = self.remove_seals().unwrap_or_else(|error| {
            // Another mark would go on vouching for a log that lacks what is about to be signed.
            tracing::error!(%error, "cannot remove {path}; let this user write to the key's folder");
            crate::process::exit(1)
        });
        match (seal.create(), &self.file) {
            (Ok(Some(seal)), Some(file)) => *file.seal.lock() = seal.text,
            (Err(error), _) => {
                tracing::warn!(%error, "cannot create {path}, so each start counts as a reboot")
            }
            (Ok(_), _) => {}
        }
    }
}

impl MarkStore for SealedMark {
    fn read(&self) -> Option<(Vec<u8>, Duration)> {
        self.found.clone()
    }

    fn is_sealed(&self) -> bool {
        self.was_sealed
    }

    fn write(&self, bytes: &[u8]) {
        if let Some(file) = &self.file {
            file.write(bytes);
        }
    }

    /// Not at the start, since a key that only waited on an empty disk has outdated nothing.
    fn handle_use(&self) {
        // A seal that stays leaves no moment at which a kill would find the mark without it.
        if !self.was_sealed {
            self.first_use.call_once(|| self.change_seal());
        }
    }
}

fn file_name(world: Hash, key: PublicKey) -> String {
    format!("{world:.32}-{key}.mark")
}

/// A folder that cannot be looked into may hold one.
fn has_no_mark(folder: &Path, world: Hash, key: PublicKey) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound};
    let found = folder.join(file_name(world, key)).symlink_metadata();
    found.is_err_and(|error| matches!(error.kind(), NotFound | NotADirectory))
}

/// A mark's seal, its contents and its age.
type Found = (String, (Vec<u8>, Duration));

struct MarkFile {
    path: PathBuf,
    folder: Mutex<File>,
    name: String,
    boot: String,
    /// Written after the boot's id.
    seal: Mutex<String>,
    /// The age of what is written counts from so much later.
    postdated_s: i64,
}

impl MarkFile {
    fn open(path: &Path, world: Hash, key: PublicKey) -> anyhow::Result<Self> {
        let folder = Mutex::new(open_folder(path)?);
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")
            .context("the boot's id cannot be read")?;
        let (name, seal) = (file_name(world, key), Mutex::new(UNSEALED.into()));
        Ok(Self { path: path.into(), folder, name, boot, seal, postdated_s: 0 })
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&*self.folder.lock(), name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    fn read(&self) -> io::Result<Option<Found>> {
        let mut contents = Vec::new();
        match self.open_file(&self.name, OFlags::RDONLY) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?.take(BYTES_MAX).read_to_end(&mut contents)?,
        };
        let (boot, written_s, bytes): (String, u64, Vec<u8>) =
            decode(&contents).map_err(io::Error::other)?;
        let age = Duration::from_secs(uptime_s()?.saturating_sub(written_s));
        Ok(boot.strip_prefix(&self.boot).map(|seal| (seal.trim_end().into(), (bytes, age))))
    }

    /// Two files of one length change places, so that a kill leaves one mark or the other, and another
    /// program that fills the tmpfs cannot take their room.
    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        let (mut boot, written_s) = (
            self.boot.clone() + &self.seal.lock(),
            uptime_s()?.saturating_add_signed(self.postdated_s),
        );
        boot += &" ".repeat(BYTES_MIN.saturating_sub(encode(&(&boot, written_s, bytes)).len()));
        let (contents, new) = (encode(&(&boot, written_s, bytes)), format!("{}.new", self.name));
        let mut file = self.open_file(&new, OFlags::WRONLY | OFlags::CREATE)?;
        file.write_all(&contents)?;
        file.set_len(contents.len() as u64)?;
        let folder = self.folder.lock();
        let rename = |flags| rustix::fs::renameat_with(&*folder, &new, &*folder, &self.name, flags);
        // The first mark has none to change places with.
        Ok(rename(RenameFlags::EXCHANGE).or_else(|_| rename(RenameFlags::empty()))?)
    }

    /// Returns whether the folder had been deleted, as systemd does when its owner logs out, and is back.
    fn renew_folder(&self) -> bool {
        let mut folder = self.folder.lock();
        folder.metadata().is_ok_and(|it| it.nlink() == 0)
            && open_folder(&self.path).map(|new| *folder = new).is_ok()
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
                crate::process::exit(1);
            }
        }
    }
}

/// Fails where a start would, and changes nothing.
pub fn check(folder: &Path, world: Hash, key: PublicKey) -> anyhow::Result<()> {
    if !has_no_mark(folder, world, key) {
        let read = MarkFile::open(folder, world, key).and_then(|file| Ok(file.read()?));
        read.with_context(|| unreadable(folder))?;
    }
    Ok(())
}

fn unreadable(folder: &Path) -> String {
    format!("cannot read the mark in {}, the `mark_folder`", folder.display())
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

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;
    use std::{collections::BTreeSet, os::unix::fs::PermissionsExt};

    fn open(folder: &Path, world: u8) -> anyhow::Result<MarkFile> {
        MarkFile::open(folder, Hash([world; 32]), TestCommittee::of(4).keys[0].ed25519().public())
    }

    #[test]
    fn a_mark_counts_only_in_its_own_world_and_boot() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = home.path().join("marks");
        open(&folder, 1).unwrap().write(b"one");
        assert_eq!(open(&folder, 1).unwrap().read().unwrap().unwrap().1.0, b"one");
        assert_eq!(open(&folder, 2).unwrap().read().unwrap(), None);
        assert_eq!(
            MarkFile { boot: "another".into(), ..open(&folder, 1).unwrap() }.read().unwrap(),
            None
        );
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

    /// A key's folder, and a place for its marks.
    struct Machine([tempfile::TempDir; 2], TestCommittee);

    impl Machine {
        fn new() -> Self {
            Self([(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap()), TestCommittee::of(4))
        }

        fn with<T>(
            &self,
            marks: &str,
            call: impl Fn(&Path, &Path, &Founding, PublicKey) -> T,
        ) -> T {
            let (key_file, folder) = (self.0[0].path().join("key"), self.0[1].path().join(marks));
            call(&folder, &key_file, &self.1.founding, PublicKey([2; 32]))
        }

        fn start(&self, marks: &str) -> anyhow::Result<SealedMark> {
            self.with(marks, |folder, file, founding, key| {
                SealedMark::open(folder, file, founding.id(), key)
            })
        }

        fn check(&self, marks: &str) -> anyhow::Result<()> {
            self.with(marks, |folder, _, founding, key| check(folder, founding.id(), key))
        }

        fn sign(&self, marks: &str) {
            Mark::open(Arc::new(self.start(marks).unwrap())).handle_attested(Tick(1));
        }

        fn is_sealed(&self, marks: &str) -> bool {
            self.start(marks).unwrap().is_sealed()
        }
    }

    #[test]
    fn only_the_mark_that_the_key_last_ran_with_is_sealed() {
        let machine = Machine::new();
        for other in ["second", "no/such/folder"] {
            machine.sign("first");
            // A start elsewhere that signs nothing, and one here that is killed before it writes.
            machine.start(other).unwrap().write(b"two");
            machine.start("first").unwrap().handle_use();
            assert!(machine.is_sealed("first") && !machine.is_sealed("second"));
            machine.sign(other);
            assert!(!machine.is_sealed("first"));
        }
    }

    #[test]
    fn a_first_signature_changes_the_seal_in_the_folder_that_has_come_back() {
        let machine = Machine::new();
        let (point, left) = (machine.0[0].path(), machine.0[1].path().join("left"));
        machine.sign("first");
        let store = machine.with("second", |folder, file, founding, key| {
            SealedMark::open_in(folder, &KeyFolder::hold(file, None).unwrap(), founding.id(), key)
        });
        fs::rename(point, &left).and(fs::create_dir(point)).unwrap();
        fs::write(point.join("key"), "").unwrap();
        Mark::open(Arc::new(store.unwrap())).handle_attested(Tick(1));
        assert!(machine.is_sealed("second"));
        fs::remove_dir_all(point).and(fs::rename(&left, point)).unwrap();
        assert!(!machine.is_sealed("first"));
    }

    #[test]
    fn no_mark_is_sealed_once_the_seal_is_lost() {
        let machine = Machine::new();
        machine.sign("first");
        machine.sign("second");
        fs::remove_dir_all(&machine.0[0]).unwrap();
        assert!(!machine.is_sealed("first"), "the old mark passes for the last");
        machine.sign("second");
        assert!(!machine.is_sealed("second"), "no seal could be written");
    }

    #[test]
    fn moving_out_unseals_the_mark_whichever_folder_is_named() {
        let machine = Machine::new();
        for named in ["first", "other"] {
            machine.sign("first");
            machine.with(named, move_out).unwrap();
            assert!(!machine.is_sealed("first"));
        }
    }

    #[test]
    fn an_endorsement_long_after_the_first_tick_vouches_for_nothing() {
        let machine = Machine::new();
        assert!(machine.with("first", vouch_for_founding).is_err());
        assert_eq!(machine.start("first").unwrap().read(), None);
    }

    #[test]
    fn a_mark_that_cannot_be_read_does_not_pass_for_a_reboot() {
        let machine = Machine::new();
        let file = machine.start("first").unwrap().file.unwrap();
        fs::create_dir(file.path.join(&file.name)).unwrap();
        assert!(machine.start("first").is_err_and(|it| it.to_string().contains("cannot read")));
        assert!(machine.check("first").is_err());
    }

    #[test]
    fn nor_does_one_in_a_folder_that_has_become_unfit() {
        let machine = Machine::new();
        let folder = machine.0[1].path().join("first");
        let open_to_all =
            || fs::set_permissions(&folder, fs::Permissions::from_mode(0o755)).unwrap();
        machine.sign("first");
        machine.check("first").unwrap();
        open_to_all();
        assert!(machine.start("first").is_err_and(|it| it.to_string().contains("with mode 700")));
        assert!(machine.check("first").is_err());
        fs::remove_dir_all(&folder).and(fs::create_dir(&folder)).unwrap();
        open_to_all();
        assert_eq!(machine.start("first").unwrap().read(), None, "an empty one hides nothing");
    }

    #[test]
    fn a_seal_outlasts_a_change_of_its_mode_or_owner_but_not_a_restore_by_a_hard_link() {
        let machine = Machine::new();
        machine.sign("first");
        let seal = machine.start("first").unwrap().seal.path;
        // The clock of files moves in steps.
        std::thread::sleep(Duration::from_millis(20));
        fs::set_permissions(&seal, fs::Permissions::from_mode(0o600)).unwrap();
        fs::hard_link(&seal, seal.with_file_name("backup")).unwrap();
        assert!(machine.is_sealed("first"));
        machine.sign("second");
        fs::rename(seal.with_file_name("backup"), &seal).unwrap();
        assert!(!machine.is_sealed("first"));
    }

    #[test]
    fn a_mark_needs_no_new_room_as_it_grows() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let mark = open(&home.path().join("marks"), 1).unwrap();
        let room_after = |bytes: &[u8]| {
            mark.write(bytes);
            assert_eq!(mark.read().unwrap().unwrap().1.0, bytes);
            let files = fs::read_dir(&mark.path).unwrap().map(|it| it.unwrap().metadata().unwrap());
            BTreeSet::from_iter(files.map(|about| (about.ino(), about.blocks())))
        };
        let [_, second, third, fourth] =
            [1, 2, 12_000, 3].map(|length| room_after(&vec![7; length]));
        assert_eq!([&third, &fourth], [&second; 2]);
    }

    #[test]
    fn a_write_that_fails_leaves_no_mark() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = home.path().join("marks");
        let mark = open(&folder, 1).unwrap();
        mark.write(b"one");
        fs::create_dir(folder.join(format!("{}.new", mark.name))).unwrap();
        mark.write(b"two");
        assert_eq!(mark.read().unwrap(), None);
    }

    #[test]
    fn a_folder_that_is_deleted_under_a_running_witness_is_made_again() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = home.path().join("marks");
        let mark = open(&folder, 1).unwrap();
        mark.write(b"one");
        fs::remove_dir_all(&folder).unwrap();
        mark.write(b"two");
        assert_eq!(open(&folder, 1).unwrap().read().unwrap().expect("there is a mark").1.0, b"two");
    }
}
