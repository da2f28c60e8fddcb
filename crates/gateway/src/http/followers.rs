//! What witnesses do over their links, for followers, who have none.

use super::Problem;
use crate::{Gateway, Millis, server::Visitor};
use axum::{
    Extension,
    extract::{Path, State},
};
use bytes::Bytes;
use hollowmere_network::Topic;
use hollowmere_protocol::{Action, api::Reason, decode, encode};
use std::{sync::Arc, time::Duration};

/// With the limit on requests, that is fewer signature checks than one address's streams can ask for.
pub const FORWARDED_ACTIONS_MAX: usize = 256;

pub(super) async fn answer(
    State(gateway): State<Arc<Gateway>>,
    Extension(visitor): Extension<Visitor>,
    Path(topic): Path<String>,
    request: Bytes,
) -> Result<Bytes, Problem> {
    let topic = match topic.as_str() {
        "history" => Topic::History,
        "snapshot" => Topic::Snapshot,
        "actions" => return admit_all(&gateway, &request).await,
        _ => return Err(Problem::not_found("there is no such topic")),
    };
    let ask = gateway.addresses.ask(visitor.address, gateway.now());
    let ask = ask.ok_or_else(|| gateway.turn_away())?;
    let _turn = gateway.followers.try_acquire().map_err(|_| Reason::Busy)?;
    let answer = gateway.source.answer(topic, request).await;
    wait_until(&gateway, ask.own_turn(answer.len(), gateway.now())).await;
    wait_until(&gateway, ask.shared_turn(answer.len(), gateway.now())).await;
    Ok(answer)
}

async fn wait_until(gateway: &Gateway, turn: Millis) {
    if let wait @ 1.. = turn.saturating_sub(gateway.now()) {
        tokio::time::sleep(Duration::from_millis(wait)).await;
    }
}

/// A follower is trusted no more than a player: each action goes through the door.
async fn admit_all(gateway: &Gateway, request: &[u8]) -> Result<Bytes, Problem> {
    let actions: Vec<Action> = decode(request).map_err(|_| Reason::Malformed)?;
    if actions.len() > FORWARDED_ACTIONS_MAX {
        return Err(Reason::Oversized.into());
    }
    let mut refusals = Vec::new();
    for action in actions {
        let refusal = gateway.admit(action, &gateway.recent()).err();
        refusals.push(refusal.inspect(|&reason| gateway.count_refusal(reason)));
        if refusals.len().is_multiple_of(16) {
            tokio::task::yield_now().await;
        }
    }
    Ok(encode(&refusals).into())
}
