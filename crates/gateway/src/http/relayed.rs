//! Requests and actions that cross a relay's link, at both of its ends.
//!
//! Each comes with its player's address, and the witness counts it against that address as if it had come directly. So a
//! seat's relays together give an address what one door gives. The witness believes such an address only on a link that
//! it has dialled itself, to a relay that its operator has named.

use super::{Paid, Problem, followers};
use crate::{
    Gateway, Origin, Sender, Serving, clock::now, door::rests_on_a_tick, occupancy::Visitor,
    socket::MESSAGE_BYTES_MAX,
};
use axum::{
    Extension, Router,
    body::{Body, to_bytes},
    extract::{Request, State},
    http::{self, Method, header::CONTENT_TYPE},
    middleware::Next,
    response::IntoResponse,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use foldhash::HashMap;
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    Action,
    api::{Reason, STREAM_PATH},
};
use parking_lot::Mutex;
use std::{net::IpAddr, sync::Arc, time::Duration};
use tokio::{runtime::Handle, task::JoinSet};
use tower::ServiceExt;

/// A connection that has been quiet for so long is a new one to the door.
const QUIET: Duration = Duration::from_secs(30);
/// Far more than act at one relay in that time.
const SENDERS_MAX: usize = 100_000;

/// An HTTP request that a relay cannot answer itself.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Lookup {
    pub method: String,
    /// With its query.
    pub path: String,
    pub content_type: Option<String>,
    pub body: Bytes,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct LookupAnswer {
    pub status: u16,
    pub content_type: Option<String>,
    pub body: Bytes,
}

/// An action from a stream at a relay.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct RelayedAction {
    pub origin: Origin,
    /// The relay's number for the stream.
    pub connection: u64,
    pub action: Action,
}

impl Lookup {
    pub fn get(path: String) -> Self {
        Self { method: Method::GET.to_string(), path, content_type: None, body: Bytes::new() }
    }
}

/// At a relay, takes the place of every route that needs the state.
pub(super) async fn pass_on(
    State(gateway): State<Arc<Gateway>>,
    Extension(visitor): Extension<Visitor>,
    request: Request,
    next: Next,
) -> Result<axum::response::Response, Problem> {
    let Some(upstream) = gateway.upstream() else { return Ok(next.run(request).await) };
    let path = request.uri().path();
    let tick = path.strip_prefix("/v1/ticks/").and_then(|tick| tick.parse().ok());
    if let Some(certified) = tick.and_then(|tick| gateway.certificate(tick))
        && request.method() == Method::GET
    {
        return Ok(
            axum::Json(super::json::Tick::new(&certified, gateway.founding())).into_response()
        );
    }
    let own =
        ["/v1/founding", "/v1/handovers", "/v1/status", "/v1/ticks/newest", "/v1/openapi.json"];
    if path == STREAM_PATH || own.contains(&path) {
        return Ok(next.run(request).await);
    }

    let bytes_max = match path.strip_prefix("/v1/peer/") {
        Some(topic) => followers::request_bytes_max(topic)?,
        None => MESSAGE_BYTES_MAX,
    };
    let (head, body) = request.into_parts();
    let lookup = Lookup {
        method: head.method.to_string(),
        path: head.uri.path_and_query().map(ToString::to_string).unwrap_or_default(),
        content_type: content_type(&head.headers),
        body: to_bytes(body, bytes_max).await.map_err(|_| Reason::Oversized)?,
    };
    let LookupAnswer { status, content_type, body } =
        upstream.look_up(lookup, &visitor.sender).await?;
    let mut response = http::Response::builder().status(status);
    if let Some(content_type) = content_type {
        response = response.header(CONTENT_TYPE, content_type);
    }
    Ok(response.body(Body::from(body)).map_err(|_| Reason::NotReady)?)
}

fn content_type(headers: &http::HeaderMap) -> Option<String> {
    Some(headers.get(CONTENT_TYPE)?.to_str().ok()?.to_owned())
}

/// A witness's door and routes, for the players of one relay.
pub struct RelayedPort {
    gateway: Arc<Gateway>,
    router: Router,
    /// The gateway's own. Lookups run there, so that they do not hold up the link and its feed.
    runtime: Handle,
    address: IpAddr,
    senders: Mutex<Senders>,
}

#[derive(Default)]
struct Senders {
    /// By the relay's numbers, each with when it last acted.
    all: HashMap<u64, (Sender, Instant)>,
    swept_at: Instant,
}

