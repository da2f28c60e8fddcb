//! A sentry retires with its witness. No tick shows it when, since it gets none from the next committee,
//! and a slow leaver may lack its own last ones. So a sentry that does not follow asks its witness.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::{Router, middleware, routing::post};
use bytes::Bytes;
use hollowmere_gateway::{Sentry, refuse_query};
use hollowmere_protocol::{decode, encode};
use hollowmere_witness::PhaseLabel;
use tokio::time::{sleep, timeout};

use super::Admin;

const PAUSE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(10);

impl Admin {
    /// For a witness's public port.
    pub fn leaver_routes(self: &Arc<Self>) -> Router {
        let admin = self.clone();
        let answer = async move || encode(&(admin.handle.status().phase == PhaseLabel::Retired));
        Router::new()
            .route("/v1/peer/retired", post(answer))
            .route_layer(middleware::from_fn(refuse_query))
    }

    pub async fn retire_with_witness(&self, sentry: &Sentry) -> Infallible {
        loop {
            sleep(PAUSE).await;
            if self.handle.status().phase != PhaseLabel::Following
                && let Some(link) = sentry.link.get()
                && let Ok(Some(answer)) = timeout(PATIENCE, link.ask("retired", Bytes::new())).await
                && let Ok(is_retired) = decode(&answer)
            {
                self.serves_a_leaver.store(is_retired, Relaxed);
            }
        }
    }
}
