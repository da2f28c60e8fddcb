use super::*;
use commonware_runtime::{Listener, Runner, Sink, Stream, Supervisor, deterministic};
use hollowmere_protocol::{Epoch, Tick, WitnessId};
use hollowmere_testing::TestCommittee;
use std::{
    net::IpAddr,
    pin::pin,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

#[derive(Default)]
struct Wire {
    is_held: AtomicBool,
    carried_bytes: AtomicUsize,
    delivered: AtomicUsize,
    twins_noticed: AtomicUsize,
}

impl Deliver for Wire {
    fn deliver(&self, _: WitnessId, channel: Channel, message: Bytes) {
        let is_twin = channel == Channel::Cuts && message.is_empty();
        if is_twin { &self.twins_noticed } else { &self.delivered }.fetch_add(1, Relaxed);
    }
}

async fn carry(clock: impl Clock, wire: Arc<Wire>, mut from: impl Stream, mut to: impl Sink) {
    while let Ok(byte) = from.recv(1).await {
        while wire.is_held.load(Relaxed) {
            clock.sleep(Duration::from_millis(10)).await;
        }
        let rest = from.peek(usize::MAX).len();
        wire.carried_bytes.fetch_add(1 + rest, Relaxed);
        let _ = to.send(byte).await;
        if rest > 0 {
            let _ = to.send(from.recv(rest).await.unwrap()).await;
        }
    }
}

/// Two witnesses, which reach each other only through the wire.
async fn pair(context: &deterministic::Context, wire: &Arc<Wire>) -> Vec<Arc<dyn Outbox>> {
    let TestCommittee { founding, keys } = TestCommittee::of(4);
    let at = |port: u16| SocketAddr::from(([127, 0, 1, port as u8], port));
    let relays: Vec<_> = (2000..2004).map(|port| at(port).into()).collect();
    let mut outboxes = Vec::new();
    for (id, key) in (0..2).zip(&keys) {
        let own = context.child("witness").with_attribute("id", id);
        outboxes.push(connect(own, &founding, key, at(1000 + id), named(&relays), wire.clone()));
        let (mut listener, wire) = (context.bind(at(2000 + id)).await.unwrap(), wire.clone());
        context.child("relay").spawn(move |context| async move {
            while let Ok((_, back, from)) = listener.accept().await {
                let Ok((to, answers)) = context.dial(at(1000 + id)).await else { continue };
                let (out, home) = (wire.clone(), wire.clone());
                context.child("out").spawn(|clock| carry(clock, out, from, to));
                context.child("home").spawn(|clock| carry(clock, home, answers, back));
            }
        });
    }
    context.sleep(Duration::from_secs(3)).await;
    outboxes
}

#[test]
fn a_link_that_was_held_up_gives_all_that_waited_at_once() {
    deterministic::Runner::default().start(|context| async move {
        let wire = Arc::<Wire>::default();
        let outboxes = pair(&context, &wire).await;
        for step in 0..400 {
            let is_held = step % 67 < 40;
            wire.is_held.store(is_held, Relaxed);
            outboxes[0].send(To::One(1), Channel::Votes, "vote".into());
            context.sleep(Duration::from_millis(100)).await;
            assert!(is_held || wire.delivered.load(Relaxed) == step + 1, "step {step}");
        }
    });
}

#[test]
fn an_idle_link_is_never_silent_for_long_and_delivers_nothing() {
    deterministic::Runner::default().start(|context| async move {
        let wire = Arc::<Wire>::default();
        let _outboxes = pair(&context, &wire).await;
        for _ in 0..5 {
            wire.carried_bytes.store(0, Relaxed);
            context.sleep(SILENCE_MAX * 3 / 5).await;
            assert!(wire.carried_bytes.load(Relaxed) > 0);
        }
        assert_eq!(wire.delivered.load(Relaxed) + wire.twins_noticed.load(Relaxed), 0);
    });
}

#[test]
fn two_that_start_together_do_not_keep_refusing_each_other() {
    let link_ms = |seed: u64| {
        deterministic::Runner::seeded(seed).start(|context| async move {
            let (TestCommittee { founding, keys }, wire) =
                (TestCommittee::of(4), Arc::<Wire>::default());
            let at = |id: usize| SocketAddr::from(([127, 0, 1, id as u8], 1000 + id as u16));
            let addresses: Vec<_> = (0..4).map(|id| at(id).into()).collect();
            let mut outboxes = Vec::new();
            for id in [seed as usize % 2, 1 - seed as usize % 2] {
                context.sleep(Duration::from_millis(seed * 7 % 500)).await;
                let (own, inbox) =
                    (context.child("witness").with_attribute("id", id), wire.clone());
                outboxes.push(connect(own, &founding, &keys[id], at(id), named(&addresses), inbox));
            }
            let mut waited_ms = 0;
            while wire.delivered.load(Relaxed) == 0 {
                outboxes[0].send(To::All, Channel::Votes, "vote".into());
                context.sleep(Duration::from_millis(50)).await;
                waited_ms += 50;
            }
            waited_ms
        })
    };
    let mut waits: Vec<u64> = (0..300).map(link_ms).collect();
    waits.sort_unstable();
    assert!(waits[299] <= 2_000, "median {}, and {:?}", waits[150], &waits[285..]);
}

#[test]
fn one_that_has_moved_dials_those_who_lack_its_address() {
    deterministic::Runner::default().start(|context| async move {
        let (TestCommittee { founding, keys }, wire) =
            (TestCommittee::of(4), Arc::<Wire>::default());
        let at = |id: usize| SocketAddr::from(([127, 0, 1, id as u8], 1000 + id as u16));
        let addresses: Vec<_> = (0..4).map(|id| at(id).into()).collect();
        let moved = connect(
            context.child("moved"),
            &founding,
            &keys[3],
            at(9),
            named(&addresses),
            wire.clone(),
        );
        context.sleep(Duration::from_secs(2)).await;
        let _first = connect(
            context.child("first"),
            &founding,
            &keys[0],
            at(0),
            named(&addresses),
            wire.clone(),
        );
        context.sleep(Duration::from_secs(60)).await;
        moved.send(To::All, Channel::Votes, "vote".into());
        context.sleep(Duration::from_millis(100)).await;
        assert_eq!(wire.delivered.load(Relaxed), 1);
    });
}

#[test]
fn the_last_witness_is_back_within_seconds_of_a_move() {
    let link_ms = |count: usize, seed: u64| {
        deterministic::Runner::seeded(seed).start(|context| async move {
            let TestCommittee { founding, keys } = TestCommittee::of(count);
            let at = |id: usize| SocketAddr::from(([127, 0, 1, id as u8], 1000 + id as u16));
            let addresses: Vec<_> = (0..count).map(|id| at(id).into()).collect();
            let wire = Arc::<Wire>::default();
            let start = |id: usize, listen| {
                let own = context.child("witness").with_attribute("id", id);
                connect(own, &founding, &keys[id], listen, named(&addresses), wire.clone())
            };
            let _others: Vec<_> = (0..count - 1).map(|id| start(id, at(id))).collect();
            context.sleep(Duration::from_millis(3_000 + seed * 37)).await;
            let (moved, mut waited_ms) = (start(count - 1, at(999)), 0);
            while wire.delivered.swap(0, Relaxed) < count - 1 && waited_ms < 60_000 {
                moved.send(To::All, Channel::Votes, "vote".into());
                context.sleep(Duration::from_millis(100)).await;
                waited_ms += 100;
            }
            waited_ms
        })
    };
    let mut waits: Vec<u64> = (0..20).map(|seed| link_ms(7, seed)).collect();
    waits.sort_unstable();
    assert!(waits[10] <= 5_000 && waits[19] <= 12_000, "{waits:?}");
}

#[test]
fn no_likely_step_of_the_clock_brings_a_ping_forward() {
    let TestCommittee { founding, keys } = TestCommittee::of(4);
    let (twins, _) = Twins::new(&founding, (0, &keys[0]), 1, Arc::<Wire>::default());
    let config = config(&founding, &keys[0], SocketAddr::from(([127, 0, 0, 1], 0)), twins);
    assert!(config.ping_frequency / 2 > Duration::from_hours(31 * 24));
}

/// What becomes of a dial to an address where no witness listens.
#[derive(Clone, Copy, Debug)]
enum Nobody {
    Refuses,
    Swallows,
}

/// Witnesses behind relays that take `hop` each way.
struct Town {
    context: deterministic::Context,
    committee: TestCommittee,
    relays: Vec<Address>,
    outboxes: BTreeMap<usize, Arc<dyn Outbox>>,
    heard: Arc<Mutex<BTreeSet<(usize, usize)>>>,
}

struct Ear(usize, Arc<Mutex<BTreeSet<(usize, usize)>>>);

impl Deliver for Ear {
    fn deliver(&self, from: WitnessId, _: Channel, _: Bytes) {
        self.1.lock().insert((from.into(), self.0));
    }
}

/// No relay leads here.
const ELSEWHERE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(127, 0, 3, 1)), 1000);

