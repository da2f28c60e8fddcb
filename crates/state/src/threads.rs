//! Work that may be spread over threads, with results that never depend on how many.

use rayon::prelude::*;
use std::sync::Arc;

/// [`Threads::ONE`] starts no thread: everything runs on the caller's.
#[derive(Clone, Default)]
pub struct Threads(Option<Arc<rayon::ThreadPool>>);

impl Threads {
    pub const ONE: Self = Self(None);

    pub fn new(count: usize) -> Self {
        // Threads that wait for each other must not yield: one that is preempted idles them all.
        // A witness with one thread probably shares its machine, and lets everybody's votes go first,
        // but not the gateways and doors, which admit new work at a niceness of 4.
        Self::start("state", count, if count > 1 { 0 } else { 3 })
    }

    /// Others, which run only when a core has nothing else to do. [`Self::ONE`] has none.
    pub fn at_leisure(&self) -> Self {
        if self.0.is_some() { Self::start("leisure", 2, 19) } else { Self::ONE }
    }

    /// Each is named `name`, a hyphen and its number.
    pub fn start(name: &'static str, count: usize, niceness: i32) -> Self {
        let builder = rayon::ThreadPoolBuilder::new()
            .thread_name(move |index| format!("{name}-{index}"))
            // A call of sandboxed rules needs over 3 MiB, and is slow on a thread that has less.
            .stack_size(8 << 20)
            .start_handler(move |_| {
                // This crate does without `host`, whose runtime cannot be built for the 32-bit
                // processor on which `.ci/other-builds` replays. Only Linux slows one thread alone.
                if cfg!(target_os = "linux") {
                    let _ = rustix::process::nice(niceness);
                }
            });
        // A machine that refuses more threads still gets the same answers.
        Self(builder.num_threads(count.max(1)).build().ok().map(Arc::new))
    }

    pub fn count(&self) -> usize {
        self.0.as_ref().map_or(1, |pool| pool.current_num_threads())
    }

    /// Runs all of `work` on these threads, and waits for it.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        match &self.0 {
            Some(pool) => pool.install(work),
            None => work(),
        }
    }

    /// Leaves `work` to these threads, and waits for it only if there are none.
    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        match &self.0 {
            Some(pool) => pool.spawn(work),
            None => work(),
        }
    }

    /// Itself if there are enough items to be worth waking a thread.
    pub(crate) fn for_items(&self, count: usize) -> &Self {
        static ONE: Threads = Threads::ONE;
        if count < 512 || self.count() == 1 { &ONE } else { self }
    }

    pub fn join<A: Send, B: Send>(
        &self,
        a: impl FnOnce() -> A + Send,
        b: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match &self.0 {
            Some(pool) => pool.join(a, b),
            None => (a(), b()),
        }
    }

    pub(crate) fn map<T: Send, U: Send>(
        &self,
        items: Vec<T>,
        each: impl Fn(T) -> U + Send + Sync,
    ) -> Vec<U> {
        match &self.0 {
            Some(pool) => {
                // Left to itself, rayon may give the last thread an eighth of all.
                let share_max = (items.len() / (64 * self.count())).max(1);
                pool.install(|| items.into_par_iter().with_max_len(share_max).map(each).collect())
            }
            None => items.into_iter().map(each).collect(),
        }
    }

    /// Quick where most items are in order already.
    pub(crate) fn sort_stably<T: Send, K: Ord>(
        &self,
        items: &mut [T],
        key: impl Fn(&T) -> K + Sync + Send,
    ) {
        match &self.0 {
            Some(pool) => pool.install(|| items.par_sort_by_key(key)),
            None => items.sort_by_key(key),
        }
    }

    /// Keys must be distinct, or the order would depend on the threads.
    pub(crate) fn sort<T: Send, K: Ord>(
        &self,
        items: &mut [T],
        key: impl Fn(&T) -> K + Sync + Send,
    ) {
        match &self.0 {
            Some(pool) => pool.install(|| items.par_sort_unstable_by_key(key)),
            None => items.sort_unstable_by_key(key),
        }
    }
}
