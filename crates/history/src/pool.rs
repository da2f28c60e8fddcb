//! A folder's own threads. A call that hangs keeps its thread even when its caller is gone, as after
//! each restart from a disk's error, so it must not take one of those that sync votes.

use crate::HeldFolder;
use futures::future;
use parking_lot::Mutex;
use std::{collections::BTreeSet, fmt, io, path::Path, pin::pin, sync::Arc};
use tokio::runtime;

/// Those of the reads, and one each for sealing, mending, finding copies, the scrub, surveys, proofs,
/// making room, packing and states.
const THREADS_MAX: usize = crate::ARCHIVE_READS_MAX + 9;

#[derive(Clone, Default)]
pub(crate) struct Pool {
    threads: Arc<Threads>,
    calls: Arc<Mutex<Calls>>,
    /// `None` unless the archive is a folder.
    root: Option<Arc<Path>>,
    /// Comes before each call, which fails with it. Names the one folder that the call may use.
    pub guard: Option<Arc<dyn Fn() -> io::Result<u128> + Send + Sync>>,
}

#[derive(Default)]
struct Threads(Option<runtime::Runtime>);

/// Numbered as they begin.
#[derive(Default)]
struct Calls {
    count: u64,
    unfinished: BTreeSet<u64>,
}

/// Is unfinished until it is dropped.
struct Call(u64, Arc<Mutex<Calls>>);

impl Drop for Call {
    fn drop(&mut self) {
        self.1.lock().unfinished.remove(&self.0);
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.threads.0.fmt(formatter)
    }
}

impl Pool {
    pub fn of_folder(root: Arc<Path>) -> io::Result<Self> {
        let mut pool = runtime::Builder::new_current_thread();
        let pool = pool.max_blocking_threads(THREADS_MAX).thread_name("archive").build()?;
        Ok(Self { threads: Arc::new(Threads(Some(pool))), root: Some(root), ..Self::default() })
    }

    fn begin_call(&self) -> Call {
        let Calls { count, unfinished } = &mut *self.calls.lock();
        *count += 1;
        unfinished.insert(*count);
        Call(*count, self.calls.clone())
    }

    pub fn oldest_call(&self) -> Option<u64> {
        self.calls.lock().unfinished.first().copied()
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
        let (mut call, _unfinished) = (pin!(call), self.begin_call());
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
        // It goes with the work, which outlasts a caller that gives up.
        let unfinished = self.begin_call();
        let work = move || (work(), unfinished).0;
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

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::{fs, sync::mpsc};

    #[test]
    fn a_call_keeps_to_the_approved_folder_whatever_takes_its_name() {
        let home = tempfile::tempdir().unwrap();
        let [root, aside] = ["archive", "aside"].map(|name| home.path().join(name));
        fs::create_dir(&root).unwrap();
        let approved = HeldFolder::identity(&fs::metadata(&root).unwrap());
        let mut pool = Pool::of_folder(root.clone().into()).unwrap();
        pool.guard = Some(Arc::new(move || Ok(approved)));
        let (from, to) = (root.clone(), aside.clone());
        let write = pool.in_folder(move |held| {
            fs::rename(&from, to).and_then(|()| fs::create_dir(from))?;
            fs::write(held.join("first"), "")
        });
        write.now_or_never().unwrap().unwrap();
        assert!(aside.join("first").exists());
        let late = pool.in_folder(|held| fs::write(held.join("second"), ""));
        assert!(late.now_or_never().unwrap().is_err());
        assert_eq!(fs::read_dir(root).unwrap().count(), 0);
    }

    #[test]
    fn a_call_that_hangs_is_unfinished_also_once_its_caller_has_gone() {
        let runtime = runtime::Builder::new_current_thread().build().unwrap();
        let (pool, _entered) = (Pool::of_folder(Path::new("/").into()).unwrap(), runtime.enter());
        let (end, ended) = mpsc::channel::<()>();
        assert!(pool.blocking(move || Ok(ended.recv())).now_or_never().is_none());
        runtime.block_on(pool.blocking(|| Ok(()))).unwrap();
        assert_eq!(pool.oldest_call(), Some(1));
        drop(end);
        while pool.oldest_call().is_some() {
            std::thread::yield_now();
        }
    }
}
