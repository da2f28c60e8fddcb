//! Streams that name entities and pages, through a real port, and gateways that cheat about them.

use crate::stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use hollowmere_client::{Client, Command, Config, Event, Lie, LinkId, Now, Seen, Trouble};
use hollowmere_gateway::{Limits, Serving};
use hollowmere_protocol::{
    Hash, Tick,
    api::{Follow, Goodbye, Reason, Refusal, Reply, Request, Status},
    encode,
    named::{Name, Named, NamedValues},
    page_hash,
};
use std::sync::{Arc, atomic::Ordering::Relaxed};

const FAR: u32 = 5;
/// A citizen, its journal, a page that it does not have, and a vacant id.
const NAMES: [Name; 4] =
    [Name::entity(FAR), Name::page(FAR, 1), Name::page(FAR, 4000), Name::entity(9_000_000)];

/// The real client, whose frames pass through the test's hands.
struct Relay {
    backstage: Arc<Backstage>,
    _serving: Serving,
    client: Client,
    stream: Raw,
    link: LinkId,
    late_ms: u64,
}

impl Relay {
    async fn open(follow: Follow, names: &[Name]) -> Self {
        let (backstage, serving) = Backstage::serve(Stage::new(4, 2000, 0), Limits::default(), 1);
        let (config, now) = (Config::new(follow, None, vec![0]), Now::on_one_clock(0));
        let mut client = Client::new(backstage.founding.clone(), config, now);
        client.name(names.iter().copied(), now).unwrap();
        let Some(Command::Connect { link, .. }) = client.poll_command() else { panic!() };
        client.handle_connected(link, now);
        client.handle_frame(link, &encode(&Reply::Status(Status { newest: Tick(0) })), now);
        let stream = Raw::open(&serving).await;
        let mut relay = Self { backstage, _serving: serving, client, stream, link, late_ms: 0 };
        relay.flush().await;
        relay.pass(Some).await.unwrap();
        relay
    }

    fn now(&self) -> Now {
        let newest = self.backstage.stage.lock().newest();
        Now::on_one_clock(self.backstage.founding.boundary_ms(newest) + self.late_ms)
    }

    async fn flush(&mut self) {
        while let Some(command) = self.client.poll_command() {
            if let Command::Send { frame, .. } = command {
                self.stream.send(hollowmere_protocol::decode(&frame).unwrap()).await;
            }
        }
    }

    /// Returns once the gateway has the new list.
    async fn rename(&mut self, names: &[Name]) {
        self.client.name(names.iter().copied(), self.now()).unwrap();
        self.flush().await;
        self.stream.send(Request::Ping(7)).await;
        while self.stream.reply().await.unwrap() != Reply::Pong(7) {}
    }

    /// The far citizen speaks, which changes its record and its journal.
    fn change(&self) {
        let mut stage = self.backstage.stage.lock();
        let (tick, pages) = (stage.newest(), stage.ticks[0].world.page_hashes(FAR).len() as u64);
        let action = stage.sign(FAR, tick.0 * pages.max(1), tick + 9, &say("news"));
        stage.advance(vec![action]);
        self.backstage.recent.send_replace(stage.recent(tick + 1).into());
    }

    /// Hands the client one tick, with what `cheat` makes of the named things.
    async fn pass(
        &mut self,
        mut cheat: impl FnMut(Named) -> Option<Named>,
    ) -> Result<Arc<Seen>, Trouble> {
        loop {
            let reply = match self.stream.reply().await.unwrap() {
                Reply::Named(named) => cheat(named).map(Reply::Named),
                other => Some(other),
            };
            if let Some(reply) = reply {
                self.client.handle_frame(self.link, &encode(&reply), self.now());
            }
            while let Some(event) = self.client.poll_event() {
                match event {
                    Event::Tick(seen) => return Ok(seen),
                    Event::Left { trouble, .. } => return Err(trouble),
                    _ => {}
                }
            }
        }
    }

