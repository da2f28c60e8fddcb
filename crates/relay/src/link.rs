//! Both ends on a real [link](hollowmere_network::links::followers), which the witness has dialled.

use crate::{Line, Publisher, Subscriber, Topic};
use bytes::Bytes;
use futures::future::BoxFuture;
use hollowmere_gateway::RelayedPort;
use hollowmere_network::{
    MARK_EVERY, Uplink,
    links::{
        followers::{Link, Request, Slot},
        relay_stamps,
    },
};
use hollowmere_protocol::{decode, encode};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

/// A follower's longest request, with its wrapping.
const REQUEST_BYTES_MAX: usize = (1 << 20) + (32 << 10);
/// For reading a request. An answer may take as long as the link lasts, since the relay gives up by itself.
const PATIENCE: Duration = Duration::from_secs(10);

struct Service {
    publisher: Arc<Publisher>,
    subscriber: Subscriber,
    port: Arc<RelayedPort>,
    stamps: relay_stamps::Answerer,
}

/// Serves one relay until its link closes. A request that the relay gives up ends at once, and so frees its stream.
pub async fn serve(link: Link, publisher: Arc<Publisher>, port: RelayedPort) {
    let (subscriber, stamps) = (publisher.subscriber(), Default::default());
    let service = Arc::new(Service { subscriber, publisher, port: port.into(), stamps });
    // Dropping these ends whatever the relay still waited for.
    let (mut exchanges, watched) = (JoinSet::new(), service.clone());
    exchanges.spawn(async move { match watched.stamps.watch().await {} });
    while let Some(request) = link.next_request_of_relay().await {
        while exchanges.try_join_next().is_some() {}
        let service = service.clone();
        exchanges.spawn(async move { service.exchange(request).await });
    }
}

impl Service {
    async fn exchange(&self, mut request: Request) -> Option<()> {
        let read = async {
            let (topic, length) = request.head().await.filter(|it| it.1 <= REQUEST_BYTES_MAX)?;
            Some((topic, request.body(length).await?))
        };
        let (topic, body) = timeout(PATIENCE, read).await.ok()??;
        if topic == relay_stamps::TOPIC {
            return self.stamps.answer(request, &body).await;
        }
        match Topic::named(&topic)? {
            Topic::Feed => {
                let answer = request.unless_given_up(self.subscriber.answer(&body)).await??;
                let (length, is_urgent) = (answer.bytes.len(), answer.is_urgent);
                request.answer_in_pieces(length, self.publisher.pieces(answer), is_urgent).await
            }
            Topic::Actions => {
                let verdicts = self.port.admit(decode(&body).ok()?);
                let verdicts = request.unless_given_up(verdicts).await?;
                request.answer(encode(&verdicts).into()).await
            }
            Topic::Lookup => {
                let (origin, lookup) = decode(&body).ok()?;
                let answer = request.unless_given_up(self.port.look_up(origin, lookup)).await?;
                request.answer(encode(&answer).into()).await
            }
        }
    }
}

/// Measures a relay's uplink, so that its players leave the feed's requests and acknowledgements a short queue.
pub async fn measure(witness: Slot, uplink: Uplink) -> Infallible {
    loop {
        match witness.get() {
            Some(link) => relay_stamps::measure(&link, &uplink).await,
            None => sleep(MARK_EVERY).await,
        }
    }
}

/// The line of a relay without followers.
impl Line for Slot {
    fn is_linked(&self) -> bool {
        self.get().is_some()
    }

    fn ask(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        // All players wait for the feed, so none of their actions may hold up a request for it.
        let is_urgent = matches!(topic, Topic::Feed);
        Box::pin(async move { self.get()?.ask_witness(topic.name(), request, is_urgent).await })
    }
}
