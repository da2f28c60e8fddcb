//! Real links: Commonware's authenticated, encrypted p2p. Only founding keys get past the handshake.

use crate::{Channel, Deliver, MESSAGE_BYTES_MAX, Outbox, To};
use bytes::Bytes;
use commonware_cryptography::{ChaCha20Poly1305, ed25519::PublicKey};
use commonware_p2p::{
    AddressableManager, AddressableTrackedPeers, Ingress, Receiver, Recipients, Sender,
    authenticated::lookup,
};
use commonware_runtime::{Clock, Metrics, Network, Quota, Resolver, Spawner};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{Hostname, NZU32, NZUsize, ordered::Map};
use hollowmere_protocol::{
    Founding, WitnessId,
    keys::{Namespace, WitnessKey},
};
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    str::FromStr,
    sync::{Arc, Mutex},
    time::Duration,
};

/// The runtime's read and write timeout. After a split TCP would wait for many seconds before it
/// tried again, and a dead connection blocks a new one, so a silent link is dropped and dialled anew.
pub const SILENCE_MAX: Duration = Duration::from_secs(5);
/// The library reads nothing from a link for half this time after two pings in a row, and any pause
/// or split queues two up if they are frequent. So an empty message keeps a link alive instead.
/// Pings go by the wall clock, so this must also be far more than any step of it.
const PING_EVERY: Duration = Duration::from_hours(365 * 24);
/// How long a witness dials everybody, and then how long it leaves that to those before it.
const DIAL_TURN: Duration = Duration::from_secs(1);

/// Where a witness listens: `host:port`, by name or number.
#[derive(Clone, Debug)]
pub struct Address(Ingress);

impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Self {
        Self(Ingress::Socket(socket))
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let named = || {
            let (host, port) = text.rsplit_once(':')?;
            Some(Self(Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? }))
        };
        let numbered = text.parse::<SocketAddr>().ok().map(Self::from);
        numbered.or_else(named).ok_or_else(|| AddressError(text.to_owned()))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an address: write host:port")]
pub struct AddressError(String);

/// Keeps a link to every witness. `addresses` has one entry for each, in the founding record's order.
pub fn connect<E: Spawner + Clock + rand::CryptoRng + Network + Resolver + Metrics>(
    context: E,
    founding: &Founding,
    key: &WitnessKey,
    listen: SocketAddr,
    addresses: &[Address],
    inbox: Arc<dyn Deliver>,
) -> Arc<dyn Outbox> {
    assert_eq!(addresses.len(), founding.witnesses.len());
    let keys: Vec<PublicKey> = founding.commonware_keys().collect();
    let config = config(founding, key, listen);
    let dial_round = config.dial_frequency * keys.len() as u32;
    let (mut network, mut oracle) = lookup::Network::new(context.child("p2p"), config);
    let directory = keys.iter().zip(addresses).map(|(key, address)| {
        // Keys are what admits a peer, so where it dials from does not matter.
        let address =
            commonware_p2p::Address::Asymmetric { ingress: address.0.clone(), egress: listen };
        (key.clone(), address)
    });
    let all = Map::from_iter_dedup(directory.clone());
    let me = founding.witness_with(&key.ed25519().public()).map_or(0, usize::from);
    let later = Map::from_iter_dedup(directory.skip(me));
    oracle.track(0, all.clone());
    // A witness refuses a peer that it has just dialled itself, and two who both keep dialling can
    // go on so for many seconds. So it keeps pausing for those before it. But they may lack its address,
    // and refuse it while they dial the old one, so each turn has room for several tries.
    context.child("dial").spawn(move |clock| async move {
        for turn in (1..).step_by(2) {
            clock.sleep(DIAL_TURN + dial_round).await;
            oracle.track(turn, AddressableTrackedPeers::new(later.clone(), all.clone()));
            clock.sleep(DIAL_TURN).await;
            oracle.track(turn + 1, all.clone());
        }
    });

    let ids: Arc<BTreeMap<_, _>> =
        Arc::new(keys.iter().cloned().zip(founding.witness_ids()).collect());
    let senders = Channel::ALL.map(|channel| {
        // A peer beyond its quota is read more slowly, which pushes a flood back to its sender.
        let quota = Quota::per_second(NZU32!(400)).allow_burst(NZU32!(256));
        let (sender, mut receiver) = network.register(channel as u64, quota);
        let (ids, inbox) = (ids.clone(), inbox.clone());
        context.child("receive").spawn(move |_| async move {
            while let Ok((from, message)) = receiver.recv().await {
                if !message.is_empty() {
                    inbox.deliver(ids[&from], channel, message.into());
                }
            }
        });
        Mutex::new(sender)
    });
    network.start();
    let sockets = Arc::new(Sockets { keys, senders });
    let alive = Arc::downgrade(&sockets);
    context.child("alive").spawn(move |clock| async move {
        while alive.upgrade().map(|it| it.send(To::All, Channel::Votes, Bytes::new())).is_some() {
            clock.sleep(SILENCE_MAX / 2).await;
        }
    });
    sockets
}

type Handshake = Cups<Sake<commonware_cryptography::ed25519::PrivateKey>, ChaCha20Poly1305>;

