//! One handler for each route. The OpenAPI description is made from them.

use super::{Problem, explorer, json, json_response, scenes::scene_for, words::Words};
use crate::{Gateway, SavedTick, occupancy::Visitor};
use axum::{
    Extension, Json,
    extract::{
        Path, State,
        rejection::{JsonRejection, PathRejection},
    },
    http::StatusCode,
    response::Response,
};
use futures::{StreamExt, TryStreamExt, stream};
use hollowmere_protocol::{
    Action, ActionError, Area, Certified, ENTITY_DEPTH, EntityId, Fate, FateProof, FoundingRecord,
    Hash, PageProof, Receipts, ReceiptsProof, Tick, api::Reason, decode, encode,
};
use hollowmere_state::Describer;
use hollowmere_witness::PhaseLabel;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::SystemTime,
};
use utoipa::{IntoResponses, OpenApi};
use utoipa_axum::{router::OpenApiRouter, routes};

/// History's sweep passes a reader that asks for a tick only once it has the one before.
const FATE_TICKS_AHEAD: usize = 8;

pub(super) type Shared = State<Arc<Gateway>>;
pub(super) type Parts<T> = Result<Path<T>, PathRejection>;
pub(super) type Answer<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Hollowmere",
        description = "A witness's public port. It serves certified ticks only, with proofs that \
            need only the founding record and /v1/handovers. Bytes are hex. \
            The proofs, and the WebSocket at \
            /v1/stream, are specified in docs/reference/protocol.md."
    ),
    components(schemas(json::Error))
)]
struct Description;

#[derive(IntoResponses)]
#[allow(dead_code, reason = "only its description is used")]
pub(super) enum Problems {
    /// The request is malformed, or has a query parameter.
    #[response(status = 400)]
    Malformed(json::Error),
    /// This witness has no such thing, which proves nothing.
    #[response(status = 404)]
    NotFound(json::Error),
    /// The address or the citizen is over its limit.
    #[response(status = 429)]
    TooMany(json::Error),
    /// This witness is busy, not ready, or lacks the history: try another.
    #[response(status = 503)]
    Unavailable(json::Error),
}

pub fn described() -> OpenApiRouter<Arc<Gateway>> {
    OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(founding))
        .routes(routes!(handovers))
        .routes(routes!(status))
        .routes(routes!(newest_tick))
        .routes(routes!(tick))
        .routes(routes!(receipts))
        .routes(routes!(submit))
        .routes(routes!(fate))
        .routes(routes!(entity))
        .routes(routes!(page))
        .routes(routes!(scene))
        .routes(routes!(viewed_scene))
        .routes(routes!(explorer::actions))
        .routes(routes!(explorer::indexes))
        .routes(routes!(explorer::places))
        .routes(routes!(explorer::ticks))
}

/// The founding record
///
/// Check its hash against a world id that you trust.
#[utoipa::path(get, path = "/v1/founding",
    responses((status = 200, description = "The record", body = Object), Problems))]
async fn founding(State(gateway): Shared) -> Json<FoundingRecord> {
    Json(FoundingRecord::clone(gateway.founding()))
}

/// The chain of hand-overs
///
/// Oldest first. It leads from the founding record to the committee of any tick.
#[utoipa::path(get, path = "/v1/handovers",
    responses((status = 200, description = "Maybe none", body = Vec<json::Handover>), Problems))]
async fn handovers(State(gateway): Shared) -> Answer<Vec<json::Handover>> {
    // A node that is still catching up may know only the start of the chain.
    gateway.feed().ticks().current_tick().ok_or(Reason::NotReady)?;
    Ok(Json(json::Handover::chain(&gateway.founding().committees)))
}

impl Gateway {
    /// Where players are told that they can go.
    pub(super) fn gateways(&self) -> Vec<String> {
        let (committees, newest) = (&self.founding().committees, self.feed().ticks().newest_tick());
        let mut gateways = super::publishable(&self.config.gateways);
        let first_open = committees.at(newest.unwrap_or_default()).epoch();
        let open = committees.iter().filter(|it| it.epoch() >= first_open);
        let seated: Vec<_> = open.flat_map(|it| it.cards()).map(|card| &card.name).collect();
        gateways
            .retain(|url| self.config.owners.get(url).is_none_or(|name| seated.contains(&name)));
        let newcomers = committees.newcomers().map(|change| change.url.clone());
        let of_relay = self.upstream().into_iter().flat_map(|it| it.gateways());
        let of_sentry = self.config.sentry.iter().flat_map(|it| it.gateways.lock().clone());
        for url in newcomers.chain(of_relay).chain(of_sentry) {
            if !url.is_empty() && !gateways.contains(&url) {
                gateways.push(url);
            }
        }
        gateways
    }
}

