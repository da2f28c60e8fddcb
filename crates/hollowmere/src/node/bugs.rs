//! A failed assertion, or any other panic but the game's own, ends the process and keeps it from starting again.
//!
//! A witness that halts is better than one that signs with a bug, and a restart would only bring the
//! same bug back. So the panic is left in the log folder, where every start looks for it.
//! Libraries also panic when the machine refuses them a thread, memory or a file. That ends the process
//! too, but leaves no note, since the next start may have what it needs.

use std::{
    fs,
    io::{
        self,
        ErrorKind::{NotADirectory, NotFound},
        Write,
    },
    panic,
    path::{Path, PathBuf},
    thread,
};

use anyhow::bail;
use commonware_runtime::Runner;
use rustix::io::Errno;

use crate::process;

/// `EX_SOFTWARE`. `deploy/hollowmere.service` does not restart after it, in case the file could not
/// be written.
pub const EXIT_STATUS: i32 = 70;
/// `EX_TEMPFAIL`.
const PASSING_EXIT_STATUS: i32 = 75;

/// These threads read what strangers send, and hold no key. A bug there costs players a connection.
/// If it stopped the process, one player could halt the world by sending the same bytes everywhere.
const PLAYERS_THREADS: [&str; 3] = ["gateway", "door", "followers"];
/// This one reads strangers' handshakes and decides no vote, but a witness cannot go on without it.
const LINKS_THREAD: &str = "links";
/// zstd takes its memory from the C library, and has its own words for a refusal.
const ZSTD_SHORTAGES: [&str; 2] = ["not enough memory", "zstd returned null pointer"];

pub fn file_in(log_folder: &Path) -> PathBuf {
    log_folder.join("stopped-by-a-bug")
}

pub fn refuse_to_start_after_one(log_folder: &Path) -> anyhow::Result<()> {
    let file = file_in(log_folder);
    let text = match fs::read(&file) {
        Ok(text) => String::from_utf8_lossy(&text).replace('\n', " "),
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(()),
        Err(error) if file.symlink_metadata().is_ok() => format!("its note is unreadable: {error}"),
        Err(error) => bail!("cannot use the folder {}: {error}", log_folder.display()),
    };
    bail!(
        "a bug stopped this node ({text}); report it, install a build that fixes it, and then \
         delete {}",
        file.display()
    )
}

/// The executor reports these, and one bug may panic in every action of a tick.
pub fn hush_panics_of_rules() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !hollowmere_state::is_panic_of_rules(panic) {
            print(panic);
        }
    }));
}

pub fn stop_at_the_first(log_folder: &Path) {
    let (file, print) = (file_in(log_folder), panic::take_hook());
    panic::set_hook(Box::new(move |panic| {
        if hollowmere_state::is_panic_of_rules(panic) {
            return;
        }
        // Printing would wait for a reader that has stalled.
        let report = |advice: Option<&str>| {
            if crate::logging::flush() {
                print(panic);
                advice.inspect(|advice| eprintln!("error: {advice}"));
            }
        };
        // An index is rebuilt after a panic, which a damaged file can cause.
        let is_spared = |name: &str| {
            PLAYERS_THREADS.contains(&name)
                || name.starts_with(hollowmere_relay::THREADS)
                || hollowmere_index::THREADS.contains(&name)
        };
        if thread::current().name().is_some_and(is_spared) {
            return report(None);
        }
        let text = panic.to_string();
        let (is_short, is_of_links) =
            (is_shortage(&text), thread::current().name() == Some(LINKS_THREAD));
        let status = if is_short || is_of_links { PASSING_EXIT_STATUS } else { EXIT_STATUS };
        process::begin_to_fail(status);
        if is_short {
            report(Some(
                "the machine is short of threads, memory or open files; raise TasksMax, LimitNPROC \
                 or LimitNOFILE, lift LimitAS, or lower `threads`",
            ));
        } else if is_of_links {
            report(Some("the links to other witnesses have failed; report this, and start again"));
        } else {
            let _ = leave_note(&file, &text);
            report(None);
        }
        process::exit(status);
    }));
}

/// A panic carries only text, in which `expect` and `panic!` each have their form of the system's error.
fn is_shortage(panic: &str) -> bool {
    let errors = [Errno::AGAIN, Errno::NOMEM, Errno::MFILE, Errno::NFILE].map(io::Error::from);
    errors.iter().any(|it| panic.contains(&format!("{it}")) || panic.contains(&format!("{it:?}")))
        || ZSTD_SHORTAGES.iter().any(|it| panic.contains(it))
}

/// Appends, since another thread may have panicked first.
fn leave_note(path: &Path, text: &str) -> io::Result<()> {
    let mut file = fs::File::options().append(true).create(true).open(path)?;
    // Even an empty file stops the next start, so its name is synced whatever else fails.
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    super::folder::sync_parent(path).and(written)
}

/// Looks for bugs only once the runtime has started. Before that nothing is signed, and the runtime
/// panics at a disk's error, after which the next start must try again.
pub(super) struct Watched<R> {
    pub runner: R,
    pub log_folder: PathBuf,
}

impl<R: Runner> Runner for Watched<R> {
    type Context = R::Context;

    fn start<F: FnOnce(R::Context) -> Fut, Fut: Future>(self, root: F) -> Fut::Output {
        self.runner.start(|context| {
            stop_at_the_first(&self.log_folder);
            root(context)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_that_zstd_was_refused_is_a_shortage() {
        let refusal = io::Error::other("Allocation error : not enough memory");
        assert!(is_shortage(&format!("writing to memory cannot fail: {refusal:?}")));
        assert!(is_shortage("zstd returned null pointer when creating new context"));
        assert!(!is_shortage("writing to memory cannot fail: Destination buffer is too small"));
    }
}
