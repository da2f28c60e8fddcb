//! Holds a flow, of bytes or of messages, to a rate in all and to a rate for each address.
//!
//! Nobody is refused. Whoever must wait for the rate in all does so in a [`Fair`] queue, in which a
//! small piece passes the large ones. [`Schedule`] is the logic, and [`Shaper`] gives it a clock.
//!
//! The rate is first split between running streams and all else. Anybody can ask for a crowd and
//! hang up, at no cost, but to take from the streams' half it has to stay and read.

use crate::{Fair, occupancy::Visitor, server::now};
use hollowmere_network::{Budget, time::Instant};
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::{
    sync::{Notify, oneshot},
    time::timeout,
};

/// Class, network, address and connection. Each has one piece waiting at most.
type Path = [u64; 4];

const STREAM: u64 = 0;
const REQUEST: u64 = 1;

struct Schedule<T> {
    per_address_per_s: u64,
    all: Budget,
    addresses: BTreeMap<u64, Budget>,
    /// Pieces that wait for their address's rate, by when they have waited enough.
    resting: BTreeMap<(Instant, Path), (u64, T)>,
    waiting: Fair<T>,
}

impl<T> Schedule<T> {
    /// A second's worth of either rate may go at once, as when a tick is delivered.
    fn new(per_s: u64, per_address_per_s: u64) -> Self {
        Self {
            per_address_per_s: per_address_per_s.max(1),
            all: Budget::per_second(per_s, per_s),
            addresses: BTreeMap::new(),
            resting: BTreeMap::new(),
            waiting: Fair::default(),
        }
    }

    /// Pays at once, if nobody is passed by that.
    fn try_pay(&mut self, path: Path, cost: u64, now: Instant) -> bool {
        let is_free = self.waiting.is_empty() && self.all.debt(now).is_zero();
        let is_paid = is_free && self.address(path).try_spend(cost, now);
        if is_paid {
            self.all.spend(cost, now);
        }
        is_paid
    }

    /// Queues a piece for one of the `connections` of an address. Returns what [`Self::cancel`] needs.
    fn push(&mut self, path: Path, connections: u64, cost: u64, item: T, now: Instant) -> Instant {
        if self.address(path).try_spend(cost, now) {
            self.waiting.push(&path, cost, item);
            return now;
        }
        // Each connection gets an equal part of its address's rate. In a common queue, the
        // neighbours of a greedy player would wait behind its large pieces.
        let wait_ms = (cost * connections.max(1) * 1000).div_ceil(self.per_address_per_s);
        let due = now + Duration::from_millis(wait_ms);
        self.resting.insert((due, path), (cost, item));
        due
    }

    fn cancel(&mut self, path: Path, due: Instant) {
        if self.resting.remove(&(due, path)).is_none() {
            self.waiting.remove(&path);
        }
    }

    /// Hands over the pieces that are paid for. Returns when to call again, if any are left.
    fn poll(&mut self, now: Instant, mut paid: impl FnMut(T)) -> Option<Instant> {
        while let Some(first) = self.resting.first_entry().filter(|first| first.key().0 <= now) {
            let ((_, path), (cost, item)) = first.remove_entry();
            self.address(path).spend(cost, now);
            self.waiting.push(&path, cost, item);
        }
        while let Some(cost) = self.waiting.next_cost().filter(|_| self.all.debt(now).is_zero()) {
            self.all.spend(cost, now);
            paid(self.waiting.pop().expect("it has a cost"));
        }
        let rested = self.resting.first_key_value().map(|(&(due, _), _)| due);
        let solvent = (!self.waiting.is_empty()).then(|| now + self.all.debt(now));
        rested.into_iter().chain(solvent).min()
    }

    fn address(&mut self, [_, _, address, _]: Path) -> &mut Budget {
        let per_s = self.per_address_per_s;
        self.addresses.entry(address).or_insert_with(|| Budget::per_second(per_s, per_s))
    }
}

pub(crate) struct Shaper {
    schedule: Mutex<Schedule<oneshot::Sender<()>>>,
    pushed: Notify,
}

/// Takes a piece out of the schedule if its connection is closed while it waits.
struct Queued<'a>(&'a Shaper, Path, Instant);

impl Shaper {
    pub fn new(per_s: u64, per_address_per_s: u64) -> Self {
        Self { schedule: Schedule::new(per_s, per_address_per_s).into(), pushed: Notify::new() }
    }

    /// Returns once a request, its answer or a whole scene is paid for. [`Self::run`] must be running.
    pub async fn pay(&self, visitor: &Visitor, cost: u64) {
        self.pay_as(REQUEST, visitor, cost).await;
    }