/// How this witness is doing
#[utoipa::path(get, path = "/v1/status",
    responses((status = 200, description = "Its own word", body = json::Status), Problems))]
async fn status(State(gateway): Shared) -> Json<json::Status> {
    let is_current = gateway.feed().confirm().await;
    let (founding, recent) = (gateway.founding(), gateway.feed().ticks());
    let (status, newest) = (gateway.summary(), recent.newest_tick());
    let age = |tick| SystemTime::now().duration_since(founding.boundary(tick)).unwrap_or_default();
    let load = gateway.load();
    Json(json::Status {
        world: founding.id(),
        witness: gateway.seat(),
        leader: status.leader,
        ready: is_current && recent.current_tick().is_some() && status.takes_actions,
        phase: status.phase,
        newest: newest.map(|tick| tick.0),
        age_ms: newest.map(|tick| age(tick).as_millis() as u64),
        players: gateway.counters.players.load(Relaxed),
        places: load.attendance.places,
        in_line: load.attendance.in_line,
        busy: load.is_busy,
        gateways: gateway.gateways(),
    })
}

/// The newest certified tick
#[utoipa::path(get, path = "/v1/ticks/newest",
    responses((status = 200, description = "Its certificate", body = json::Tick), Problems))]
async fn newest_tick(State(gateway): Shared) -> Answer<json::Tick> {
    gateway.confirm().await?;
    let recent = gateway.feed().ticks();
    let newest = recent.current_tick().and_then(|tick| recent.get(tick)).ok_or(Reason::NotReady)?;
    Ok(Json(json::Tick::new(newest.certified(), gateway.founding())))
}

/// Any certified tick
#[utoipa::path(get, path = "/v1/ticks/{tick}", params(("tick" = u64, Path, example = 1)),
    responses((status = 200, description = "Its certificate", body = json::Tick), Problems))]
async fn tick(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<Tick>,
) -> Answer<json::Tick> {
    let tick = parts?.0;
    // A leaver has no state any more, and knows nothing of the ticks that it lacks.
    if gateway.newest_held().is_err() && gateway.source().status().phase == PhaseLabel::Retired {
        let past = gateway.read_past(&visitor, tick).await.ok_or(Reason::NotReady)?;
        return Ok(Json(json::Tick::new(&past.certified, gateway.founding())));
    }
    gateway.newest_held()?;
    let certified = match gateway.certificate(tick) {
        Some(certified) => certified,
        None => gateway.receipts(tick, 0, &visitor).await?.0,
    };
    Ok(Json(json::Tick::new(&certified, gateway.founding())))
}

/// All of a citizen's receipts in a tick
#[utoipa::path(get, path = "/v1/ticks/{tick}/receipts/{citizen}",
    params(("tick" = u64, Path, example = 1), ("citizen" = u32, Path, example = 0)),
    responses((status = 200, description = "Maybe none", body = json::Receipts), Problems))]
async fn receipts(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<(Tick, EntityId)>,
) -> Result<Response, Problem> {
    let (tick, citizen) = parts?.0;
    let (certified, proof) = gateway.receipts(tick, in_tree(citizen)?, &visitor).await?;
    let (certificate, bytes) = (certified.certificate().clone(), encode(&proof));
    let _held = visitor.hold(2 * bytes.len() as u64, &[]);
    let words = Words::of_each(proof.receipts.len(), move |describer, at| {
        json::Receipt::new(describer, &proof.receipts[at])
    });
    let answer = |receipts| json::Receipts { certificate, receipts, proof: bytes };
    Ok(json_response(gateway.answer_in_words(&visitor, words, answer).await?))
}

/// Submit a signed action
///
/// Sending the same action again, to any witness, is always safe.
#[utoipa::path(post, path = "/v1/actions", request_body = json::SignedAction, responses(
    (status = 202, description = "Admitted", body = json::Admitted),
    (status = 403, description = "`forged` or `unauthorised`", body = json::Error),
    (status = 409, body = json::Error,
        description = "`other_world`, `expired`, `number_used`, `too_early` or `duplicate`"),
    (status = 413, description = "`oversized`", body = json::Error),
    Problems,
))]
async fn submit(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    body: Result<Json<json::SignedAction>, JsonRejection>,
) -> Result<(StatusCode, Json<json::Admitted>), Problem> {
    let action = Action::from(body?.0);
    let fate = format!("/v1/fate/{}", hex::encode(encode(&action)));
    let admitted = json::Admitted { action: action.id(), fate };
    match gateway.admit(action, &visitor).await {
        Some(reason) => Err(reason.into()),
        None => Ok((StatusCode::ACCEPTED, Json(admitted))),
    }
}

