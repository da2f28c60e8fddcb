//! Whether a folder's disk is away, and whether its path still leads to the same folder.
//!
//! A path leads to the disk beneath once its own is unmounted. A file that is absent there may still exist, and
//! one that is written there is hidden when the disk returns. Nothing there shows that, so a node notes
//! what is mounted above its folders, and uses nothing where a folder's own disk is away. That is the
//! innermost one that is noted. Those above it hold only its mount point, and may be new at each boot.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use hollowmere_client::durable::{self, Readers};
use hollowmere_history::HeldFolder;
use hollowmere_witness::{CheckPlace, FindArchive};
use rustix::fs::{Access, access};

use super::{
    DataFolder, FORMAT_WITH_CHECKS, FORMAT_WITH_NOTES, LABEL_FILE, Label, files_in, files_under,
    fstab, logs,
    way::{Points, Way, above, disk_at, end_of, without_links},
};
use crate::node::config::{Config, FILE_NAME};

/// Is in each error that [`Mounts::check`] returns.
pub const NOT_MOUNTED: &str = "has lost its disk";

const NOTE: &str = ".last-run.mounts";
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(5);

/// The disks above a node's folders.
#[derive(Clone)]
pub struct Mounts {
    /// The key's folder, or a follower's home. Its note counts before any other.
    own: PathBuf,
    has_key: bool,
    /// Where the note also lies if `own` is read-only: the home and the state folder.
    spares: Vec<PathBuf>,
    log: PathBuf,
    state: PathBuf,
    archive: Option<PathBuf>,
    /// Those that only this process knows: each note lies on that disk itself, or cannot be written.
    unnoted: Points,
}

impl Mounts {
    /// Those that earlier starts have noted.
    pub fn of(config: &Config) -> Self {
        let key = config.key.as_ref().map(|key| config.seal_beside(key));
        let own = key.unwrap_or_else(|| config.home.join(FILE_NAME)).with_file_name(".");
        let (log, state) = (config.log_folder.clone(), config.state_folder.clone());
        // Only then, since a state folder may have been copied from another machine, with that one's note.
        let is_read_only = access(&own, Access::WRITE_OK).is_err();
        let spares = [config.home.join("."), state.clone()].into_iter().filter(|_| is_read_only);
        let archive = config.archive_folder().map(Path::to_owned);
        let (spares, has_key) = (spares.collect(), config.key.is_some());
        Self { own, has_key, spares, log, state, archive, unnoted: Points::new() }
    }

    fn note_folders(&self) -> impl DoubleEndedIterator<Item = &PathBuf> {
        [&self.own].into_iter().chain(&self.spares).chain([&self.log])
    }

    /// Those that a start can read without the log's disk.
    fn outer_note_folders(&self) -> impl Iterator<Item = &PathBuf> {
        self.note_folders().filter(|it| **it != self.log)
    }

    /// Adds those that were above the log and the state when they were opened.
    pub fn add_those_of(&mut self, folders: [&DataFolder; 2]) {
        // Only the operator says that the log's disk was replaced for good.
        let logs = self.own_point(&self.log);
        for folder in folders {
            let (mut disks, noted) = (folder.disks.clone(), self.noted().unwrap_or_default());
            disks.retain(|point, _| Some(point) != logs.as_ref());
            disks.retain(|point, disk| {
                noted.get(point).is_some_and(|it| it != disk) && !self.may_hold_the_archive(point)
            });
            self.renew(&disks);
            self.add(&folder.name, folder.disks.clone());
        }
    }

    /// The log's note tells of that disk, which a copy of the key beneath its mount point cannot.
    pub fn add_the_keys_disk(&mut self) {
        // A folder that takes no notes has none that could be left behind.
        if self.has_key && self.spares.is_empty() {
            self.add(&self.own.clone(), Points::new());
        }
    }

    /// A witness that ran on such a copy would leave the true notes behind.
    pub fn check_the_keys_disk(&self) -> io::Result<()> {
        if self.has_key { self.check(&self.own) } else { Ok(()) }
    }

