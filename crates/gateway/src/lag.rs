//! How long an action lies in its socket before it is read.
//!
//! The threads that read yield to all other work, so they are the first to starve, and nothing that
//! they have not read shows at the door. A task among the readers times its own turns.

use crate::clock::now;
use hollowmere_host::time::Instant;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::{task::yield_now, time::sleep};

/// No divisor of a usual tick, or the same few moments of each would be timed.
const PAUSE: Duration = Duration::from_millis(70);

#[derive(Default)]
pub(crate) struct Lag(Mutex<Turns>);

#[derive(Default)]
struct Turns {
    due_at: Option<Instant>,
    waited: Duration,
    count: u32,
}

impl Lag {
    /// To be run on the readers' threads.
    pub async fn time_turns(&self) {
        loop {
            let due_at = now() + PAUSE;
            self.0.lock().due_at = Some(due_at);
            sleep(PAUSE).await;
            // A task that a timer wakes may pass the queue.
            yield_now().await;
            let mut turns = self.0.lock();
            turns.waited += now() - due_at;
            turns.count += 1;
        }
    }

    /// The mean since the last call, or the wait that is still going on if that is longer.
    pub fn take(&self) -> Duration {
        let mut turns = self.0.lock();
        let (waited, count) = (std::mem::take(&mut turns.waited), std::mem::take(&mut turns.count));
        (waited / count.max(1)).max(turns.due_at.map_or(Duration::ZERO, |due_at| now() - due_at))
    }
}