/// The library's defaults (a minute between dials, bans of four hours) would keep a healed network halted.
fn config(founding: &Founding, key: &WitnessKey, listen: SocketAddr) -> lookup::Config<Handshake> {
    // A wrong clock must not cut a witness off, and a replayed greeting gains nothing without the key.
    let clock_tolerance = Duration::from_hours(1);
    let sake = Sake {
        signer: key.ed25519_for_commonware(),
        synchrony_bound: clock_tolerance,
        max_handshake_age: clock_tolerance,
        version: sake::Version::V1,
    };
    let defaults = lookup::Config::recommended(
        Cups::new(sake, cups::Version::V1),
        Namespace::new("hollowmere/link", &founding.id()).as_bytes(),
        listen,
        NZUsize!(founding.witnesses.len()),
        MESSAGE_BYTES_MAX as u32,
        NZUsize!(1024),
    );
    lookup::Config {
        allow_private_ips: true,
        bypass_ip_check: true,
        handshake_timeout: Duration::from_secs(3),
        dial_timeout: Duration::from_secs(4),
        peer_connection_cooldown: Duration::from_millis(200),
        // Many witnesses may share one address.
        allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(256)),
        allowed_handshake_rate_per_subnet: Quota::per_second(NZU32!(256)),
        ping_frequency: PING_EVERY,
        dial_frequency: Duration::from_secs(1) / founding.witnesses.len().max(16) as u32,
        tracked_peer_sets: NZUsize!(1),
        block_duration: Duration::from_secs(2),
        ..defaults
    }
}

struct Sockets<S> {
    keys: Vec<PublicKey>,
    senders: [Mutex<S>; Channel::ALL.len()],
}

impl<S: Sender<PublicKey = PublicKey>> Outbox for Sockets<S> {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let key_of = |witness: WitnessId| self.keys[usize::from(witness)].clone();
        let recipients = match to {
            To::All => Recipients::All,
            To::One(witness) => Recipients::One(key_of(witness)),
        };
        let mut sender = self.senders[channel as usize].lock().expect("no holder panics");
        sender.send(recipients, message, channel.is_urgent());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Listener, Runner, Sink, Stream, Supervisor, deterministic};
    use hollowmere_protocol::testing::Committee;
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

    #[derive(Default)]
    struct Wire {
        is_held: AtomicBool,
        carried_bytes: AtomicUsize,
        delivered: AtomicUsize,
    }

    impl Deliver for Wire {
        fn deliver(&self, _: WitnessId, _: Channel, _: Bytes) {
            self.delivered.fetch_add(1, Relaxed);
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
        let Committee { founding, keys } = Committee::of(4);
        let at = |port: u16| SocketAddr::from(([127, 0, 0, 1], port));
        let relays: Vec<_> = (2000..2004).map(|port| at(port).into()).collect();
        let mut outboxes = Vec::new();
        for (id, key) in (0..2).zip(&keys) {
            let own = context.child("witness").with_attribute("id", id);
            outboxes.push(connect(own, &founding, key, at(1000 + id), &relays, wire.clone()));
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
            assert_eq!(wire.delivered.load(Relaxed), 0);
        });
    }

    #[test]
    fn two_that_start_together_do_not_keep_refusing_each_other() {
        let link_ms = |seed: u64| {
            deterministic::Runner::seeded(seed).start(|context| async move {
                let (Committee { founding, keys }, wire) =
                    (Committee::of(4), Arc::<Wire>::default());
                let at = |id: usize| SocketAddr::from(([127, 0, 0, 1], 1000 + id as u16));
                let addresses: Vec<_> = (0..4).map(|id| at(id).into()).collect();
                let mut outboxes = Vec::new();
                for id in [seed as usize % 2, 1 - seed as usize % 2] {
                    context.sleep(Duration::from_millis(seed * 7 % 500)).await;
                    let (own, inbox) =
                        (context.child("witness").with_attribute("id", id), wire.clone());
                    outboxes.push(connect(own, &founding, &keys[id], at(id), &addresses, inbox));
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
            let (Committee { founding, keys }, wire) = (Committee::of(4), Arc::<Wire>::default());
            let at = |id: usize| SocketAddr::from(([127, 0, 0, 1], 1000 + id as u16));
            let addresses: Vec<_> = (0..4).map(|id| at(id).into()).collect();
            let moved = connect(
                context.child("moved"),
                &founding,
                &keys[3],
                at(9),
                &addresses,
                wire.clone(),
            );
            context.sleep(Duration::from_secs(2)).await;
            let _first = connect(
                context.child("first"),
                &founding,
                &keys[0],
                at(0),
                &addresses,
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
                let Committee { founding, keys } = Committee::of(count);
                let at = |id: usize| SocketAddr::from(([127, 0, 0, 1], 1000 + id as u16));
                let addresses: Vec<_> = (0..count).map(|id| at(id).into()).collect();
                let wire = Arc::<Wire>::default();
                let start = |id: usize, listen| {
                    let own = context.child("witness").with_attribute("id", id);
                    connect(own, &founding, &keys[id], listen, &addresses, wire.clone())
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
        let Committee { founding, keys } = Committee::of(4);
        let config = config(&founding, &keys[0], SocketAddr::from(([127, 0, 0, 1], 0)));
        assert!(config.ping_frequency / 2 > Duration::from_hours(31 * 24));
    }
}
