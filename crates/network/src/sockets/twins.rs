//! Notices a second process on this witness's key.
//!
//! A peer answers one call from each key, so the second process is refused everywhere and would hear
//! nothing. After a refusal, a caller therefore sends a signed [`Beacon`] ahead of its next handshake.
//! The peer passes that down the link that it has to the key, and hands back the last beacon that came
//! up that link. A beacon repeats the one that it answers. So a process that gets one from another
//! process, which repeats a recent one of its own, has proof that both are alive. No peer can forge
//! that, and no process that ended before this one began can have signed it.
//!
//! A successor is refused too, by a peer that has forgotten its hand-over and may have nobody else to
//! learn it from. So a peer that does not know a beacon's card asks the caller for the next hand-over.

use crate::{Channel, Deliver};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, Sink, Stream};
use commonware_stream::Upgrader;
use hollowmere_host::time::{self, Instant};
use hollowmere_protocol::{
    Epoch, Founding, Handover, WitnessId, decode, encode,
    keys::{Namespace, SecretKey, Signature, WitnessKey},
};
use parking_lot::Mutex;
use rand::CryptoRng;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// Enough for two calls and a relay on links of 1 s a round trip. An older answer may be a replay.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(6);
const BEACON_BYTES: usize = 98;
/// Stands for no beacon, since its signature is never good.
const BLANK: [u8; BEACON_BYTES] = [0; BEACON_BYTES];
/// In place of a beacon: "Which hand-over follows this epoch?" No card has the number that it begins with.
const QUESTION: [u8; BEACON_BYTES - size_of::<Epoch>()] = [0xff; _];
/// A hand-over has about 2 KB.
const HANDOVER_BYTES_MAX: u16 = 16 << 10;
/// Anybody can offer one, and to check it takes milliseconds.
const HANDOVER_INTERVAL: Duration = Duration::from_millis(100);

/// A process, by its random number, and a moment on its own clock.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
struct Stamp {
    process: u64,
    at_ms: u64,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Beacon {
    witness: WitnessId,
    own: Stamp,
    answers: Stamp,
    signature: Signature,
}

/// Here a witness is the number of its [card](hollowmere_protocol::Committees::cards), and not its seat.
pub struct Twins {
    me: WitnessId,
    process: u64,
    key: SecretKey,
    namespace: Namespace,
    founding: Arc<Founding>,
    inbox: Arc<dyn Deliver>,
    /// Callers' beacons, for the links to their keys.
    relay: mpsc::Sender<(WitnessId, Bytes)>,
    /// The last beacon that came up each peer's link.
    kept: Mutex<BTreeMap<WitnessId, Bytes>>,
    callees: Mutex<BTreeMap<PublicKey, Callee>>,
    /// Until then no caller's hand-over is checked.
    busy_until: Mutex<Instant>,
}

#[derive(Default)]
struct Callee {
    has_refused: bool,
    /// Of the last beacon that it handed back.
    heard: Stamp,
}

impl Twins {
    /// Also returns the beacons that are to be sent on, and to whom.
    pub fn new(
        founding: &Arc<Founding>,
        (me, key): (WitnessId, &WitnessKey),
        process: u64,
        inbox: Arc<dyn Deliver>,
    ) -> (Arc<Self>, mpsc::Receiver<(WitnessId, Bytes)>) {
        let (relay, to_relay) = mpsc::channel(founding.witnesses.len());
        let twins = Self {
            me,
            process,
            key: key.ed25519().clone(),
            namespace: Namespace::new("hollowmere/beacon", &founding.id()),
            founding: founding.clone(),
            inbox,
            relay,
            kept: Mutex::default(),
            callees: Mutex::default(),
            busy_until: Mutex::default(),
        };
        (Arc::new(twins), to_relay)
    }

    /// For a beacon that came over a link. Returns the answer, if it is from this witness's twin.
    pub fn handle_linked(&self, from: WitnessId, bytes: &[u8], now: Instant) -> Option<Bytes> {
        let beacon = self.check(bytes)?;
        if beacon.witness == from {
            self.kept.lock().insert(from, Bytes::copy_from_slice(bytes));
        }
        Some(self.sign(self.handle_own(&beacon, now)?, now))
    }

