//! A relay's port for its operator.

use std::sync::Arc;

use axum::{Json, Router, extract::State, http::StatusCode, middleware, routing::get};
use hollowmere_gateway::{Gateway, refuse_query};
use hollowmere_relay::{Phase, Relay};

use crate::node::config::Config;

pub fn routes(relay: Arc<Relay>, _: Arc<Gateway>, _: &Config) -> Router {
    let report = async |relay: State<Arc<Relay>>| Json(relay.report());
    let ready = async |relay: State<Arc<Relay>>| {
        let report = relay.report();
        let is_ready = report.phase == Phase::Serving;
        (if is_ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(report))
    };
    Router::new()
        .route("/status", get(report))
        .route("/health", get(report))
        .route("/ready", get(ready))
        .route_layer(middleware::from_fn(refuse_query))
        .with_state(relay)
}