    fn truth(&self, names: &[Name]) -> NamedValues {
        let world = self.backstage.stage.lock().ticks.last().unwrap().world.clone();
        let value = |name: &Name| match name.page {
            Some(number) => world.page(name.entity, number).unwrap(),
            None => world.record(name.entity),
        };
        names.iter().map(|name| (*name, value(name).map(Into::into))).collect()
    }
}

#[tokio::test]
async fn each_tick_shows_what_is_named_while_the_list_changes() {
    for follow in [Follow::Ticks, Follow::Citizen(1), Follow::Citizen(FAR)] {
        let mut relay = Relay::open(follow, &NAMES).await;
        let most = Vec::from_iter(
            (0..64).map(|n| Name { entity: n * n * 5, page: (n < 16).then_some(1) }),
        );
        for names in [&NAMES[..], &NAMES, &NAMES[..1], &NAMES[1..], &[], &NAMES[1..], &most, &most]
        {
            relay.rename(names).await;
            let before = relay.truth(&NAMES[1..2]);
            relay.change();
            assert_ne!(relay.truth(&NAMES[1..2]), before);
            assert_eq!(relay.pass(Some).await.unwrap().named, relay.truth(names));

            relay.backstage.advance();
            let is_short = |named: Named| {
                assert!(!names.is_empty() && encode(&named).len() == 19 + named.present.len());
                Some(named)
            };
            assert_eq!(relay.pass(is_short).await.unwrap().named, relay.truth(names));
        }
    }
}

#[tokio::test]
async fn a_gateway_that_hides_or_falsifies_a_change_is_left_and_its_tick_is_not_shown() {
    type Cheat = fn(&mut Named);
    let lies: [Cheat; 7] = [
        |named| named.entities.clear(),
        |named| named.pages.clear(),
        |named| (named.entities, named.pages, named.siblings.changed) = Default::default(),
        |named| named.entities[0].record = vec![0; 4].into(),
        |named| named.entities[0].page_hashes = None,
        |named| named.entities[0].page_hashes.as_mut().unwrap().changed.clear(),
        |named| {
            named.pages = vec![vec![1].into()];
            named.entities[0].page_hashes.as_mut().unwrap().changed.push((1, page_hash(&[1])));
        },
    ];
    for (lie, follow) in lies.into_iter().zip([Follow::Citizen(1), Follow::Ticks].repeat(4)) {
        let mut relay = Relay::open(follow, &NAMES).await;
        relay.change();
        let cheat = |mut named| {
            lie(&mut named);
            Some(named)
        };
        assert_eq!(relay.pass(cheat).await.unwrap_err(), Trouble::Lied(Lie::Named));
        assert_eq!(relay.client.seen().unwrap().tick(), Tick(0));
    }
}

#[tokio::test]
async fn only_a_tick_that_can_be_from_history_may_come_without_what_is_named() {
    for (follow, late_ms, is_excused) in
        [(Follow::Ticks, 0, false), (Follow::Citizen(1), 4000, false), (Follow::Ticks, 4000, true)]
    {
        let mut relay = Relay::open(follow, &NAMES).await;
        relay.change();
        relay.late_ms = late_ms;
        let shown = relay.pass(|_| None).await.map(|seen| seen.named.len());
        assert_eq!(shown, if is_excused { Ok(0) } else { Err(Trouble::Withholding) });
    }
}

#[tokio::test]
async fn a_trailing_client_asks_once_for_its_record_and_takes_it_without_what_is_named() {
    let mut relay = Relay::open(Follow::Citizen(FAR), &NAMES).await;
    relay.late_ms = 4000;
    for _ in 0..2 {
        relay.client.ask_for_record();
        relay.client.ask_for_record();
        let asks = |it: &Command| matches!(it, Command::Send { frame, .. } if *frame == encode(&Request::Record));
        assert_eq!(std::iter::from_fn(|| relay.client.poll_command()).filter(asks).count(), 1);

        relay.change();
        let mut update = loop {
            if let Reply::Update(update) = relay.stream.reply().await.unwrap() {
                break update;
            }
        };
        update.surroundings = None;
        let tick = update.certificate.header.tick;
        relay.client.handle_frame(relay.link, &encode(&Reply::Update(update)), relay.now());
        let seen = relay.client.seen().unwrap();
        assert_eq!((seen.tick(), seen.is_record_behind), (tick, false));
    }
}

