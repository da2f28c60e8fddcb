//! Lets a test fail at once, and not after its patience, when a process that it asks has ended.

use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

/// Leaves the child's exit status for its owner to collect.
pub fn has_ended(child: u32) -> bool {
    let child = WaitId::Pid(Pid::from_raw(child as i32).unwrap());
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    waitid(child, options).is_ok_and(|status| status.is_some())
}
