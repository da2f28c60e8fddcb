//! What a node's process asks of the operating system before it reads its key.

use std::{io, sync::Arc};

use signal_hook::consts::{SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ};

/// Log rotation and habits of reloading send the first three, and a node has nothing to reopen. Without
/// the last, a write beyond a limit on the size of files fails like one on a full disk.
const IGNORED: [i32; 4] = [SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ];

pub fn prepare() -> io::Result<()> {
    for signal in IGNORED {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    #[cfg(target_os = "linux")]
    enforce_a_ban_on_core_dumps()?;
    Ok(())
}

/// Linux ignores the limit when it pipes a dump to a program, and a dump would hold the key. Only the
/// hard limit counts here, since this also shuts out the user's own debuggers and profilers.
#[cfg(target_os = "linux")]
fn enforce_a_ban_on_core_dumps() -> io::Result<()> {
    use rustix::process::{DumpableBehavior, Resource, getrlimit, set_dumpable_behavior};
    if getrlimit(Resource::Core).maximum == Some(0) {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    }
    Ok(())
}
