//! A network has one share of a full lane for each of its first few streams. Otherwise the phones behind a carrier's
//! address would together get as much as one player at home, and most would take the door for shut.
//!
//! A stream draws on the share of its network that the fewest others draw on, wherever it is connected.

use foldhash::HashMap;
use parking_lot::Mutex;
use std::sync::Arc;

/// By network, how many streams draw on each share.
#[derive(Clone, Default)]
pub(crate) struct Shares(Arc<Mutex<HashMap<u64, Vec<u32>>>>);

/// Is given back when it is dropped.
pub(crate) struct Share {
    all: Shares,
    network: u64,
    pub number: u8,
}

impl Shares {
    /// One of the network's first `count`.
    pub fn take(&self, network: u64, count: u64) -> Share {
        let (mut all, count) = (self.0.lock(), count.clamp(1, 1 << u8::BITS) as usize);
        let streams = all.entry(network).or_default();
        if streams.len() < count && !streams.contains(&0) {
            streams.push(0);
        }
        let least = (0..=u8::MAX).zip(streams).take(count).min_by_key(|(_, streams)| **streams);
        let (number, streams) = least.expect("there is one at least");
        *streams += 1;
        Share { all: self.clone(), network, number }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        let streams = all.get_mut(&self.network).expect("this share is counted");
        streams[usize::from(self.number)] -= 1;
        if streams.iter().all(|&count| count == 0) {
            all.remove(&self.network);
        }
    }
}
