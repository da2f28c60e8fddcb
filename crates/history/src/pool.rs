//! A folder's own threads. A call that hangs keeps its thread even when its caller is gone, as after
//! each restart from a disk's error, so it must not take one of those that sync votes.

use futures::future;
use std::{io, pin::pin};
use tokio::runtime;

/// Those of the reads, and one each for sealing, mending, finding copies, the scrub, surveys, proofs,
/// making room, packing and states.
const THREADS_MAX: usize = crate::ARCHIVE_READS_MAX + 9;

#[derive(Debug, Default)]
pub(crate) struct Pool(Option<runtime::Runtime>);

impl Pool {
    pub fn with_threads() -> io::Result<Self> {
        let mut pool = runtime::Builder::new_current_thread();
        Ok(Self(Some(pool.max_blocking_threads(THREADS_MAX).thread_name("archive").build()?)))
    }

    /// A folder's store blocks on the pool of whichever runtime it is polled in. Outside any, as in
    /// simulated time, it blocks its caller.
    fn enter(&self) -> Option<runtime::EnterGuard<'_>> {
        runtime::Handle::try_current().ok()?;
        self.0.as_ref().map(runtime::Runtime::enter)
    }

    pub async fn run<F: Future>(&self, call: F) -> F::Output {
        let mut call = pin!(call);
        future::poll_fn(|waker| {
            let _entered = self.enter();
            call.as_mut().poll(waker)
        })
        .await
    }

    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        match self.0.as_ref().filter(|_| runtime::Handle::try_current().is_ok()) {
            Some(pool) => pool.spawn_blocking(work).await?,
            None => work(),
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
