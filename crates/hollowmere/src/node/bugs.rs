//! A failed assertion, or any other panic, ends the process and keeps it from starting again.
//!
//! A witness that halts is better than one that signs with a bug, and a restart would only bring the
//! same bug back. So the panic is left in the log folder, where every start looks for it.

use std::{
    fs, panic,
    path::{Path, PathBuf},
    process, thread,
};

use anyhow::bail;

/// `EX_SOFTWARE`. `deploy/hollowmere.service` does not restart after it, in case the file could not
/// be written.
pub const EXIT_STATUS: i32 = 70;

/// These threads read what strangers send, and hold no key. A bug there costs players a connection.
/// If it stopped the process, one player could halt the world by sending the same bytes everywhere.
const PLAYERS_THREADS: [&str; 2] = ["gateway", "door"];

pub fn file_in(log_folder: &Path) -> PathBuf {
    log_folder.join("stopped-by-a-bug")
}

pub fn refuse_to_start_after_one(log_folder: &Path) -> anyhow::Result<()> {
    let file = file_in(log_folder);
    if let Ok(text) = fs::read(&file) {
        bail!(
            "a bug stopped this node ({}); report it, install a build that fixes it, and then \
             delete {}",
            String::from_utf8_lossy(&text).replace('\n', " "),
            file.display()
        );
    }
    Ok(())
}

pub fn stop_at_the_first(log_folder: &Path) {
    let (file, print) = (file_in(log_folder), panic::take_hook());
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        // An index is rebuilt after a panic, which a damaged file can cause.
        let is_spared = |name: &str| {
            PLAYERS_THREADS.contains(&name) || hollowmere_index::THREADS.contains(&name)
        };
        if !thread::current().name().is_some_and(is_spared) {
            // The file is not synced, since the other threads would go on signing meanwhile.
            let _ = fs::write(&file, panic.to_string());
            process::exit(EXIT_STATUS);
        }
    }));
}
