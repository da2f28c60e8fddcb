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

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
    use hollowmere_history::{Archive, Config};
    use hollowmere_network::Topic;
    use hollowmere_protocol::{Header, Inputs, Receipts, TickRecord, encode};
    use hollowmere_state::catch_up::Answer;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_follower_whose_sources_answer_late_still_finds_the_fork() {
        assert!(finds_the_fork_beside_sources_that_have_only(Tick(2)));
    }

    /// See `docs/reference/assumptions.md`.
    #[test]
    fn a_fork_beyond_a_tick_that_no_source_gives_looks_like_a_hole() {
        assert!(!finds_the_fork_beside_sources_that_have_only(Tick(3)));
    }

    fn finds_the_fork_beside_sources_that_have_only(theirs: Tick) -> bool {
        deterministic::Runner::timed(Duration::from_secs(600)).start(|context| async move {
            let committee = TestCommittee::of(4);
            // No two of these ticks follow each other.
            let history_of = async |name: &str, tick| {
                let config = Config::new(committee.founding.clone(), Archive::memory());
                let config = Config { partition: name.into(), ..config };
                let history = History::open(context.child("history"), config).await.unwrap();
                let (inputs, receipts) = (Inputs::default(), Receipts::new([]));
                let header = Header { tick, ..committee.founding.first_header() };
                let header = Header { inputs: inputs.root(), receipts: receipts.root(), ..header };
                let record =
                    TickRecord::new(committee.certificate(header, 0..3), inputs, &receipts);
                history.append(record.into()).await.unwrap();
                history
            };
            let (own, other) =
                (history_of("own", Tick(1)).await, history_of("other", theirs).await);
            let (clock, up_at) = (context.child("clock"), context.current() + 10 * feeds::PATIENCE);
            let peers = Peers::new(0..2, move |_, topic, request| {
                let (other, is_up) = (other.clone(), clock.current() >= up_at);
                async move {
                    match topic {
                        _ if !is_up => None,
                        Topic::Snapshot => Some(encode(&Answer::Ticks(vec![theirs])).into()),
                        _ => Some(other.answer(request).await),
                    }
                }
            });
            let (founding, (out, mut events)) = (committee.founding, mpsc::unbounded_channel());
            select! {
                () = check(context.child("fork"), founding, (own, peers), None, true, out) => false,
                event = events.recv() => matches!(event, Some(Event::Forked(_))),
            }
        })
    }
}
