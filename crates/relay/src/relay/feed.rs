//! A relay as its gateway sees it.

use super::Relay;
use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use hollowmere_gateway::{
    Changes, Delivered, Feed, Following, Interest, LaneLoad, Lookup, LookupAnswer, NewestFullness,
    OwnPast, Refusals, Searched, Sender, Summary, Ticks, Upstream, news_of,
};
use hollowmere_protocol::{Action, EntityId, Founding, Hash, Tick, api::Reason};
use std::{sync::Arc, time::Duration};

pub struct RelayFeed(Arc<Relay>);

impl Relay {
    pub fn feed(self: &Arc<Self>) -> RelayFeed {
        RelayFeed(self.clone())
    }
}

impl Feed for RelayFeed {
    fn founding(&self) -> &Arc<Founding> {
        &self.0.founding
    }

    fn ticks(&self) -> Arc<dyn Ticks> {
        self.0.held()
    }

    fn upcoming(&self) -> Option<Arc<dyn Changes>> {
        Some(self.0.upcoming.borrow().clone()?)
    }

    fn news(&self) -> BoxStream<'static, ()> {
        news_of(self.0.held.subscribe(), self.0.upcoming.subscribe())
    }

    fn has_lease(&self) -> bool {
        self.0.has_lease()
    }

    fn confirm(&self) -> BoxFuture<'static, bool> {
        self.0.confirm()
    }

    fn silence(&self) -> Duration {
        let heard_at = *self.0.heard_at.lock();
        self.0.clock.now() - heard_at
    }

    fn lag(&self) -> Duration {
        self.0.lag()
    }

    fn lane_load(&self) -> LaneLoad {
        let load = self.0.standing.borrow().pulse.as_ref().map(|pulse| pulse.lane_load);
        load.map(|(own, median)| LaneLoad { own, median }).unwrap_or_default()
    }

    fn fullness(&self) -> NewestFullness {
        self.0.fullness.clone()
    }

    /// A slow relay sheds its own load. It does not ask the world for a lower cap, or any crowd could.
    fn delivered(&self, _: Delivered) {}

    fn follow(&self, ids: &[EntityId], interest: Interest) -> Following {
        self.0.follow(ids, interest)
    }

    fn fetch<'a>(
        &'a self,
        tick: Tick,
        ids: &'a [EntityId],
        sender: &'a Sender,
    ) -> BoxFuture<'a, ()> {
        Box::pin(self.0.fetch(tick, ids, sender))
    }

    fn page_hashes<'a>(
        &'a self,
        tick: Tick,
        id: EntityId,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<Vec<Hash>>> {
        Box::pin(self.0.page_hashes(tick, id, sender))
    }

    fn page<'a>(
        &'a self,
        tick: Tick,
        page: (EntityId, u32, Hash),
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<Bytes>> {
        Box::pin(self.0.page(tick, page, sender))
    }
}

impl Upstream for Relay {
    fn offer(&self, action: Action, sender: &Sender, refusals: &Refusals) -> Result<(), Reason> {
        self.offer(action, sender, refusals)
    }

    fn read_past<'a>(
        &'a self,
        tick: Tick,
        citizen: Option<EntityId>,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<OwnPast>> {
        Box::pin(self.read_past(tick, citizen, sender))
    }

    fn search_past<'a>(
        &'a self,
        tick: Tick,
        citizen: EntityId,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Searched> {
        Box::pin(self.search_past(tick, citizen, sender))
    }

    fn look_up<'a>(
        &'a self,
        lookup: Lookup,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Result<LookupAnswer, Reason>> {
        Box::pin(self.look_up(lookup, sender))
    }

    fn gateways(&self) -> Vec<String> {
        self.gateways.lock().clone()
    }

    /// The witness's own, unless the relay is what keeps players waiting.
    fn summary(&self) -> Summary {
        let is_current = self.is_current();
        let standing = self.standing.borrow();
        match &standing.pulse {
            Some(pulse) if is_current || pulse.newest.is_none() => pulse.summary.clone(),
            _ => Summary { phase: "catching_up".into(), ..Summary::default() },
        }
    }
}
