//! Keeps history growing while a witness has no state to execute on.

use super::PATIENCE;
use crate::replica::POLL_INTERVAL;
use commonware_macros::select;
use futures::{StreamExt, future::try_join_all, stream};
use hollowmere_history::{DiskError, History};
use hollowmere_host::{Runtime, time, watch};
use hollowmere_network::Peers;
use hollowmere_protocol::{Tick, TickRecord};
use std::{pin::pin, sync::Arc, time::Duration};

/// So many copied records share a sync.
const RECORDS_AT_ONCE: usize = 32;
/// A copy that has got nothing for so long may start afresh. It doubles, so that slow answers do arrive.
const SILENCE_FIRST: Duration = Duration::from_secs(2);

/// For a witness that does not execute: copies every tick after `passable` from peers to history, so
/// that the witness may pass it. Ends only if the disk fails.
///
/// `served` names the snapshot that peers are serving to a download, if any.
pub async fn copy(
    context: impl Runtime,
    (history, peers): (History, Peers),
    (passable, certified): (watch::Receiver<Tick>, watch::Receiver<Tick>),
    served: impl Fn() -> Option<Tick>,
) -> DiskError {
    let passable = || *passable.borrow();
    // Until a peer has said how far the world is, the next tick may be ages old. One that has lost its
    // log never says so.
    let mut waited = Duration::ZERO;
    while *certified.borrow() <= passable() && waited < PATIENCE {
        context.sleep(POLL_INTERVAL).await;
        if !peers.table().live(time::instant(&context)).is_empty() {
            waited += POLL_INTERVAL;
        }
    }
    let (mut last_served, mut silence_max) = (None, SILENCE_FIRST);
    loop {
        let (mut copied, mut copied_at) = (passable(), time::instant(&context));
        let fetch = history.fetch::<Arc<TickRecord>>(&peers, copied.next());
        let records = stream::unfold(fetch, async |mut it| Some((it.next().await, it)));
        let mut records = pin!(records.ready_chunks(RECORDS_AT_ONCE));
        // It starts afresh once it is far behind, or stands before a tick that is no longer needed.
        while passable() <= copied + RECORDS_AT_ONCE as u64
            && (passable() <= copied || time::instant(&context) < copied_at + PATIENCE)
        {
            // Peers answer again, and the fetch would go on waiting for answers that were lost.
            if served().is_some_and(|tick| last_served.replace(tick) != Some(tick))
                && time::instant(&context) >= copied_at + silence_max
            {
                silence_max *= 2;
                break;
            }
            let arrived = select! {
                arrived = records.next() => arrived.expect("fetching never ends"),
                () = context.sleep(POLL_INTERVAL) => continue,
            };
            copied += arrived.len() as u64;
            let appends = Vec::from_iter(arrived.into_iter().map(|it| history.append(it)));
            if let Err(error) = try_join_all(appends).await {
                return error;
            }
            copied_at = time::instant(&context);
        }
    }
}
