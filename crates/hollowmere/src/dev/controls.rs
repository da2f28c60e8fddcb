//! The control API of a dev world, which the page's buttons and `hollowmere dev stop` call.
//! `docs/reference/dev.md` describes it. Only the `dev` process serves it, and only on loopback.

use std::{net::IpAddr, sync::Arc};

use axum::{
    Json, Router,
    extract::{Path, Request, State},
    http::{StatusCode, Uri, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use futures::future::join_all;
use hollowmere_protocol::{Founding, FoundingRecord, Hash};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::witnesses::{WitnessView, Witnesses};
use crate::admin::Report;

pub struct Controls {
    pub founding: Arc<Founding>,
    pub witnesses: Mutex<Witnesses>,
    http: reqwest::Client,
}

impl Controls {
    pub(super) fn new(founding: Arc<Founding>, witnesses: Witnesses) -> reqwest::Result<Self> {
        Ok(Self {
            founding,
            witnesses: Mutex::new(witnesses),
            http: crate::commands::local_http()?,
        })
    }

    /// A witness that does not answer is starting, or was stopped on purpose.
    pub(super) async fn reports(&self) -> Vec<(WitnessView, Report)> {
        let witnesses = self.witnesses.lock().await.view();
        let ask = async |witness: WitnessView| {
            let answer = self.http.get(format!("{}/status", witness.admin_url)).send().await;
            Some((witness, answer.ok()?.json().await.ok()?))
        };
        join_all(witnesses.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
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
        .route_layer(middleware::from_fn(refuse_other_sites))
        .with_state(controls)
}

/// A site can point its own name at loopback, and a browser then lets its pages call this port.
async fn refuse_other_sites(request: Request, next: Next) -> Response {
    let named = [header::HOST, header::ORIGIN].map(|name| request.headers().get(name));
    let is_local = |place: &[u8]| {
        let uri = Uri::try_from(place).unwrap_or_default();
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    if !named.into_iter().flatten().all(|place| is_local(place.as_bytes())) {
        return (StatusCode::FORBIDDEN, "the controls are for localhost only").into_response();
    }
    next.run(request).await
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
