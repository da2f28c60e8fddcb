//! A sentry retires with its witness. No tick shows it when, since it gets none from the next committee,
//! and a slow leaver may lack its own last ones. So a sentry that does not follow asks its witness.
//! If that is gone, the sentry goes by the hand-overs and the clock.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use axum::{Router, middleware, routing::post};
use bytes::Bytes;
use hollowmere_gateway::{Sentry, refuse_query};
use hollowmere_protocol::{decode, encode, keys::PublicKey};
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
            if self.handle.status().phase == PhaseLabel::Following {
                continue;
            }
            let ask = async { sentry.link.get()?.ask("retired", Bytes::new()).await };
            let answer = timeout(PATIENCE, ask).await.ok().flatten();
            let is_retired = match answer.and_then(|answer| decode(&answer).ok()) {
                Some(is_retired) => is_retired,
                None => self.serves_a_leaver.load(Relaxed) || self.is_seat_over(&sentry.witness),
            };
            self.serves_a_leaver.store(is_retired, Relaxed);
        }
    }

    /// Whether the first tick after this key's last is due.
    fn is_seat_over(&self, key: &PublicKey) -> bool {
        let founding = self.handle.founding();
        let last = founding.committees.iter().filter(|it| it.witness_with(key).is_some()).last();
        last.is_some_and(|it| it.last_tick() < founding.tick_at(SystemTime::now()))
    }
}
