//! Work that nobody waits for, such as packing, coding and scrubbing. One piece of it can take a core
//! for a tenth of a second, so it runs on threads that give way to ticks and to players.

use crate::Shared;
use hollowmere_host::{Tasks, yield_to_voting};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::LazyLock;

/// Beside a busy thread this leaves a tenth of a core, which is more than the work needs. At the lowest
/// priority, an overloaded witness's log would grow without end, and its fragments stay unrepaired.
const NICENESS: i32 = 10;

/// `None` on a machine that refuses more threads.
static THREADS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let threads = ThreadPoolBuilder::new().num_threads(2).thread_name(|at| format!("history-{at}"));
    threads.start_handler(|_| yield_to_voting(NICENESS)).build().ok()
});

pub(crate) async fn at_leisure<T: Send + 'static>(
    tasks: &Tasks,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    // Simulated time has no use for threads.
    let is_real = tokio::runtime::Handle::try_current().is_ok();
    let run = move || match is_real.then(|| THREADS.as_ref()).flatten() {
        Some(threads) => threads.install(work),
        None => work(),
    };
    tasks.compute(run).await
}

impl Shared {
    pub(crate) async fn at_leisure<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        at_leisure(&self.tasks, work).await
    }
}
