//! Brings the pipeline old ticks, and reads the pages that ticks will need.

use crate::{Recent, replica::Event};
use futures::{
    FutureExt, StreamExt,
    future::OptionFuture,
    stream::{self, FuturesUnordered},
};
use hollowmere_history::{CertifiedInputs, History};
use hollowmere_host::{Runtime, blocking, watch};
use hollowmere_network::Peers;
use hollowmere_ordering::lanes::Batch;
use hollowmere_protocol::Tick;
use hollowmere_state::Execute;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// Reads wait on the disk, not on the processor, so several can overlap.
const PREFETCHES_MAX: usize = 8;
/// One thread takes longer to read a busy tick's pages than all take to execute it.
const TICKS_AT_ONCE: usize = 3;
const BATCHES_AT_ONCE: usize = 32;
/// Waking a thread costs more than the reads of fewer actions.
const ACTIONS_WORTH_A_THREAD: usize = 512;

/// Every certified tick from `from` on: from its own history while that lasts, then from peers.
/// Each tick's pages are read here, while earlier ticks execute.
pub async fn records(
    context: impl Runtime,
    (executor, recent): (Arc<dyn Execute>, watch::Receiver<Arc<Recent>>),
    (history, peers): (History, Peers),
    from: Tick,
    out: mpsc::Sender<Event>,
) {
    let sources = (&history, &peers);
    let ticks = stream::unfold((from, None), move |(number, mut fetch)| async move {
        let (history, peers) = sources;
        let local = if number <= history.newest() { history.inputs(number).await } else { None };
        let is_in_history = local.is_some();
        let tick = match local {
            Some(tick) => {
                fetch = None;
                tick
            }
            None => fetch.get_or_insert_with(|| history.fetch(peers, number)).next().await,
        };
        Some(((tick, is_in_history), (number.next(), fetch)))
    });
    let read_pages = |(tick, is_in_history): (CertifiedInputs, bool)| {
        let (executor, inputs) = (executor.clone(), tick.inputs.clone());
        // A follower has usually executed the tick by now.
        let newest = recent
            .borrow()
            .newest()
            .filter(|it| it.certified.tick() < tick.certified.tick())
            .cloned();
        let reading = newest
            .filter(|_| inputs.len() >= ACTIONS_WORTH_A_THREAD)
            .map(|newest| blocking(&context, move || executor.prefetch(&newest.world, &inputs)));
        OptionFuture::from(reading).map(move |_| Event::Fetched { tick, is_in_history })
    };
    let mut ready = ticks.map(read_pages).buffered(TICKS_AT_ONCE).boxed();
    while let Some(event) = ready.next().await {
        if out.send(event).await.is_err() {
            return;
        }
    }
}

/// Reads the pages that a batch's actions will need, while its cut is still to come.
pub async fn prefetch(
    context: impl Runtime,
    executor: Arc<dyn Execute>,
    recent: watch::Receiver<Arc<Recent>>,
    mut held: mpsc::Receiver<Arc<Batch>>,
) {
    let mut reading = FuturesUnordered::new();
    let mut batches = Vec::new();
    while held.recv_many(&mut batches, BATCHES_AT_ONCE).await > 0 {
        // Batches come in bursts.
        if batches.iter().map(|batch| batch.actions.len()).sum::<usize>() < ACTIONS_WORTH_A_THREAD {
            context.sleep(Duration::from_millis(10)).await;
            batches.extend(std::iter::from_fn(|| held.try_recv().ok()).take(BATCHES_AT_ONCE));
        }
        let batches = std::mem::take(&mut batches);
        // While the witness is behind, these pages would only push out those that it needs sooner.
        let recent = recent.borrow().clone();
        let Some(newest) = recent.newest_if_current().cloned() else { continue };
        let executor = executor.clone();
        let read = move || {
            for batch in batches {
                executor.prefetch(&newest.world, &batch.actions);
            }
        };
        reading.push(blocking(&context, read));
        if reading.len() >= PREFETCHES_MAX {
            reading.next().await;
        }
    }
}
