//! Keeps a [follower's link](hollowmere_network::links::followers) to each remote that offers one.
//!
//! A node names its link's key at its URL, so a link is as authentic as that URL. A link that has ended is dialled
//! again without waiting for that, since a crowd of players may be queueing at the URL.

use std::{convert::Infallible, time::Duration};

use anyhow::Context;
use axum::{Router, routing::post};
use bytes::Bytes;
use futures::future::{join_all, pending, select_ok};
use hollowmere_network::{
    links::followers::{Link, Slot},
    worth_dialling,
};
use hollowmere_protocol::{
    Hash, decode, encode,
    keys::{PublicKey, SecretKey},
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Remotes, without_passwords};

const PATIENCE: Duration = Duration::from_secs(10);
/// Between the calls to one host's addresses, as RFC 8305 advises.
const CALL_GAP: Duration = Duration::from_millis(250);

/// The link's key, and its UDP port unless that has the number of the URL's.
type Offer = (PublicKey, Option<u16>);

/// For the operator.
#[derive(Clone, Serialize, Deserialize)]
pub struct RemoteReport {
    pub url: String,
    pub has_link: bool,
}

pub fn offer_link(offer: Offer) -> Router {
    Router::new().route("/v1/peer/link", post(async move || encode(&offer)))
}

impl Remotes {
    /// Dials every remote with `key`, again `pause` after each failure, and hands each new link to `serve`.
    pub async fn keep_links(
        &self,
        (key, world): (&SecretKey, Hash),
        pause: Duration,
        serve: impl Fn(Link),
    ) -> Infallible {
        let keep = async |remote: usize| {
            let mut last: Option<(String, Offer)> = None;
            loop {
                let url = self.url_of(remote, "");
                let known = last.as_ref().filter(|it| it.0 == url).map(|it| it.1);
                match timeout(PATIENCE, self.dial(remote, known, (key, &world), pause)).await {
                    // A stand-in may have taken its place meanwhile.
                    Ok(Ok((offer, (link, is_new)))) if url == self.url_of(remote, "") => {
                        last = Some((url, offer));
                        self.links[remote].set(Some(link.clone()));
                        if is_new {
                            serve(link.clone());
                        }
                        link.closed().await;
                    }
                    Ok(Err(error)) => tracing::debug!(remote, "no link: {error:#}"),
                    _ => {}
                }
                sleep(pause).await;
            }
        };
        let _: Vec<()> = join_all((0..self.urls.len()).map(keep)).await;
        pending().await
    }

    /// For remotes that are never silent for `silence`. One that has restarted offers another key, and its old link is
    /// closed then, seconds before it would time out.
    pub async fn close_links_of_the_restarted(&self, silence: Duration) -> Infallible {
        let watch = async |remote: usize| {
            loop {
                let before = self.links[remote].get().map(|link| (link.heard_count(), link));
                sleep(silence).await;
                let Some((_, link)) = before.filter(|(count, link)| link.heard_count() == *count)
                else {
                    continue;
                };
                let offer = timeout(4 * silence, self.post_over_http(remote, "link", Bytes::new()));
                let offer = offer.await.ok().flatten().and_then(|it| decode::<Offer>(&it).ok());
                if offer.is_some_and(|(key, _)| Some(key) != link.key()) {
                    link.close();
                }
            }
        };
        let _: Vec<()> = join_all((0..self.urls.len()).map(watch)).await;
        pending().await
    }

    pub fn close_links(&self) {
        self.links.iter().for_each(|link| link.set(None));
    }

    pub fn reports(&self) -> Vec<RemoteReport> {
        let report = |remote| RemoteReport {
            url: without_passwords(&self.url_of(remote, "")),
            has_link: self.links[remote].get().is_some(),
        };
        (0..self.urls.len()).map(report).collect()
    }

    /// Calls the `known` offer again and again, until that succeeds or the remote makes another.
    async fn dial(
        &self,
        remote: usize,
        known: Option<Offer>,
        caller: (&SecretKey, &Hash),
        pause: Duration,
    ) -> anyhow::Result<(Offer, (Link, bool))> {
        let call_again = async {
            let Some(offer) = known else { return pending().await };
            loop {
                match self.call(remote, offer, caller).await {
                    Ok(link) => return (offer, link),
                    Err(_) => sleep(pause).await,
                }
            }
        };
        let ask = async {
            loop {
                let offer = self.post(remote, "link", Bytes::new()).await;
                match offer.and_then(|it| decode::<Offer>(&it).ok()) {
                    offer if known.is_none() || offer.is_some_and(|it| Some(it) != known) => {
                        return offer;
                    }
                    _ => sleep(pause).await,
                }
            }
        };
        let offer = tokio::select! {
            linked = call_again => return Ok(linked),
            offer = ask => offer.context("it offers none")?,
        };
        Ok((offer, self.call(remote, offer, caller).await?))
    }

