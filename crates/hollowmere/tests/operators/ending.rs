//! Lets a test fail at once, and not after its patience, when a process that it asks has ended.

use std::path::Path;

use rustix::process::{Pid, WaitId, WaitIdOptions, WaitIdStatus, waitid};

/// Leaves the child's exit status for its owner to collect.
pub fn end_of(child: u32) -> Option<WaitIdStatus> {
    let child = WaitId::Pid(Pid::from_raw(child as i32).unwrap());
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    waitid(child, options).ok().flatten()
}

/// Says how it ended, since a signal leaves nothing in the log.
pub fn assert_runs(child: Option<u32>, folder: &Path) {
    if let Some(end) = child.and_then(end_of) {
        let (folder, status, signal) =
            (folder.display(), end.exit_status(), end.terminating_signal());
        panic!("the process in {folder} ended unasked: status {status:?}, signal {signal:?}");
    }
}