/// What became of an action
///
/// Any witness can tell, also long afterwards. It reads at most the 101 ticks of the action's life.
#[utoipa::path(get, path = "/v1/fate/{action}",
    params(("action" = String, Path, description = "The whole encoded action, in hex")),
    responses((status = 200, description = "Its fate so far", body = json::Fate), Problems))]
async fn fate(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<String>,
) -> Result<Response, Problem> {
    let action = hex::decode(parts?.0).ok().and_then(|bytes| decode::<Action>(&bytes).ok());
    let action = action.ok_or_else(|| Problem::not_found("this is not the hex of an action"))?;
    // Here it would be proved to have expired, though it may have applied in its own world.
    if matches!(action.check_form(gateway.founding()), Err(ActionError::OtherWorld)) {
        return Err(Problem::not_found("the action is for another world"));
    }
    let citizen = in_tree(action.citizen)?;
    gateway.newest_held()?;
    let (mut ticks, mut next) = (Vec::new(), FateProof::first_tick(&action));
    let tell = async |fate: Option<Fate>, proof: Vec<u8>| {
        let (action, _held) = (action.clone(), visitor.hold(proof.len() as u64, &[]));
        let answer =
            move |it: Describer| json::Fate::new(it, &action, fate.as_ref(), proof.clone());
        Ok(json_response(gateway.answer_in_a_word(&visitor, answer).await?))
    };
    // To say that it is pending is to speak of the present.
    for needs_present in [false, true] {
        if needs_present {
            gateway.confirm().await?;
        }
        let held = next.through(action.expiry.min(gateway.newest_held()?.certified.tick()));
        let reads = stream::iter(held).map(|tick| gateway.receipts(tick, citizen, &visitor));
        let mut reads = reads.buffered(FATE_TICKS_AHEAD);
        loop {
            let _held = visitor.hold(borsh::object_length(&ticks).unwrap_or(0) as u64, &[]);
            let Some((certified, receipts)) = reads.try_next().await? else { break };
            let fate = Fate::in_tick(&action, certified.tick(), &receipts.receipts);
            if matches!(fate, Some(Fate::Applied { .. } | Fate::Displaced { .. })) {
                ticks.clear();
            }
            ticks.push((certified.header, receipts));
            next = certified.tick().next();
            let Some(fate) = fate else { continue };
            let proof = encode(&FateProof { certificate: certified.certificate().clone(), ticks });
            drop((reads, _held));
            return tell(Some(fate), proof).await;
        }
    }
    tell(None, Vec::new()).await
}

/// An entity, or that its id is vacant
#[utoipa::path(get, path = "/v1/entities/{id}", params(("id" = u32, Path, example = 0)),
    responses((status = 200, description = "In the newest tick", body = json::Entity), Problems))]
async fn entity(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<EntityId>,
) -> Result<Response, Problem> {
    let (id, saved) = (in_tree(parts?.0)?, gateway.newest().await?);
    let (proof, page_count) = (saved.world.prove_entity(id), saved.world.page_hashes(id).len());
    let certificate = saved.certified.certificate().clone();
    drop(saved);
    let answer = move |describer: Describer| json::Entity {
        certificate: certificate.clone(),
        id,
        record: describer.entity(&proof.record),
        account: describer.account(&proof.record),
        page_count,
        proof: encode(&proof),
    };
    Ok(json_response(gateway.answer_in_a_word(&visitor, answer).await?))
}

/// One of an entity's pages
#[utoipa::path(get, path = "/v1/entities/{id}/pages/{number}",
    params(("id" = u32, Path, example = 0), ("number" = u32, Path, example = 0)),
    responses((status = 200, description = "In the newest tick", body = json::Page), Problems))]
async fn page(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<(EntityId, u32)>,
) -> Result<Response, Problem> {
    let ((id, number), saved) = (parts?.0, gateway.newest().await?);
    let (id, world) = (in_tree(id)?, saved.world.clone());
    let read = tokio::task::spawn_blocking(move || world.page(id, number).ok()).await;
    let damaged = || Problem::from(Reason::NotReady).saying("the page is being mended".into());
    let page = read.ok().flatten().ok_or_else(damaged)?;
    let page = page.ok_or_else(|| Problem::not_found("the entity has no such page"))?;
    let (entity, hashes) = (saved.world.prove_entity(id), saved.world.page_hashes(id));
    let certificate = saved.certified.certificate().clone();
    drop(saved);
    let proof = PageProof { entity, hashes, page: page.into() };
    let _held = visitor.hold(borsh::object_length(&proof).unwrap_or(0) as u64, &[]);
    let answer = move |describer: Describer| json::Page {
        certificate: certificate.clone(),
        id,
        number,
        page: describer.page(&proof.page),
        proof: encode(&proof),
    };
    Ok(json_response(gateway.answer_in_a_word(&visitor, answer).await?))
}