impl Serving {
    /// Makes a port for each relay, from the relay's own address.
    pub fn relayed_ports(&self) -> impl Fn(IpAddr) -> RelayedPort + Send + Sync + use<> {
        let shared = (
            self.gateway.clone(),
            self.router.clone(),
            self.readers.clone().expect("it is serving"),
        );
        move |address| {
            let (gateway, router, runtime) = shared.clone();
            RelayedPort { gateway, router, runtime, address, senders: Mutex::default() }
        }
    }
}

impl RelayedPort {
    /// Dropping this ends the work, since the relay has then given the turn to another.
    pub async fn look_up(
        self: &Arc<Self>,
        origin: Origin,
        lookup: Lookup,
    ) -> Result<LookupAnswer, Reason> {
        let (port, mut task) = (self.clone(), JoinSet::new());
        task.spawn_on(async move { port.answer(origin, lookup).await }, &self.runtime);
        task.join_next().await.and_then(Result::ok).unwrap_or(Err(Reason::NotReady))
    }

    async fn answer(&self, origin: Origin, lookup: Lookup) -> Result<LookupAnswer, Reason> {
        let occupancy = &self.gateway.occupancy;
        let visitor = occupancy.enter(self.address, occupancy.descriptor().await);
        let mut visitor = visitor.ok_or(Reason::Busy)?;
        visitor.handle_request(Some(origin)).then_some(()).ok_or(Reason::Busy)?;
        let mut request = Request::builder().method(&*lookup.method).uri(lookup.path);
        if let Some(content_type) = lookup.content_type {
            request = request.header(CONTENT_TYPE, content_type);
        }
        let request = request.extension(visitor.clone()).body(Body::from(lookup.body));
        let answer = async {
            let request = request.map_err(|_| Reason::Malformed)?;
            let Ok(response) = self.router.clone().oneshot(request).await;
            let (head, body) = response.into_parts();
            let body = to_bytes(body, usize::MAX).await.map_err(|_| Reason::NotReady)?;
            // Together with followers, lookups leave most of the link to the feeds.
            if head.extensions.get::<Paid>().is_none() {
                self.gateway.follower_bytes.pay(&visitor, body.len() as u64).await;
            }
            let (status, content_type) = (head.status.as_u16(), content_type(&head.headers));
            Ok(LookupAnswer { status, content_type, body })
        };
        tokio::select! {
            response = answer => response,
            () = visitor.displaced() => Err(Reason::Busy),
        }
    }

    /// Takes the actions through the door as their streams would, and gives each one's refusal.
    pub async fn admit(&self, actions: Vec<RelayedAction>) -> Vec<Option<Reason>> {
        let gateway = &self.gateway;
        let mut verdicts = vec![Some(Reason::Busy); actions.len()];
        let mut offers = Vec::with_capacity(actions.len());
        for (place, RelayedAction { origin, connection, action }) in actions.into_iter().enumerate()
        {
            let sender = self.sender(origin, connection);
            // A batch is many players', so nobody's rate may hold it up. The relay has bounded the rate in all.
            if gateway.messages.try_pay_at_address(&sender, 1) {
                offers.push((place, action, sender));
            }
        }
        let mut is_current = true;
        for is_confirmed in [false, true] {
            let offered = offers.iter().map(|(_, action, sender)| (action.clone(), sender));
            let decided = gateway.offer_all(offered, is_current);
            for (verdict, offer) in decided.await.into_iter().zip(&offers) {
                verdicts[offer.0] = verdict;
            }
            offers.retain(|offer| verdicts[offer.0].is_some_and(rests_on_a_tick));
            if offers.is_empty() || is_confirmed {
                break;
            }
            is_current = gateway.feed().confirm().await;
        }
        verdicts.iter().flatten().for_each(|&reason| gateway.counters.count_refusal(reason));
        verdicts
    }

    /// What the door knows one of the relay's streams as.
    pub fn sender(&self, origin: Origin, connection: u64) -> Sender {
        let (Senders { all, swept_at }, now) = (&mut *self.senders.lock(), now());
        if now >= *swept_at + QUIET / 4 {
            *swept_at = now;
            all.retain(|_, (_, acted_at)| now < *acted_at + QUIET);
        }
        let new = || {
            let sender = Sender::new(origin, self.gateway.occupancy.new_number());
            self.gateway.delivery.places.give_share(&sender);
            (sender, now)
        };
        if all.len() >= SENDERS_MAX && !all.contains_key(&connection) {
            return new().0;
        }
        let (sender, acted_at) = all.entry(connection).or_insert_with(new);
        *acted_at = now;
        sender.clone()
    }
}
