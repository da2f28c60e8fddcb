//! The engine's three channels, on our links.

use super::{Links, outlet::Output};
use crate::engine::Quorum;
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::Decode;
use commonware_cryptography::{certificate::Verifier as _, ed25519::PublicKey};
use commonware_p2p::{CheckedSender, LimitedSender, Receiver, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::NZUsize;
use hollowmere_network::{Channel, Deliver, To};
use hollowmere_protocol::WitnessId;
use std::{convert::Infallible, num::NonZeroUsize, time::SystemTime};

/// Everybody gets the votes and makes its own notarizations and finalizations. Those that are sent
/// are for the few who missed some, and each who learns one passes it on, so a few copies will do.
const GOSSIP_PEERS: usize = 9;

impl Links {
    pub fn channel(&self, channel: Channel) -> (Link, Link) {
        let link = Link { links: self.clone(), channel, to: Vec::new() };
        (link.clone(), link)
    }

    /// The engine drops an answer that took over half a second, and on slow links every answer does.
    /// A quorum speaks for itself, so the engine also gets it as if the peer had sent it unasked.
    fn salvage(&self, from: WitnessId, repair: &Bytes) {
        const ANSWER: u8 = 1;
        let Ok((_id, ANSWER, quorum)) =
            <(u64, u8, Bytes)>::decode_cfg(repair.clone(), &((), (), (..).into()))
        else {
            return;
        };
        // Other bytes could pass for another epoch's envelope.
        if Quorum::decode_cfg(quorum.clone(), &self.0.scheme.certificate_codec_config()).is_ok() {
            self.0.inbox.deliver(from, Channel::Quorums, quorum);
        }
    }

    /// The next few peers in turn.
    fn gossip_peers(&self) -> Vec<To> {
        let (count, me) = (self.0.keys.len(), usize::from(self.0.me));
        let mut next = self.0.gossip_turn.lock();
        let turns = *next..*next + GOSSIP_PEERS.min(count - 1);
        *next = turns.end % (count - 1);
        turns.map(|turn| To::One(((me + 1 + turn % (count - 1)) % count) as WitnessId)).collect()
    }
}

/// One channel, in the shape that the engine expects.
#[derive(Clone)]
pub struct Link {
    links: Links,
    channel: Channel,
    to: Vec<To>,
}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.channel.fmt(f)
    }
}

impl LimitedSender for Link {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        let peers = |keys: &[PublicKey]| {
            let ids = keys.iter().filter_map(|key| self.links.0.ids.get(key).copied());
            ids.filter(|&id| id != self.links.0.me).map(To::One).collect()
        };
        let to = match recipients {
            Recipients::All => vec![To::All],
            Recipients::Some(keys) => peers(&keys),
            Recipients::One(key) => peers(&[key]),
        };
        Ok(Self { to, ..self.clone() })
    }
}

impl CheckedSender for Link {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        let keys = &self.links.0.keys;
        let of = |to: &To| match *to {
            To::All => &keys[..],
            To::One(witness) => std::slice::from_ref(&keys[usize::from(witness)]),
        };
        self.to.iter().flat_map(of).cloned().collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _urgent: bool) -> Unreliable<Feedback> {
        let message = Bytes::from(message.into().coalesce());
        if self.channel == Channel::Votes {
            self.links.put_out(Output::Vote(message));
            return Unreliable::new(Feedback::Ok);
        }
        // No link leads to that seat, so the engine should ask another at once.
        if self.to.is_empty() {
            return Unreliable::Rejected;
        }
        // A nullification changes the leader, so it is rare and urgent.
        let config = self.links.0.scheme.certificate_codec_config();
        let is_routine = self.channel == Channel::Quorums
            && !matches!(
                Quorum::decode_cfg(message.clone(), &config),
                Ok(Quorum::Nullification(_))
            );
        let to =
            if is_routine && self.to == [To::All] { self.links.gossip_peers() } else { self.to };
        self.links.put_out(Output::Message(to, self.channel, message));
        Unreliable::new(Feedback::Ok)
    }
}

impl Receiver for Link {
    type Error = Infallible;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<(PublicKey, IoBuf), Infallible> {
        if self.channel == Channel::Votes {
            let (name, vote) = self.links.next_vote().await;
            return Ok((name, vote.into()));
        }
        let (from, message) = self.links.recv(self.channel).await;
        if self.channel == Channel::Repair {
            self.links.salvage(from, &message);
        }
        Ok((self.links.0.keys[usize::from(from)].clone(), message.into()))
    }

    fn capacity(&self) -> NonZeroUsize {
        NZUsize!(16 * self.links.0.keys.len())
    }
}
