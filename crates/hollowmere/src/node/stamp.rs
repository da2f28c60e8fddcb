//! Whether a log's files are the ones that the witness wrote, or were put there by somebody else.
//!
//! A restore from a copy leaves a trace that a loss of power does not:
//!
//! - If it keeps the files' modification times, those are older than their change times (`ctime`),
//!   which no program can choose. The witness's own writes keep the two equal.
//! - If it does not, it gives the present time to the *stamp*, an empty file that the witness dates in
//!   1991. That date keeps moving, so a tool that skips unchanged files does not skip the stamp.
//! - A tool that compares contents does skip it, and so does a restore of a part of the log. So two
//!   more files of 1991 hold a *copy of the mark*. If they are restored, both have the present time,
//!   which the witness gives to only one at a time. If they are not, they are ahead of the log.
//!
//! Devices, inode numbers, birth times and the clock play no part. A change of owner or mode looks
//! just like a copy over the old files, and counts as one. An image of a disk leaves no trace.

use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use hollowmere_host::watch;
use hollowmere_protocol::{Domain, Hash, decode, encode};
use hollowmere_witness::Status;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW};

use super::{
    folder::{files_under, sync_parent},
    mark::Newest,
};

/// The names of all files that are no part of the log itself begin like this one.
const STAMP: &str = "stamp";
const MARK_COPIES: [&str; 2] = ["stamp-mark-a", "stamp-mark-b"];
const MARK_COPY: Domain = Domain::named("hollowmere/mark-copy");
/// The year 1991, in Unix seconds.
const DATES_S: Range<i64> = 662_688_000..694_224_000;
/// Shorter than a tick.
const ADVANCE_INTERVAL: Duration = Duration::from_millis(500);
/// A file system may read its clock once for each time. A backup that lacks a tick is older than this.
pub(super) const TOLERANCE_NS: u128 = 100_000_000;

/// For the log's files, before anything writes to them, since that would wipe out a trace.
/// The verdict lasts until [`renew`].
pub fn is_copied(folder: &Path) -> io::Result<bool> {
    let has_a_log = files_under(folder).iter().any(|file| file.parent() != Some(folder));
    if !has_a_log || is_intact(folder) {
        return Ok(false);
    }
    set_copied(folder)?;
    Ok(true)
}

/// Makes these files count as a copy until [`renew`].
pub fn set_copied(folder: &Path) -> io::Result<()> {
    let stamp = folder.join(STAMP);
    unless_missing(fs::remove_file(&stamp).and_then(|()| sync_parent(&stamp)))
}

pub(super) fn is_stamp(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(STAMP.as_bytes()))
}

