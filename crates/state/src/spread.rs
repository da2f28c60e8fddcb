//! Lends this crate's threads to the protocol's sorting and hashing.

use crate::Threads;
use hollowmere_protocol::Spread;

impl Spread for Threads {
    fn count(&self) -> usize {
        Threads::count(self)
    }

    fn map<T: Send, U: Send>(&self, items: Vec<T>, each: impl Fn(T) -> U + Send + Sync) -> Vec<U> {
        Threads::map(if items.len() > 1 { self } else { &Threads::ONE }, items, each)
    }

    fn join<A: Send, B: Send>(
        &self,
        a: impl FnOnce() -> A + Send,
        b: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        Threads::join(self, a, b)
    }
}