    /// Also says whether the link is new. Two URLs of one node share one, since a relay keeps only its last.
    async fn call(
        &self,
        remote: usize,
        (expected, port): Offer,
        (key, world): (&SecretKey, &Hash),
    ) -> anyhow::Result<(Link, bool)> {
        let url = reqwest::Url::parse(&self.url_of(remote, ""))?;
        let mut others = self.links.iter().filter_map(Slot::get);
        if let Some(link) = others.find(|link| link.key() == Some(expected)) {
            return Ok((link, false));
        }
        let port = port.or(url.port_or_known_default());
        let found = match url.domain() {
            Some(name) => self.resolver.resolve(name).await?,
            None => url.socket_addrs(|| None)?,
        };
        anyhow::ensure!(!found.is_empty(), "its name has no address");
        let calls = worth_dialling(found).into_iter().map(|mut address| {
            address.set_port(port.unwrap_or(address.port()));
            Link::dial((address, expected), key, world)
        });
        Ok((first_of(calls, CALL_GAP).await?, true))
    }
}

/// A sentry keeps its witness's last link, and the witness its first. So the calls begin one after
/// another, and the first that succeeds ends the others while their handshakes are unfinished.
async fn first_of<T, E>(
    calls: impl Iterator<Item = impl Future<Output = Result<T, E>>>,
    gap: Duration,
) -> Result<T, E> {
    let calls = (0..).zip(calls).map(|(turn, call)| {
        Box::pin(async move {
            sleep(gap * turn).await;
            call.await
        })
    });
    Ok(select_ok(calls).await?.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// A node's offer. It keeps only its last link.
    fn answer_calls(key: &SecretKey, world: Hash) -> Offer {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let offer = (key.public(), Some(socket.local_addr().unwrap().port()));
        let calls =
            hollowmere_network::links::followers::Listener::new(socket, key, &world).unwrap();
        tokio::spawn(async move {
            let newest = Slot::default();
            while let Some(call) = calls.next_call().await {
                newest.set(call.accept().await);
            }
        });
        offer
    }

    async fn serve(routes: Router) -> String {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, routes).into_future());
        url
    }

    /// `journal/bugs/relays-do-not-recover-from-a-storm.md`
    #[tokio::test]
    async fn a_link_comes_back_while_its_url_does_not_answer_and_follows_a_new_offer() {
        let (keys, world) = ([1, 2].map(|seed| SecretKey::from_seed(&[seed; 32])), Hash::EMPTY);
        let (first, second) = (answer_calls(&keys[0], world), answer_calls(&keys[1], world));
        let (made, mut links) = tokio::sync::mpsc::unbounded_channel();
        let offer = std::sync::Arc::new(parking_lot::Mutex::new(Some(first)));
        let told = offer.clone();
        let tell = async move || {
            let offer = *told.lock();
            match offer {
                Some(offer) => encode(&offer),
                None => pending().await,
            }
        };
        let url = serve(Router::new().route("/v1/peer/link", post(tell))).await;
        let remotes = Remotes::new([&url]).unwrap();
        let story = async {
            let link: Link = links.recv().await.unwrap();
            *offer.lock() = None;
            link.close();
            let mut link = links.recv().await.unwrap();
            *offer.lock() = Some(second);
            while link.key() != Some(second.0) {
                link.close();
                link = links.recv().await.unwrap();
            }
        };
        let pause = Duration::from_millis(10);
        tokio::select! {
            never = remotes.keep_links((&keys[0], world), pause, |link| _ = made.send(link)) => match never {},
            told = timeout(Duration::from_secs(90), story) => told.expect("the link is back"),
        }
    }

    #[tokio::test]
    async fn two_urls_of_one_node_share_its_link() {
        let (key, world) = (SecretKey::from_seed(&[1; 32]), Hash::EMPTY);
        let url = serve(offer_link(answer_calls(&key, world))).await;
        let remotes = Remotes::new([&url, &url]).unwrap();
        // A starved machine can let a link lapse, and such a try shows nothing.
        let dial = |remote| remotes.dial(remote, None, (&key, &world), Duration::ZERO);
        for _ in 0..10 {
            let Ok((_, (link, _))) = dial(0).await else { continue };
            remotes.links[0].set(Some(link));
            if matches!(dial(1).await, Ok((_, (_, false)))) {
                return;
            }
        }
        panic!("the second URL made a link of its own each time");
    }

    #[tokio::test]
    async fn a_second_address_is_not_called_while_the_first_has_time_to_answer() {
        let call_count = &Cell::new(0);
        let call = async |_| {
            call_count.set(call_count.get() + 1);
            sleep(Duration::from_millis(20)).await;
            Ok::<(), Infallible>(())
        };
        first_of((0..2).map(call), Duration::from_hours(1)).await.unwrap();
        assert_eq!(call_count.get(), 1);
    }
}