#[tokio::test]
async fn a_gateway_that_ignores_a_new_name_is_left_after_five_seconds() {
    let mut relay = Relay::open(Follow::Citizen(1), &NAMES[..1]).await;
    relay.client.name(NAMES, relay.now()).unwrap();
    for _ in 0..8 {
        relay.change();
        assert_eq!(relay.pass(Some).await.unwrap().named, relay.truth(&NAMES[..1]));
    }
    relay.change();
    assert_eq!(relay.pass(Some).await.unwrap_err(), Trouble::Withholding);
}

#[tokio::test]
async fn a_new_name_is_due_once_it_is_proved_unless_a_list_without_it_may_be_on_its_way() {
    let mut relay = Relay::open(Follow::Citizen(1), &[]).await;
    relay.rename(&NAMES).await;
    relay.change();
    relay.pass(Some).await.unwrap();
    relay.change();
    assert_eq!(relay.pass(|_| None).await.unwrap_err(), Trouble::Withholding);

    let mut relay = Relay::open(Follow::Citizen(1), &NAMES).await;
    relay.client.name([], relay.now()).unwrap();
    relay.client.name(NAMES, relay.now()).unwrap();
    relay.change();
    relay.pass(Some).await.unwrap();
    relay.change();
    assert_eq!(relay.pass(|_| None).await.unwrap().named, NamedValues::new());
}

async fn naming(backstage: &Backstage, serving: &Serving, names: Vec<Name>) -> Raw {
    let mut stream = Raw::open(serving).await;
    stream.send(Request::Name(names)).await;
    stream.send(Request::Hello(backstage.hello(Follow::Ticks, None))).await;
    stream
}

#[tokio::test]
async fn streams_that_name_the_same_entity_share_its_proof() {
    let (backstage, serving) = Backstage::serve(Stage::new(4, 8, 0), Limits::default(), 2);
    let mut streams = Vec::new();
    for own in 100..120 {
        let names = vec![Name::entity(FAR), Name::entity(own)];
        streams.push(naming(&backstage, &serving, names).await);
    }
    for tick in 0..3 {
        for stream in &mut streams {
            let Some(Reply::Named(named)) = stream.reply().await else { panic!() };
            assert!(named.siblings.changed.iter().all(|&(_, hash)| hash != Hash::EMPTY));
            assert_eq!(stream.tick().await, Some(Tick(tick)));
        }
        assert_eq!(serving.gateway.counters.named_proofs.load(Relaxed), 21 * (tick + 1));
        backstage.advance();
    }
}

#[tokio::test]
async fn a_bad_list_is_refused_and_what_is_named_counts_against_memory() {
    let limits = Limits { memory_mb: Some(1), ..Limits::default() };
    let (backstage, serving) = Backstage::serve(Stage::new(4, 8, 0), limits, 1);
    for names in [
        Vec::from_iter((0..65).map(Name::entity)),
        Vec::from_iter((0..17).map(|number| Name::page(1, number))),
        vec![Name::entity(1 << 24)],
        vec![Name::page(1, 4096)],
        vec![Name::entity(2), Name::entity(1)],
        vec![Name::entity(1), Name::entity(1)],
    ] {
        let mut stream = naming(&backstage, &serving, names).await;
        assert_eq!(
            stream.reply().await,
            Some(Reply::Refusal(Refusal::new(None, Reason::Malformed)))
        );
        assert_eq!(stream.tick().await, Some(Tick(0)));
    }

    let mut goodbyes = Vec::new();
    for _ in 0..5 {
        let mut stream = naming(&backstage, &serving, (0..64).map(Name::entity).collect()).await;
        goodbyes.push(Box::pin(async move {
            while stream.reply().await.is_some_and(|it| it != Reply::Goodbye(Goodbye::Busy)) {}
        }));
    }
    futures::future::select_all(goodbyes).await;
}
