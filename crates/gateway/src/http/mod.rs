//! The HTTP API: its routes, its errors, and the limits that every request passes.

mod followers;
pub mod json;
mod routes;

pub use followers::FORWARDED_ACTIONS_MAX;

use crate::{
    Gateway,
    server::{PATIENCE, Visitor},
    stream,
};
use axum::{
    Extension, Json, Router,
    extract::{
        DefaultBodyLimit, Request, State, WebSocketUpgrade,
        rejection::{JsonRejection, PathRejection},
    },
    http::StatusCode,
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{any, get, post},
};
use hollowmere_protocol::api::{self, Reason};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tower_http::{cors::CorsLayer, timeout::RequestBodyTimeoutLayer};

pub(crate) const TOO_MANY_CONNECTIONS: &[u8] = b"HTTP/1.1 503 Service Unavailable\r\n\
    content-type: application/json\r\nconnection: close\r\ncontent-length: 63\r\n\r\n\
    {\"error\":\"busy\",\"message\":\"too many connections\",\"final\":false}";

/// Beyond the protocol's limit, so that a frame which is merely too long gets a refusal, not a goodbye.
const FRAME_BYTES_MAX: usize = 16 << 10;

pub(crate) fn router(gateway: &Arc<Gateway>, extra: Router) -> Router {
    let (api, description) = routes::described().split_for_parts();
    api.route("/v1/openapi.json", get(Json(description)))
        .route(api::STREAM_PATH, get(open_stream))
        .route("/v1/peer/{topic}", post(followers::answer).layer(DefaultBodyLimit::max(1 << 20)))
        .route("/v1/{*unknown}", any(async || Problem::not_found("there is no such route")))
        .layer(DefaultBodyLimit::max(FRAME_BYTES_MAX))
        .route_layer(middleware::from_fn(refuse_query))
        .with_state(gateway.clone())
        .merge(extra)
        .layer(middleware::from_fn_with_state(gateway.clone(), limit))
        .layer(RequestBodyTimeoutLayer::new(PATIENCE))
        .layer(CorsLayer::permissive())
}

/// For routes that take no query. Ignoring one, such as `?tick=300`, would answer another question
/// than the one that was asked.
pub async fn refuse_query(request: Request, next: Next) -> Response {
    if request.uri().query().is_none_or(str::is_empty) {
        return next.run(request).await;
    }
    let message = "this route takes no query parameters; state is served for the newest tick only";
    let mut problem = Problem::new(StatusCode::BAD_REQUEST, "unknown_parameter", message);
    problem.1.is_final = true;
    problem.into_response()
}

async fn limit(State(gateway): State<Arc<Gateway>>, mut request: Request, next: Next) -> Response {
    // A proxy appends the address that it saw; whatever stands before that is the sender's own claim.
    let forwarded = request.headers().get_all("x-forwarded-for").iter().next_back();
    let forwarded = forwarded
        .filter(|_| gateway.config.limits.trust_forwarded_for)
        .and_then(|list| list.to_str().ok()?.rsplit(',').next()?.trim().parse().ok());
    let visitor: &mut Visitor = request.extensions_mut().get_mut().expect("every request has one");
    visitor.address = forwarded.unwrap_or(visitor.address);
    match gateway.charge(visitor) {
        Ok(()) => next.run(request).await,
        Err(problem) => problem.into_response(),
    }
}

impl Gateway {
    fn charge(&self, visitor: &Visitor) -> Result<(), Problem> {
        let is_allowed = self.addresses.request(visitor.address, self.now());
        if is_allowed { Ok(()) } else { Err(self.turn_away()) }
    }

    fn turn_away(&self) -> Problem {
        self.counters.turned_away.fetch_add(1, Relaxed);
        let message = "this address is over its limit";
        Problem::new(StatusCode::TOO_MANY_REQUESTS, "too_many_requests", message)
    }
}

async fn open_stream(
    State(gateway): State<Arc<Gateway>>,
    Extension(visitor): Extension<Visitor>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    let lease = match gateway.config.limits.trust_forwarded_for {
        true => {
            Some(gateway.addresses.connect(visitor.address).ok_or_else(|| gateway.turn_away())?)
        }
        false => None,
    };
    // The library's buffers are 128 KiB by default, and it zeroes one before every read.
    let upgrade = upgrade
        .read_buffer_size(api::REQUEST_BYTES_MAX)
        .write_buffer_size(0)
        // With room for the frame's header, and for a pong that is still waiting.
        .max_write_buffer_size(api::REPLY_BYTES_MAX + FRAME_BYTES_MAX)
        .max_frame_size(FRAME_BYTES_MAX)
        .max_message_size(FRAME_BYTES_MAX);
    Ok(upgrade.on_upgrade(async move |socket| {
        stream::serve(gateway, socket, visitor).await;
        drop(lease);
    }))
}

struct Problem(StatusCode, json::Error);

impl Problem {
    fn new(status: StatusCode, error: &str, message: &str) -> Self {
        Self(status, json::Error { error: error.into(), message: message.into(), is_final: false })
    }

    fn not_found(message: &str) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    fn saying(mut self, message: String) -> Self {
        self.1.message = message;
        self
    }
}

impl From<Reason> for Problem {
    fn from(reason: Reason) -> Self {
        use Reason::*;
        let status = match reason {
            Malformed => StatusCode::BAD_REQUEST,
            Oversized => StatusCode::PAYLOAD_TOO_LARGE,
            Forged | Unauthorised => StatusCode::FORBIDDEN,
            OtherWorld | Expired | NumberUsed | TooEarly | Duplicate | SlotTaken => {
                StatusCode::CONFLICT
            }
            OverAllowance | JoinElsewhere => StatusCode::TOO_MANY_REQUESTS,
            Busy | NotReady => StatusCode::SERVICE_UNAVAILABLE,
        };
        let error = serde_json::json!(reason).as_str().unwrap_or_default().to_owned();
        Self(
            status,
            json::Error { error, message: reason.to_string(), is_final: reason.is_final() },
        )
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Self::from(Reason::Malformed).saying(rejection.body_text())
    }
}

impl From<JsonRejection> for Problem {
    fn from(rejection: JsonRejection) -> Self {
        let is_long = rejection.status() == StatusCode::PAYLOAD_TOO_LARGE;
        let reason = if is_long { Reason::Oversized } else { Reason::Malformed };
        Self::from(reason).saying(rejection.body_text())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, Json(self.1)).into_response()
    }
}
