//! When a stream's last actions came, so that a round can serve the longest waits first.

use hollowmere_host::time::Instant;
use hollowmere_protocol::Receipt;
use parking_lot::Mutex;

/// More than a player has on its way in three ticks.
const ACTIONS_MAX: usize = 8;

/// Each action's sequence number and arrival.
#[derive(Default)]
pub(crate) struct Arrivals(Mutex<[Option<(u64, Instant)>; ACTIONS_MAX]>);

fn slot(sequence: u64) -> usize {
    (sequence % ACTIONS_MAX as u64) as usize
}

impl Arrivals {
    /// A retry keeps the first time.
    pub fn record(&self, sequence: u64, now: Instant) {
        let known = &mut self.0.lock()[slot(sequence)];
        *known = known.filter(|&(other, _)| other == sequence).or(Some((sequence, now)));
    }

    /// `None` if none of these receipts is for an action of this stream.
    pub fn earliest(&self, receipts: &[Receipt]) -> Option<Instant> {
        let arrival = |receipt: &Receipt| {
            let (sequence, at) = self.0.lock()[slot(receipt.sequence)]?;
            (sequence == receipt.sequence).then_some(at)
        };
        receipts.iter().filter_map(arrival).min()
    }
}
