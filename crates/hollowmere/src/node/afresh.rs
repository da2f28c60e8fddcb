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

use hollowmere_witness::Handle;

use super::Node;

/// The first may still be the fault of a disk that has only just recovered.
const FAILURES_ON_GOOD_DISKS_MAX: u32 = 2;

/// Replaces this process when that is needed, keeping its id. Returns only if it could not.
pub async fn when_stuck(node: &Node, handle: Handle) -> io::Error {
    let (mut restarts, mut failures) = (0, 0);
    while failures < FAILURES_ON_GOOD_DISKS_MAX {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let now = handle.status().restarts;
        if std::mem::replace(&mut restarts, now) != now {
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
