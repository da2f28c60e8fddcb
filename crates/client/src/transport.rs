//! The way out to a gateway. HTTP and the stream use the proxy that the environment names, send the same
//! `User-Agent`, and follow no redirect, by which a witness could aim a request at the player's own network.

use bytes::Bytes;
use hollowmere_protocol::{
    Certificate, EntityId, EntityProof, Founding, Handover, Hash, Tick, WitnessId, api, decode,
    present,
};
use hyper_util::client::{
    legacy::connect::{HttpConnector, proxy::Tunnel},
    proxy::matcher::{Intercept, Matcher},
};
use reqwest::{Method, RequestBuilder, header::AUTHORIZATION, redirect::Policy};
use std::{io, ops::RangeInclusive, time::Duration};
use tokio::net::TcpStream;
use tokio_tungstenite::{
    MaybeTlsStream, WebSocketStream, client_async_tls_with_config,
    tungstenite::{
        ClientRequestBuilder, Error, handshake::client::Response, http::Uri,
        protocol::WebSocketConfig,
    },
};
use tower::ServiceExt;

/// Web firewalls refuse a request that has none.
const USER_AGENT: &str = concat!("hollowmere/", env!("CARGO_PKG_VERSION"));
/// Several times the founding record of 256 witnesses.
const ANSWER_BYTES_MAX: usize = 1 << 20;
/// A gateway gives a proof of the present up after 2 s.
pub(crate) const PROOF_PATIENCE: Duration = Duration::from_secs(5);
const LOOKUP_PATIENCE: Duration = Duration::from_secs(3);

pub type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

/// Opens a gateway's stream. `address` is `host:port`, or the URL of its HTTP API.
pub async fn connect(address: &str) -> Result<Socket, Error> {
    Ok(open(address).await?.0)
}

/// The seat that the gateway says it holds. A follower names none.
pub(crate) async fn seat_at(address: &str) -> Option<WitnessId> {
    connect_to_seat(address).await.ok()?.1
}

/// Like [`connect`], with the seat that the gateway names.
pub(crate) async fn connect_to_seat(address: &str) -> Result<(Socket, Option<WitnessId>), Error> {
    let (socket, response) = open(address).await?;
    let seat = response.headers().get(api::WITNESS_HEADER);
    Ok((socket, seat.and_then(|it| it.to_str().ok()?.parse().ok())))
}

/// An id's record as some certified tick proves it, which may be an old one. Empty if the id is vacant.
pub(crate) async fn record_at(founding: &Founding, address: &str, id: EntityId) -> Option<Bytes> {
    let answer = json_at(address, &format!("/v1/entities/{id}")).await?;
    let certificate: Certificate = serde_json::from_value(answer["certificate"].clone()).ok()?;
    if certificate.header.epoch > founding.committees.newest().epoch() {
        for handover in handovers_at(address).await? {
            founding.learn(handover).ok()?;
        }
    }
    let proof: EntityProof = decode(&proof_in(&answer)?).ok()?;
    proof.verify(id, &certificate.verify(founding).ok()?.header).ok()?;
    Some(proof.record)
}

/// Whether the gateway says that it holds no seat.
pub(crate) async fn is_follower(address: &str) -> bool {
    json_at(address, "/v1/status").await.is_some_and(|status| status["witness"].is_null())
}

/// Oldest first, and not verified.
pub(crate) async fn handovers_at(address: &str) -> Option<Vec<Handover>> {
    let answer = json_at(address, "/v1/handovers").await?;
    answer.as_array()?.iter().map(|handover| decode(&proof_in(handover)?).ok()).collect()
}

async fn json_at(address: &str, path: &str) -> Option<serde_json::Value> {
    let response = request(Method::GET, address, path).ok()?.timeout(LOOKUP_PATIENCE).send();
    serde_json::from_slice(&body(response.await.ok()?).await.ok()??).ok()
}

fn proof_in(answer: &serde_json::Value) -> Option<Vec<u8>> {
    hex::decode(answer["proof"].as_str()?).ok()
}

/// Has the gateway [prove](present) a tick beyond which none was certified at this call. That needs no clock.
/// `None` if it does not, as none can in a halt.
pub async fn prove_present(founding: &Founding, address: &str) -> Option<Tick> {
    Some(*bound_present(founding, address).await?.end())
}

