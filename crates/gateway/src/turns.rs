//! A few turns for each address and each network, so that none can put a thousand requests ahead of another's one.
//! History's old ticks are shared in this way, and so is a relay's link to its witness.

use crate::Origin;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

/// A network, or an address within it.
type Asker = (u64, Option<u64>);

/// Lasts until it is dropped.
pub type Turn = [OwnedSemaphorePermit; 2];
type SharedTurn = OnceCell<Turn>;

#[derive(Default)]
pub struct Turns<const PER_ADDRESS: usize = 4, const PER_NETWORK: usize = 8> {
    askers: Mutex<HashMap<Asker, Arc<Semaphore>>>,
    /// By address and purpose.
    shared: Mutex<HashMap<(u64, u64), Weak<SharedTurn>>>,
}

impl<const PER_ADDRESS: usize, const PER_NETWORK: usize> Turns<PER_ADDRESS, PER_NETWORK> {
    pub async fn take(&self, origin: Origin) -> Turn {
        let take = async |address, count| {
            let (key, new) = ((origin.network(), address), || Arc::new(Semaphore::new(count)));
            let turns = tidy(&mut self.askers.lock(), |it| Arc::strong_count(it) > 1)
                .entry(key)
                .or_insert_with(new)
                .clone();
            turns.acquire_owned().await.expect("it is never closed")
        };
        [take(Some(origin.address()), PER_ADDRESS).await, take(None, PER_NETWORK).await]
    }

    /// All who wait at one address for the same purpose get one turn together, which lasts until each has dropped it.
    /// Nobody joins a turn that has begun, or it might never end.
    pub async fn take_together(&self, origin: Origin, purpose: u64) -> Arc<SharedTurn> {
        let turn = {
            let mut shared = self.shared.lock();
            let shared = tidy(&mut shared, |it| it.strong_count() > 0);
            let last = shared.entry((origin.address(), purpose)).or_default();
            let turn = last.upgrade().filter(|turn| !turn.initialized()).unwrap_or_default();
            *last = Arc::downgrade(&turn);
            turn
        };
        turn.get_or_init(|| self.take(origin)).await;
        turn
    }
}

/// Forgets what is unused whenever the map is about to grow.
fn tidy<K: Eq + Hash, V>(map: &mut HashMap<K, V>, is_used: fn(&V) -> bool) -> &mut HashMap<K, V> {
    if map.len() == map.capacity() {
        map.retain(|_, value| is_used(value));
        map.reserve(map.len());
    }
    map
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn a_run_of_requests_waits_for_one_turn_and_nobody_joins_it_later() {
        let (turns, origin) = (Turns::<1, 1>::default(), std::net::IpAddr::from([1; 4]).into());
        let take = |purpose| Box::pin(turns.take_together(origin, purpose));
        let first = take(0).now_or_never().unwrap();
        let mut waiting = [take(0), take(0), take(1)];
        assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
        drop(first);
        let given = waiting.each_mut().map(FutureExt::now_or_never);
        assert_eq!(given.each_ref().map(Option::is_some), [true, true, false]);
        assert!(take(0).now_or_never().is_none());
    }
}
