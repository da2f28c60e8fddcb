//! A folder's own threads. A call that hangs keeps its thread even when its caller is gone, as after
//! each restart from a disk's error, so it must not take one of those that sync votes.

use crate::HeldFolder;
use futures::future;
use std::{fmt, io, path::Path, pin::pin, sync::Arc};
use tokio::runtime;

/// Those of the reads, and one each for sealing, mending, finding copies, the scrub, surveys, proofs,
/// making room, packing and states.
const THREADS_MAX: usize = crate::ARCHIVE_READS_MAX + 9;

#[derive(Clone, Default)]
pub(crate) struct Pool {
    threads: Arc<Threads>,
    /// `None` unless the archive is a folder.
    root: Option<Arc<Path>>,
    /// Comes before each call, which fails with it. Names the one folder that the call may use.
    pub guard: Option<Arc<dyn Fn() -> io::Result<u128> + Send + Sync>>,
}

#[derive(Default)]
struct Threads(Option<runtime::Runtime>);

impl fmt::Debug for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.threads.0.fmt(formatter)
    }
}

impl Pool {
    pub fn of_folder(root: Arc<Path>) -> io::Result<Self> {
        let mut pool = runtime::Builder::new_current_thread();
        let pool = pool.max_blocking_threads(THREADS_MAX).thread_name("archive").build()?;
        Ok(Self { threads: Arc::new(Threads(Some(pool))), root: Some(root), guard: None })
    }

    /// A folder's store blocks on the pool of whichever runtime it is polled in. Outside any, as in
    /// simulated time, it blocks its caller.
    fn enter(&self) -> Option<runtime::EnterGuard<'_>> {
        runtime::Handle::try_current().ok()?;
        self.threads.0.as_ref().map(runtime::Runtime::enter)
    }

    pub async fn run<T>(
        &self,
        call: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        // A folder's store asks the guard itself.
        if let (Some(guard), None) = (self.guard.clone(), &self.root) {
            let failure = |error: io::Error| object_store::Error::Generic {
                store: "folder",
                source: error.into(),
            };
            self.blocking(move || guard()).await.map_err(failure)?;
        }
        let mut call = pin!(call);
        future::poll_fn(|waker| {
            let _entered = self.enter();
            call.as_mut().poll(waker)
        })
        .await
    }

    /// Gives `work` a path to the archive's folder. A guarded one is held open meanwhile, and no longer,
    /// so that its disk can be unmounted between two calls.
    pub async fn in_folder<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (root, guard) = (self.root.clone().expect("this is a folder's"), self.guard.clone());
        self.blocking(move || {
            let Some(approved) = guard.map(|guard| guard()).transpose()? else {
                return work(&root);
            };
            let held = HeldFolder::open(&root)?;
            if HeldFolder::identity(&held.metadata()?) != approved {
                return Err(io::Error::other("its disk has just been mounted or unmounted"));
            }
            work(held.path())
        })
        .await
    }

    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        match self.threads.0.as_ref().filter(|_| runtime::Handle::try_current().is_ok()) {
            Some(pool) => pool.spawn_blocking(work).await?,
            None => work(),
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
