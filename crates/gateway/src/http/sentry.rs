//! A sentry is a follower that stands in public for one private witness.
//!
//! It passes each join on with the player's address, and the witness's own door decides. So all of a
//! witness's sentries together give an address what one door gives. The witness believes such an address
//! only on a link that it has dialled itself, to a sentry that its operator has named.

use super::followers::{Ask, Asks};
use crate::{Gateway, Origin, Refusals, Sender, occupancy::Visitor};
use bytes::Bytes;
use hollowmere_network::links::followers::Slot;
use hollowmere_protocol::{Action, WitnessId, api::Reason, decode, encode, keys::PublicKey};
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

pub(super) const JOIN: &str = "join";
pub(super) const GATEWAYS: &str = "gateways";
/// Between two questions about those, after an answer and after none.
const GATEWAYS_GAP: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// So that strangers' requests leave most of the link to ticks and actions.
const RELAYED_MAX: usize = 64;
const PATIENCE: Duration = Duration::from_secs(3);

pub struct Sentry {
    /// The key on the witness's card.
    pub witness: PublicKey,
    pub link: Slot,
    joins: Asks,
    turns: Semaphore,
    /// Where the witness last said that players can go.
    pub(super) gateways: Mutex<Vec<String>>,
}

impl Sentry {
    pub fn new(witness: PublicKey) -> Arc<Self> {
        let (link, joins, gateways) = Default::default();
        Arc::new(Self { witness, link, joins, turns: Semaphore::new(RELAYED_MAX), gateways })
    }

    /// A sentry needs no address list, and its players must know others before its witness fails.
    pub async fn learn_gateways(&self) -> Infallible {
        loop {
            let ask = async { decode(&self.link.get()?.ask(GATEWAYS, Bytes::new()).await?).ok() };
            let answer = timeout(PATIENCE, ask).await.ok().flatten();
            let learned = answer.map(|gateways| *self.gateways.lock() = gateways);
            sleep(learned.map_or(RETRY_PAUSE, |()| GATEWAYS_GAP)).await;
        }
    }

    /// Like [`crate::Door::offer`], but at the witness's door.
    pub(crate) fn offer(self: &Arc<Self>, join: Action, sender: &Sender, refusals: &Refusals) {
        let mut ask = Ask::new(&self.joins, sender);
        let (sentry, origin, refusals) = (self.clone(), sender.origin, refusals.clone());
        tokio::spawn(async move {
            let relayed = async {
                let _turn = sentry.turns.acquire().await;
                decode(&sentry.link.get()?.ask(JOIN, encode(&(origin, &join)).into()).await?).ok()
            };
            let verdict = match ask.unless_displaced(timeout(PATIENCE, relayed)).await {
                Some(Ok(Some(verdict))) => verdict,
                Some(_) => Some(Reason::NotReady),
                None => Some(Reason::Busy),
            };
            if let Some(reason) = verdict {
                let _ = refusals.send((join.id(), reason));
            }
        });
    }
}

impl Gateway {
    /// The seat whose lane this gateway feeds.
    pub(crate) fn seat(&self) -> Option<WitnessId> {
        let Some(sentry) = &self.config.sentry else { return self.source().status().witness };
        let next = self.feed().ticks().newest_tick()?.next();
        self.founding().committees.at(next).witness_with(&sentry.witness)
    }

    pub(super) async fn admit_relayed(&self, request: &[u8], mut asker: Visitor) -> Option<Bytes> {
        let (origin, join): (Origin, Action) = decode(request).ok()?;
        asker.handle_request(Some(origin)).then_some(())?;
        Some(encode(&self.admit(join, &asker).await).into())
    }
}
