//! A witness's gateway and its relays, with a tap on each relay's line.

use crate::stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture};
use hollowmere_gateway::{
    Config, Gateway, Limits, LinkServer, Lookup, LookupAnswer, MachineClock, Sender, Sentry,
    Serving,
};
use hollowmere_network::{
    Uplink,
    links::followers::{Link, Slot},
};
use hollowmere_protocol::{
    Action, EntityId, Tick,
    api::{Follow, Reply, Request},
    decode,
    keys::SecretKey,
};
use hollowmere_relay::{Line, Phase, Publisher, Relay, Report, Topic, Workers, link};
use hollowmere_rules::{Area, Verb};
use parking_lot::Mutex;
use std::{
    net::{IpAddr, SocketAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};
use tokio::{sync::RwLock, task::JoinSet};
use tokio_tungstenite::tungstenite::Message;

pub const CITIZENS: u32 = 2_000;
/// How a request for a tick begins.
const NEXT: u8 = 3;
const SEARCH: u8 = 9;

pub struct Witness {
    pub backstage: Arc<Backstage>,
    pub serving: Serving,
    pub publisher: Arc<Publisher>,
    pub uplink: Uplink,
    tasks: JoinSet<()>,
}

pub struct Relayed {
    pub relay: Arc<Relay>,
    pub serving: Serving,
    pub tap: Arc<Tap>,
    pub link: Slot,
    address: SocketAddr,
    key: SecretKey,
    _links: LinkServer,
    _tasks: JoinSet<()>,
}

type Tamper = Box<dyn FnMut(&mut Vec<u8>) + Send>;

#[derive(Default)]
pub struct Tap {
    /// Nothing is asked of the feed while a test holds this for writing.
    pub gate: RwLock<()>,
    /// The same for requests for a tick alone, and the most of those that were open at once.
    pub tick_gate: RwLock<()>,
    pub ticks_at_once: Mutex<usize>,
    open_ticks: Arc<()>,
    /// As a witness of 0.2.0 does.
    pub refuses_searches: Mutex<bool>,
    /// Is given each answer of the feed.
    pub tamper: Mutex<Option<Tamper>>,
    /// What a follower answers to everything, and the paths that it was asked for.
    pub follower: Mutex<(Option<LookupAnswer>, Vec<String>)>,
}

struct Tapped(Slot, Arc<Tap>);

impl Line for Tapped {
    fn is_linked(&self) -> bool {
        self.0.is_linked()
    }

    fn ask(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            if topic != Topic::Feed {
                return self.0.ask(topic, request).await;
            }
            if request[0] == SEARCH && *self.1.refuses_searches.lock() {
                return None;
            }
            drop(self.1.gate.read().await);
            let open = (request[0] == NEXT).then(|| self.1.open_ticks.clone());
            if let Some(open) = &open {
                drop(self.1.tick_gate.read().await);
                let mut most = self.1.ticks_at_once.lock();
                *most = (Arc::strong_count(open) - 1).max(*most);
            }
            let mut answer = self.0.ask(topic, request).await?.to_vec();
            self.1.tamper.lock().iter_mut().for_each(|tamper| tamper(&mut answer));
            Some(answer.into())
        })
    }

    fn ask_follower<'a>(&'a self, lookup: &'a Lookup) -> BoxFuture<'a, Option<LookupAnswer>> {
        let (answer, asked) = &mut *self.1.follower.lock();
        asked.push(lookup.path.clone());
        Box::pin(std::future::ready(answer.clone()))
    }
}

impl Witness {
    pub fn start(limits: Limits) -> Self {
        Self::on(Stage::new(4, CITIZENS, 0), limits)
    }

    pub fn on(stage: Stage, limits: Limits) -> Self {
        let ((backstage, serving), uplink) =
            (Backstage::serve(stage, limits, 1), Uplink::default());
        let (clock, workers) = (Box::<MachineClock>::default(), Workers::for_witness());
        let publisher = Publisher::new(backstage.clone(), uplink.clone(), clock, workers);
        let (mut tasks, keeper) = (JoinSet::new(), publisher.clone());
        tasks.spawn(async move { match keeper.keep().await {} });
        Self { backstage, serving, publisher, uplink, tasks }
    }

