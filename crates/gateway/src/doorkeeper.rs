//! When the door is served, and by which thread.
//!
//! A signature costs a quarter as much in a large pool as alone. A lane takes what was admitted only when
//! it seals a batch, four times a tick, so until then an action may as well wait unchecked. The door's
//! thread checks two large pools before each early seal. Before the closing one it sleeps for half of the
//! time that is left, again and again, so a late waking leaves out few actions. `journal/door-costs.md`
//! and `journal/slowest-waits.md` have the measurements.

use crate::{Door, Gateway, Present, Recent, Refusals, Sender, clock::now};
use hollowmere_host::Budget;
use hollowmere_protocol::{Action, api::Reason};
use hollowmere_witness::NextSeal;
use parking_lot::Mutex;
use std::{
    sync::{
        OnceLock,
        atomic::{
            AtomicBool,
            Ordering::{Relaxed, SeqCst},
        },
    },
    thread::{self, Thread},
    time::Duration,
};

/// Up to this rate, whoever brings an action to an idle door checks it too, which wakes no thread.
const INLINE_CHECKS_PER_S: u64 = 50;
/// So near to a seal, one more pool would gain too little.
const LAST_CALL: Duration = Duration::from_millis(4);
/// The same for a seal that is not the tick's last.
const EARLY_CALL: Duration = Duration::from_millis(16);
/// By then the lane has said when its next seal is.
const AFTER_SEAL: Duration = Duration::from_millis(10);

pub(crate) struct Doorkeeper {
    /// Held by whoever serves the door.
    inline_checks: Mutex<Budget>,
    pub thread: OnceLock<Thread>,
    /// The thread sleeps until it is woken.
    is_idle: AtomicBool,
    is_closed: AtomicBool,
}

impl Doorkeeper {
    pub fn new() -> Self {
        Self {
            inline_checks: Budget::per_second(INLINE_CHECKS_PER_S, 32).into(),
            thread: OnceLock::new(),
            is_idle: AtomicBool::new(true),
            is_closed: AtomicBool::new(false),
        }
    }

    /// Has the door served now, for a caller that waits for its verdict.
    pub fn wake(&self) {
        if let Some(thread) = self.thread.get() {
            thread.unpark();
        }
    }

    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
        self.wake();
    }
}

impl Gateway {
    /// As [`Door::offer`], and sees to it that the door is served before the lane's next seal.
    pub(crate) fn offer(
        &self,
        action: Action,
        sender: &Sender,
        refusals: &Refusals,
        recent: &Recent,
    ) -> Result<(), Reason> {
        if let Some(sentry) = self.config.sentry.as_ref().filter(|_| action.is_join()) {
            sentry.offer(action, sender, refusals);
            return Ok(());
        }
        let (keeper, now) = (&self.doorkeeper, now());
        self.door.offer(action, sender, refusals, Present::at(self.source(), recent), now)?;
        if keeper.is_idle.load(SeqCst) {
            let serving = keeper.inline_checks.try_lock();
            let is_served = serving.is_some_and(|mut it| it.try_spend(1, now) && self.serve_door());
            if !is_served || self.door.backlog() > 0 {
                keeper.wake();
            }
        }
        Ok(())
    }

    /// The door's thread.
    pub(crate) fn keep_door(&self) {
        let keeper = &self.doorkeeper;
        while !keeper.is_closed.load(Relaxed) {
            // In this order, an action either is seen here or finds the flag set.
            keeper.is_idle.store(true, SeqCst);
            if self.door.backlog() == 0 {
                thread::park();
                continue;
            }
            keeper.is_idle.store(false, SeqCst);
            let serving = keeper.inline_checks.lock();
            // What comes in meanwhile is left for the next pool, unless pools are full.
            while self.serve_door() && self.door.was_pool_full() {}
            drop(serving);
            if !keeper.is_closed.load(Relaxed) {
                thread::park_timeout(pause(self.source().until_seal()));
            }
        }
    }

    fn serve_door(&self) -> bool {
        let mut count = 0;
        let any = self.door.serve(self.source().room(), now(), &mut rand::rng(), |action| {
            self.source().submit(action).map(|()| count += 1)
        });
        self.counters.admitted.fetch_add(count, Relaxed);
        any
    }
}

fn pause(seal: Option<NextSeal>) -> Duration {
    match seal {
        Some(NextSeal { left, is_closing: true }) if left > LAST_CALL => left / 2,
        Some(NextSeal { left, .. }) if left > EARLY_CALL => left * 3 / 4,
        Some(NextSeal { left, .. }) => left + AFTER_SEAL,
        None => Door::RETRY,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long before the seal each pool is checked, if every waking is so late.
    fn calls_ms(left_ms: u64, is_closing: bool, late_ms: u64) -> Vec<u64> {
        let next = |&ms: &u64| {
            let pause = pause(Some(NextSeal { left: Duration::from_millis(ms), is_closing }));
            ms.checked_sub(pause.as_millis() as u64 + late_ms)
        };
        std::iter::successors(Some(left_ms), next).collect()
    }

    #[test]
    fn only_the_closing_seal_is_worth_small_pools_and_a_late_thread_misses_few() {
        assert_eq!(calls_ms(190, false, 0).len(), 3);
        assert!(calls_ms(50, true, 0).last() <= Some(&4));
        assert!(calls_ms(50, true, 15).last() <= Some(&15));
    }
}
