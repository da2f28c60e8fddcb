//! Serves `/v1/peer/…` over [followers' links](hollowmere_network::links::followers).
//!
//! A link counts as a connection, and so does each of its requests in progress. Requests pass through
//! the same routes as over HTTP, so a link gets no more than its address could have had anyway.

use super::BODY_BYTES_MAX;
use crate::{Gateway, Serving, limits::PATIENCE, occupancy::Visitor, server::NICENESS};
use axum::{Router, body::Body};
use bytes::Bytes;
use hollowmere_host::watch;
use hollowmere_network::links::followers::{Call, Link, Listener, Request};
use hollowmere_protocol::keys::SecretKey;
use std::{
    io,
    net::{IpAddr, UdpSocket},
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread,
};
use tokio::{runtime, sync::oneshot, time::timeout};
use tower::ServiceExt;

/// What a handshake costs, in messages.
const HANDSHAKE_MESSAGES: u64 = 200;

#[derive(Clone)]
struct Service {
    gateway: Arc<Gateway>,
    router: Router,
    /// Whether the other end may name its players' addresses.
    is_for_sentry: bool,
}

/// The thread that serves all links, so that no answer waits behind a tick's updates to players.
/// Dropping this closes them.
pub struct LinkServer {
    service: Service,
    runtime: runtime::Handle,
    /// The listener holds the only sender.
    listening: watch::Receiver<()>,
    _running: oneshot::Sender<()>,
}

impl Serving {
    /// Takes followers' calls on `socket`, and shows them `key`.
    pub fn answer_links(&self, socket: UdpSocket, key: &SecretKey) -> io::Result<LinkServer> {
        let ((built, handle), (_running, stopped)) = (mpsc::channel(), oneshot::channel());
        // A relay casts no vote, and all its players wait for its link.
        let niceness = if self.gateway.upstream().is_some() { 0 } else { NICENESS };
        thread::Builder::new().name("followers".into()).spawn(move || {
            hollowmere_host::yield_to_voting(niceness);
            match runtime::Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    let _ = built.send(Ok(runtime.handle().clone()));
                    let _ = runtime.block_on(stopped);
                }
                Err(error) => _ = built.send(Err(error)),
            }
        })?;
        let runtime = handle.recv().expect("the thread answers")?;
        let (gateway, router) = (self.gateway.clone(), self.router.clone());
        let listener = {
            let _entered = runtime.enter();
            Listener::new(socket, key, &gateway.founding().id())?
        };
        let service = Service { gateway, router, is_for_sentry: false };
        let (held, listening) = watch::channel(());
        runtime.spawn(service.clone().listen(listener, held));
        let service = Service { is_for_sentry: true, ..service };
        Ok(LinkServer { service, runtime, listening, _running })
    }
}

impl LinkServer {
    /// Ends once no call can be taken any more, as after a panic in the listener.
    pub async fn failed(&self) {
        let _ = self.listening.clone().changed().await;
    }

    /// For other work on links, which should not wait behind players either.
    pub fn runtime(&self) -> &runtime::Handle {
        &self.runtime
    }

    /// Serves a sentry that this witness has dialled, until the link closes.
    pub fn answer_sentry(&self, link: Link) {
        let service = self.service.clone();
        self.runtime.spawn(async move {
            if let Some(visitor) = service.enter(link.address()).await {
                unless_displaced(&visitor, service.converse(&link, visitor.clone())).await;
            }
            link.close();
        });
    }
}

impl Service {
    async fn listen(self, listener: Listener, _held: watch::Sender<()>) {
        while let Some(call) = listener.next_call().await {
            if let Some(visitor) = self.enter(call.address()).await {
                tokio::spawn(self.clone().take_call(call, visitor));
            }
        }
    }

    async fn enter(&self, address: IpAddr) -> Option<Visitor> {
        let Gateway { occupancy, counters, .. } = &*self.gateway;
        let visitor = occupancy.enter(address, occupancy.descriptor().await);
        // No proxy stands before a link, so its address is limited whatever the settings trust.
        let visitor = visitor.filter(|it| !occupancy.is_over_full(it.sender.origin));
        counters.turned_away.fetch_add(visitor.is_none().into(), Relaxed);
        visitor
    }

    async fn take_call(self, call: Call, visitor: Visitor) -> Option<()> {
        let handshake = async {
            self.gateway.messages.pay(&visitor, HANDSHAKE_MESSAGES).await;
            call.accept().await
        };
        let link = timeout(PATIENCE, unless_displaced(&visitor, handshake)).await.ok()??;
        match &self.gateway.config.sentry {
            Some(sentry) if link.key() == Some(sentry.witness) => sentry.link.set(Some(link)),
            _ => {
                unless_displaced(&visitor, self.converse(&link, visitor.clone())).await;
                link.close();
            }
        }
        Some(())
    }

    async fn converse(&self, link: &Link, mut visitor: Visitor) -> Option<()> {
        let _unread = visitor.hold(Link::UNREAD_BYTES_MAX.into(), &[]);
        loop {
            let request = link.next_request().await?;
            visitor.handle_request(None);
            let Some(asker) = self.enter(link.address()).await else { continue };
            let service = self.clone();
            tokio::spawn(async move {
                unless_displaced(&asker, service.exchange(request, &asker)).await
            });
        }
    }

    async fn exchange(&self, mut request: Request, asker: &Visitor) -> Option<()> {
        let reading = async {
            let (topic, length) = request.head().await.filter(|head| head.1 <= BODY_BYTES_MAX)?;
            let _held = (length > 0).then(|| asker.hold(length as u64, &[]));
            Some((topic, request.body(length).await?))
        };
        let Ok(Some((topic, body))) = timeout(PATIENCE, reading).await else {
            // Or a caller could have bodies read for free, by never ending them.
            self.gateway.messages.pay(asker, BODY_BYTES_MAX as u64 >> 10).await;
            return None;
        };
        let answer = self.answer(&topic, body, asker.clone()).await?;
        timeout(PATIENCE, request.answer(answer)).await.ok()?
    }

    async fn answer(&self, topic: &str, body: Bytes, asker: Visitor) -> Option<Bytes> {
        if self.is_for_sentry && topic == super::sentry::JOIN {
            return self.gateway.admit_relayed(&body, asker).await;
        }
        if self.is_for_sentry && topic == super::sentry::GATEWAYS {
            return Some(hollowmere_protocol::encode(&self.gateway.gateways()).into());
        }
        let request = axum::http::Request::post(format!("/v1/peer/{topic}")).extension(asker);
        let Ok(response) = self.router.clone().oneshot(request.body(Body::from(body)).ok()?).await;
        let body = response.status().is_success().then(|| response.into_body())?;
        axum::body::to_bytes(body, usize::MAX).await.ok()
    }
}

async fn unless_displaced<T>(
    visitor: &Visitor,
    work: impl Future<Output = Option<T>>,
) -> Option<T> {
    tokio::select! {
        done = work => done,
        () = visitor.displaced() => None,
    }
}
