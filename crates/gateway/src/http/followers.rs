//! What witnesses do over their links, for followers, who have none.

use super::{Paid, Problem, hold};
use crate::{Fair, Gateway, Sender, clock::now, occupancy::Visitor};
use axum::{
    Extension,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use hollowmere_network::Topic;
use hollowmere_protocol::{Action, api::Reason, decode, decode_first, encode};
use hollowmere_witness::snapshot;
use parking_lot::Mutex;
use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{sync::oneshot, time::timeout};

pub const FORWARDED_ACTIONS_MAX: usize = 256;
/// Requests in progress, of which one network may have half. Beyond this, the network that has the
/// most loses its newest, so whoever stays within an equal share always gets in.
const ASKS_MAX: u64 = 64;
/// No network loses any of so many, which are enough to follow the world, however many others ask.
/// The limits on connections and on memory bound those.
const ASKS_SURE: u64 = 6;
/// Reading is cheaper than sending, but a short answer must not be a way to read for free.
const READ_BYTES_PER_BYTE: usize = 4;

/// Whoever asks for one of so many newest ticks counts as a follower.
const FOLLOWED_TICKS: u64 = 256;

/// How long a question about the next tick waits for that tick. History holds its own as long.
const HOLD_MAX: Duration = Duration::from_secs(2);

/// Tells followers that this process is another than the one that admitted their actions.
static RUN: LazyLock<u64> = LazyLock::new(rand::random);

/// The places of requests in progress.
pub(crate) type Asks = Arc<Mutex<Fair<oneshot::Sender<()>>>>;

/// One request in progress, until it is dropped.
pub(super) struct Ask {
    all: Asks,
    /// The sender's path, and a number of its own, since one stream can have several requests.
    path: [u64; 4],
    /// Is closed when the request loses its place.
    place: oneshot::Receiver<()>,
}

/// The most that an honest request needs. A relay passes on nothing longer, and no other topic.
pub(super) fn request_bytes_max(topic: &str) -> Result<usize, Problem> {
    match topic {
        "actions" => Ok(FORWARDED_ACTIONS_MAX * 2 * Action::VERB_BYTES_MAX),
        "snapshot" => Ok(snapshot::REQUEST_BYTES_MAX),
        "history" | "inputs" | "certificate" | "hops" | "lease" | "handovers" | "fullness" => {
            Ok(256)
        }
        // The program adds these to a witness's port.
        "holding" | "retired" | "turnout" => Ok(256),
        _ => Err(no_such_topic()),
    }
}

fn no_such_topic() -> Problem {
    Problem::not_found("there is no such topic")
}

pub(super) async fn answer(
    State(gateway): State<Arc<Gateway>>,
    Extension(visitor): Extension<Visitor>,
    Path(topic): Path<String>,
    request: Bytes,
) -> Result<Response, Problem> {
    let topic = match topic.as_str() {
        "history" => Topic::History,
        "snapshot" => Topic::Snapshot,
        "inputs" => Topic::Inputs,
        "certificate" => Topic::Certificate,
        "actions" => return admit_all(&gateway, &visitor, request).await,
        "hops" => {
            let way = (gateway.source().hops(), gateway.source().has_lease());
            let answer = if request.is_empty() { encode(&way) } else { encode(&(way, *RUN)) };
            return Ok(answer.into_response());
        }
        "lease" => return Ok(gateway.source().answer(Topic::Lease, request).await.into_response()),
        "fullness" => return Ok(encode(&gateway.source().fullness().ask()).into_response()),
        "handovers" => {
            let after = decode(&request).map_err(|_| Reason::Malformed)?;
            let committees = &gateway.founding().committees;
            return Ok(encode(&committees.handovers_after(after)).into_response());
        }
        _ => return Err(no_such_topic()),
    };
    let is_snapshot = topic == Topic::Snapshot;
    let cost_min = if is_snapshot { snapshot::COST_PER_REQUEST_BYTE * request.len() } else { 0 };
    let class = gateway.class_of(topic, &request, &visitor.sender);
    let answer = async {
        if topic == Topic::History {
            return gateway.source().answer_from_history(request).await;
        }
        let answer = gateway.source().answer(topic, request);
        match topic {
            Topic::Snapshot => (answer.await, 0),
            _ => (timeout(HOLD_MAX, answer).await.unwrap_or_default(), 0),
        }
    };
    let mut ask = Ask::new(&gateway.asks, &visitor.sender);
    if let Some((answer, read_bytes)) = ask.unless_displaced(answer).await {
        let cost = answer.len().max(read_bytes / READ_BYTES_PER_BYTE).max(cost_min) as u64;
        let (answer, payer, path) =
            (hold(answer, &visitor), gateway.clone(), visitor.sender.path());
        let bytes = answer.len() as u64;
        // The work is done, so the place stays taken until it is paid for, even if the connection goes.
        let paying = tokio::spawn(async move {
            let pay = async {
                payer.follower_bytes.pay_as(class, path, cost).await;
                // The newest tick is for a follower's own running streams.
                if matches!(topic, Topic::Inputs | Topic::Certificate) {
                    payer.config.uplink.spend(bytes, now());
                } else {
                    payer.delivery.pay_for_follower(path, bytes).await;
                }
            };
            ask.unless_displaced(pay).await
        });
        if let Ok(Some(())) = paying.await {
            return Ok((Extension(Paid), answer).into_response());
        }
    }
    gateway.counters.turned_away.fetch_add(1, Relaxed);
    let message = "this network has its share of the requests in progress";
    Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "too_many_requests", message))
}