    /// Whether the archive's own disk is noted there. An archive that hangs is taken to be, and bars no start.
    fn may_hold_the_archive(&self, point: &Path) -> bool {
        let Some(archive) = self.archive.clone() else { return false };
        let (mounts, (answer, answered)) = (self.clone(), mpsc::channel());
        thread::spawn(move || answer.send(mounts.own_point(&archive)));
        answered.recv_timeout(ARCHIVE_PATIENCE).map_or(true, |it| it.as_deref() == Some(point))
    }

    /// Notes the disks above an accepted folder in place of earlier ones.
    fn renew(&self, disks: &Points) {
        self.amend(|point, disk| Some(disks.get(point).copied().unwrap_or(disk)));
    }

    /// Where the folder's own disk is noted. Does not need that disk.
    fn own_point(&self, folder: &Path) -> Option<PathBuf> {
        let (noted, end) = (self.noted().ok()?, end_of(folder));
        end.ancestors().find(|it| noted.contains_key(*it)).map(Path::to_owned)
    }

    fn amend(&self, mut change: impl FnMut(&Path, Option<u128>) -> Option<Option<u128>>) {
        for held in self.note_folders().filter_map(|it| self.hold(it)) {
            if let Err(error) = rewrite_in(held.path(), &mut change) {
                tracing::warn!(%error, "cannot renew a note of the disks");
            }
        }
    }

    /// Call this before the folder is labelled.
    pub fn note_the_log(&self, log: &DataFolder) {
        for held in self.outer_note_folders().filter_map(|it| self.hold(it)) {
            if let Err(error) = logs::note(held.path(), &log.held) {
                tracing::warn!(%error, "cannot note the log's folder");
            }
        }
    }

    /// Expects no folder that is only bound onto itself, no disk that only hid the node's own log, and none that a
    /// build without checks did without.
    pub fn give_up_those_noted_by_mistake(&self) {
        let ways = [&self.own, &self.log, &self.state].map(|it| Way::to(it));
        self.amend(|point, disk| {
            let mut steps = ways.iter().filter_map(|way| way.at(point));
            let is_bind = steps.any(|it| it.is_mount_point && !it.is_disk && Some(it.disk) == disk);
            (!is_bind).then_some(disk)
        });
        let known = self.outer_note_folders().find_map(|it| logs::read(it));
        for folder in [&self.log, &self.state] {
            let way = Way::to(folder);
            if self.check_way(folder, &way).is_ok() {
                continue;
            }
            let Some((end, point)) = way.at(&way.end).zip(self.own_point(folder)) else { continue };
            let Ok(Some(label)) = Label::of(end.held.path()) else { continue };
            let is_mistaken = match &known {
                Some(logs) => logs.contains(&end.disk),
                // Those builds did check the archive.
                None => label.format < FORMAT_WITH_CHECKS && !self.may_hold_the_archive(&point),
            };
            if is_mistaken {
                tracing::warn!(point = %point.display(), "the disk that was noted here is no longer expected");
                self.amend(|it, disk| (it != point).then_some(disk));
            }
        }
    }

    /// Adds `disks`, and those that hold a link on the way to the folder.
    pub fn add(&mut self, folder: &Path, disks: Points) {
        let mounted = |point: PathBuf| disk_at(&point).map(|disk| (point, Some(disk)));
        self.note(above(folder).into_iter().filter_map(mounted).chain(disks).collect());
    }

    /// For the first start after a build that noted no disks. A folder that must have had files then, and is
    /// empty now, is taken for one whose disk is away.
    pub fn expect_a_log_beside_an_old_state(&mut self) {
        // A note that is there has this already, or had it until it was given up.
        if !self.outer_note_folders().any(|it| it.join(NOTE).exists())
            && Label::of(&self.state)
                .is_ok_and(|it| it.is_some_and(|it| it.format < FORMAT_WITH_NOTES))
            && !self.log.join(LABEL_FILE).exists()
        {
            self.expect_files_in(&self.log.clone());
        }
    }

