//! The page's address passes the players' API on to a witness, so that it is the only address that
//! a player, a bot or `curl` needs.

use std::sync::Arc;

use axum::{
    Router,
    body::Body,
    extract::{Request, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::any,
};
use hyper::{client::conn::http1, upgrade};
use hyper_util::rt::TokioIo;
use tokio::{io::copy_bidirectional, net::TcpStream};

use super::controls::Controls;

pub fn routes(controls: Arc<Controls>) -> Router {
    Router::new().route("/v1/{*route}", any(forward)).with_state(controls)
}

async fn forward(State(controls): State<Arc<Controls>>, request: Request) -> Response {
    let Some(witness) = any_witness(&controls).await else {
        return (StatusCode::BAD_GATEWAY, "no witness is running").into_response();
    };
    let answer = exchange(witness, request).await;
    answer.unwrap_or_else(|error| (StatusCode::BAD_GATEWAY, error.to_string()).into_response())
}

/// A connection to the first witness that takes one.
pub async fn any_witness(controls: &Controls) -> Option<TcpStream> {
    let witnesses = controls.witnesses.lock().await.view();
    for witness in witnesses {
        if let Ok(stream) = TcpStream::connect(witness.url.trim_start_matches("http://")).await {
            return stream.set_nodelay(true).is_ok().then_some(stream);
        }
    }
    None
}

async fn exchange(witness: TcpStream, mut request: Request) -> hyper::Result<Response> {
    let (mut sender, connection) = http1::handshake(TokioIo::new(witness)).await?;
    tokio::spawn(connection.with_upgrades());
    let player = upgrade::on(&mut request);
    let mut response = sender.send_request(request).await?;
    if response.status() == StatusCode::SWITCHING_PROTOCOLS {
        let witness = upgrade::on(&mut response);
        tokio::spawn(async move {
            if let (Ok(player), Ok(witness)) = tokio::join!(player, witness) {
                let _ =
                    copy_bidirectional(&mut TokioIo::new(player), &mut TokioIo::new(witness)).await;
            }
        });
    }
    Ok(response.map(Body::new))
}
