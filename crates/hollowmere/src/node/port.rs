//! Opens the ports that a witness, a follower and a relay all have.

use std::{net::UdpSocket, sync::Arc};

use anyhow::Context as _;
use axum::Router;
use hollowmere_gateway::{Gateway, Limits, LinkServer, Serving};
use hollowmere_protocol::keys::SecretKey;
use tokio::net::TcpListener;

use super::{cannot_listen, config::Config, raise_open_files_limit};
use crate::remote::offer_link;

pub struct Ports {
    pub public: Serving,
    pub links: LinkServer,
    /// Made for this start, so that strangers' handshakes never reach a witness's own key.
    pub link_key: SecretKey,
    pub admin: TcpListener,
}

/// Or whoever filled the public port would leave the node no way to open its own files.
pub fn within_open_files(mut limits: Limits) -> Limits {
    let files = u32::try_from(raise_open_files_limit()).unwrap_or(u32::MAX);
    let connections_max = files - limits.own_files().min(files / 2);
    if limits.connections > connections_max {
        tracing::warn!(connections_max, "the limit on open files lowers `connections`");
        limits.connections = connections_max;
    }
    limits
}

/// The public port serves `routes` beside the API.
pub async fn open(
    gateway: &Arc<Gateway>,
    routes: Router,
    config: &Config,
) -> anyhow::Result<Ports> {
    let link_key = SecretKey::from_seed(&rand::random());
    let (address, setting) = match config.listen_followers {
        Some(address) => (address, "listen_followers"),
        None => (config.listen_public, "listen_public"),
    };
    let socket = UdpSocket::bind(address).with_context(|| cannot_listen(address, setting))?;
    let is_as_public = config.listen_followers.is_none() && address.port() != 0;
    let link_port = Some(socket.local_addr()?.port()).filter(|_| !is_as_public);
    let routes = routes.merge(offer_link((link_key.public(), link_port)));
    let public = gateway.serve(config.listen_public, routes, config.threads);
    let public = public.with_context(|| cannot_listen(config.listen_public, "listen_public"))?;
    let links =
        public.answer_links(socket, &link_key).with_context(|| cannot_listen(address, setting))?;
    let admin = TcpListener::bind(config.listen_admin).await;
    let admin = admin.with_context(|| cannot_listen(config.listen_admin, "listen_admin"))?;
    Ok(Ports { public, links, link_key, admin })
}
