//! Asks peers which branch they are on.

use crate::replica::Incident;
use futures::{StreamExt, future::ready, stream};
use hollowmere_history::{CertifiedInputs, History, certificate_of};
use hollowmere_network::Peers;
use hollowmere_protocol::{Certified, Founding, Tick};
use std::sync::Arc;

/// Evidence of a fork, unless the peers' next tick follows `base`, or else history's newest. It waits
/// for that tick. The peer that gave it may be on this node's own branch, so a follower, which sees
/// no cuts, then asks a quorum for theirs. One of those is honest, and has signed the other branch.
pub async fn fork(
    founding: Arc<Founding>,
    (history, peers): (History, Peers),
    base: Option<Certified>,
    is_follower: bool,
) -> Option<Incident> {
    let newest = base.as_ref().map_or(history.newest(), Certified::tick);
    let newest = Some(newest).filter(|&tick| tick > Tick(0))?;
    let mut fetch = history.fetch::<CertifiedInputs>(&peers, newest.next());
    let base = match base {
        Some(base) => base,
        None => history.inputs(newest).await?.certified,
    };
    let mut next = fetch.next().await.certified;
    drop(fetch);
    let opinion_count =
        if is_follower { founding.committees.at(newest.next()).quorum() } else { 0 };
    let ask = |&peer| certificate_of(&founding, &peers, peer, newest.next());
    let asks = stream::iter(Vec::from_iter(peers.ids().iter().map(ask)));
    let mut opinions = asks.buffer_unordered(opinion_count).filter_map(ready).take(opinion_count);
    while next.header.previous == base.header.state_hash() {
        next = opinions.next().await?;
    }
    Some(Incident::Fork { base, next })
}