fn home(id: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 1, id as u8], 1000))
}

fn relay_to(id: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 2, id as u8], 1000))
}

async fn delay(clock: impl Clock, hop: Duration, mut from: impl Stream, mut to: impl Sink) {
    while let Ok(mut bytes) = from.recv(1).await {
        let rest = from.peek(usize::MAX).len();
        if rest > 0 {
            bytes.append(from.recv(rest).await.unwrap().coalesce());
        }
        clock.sleep(hop).await;
        let _ = to.send(bytes).await;
    }
}

impl Town {
    async fn new(context: deterministic::Context, count: usize, hop_ms: u64, old: Nobody) -> Self {
        let hop = Duration::from_millis(hop_ms);
        for id in 0..count {
            let mut listener = context.bind(relay_to(id)).await.unwrap();
            context.child("relay").spawn(move |context| async move {
                while let Ok((_, back, from)) = listener.accept().await {
                    context.child("call").spawn(move |context| async move {
                        context.sleep(2 * hop).await;
                        match (context.dial(home(id)).await, old) {
                            (Ok((to, answers)), _) => {
                                let out = delay(context.child("out"), hop, from, to);
                                let home = delay(context.child("home"), hop, answers, back);
                                futures::future::select(pin!(out), pin!(home)).await;
                            }
                            (Err(_), Nobody::Swallows) => context.sleep(SILENCE_MAX).await,
                            (Err(_), Nobody::Refuses) => {}
                        }
                    });
                }
            });
        }
        let relays = (0..count).map(|id| relay_to(id).into()).collect();
        let (outboxes, heard) = Default::default();
        Self { context, committee: TestCommittee::of(count), relays, outboxes, heard }
    }

