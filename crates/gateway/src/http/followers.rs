//! What witnesses do over their links, for followers, who have none.

use super::{Paid, Problem, pay_for};
use crate::{Gateway, occupancy::Visitor};
use axum::{
    Extension,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use hollowmere_network::Topic;
use hollowmere_protocol::{Action, api::Reason, decode, encode};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{sync::oneshot, time::timeout};

pub const FORWARDED_ACTIONS_MAX: usize = 256;
/// Requests in progress, of which one network may have half. Beyond this, the network that has the
/// most loses its newest, so whoever stays within an equal share always gets in.
const ASKS_MAX: u64 = 64;

/// How long a question about the next tick waits for that tick. History holds its own as long.
const HOLD_MAX: Duration = Duration::from_secs(2);

/// One request in progress, until it is dropped.
struct Ask<'a> {
    gateway: &'a Gateway,
    path: [u64; 3],
    /// Is closed when the request loses its place.
    place: oneshot::Receiver<()>,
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
        "lease" => return Ok(gateway.source.answer(Topic::Lease, request).await.into_response()),
        "handovers" => {
            let after = decode(&request).map_err(|_| Reason::Malformed)?;
            let committees = &gateway.source.founding().committees;
            return Ok(encode(&committees.handovers_after(after)).into_response());
        }
        _ => return Err(Problem::not_found("there is no such topic")),
    };
    let answer = async {
        let answer = gateway.source.answer(topic, request);
        let answer = match topic {
            Topic::Inputs | Topic::Certificate => {
                timeout(HOLD_MAX, answer).await.unwrap_or_default()
            }
            _ => answer.await,
        };
        pay_for(answer, &visitor, &gateway.follower_bytes).await
    };
    let mut ask = Ask::new(&gateway, &visitor);
    tokio::select! {
        biased;
        _ = &mut ask.place => {
            gateway.counters.turned_away.fetch_add(1, Relaxed);
            let message = "this network has its share of the requests in progress";
            Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "too_many_requests", message))
        }
        answer = answer => Ok((Extension(Paid), answer).into_response()),
    }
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
    Ok(encode(&gateway.admit_all(actions, visitor).await).into_response())
}

impl<'a> Ask<'a> {
    fn new(gateway: &'a Gateway, visitor: &Visitor) -> Self {
        let (mut asks, path) = (gateway.asks.lock(), visitor.sender.path());
        let (holder, place) = oneshot::channel();
        if asks.weight(&path[..1]) < ASKS_MAX / 2 {
            asks.push(&path, 1, holder);
        }
        if asks.weight(&[]) > ASKS_MAX {
            asks.pop_heaviest();
        }
        Self { gateway, path, place }
    }
}

impl Drop for Ask<'_> {
    fn drop(&mut self) {
        self.gateway.asks.lock().remove(&self.path);
    }
}