    /// A relay that is serving. It knows only the founding record.
    pub async fn relay(&mut self) -> Relayed {
        let (founding, tap) = (Arc::new(self.backstage.founding.fresh()), Arc::new(Tap::default()));
        let sentry = Sentry::new(self.key().public());
        let link = sentry.link.clone();
        let line = Box::new(Tapped(link.clone(), tap.clone()));
        let relay =
            Relay::new(founding, line, Box::<MachineClock>::default(), Workers::for_relay(2));
        let limits = Limits { trust_forwarded_for: true, ..Limits::for_relay() };
        let config = Config { limits, sentry: Some(sentry), ..Config::default() };
        let gateway = Gateway::for_relay(Box::new(relay.feed()), relay.clone(), config);
        let serving = gateway.serve(([127, 0, 0, 1], 0).into(), <_>::default(), 1).unwrap();
        let (socket, key) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), SecretKey::from_seed(&[7; 32]));
        let address = socket.local_addr().unwrap();
        let _links = serving.answer_links(socket, &key).unwrap();
        let (mut _tasks, running) = (JoinSet::new(), relay.clone());
        _tasks.spawn(async move { running.run().await });
        let relayed = Relayed { relay, serving, tap, link, address, key, _links, _tasks };
        self.dial(&relayed);
        relayed.until(|it| it.phase == Phase::Serving).await;
        relayed
    }

    /// Dials again whenever the link ends, as it may on a busy machine, until [`Self::hang_up`].
    pub fn dial(&mut self, relayed: &Relayed) {
        let (to, key) = ((relayed.address, relayed.key.public()), self.key());
        let (world, publisher) = (self.backstage.founding.id(), self.publisher.clone());
        let ports = self.serving.relayed_ports();
        self.tasks.spawn(async move {
            loop {
                if let Ok(link) = Link::dial(to, &key, &world).await {
                    link::serve(link, publisher.clone(), ports(to.0.ip())).await;
                }
                // While the runtime ends, a dial can fail without ever waiting.
                tokio::task::yield_now().await;
            }
        });
    }

    /// Also stops the publisher's log.
    pub async fn hang_up(&mut self) {
        self.tasks.shutdown().await;
    }

    fn key(&self) -> SecretKey {
        self.backstage.stage.lock().committee.keys[0].ed25519().clone()
    }

    pub fn newest(&self) -> Tick {
        self.backstage.stage.lock().newest()
    }

    /// Every third citizen acts. One in seven of those travels, and the others speak, which rewrites a page.
    pub fn bustle(&self) -> Vec<Action> {
        let stage = self.backstage.stage.lock();
        let tick = stage.newest();
        let act = |citizen: EntityId| {
            let turn = citizen + tick.0 as u32;
            let area = Area { x: (turn % 3) as u8, y: (turn % 4) as u8 };
            let verb = if turn.is_multiple_of(7) {
                Verb::Travel { area }
            } else {
                say(&format!("{turn}"))
            };
            turn.is_multiple_of(3).then(|| stage.sign(citizen, tick.0, tick + 9, &verb))
        };
        (0..CITIZENS / 4).filter_map(act).collect()
    }

    pub fn certify(&self, actions: Vec<Action>) {
        self.backstage.lane.lock().get_or_insert_default().extend(actions);
        self.backstage.advance();
    }

    /// Certifies a busy tick, and waits until the relay shows it.
    pub async fn advance(&self, relayed: &Relayed) {
        self.certify(self.bustle());
        relayed.reaches(self.newest()).await;
    }

    /// A stream at this witness or at one of its relays.
    pub async fn stream(&self, at: &Serving, follow: Follow, after: Option<Tick>) -> Raw {
        let mut stream = Raw::open(at).await;
        stream.send(Request::Hello(self.backstage.hello(follow, after))).await;
        stream
    }
}

impl Relayed {
    pub async fn until(&self, holds: impl Fn(&Report) -> bool) -> Report {
        until(|| Some(self.relay.report()).filter(&holds)).await
    }

    pub async fn reaches(&self, tick: Tick) -> Report {
        self.until(|it| it.newest == Some(tick) && it.phase == Phase::Serving).await
    }
}

/// The limit is no promise about time: it only ends a test that would otherwise hang.
pub async fn patiently<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(90), work).await.expect("it happens")
}

pub async fn until<T>(look: impl Fn() -> Option<T>) -> T {
    patiently(async {
        loop {
            match look() {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(2)).await,
            }
        }
    })
    .await
}

/// The very bytes of the replies up to the next update or recall. Statuses go by the time, and fillers by what the kernel
/// has sent twice, so both are left out.
pub async fn frames(stream: &mut Raw) -> Vec<Bytes> {
    let mut frames = Vec::new();
    loop {
        let Message::Binary(frame) = patiently(stream.0.next()).await.unwrap().unwrap() else {
            continue;
        };
        match decode(&frame).unwrap() {
            Reply::Status(_) | Reply::Filler => {}
            Reply::Named(_) | Reply::Handover(_) => frames.push(frame),
            Reply::Goodbye(goodbye) => panic!("{goodbye:?}"),
            _ => return [frames, vec![frame]].concat(),
        }
    }
}

/// A connection of its own, from a host in the network of this number.
pub fn sender(network: u32, host: u8) -> Sender {
    Sender::new(IpAddr::from([10, 0, network as u8, host]).into(), rand::random())
}

pub fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

pub async fn get(at: &Serving, path: &str) -> (u16, String) {
    let answer = http().get(format!("http://{}{path}", at.address)).send().await.unwrap();
    (answer.status().as_u16(), answer.text().await.unwrap())
}
