//! The way out to a gateway. HTTP and the stream use the proxy that the environment names, send the same
//! `User-Agent`, and follow no redirect, by which a witness could aim a request at the player's own network.

use hollowmere_protocol::{Founding, Hash, Tick, WitnessId, api, present};
use hyper_util::client::{
    legacy::connect::{HttpConnector, proxy::Tunnel},
    proxy::matcher::{Intercept, Matcher},
};
use reqwest::{Method, RequestBuilder, redirect::Policy};
use std::{io, ops::RangeInclusive, time::Duration};
use tokio::net::TcpStream;
use tokio_tungstenite::{
    MaybeTlsStream, WebSocketStream, client_async_tls_with_config, connect_async_with_config,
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

pub type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

/// Opens a gateway's stream. `address` is `host:port`, or the URL of its HTTP API.
pub async fn connect(address: &str) -> Result<Socket, Error> {
    Ok(open(address).await?.0)
}

/// The seat that the gateway says it holds. A follower names none.
pub(crate) async fn seat_at(address: &str) -> Option<WitnessId> {
    let (_, response) = open(address).await.ok()?;
    response.headers().get(api::WITNESS_HEADER)?.to_str().ok()?.parse().ok()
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
    let request = ClientRequestBuilder::new(url_of("ws", address, api::STREAM_PATH).parse()?)
        .with_header("User-Agent", USER_AGENT)
        .with_header("Accept", "*/*");
    // The read buffer is zeroed before every read, so it should be little more than a usual update.
    let config = WebSocketConfig::default()
        .read_buffer_size(16 << 10)
        .max_write_buffer_size(1 << 20)
        .max_frame_size(Some(api::REPLY_BYTES_MAX))
        .max_message_size(Some(api::REPLY_BYTES_MAX));
    // reqwest chooses its proxy with this same matcher.
    match Matcher::from_system().intercept(&url_of("http", address, api::STREAM_PATH).parse()?) {
        Some(proxy) => {
            let stream = tunnel(&proxy, address).await?;
            client_async_tls_with_config(request, stream, Some(config), None).await
        }
        None => connect_async_with_config(request, Some(config), true).await,
    }
}

async fn tunnel(proxy: &Intercept, address: &str) -> Result<TcpStream, Error> {
    let url: Uri = url_of("http", address, "").parse()?;
    // The tunnel would take a missing port for 443.
    let port = url.port_u16().unwrap_or(if url.scheme_str() == Some("http") { 80 } else { 443 });
    let target = format!("{}:{port}", url.host().unwrap_or_default()).parse()?;
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let mut tunnel = Tunnel::new(proxy.uri().clone(), connector);
    if let Some(credentials) = proxy.basic_auth() {
        tunnel = tunnel.with_auth(credentials.clone());
    }
    Ok(tunnel.oneshot(target).await.map_err(io::Error::other)?.into_inner())
}
