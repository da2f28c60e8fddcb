//! Followers' and sentries' links, to a whole gateway on loopback.

use super::{
    Script,
    honest::{HONEST, TICKS},
};
use bytes::Bytes;
use futures::future::{BoxFuture, join, ready};
use hollowmere_gateway::{
    Config, Delivered, Gateway, LaneLoad, Limits, LinkServer, NewestFullness, NextSeal, Origin,
    Recent, Serving, Source, Status, TickReceipts, Upcoming,
};
use hollowmere_host::watch;
use hollowmere_network::{
    Topic,
    links::followers::{Link, Listener},
};
use hollowmere_protocol::{
    Action, CheckedAction, Epoch, Founding, Tick, account::AccountVerb, api::Reason, decode,
    encode, keys::SecretKey,
};
use hollowmere_rules::Verb;
use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    sync::{Arc, LazyLock},
};
use tokio::runtime::{Builder, Runtime};

const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

static KEY: LazyLock<SecretKey> =
    LazyLock::new(|| SecretKey::of_founding_citizen(HONEST.params.seed, 1));

/// A speech and a join. Nothing else is ever signed.
static SIGNED: LazyLock<[Action; 2]> = LazyLock::new(|| {
    let join = AccountVerb::Join { name: "Ned".into() }.encode();
    [(1, Verb::Say { text: "Hello".into() }.encode()), (900, join)].map(|(citizen, verb)| {
        Action::sign(&HONEST.founding, &KEY, citizen, 1 << 20, Tick(50), verb.into())
    })
});

/// Echoes each request, since other targets feed those to a witness.
pub struct Echo(pub watch::Sender<Arc<Recent>>);

impl Source for Echo {
    fn founding(&self) -> &Arc<Founding> {
        &HONEST.founding
    }

    fn watch(&self) -> watch::Receiver<Arc<Recent>> {
        self.0.subscribe()
    }

    fn has_lease(&self) -> bool {
        true
    }

    fn confirm(&self) -> BoxFuture<'static, bool> {
        Box::pin(ready(true))
    }

    fn watch_upcoming(&self) -> watch::Receiver<Option<Arc<Upcoming>>> {
        watch::channel(None).1
    }

    fn takes_actions(&self) -> bool {
        true
    }

    fn hops(&self) -> Option<u8> {
        Some(0)
    }

    fn until_seal(&self) -> Option<NextSeal> {
        None
    }

    fn lane_load(&self) -> LaneLoad {
        LaneLoad::default()
    }

    fn fullness(&self) -> NewestFullness {
        NewestFullness::default()
    }

    fn delivered(&self, _: Delivered) {}

    fn room(&self) -> usize {
        1 << 20
    }

    fn submit(&self, action: CheckedAction) -> Result<(), Reason> {
        let is_signed = SIGNED.iter().any(|signed| signed.body == action.body);
        assert!(is_signed || super::players::is_small_order(&action));
        Ok(())
    }

    fn past(&self, tick: Tick) -> BoxFuture<'_, Option<Arc<TickReceipts>>> {
        let past = self.0.borrow().get(tick).and_then(|saved| {
            let receipts = saved.executed.as_ref()?.receipts.clone();
            Some(
                TickReceipts {
                    certified: saved.certified.clone(),
                    receipts,
                    verbs: Default::default(),
                }
                .into(),
            )
        });
        Box::pin(ready(past))
    }

    fn status(&self) -> Status {
        Status::default()
    }

    fn answer(&self, _: Topic, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(ready(request))
    }

    fn answer_from_history(&self, request: Bytes) -> BoxFuture<'_, (Bytes, usize)> {
        Box::pin(ready((request, 0)))
    }
}

struct Rig {
    _serving: Serving,
    links: LinkServer,
    address: SocketAddr,
    runtime: Runtime,
}

static RIG: LazyLock<Rig> = LazyLock::new(|| {
    // Or the fuzzer would spend its time waiting for its budget.
    let limits = Limits {
        messages_per_s: Some(1 << 30),
        messages_per_address_per_s: 1 << 30,
        ..Limits::default()
    };
    let source = Echo(watch::channel(Arc::new(HONEST.recent(TICKS as usize))).0);
    let gateway = Gateway::new(Arc::new(source), Config { limits, ..Config::default() });
    let serving = gateway.serve(ANY_PORT, Default::default(), 1).unwrap();
    let socket = UdpSocket::bind(ANY_PORT).unwrap();
    Rig {
        address: socket.local_addr().unwrap(),
        links: serving.answer_links(socket, &KEY).unwrap(),
        _serving: serving,
        runtime: Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap(),
    }
});

async fn dial(address: SocketAddr) -> Link {
    Link::dial((address, KEY.public()), &KEY, &HONEST.founding.id()).await.unwrap()
}

/// The end that dialled, and the one that answered.
async fn both_ends() -> (Link, Link) {
    let socket = UdpSocket::bind(ANY_PORT).unwrap();
    let address = socket.local_addr().unwrap();
    let listener = Listener::new(socket, &KEY, &HONEST.founding.id()).unwrap();
    join(dial(address), async { listener.next_call().await.unwrap().accept().await.unwrap() }).await
}

/// Spoilt requests get only signed actions through the door, and a spoilt answer is read whole or not at all.
pub fn followers(mut script: Script) {
    let is_honest = script.is_over();
    RIG.runtime.block_on(async {
        let link = match script.below(3) {
            0 => {
                let (witness, sentry) = both_ends().await;
                RIG.links.answer_sentry(witness);
                sentry
            }
            1 => dial(RIG.address).await,
            _ => return spoil_an_answer(script).await,
        };
        let origin = Origin::from(IpAddr::from([192, 0, 2, 1]));
        let requests = [
            ("join", encode(&(origin, &SIGNED[1]))),
            ("actions", encode(&SIGNED.to_vec())),
            ("handovers", encode(&Epoch(0))),
            ("history", vec![1]),
            ("certificate", vec![1]),
            ("lease", vec![1]),
        ];
        for (topic, body) in requests {
            let body = encode(&script.spoil(&body));
            let request = [&[topic.len() as u8], topic.as_bytes(), &body].concat();
            let answer = link.ask_framed(&mut [script.spoil(&request).into()]).await;
            assert!(answer.is_some() || !is_honest, "{topic}");
        }
        assert_eq!(link.ask("lease", "last".into()).await, Some("last".into()));
        link.close();
    });
}

async fn spoil_an_answer(mut script: Script<'_>) {
    let (witness, sentry) = both_ends().await;
    let sent = script.spoil(&encode(&encode(&Some(Reason::Busy))));
    let answer =
        async { witness.next_request().await?.answer_framed(&mut [sent.clone().into()]).await };
    let (read, _) = join(sentry.ask("join", Bytes::new()), answer).await;
    assert_eq!(read, decode::<Bytes>(&sent).ok());
    read.inspect(|verdict| drop(decode::<Option<Reason>>(verdict)));
}
