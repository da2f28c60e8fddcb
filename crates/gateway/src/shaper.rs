//! Holds a flow, of bytes or of messages, to a rate in all and to a rate for each address.
//!
//! Nobody is refused. Whoever must wait does so in a [`Fair`] queue, one piece for each connection,
//! so a small piece waits for at most one small piece of each other network.

use crate::{Fair, occupancy::Visitor, server::now};
use hollowmere_network::Budget;
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::{
    sync::{Notify, oneshot},
    time::sleep,
};

pub(crate) struct Shaper {
    per_address_per_s: u64,
    state: Mutex<State>,
    queued: Notify,
}

struct State {
    all: Budget,
    addresses: BTreeMap<u64, Budget>,
    waiting: Fair<oneshot::Sender<()>>,
}

/// Takes a connection out of the queue if it is closed while it waits.
struct Waiting<'a>(&'a Shaper, [u64; 3]);

impl Shaper {
    /// A second's worth of either may go at once, as when a tick is delivered.
    pub fn new(per_s: u64, per_address_per_s: u64) -> Self {
        let all = Budget::per_second(per_s, per_s);
        let state = State { all, addresses: BTreeMap::new(), waiting: Fair::default() };
        let per_address_per_s = per_address_per_s.max(1);
        Self { per_address_per_s, state: state.into(), queued: Notify::new() }
    }

    /// Returns once `cost` is paid for. [`Self::run`] must be running.
    pub async fn pay(&self, visitor: &Visitor, cost: u64) {
        if !self.with_address(visitor, |budget| budget.try_spend(cost, now())) {
            // Each connection gets an equal part of its address's rate. In a common queue, the
            // neighbours of a greedy player would wait behind its large pieces.
            let parts = visitor.connections_at_address() as f64;
            let seconds = cost as f64 * parts / self.per_address_per_s as f64;
            sleep(Duration::from_secs_f64(seconds)).await;
            self.with_address(visitor, |budget| budget.spend(cost, now()));
        }
        let turn = {
            let (mut state, now) = (self.state.lock(), now());
            if state.waiting.is_empty() && state.all.debt(now).is_zero() {
                return state.all.spend(cost, now);
            }
            let (call, turn) = oneshot::channel();
            state.waiting.push(&visitor.sender.path(), cost, call);
            turn
        };
        let waiting = Waiting(self, visitor.sender.path());
        self.queued.notify_one();
        let _ = turn.await;
        std::mem::forget(waiting);
    }

    /// Calls those who wait, for ever.
    pub async fn run(&self) {
        loop {
            match self.call() {
                Some(debt) => sleep(debt).await,
                None => self.queued.notified().await,
            }
        }
    }

    /// Returns how long the next has to wait, if anybody is left.
    fn call(&self) -> Option<Duration> {
        let (mut state, now) = (self.state.lock(), now());
        loop {
            let (cost, debt) = (state.waiting.next_cost()?, state.all.debt(now));
            if !debt.is_zero() {
                return Some(debt);
            }
            state.all.spend(cost, now);
            let _ = state.waiting.pop()?.send(());
        }
    }

    /// The cost of all that waits for the rate in all.
    pub fn backlog(&self) -> u64 {
        self.state.lock().waiting.weight(&[])
    }

    pub fn forget_idle(&self) {
        let now = now();
        self.state.lock().addresses.retain(|_, budget| !budget.is_full(now));
    }

    fn with_address<R>(&self, visitor: &Visitor, change: impl FnOnce(&mut Budget) -> R) -> R {
        let full = || Budget::per_second(self.per_address_per_s, self.per_address_per_s);
        let address = visitor.sender.origin.address();
        change(self.state.lock().addresses.entry(address).or_insert_with(full))
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiting.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, occupancy::Occupancy};
    use std::sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    };
    use tokio::time::Instant;

    /// Greedy connections ask for 1 MB again and again, and a modest one for 5 kB in each tick.
    /// Returns what the greedy got in 60 s of pretended time, in MB, and the other's longest wait.
    async fn contest(greedy: impl Iterator<Item = String>, modest: &str) -> (u64, Duration) {
        let shaper = Arc::new(Shaper::new(100_000_000, 24_000_000));
        let (occupancy, taken) = (Occupancy::new(Limits::default()), Arc::new(AtomicU64::new(0)));
        let enter = |address: &str| occupancy.enter(address.parse().unwrap()).unwrap();
        let caller = shaper.clone();
        tokio::spawn(async move { caller.run().await });
        for address in greedy {
            let (shaper, taken, visitor) = (shaper.clone(), taken.clone(), enter(&address));
            tokio::spawn(async move {
                loop {
                    shaper.pay(&visitor, 1_000_000).await;
                    taken.fetch_add(1, Relaxed);
                }
            });
        }
        let (modest, start, mut longest) = (enter(modest), Instant::now(), Duration::ZERO);
        for tick in 1..=100 {
            tokio::time::sleep_until(start + tick * Duration::from_millis(600)).await;
            let asked = Instant::now();
            shaper.pay(&modest, 5_000).await;
            longest = longest.max(asked.elapsed());
        }
        (taken.load(Relaxed), longest)
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_is_held_to_its_rate_and_a_greedy_neighbour_hardly_delays_a_player() {
        let (taken_mb, wait) = contest((0..250).map(|_| "192.0.2.1".into()), "192.0.2.1").await;
        assert!((1_200..=1_470).contains(&taken_mb), "{taken_mb} MB");
        assert!(wait < Duration::from_millis(200), "{wait:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn many_addresses_are_held_to_the_rate_in_all_and_hardly_delay_a_player() {
        let greedy = (0..5_000).map(|host| format!("2001:db8:0:{host:x}::1"));
        let (taken_mb, wait) = contest(greedy, "192.0.2.1").await;
        assert!((5_900..=6_110).contains(&taken_mb), "{taken_mb} MB");
        assert!(wait < Duration::from_millis(20), "{wait:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn many_networks_hardly_delay_a_player() {
        let greedy = (0..72 * 50).map(|index| format!("10.0.{}.1", index % 72));
        let (_, wait) = contest(greedy, "192.0.2.1").await;
        assert!(wait < Duration::from_millis(20), "{wait:?}");
    }
}
