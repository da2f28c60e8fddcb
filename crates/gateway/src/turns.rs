//! History rebuilds old ticks in the order in which they are asked for. Each address and network may
//! have only a few in that queue, so that none can put a thousand ticks ahead of another's one.
//! A relay shares its link to the witness in the same way.

use crate::Origin;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A network, or an address within it.
type Asker = (u64, Option<u64>);

#[derive(Default)]
pub(crate) struct Turns<const PER_ADDRESS: usize = 4, const PER_NETWORK: usize = 8>(
    Mutex<HashMap<Asker, Arc<Semaphore>>>,
);

impl<const PER_ADDRESS: usize, const PER_NETWORK: usize> Turns<PER_ADDRESS, PER_NETWORK> {
    /// The turn lasts until the result is dropped.
    pub async fn take(&self, origin: Origin) -> [OwnedSemaphorePermit; 2] {
        let take = async |address, count| {
            let (key, new) = ((origin.network(), address), || Arc::new(Semaphore::new(count)));
            let turns = self.0.lock().entry(key).or_insert_with(new).clone();
            turns.acquire_owned().await.expect("it is never closed")
        };
        [take(Some(origin.address()), PER_ADDRESS).await, take(None, PER_NETWORK).await]
    }

    pub fn forget_idle(&self) {
        self.0.lock().retain(|_, turns| Arc::strong_count(turns) > 1);
    }
}