    fn start(&mut self, id: usize, listen: SocketAddr) {
        let TestCommittee { founding, keys } = &self.committee;
        let own = self.context.child("witness").with_attribute("id", id);
        let ear = Arc::new(Ear(id, self.heard.clone()));
        let outbox = connect(own, founding, &keys[id], listen, named(&self.relays), ear);
        self.outboxes.insert(id, outbox);
    }

    /// Until `id` has heard all others, and all have heard it.
    async fn wait_ms(&self, id: usize) -> u64 {
        let mut waited_ms = 0;
        while self.heard.lock().len() < 2 * (self.relays.len() - 1) && waited_ms < 30_000 {
            for (&from, outbox) in &self.outboxes {
                let to = if from == id { To::All } else { To::One(id as WitnessId) };
                outbox.send(to, Channel::Votes, "vote".into());
            }
            self.context.sleep(Duration::from_millis(50)).await;
            waited_ms += 50;
        }
        waited_ms
    }
}

/// When the slowest link of witness `late` is up. It starts so long after the others.
fn link_ms(late: usize, at: SocketAddr, after_ms: u64, hop_ms: u64, old: Nobody) -> u64 {
    deterministic::Runner::seeded(after_ms).start(|context| async move {
        let mut town = Town::new(context, 7, hop_ms, old).await;
        (0..7).filter(|&id| id != late).for_each(|id| town.start(id, home(id)));
        town.context.sleep(Duration::from_millis(after_ms)).await;
        town.start(late, at);
        town.wait_ms(late).await
    })
}

#[test]
fn one_that_has_moved_gets_every_link_at_its_first_call() {
    for (hop_ms, wait_ms_max) in [(2, 200), (100, 800)] {
        for old in [Nobody::Refuses, Nobody::Swallows] {
            for (late, after_ms) in [(0, 3_000), (3, 3_400), (6, 3_800), (6, 4_500), (6, 5_100)] {
                let waited_ms = link_ms(late, ELSEWHERE, after_ms, hop_ms, old);
                assert!(waited_ms <= wait_ms_max, "{late}, {hop_ms}, {old:?}: {waited_ms}");
            }
        }
    }
}

