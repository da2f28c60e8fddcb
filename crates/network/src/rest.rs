//! A reader that has just handled messages rests, so that it takes the next ones together.
//!
//! Each stage of a tick brings a message from every peer within tens of milliseconds, and only the
//! one that completes a quorum is urgent. A wake-up for each costs more than the messages do. The
//! reader says what would end its rest, and a wrong guess costs no more than the rest's length.

use crate::{Channel, Inbox};
use hollowmere_host::{Tasks, time::Instant};
use parking_lot::Mutex;
use std::time::Duration;

/// A rest lasts so long for each whole 32 witnesses. Among fewer, its timer costs as much as it saves.
const LENGTH_FOR_32: Duration = Duration::from_millis(12);

/// The messages that end a rest: `count` of those for which `counts` holds.
#[derive(Clone, Copy)]
pub struct Awaited {
    pub count: usize,
    pub counts: fn(&[u8]) -> bool,
}

impl Awaited {
    pub fn any(count: usize) -> Self {
        Self { count, counts: |_| true }
    }

    /// The fewest that can bring one of these tallies to a quorum, beside the reader's own vote.
    pub fn to_complete(quorum: usize, tallies: impl IntoIterator<Item = usize>) -> Self {
        let nearest = tallies.into_iter().filter(|&tally| tally < quorum).max();
        Self::any((quorum - 1 - nearest.unwrap_or(0)).max(1))
    }
}

pub struct Rest {
    tasks: Tasks,
    length: Duration,
    until: Mutex<Instant>,
}

impl Rest {
    pub fn new(tasks: Tasks, witness_count: usize) -> Self {
        let length = LENGTH_FOR_32 * (witness_count / 32) as u32;
        Self { tasks, length, until: Mutex::default() }
    }

    /// Does not prolong a rest that is under way.
    pub fn begin(&self) {
        let (now, mut until) = (self.tasks.now(), self.until.lock());
        if *until <= now {
            *until = now + self.length;
        }
    }

    /// As [`Inbox::ready`], but during a rest only the `awaited` messages end the wait.
    pub async fn ready(&self, inbox: &Inbox, channel: Channel, awaited: Awaited) {
        let left = *self.until.lock() - self.tasks.now();
        if !left.is_zero() {
            self.tasks.timeout(left, inbox.gather(channel, awaited)).await;
        }
        inbox.ready(channel).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Deliver;
    use commonware_runtime::{Runner, deterministic};
    use futures::FutureExt;

    #[test]
    fn the_vote_that_can_complete_a_quorum_ends_a_rest_and_any_other_waits_it_out() {
        deterministic::Runner::default().start(|context| async {
            let (tasks, inbox) = (Tasks::new(context), Inbox::new(64));
            let (rest, began_at) = (Rest::new(tasks.clone(), 64), tasks.now());
            let ready = |tally| {
                rest.ready(&inbox, Channel::Votes, Awaited::to_complete(43, [63, tally, 2]))
            };
            inbox.deliver(1, Channel::Votes, "vote".into());
            assert!(ready(0).now_or_never().is_some(), "the first message wakes an idle reader");
            rest.begin();
            let is_woken = [40, 41, 42, 43].map(|tally| ready(tally).now_or_never().is_some());
            assert_eq!(is_woken, [false, true, true, false]);
            ready(0).await;
            assert!((24..30).contains(&(tasks.now() - began_at).as_millis()));
        });
    }
}