    /// The same for a stream's frames.
    pub async fn pay_for_stream(&self, visitor: &Visitor, cost: u64) {
        self.pay_as(STREAM, visitor, cost).await;
    }

    async fn pay_as(&self, class: u64, visitor: &Visitor, cost: u64) {
        let [network, address, connection] = visitor.sender.path();
        let (path, now) = ([class, network, address, connection], now());
        if self.schedule.lock().try_pay(path, cost, now) {
            return;
        }
        let ((call, paid), connections) = (oneshot::channel(), visitor.connections_at_address());
        let due = self.schedule.lock().push(path, connections, cost, call, now);
        let queued = Queued(self, path, due);
        self.pushed.notify_one();
        let _ = paid.await;
        std::mem::forget(queued);
    }

    /// Calls those who wait, for ever.
    pub async fn run(&self) {
        loop {
            let (now, mut calls) = (now(), Vec::new());
            let next = self.schedule.lock().poll(now, |call| calls.push(call));
            for call in calls {
                let _ = call.send(());
            }
            match next {
                Some(next) => _ = timeout(next - now, self.pushed.notified()).await,
                None => self.pushed.notified().await,
            }
        }
    }

    /// The cost of all that waits for the rate in all.
    pub fn backlog(&self) -> u64 {
        self.schedule.lock().waiting.weight(&[])
    }

    pub fn forget_idle(&self) {
        let now = now();
        self.schedule.lock().addresses.retain(|_, budget| !budget.is_full(now));
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.schedule.lock().cancel(self.1, self.2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Greedy connections ask for 1 MB again and again, and one at `[0, 0]` for 5 kB in each tick.
    /// Returns what the greedy got in 60 s, in MB, and the other's longest wait, in ms.
    fn contest(greedy: impl Iterator<Item = [u64; 2]>, connections: u64) -> (u64, u64) {
        let mut schedule = Schedule::new(100_000_000, 24_000_000);
        let greedy =
            greedy.zip(1..).map(|([network, address], number)| [STREAM, network, address, number]);
        let (mut asking, mut taken_mb, mut longest_ms) = (Vec::from_iter(greedy), 0, 0);
        for ms in 0..60_000 {
            if ms % 600 == 300 {
                asking.push([0; 4]);
            }
            let (now, mut paid) = (Instant::from_ms(ms), Vec::new());
            for path in asking.drain(..) {
                let cost = if path == [0; 4] { 5_000 } else { 1_000_000 };
                if schedule.try_pay(path, cost, now) {
                    paid.push((path, ms));
                } else {
                    schedule.push(path, connections, cost, (path, ms), now);
                }
            }
            schedule.poll(now, |piece| paid.push(piece));
            for (path, asked_ms) in paid {
                if path == [0; 4] {
                    longest_ms = longest_ms.max(ms - asked_ms);
                } else {
                    taken_mb += 1;
                    asking.push(path);
                }
            }
        }
        (taken_mb, longest_ms)
    }

    #[test]
    fn an_address_is_held_to_its_rate_and_a_greedy_neighbour_hardly_delays_a_player() {
        let (taken_mb, wait_ms) = contest((0..250).map(|_| [0, 0]), 251);
        assert!((1_200..=1_470).contains(&taken_mb) && wait_ms < 70, "{taken_mb} MB, {wait_ms} ms");
    }

    #[test]
    fn requests_from_many_networks_leave_the_streams_of_one_address_all_that_they_need() {
        let mut schedule = Schedule::new(100_000_000, 24_000_000);
        let start = Instant::default();
        for connection in 0..720 {
            let network = 1 + connection % 72;
            schedule.push([REQUEST, network, network, connection], 10, 2_000_000, REQUEST, start);
        }
        schedule.poll(start, drop);
        // A tick for 200 phones in a crowd.
        for connection in 0..200 {
            schedule.push([STREAM, 0, 0, connection], 200, 36_000, STREAM, start);
        }
        let mut delivered = 0;
        for ms in 1..=200 {
            schedule.poll(Instant::from_ms(ms), |class| delivered += u64::from(class == STREAM));
        }
        assert_eq!(delivered, 200);
    }

    #[test]
    fn many_addresses_are_held_to_the_rate_in_all_and_hardly_delay_a_player() {
        let in_one_network = contest((1..5_000).map(|address| [1, address]), 1);
        let in_72_networks = contest((0..3_600).map(|index| [1 + index % 72; 2]), 50);
        for (taken_mb, wait_ms) in [in_one_network, in_72_networks] {
            assert!(
                (5_900..=6_110).contains(&taken_mb) && wait_ms <= 20,
                "{taken_mb} MB, {wait_ms} ms"
            );
        }
    }
}
