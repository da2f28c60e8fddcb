//! Whether a log's files are the ones that the witness wrote, or were put there by somebody else.
//!
//! A restore from a copy leaves a trace that a loss of power does not:
//!
//! - If it keeps the files' modification times, those are older than their change times (`ctime`),
//!   which no program can choose. The witness's own writes keep the two equal.
//! - If it does not, it gives the present time to the *stamp*, an empty file that the witness dates in
//!   1991. That date keeps moving, so a tool that skips unchanged files does not skip the stamp.
//!
//! Devices, inode numbers, birth times and the clock play no part. A change of owner or mode looks
//! just like a copy over the old files, and counts as one. An image of a disk leaves no trace.

use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use hollowmere_host::watch;
use hollowmere_witness::Status;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW};

use super::folder::{files_under, sync_parent};

const STAMP: &str = "stamp";
/// The year 1991, in Unix seconds.
const DATES_S: Range<i64> = 662_688_000..694_224_000;
/// Shorter than a tick.
const ADVANCE_INTERVAL: Duration = Duration::from_millis(500);
/// A file system may read its clock once for each time. A backup that lacks a tick is older than this.
const TOLERANCE_NS: u128 = 100_000_000;

/// For the log's files, before anything writes to them, since that would wipe out a trace.
/// The verdict lasts until [`renew`].
pub fn is_copied(folder: &Path) -> io::Result<bool> {
    let has_a_log = files_under(folder).iter().any(|file| file.parent() != Some(folder));
    if !has_a_log || is_intact(folder) {
        return Ok(false);
    }
    let stamp = folder.join(STAMP);
    unless_missing(fs::remove_file(&stamp).and_then(|()| sync_parent(&stamp)))?;
    Ok(true)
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
    unless_missing(fs::remove_file(&stamp))?;
    let file = File::create(&stamp)?;
    // No backup is likely to hold a stamp of this date.
    set_times(&stamp, Timespec { tv_sec: rand::random_range(DATES_S), tv_nsec: 0 })?;
    file.sync_all()?;
    sync_parent(&stamp)
}

/// Keeps the stamp's date moving, and renews the stamp when the log is first sure. Only then, so that
/// files which are put back under the running witness never pass for its own.
pub async fn keep(folder: PathBuf, status: watch::Receiver<Status>) -> Infallible {
    let mut is_renewed = false;
    loop {
        let (folder, is_due) = (folder.clone(), !is_renewed && status.borrow().is_sure);
        // A disk that fails is reported by the witness's own writes.
        let work = move || {
            let _ = advance(&folder);
            is_due && renew(&folder).is_ok()
        };
        is_renewed |= tokio::task::spawn_blocking(work).await.unwrap_or(false);
        tokio::time::sleep(ADVANCE_INTERVAL).await;
    }
}

/// Needs no sync, since any of its dates will do after a loss of power.
fn advance(folder: &Path) -> io::Result<()> {
    let Some(date_s) = date_s(folder) else { return Ok(()) };
    // Some file systems and tools know only even seconds.
    let tv_sec = Some(date_s + 2).filter(|it| DATES_S.contains(it)).unwrap_or(DATES_S.start);
    set_times(&folder.join(STAMP), Timespec { tv_sec, tv_nsec: 0 })
}

fn is_intact(folder: &Path) -> bool {
    date_s(folder).is_some() && meddled_with(folder).is_empty()
}

/// The stamp's date, if that is one of the witness's.
fn date_s(folder: &Path) -> Option<i64> {
    let (_, modified_ns) = times_ns(&folder.join(STAMP)).ok()?;
    i64::try_from(modified_ns / 1_000_000_000).ok().filter(|it| DATES_S.contains(it))
}

/// The files and folders, at any depth and but for the stamp, whose last change was not a write.
fn meddled_with(path: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name() != STAMP);
    let mut found = Vec::from_iter(entries.flat_map(|entry| meddled_with(&entry.path())));
    let differ =
        |(changed_ns, modified_ns): (i128, _)| changed_ns.abs_diff(modified_ns) > TOLERANCE_NS;
    if (path.is_file() || path.is_dir()) && times_ns(path).is_ok_and(differ) {
        found.push(path.to_owned());
    }
    found
}

/// When it was last changed in any way, and when its contents were.
fn times_ns(path: &Path) -> io::Result<(i128, i128)> {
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
        let home = tempfile::tempdir().unwrap();
        let log = home.path().join("log");
        let run = |script: &str| {
            let mut shell = Command::new("bash");
            let status = shell.args(["-euc", script]).current_dir(&home).status().unwrap();
            assert!(status.success(), "{script}");
        };
        run("mkdir -p log/lanes; echo vote > log/lanes/0");
        renew(&log).unwrap();
        run("sleep 0.2; cp -a log backup; tar -cf backup.tar log
            sleep 0.2; echo vote >> log/lanes/0; echo vote > log/lanes/1");
        advance(&log).unwrap();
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
        }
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