/// What the mark held some time ago, which no whole log lacks. A torn or damaged copy is left out.
pub(super) fn mark_copies(folder: &Path) -> Vec<Vec<u8>> {
    let read = |name| {
        let contents = fs::read(folder.join(name)).ok()?;
        // An earlier copy may have been longer.
        let (length, rest) = contents.split_first_chunk()?;
        let (hash, mark): (Hash, Vec<u8>) =
            decode(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()?;
        (hash == MARK_COPY.hash(&mark)).then_some(mark)
    };
    MARK_COPIES.into_iter().filter_map(read).collect()
}

/// Needs no sync, since an earlier copy or none will do after a loss of power.
fn copy_mark(folder: &Path, mark: &[u8]) -> io::Result<()> {
    let contents = encode(&encode(&(MARK_COPY.hash(mark), mark)));
    // A tool that skips unchanged files would leave them ahead of the log, which is a harder verdict.
    let date = Timespec { tv_sec: rand::random_range(DATES_S), tv_nsec: 0 };
    let [first, second] = MARK_COPIES.map(|name| folder.join(name));
    // A kill may have left it with the time of its last write.
    unless_missing(set_times(&second, date))?;
    for path in [first, second] {
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        let written = file.write_all_at(&contents, 0);
        set_times(&path, date).and(written)?;
    }
    Ok(())
}

fn are_mark_copies_restored(folder: &Path) -> bool {
    let mut paths = MARK_COPIES.iter().map(|name| folder.join(name));
    paths.all(|path| path.exists() && date_s(&path).is_none())
}

/// Whether any file was written, or put there, at this Unix time or later.
pub fn has_changed_since(folder: &Path, since_ms: u64) -> bool {
    let mut times = files_under(folder).into_iter().filter_map(|file| times_ns(&file).ok());
    times
        .any(|(changed_ns, modified_ns)| changed_ns.max(modified_ns) / 1_000_000 >= since_ms.into())
}

/// Takes the files for the witness's own. Only for a log that is known to lack nothing.
pub fn renew(folder: &Path) -> io::Result<()> {
    if is_intact(folder) {
        return Ok(());
    }
    for path in meddled_with(folder) {
        // A running witness may remove a file at any time.
        unless_missing(touch(&path).and_then(|()| File::open(&path)?.sync_all()))?;
    }
    let stamp = folder.join(STAMP);
    // Only its owner may date a file.
    for name in MARK_COPIES {
        unless_missing(fs::remove_file(folder.join(name)))?;
    }
    unless_missing(fs::remove_file(&stamp))?;
    let file = File::create(&stamp)?;
    // No backup is likely to hold a stamp of this date.
    set_times(&stamp, Timespec { tv_sec: rand::random_range(DATES_S), tv_nsec: 0 })?;
    file.sync_all()?;
    sync_parent(&stamp)
}

/// For a log that no witness has run on. Its backups must hold copies of the mark too, since a restore
/// that deleted them would leave no sign.
pub fn begin(folder: &Path) -> io::Result<()> {
    renew(folder)?;
    copy_mark(folder, &[])
}

/// Keeps the stamp's date moving and the mark copied, and renews the stamp when the log is first sure.
/// Only then, so that files which are put back under the running witness never pass for its own.
pub async fn keep(folder: PathBuf, mark: Newest, status: watch::Receiver<Status>) -> Infallible {
    let mut is_renewed = false;
    loop {
        let (folder, is_due) = (folder.clone(), !is_renewed && status.borrow().is_sure);
        let mark = mark.lock().clone();
        // A disk that fails is reported by the witness's own writes.
        let work = move || {
            let _ = advance(&folder);
            let is_renewed = is_due && renew(&folder).is_ok();
            let _ = mark.map(|mark| copy_mark(&folder, &mark));
            is_renewed
        };
        is_renewed |= tokio::task::spawn_blocking(work).await.unwrap_or(false);
        tokio::time::sleep(ADVANCE_INTERVAL).await;
    }
}

/// Needs no sync, since any of its dates will do after a loss of power.
fn advance(folder: &Path) -> io::Result<()> {
    let Some(date_s) = date_s(&folder.join(STAMP)) else { return Ok(()) };
    // Some file systems and tools know only even seconds.
    let tv_sec = Some(date_s + 2).filter(|it| DATES_S.contains(it)).unwrap_or(DATES_S.start);
    set_times(&folder.join(STAMP), Timespec { tv_sec, tv_nsec: 0 })
}

fn is_intact(folder: &Path) -> bool {
    date_s(&folder.join(STAMP)).is_some()
        && !are_mark_copies_restored(folder)
        && meddled_with(folder).is_empty()
}

/// The file's date, if that is one of the witness's.
fn date_s(path: &Path) -> Option<i64> {
    let (_, modified_ns) = times_ns(path).ok()?;
    i64::try_from(modified_ns / 1_000_000_000).ok().filter(|it| DATES_S.contains(it))
}

/// The files and folders, at any depth and but for the stamps, whose last change was not a write.
fn meddled_with(path: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| !is_stamp(&entry.path()));
    let mut found = Vec::from_iter(entries.flat_map(|entry| meddled_with(&entry.path())));
    let differ =
        |(changed_ns, modified_ns): (i128, _)| changed_ns.abs_diff(modified_ns) > TOLERANCE_NS;
    if (path.is_file() || path.is_dir()) && times_ns(path).is_ok_and(differ) {
        found.push(path.to_owned());
    }
    found
}

/// When it was last changed in any way, and when its contents were.
pub(super) fn times_ns(path: &Path) -> io::Result<(i128, i128)> {
    let about = rustix::fs::stat(path)?;
    let ns = |seconds: i128, nanoseconds: i128| seconds * 1_000_000_000 + nanoseconds;
    Ok((
        ns(about.st_ctime.into(), about.st_ctime_nsec.into()),
        ns(about.st_mtime.into(), about.st_mtime_nsec.into()),
    ))
}

/// Gives both its times the kernel's present one.
pub(super) fn touch(path: &Path) -> io::Result<()> {
    set_times(path, Timespec { tv_sec: 0, tv_nsec: UTIME_NOW })
}

