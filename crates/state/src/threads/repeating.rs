//! A step that does not wait for a thread whose core has been taken away.
//!
//! Such a thread may go on with its task after the step has ended. So the tasks own what they read,
//! change nothing, and take no lock that a later step needs.

use super::{Threads, engaged};
use parking_lot::{Condvar, Mutex};
use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

/// A task is run again once it has been awaited so many times as long as its size should take.
const PATIENCE_FACTOR: f64 = 2.0;

struct Step<F, U> {
    task: F,
    next: AtomicUsize,
    results: Vec<(Mutex<Option<U>>, Condvar)>,
}

impl<F: Fn(usize) -> U, U> Step<F, U> {
    /// A task that panics gives nothing, so the leader runs it again and meets that panic.
    fn help(&self) {
        for number in self.take() {
            self.finish(number, catch_unwind(AssertUnwindSafe(|| (self.task)(number))).ok());
        }
    }

    /// The numbers that no other thread has taken.
    fn take(&self) -> impl Iterator<Item = usize> {
        let numbers = std::iter::repeat_with(|| self.next.fetch_add(1, Relaxed));
        numbers.take_while(|&number| number < self.results.len())
    }

    fn finish(&self, number: usize, result: Option<U>) {
        let (place, is_filled) = &self.results[number];
        *place.lock() = result;
        is_filled.notify_one();
    }

    fn wait_for(&self, number: usize, due_at: Instant) -> Option<U> {
        let (place, is_filled) = &self.results[number];
        let mut place = place.lock();
        is_filled.wait_while_until(&mut place, |it| it.is_none(), due_at);
        place.take()
    }
}

impl Threads {
    /// What `task` gives for each place in `sizes`, which tell how long the tasks take beside each other.
    pub(crate) fn map_repeating<U: Send + 'static>(
        &self,
        sizes: &[usize],
        task: impl Fn(usize) -> U + Send + Sync + 'static,
    ) -> Vec<U> {
        let Some(pool) = &self.0 else { return (0..sizes.len()).map(task).collect() };
        if sizes.is_empty() {
            return Vec::new();
        }
        let results = sizes.iter().map(|_| Default::default()).collect();
        let step = Arc::new(Step { task, next: AtomicUsize::new(1), results });
        let lead = || {
            for _ in 1..sizes.len().min(self.count()) {
                let step = step.clone();
                pool.threads.spawn(move || step.help());
            }
            let (began_at, mut own_size) = (Instant::now(), 1);
            for at in [0].into_iter().chain(step.take()) {
                step.finish(at, Some((step.task)(at)));
                own_size += sizes[at];
            }
            let ended_at = Instant::now();
            let result = |(at, &size): (usize, &usize)| {
                let times = PATIENCE_FACTOR * size as f64 / own_size as f64;
                let due_at = ended_at + (ended_at - began_at).mul_f64(times);
                let is_awaited = || step.results[at].0.lock().is_none() && Instant::now() < due_at;
                pool.vigil.work_while(is_awaited);
                step.wait_for(at, due_at).unwrap_or_else(|| (step.task)(at))
            };
            sizes.iter().enumerate().map(result).collect()
        };
        pool.threads.install(|| engaged(lead))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{sync::Barrier, thread};

    #[test]
    fn each_result_has_its_place_on_any_number_of_threads() {
        for threads in [Threads::ONE, Threads::new(1), Threads::new(3)] {
            for count in [0, 1, 2, 500] {
                let squares = threads.map_repeating(&Vec::from_iter(0..count), |it| it * it);
                assert!(squares.into_iter().eq((0..count).map(|it| it * it)));
            }
        }
    }

    #[test]
    fn a_step_ends_while_a_thread_is_still_stuck_in_its_task() {
        let threads = Threads::new(2);
        let [has_begun, has_ended] = [(); 2].map(|()| Arc::new(Barrier::new(2)));
        let results = threads.run(|| {
            let (leader, has_ended) = (thread::current().id(), has_ended.clone());
            threads.map_repeating(&[1, 1], move |at| {
                let is_leader = thread::current().id() == leader;
                if at == 0 || !is_leader {
                    has_begun.wait();
                }
                if !is_leader {
                    has_ended.wait();
                }
                at
            })
        });
        has_ended.wait();
        assert_eq!(results, [0, 1]);
    }

    #[test]
    fn a_panic_in_any_task_reaches_the_caller() {
        let threads = Threads::new(3);
        for failing in [0, 1, 99] {
            let step = || threads.map_repeating(&[1; 100], move |it| assert_ne!(it, failing));
            assert!(catch_unwind(AssertUnwindSafe(step)).is_err());
        }
    }
}
