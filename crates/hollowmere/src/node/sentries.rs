//! What a sentry answers in its witness's name.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::DefaultBodyLimit,
    http::{StatusCode, header::CONTENT_TYPE},
    middleware,
    routing::{get, post},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use hollowmere_gateway::{Sentry, refuse_query};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

/// Between two requests on one topic. The witness charges them to the sentry, whose actions come first.
const GAP: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(10);
const REQUEST_BYTES_MAX: usize = 256;

/// The routes that only a witness can answer.
pub fn routes(sentry: &Arc<Sentry>) -> Router {
    let turnout = relay(sentry.clone(), "turnout");
    let json = [(CONTENT_TYPE, "application/json")];
    Router::new()
        .route("/v1/peer/holding", post(relay(sentry.clone(), "holding")))
        .route("/v1/turnout", get(async move || (json, turnout(Bytes::new()).await)))
        .layer(DefaultBodyLimit::max(REQUEST_BYTES_MAX))
        .route_layer(middleware::from_fn(refuse_query))
}

fn relay(
    sentry: Arc<Sentry>,
    topic: &'static str,
) -> impl Fn(Bytes) -> BoxFuture<'static, Result<Bytes, StatusCode>> + Clone {
    let turns = Arc::new(Mutex::new(()));
    move |request| {
        let (sentry, turns) = (sentry.clone(), turns.clone());
        let answer = async move {
            let _turn = turns.lock().await;
            let link = sentry.link.get()?;
            tokio::join!(link.ask(topic, request), sleep(GAP)).0
        };
        let answer = timeout(PATIENCE, answer);
        answer.map(|it| it.ok().flatten().ok_or(StatusCode::SERVICE_UNAVAILABLE)).boxed()
    }
}