/// All that is visible in an area
///
/// A large crowd is thinned as it is for the id 0.
#[utoipa::path(get, path = "/v1/scenes/{x}/{y}",
    params(("x" = u8, Path, maximum = 255, example = 0), ("y" = u8, Path, maximum = 255, example = 0)),
    responses((status = 200, description = "In the newest tick", body = json::Scene), Problems))]
async fn scene(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<(u8, u8)>,
) -> Result<Response, Problem> {
    let (x, y) = parts?.0;
    scene_for(&gateway, &visitor, Area { x, y }, 0).await
}

/// An area as one id is shown it
///
/// Of a thinned crowd, each id is shown those whose ids end in the same bits.
#[utoipa::path(get, path = "/v1/scenes/{x}/{y}/{viewer}",
    params(("x" = u8, Path, maximum = 255, example = 0), ("y" = u8, Path, maximum = 255, example = 0), ("viewer" = u64, Path, maximum = 4294967295u32, example = 0)),
    responses((status = 200, description = "In the newest tick", body = json::Scene), Problems))]
async fn viewed_scene(
    State(gateway): Shared,
    Extension(visitor): Extension<Visitor>,
    parts: Parts<(u8, u8, u32)>,
) -> Result<Response, Problem> {
    let (x, y, viewer) = parts?.0;
    scene_for(&gateway, &visitor, Area { x, y }, viewer).await
}

pub(super) fn in_tree(id: EntityId) -> Result<EntityId, Problem> {
    let fits = id >> (2 * ENTITY_DEPTH) == 0;
    if fits { Ok(id) } else { Err(Problem::not_found("ids are below 16,777,216")) }
}

impl Gateway {
    /// From then on, this node holds every tick that was certified before the call.
    async fn confirm(&self) -> Result<(), Problem> {
        const HALTED: &str = "this node cannot show which tick is the newest: the world has \
            halted, or the node is cut off from it";
        if self.feed().confirm().await {
            return Ok(());
        }
        let problem = Problem::from(Reason::NotReady);
        Err(match &*self.summary().phase {
            "opening" | "downloading" | "catching_up" | "joining" => problem,
            _ => problem.saying(HALTED.into()),
        })
    }

    /// The world's newest tick.
    pub(super) async fn newest(&self) -> Result<Arc<SavedTick>, Problem> {
        self.confirm().await?;
        Ok(self.newest_held()?)
    }

    /// This node's newest tick, which is enough for questions about the past.
    pub(super) fn newest_held(&self) -> Result<Arc<SavedTick>, Reason> {
        self.recent().newest_if_current().cloned().ok_or(Reason::NotReady)
    }

    fn holds(&self, tick: Tick) -> Result<bool, Reason> {
        Ok(tick <= self.newest_held()?.certified.tick())
    }

    /// To say no is to speak of the present.
    pub(super) async fn check_certified(&self, tick: Tick) -> Result<(), Problem> {
        if self.holds(tick)? || tick <= self.newest().await?.certified.tick() {
            Ok(())
        } else {
            Err(Problem::not_found("this tick is not certified yet"))
        }
    }

    /// From memory if it can. A tick from history counts against the visitor's limit.
    async fn receipts(
        &self,
        tick: Tick,
        citizen: EntityId,
        visitor: &Visitor,
    ) -> Result<(Certified, ReceiptsProof), Problem> {
        self.check_certified(tick).await?;
        let none = |certified| Ok((certified, Receipts::new([]).prove(citizen)));
        if tick == Tick(0) {
            return none(Certified::of_founding(self.founding()));
        }
        if let Some(saved) = self.recent().get(tick) {
            let certified = saved.certified.clone();
            match &saved.executed {
                Some(executed) => return Ok((certified, executed.receipts.prove(citizen))),
                None if certified.header.receipts == Hash::EMPTY => return none(certified),
                None => {}
            }
        }
        let past = self.read_past(visitor, tick).await.ok_or_else(Problem::no_history)?;
        Ok((past.certified.clone(), past.receipts.prove(citizen)))
    }
}