    /// Returns the beacon's stamp, if another process with this key made it.
    fn handle_own(&self, beacon: &Beacon, now: Instant) -> Option<Stamp> {
        if beacon.witness != self.me || beacon.own.process == self.process {
            return None;
        }
        let Stamp { process, at_ms } = beacon.answers;
        if process == self.process && now < Instant::from_ms(at_ms) + ANSWER_AGE_MAX {
            let public = self.key.public();
            let seat = self.founding.committees.seat_of(&public)?;
            self.inbox.deliver(seat, Channel::Cuts, Bytes::new());
        }
        Some(beacon.own)
    }

    fn sign(&self, answers: Stamp, now: Instant) -> Bytes {
        let own = Stamp { process: self.process, at_ms: now.as_ms() };
        let signature = self.key.sign(&self.namespace, &encode(&(own, answers)));
        encode(&Beacon { witness: self.me, own, answers, signature }).into()
    }

    fn check(&self, bytes: &[u8]) -> Option<Beacon> {
        let beacon: Beacon = decode(bytes).ok()?;
        let key = self.founding.committees.cards().nth(beacon.witness.into())?.ed25519;
        let signed = (beacon.own, beacon.answers);
        key.verify(&self.namespace, &encode(&signed), &beacon.signature).then_some(beacon)
    }

    /// A call's first byte says whether a beacon follows, which it does if there is a stamp to answer.
    /// Returns the stamp of the twin's beacon, if the peer hands one back.
    async fn call(
        &self,
        clock: &impl Clock,
        heard: Option<Stamp>,
        (stream, sink): (&mut impl Stream, &mut impl Sink),
    ) -> Option<Stamp> {
        let Some(heard) = heard else {
            let _ = sink.send(vec![0]).await;
            return None;
        };
        sink.send([&[1], &self.sign(heard, time::instant(clock))[..]].concat()).await.ok()?;
        let answer = stream.recv(BEACON_BYTES).await.ok()?.coalesce();
        if let Some(epoch) = answer.as_ref().strip_prefix(&QUESTION) {
            self.teach(decode(epoch).ok()?, sink).await;
            return None;
        }
        self.handle_own(&self.check(answer.as_ref())?, time::instant(clock))
    }

    async fn teach(&self, known: Epoch, sink: &mut impl Sink) -> Option<()> {
        let next = self.founding.committees.iter().find(|it| it.epoch() > known)?;
        let handover = encode(next.handover()?);
        let length = u16::try_from(handover.len()).ok()?;
        sink.send([&length.to_le_bytes()[..], &handover].concat()).await.ok()
    }

    /// A hand-over proves itself, so it does not matter who calls.
    async fn learn(
        &self,
        clock: &impl Clock,
        (stream, sink): (&mut impl Stream, &mut impl Sink),
    ) -> Option<bool> {
        let known = self.founding.committees.newest().epoch();
        sink.send([&QUESTION[..], &encode(&known)].concat()).await.ok()?;
        let length = decode(stream.recv(size_of::<u16>()).await.ok()?.coalesce().as_ref()).ok();
        let length: u16 = length.filter(|it| (1..=HANDOVER_BYTES_MAX).contains(it))?;
        let bytes = stream.recv(length.into()).await.ok()?.coalesce();
        // A stranger gets no say on earlier epochs, whose keys may have leaked.
        let handover = decode::<Handover>(bytes.as_ref()).ok();
        let handover = handover.filter(|it| it.certificate.header.epoch == known)?;
        let (now, mut busy_until) = (time::instant(clock), self.busy_until.lock());
        if now < *busy_until {
            return None;
        }
        *busy_until = now + HANDOVER_INTERVAL;
        drop(busy_until);
        self.founding.learn(handover).ok()
    }