#[test]
fn calls_that_cross_on_long_links_are_not_refused() {
    for after_ms in (0..1_000).step_by(100) {
        let waited_ms = link_ms(3, home(3), after_ms, 100, Nobody::Refuses);
        assert!(waited_ms <= 800, "{after_ms}: {waited_ms}");
    }
}

#[test]
fn a_twin_at_the_old_address_does_not_draw_messages_away_from_one_that_has_moved() {
    deterministic::Runner::default().start(|context| async move {
        let mut town = Town::new(context, 4, 2, Nobody::Refuses).await;
        (0..3).for_each(|id| town.start(id, home(id)));
        town.start(3, ELSEWHERE);
        town.context.sleep(Duration::from_secs(3)).await;

        let (TestCommittee { founding, keys }, twin) = (&town.committee, Arc::<Wire>::default());
        let own = town.context.child("twin");
        let _twin = connect(own, founding, &keys[3], home(3), named(&town.relays), twin.clone());
        town.context.sleep(Duration::from_secs(3)).await;
        assert_eq!(town.wait_ms(3).await, 50);
        assert_eq!(twin.delivered.load(Relaxed), 0);
        assert!(twin.twins_noticed.load(Relaxed) > 0);
    });
}

#[test]
fn a_message_comes_once_although_there_are_two_links() {
    deterministic::Runner::default().start(|context| async move {
        let wire = Arc::<Wire>::default();
        for outbox in pair(&context, &wire).await {
            outbox.send(To::All, Channel::Votes, "vote".into());
        }
        context.sleep(Duration::from_secs(1)).await;
        assert_eq!(wire.delivered.load(Relaxed), 2);
    });
}

#[test]
fn the_spare_link_takes_over_from_one_that_breaks() {
    let mut choice = Choice::default();
    (0..100).for_each(|_| choice.handle_probe(Link::Dialled, |_| true));
    assert_eq!(choice.link, Some(Link::Dialled));
    choice.handle_probe(Link::Dialled, |link| link == Link::Answered);
    assert_eq!(choice.link, Some(Link::Answered));
    choice.handle_probe(Link::Dialled, |_| false);
    assert_eq!(choice.link, None);
}

/// A leaver is answered in every epoch in which it has had its seat, and chooses in which it asks.
#[test]
fn answers_that_wait_for_a_leaver_take_no_room_from_its_newcomer() {
    deterministic::Runner::default().start(|context| async move {
        let mut world = TestCommittee::of(4);
        world.hand_over(2, Tick(300));
        let leaver = world.hand_over(1, Tick(600));
        let wires = [(); 3].map(|()| Arc::<Wire>::default());
        let start = |id: usize, key| {
            let own = context.child("witness").with_attribute("id", id);
            connect(
                own,
                &world.founding,
                key,
                home(id),
                named(&[home(0).into()]),
                wires[id].clone(),
            )
        };
        let [witness, _leaver, _newcomer] =
            [start(0, &world.keys[0]), start(1, &leaver), start(2, &world.keys[1])];
        context.sleep(Duration::from_secs(3)).await;
        let answer = |epoch, byte_count| {
            let message = envelope::wrap(Epoch(epoch), vec![1; byte_count].into());
            witness.send(To::One(1), Channel::Asks, message);
        };
        for epoch in [0, 1] {
            (0..12).for_each(|_| answer(epoch, MESSAGE_BYTES_MAX));
        }
        answer(2, LARGE_BYTES_MIN);
        context.sleep(Duration::from_secs(3)).await;
        let [_, leaver, newcomer] = wires.each_ref().map(|it| it.delivered.load(Relaxed));
        assert_eq!(newcomer, 1, "the newcomer's answer was dropped");
        assert_eq!(leaver, QUEUED_BYTES_MAX / MESSAGE_BYTES_MAX);
    });
}

/// The founders' addresses, by the names that tests give them.
fn named(addresses: &[Address]) -> BTreeMap<String, Address> {
    addresses.iter().enumerate().map(|(id, at)| (format!("witness-{id}"), at.clone())).collect()
}
