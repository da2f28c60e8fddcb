//! Looking back: a tick's actions with their proof, and the index's hints of where to look.

use super::{
    Problem, json, json_response,
    routes::{Answer, Parts, Problems, Shared, in_tree},
    words::Words,
};
use crate::{Gateway, limits::REQUEST_MESSAGES, occupancy::Visitor};
use axum::{Extension, Json, extract::State, response::Response};
use hollowmere_index::Index;
use hollowmere_protocol::{ActionId, ActionsProof, EntityId, Tick, api::Reason, encode};

/// What a page costs beyond its request. A full one takes twice as long as an entity, and its outcomes may grow.
const PAGE_REQUESTS: u64 = 5;
/// What a lookup costs, in ticks read from history. That allows 200 a second in all, which the index's
/// one reader keeps up with. So lookups wait in the fair queue, and not in the reader's.
const LOOKUP_TICKS: u64 = 100;

/// A page of a tick's applied actions
///
/// All of those of the citizens from `from` on, up to `through` or to the citizen who brings the page
/// to 50 actions. The proof also shows that none was left out.
#[utoipa::path(get, path = "/v1/ticks/{tick}/actions/{from}/{through}",
    params(("tick" = u64, Path, example = 1), ("from" = u32, Path, example = 0), ("through" = u32, Path, example = 16777215)),
    responses((status = 200, description = "Maybe none", body = json::Actions), Problems))]
pub(super) async fn actions(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<(Tick, EntityId, EntityId)>,
) -> Result<Response, Problem> {
    let (tick, from, through) = parts?.0;
    if from > in_tree(through)? {
        return Err(Problem::not_found("the range ends before it begins"));
    }
    gateway.check_certified(tick).await?;
    gateway.messages.pay(&visitor, PAGE_REQUESTS * REQUEST_MESSAGES).await;
    let past = gateway.read_past(&visitor, tick).await.ok_or_else(Problem::no_history)?;
    let page =
        ActionsProof::new(&past.certified.header, (&past.receipts, &past.verbs), from, through);
    let page = page.ok_or_else(Problem::no_history)?;
    let (certificate, through) = (past.certified.certificate().clone(), page.through);
    drop(past);
    let proof = encode(&page);
    let _held = visitor.hold(2 * proof.len() as u64, &[]);
    let words = Words::of_each(page.actions.len(), move |describer, at| {
        json::AppliedAction::new(describer, &page.actions[at])
    });
    let words = Words { calls_each: 2, ..words };
    let answer = move |actions| json::Actions { certificate, through, actions, proof };
    Ok(json_response(gateway.answer_in_words(&visitor, words, answer).await?))
}

/// What this node's index covers, and who else keeps one
#[utoipa::path(get, path = "/v1/index",
    responses((status = 200, description = "Its own word", body = json::Indexes), Problems))]
pub(super) async fn indexes(State(gateway): Shared) -> Json<json::Indexes> {
    let covered = gateway.config.index.as_deref().map(Index::covered).and_then(covered);
    let is_kept = gateway.config.index.is_some();
    Json(json::Indexes { is_kept, covered, others: super::publishable(&gateway.config.indexes) })
}

/// Where to look for an action
///
/// Only a hint: fetch that tick's actions for that citizen. An empty answer proves nothing.
#[utoipa::path(get, path = "/v1/index/actions/{id}",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$")),
    responses((status = 200, description = "At most 4 places", body = json::Places), Problems))]
pub(super) async fn places(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<ActionId>,
) -> Answer<json::Places> {
    let (id, index) = (parts?.0, gateway.index(&visitor).await?);
    let newest = gateway.recent().newest().ok_or(Reason::NotReady)?.certified.tick();
    let found = index.places(id, newest).await.ok_or(Reason::NotReady)?;
    let (covered, places) = (covered(found.searched), found.items.into_iter());
    let places = places.map(|it| json::Place { tick: it.tick.0, citizen: it.citizen }).collect();
    Ok(Json(json::Places { covered, places }))
}

/// The last ticks in which a citizen acted
///
/// Only hints: fetch each tick's actions for that citizen. The answer waits up to 2 s for `through`.
#[utoipa::path(get, path = "/v1/index/citizens/{citizen}/{through}",
    params(("citizen" = u32, Path, example = 0), ("through" = u64, Path, example = 1)),
    responses((status = 200, description = "At most 10, newest first", body = json::Ticks), Problems))]
pub(super) async fn ticks(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<(EntityId, Tick)>,
) -> Answer<json::Ticks> {
    let ((citizen, through), index) = (parts?.0, gateway.index(&visitor).await?);
    let found = index.ticks(citizen, through).await.ok_or(Reason::NotReady)?;
    let ticks = found.items.iter().map(|it| it.0).collect();
    Ok(Json(json::Ticks { covered: covered(found.searched), ticks }))
}

fn covered(range: std::ops::Range<Tick>) -> Option<json::Covered> {
    let range = Some(range).filter(|range| !range.is_empty())?;
    Some(json::Covered { first: range.start.0, newest: range.end.0 - 1 })
}

impl Gateway {
    /// The index, once the visitor has paid for one lookup.
    async fn index(&self, visitor: &Visitor) -> Result<&Index, Problem> {
        let message = "this node keeps no index; /v1/index may name one that does";
        let index = self.config.index.as_deref();
        let index = index.ok_or_else(|| Problem::not_found(message))?;
        self.old_ticks.pay(visitor, LOOKUP_TICKS).await;
        Ok(index)
    }
}