fn set_times(path: &Path, time: Timespec) -> io::Result<()> {
    let times = Timestamps { last_access: time, last_modification: time };
    Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::empty())?)
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    /// A log is backed up and goes on, and then this is done to it.
    fn is_copied_after(script: &str) -> bool {
        is_copied_beside(copy_mark, script)
    }

    fn is_copied_beside(copy_mark: fn(&Path, &[u8]) -> io::Result<()>, script: &str) -> bool {
        let home = tempfile::tempdir().unwrap();
        let log = home.path().join("log");
        let run = |script: &str| {
            let mut shell = Command::new("bash");
            let status = shell.args(["-euc", script]).current_dir(&home).status().unwrap();
            assert!(status.success(), "{script}");
        };
        run("mkdir -p log/lanes; echo vote > log/lanes/0");
        renew(&log).unwrap();
        copy_mark(&log, b"one").unwrap();
        run("sleep 0.2; cp -a log backup; tar -cf backup.tar log
            sleep 0.2; echo vote >> log/lanes/0; echo vote > log/lanes/1");
        advance(&log).unwrap();
        copy_mark(&log, b"two").unwrap();
        run(script);
        let verdict = is_copied(&log).unwrap();
        // A start writes the end of the log again, and the verdict must outlast that.
        run("touch log log/lanes log/lanes/*");
        assert_eq!(is_copied(&log).unwrap(), verdict, "{script}");
        run(script);
        renew(&log).unwrap();
        assert!(!is_copied(&log).unwrap(), "{script}");
        verdict
    }

    #[test]
    fn every_usual_restore_of_files_is_noticed() {
        for restore in [
            "rm -r log; cp -a backup log",
            "rm -r log; cp -r backup log",
            "rm -r log; mv backup log; cp -a log backup",
            "rm -r log/*; cp -a backup/. log",
            "cp -a backup/. log",
            "cp -r backup/. log",
            "rm -r log/lanes; cp -a backup/lanes log",
            "tar -xf backup.tar",
            "rsync -a --delete backup/ log",
            "rsync -a --inplace backup/ log",
            "rsync -r --delete backup/ log",
            "rsync -r --inplace backup/ log",
        ] {
            assert!(is_copied_after(restore), "{restore}");
            assert!(is_copied_beside(|_, _| Ok(()), restore), "{restore}, by the stamp alone");
        }
    }

    #[test]
    fn a_restore_that_compares_dates_does_not_skip_the_copies_of_the_mark() {
        assert!(is_copied_after("rsync -r backup/ log; grep -q one log/stamp-mark-a"));
    }

    #[test]
    fn a_restore_that_compares_contents_is_noticed() {
        for options in ["", "--delete", "--inplace", "--existing"] {
            assert!(is_copied_after(&format!("rsync -r --checksum {options} backup/ log")));
        }
    }

    #[test]
    fn a_kill_or_a_loss_of_power_while_the_mark_is_copied_leaves_no_sign_and_no_false_mark() {
        for name in MARK_COPIES {
            assert!(!is_copied_after(&format!("touch log/{name}")));
        }
        let log = tempfile::tempdir().unwrap();
        copy_mark(log.path(), b"a long mark").unwrap();
        copy_mark(log.path(), b"short").unwrap();
        assert_eq!(mark_copies(log.path()), [b"short"; 2]);
        let [first, second] = MARK_COPIES.map(|name| log.path().join(name));
        File::options().write(true).open(first).unwrap().write_all_at(b"S", 40).unwrap();
        assert_eq!(mark_copies(log.path()), [b"short"]);
        File::create(second).unwrap();
        assert!(mark_copies(log.path()).is_empty());
    }

    /// Neither the stamp nor the copies of the mark have moved since the backup. Known issue S2.
    #[test]
    #[should_panic(expected = "the old log passes for the newest")]
    fn a_restore_by_contents_that_takes_only_the_last_half_second_is_noticed() {
        let log = tempfile::tempdir().unwrap();
        let votes = log.path().join("lanes/0");
        fs::create_dir(log.path().join("lanes")).unwrap();
        begin(log.path()).unwrap();
        for contents in ["backed up", "backed up, and one more vote", "backed up"] {
            fs::write(&votes, contents).unwrap();
        }
        assert!(is_copied(log.path()).unwrap(), "the old log passes for the newest");
    }

    #[test]
    fn writing_backing_up_and_renaming_the_folder_above_are_no_restore() {
        for script in [
            "echo vote > log/lanes/2; rm -f log/lanes/0; truncate -s 2 log/lanes/1",
            "rsync -a log/ backup; tar -cf backup.tar log",
            "chmod 700 .; chown $(id -u) .; mv $PWD $PWD.moved; mv $PWD.moved $PWD",
        ] {
            assert!(!is_copied_after(script), "{script}");
        }
    }

    #[test]
    fn an_empty_folder_is_no_copy_and_a_change_of_owner_counts_as_one() {
        assert!(!is_copied(tempfile::tempdir().unwrap().path()).unwrap());
        assert!(is_copied_after("chown -R $(id -u) log"));
    }
}
