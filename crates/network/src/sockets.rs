//! Real links: Commonware's authenticated, encrypted p2p. Only founding keys get past the handshake.
//!
//! The library refuses a peer's call while it is dialling that peer itself, and for a while after.
//! That shuts out one who has moved, and two who dial each other. So a witness runs it twice: one
//! side only dials, the other only answers, and no call is refused for crossing another. A pair that
//! gets two links talks on one, and keeps the other as a spare.

mod twins;

use crate::{Channel, Deliver, MESSAGE_BYTES_MAX, Outbox, To};
use bytes::Bytes;
use commonware_cryptography::{ChaCha20Poly1305, ed25519::PublicKey};
use commonware_p2p::{
    AddressableManager, AddressableTrackedPeers, CheckedSender, Ingress, Receiver, Recipients,
    Sender, authenticated::lookup,
};
use commonware_runtime::{Clock, Metrics, Network, Quota, Resolver, Spawner};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{Hostname, NZU32, NZUsize, ordered::Map};
use hollowmere_host::time::{self, WallClock};
use hollowmere_protocol::{
    Founding,
    keys::{Namespace, WitnessKey},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    str::FromStr,
    sync::{Arc, Mutex},
    time::Duration,
};
use twins::{Twins, WithBeacons};

/// The runtime's read and write timeout. After a split TCP would wait for many seconds before it
/// tried again, and a dead connection blocks a new one, so a silent link is dropped and dialled anew.
pub const SILENCE_MAX: Duration = Duration::from_secs(5);
/// The library reads nothing from a link for half this time after two pings in a row, and any pause
/// or split queues two up if they are frequent. So an empty message keeps a link alive instead.
const PING_EVERY: Duration = Duration::from_hours(365 * 24);
/// Carries nothing. The library tells who is linked only by whom a channel would send to.
const PROBE_CHANNEL: u64 = Channel::ALL.len() as u64;
/// See [`twins`].
const BEACON_CHANNEL: u64 = PROBE_CHANNEL + 1;
const PROBE_EVERY: Duration = Duration::from_millis(50);
/// A link that has served for so many probes is not given up for a new one, which may lead to a twin.
const SETTLED_AFTER_PROBES: u32 = 30;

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
pub fn connect<E: Spawner + Clock + WallClock + rand::CryptoRng + Network + Resolver + Metrics>(
    mut context: E,
    founding: &Founding,
    key: &WitnessKey,
    listen: SocketAddr,
    addresses: &[Address],
    inbox: Arc<dyn Deliver>,
) -> Arc<dyn Outbox> {
    assert_eq!(addresses.len(), founding.witnesses.len());
    let keys: Vec<PublicKey> = founding.committees.newest().commonware_keys().collect();
    let directory = Map::from_iter_dedup(keys.iter().zip(addresses).map(|(key, address)| {
        // Keys are what admits a peer, so where it dials from does not matter.
        let address =
            commonware_p2p::Address::Asymmetric { ingress: address.0.clone(), egress: listen };
        (key.clone(), address)
    }));
    let ids: Arc<BTreeMap<_, _>> =
        Arc::new(keys.iter().cloned().zip(founding.witness_ids()).collect());
    let me = founding.committees.newest().witness_with(&key.ed25519().public()).unwrap_or(0);
    let (twins, mut to_relay) = Twins::new(founding, (me, key), context.next_u64(), inbox.clone());
    let start = |context: E, listen, peers| {
        let config = config(founding, key, listen, twins.clone());
        let (mut network, mut oracle) = lookup::Network::new(context.child("p2p"), config);
        oracle.track(0, peers);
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
        let quota = Quota::per_second(NZU32!(400)).allow_burst(NZU32!(2));
        let probe = Mutex::new(network.register(PROBE_CHANNEL, quota).0);
        let (beacons, mut receiver) =
            network.register(BEACON_CHANNEL, Quota::per_second(NZU32!(10)));
        let (ids, twins, mut answers) = (ids.clone(), twins.clone(), beacons.clone());
        context.child("beacons").spawn(move |clock| async move {
            while let Ok((from, beacon)) = receiver.recv().await {
                let now = time::instant(&clock);
                if let Some(answer) = twins.handle_linked(ids[&from], beacon.as_ref(), now) {
                    answers.send(Recipients::One(from), answer, false);
                }
            }
        });
        network.start();
        (Side { senders, probe }, beacons)
    };
    // The library cannot do without listening, so the dialling side does it where nobody calls.
    let loopback = if listen.ip().is_loopback() { listen.ip() } else { Ipv4Addr::LOCALHOST.into() };
    let dials_all = AddressableTrackedPeers::new(directory.clone(), Map::default());
    let (dialling, _) = start(context.child("dialling"), SocketAddr::new(loopback, 0), dials_all);
    let dials_none = AddressableTrackedPeers::new(Map::default(), directory);
    let (answering, mut beacons) = start(context.child("answering"), listen, dials_none);
    let recipients = keys.clone();
    context.child("relay").spawn(move |_| async move {
        while let Some((witness, beacon)) = to_relay.recv().await {
            beacons.send(Recipients::One(recipients[usize::from(witness)].clone()), beacon, false);
        }
    });

    let choices = Mutex::new(vec![Choice::default(); keys.len()]);
    let sockets = Arc::new(Sockets { me: me.into(), keys, dialling, answering, choices });
    let repeat = |name, period, chore: fn(&Sockets<_>)| {
        let sockets = Arc::downgrade(&sockets);
        context.child(name).spawn(move |clock| async move {
            while sockets.upgrade().map(|sockets| chore(&sockets)).is_some() {
                clock.sleep(period).await;
            }
        });
    };
    repeat("alive", SILENCE_MAX / 2, Sockets::keep_alive);
    repeat("probe", PROBE_EVERY, Sockets::choose_links);
    sockets
}

