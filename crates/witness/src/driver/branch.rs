//! After a fork, a download would take a node to the other branch unawares.
//!
//! So a node compares its newest tick with its peers' next one before it takes anything from them.
//! Peers may lack that tick, and then the comparison cannot be waited for. History makes it too,
//! whenever it fills a hole, so it is only put off and never skipped.

use super::{Error, feeds};
use crate::{
    replica::{Event, Incident},
    snapshot::offer_of,
};
use commonware_macros::select;
use futures::future::select_all;
use hollowmere_history::History;
use hollowmere_host::Runtime;
use hollowmere_network::Peers;
use hollowmere_protocol::{Certified, Founding, Tick};
use std::{future::pending, sync::Arc, time::Duration};
use tokio::sync::mpsc;

const ASK_INTERVAL: Duration = Duration::from_millis(500);

/// Returns when the node may take ticks or a state from its peers. If it finds a fork, it sends the
/// evidence and never returns.
pub async fn check(
    clock: impl Runtime,
    founding: Arc<Founding>,
    (history, peers): (History, Peers),
    kept: Option<Certified>,
    is_follower: bool,
    events: mpsc::UnboundedSender<Event>,
) {
    // A witness also sees the other branch's cuts, however late its links come up.
    if is_follower && history.newest() > Tick(0) {
        until_a_state_is_offered(&clock, &peers).await;
    }
    let fork = feeds::fork(founding, (history, peers), kept, is_follower);
    if let Ok(Some(fork)) = clock.timeout(feeds::PATIENCE, fork).await {
        let _ = events.send(Event::Forked(fork));
        pending().await
    }
}

/// Resolves if history is given a tick that does not fit its neighbour.
pub async fn seam(history: History) -> Result<Event, Error> {
    let [base, next] = history.fork().await;
    Ok(Event::Forked(Incident::Fork { base, next }))
}

/// Until then there is nothing to download, and silence says nothing about the peers' branch.
async fn until_a_state_is_offered(clock: &impl Runtime, peers: &Peers) {
    let ask = async |peer| {
        loop {
            select! {
                offer = offer_of(peers, peer) => if offer.is_some_and(|ticks| !ticks.is_empty()) {
                    return;
                },
                () = clock.sleep(feeds::PATIENCE) => {},
            }
            clock.sleep(ASK_INTERVAL).await;
        }
    };
    if !peers.ids().is_empty() {
        select_all(Vec::from_iter(peers.ids().iter().map(|&peer| Box::pin(ask(peer))))).await;
    }
}
