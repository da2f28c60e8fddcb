//! Work that may be spread over threads, with results that never depend on how many.
//!
//! A tick is a dozen steps, each of which waits for the one before. Where a virtual machine's host is
//! busy, a thread that has gone to sleep may take tens of milliseconds to wake. So a step is one flat list
//! of tasks, and only the thread that began it must see its end. That thread does not sleep, and the
//! others stay awake through a large tick if they have lately been slow to wake. A step whose
//! tasks own what they read need not wait for a stalled thread at all (`repeating`). `journal/barriers.md`
//! has the measurements.

mod repeating;

use parking_lot::Mutex;
use rayon::{ThreadPool, Yield, slice::ParallelSliceMut};
use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Further items share a task.
const TASKS_PER_THREAD_MAX: usize = 64;
/// The kernel may keep a thread waiting about this long for another's time slice. To stay awake does not help against that.
const SLOW_WAKING: Duration = Duration::from_millis(4);
/// How long a thread looks for work before it sleeps, if it stays awake at all.
const PATIENCE_MIN: Duration = Duration::from_millis(1);
const PATIENCE_MAX: Duration = Duration::from_millis(50);

thread_local! {
    /// Whether this thread has work of its own to return to.
    static IS_ENGAGED: Cell<bool> = const { Cell::new(false) };
}

/// [`Threads::ONE`] starts no thread: everything runs on the caller's.
#[derive(Clone, Default)]
pub struct Threads(Option<Arc<Pool>>);

struct Pool {
    threads: ThreadPool,
    vigil: Arc<Vigil>,
}

/// Whether idle threads stay awake, and for how long.
#[derive(Default)]
struct Vigil {
    /// The running calls of [`Threads::hurry`].
    hurried_count: AtomicUsize,
    /// The longest that a thread took to wake, less an eighth for each such call since.
    waking_us: AtomicU64,
}

impl Vigil {
    fn patience(&self) -> Duration {
        Duration::from_micros(self.waking_us.load(Relaxed)).clamp(PATIENCE_MIN, PATIENCE_MAX)
    }

    fn is_kept(&self) -> bool {
        self.hurried_count.load(Relaxed) > 0 && self.patience() >= SLOW_WAKING
    }

    fn note_waking(&self, took: Duration) {
        self.waking_us.fetch_max(took.min(2 * PATIENCE_MAX).as_micros() as u64, Relaxed);
    }

    fn forget_a_little(&self) {
        self.waking_us.update(Relaxed, Relaxed, |us| us - us / 8);
    }

    fn keep(&self) {
        if !IS_ENGAGED.get() {
            engaged(|| self.work_while(|| self.is_kept()));
        }
    }

    /// Takes any task of the pool, one at a time. Gives up once it has found none for too long.
    fn work_while(&self, goes_on: impl Fn() -> bool) {
        let mut idle_since = None;
        while goes_on() {
            if rayon::yield_now() == Some(Yield::Executed) {
                idle_since = None;
            } else if idle_since.get_or_insert_with(Instant::now).elapsed() < self.patience() {
                std::thread::yield_now();
            } else {
                return;
            }
        }
    }
}

/// Runs when dropped, so also if a task panics.
struct Finally<F: FnMut()>(F);

impl<F: FnMut()> Drop for Finally<F> {
    fn drop(&mut self) {
        self.0();
    }
}

fn engaged<T>(work: impl FnOnce() -> T) -> T {
    let was_engaged = IS_ENGAGED.replace(true);
    let _restore = Finally(|| IS_ENGAGED.set(was_engaged));
    work()
}

