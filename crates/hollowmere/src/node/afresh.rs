//! The runtime remembers a failed sync, and refuses that file for as long as it lives. So a witness
//! that keeps failing on disks that work again needs a new process. To the disks that is a kill.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use hollowmere_witness::{Handle, Phase, Status};

use super::Node;

/// The first may still be the fault of a disk that has only just recovered.
const FAILURES_ON_GOOD_DISKS_MAX: u32 = 2;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A start after an error can also hang, and say nothing. So many looks without progress are a failure.
const STILL_LOOKS_MAX: u32 = 20;

#[derive(Default)]
struct Watch {
    last: Status,
    /// From an error until the witness is back.
    is_recovering: bool,
    still_looks: u32,
}

impl Watch {
    fn poll_failed(&mut self, status: &Status) -> bool {
        let last = std::mem::replace(&mut self.last, status.clone());
        let has_restarted = status.restarts != last.restarts;
        let is_back = matches!(status.phase, Phase::Signing | Phase::Following);
        self.is_recovering = has_restarted || self.is_recovering && !is_back;
        let is_still = status.phase == Phase::CatchingUp && status.saved == last.saved;
        self.still_looks = if self.is_recovering && is_still { self.still_looks + 1 } else { 0 };
        has_restarted || self.still_looks > 0 && self.still_looks.is_multiple_of(STILL_LOOKS_MAX)
    }
}

/// Replaces this process when that is needed, keeping its id. Returns only if it could not.
pub async fn when_stuck(node: &Node, handle: Handle) -> io::Error {
    let (mut watch, mut failures) = (Watch::default(), 0);
    while failures < FAILURES_ON_GOOD_DISKS_MAX {
        tokio::time::sleep(LOOK_EVERY).await;
        if watch.poll_failed(&handle.status()) {
            let folders = [node.config.log_folder.clone(), node.config.state_folder.clone()];
            let probe = move || folders.iter().try_for_each(|folder| try_a_write(folder));
            let works = matches!(tokio::task::spawn_blocking(probe).await, Ok(Ok(())));
            failures = if works { failures + 1 } else { 0 };
        }
    }
    tracing::warn!("the disks take writes again: starting the program afresh");
    forget_cached(&node.log.files());
    let mut arguments = env::args_os();
    let name = PathBuf::from(arguments.next().unwrap_or_default());
    // An upgrade may have replaced the file that is running.
    let program = env::current_exe().ok().filter(|path| path.exists()).unwrap_or(name);
    Command::new(program).args(arguments).exec()
}

fn try_a_write(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&[1; 1 << 16])?;
    file.sync_data()
}

/// After a failed sync, Linux may go on showing bytes that never reached the disk.
fn forget_cached(path: &Path) {
    if let Ok(entries) = fs::read_dir(path) {
        entries.flatten().for_each(|entry| forget_cached(&entry.path()));
    } else if let Ok(file) = File::open(path) {
        let _ = file.sync_data();
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn standing_still_is_a_failure_only_between_a_disk_error_and_being_back() {
        let mut watch = Watch::default();
        let mut failures = |restarts, phase: Phase, saved: fn(u64) -> u64| {
            let status = |look| Status {
                restarts,
                phase: phase.clone(),
                saved: saved(look),
                ..Status::default()
            };
            (0..50).filter(|&look| watch.poll_failed(&status(look))).count()
        };
        assert_eq!(failures(0, Phase::CatchingUp, |_| 0), 0, "it is only cut off");
        assert_eq!(failures(1, Phase::Opening, |_| 0), 1, "a large state takes long to open");
        assert_eq!(failures(1, Phase::CatchingUp, |look| look), 0);
        assert_eq!(failures(1, Phase::CatchingUp, |_| 374), 2);
        assert_eq!(failures(1, Phase::Signing, |_| 400), 0);
        assert_eq!(failures(1, Phase::CatchingUp, |_| 400), 0);
    }
}
