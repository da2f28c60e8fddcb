//! Holds a flow, of bytes or of messages, to a rate in all and to a rate for each address.
//!
//! Nobody is refused. A piece waits for either rate in a [`Fair`] queue, in which a small piece
//! passes the large ones. [`Schedule`] is the logic, and [`Shaper`] gives it a clock.
//!
//! Each rate is first split between running streams and requests. Anybody can make a request and
//! hang up, at no cost, but to take from the streams' half it has to stay.

use crate::{Fair, Sender, clock::now, occupancy::Visitor};
use foldhash::HashMap;
use hollowmere_host::{Budget, time::Instant};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use tokio::{
    sync::{Notify, oneshot},
    time::timeout,
};

/// Class, network, address and connection.
type Path = [u64; 4];

const STREAM: u64 = 0;
const REQUEST: u64 = 1;

struct Schedule<T> {
    per_address_per_s: u64,
    addresses: HashMap<u64, Line<T>>,
    /// The addresses at which pieces wait, by when they are out of debt.
    due: BTreeSet<(Instant, u64)>,
    all: Line<T>,
}

/// One rate, and those who wait for it.
struct Line<T> {
    budget: Budget,
    waiting: Fair<Piece<T>>,
}

struct Piece<T> {
    path: Path,
    cost: u64,
    item: T,
}

impl<T> Schedule<T> {
    fn new(per_s: u64, per_address_per_s: u64) -> Self {
        Self {
            per_address_per_s,
            addresses: HashMap::default(),
            due: BTreeSet::new(),
            all: Line::new(per_s),
        }
    }

    /// Pays at once, if nobody is passed by that.
    fn try_pay(&mut self, path: Path, cost: u64, now: Instant) -> bool {
        if !self.all.is_free(now) {
            return false;
        }
        let is_free = self.address(path[2]).try_pay(cost, now);
        if is_free {
            self.all.budget.spend(cost, now);
        }
        is_free
    }

    fn push(&mut self, path: Path, cost: u64, item: T, now: Instant) {
        let address = self.address(path[2]);
        let was_empty = address.waiting.is_empty();
        address.push(Piece { path, cost, item });
        if was_empty {
            self.due.insert((now, path[2]));
        }
    }

    fn cancel(&mut self, path: Path) {
        self.address(path[2]).waiting.remove(&path);
        self.all.waiting.remove(&path);
    }

    /// Hands over the pieces that are paid for. Returns when to call again, if any are left.
    fn poll(&mut self, now: Instant, mut paid: impl FnMut(T)) -> Option<Instant> {
        while let Some(&(_, address)) = self.due.first().filter(|&&(due, _)| due <= now) {
            self.due.pop_first();
            while let Some(piece) = self.address(address).pop(now) {
                self.all.push(piece);
            }
            if let Some(due) = self.address(address).due(now) {
                self.due.insert((due, address));
            }
        }
        while let Some(piece) = self.all.pop(now) {
            paid(piece.item);
        }
        self.due.first().map(|&(due, _)| due).into_iter().chain(self.all.due(now)).min()
    }

    fn address(&mut self, address: u64) -> &mut Line<T> {
        self.addresses.entry(address).or_insert_with(|| Line::new(self.per_address_per_s))
    }
}

impl<T> Line<T> {
    /// A second's worth may go at once.
    fn new(per_s: u64) -> Self {
        Self { budget: Budget::per_second(per_s, per_s), waiting: Fair::default() }
    }

    fn is_free(&self, now: Instant) -> bool {
        self.waiting.is_empty() && self.budget.debt(now).is_zero()
    }

    fn try_pay(&mut self, cost: u64, now: Instant) -> bool {
        let is_free = self.is_free(now);
        if is_free {
            self.budget.spend(cost, now);
        }
        is_free
    }

    fn push(&mut self, piece: Piece<T>) {
        let Piece { path, cost, .. } = piece;
        self.waiting.push(&path, cost, piece);
    }

    fn pop(&mut self, now: Instant) -> Option<Piece<T>> {
        self.due(now).filter(|&due| due <= now)?;
        self.waiting.pop().inspect(|piece| self.budget.spend(piece.cost, now))
    }

    fn due(&self, now: Instant) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| now + self.budget.debt(now))
    }
}

pub(crate) struct Shaper {
    schedule: Mutex<Schedule<oneshot::Sender<()>>>,
    pushed: Notify,
}

/// Takes a piece out of the schedule if its connection is closed while it waits.
struct Queued<'a>(&'a Shaper, Path);