    /// Likewise. The archive gets a witness's tag before the log does, and each history file as soon as that has ended.
    pub fn expect_the_archive_of_an_old_log(&mut self, log: &Path, archive: &Path) {
        let files = |folder| files_under(&files_in(log).join(folder));
        let number = |file: PathBuf| u64::from_str_radix(file.file_name()?.to_str()?, 16).ok();
        // File 1 is made ahead, while file 0 is written.
        let has_ended_a_file = || files("history").into_iter().filter_map(number).any(|it| it > 1);
        if !log.join(NOTE).exists() && (!files("tag").is_empty() || has_ended_a_file()) {
            self.expect_files_in(archive);
        }
    }

    fn expect_files_in(&mut self, folder: &Path) {
        if !has_files(folder) {
            self.note([(Way::to(folder).end, None)].into());
        }
    }

    fn note(&mut self, mut points: Points) {
        for folder in self.note_folders() {
            if let Err(error) = self.note_in(folder, points.clone()) {
                tracing::warn!(%error, folder = %folder.display(), "cannot note the disks here");
            }
        }
        let noted = self.noted().unwrap_or_default();
        points.retain(|path, _| !noted.contains_key(path) && !self.unnoted.contains_key(path));
        self.unnoted.extend(points);
    }

    /// `None` if no note belongs there now.
    fn hold(&self, folder: &Path) -> Option<HeldFolder> {
        let is_data = folder == self.log || folder == self.state;
        let is_there = |it: &HeldFolder| !is_data || it.path().join(LABEL_FILE).exists();
        HeldFolder::open(folder).ok().filter(is_there)
    }

    /// A disk that is noted already stays until it is renewed or given up.
    fn note_in(&self, folder: &Path, mut points: Points) -> io::Result<()> {
        let Some(held) = self.hold(folder) else { return Ok(()) };
        let (before, beneath) = (read(held.path()).unwrap_or_default(), above(folder));
        points.retain(|path, _| !beneath.contains(path));
        let still_holds = |(path, disk): &(PathBuf, Option<_>)| disk.is_some() || !has_files(path);
        points.extend(before.clone().into_iter().filter(still_holds));
        // A log without a note is taken for that of an earlier build.
        if points != before || folder == self.log && !held.path().join(NOTE).exists() {
            write(held.path(), &points)?;
        }
        Ok(())
    }

    fn noted(&self) -> io::Result<Points> {
        // A data folder that cannot be read has its own errors.
        let others = self.note_folders().rev().flat_map(|it| read(it).unwrap_or_default());
        Ok(others.chain(read(&self.own)?).collect())
    }

    /// Whether a start without the log's disk would find a note of it, or needs none.
    pub fn would_miss_the_logs_disk(&self) -> bool {
        let has_note = |folder: &&PathBuf| access(*folder, Access::WRITE_OK).is_ok();
        let mut unseen = above(&self.log);
        for folder in self.note_folders().filter(has_note) {
            let beneath = above(folder);
            unseen.retain(|point| beneath.contains(point));
        }
        // Without those, no start has its settings and its key.
        let needed = above(&self.own);
        !unseen.iter().any(|point| !needed.contains(point) && disk_at(point).is_some())
    }

    /// Fails if the folder lies beneath a mount point that has lost its disk, or if that cannot be known.
    pub fn check(&self, folder: &Path) -> io::Result<()> {
        self.way_to(folder).map(drop)
    }

    /// Like [`Self::check`], and then makes the folder on the very disk that was checked.
    pub fn make(&self, folder: &Path) -> io::Result<HeldFolder> {
        Ok(self.way_to(folder)?.make()?.0)
    }

    pub(super) fn way_to(&self, folder: &Path) -> io::Result<Way> {
        let way = Way::to(folder);
        self.check_way(folder, &way).and_then(|()| refuse_a_dead_link(folder))?;
        Ok(way)
    }

