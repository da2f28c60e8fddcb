//! Holds each address to its own rate of bytes. What waits for that stands aside, and holds up nobody else.

use super::scheduler::Ticket;
use crate::Fair;
use foldhash::HashMap;
use hollowmere_host::{Budget, time::Instant};
use std::{collections::BTreeMap, time::Duration};

pub(super) struct Addresses<T> {
    per_s: u64,
    budgets: HashMap<u64, Budget>,
    /// Only addresses that have used up their rate are here, so they are few.
    parked: BTreeMap<u64, Fair<Ticket<T>>>,
}

impl<T> Addresses<T> {
    pub fn new(per_s: u64) -> Self {
        Self { per_s, budgets: HashMap::default(), parked: BTreeMap::new() }
    }

    /// Whether it may be sent more, and passes nobody by that.
    pub fn is_free(&self, address: u64, now: Instant) -> bool {
        self.debt(address, now).is_zero() && !self.parked.contains_key(&address)
    }

    pub fn debt(&self, address: u64, now: Instant) -> Duration {
        self.budgets.get(&address).map_or(Duration::ZERO, |budget| budget.debt(now))
    }

    /// A second's worth may go at once, as when a tick is delivered.
    pub fn spend(&mut self, address: u64, bytes: u64, now: Instant) {
        let new = Budget::per_second(self.per_s, self.per_s);
        self.budgets.entry(address).or_insert(new).spend(bytes, now);
    }

    pub fn park(&mut self, ticket: Ticket<T>) {
        let [_, address, connection] = ticket.path;
        self.parked.entry(address).or_default().push(&[connection], ticket.price, ticket);
    }

    pub fn cancel(&mut self, [_, address, connection]: [u64; 3]) {
        if let Some(parked) = self.parked.get_mut(&address) {
            parked.remove(&[connection]);
            if parked.is_empty() {
                self.parked.remove(&address);
            }
        }
    }

    /// The next ticket of each address that is out of debt.
    pub fn unpark(&mut self, now: Instant) -> Vec<Ticket<T>> {
        let mut tickets = Vec::new();
        self.parked.retain(|address, parked| {
            if self.budgets.get(address).is_none_or(|budget| budget.debt(now).is_zero()) {
                tickets.extend(parked.pop());
            }
            !parked.is_empty()
        });
        tickets
    }

    /// How long until [`Self::unpark`] has a ticket.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        self.parked.keys().map(|&address| self.debt(address, now)).min()
    }

    pub fn forget_idle(&mut self, now: Instant) {
        self.budgets.retain(|_, budget| !budget.is_full(now));
    }
}
