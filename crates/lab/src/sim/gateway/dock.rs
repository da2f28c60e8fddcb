//! A witness's end of its relays' links: the shipped [`Publisher`], and the way to the door.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Clock, Spawner, Supervisor};
use futures::StreamExt;
use hollowmere_gateway::{RelayedAction, Sender};
use hollowmere_protocol::{decode, encode};
use hollowmere_relay::{Publisher, Subscriber, Topic, Verdicts, Workers};
use parking_lot::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::{mpsc::unbounded_channel, oneshot};

use super::{
    Gateway,
    connection::{Port, Timer},
};
use crate::{faults::cards::Queue, sim::process::Process};

/// One relay's, for as long as both processes live.
pub struct Dock {
    process: Process,
    port: Arc<Port>,
    publisher: Arc<Publisher>,
    subscriber: Subscriber,
    /// The witness's capped link, if it has one.
    card: Option<Queue>,
    /// By the relay's numbers for its connections.
    senders: Mutex<BTreeMap<u64, Sender>>,
}

impl Gateway {
    /// For a witness's gateway.
    pub fn dock(&self, card: Option<Queue>) -> Arc<Dock> {
        let publisher = self.publisher.get_or_init(|| {
            let costs = self.port.costs.clone();
            let (source, uplink) = (self.port.witness().source.clone(), costs.uplink.clone());
            let timer = Box::new(Timer { process: self.process.child("feeds"), costs });
            let publisher = Publisher::new(source, uplink, timer, Workers::default());
            let own = publisher.clone();
            self.process.child("publisher").spawn(async move |_| own.keep().await);
            publisher
        });
        Arc::new(Dock {
            process: self.process.child("dock"),
            port: self.port.clone(),
            subscriber: publisher.subscriber(),
            publisher: publisher.clone(),
            card,
            senders: Mutex::default(),
        })
    }
}

impl Dock {
    pub fn is_of(&self, gateway: &Gateway) -> bool {
        Arc::ptr_eq(&self.port, &gateway.port)
    }

    /// The witness's own process answers, so not while that is paused.
    pub async fn ask(self: Arc<Self>, topic: Topic, request: Bytes) -> Option<Bytes> {
        let (mut asker, answer) = oneshot::channel();
        self.process.child("request").spawn(async move |_| {
            select! {
                () = asker.closed() => {},
                answer = self.answer(topic, request) => drop(asker.send(answer)),
            }
        });
        answer.await.ok()?
    }

    async fn answer(&self, topic: Topic, request: Bytes) -> Option<Bytes> {
        match topic {
            Topic::Feed => {
                let answer = self.subscriber.answer(&request).await?;
                let (bytes, mut left_at) = (answer.bytes.clone(), self.process.current());
                let mut pieces = std::pin::pin!(self.publisher.pieces(answer));
                while let Some(piece) = pieces.next().await {
                    left_at = self.port.costs.send(piece.len());
                    left_at = self.card.as_ref().map_or(left_at, |it| {
                        it.pass(self.process.current(), piece.len()).max(left_at)
                    });
                }
                self.port.costs.wait_until(left_at).await;
                Some(bytes)
            }
            Topic::Actions => Some(encode(&self.admit(decode(&request).ok()?).await).into()),
            // The simulator has no HTTP.
            Topic::Lookup => None,
        }
    }

    async fn admit(&self, actions: Vec<RelayedAction>) -> Verdicts {
        let offer = |RelayedAction { origin, connection, action }| {
            let new = || {
                let sender = Sender::new(origin, self.port.accepted.fetch_add(1, Relaxed));
                self.port.delivery.places.give_share(&sender);
                sender
            };
            let sender = self.senders.lock().entry(connection).or_insert_with(new).clone();
            let (refusals, refusal) = unbounded_channel();
            self.port.offer(action, &sender, &refusals, &self.process).map(|()| refusal)
        };
        let mut verdicts = Vec::new();
        for offered in Vec::from_iter(actions.into_iter().map(offer)) {
            verdicts.push(match offered {
                Ok(mut refusal) => refusal.recv().await.map(|(_, reason)| reason),
                Err(reason) => Some(reason),
            });
        }
        verdicts
    }
}