impl Pool {
    /// Calls `task` once with each number below `count`, and begins them in that order. The caller takes number 0.
    fn run_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        let (next, unfinished) = (AtomicUsize::new(1), AtomicUsize::new(count - 1));
        let take_next = |_: &rayon::Scope| {
            let _count = Finally(|| _ = unfinished.fetch_sub(1, Relaxed));
            task(next.fetch_add(1, Relaxed));
        };
        let lead = || {
            // The scope waits for what is left once this thread's patience has run out.
            rayon::in_place_scope(|scope| {
                (1..count).for_each(|_| scope.spawn(take_next));
                if self.vigil.is_kept() {
                    let vigil = self.vigil.clone();
                    self.threads.spawn_broadcast(move |_| vigil.keep());
                }
                task(0);
                self.vigil.work_while(|| unfinished.load(Relaxed) > 0);
            })
        };
        self.threads.install(|| engaged(lead));
    }
}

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
        let threads = builder.num_threads(count.max(1)).build().ok();
        Self(threads.map(|threads| Arc::new(Pool { threads, vigil: Arc::default() })))
    }

    pub fn count(&self) -> usize {
        self.0.as_ref().map_or(1, |pool| pool.threads.current_num_threads())
    }

    /// Runs all of `work` on these threads, and waits for it.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        match &self.0 {
            Some(pool) => pool.threads.install(work),
            None => work(),
        }
    }

    /// The same for work that needs all threads, and that players wait for.
    pub fn hurry<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let Some(pool) = self.0.as_ref().filter(|_| self.count() > 1) else {
            return self.run(work);
        };
        let (vigil, called_at) = (pool.vigil.clone(), Instant::now());
        vigil.forget_a_little();
        vigil.hurried_count.fetch_add(1, Relaxed);
        let _end = Finally(|| _ = pool.vigil.hurried_count.fetch_sub(1, Relaxed));
        pool.threads.install(|| {
            let called_again_at = Instant::now();
            vigil.note_waking(called_again_at - called_at);
            pool.threads.spawn_broadcast(move |_| {
                if !IS_ENGAGED.get() {
                    vigil.note_waking(called_again_at.elapsed());
                    vigil.keep();
                }
            });
            engaged(work)
        })
    }

    /// Leaves `work` to these threads, and waits for it only if there are none.
    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        match &self.0 {
            Some(pool) => pool.threads.spawn(work),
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
        let Some(pool) = &self.0 else { return (a(), b()) };
        let (a, b) = (Slot::new(a), Slot::new(b));
        pool.run_each(2, &|at| if at == 0 { a.fill(|a| a()) } else { b.fill(|b| b()) });
        (a.into_result(), b.into_result())
    }

    /// The items are begun in their order.
    pub(crate) fn map<T: Send, U: Send>(
        &self,
        items: Vec<T>,
        each: impl Fn(T) -> U + Send + Sync,
    ) -> Vec<U> {
        let Some(pool) = self.0.as_ref().filter(|_| !items.is_empty()) else {
            return items.into_iter().map(each).collect();
        };
        let slots = Vec::from_iter(items.into_iter().map(Slot::new));
        let share = slots.len().div_ceil(TASKS_PER_THREAD_MAX * self.count());
        pool.run_each(slots.len().div_ceil(share), &|at| {
            slots[at * share..].iter().take(share).for_each(|slot| slot.fill(&each));
        });
        slots.into_iter().map(Slot::into_result).collect()
    }

    /// Not for a tick, since these threads would sleep in it. Keys must be distinct, or the order
    /// would depend on the threads.
    pub(crate) fn sort<T: Send, K: Ord>(
        &self,
        items: &mut [T],
        key: impl Fn(&T) -> K + Sync + Send,
    ) {
        match &self.0 {
            Some(pool) => pool.threads.install(|| items.par_sort_unstable_by_key(key)),
            None => items.sort_unstable_by_key(key),
        }
    }
}

/// An item, and then what one thread has made of it.
struct Slot<T, U>(Mutex<(Option<T>, Option<U>)>);

impl<T, U> Slot<T, U> {
    fn new(item: T) -> Self {
        Self(Mutex::new((Some(item), None)))
    }

    fn fill(&self, make: impl FnOnce(T) -> U) {
        let (item, result) = &mut *self.0.lock();
        *result = item.take().map(make);
    }

    fn into_result(self) -> U {
        self.0.into_inner().1.expect("every task has run")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    /// As if its threads had just been very slow to wake.
    fn wakeful(count: usize) -> Threads {
        let threads = Threads::new(count);
        threads.0.as_ref().unwrap().vigil.note_waking(Duration::MAX);
        threads
    }

    #[test]
    fn nested_steps_give_each_result_its_place_whether_threads_sleep_or_not() {
        for threads in [Threads::ONE, Threads::new(1), Threads::new(3), wakeful(3)] {
            let squares = |count: u64| threads.map(Vec::from_iter(0..count), |it| it * it);
            let both = |count| threads.join(|| squares(count), || squares(count / 2));
            let counts = [0, 1, 2, 7, 192, 193, 5_000];
            for (count, (all, half)) in
                counts.into_iter().zip(threads.hurry(|| threads.map(counts.into(), both)))
            {
                assert!(all.iter().copied().eq((0..count).map(|it| it * it)));
                assert_eq!(half, all[..all.len() / 2]);
            }
        }
    }

    #[test]
    fn a_panic_in_any_task_reaches_the_caller_and_lets_the_threads_sleep_again() {
        let threads = wakeful(3);
        for failing in [0, 1, 99] {
            let step = || threads.map(Vec::from_iter(0..100), |it| assert_ne!(it, failing));
            assert!(catch_unwind(AssertUnwindSafe(|| threads.hurry(step))).is_err());
            assert!(!threads.0.as_ref().unwrap().vigil.is_kept());
        }
    }

    #[test]
    fn threads_stay_awake_only_in_a_hurry_and_only_for_some_ticks_after_a_slow_waking() {
        let vigil = Vigil::default();
        vigil.hurried_count.store(1, Relaxed);
        vigil.note_waking(SLOW_WAKING / 2);
        assert!(!vigil.is_kept());
        vigil.note_waking(Duration::from_secs(3_600));
        assert!(vigil.is_kept());
        assert!((0..30).any(|_| {
            vigil.forget_a_little();
            !vigil.is_kept()
        }));
    }
}
