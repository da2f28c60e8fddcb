//! Real links: Commonware's authenticated, encrypted p2p. Only founding keys get past the handshake.

use crate::{Channel, Deliver, MESSAGE_BYTES_MAX, Outbox, To};
use bytes::Bytes;
use commonware_cryptography::{ChaCha20Poly1305, ed25519::PublicKey};
use commonware_p2p::{
    AddressableManager, Ingress, Receiver, Recipients, Sender, authenticated::lookup,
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
const PING_EVERY: Duration = Duration::from_hours(1);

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
    let (mut network, mut oracle) =
        lookup::Network::new(context.child("p2p"), config(founding, key, listen));
    let directory = keys.iter().zip(addresses).map(|(key, address)| {
        // Keys are what admits a peer, so where it dials from does not matter.
        let address =
            commonware_p2p::Address::Asymmetric { ingress: address.0.clone(), egress: listen };
        (key.clone(), address)
    });
    oracle.track(0, Map::from_iter_dedup(directory));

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
    let sockets = Arc::new(Sockets { keys, senders, _oracle: Mutex::new(oracle) });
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
        peer_connection_cooldown: Duration::from_millis(500),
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

struct Sockets<S, O> {
    keys: Vec<PublicKey>,
    senders: [Mutex<S>; Channel::ALL.len()],
    _oracle: Mutex<O>,
}

impl<S: Sender<PublicKey = PublicKey>, O: Send + 'static> Outbox for Sockets<S, O> {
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
}