/// The same, from a tick that the world has reached for sure.
pub(crate) async fn bound_present(
    founding: &Founding,
    address: &str,
) -> Option<RangeInclusive<Tick>> {
    let challenge = Hash(rand::random());
    let request = request(Method::POST, address, "/v1/peer/lease").ok()?;
    let response = request.body(challenge.0.to_vec()).timeout(PROOF_PATIENCE).send().await.ok()?;
    present::verify_bounds(founding, challenge, &body(response).await.ok()??)
}

pub(crate) fn request(
    method: Method,
    address: &str,
    path: &str,
) -> reqwest::Result<RequestBuilder> {
    let url = url_of("http", address, path);
    let mut http = reqwest::Client::builder().user_agent(USER_AGENT).redirect(Policy::none());
    if url.starts_with("http://") {
        // A machine with no root certificates can still speak plain HTTP.
        http = http.tls_certs_only([]);
    }
    Ok(http.build()?.request(method, url))
}

/// `None` if it is longer than any honest one.
pub(crate) async fn body(mut response: reqwest::Response) -> reqwest::Result<Option<Vec<u8>>> {
    let mut answer = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        answer.extend_from_slice(&chunk);
        if answer.len() > ANSWER_BYTES_MAX {
            return Ok(None);
        }
    }
    Ok(Some(answer))
}

/// `scheme` is `http` or `ws`, and gains an `s` if the address has one.
fn url_of(scheme: &str, address: &str, path: &str) -> String {
    let address = address.trim_end_matches('/');
    match address.split_once("://") {
        Some(("https" | "wss", host)) => format!("{scheme}s://{host}{path}"),
        Some((_, host)) => format!("{scheme}://{host}{path}"),
        None => format!("{scheme}://{address}{path}"),
    }
}

async fn open(address: &str) -> Result<(Socket, Response), Error> {
    let mut request = ClientRequestBuilder::new(url_of("ws", address, api::STREAM_PATH).parse()?)
        .with_header("User-Agent", USER_AGENT)
        .with_header("Accept", "*/*");
    if let Some(credentials) = credentials_in(address) {
        request = request.with_header("Authorization", credentials);
    }
    // The read buffer is zeroed before every read, so it should be little more than a usual update.
    let config = WebSocketConfig::default()
        .read_buffer_size(16 << 10)
        .max_write_buffer_size(1 << 20)
        .max_frame_size(Some(api::REPLY_BYTES_MAX))
        .max_message_size(Some(api::REPLY_BYTES_MAX));
    let url: Uri = url_of("http", address, api::STREAM_PATH).parse()?;
    // As for HTTP, this races a name's IPv6 and IPv4 addresses, since one kind may drop all packets.
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.enforce_http(false);
    // reqwest chooses its proxy with this same matcher.
    let stream = match Matcher::from_system().intercept(&url) {
        Some(proxy) => tunnel(connector, &proxy, &url).await?,
        None => connector.oneshot(url).await.map_err(io::Error::other)?.into_inner(),
    };
    client_async_tls_with_config(request, stream, Some(config), None).await
}

/// The header that a request over HTTP would carry for the user and password in this address.
fn credentials_in(address: &str) -> Option<String> {
    let request = address.contains('@').then(|| request(Method::GET, address, ""))?;
    Some(request.ok()?.build().ok()?.headers().get(AUTHORIZATION)?.to_str().ok()?.to_owned())
}

async fn tunnel(
    mut connector: HttpConnector,
    proxy: &Intercept,
    url: &Uri,
) -> Result<TcpStream, Error> {
    // The proxy's password must not go out in the clear because its URL says `https`.
    connector.enforce_http(true);
    // The tunnel would take a missing port for 443.
    let port = url.port_u16().unwrap_or(if url.scheme_str() == Some("http") { 80 } else { 443 });
    let target = format!("{}:{port}", url.host().unwrap_or_default()).parse()?;
    let mut tunnel = Tunnel::new(proxy.uri().clone(), connector);
    if let Some(credentials) = proxy.basic_auth() {
        tunnel = tunnel.with_auth(credentials.clone());
    }
    Ok(tunnel.oneshot(target).await.map_err(io::Error::other)?.into_inner())
}
