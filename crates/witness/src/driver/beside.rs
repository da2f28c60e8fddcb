//! A future that is not polled keeps its place in the queue of a lock, such as the log folder's. Whatever
//! then waits for that lock waits for ever.

use commonware_macros::select;
use futures::{FutureExt, future::MaybeDone};
use std::{future::pending, pin::Pin};

/// Awaits `work`, and meanwhile lets `task` go on.
pub async fn beside<T>(task: Pin<&mut MaybeDone<impl Future>>, work: impl Future<Output = T>) -> T {
    select! {
        done = work => done,
        never = task.then(|()| pending()) => never,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::maybe_done;
    use std::pin::pin;

    #[test]
    fn work_gets_a_lock_for_which_the_task_waited_first() {
        let lock = tokio::sync::Mutex::new(7);
        let held = lock.try_lock().unwrap();
        let mut task = pin!(maybe_done(async { *lock.lock().await }));
        assert_eq!(task.as_mut().now_or_never(), None);
        drop(held);
        {
            let mut work = pin!(beside(task.as_mut(), async { *lock.lock().await }));
            assert_eq!((0..2).find_map(|_| work.as_mut().now_or_never()), Some(7));
        }
        assert_eq!(task.take_output(), Some(7));
    }
}