    fn check_way(&self, folder: &Path, way: &Way) -> io::Result<()> {
        let is_labelled =
            way.at(&way.end).is_some_and(|it| it.held.path().join(LABEL_FILE).exists());
        let noted = self.noted().or_else(|it| is_labelled.then(Points::new).ok_or(it))?;
        let expected = |point: &Path| noted.get(point).or(self.unnoted.get(point)).copied();
        let Some((point, disk)) = way.end.ancestors().find_map(|it| Some((it, expected(it)?)))
        else {
            return if is_labelled { Ok(()) } else { self.check_unnoted(folder) };
        };
        let step = way.at(point);
        if step.is_some_and(|it| {
            disk.map_or_else(|| has_files(it.held.path()), |disk| disk == it.disk)
        }) {
            return Ok(());
        }
        let mounted = step.filter(|it| it.is_mount_point);
        // A bare mount point that is bound onto itself is no new file system.
        let is_on_a_new_disk = mounted
            .map(|it| way.top_above(it))
            .is_some_and(|top| expected(&top.path).flatten().is_some_and(|disk| disk != top.disk));
        // A log or a key that was copied there is for the witness to judge, and a state can be fetched again.
        let may_lie_anywhere = folder == self.state || folder == self.own;
        if is_on_a_new_disk && (is_labelled || may_lie_anywhere)
            || may_lie_anywhere && mounted.is_some_and(|it| it.is_disk)
        {
            return Ok(());
        }
        let way_out = match noted.contains_key(point) {
            true => "run `hollowmere reopen give-up-folders`",
            false => "restart this node",
        };
        let if_right = mounted.map_or("", |_| "if another has rightly taken its place, or ");
        Err(io::Error::other(format!(
            "the folder {} {NOT_MOUNTED}; mount that again at {}, or {if_right}if it is lost for good, {way_out}",
            folder.display(),
            point.display()
        )))
    }

    /// An empty log folder may be a wiped one. Where no note can tell, the system's list of disks may.
    fn check_unnoted(&self, folder: &Path) -> io::Result<()> {
        if folder != self.log || self.outer_note_folders().any(|it| it.join(NOTE).exists()) {
            return Ok(());
        }
        let list = fs::read_to_string(fstab::FILE).unwrap_or_default();
        let Some(point) = fstab::bare_point_above(folder, &list) else { return Ok(()) };
        Err(io::Error::other(format!(
            "the folder {} {NOT_MOUNTED}; mount that again at {}, or if it is lost for good, take it out of {}",
            folder.display(),
            point.display(),
            fstab::FILE
        )))
    }

    /// Gives up the disks above the node's folders that are away, and notes any that has taken the place of one.
    /// Returns where they were, and whether another is there.
    pub fn give_up(config: &Config) -> io::Result<BTreeMap<PathBuf, bool>> {
        let own = Self::of(config).own;
        let folders = [&own, &config.log_folder, &config.state_folder, Path::new(&config.archive)];
        let points = Vec::from_iter(folders.into_iter().flat_map(above));
        let mut given_up = BTreeMap::new();
        Self::rewrite(config, |point, disk| {
            let found = fs::metadata(point).ok().map(|it| HeldFolder::lasting_identity(&it));
            let is_there = disk.map_or_else(|| has_files(point), |_| found == disk);
            if is_there || !points.iter().any(|it| it == point) {
                return Some(disk);
            }
            let new = disk_at(point);
            given_up.insert(point.to_owned(), new.is_some());
            new.map(Some)
        })?;
        Ok(given_up)
    }

    /// For a node that moves to another machine.
    pub fn forget_all(config: &Config) -> io::Result<()> {
        Self::rewrite(config, |_, _| None)
    }

