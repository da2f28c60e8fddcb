//! A witness's signed word on how much history it holds, for `hollowmere holders`.
//!
//! A URL does not prove who answers there, and the address list is not trusted. Without a signature,
//! whoever wrote a few of its lines could speak for as many witnesses.

use axum::{Router, extract::DefaultBodyLimit, http::StatusCode, middleware, routing::post};
use bytes::Bytes;
use hollowmere_gateway::refuse_query;
use hollowmere_network::Peers;
use hollowmere_protocol::{
    Founding, Hash, Tick, decode, encode,
    keys::{Namespace, PublicKey, SecretKey, Signature},
};
use hollowmere_witness::Handle;

use crate::remote::Remotes;

const PURPOSE: &str = "hollowmere/holding";

pub fn routes(handle: Handle, key: SecretKey) -> Router {
    let namespace = Namespace::new(PURPOSE, &handle.founding().id());
    let asked = handle.clone();
    let itself = Peers::new(0..1, move |_, topic, request| {
        let handle = asked.clone();
        async move { Some(handle.answer(topic, request).await) }
    });
    // All who wait share one listing of the archive, so no crowd can keep a leaver from its answer.
    let answer = async move |challenge: Bytes| {
        let challenge: Hash = decode(&challenge).or(Err(StatusCode::BAD_REQUEST))?;
        let whole = hollowmere_history::whole_through(&itself, 0).await;
        let whole = whole.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        let whole = if are_shared_ticks_safe(&handle) { whole } else { Tick(0) };
        let signature = key.sign(&namespace, &encode(&(challenge, whole)));
        Ok::<_, StatusCode>(encode(&(whole, key.public(), signature)))
    };
    let limit = DefaultBodyLimit::max(size_of::<Hash>());
    let route = post(answer).layer(limit).route_layer(middleware::from_fn(refuse_query));
    Router::new().route("/v1/peer/holding", route)
}

/// History counts a shared tick as held. A leaver's fragments of it may go only on the evidence that a
/// seat would need: the pledges of the newest committee, in a world that is running.
fn are_shared_ticks_safe(handle: &Handle) -> bool {
    let since = handle.founding().committees.newest().first_tick();
    handle.history_status().is_some()
        && handle.sharing_status().is_none_or(|status| {
            status.whole_from <= Tick(1) || status.is_safe_since(since) && handle.has_lease()
        })
}

/// Who answers there, and up to which tick it holds all history. The caller sets a time limit.
pub async fn ask(
    remotes: &Remotes,
    remote: usize,
    founding: &Founding,
) -> Option<(PublicKey, Tick)> {
    let challenge = Hash(rand::random());
    let answer = remotes.post(remote, "holding", encode(&challenge).into()).await?;
    let (whole, key, signature): (Tick, PublicKey, Signature) = decode(&answer).ok()?;
    let namespace = Namespace::new(PURPOSE, &founding.id());
    key.verify(&namespace, &encode(&(challenge, whole)), &signature).then_some((key, whole))
}
