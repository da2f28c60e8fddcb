//! What players want of the witness waits here, and leaves in batches. Networks, then addresses, then connections share
//! each batch evenly, so a flood delays only its own sender.

use futures::{Stream, stream};
use hollowmere_gateway::{Clock, Fair};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::Notify;

pub struct Queue<T> {
    waiting: Mutex<Fair<T>>,
    cost_max: u64,
    pushed: Notify,
}

impl<T> Queue<T> {
    pub fn new(cost_max: u64) -> Self {
        Self { waiting: Mutex::default(), cost_max, pushed: Notify::new() }
    }

    /// Returns what had to make room: the newest items of whoever holds the most.
    pub fn push(&self, path: [u64; 3], cost: u64, item: T) -> Vec<T> {
        let (mut waiting, mut displaced) = (self.waiting.lock(), Vec::new());
        waiting.push(&path, cost, item);
        while waiting.weight(&[]) > self.cost_max {
            displaced.extend(waiting.pop_heaviest());
        }
        drop(waiting);
        self.pushed.notify_one();
        displaced
    }

    /// A batch is taken when the stream is asked for it, but no sooner than `gap` after the last. It ends with the item
    /// that brings it to `cost`.
    pub fn batches<'a>(
        &'a self,
        cost: u64,
        gap: Duration,
        clock: &'a dyn Clock,
    ) -> impl Stream<Item = Vec<T>> + 'a {
        stream::unfold(clock.now(), move |due| async move {
            if due > clock.now() {
                clock.sleep(due - clock.now()).await;
            }
            while self.waiting.lock().is_empty() {
                self.pushed.notified().await;
            }
            let (mut waiting, mut batch, mut sum) = (self.waiting.lock(), Vec::new(), 0);
            while let Some(next) = waiting.next_cost().filter(|_| sum < cost) {
                sum += next;
                batch.extend(waiting.pop());
            }
            Some((batch, clock.now() + gap))
        })
    }
}
