//! The control API of a dev world, which the page's buttons and `hollowmere dev stop` call.
//! `docs/dev.md` describes it. Only the `dev` process serves it, and only on loopback.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{Path, State},
    http::StatusCode,
    middleware,
    routing::{get, post},
};
use hollowmere_protocol::{Founding, FoundingRecord, Hash};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::witnesses::{WitnessView, Witnesses};

pub struct Controls {
    pub founding: Arc<Founding>,
    pub witnesses: Mutex<Witnesses>,
}

#[derive(Serialize, Deserialize)]
pub struct View {
    pub world: Hash,
    pub founding: FoundingRecord,
    pub witnesses: Vec<WitnessView>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Order {
    pub witnesses: Vec<usize>,
    pub sides: Vec<Vec<usize>>,
}

pub fn routes(controls: Arc<Controls>) -> Router {
    Router::new()
        .route("/dev", get(view))
        .route("/dev/{verb}", post(obey))
        .route_layer(middleware::from_fn(hollowmere_gateway::refuse_query))
        .with_state(controls)
}

async fn view(State(controls): State<Arc<Controls>>) -> Json<View> {
    Json(View {
        world: controls.founding.id(),
        founding: FoundingRecord::clone(&controls.founding),
        witnesses: controls.witnesses.lock().await.view(),
    })
}

/// Even a heal needs a JSON body, which browsers do not let other sites send here.
async fn obey(
    State(controls): State<Arc<Controls>>,
    Path(verb): Path<String>,
    Json(order): Json<Order>,
) -> Result<Json<View>, (StatusCode, String)> {
    let mut witnesses = controls.witnesses.lock().await;
    let done = match verb.as_str() {
        "stop" => witnesses.stop(&order.witnesses).await,
        "start" => witnesses.start(&order.witnesses),
        "split" => witnesses.split(&order.sides),
        "heal" => witnesses.split(&[]),
        _ => return Err((StatusCode::NOT_FOUND, "stop, start, split or heal".into())),
    };
    drop(witnesses);
    done.map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))?;
    Ok(view(State(controls)).await)
}
