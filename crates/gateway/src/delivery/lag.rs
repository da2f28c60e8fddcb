//! How long an action lies in its socket before it is read.
//!
//! The threads that read yield to all other work, so they are the first to starve, and nothing that
//! they have not read shows at the door. A task among the readers times its own turns.

use super::Delivery;
use hollowmere_host::time::Instant;
use std::time::Duration;

/// No divisor of a usual tick, or the same few moments of each would be timed.
const PAUSE: Duration = Duration::from_millis(70);

#[derive(Default)]
pub(super) struct Lag {
    due_at: Option<Instant>,
    waited: Duration,
    count: u32,
}

impl Lag {
    /// The mean since the last call, or the wait that is still going on if that is longer.
    pub fn take(&mut self, now: Instant) -> Duration {
        let Self { due_at, waited, count } =
            std::mem::replace(self, Self { due_at: self.due_at, ..Self::default() });
        (waited / count.max(1)).max(due_at.map_or(Duration::ZERO, |due_at| now - due_at))
    }
}

impl Delivery {
    /// To be run on the threads that read. `take_turn` goes to the back of their queue. Never returns.
    pub async fn time_readers<F: Future>(&self, take_turn: impl Fn() -> F) {
        loop {
            let due_at = self.clock.now() + PAUSE;
            self.lag.lock().due_at = Some(due_at);
            self.clock.sleep(PAUSE).await;
            // A task that a timer wakes may pass the queue.
            take_turn().await;
            let mut lag = self.lag.lock();
            lag.waited += self.clock.now() - due_at;
            lag.count += 1;
        }
    }
}