    /// Replaces or removes each entry of each note.
    fn rewrite(
        config: &Config,
        mut change: impl FnMut(&Path, Option<u128>) -> Option<Option<u128>>,
    ) -> io::Result<()> {
        // The service may be handed the key that a command reads from a file, or may write to less.
        let Self { own, log, state, .. } = Self::of(config);
        [&own, &log, &config.home, &state].iter().try_for_each(|it| rewrite_in(it, &mut change))
    }

    /// Only a path that is known to lead elsewhere fails. Any other error is for a read or a write to meet.
    pub fn watch(&self, folders: [&DataFolder; 2]) -> io::Result<CheckPlace> {
        let identity = |it: &DataFolder| it.held.metadata().map(|it| HeldFolder::identity(&it));
        let [log, state] = folders.map(|it| identity(it).map(|held| (it.name.clone(), held)));
        let (mounts, folders) = (self.clone(), [log?, state?]);
        Ok(Arc::new(move || {
            for (path, held) in &folders {
                let what = match fs::metadata(path) {
                    Ok(about) if HeldFolder::identity(&about) != *held => {
                        "has been replaced".into()
                    }
                    Err(error) if error.kind() == ErrorKind::NotFound => {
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

    /// An archive that was deleted from a disk that is still there is made anew.
    pub fn watch_archive(&self, path: PathBuf) -> FindArchive {
        let last = Mutex::new((self.clone(), None::<(u128, PathBuf)>));
        Arc::new(move || {
            let found = fs::metadata(&path).ok().map(|it| HeldFolder::identity(&it));
            let (mounts, last) = &mut *last.lock().expect("no call panics");
            if let Some(same) = found.filter(|&it| last.as_ref().is_some_and(|last| last.0 == it)) {
                return Ok(same);
            }
            let way = Way::to(&path);
            let end = way.end.clone();
            mounts.check_way(&path, &way)?;
            if last.as_ref().is_none_or(|last| last.1 != end) {
                // Its disk may never have been noted.
                refuse_a_dead_link(&path)?;
            }
            let (held, disks) = way.make()?;
            let taken = [&mounts.log, &mounts.state].map(|it| mounts.own_point(it));
            let mut outer = disks.clone();
            outer.retain(|point, _| !taken.iter().flatten().any(|it| it == point));
            mounts.renew(&outer);
            mounts.add(&path, disks);
            Ok(last.insert((HeldFolder::identity(&held.metadata()?), end)).0)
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

fn rewrite_in(
    folder: &Path,
    mut change: impl FnMut(&Path, Option<u128>) -> Option<Option<u128>>,
) -> io::Result<()> {
    let before = read(folder)?;
    let changed = |(point, &disk): (&PathBuf, _)| Some((point.clone(), change(point, disk)?));
    let points = Points::from_iter(before.iter().filter_map(changed));
    if points != before {
        write(folder, &points)?;
    }
    Ok(())
}

fn read(folder: &Path) -> io::Result<Points> {
    let note = folder.join(NOTE);
    let points = match fs::read(&note) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Points::new()),
        bytes => bytes.and_then(|it| Ok(serde_json::from_slice(&it)?)),
    };
    points.map_err(|error| {
        io::Error::other(format!("cannot read {} ({error}); mend or delete it", note.display()))
    })
}

fn write(folder: &Path, points: &Points) -> io::Result<()> {
    let (note, mut json) = (folder.join(NOTE), serde_json::to_vec(points)?);
    durable::replace(&note, &json, Readers::All).or_else(|error| {
        // A dead archive fills the log's disk, and must be given up all the same. A write in place
        // needs no room, and is atomic within one sector.
        let has_no_room = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        let file = has_no_room.then(|| fs::File::options().write(true).open(&note).ok());
        let file = file.flatten().ok_or(error)?;
        json.resize(json.len().max(file.metadata()?.len() as usize), b' ');
        file.write_all_at(&json, 0)?;
        file.sync_data()
    })
}

/// A node's files lie in subfolders. An operator may have left a marker in a bare mount point.
fn has_files(folder: &Path) -> bool {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    entries(folder).any(|entry| entries(&entry.path()).next().is_some())
}
