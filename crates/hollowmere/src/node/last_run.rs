//! Two notes beside the key, which say where it last ran. Neither has contents that could be damaged.
//!
//! A log or a mark that was left alone while the key ran on another shows no sign of that itself.
//!
//! - The length of one note counts the starts in which the key was used, and so does that of a file
//!   in the log, which is synced first. So a log whose count is behind has missed one.
//! - The times of the other are the *seal* of the newest mark, and change when the key uses another.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use hollowmere_protocol::{Hash, keys::PublicKey};

use super::{
    folder::sync_parent,
    stamp::{self, TOLERANCE_NS, times_ns},
};

/// Among the log's files.
const STARTS: &str = "stamp-starts";

#[derive(Clone)]
pub struct LastRun {
    starts: PathBuf,
    seal: PathBuf,
}

impl LastRun {
    pub fn beside(key_file: &Path, world: Hash, key: PublicKey) -> Self {
        let note = |kind| key_file.with_file_name(format!(".last-run-{world:.8}-{key:.8}.{kind}"));
        Self { starts: note("starts"), seal: note("seal") }
    }

    /// Whether the key has started at this Unix time or later.
    pub fn has_started_since(&self, since_ms: u64) -> bool {
        stamp::has_changed_since(&self.starts, since_ms)
    }

    /// Whether the key may have run on another log since it ran on these files.
    pub fn may_have_left(&self, log: &Path) -> bool {
        length(&log.join(STARTS)) < length(&self.starts) || self.was_moved().unwrap_or(false)
    }

    /// Whether a folder that holds the notes too was renamed since the last start. That changes the
    /// folder but not its contents, and writes to the one above it.
    fn was_moved(&self) -> io::Result<bool> {
        let (_, started_ns) = times_ns(&self.starts)?;
        let path = self.starts.canonicalize()?;
        let folders = path.ancestors().skip(1);
        for (height, (folder, above)) in folders.clone().zip(folders.skip(1)).enumerate() {
            let ((changed_ns, modified_ns), (_, above_ns)) = (times_ns(folder)?, times_ns(above)?);
            // The system may set the modes of the higher folders at any time, so both times must fit.
            let fits = above_ns.abs_diff(changed_ns) <= TOLERANCE_NS
                || height == 0 && above_ns > changed_ns;
            if fits && changed_ns > started_ns && changed_ns.abs_diff(modified_ns) > TOLERANCE_NS {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Before the start's first signature leaves.
    pub fn count_a_start(&self, log: &Path) -> io::Result<()> {
        let paths = [&log.join(STARTS), &self.starts];
        let count = length(paths[0]).max(length(paths[1])) + 1;
        for path in paths {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            file.set_len(count)?;
            file.sync_all()?;
            sync_parent(path)?;
        }
        Ok(())
    }

    /// Empty if there is none. A restore of the note changes it too.
    pub fn seal(&self) -> String {
        times_ns(&self.seal).map(|times| format!("{times:?}")).unwrap_or_default()
    }

    /// Needs no sync, since no mark outlives a loss of power.
    pub fn change_seal(&self) -> io::Result<()> {
        // Only its owner may date a file.
        let _ = fs::remove_file(&self.seal);
        let date = UNIX_EPOCH + Duration::from_secs(rand::random_range(1 << 29..1 << 30));
        File::create(&self.seal)?.set_modified(date)
    }
}

fn length(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |it| it.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    /// The key starts on `top/home/data/log`. After each script but the last it starts again, in the
    /// folder that is named with it.
    fn is_noticed(steps: &[(&str, &str)], last: &str) -> bool {
        let root = tempfile::tempdir().unwrap();
        let run = |script: &str| {
            let script = format!("sleep 0.2; {script}");
            let status = Command::new("bash").args(["-euc", &script]).current_dir(&root).status();
            assert!(status.unwrap().success(), "{script}");
        };
        let open = |home: &str| {
            let home = root.path().join(home);
            let key = home.join("witness.key");
            (LastRun::beside(&key, Hash([1; 32]), PublicKey([2; 32])), home.join("data/log"))
        };
        let first = ("mkdir -p top/home/data/log; touch top/home/hollowmere.toml", HOME);
        for (script, home) in [first].iter().chain(steps) {
            run(script);
            let (last_run, log) = open(home);
            last_run.count_a_start(&log).unwrap();
        }
        run(last);
        let (last_run, log) = open(HOME);
        last_run.may_have_left(&log)
    }

    const HOME: &str = "top/home";

    #[test]
    fn a_folder_that_was_set_aside_and_comes_back_is_noticed() {
        for folder in ["top/home/data/log", "top/home/data", "top/home", "top"] {
            let aside = format!("mv {folder} old; cp -a old {folder}");
            let back = format!("rm -r {folder}; mv old {folder}");
            assert!(is_noticed(&[(&aside, HOME)], &back), "{folder}");
        }
        let aside = ("mv top/home old; cp -a old top/home", HOME);
        assert!(is_noticed(
            &[aside],
            "mv top/home top/new; mv old top/home; sleep 1; rm -r top/new"
        ));
        let linked = ("cd top/home; mv data a; ln -s a data", HOME);
        let copied = ("cd top/home; cp -a a b; ln -sfn b data", HOME);
        assert!(is_noticed(&[linked, copied], "ln -sfn a top/home/data"));
    }

    #[test]
    fn edits_backups_modes_and_a_kill_between_the_two_counts_are_no_sign() {
        for script in [
            "true",
            "cd top/home; sed -i s/a/b/ hollowmere.toml; echo ada > addresses.txt; touch ../other",
            "cp -a top/home top/backup; tar -cf backup.tar top",
            "chmod 700 top/home top/home/data",
            "chmod 700 top; sleep 1; touch other",
            "truncate -s +1 top/home/data/log/stamp-starts",
        ] {
            assert!(!is_noticed(&[], script), "{script}");
        }
        assert!(!is_noticed(&[("mv top/home old; mv old top/home", HOME)], "true"));
    }

    /// Nothing that the start can see was written meanwhile. Known issue S2.
    #[test]
    #[should_panic(expected = "the old log passes for the newest")]
    fn a_return_to_the_old_folder_after_the_key_has_run_from_a_copy_of_it_is_noticed() {
        let elsewhere = ("cp -a top/home top/other", "top/other");
        assert!(is_noticed(&[elsewhere], "true"), "the old log passes for the newest");
    }

    /// Known issue S2.
    #[test]
    #[should_panic(expected = "the old log passes for the newest")]
    fn a_log_that_was_set_aside_is_noticed_although_the_notes_are_lost() {
        let aside = ("cd top/home; mv data old; cp -a old data", HOME);
        let back = "cd top/home; rm -r data .last-run-*; mv old data";
        assert!(is_noticed(&[aside], back), "the old log passes for the newest");
    }

    /// The edit leaves the times that it would have left without the move. Known issue S2.
    #[test]
    #[should_panic(expected = "the old log passes for the newest")]
    fn a_key_that_comes_back_with_its_old_folder_is_noticed_after_an_edit_there() {
        let aside = ("mv top/home old; cp -a old top/home", HOME);
        let back = "rm -r top/home; mv old top/home; sed -i s/a/b/ top/home/hollowmere.toml";
        assert!(is_noticed(&[aside], back), "the old log passes for the newest");
    }
}
