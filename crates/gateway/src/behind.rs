//! What stands behind a gateway: a node with the whole state, or a relay's link to its witness.
//!
//! Streams read only the [`Feed`], which both have. The door, history and most of HTTP need the state, so a relay passes
//! those on to its [`Upstream`].

use crate::{
    Feed, Gateway, Lookup, LookupAnswer, OwnPast, Recent, Refusals, Searched, Sender, Source,
};
use futures::{FutureExt, future::BoxFuture};
use hollowmere_host::watch;
use hollowmere_protocol::{Action, Certified, EntityId, Founding, Tick, WitnessId, api::Reason};
use std::sync::Arc;

/// A relay's way to its witness.
pub trait Upstream: Send + Sync {
    /// Like [`crate::Door::offer`], but at the witness's door.
    fn offer(&self, action: Action, sender: &Sender, refusals: &Refusals) -> Result<(), Reason>;

    /// For a tick that the feed lacks, or holds without this citizen. It may hold both afterwards.
    fn read_past<'a>(
        &'a self,
        tick: Tick,
        citizen: Option<EntityId>,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<OwnPast>>;

    /// The same for a tick that matters only if the citizen has receipts in it.
    fn search_past<'a>(
        &'a self,
        tick: Tick,
        citizen: EntityId,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Searched> {
        self.read_past(tick, Some(citizen), sender).map(Searched::Read).boxed()
    }

    fn look_up<'a>(
        &'a self,
        lookup: Lookup,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Result<LookupAnswer, Reason>>;

    fn summary(&self) -> Summary;

    /// The URLs that the witness last told players to try.
    fn gateways(&self) -> Vec<String>;
}

/// What `/v1/status` says of the node whose lane a gateway feeds.
#[derive(Clone, Debug, Default, borsh::BorshSerialize, borsh::BorshDeserializeBounded)]
pub struct Summary {
    pub phase: String,
    pub leader: Option<WitnessId>,
    pub takes_actions: bool,
}

impl Summary {
    pub fn of(source: &dyn Source) -> Self {
        let status = source.status();
        let phase = serde_json::json!(status.phase).as_str().unwrap_or("stopped").to_owned();
        Self { phase, leader: status.leader, takes_actions: source.takes_actions() }
    }
}

pub(crate) enum Behind {
    State(Arc<dyn Source>, watch::Receiver<Arc<Recent>>),
    Relay(Arc<dyn Upstream>),
}

impl Gateway {
    pub(crate) fn feed(&self) -> &dyn Feed {
        &*self.delivery.feed
    }

    pub(crate) fn founding(&self) -> &Arc<Founding> {
        self.feed().founding()
    }

    /// `None` unless this is a relay.
    pub(crate) fn upstream(&self) -> Option<&dyn Upstream> {
        match &self.behind {
            Behind::Relay(upstream) => Some(&**upstream),
            Behind::State(..) => None,
        }
    }

    /// Only for what a relay passes on, as is the next.
    pub(crate) fn source(&self) -> &dyn Source {
        &**self.state().0
    }

    pub(crate) fn recent(&self) -> Arc<Recent> {
        self.state().1.borrow().clone()
    }

    fn state(&self) -> (&Arc<dyn Source>, &watch::Receiver<Arc<Recent>>) {
        match &self.behind {
            Behind::State(source, recent) => (source, recent),
            Behind::Relay(_) => unreachable!("a relay passes on whatever needs the state"),
        }
    }

    pub(crate) fn summary(&self) -> Summary {
        self.upstream().map_or_else(|| Summary::of(self.source()), Upstream::summary)
    }

    /// A certificate that is in memory.
    pub(crate) fn certificate(&self, tick: Tick) -> Option<Certified> {
        let held = self.feed().ticks().get(tick).map(|proofs| proofs.certified().clone());
        held.or_else(|| self.certificates.get(tick))
    }
}