/// A follower is trusted no more than a player: each action goes through the door.
async fn admit_all(
    gateway: &Gateway,
    visitor: &Visitor,
    request: Bytes,
) -> Result<Response, Problem> {
    let actions: Vec<Action> = decode(&request).map_err(|_| Reason::Malformed)?;
    drop(request);
    if actions.len() > FORWARDED_ACTIONS_MAX {
        return Err(Reason::Oversized.into());
    }
    // An empty batch is a follower's probe.
    if actions.is_empty() && !gateway.source().takes_actions() {
        return Ok(encode(&vec![Some(Reason::NotReady)]).into_response());
    }
    Ok(encode(&gateway.admit_all(actions, visitor).await).into_response())
}

impl Gateway {
    /// Only a follower has a pace to keep. So each network has a share of the rate for the newest ticks and for
    /// snapshots, and all readers of older ticks together have one more.
    fn class_of(&self, topic: Topic, mut request: &[u8], sender: &Sender) -> u64 {
        let newest = self.feed().ticks().newest_tick().unwrap_or_default();
        let is_old = |tick| newest.since(tick) > FOLLOWED_TICKS;
        let reads_old = topic == Topic::History && decode_first(&mut request).is_ok_and(is_old);
        if reads_old { u64::MAX } else { sender.origin.network() }
    }
}

impl Ask {
    pub fn new(all: &Asks, sender: &Sender) -> Self {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let [network, address, connection] = sender.path();
        let path = [network, address, connection, COUNT.fetch_add(1, Relaxed)];
        let mut asks = all.lock();
        let (holder, place) = oneshot::channel();
        if asks.weight(&path[..1]) < ASKS_MAX / 2 {
            asks.push(&path, 1, holder);
        }
        if asks.weight(&[]) > ASKS_MAX && asks.weight_max() > ASKS_SURE {
            asks.pop_heaviest();
        }
        Self { all: all.clone(), path, place }
    }

    pub async fn unless_displaced<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.place => None,
            done = work => Some(done),
        }
    }
}

impl Drop for Ask {
    fn drop(&mut self) {
        self.all.lock().remove(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_that_ends_takes_no_other_of_its_connection_with_it() {
        let (all, sender) =
            (Asks::default(), Sender::new(std::net::IpAddr::from([127, 0, 0, 1]).into(), 0));
        let [first, mut second] = [(); 2].map(|()| Ask::new(&all, &sender));
        drop(first);
        assert_eq!(second.unless_displaced(async {}).await, Some(()));
        drop(second);
        assert!(all.lock().is_empty());
    }
}
