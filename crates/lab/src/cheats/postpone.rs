//! Messages that a cheat sends, or hears, a chosen number of hops late.

use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::Clock;
use futures::{StreamExt, channel::mpsc};
use hollowmere_host::time::WallClock;
use hollowmere_network::{Channel, Deliver, To, envelope};
use hollowmere_protocol::{Tick, WitnessId};

use super::Cheater;
use crate::workload::Network;

/// The least that a witness takes a hop to be.
const HOP_MIN_MS: f64 = 100.0;

/// A message that waits for so many hops, from a tick's boundary or else from now.
pub struct Postponed {
    since: Option<Tick>,
    hops: f64,
    route: Route,
    channel: Channel,
    message: Bytes,
}

pub enum Route {
    Out(Vec<WitnessId>),
    /// To its honest self, from this peer.
    In(WitnessId),
    /// A spoiler's bid, whose way depends on how long this tick has waited.
    AsHeir(Tick),
}

pub async fn run(
    clock: &(impl Clock + WallClock),
    cheater: &Cheater,
    network: Network,
    postponed: mpsc::UnboundedReceiver<Postponed>,
) {
    // On a map, what counts is the hop that reaches a quorum.
    let (own, peers) = (cheater.faults.witness().into(), 0..cheater.founding.size());
    let mut round_trips_ms =
        Vec::from_iter(peers.map(|peer| network.round_trip_ms_between(own, peer)));
    round_trips_ms.sort_by(f64::total_cmp);
    let hop_ms = (round_trips_ms[cheater.founding.quorum() - 1] / 2.0).max(HOP_MIN_MS);
    let release = |Postponed { since, hops, route, channel, message }| async move {
        let now_ms = clock.wall().0;
        let since_ms = since.map_or(now_ms, |tick| cheater.founding.boundary_ms(tick).min(now_ms));
        let due_ms = since_ms + (hops * hop_ms) as u64;
        clock.sleep(Duration::from_millis(due_ms.saturating_sub(now_ms))).await;
        match route {
            Route::Out(peers) => cheater.send_to(&peers, channel, &message),
            Route::AsHeir(tick) => {
                let waited_ms = now_ms.saturating_sub(cheater.founding.boundary_ms(tick));
                cheater.spoil_as_heir(message, waited_ms as f64 / hop_ms);
            }
            Route::In(from) => {
                cheater.inbox.deliver(from, channel, envelope::wrap(cheater.epoch(), message))
            }
        }
    };
    postponed.for_each_concurrent(None, release).await;
}

impl Cheater {
    pub(super) fn send_to(&self, peers: &[WitnessId], channel: Channel, message: &Bytes) {
        for &peer in peers {
            self.outbox.send(To::One(peer), channel, message.clone());
        }
    }

    pub(super) fn postpone(
        &self,
        since: Option<Tick>,
        hops: f64,
        route: Route,
        channel: Channel,
        message: Bytes,
    ) {
        if let Some(postponed) = self.postponed.get() {
            let _ = postponed.unbounded_send(Postponed { since, hops, route, channel, message });
        }
    }
}
