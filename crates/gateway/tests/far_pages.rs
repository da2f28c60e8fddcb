//! A gateway whose pages are a round trip away, as a relay's are.

mod stage;

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use hollowmere_gateway::{
    Changes, Config, Delivered, Feed, Gateway, LaneLoad, Limits, Lookup, LookupAnswer,
    NewestFullness, OwnPast, Refusals, Sender, Sentry, StateFeed, Summary, Ticks, Upstream,
};
use hollowmere_protocol::{
    Action, EntityId, Founding, Hash, Tick,
    api::{Follow, Reason, Reply, Request},
    named::Name,
};
use stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use std::{sync::Arc, time::Duration};
use tokio::sync::Barrier;

const PAGES: u32 = 16;

/// It answers nobody until all pages' questions are open at once.
struct FarFeed(StateFeed, Barrier);

impl Feed for FarFeed {
    fn founding(&self) -> &Arc<Founding> {
        self.0.founding()
    }

    fn ticks(&self) -> Arc<dyn Ticks> {
        self.0.ticks()
    }

    fn upcoming(&self) -> Option<Arc<dyn Changes>> {
        None
    }

    fn news(&self) -> BoxStream<'static, ()> {
        self.0.news()
    }

    fn has_lease(&self) -> bool {
        true
    }

    fn confirm(&self) -> BoxFuture<'static, bool> {
        self.0.confirm()
    }

    fn lane_load(&self) -> LaneLoad {
        self.0.lane_load()
    }

    fn fullness(&self) -> NewestFullness {
        self.0.fullness()
    }

    fn delivered(&self, _: Delivered) {}

    fn page_hashes<'a>(
        &'a self,
        tick: Tick,
        id: EntityId,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<Vec<Hash>>> {
        Box::pin(async move {
            self.1.wait().await;
            self.0.page_hashes(tick, id, sender).await
        })
    }

    fn page<'a>(
        &'a self,
        tick: Tick,
        page: (EntityId, u32, Hash),
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<Bytes>> {
        Box::pin(async move {
            self.1.wait().await;
            self.0.page(tick, page, sender).await
        })
    }
}

struct NoWitness;

impl Upstream for NoWitness {
    fn offer(&self, _: Action, _: &Sender, _: &Refusals) -> Result<(), Reason> {
        Err(Reason::NotReady)
    }

    fn read_past(
        &self,
        _: Tick,
        _: Option<EntityId>,
        _: &Sender,
    ) -> BoxFuture<'_, Option<OwnPast>> {
        Box::pin(async { None })
    }

    fn look_up(&self, _: Lookup, _: &Sender) -> BoxFuture<'_, Result<LookupAnswer, Reason>> {
        Box::pin(async { Err(Reason::NotReady) })
    }

    fn summary(&self) -> Summary {
        Summary::default()
    }

    fn gateways(&self) -> Vec<String> {
        Vec::new()
    }
}

#[tokio::test]
async fn all_named_pages_take_two_round_trips_together() {
    let mut stage = Stage::new(4, 2000, 0);
    let speak = |citizen: u32| stage.sign(citizen, 0, Tick(9), &say(&citizen.to_string()));
    stage.advance((0..PAGES).map(speak).collect());
    let sentry = Some(Sentry::new(stage.key(0).public()));
    let (backstage, _) = Backstage::serve(stage, Limits::default(), 1);
    let feed = FarFeed(StateFeed::new(backstage.clone()), Barrier::new(PAGES as usize));
    let config = Config { sentry, ..Config::default() };
    let gateway = Gateway::for_relay(Box::new(feed), Arc::new(NoWitness), config);
    let serving = gateway.serve(([127, 0, 0, 1], 0).into(), <_>::default(), 1).unwrap();

    let mut stream = Raw::open(&serving).await;
    stream.send(Request::Name((0..PAGES).map(|citizen| Name::page(citizen, 1)).collect())).await;
    stream.send(Request::Hello(backstage.hello(Follow::Ticks, None))).await;
    // The limit only ends a test that would hang.
    let reply = tokio::time::timeout(Duration::from_secs(60), stream.reply()).await;
    let Ok(Some(Reply::Named(named))) = reply else {
        panic!("they are fetched in turn: {reply:?}")
    };
    assert_eq!(named.pages.len(), PAGES as usize);
}
