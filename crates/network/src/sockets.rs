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
                inbox.deliver(ids[&from], channel, message.into());
            }
        });
        Mutex::new(sender)
    });
    network.start();
    Arc::new(Sockets { keys, senders, _oracle: Mutex::new(oracle) })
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
        ping_frequency: SILENCE_MAX / 2,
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