type Handshake = Cups<Sake<commonware_cryptography::ed25519::PrivateKey>, ChaCha20Poly1305>;

/// The library's defaults (a minute between dials, bans of four hours) would keep a healed network halted.
fn config(
    founding: &Founding,
    key: &WitnessKey,
    listen: SocketAddr,
    twins: Arc<Twins>,
) -> lookup::Config<WithBeacons<Handshake>> {
    // The timestamps in a greeting come from monotonic clocks, which two machines cannot compare.
    // Nothing rests on them: whoever replays a greeting lacks the secret to finish the handshake.
    let any_age = Duration::from_millis(u64::MAX);
    let sake = Sake {
        signer: key.ed25519_for_commonware(),
        synchrony_bound: any_age,
        max_handshake_age: any_age,
        version: sake::Version::V1,
    };
    let defaults = lookup::Config::recommended(
        WithBeacons { inner: Cups::new(sake, cups::Version::V1), twins },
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
        dial_frequency: Duration::from_millis(5),
        tracked_peer_sets: NZUsize!(1),
        block_duration: Duration::from_secs(2),
        ..defaults
    }
}

/// The links that this witness dialled, or those that it answered.
struct Side<S> {
    senders: [Mutex<S>; Channel::ALL.len()],
    probe: Mutex<S>,
}

impl<S: Sender<PublicKey = PublicKey>> Side<S> {
    fn send(&self, recipients: Recipients<PublicKey>, channel: Channel, message: Bytes) {
        let mut sender = self.senders[channel as usize].lock().expect("no holder panics");
        sender.send(recipients, message, channel.is_urgent());
    }

    fn linked(&self) -> BTreeSet<PublicKey> {
        let mut probe = self.probe.lock().expect("no holder panics");
        probe.check(Recipients::All).iter().flat_map(CheckedSender::recipients).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Link {
    Dialled,
    Answered,
}

/// Which link to a peer is used. With none known both are tried, so that a new one is used at once.
#[derive(Clone, Copy, Default)]
struct Choice {
    link: Option<Link>,
    age_probes: u32,
}

impl Choice {
    /// Both ends favour the same link, so that TCP's acknowledgements ride along with messages.
    fn handle_probe(&mut self, favoured: Link, is_up: impl Fn(Link) -> bool) {
        let settled = self.link.filter(|_| self.age_probes >= SETTLED_AFTER_PROBES);
        let mut links = settled.into_iter().chain([favoured, Link::Dialled, Link::Answered]);
        let link = links.find(|&link| is_up(link));
        let age_probes = if link == self.link { self.age_probes.saturating_add(1) } else { 0 };
        *self = Self { link, age_probes };
    }
}

struct Sockets<S> {
    me: usize,
    keys: Vec<PublicKey>,
    dialling: Side<S>,
    answering: Side<S>,
    choices: Mutex<Vec<Choice>>,
}

impl<S: Sender<PublicKey = PublicKey>> Sockets<S> {
    fn keep_alive(&self) {
        for side in [&self.dialling, &self.answering] {
            side.send(Recipients::All, Channel::Votes, Bytes::new());
        }
    }

    fn choose_links(&self) {
        let (dialled, answered) = (self.dialling.linked(), self.answering.linked());
        let mut choices = self.choices.lock().expect("no holder panics");
        for (peer, (key, choice)) in self.keys.iter().zip(choices.iter_mut()).enumerate() {
            let favoured = if self.me < peer { Link::Dialled } else { Link::Answered };
            choice.handle_probe(favoured, |link| match link {
                Link::Dialled => dialled.contains(key),
                Link::Answered => answered.contains(key),
            });
        }
    }
}

impl<S: Sender<PublicKey = PublicKey>> Outbox for Sockets<S> {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let peers = match to {
            To::All => 0..self.keys.len(),
            To::One(peer) => peer.into()..usize::from(peer) + 1,
        };
        let [dialled, answered] = {
            let choices = self.choices.lock().expect("no holder panics");
            [Link::Dialled, Link::Answered].map(|link| {
                let is_on =
                    |&peer: &usize| peer != self.me && choices[peer].link.unwrap_or(link) == link;
                peers.clone().filter(is_on).map(|peer| self.keys[peer].clone()).collect::<Vec<_>>()
            })
        };
        for (side, keys) in [(&self.dialling, dialled), (&self.answering, answered)] {
            if !keys.is_empty() {
                side.send(Recipients::Some(keys), channel, message.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests;
