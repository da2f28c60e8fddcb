//! Threads for what takes milliseconds, and time limits, without a runtime of any one kind.

use hollowmere_gateway::Clock;
use hollowmere_state::Threads;
use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    time::Duration,
};
use tokio::sync::oneshot;

/// How the names of the threads begin. They read what a relay asks, so a bug there must not stop a witness.
pub const THREADS: &str = "relay";
/// That of a gateway's threads.
const NICENESS: i32 = 4;

/// The default has no threads, and does all work on the caller's.
#[derive(Clone, Default)]
pub struct Workers {
    /// For the next tick, which all players wait for.
    pub(crate) feed: Threads,
    /// For all that must not hold that up.
    pub(crate) errands: Threads,
    /// For what may wait for a disk.
    pub(crate) pages: Threads,
    /// For a follower's proofs, which anybody can ask for. No stream's receipts wait behind them.
    pub(crate) lookups: Threads,
}

impl Workers {
    /// The news and the extracts of two relays are written side by side.
    pub fn for_witness() -> Self {
        let [feed, errands, pages] =
            [3, 1, 1].map(|count| Threads::start(THREADS, count, NICENESS));
        Self { feed, errands, pages, lookups: Threads::ONE }
    }

    pub fn for_relay(count: usize) -> Self {
        let (feed, errands) =
            (Threads::start(THREADS, count, 0), Threads::start(THREADS, 1, NICENESS));
        Self {
            feed,
            errands,
            pages: Threads::ONE,
            lookups: Threads::start(THREADS, count, NICENESS),
        }
    }
}

/// Work that nobody waits for any more is skipped. A panic becomes the caller's.
pub async fn on<T: Send + 'static>(
    threads: &Threads,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (done, result) = oneshot::channel();
    threads.spawn(move || {
        if !done.is_closed() {
            let _ = done.send(catch_unwind(AssertUnwindSafe(work)));
        }
    });
    result.await.expect("it is waited for").unwrap_or_else(|panic| resume_unwind(panic))
}

pub async fn within<T>(
    clock: &dyn Clock,
    span: Duration,
    work: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        done = work => Some(done),
        () = clock.sleep(span) => None,
    }
}
