//! Rebuilds the receipts of old ticks for players, which is the one costly thing that anybody may ask of history.
//!
//! After a halt thousands of players want the same few ticks, each in rising order. So the wanted ticks are
//! rebuilt in sweeps, from low to high, and each rebuild serves all who wait for that tick. The cost follows the
//! number of ticks, whatever the number of players, and nobody waits for longer than one sweep. Recent ticks have a
//! sweep of their own, with every other turn, so that those who browse old history hold up no fate for long.

use crate::{Shared, TickReceipts};
use hollowmere_protocol::{Tick, Verbs};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// Two, so that an archive that is slow with one tick does not stop the rest.
const WORKERS_MAX: usize = 2;
const RECENT_TICKS: u64 = 256;
/// A receipt in memory, with its share of the tree.
const RECEIPT_BYTES: usize = 256;
/// About three times what it takes to check an input and put its receipt in a tree.
const REST_PER_INPUT: Duration = Duration::from_micros(3);

#[derive(Default)]
pub(crate) struct Requests {
    waiters: BTreeMap<Tick, Vec<oneshot::Sender<Arc<TickReceipts>>>>,
    /// The ticks that are being rebuilt.
    busy: Vec<Tick>,
    /// Where the sweeps of the old and of the recent ticks go on.
    next: [Tick; 2],
    is_recent_turn: bool,
    workers: usize,
}

impl Requests {
    /// Claims the next tick that somebody still waits for. Without one, the worker has ended.
    fn claim(&mut self, newest: Tick) -> Option<Tick> {
        self.waiters.retain(|_, waiters| waiters.iter().any(|waiter| !waiter.is_closed()));
        self.is_recent_turn = !self.is_recent_turn;
        let is_recent = |tick: Tick| tick >= newest.saturating_sub(RECENT_TICKS);
        let place = |&tick: &Tick| {
            let is_passed = tick < self.next[usize::from(is_recent(tick))];
            (is_recent(tick) != self.is_recent_turn, is_passed, tick)
        };
        let free = self.waiters.keys().copied().filter(|tick| !self.busy.contains(tick));
        let Some(tick) = free.min_by_key(place) else {
            self.workers -= 1;
            return None;
        };
        self.busy.push(tick);
        self.next[usize::from(is_recent(tick))] = tick.saturating_add(1);
        Some(tick)
    }
}

impl Shared {
    pub(crate) async fn prove(self: &Arc<Self>, tick: Tick) -> Option<Arc<TickReceipts>> {
        let (sender, built) = oneshot::channel();
        {
            let mut wanted = self.wanted.lock();
            if let Some(found) = self.receipts.lock().get(tick) {
                return Some(found);
            }
            wanted.waiters.entry(tick).or_default().push(sender);
            if wanted.workers < WORKERS_MAX {
                wanted.workers += 1;
                self.tasks.spawn("prove", self.clone().sweep());
            }
        }
        built.await.ok()
    }

    async fn sweep(self: Arc<Self>) {
        loop {
            let newest = *self.newest.borrow();
            let Some(tick) = self.wanted.lock().claim(newest) else { return };
            let built = self.verified(tick).await;
            let built = built.map(|(record, certified, receipts)| {
                let verbs = Verbs::of(&record);
                (record.inputs.len(), Arc::new(TickReceipts { certified, receipts, verbs }))
            });
            if let Some((input_count, receipts)) = &built {
                let bytes = input_count * RECEIPT_BYTES + receipts.verbs.memory_bytes();
                self.receipts.lock().insert(tick, receipts.clone(), bytes);
            }
            let waiters = {
                let mut wanted = self.wanted.lock();
                wanted.busy.retain(|&busy| busy != tick);
                wanted.waiters.remove(&tick).unwrap_or_default()
            };
            let Some((input_count, receipts)) = built else { continue };
            for waiter in waiters {
                let _ = waiter.send(receipts.clone());
            }
            self.tasks.sleep(REST_PER_INPUT * input_count as u32).await;
        }
    }
}