impl Shaper {
    pub fn new(per_s: u64, per_address_per_s: u64) -> Self {
        Self { schedule: Schedule::new(per_s, per_address_per_s).into(), pushed: Notify::new() }
    }

    /// Returns once a request or its answer is paid for. [`Self::run`] must be running.
    pub async fn pay(&self, visitor: &Visitor, cost: u64) {
        self.pay_at(visitor.sender.path(), cost).await;
    }

    /// The same for a payment that may outlast its connection.
    pub async fn pay_at(&self, path: [u64; 3], cost: u64) {
        self.pay_as(REQUEST, path, cost).await;
    }

    /// The same for a stream's frames.
    pub async fn pay_for_stream(&self, visitor: &Visitor, cost: u64) {
        self.pay_as(STREAM, visitor.sender.path(), cost).await;
    }

    /// Pays the sender's address alone, unless that would have to wait. For what has another bound in all.
    pub fn try_pay_at_address(&self, sender: &Sender, cost: u64) -> bool {
        self.schedule.lock().address(sender.origin.address()).try_pay(cost, now())
    }

    /// Each class gets an equal share, whatever it holds.
    pub async fn pay_as(&self, class: u64, [network, address, connection]: [u64; 3], cost: u64) {
        let path = [class, network, address, connection];
        while !self.schedule.lock().try_pay(path, cost, now()) {
            let (call, paid) = oneshot::channel();
            self.schedule.lock().push(path, cost, call, now());
            let queued = Queued(self, path);
            self.pushed.notify_one();
            // A piece that is given up takes the others of its path out of the schedule too.
            let is_paid = paid.await.is_ok();
            std::mem::forget(queued);
            if is_paid {
                return;
            }
        }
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
        self.schedule.lock().all.waiting.weight(&[])
    }

    /// Changes the rate in all.
    pub fn set_rate(&self, per_s: u64) {
        self.schedule.lock().all.budget.change_to(Budget::per_second(per_s, per_s));
    }

    pub fn forget_idle(&self) {
        let now = now();
        self.schedule
            .lock()
            .addresses
            .retain(|_, line| !line.waiting.is_empty() || !line.budget.is_full(now));
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.schedule.lock().cancel(self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Greedy connections ask for 1 MB again and again, and one at `[0, 0]` for 5 kB in each tick.
    /// Returns what the greedy got in 60 s, in MB, and the other's longest wait, in ms.
    fn contest(greedy: impl Iterator<Item = [u64; 2]>) -> (u64, u64) {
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
                    schedule.push(path, cost, (path, ms), now);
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
        let (taken_mb, wait_ms) = contest((0..250).map(|_| [0, 0]));
        assert!((1_440..=1_470).contains(&taken_mb) && wait_ms < 70, "{taken_mb} MB, {wait_ms} ms");
    }

    #[test]
    fn a_few_connections_may_use_all_of_the_rate_of_their_address() {
        let (taken_mb, _) = contest((0..3).map(|_| [0, 0]));
        assert!((1_440..=1_470).contains(&taken_mb), "{taken_mb} MB");
    }

    #[test]
    fn requests_from_many_networks_leave_the_streams_of_one_address_all_that_they_need() {
        let mut schedule = Schedule::new(100_000_000, 24_000_000);
        let start = Instant::default();
        for connection in 0..720 {
            let network = 1 + connection % 72;
            schedule.push([REQUEST, network, network, connection], 2_000_000, REQUEST, start);
        }
        schedule.poll(start, drop);
        // A tick for 200 phones in a crowd.
        for connection in 0..200 {
            schedule.push([STREAM, 0, 0, connection], 36_000, STREAM, start);
        }
        let mut delivered = 0;
        for ms in 1..=200 {
            schedule.poll(Instant::from_ms(ms), |class| delivered += u64::from(class == STREAM));
        }
        assert_eq!(delivered, 200);
    }

    #[test]
    fn many_addresses_are_held_to_the_rate_in_all_and_hardly_delay_a_player() {
        let in_one_network = contest((1..5_000).map(|address| [1, address]));
        let in_72_networks = contest((0..3_600).map(|index| [1 + index % 72; 2]));
        for (taken_mb, wait_ms) in [in_one_network, in_72_networks] {
            assert!(
                (5_900..=6_110).contains(&taken_mb) && wait_ms <= 20,
                "{taken_mb} MB, {wait_ms} ms"
            );
        }
    }
}