    async fn answer(
        &self,
        clock: &impl Clock,
        (stream, sink): (&mut impl Stream, &mut impl Sink),
    ) -> Option<()> {
        if stream.recv(1).await.ok()?.coalesce().as_ref() != [1] {
            return Some(());
        }
        let bytes = stream.recv(BEACON_BYTES).await.ok()?.coalesce();
        let caller = decode::<Beacon>(bytes.as_ref()).ok().map(|it| usize::from(it.witness));
        if caller.is_some_and(|number| number >= self.founding.committees.cards().count()) {
            return self.learn(clock, (stream, sink)).await.map(drop);
        }
        let kept = self.check(bytes.as_ref()).and_then(|Beacon { witness, .. }| {
            let _ = self.relay.try_send((witness, Bytes::copy_from_slice(bytes.as_ref())));
            self.kept.lock().get(&witness).cloned()
        });
        sink.send(kept.unwrap_or(Bytes::from_static(&BLANK))).await.ok()
    }
}

/// A handshake with the beacons ahead of it. If the connection fails in those, the handshake says so.
#[derive(Clone)]
pub struct WithBeacons<U> {
    pub inner: U,
    pub twins: Arc<Twins>,
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for WithBeacons<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;
    type PublicKey = PublicKey;
    type Error = U::Error;
    type Sender<I: Stream, O: Sink> = U::Sender<I, O>;
    type Receiver<I: Stream, O: Sink> = U::Receiver<I, O>;

    fn public_key(&self) -> PublicKey {
        self.inner.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        bytes_max: u32,
        peer: PublicKey,
        mut stream: I,
        mut sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), U::Error> {
        let Self { inner, twins } = self;
        // Taken out, so that a call which times out is followed by one without the extra round trip.
        let Callee { has_refused, heard } = twins.callees.lock().remove(&peer).unwrap_or_default();
        let answer = twins.call(&context, has_refused.then_some(heard), (&mut stream, &mut sink));
        let heard = answer.await.unwrap_or(heard);
        let link = inner.dial(context, namespace, bytes_max, peer.clone(), stream, sink).await;
        twins.callees.lock().insert(peer, Callee { has_refused: link.is_err(), heard });
        link
    }

    async fn listen<C, I, O, B, F>(
        self,
        context: C,
        namespace: &[u8],
        bytes_max: u32,
        bouncer: B,
        mut stream: I,
        mut sink: O,
    ) -> Result<(PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), U::Error>
    where
        C: Clock + CryptoRng,
        I: Stream,
        O: Sink,
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        self.twins.answer(&context, (&mut stream, &mut sink)).await;
        self.inner.listen(context, namespace, bytes_max, bouncer, stream, sink).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Inbox;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn only_a_signed_and_recent_answer_from_another_process_proves_a_twin() {
        let (TestCommittee { founding, keys }, inbox) = (TestCommittee::of(4), Inbox::new(4));
        let process =
            |key, number| Twins::new(&founding, (0, key), number, Arc::new(inbox.clone())).0;
        let (first, second, forger) =
            (process(&keys[0], 1), process(&keys[0], 2), process(&keys[1], 3));
        let proves = |beacon: Bytes, at_ms| {
            first.handle_linked(1, &beacon, Instant::from_ms(at_ms));
            inbox.try_recv(Channel::Cuts).is_some()
        };
        let now = Instant::from_ms(1_000);
        let (stamp, question) =
            (Stamp { process: 1, at_ms: 1_000 }, first.sign(Stamp::default(), now));
        assert_eq!(question.len(), BEACON_BYTES);
        let answer = second.handle_linked(1, &question, now).unwrap();
        assert!(proves(answer.clone(), 2_000));
        assert!(!proves(answer, 7_000), "a replay");
        assert!(!proves(second.sign(Stamp { process: 9, ..stamp }, now), 2_000), "a predecessor");
        assert!(!proves(first.sign(stamp, now), 2_000), "an echo");
        assert!(!proves(forger.sign(stamp, now), 2_000), "a forgery");
    }
}
