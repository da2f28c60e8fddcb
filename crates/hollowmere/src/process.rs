//! What a node's process asks of the operating system before it reads its key, and how any process ends.
//!
//! A node blocks SIGTERM and SIGINT in every thread, and never takes them. So a request to stop stays
//! pending: it kills nothing before the node can answer it, and it outlasts a start afresh.

use std::{
    io::{self, Write},
    os::fd::AsFd,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread::{self, ThreadId},
    time::Duration,
};

use nix::{
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sys::{
        signal::{SigSet, Signal},
        signalfd::{SfdFlags, SignalFd},
    },
};
use signal_hook::consts::{SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ};
use tokio::sync::SetOnce;

/// For a thread that has failed to leave its note and its message. Its disk may hang.
const FAILURE_WAIT_MAX: Duration = Duration::from_secs(10);

static STOP: SetOnce<()> = SetOnce::const_new();
/// Until then there is nothing to wind down, and a stop ends the process at once.
static IS_STOP_AWAITED: AtomicBool = AtomicBool::new(false);
/// The first thread that has failed, and the status that the process must end with.
static FAILURE: OnceLock<(ThreadId, i32)> = OnceLock::new();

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

/// SIGTERM and SIGINT wait while this thread, and any that it starts, has them blocked.
pub struct BlockedStops(SigSet);

impl BlockedStops {
    /// Call before any other thread is started.
    pub fn new() -> Self {
        let signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
        signals.thread_block().expect("these signals can be blocked");
        Self(signals)
    }

    /// For a command that these signals may kill, or that handles them itself.
    pub fn unblock(self) -> io::Result<()> {
        Ok(self.0.thread_unblock()?)
    }

    /// For a node: from now on, either signal ends the process with status 0.
    pub fn watch(self) -> io::Result<()> {
        let pending = SignalFd::with_flags(&self.0, SfdFlags::SFD_CLOEXEC)?;
        let watch = move || {
            let mut asked = [PollFd::new(pending.as_fd(), PollFlags::POLLIN)];
            // Any signal that has a handler interrupts the wait.
            while poll(&mut asked, PollTimeout::NONE).is_err() {}
            let _ = STOP.set(());
            if !IS_STOP_AWAITED.load(SeqCst) {
                exit(0);
            }
        };
        thread::Builder::new().name("signals".into()).spawn(watch).map(drop)
    }
}

/// Whether SIGTERM or Ctrl-C has come.
pub fn is_stopping() -> bool {
    STOP.initialized()
}

/// Ends at SIGTERM or Ctrl-C. From this call on, neither ends the process.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    IS_STOP_AWAITED.store(true, SeqCst);
    // For a process that has not blocked them.
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = STOP.wait() => {}
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// This thread is about to [`exit`] with that status, and no stop that comes meanwhile may hide it.
pub fn begin_to_fail(status: i32) {
    // The other threads run on meanwhile, and must not sign.
    hollowmere_host::wal::freeze();
    let _ = FAILURE.set((thread::current().id(), status));
}

/// Does not return if another thread has begun to fail.
pub fn yield_to_a_failure() {
    if let Some(&(_, status)) = FAILURE.get().filter(|it| it.0 != thread::current().id()) {
        thread::sleep(FAILURE_WAIT_MAX);
        signal_hook::low_level::exit(status);
    }
}

/// The one way to end a process that has threads. The C library's `exit` runs the destructors of
/// libraries, and AWS-LC then aborts in any thread that still uses it.
pub fn exit(status: i32) -> ! {
    if status != 0 {
        begin_to_fail(status);
    }
    crate::logging::flush();
    yield_to_a_failure();
    signal_hook::low_level::exit(status)
}

/// Like [`exit`], for the thread that prints the command's answer.
pub fn finish(status: i32) -> ! {
    let _ = io::stdout().flush();
    exit(status)
}
