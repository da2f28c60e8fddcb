//! `mutate`: drops, delays, replays and rewrites any message, differently for each peer.
//!
//! Rewriting knows no message's fields. It changes what looks like a number, or takes bytes from
//! another message that this witness sent or heard, and keeps a result that still decodes. Votes,
//! batches and attestations are then signed again with its real key.
//!
//! Each link and channel has a mood that lasts for seconds. A peer that is lied to in every way at
//! once stops listening, and the lies that do harm are those that are kept up.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::simplex::types::{Finalize, Notarize, Nullify};
use commonware_cryptography::certificate::Verifier as _;
use commonware_runtime::Clock;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::{
    engine::{self, Digest, Quorum, Vote},
    lanes::{Batch, BatchBody},
    message::Message,
};
use hollowmere_protocol::{Attestation, Domain, Founding, WitnessId, decode, encode};
use hollowmere_witness::message::{Message as WitnessMessage, Report};
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus as Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use super::Cheater;
use crate::workload::Cheat;

/// Delays and moods are counted in steps of this length.
const STEP: Duration = Duration::from_millis(20);
/// Up to 2.56 s, which is beyond every timeout of ordering.
const DELAY_STEPS_LOG_MAX: u32 = 7;
const MOOD_STEPS_MAX: u64 = 400;
/// How many messages of each kind are kept, to be replayed or taken from.
const SEEN_MAX: usize = 32;
const SEEN_BYTES_MAX: usize = 64 << 10;
const DELAYED_MAX: usize = 4096;
/// How many rewrites are tried for one that decodes.
const TRIES_MAX: usize = 16;
/// Most changes to a long message hit its start, where its own fields are, and not its cargo.
const LONG_BYTES: usize = 4096;
const HEAD_BYTES: usize = 160;

pub struct Mutator {
    rng: Rng,
    step: u64,
    moods: BTreeMap<(WitnessId, Channel), Mood>,
    /// By channel and kind of message.
    seen: BTreeMap<(Channel, u8), VecDeque<Bytes>>,
    /// Each with the step at which it leaves.
    delayed: Vec<(u64, WitnessId, Channel, Bytes)>,
}

#[derive(Clone, Copy)]
struct Mood {
    until_step: u64,
    treatment: Treatment,
    /// The share of messages that get it.
    percent: u32,
}

#[derive(Clone, Copy)]
enum Treatment {
    Drop,
    Delay,
    /// Sends an earlier message of the channel as well, its own or a peer's.
    Replay,
    Rewrite,
    /// Sends a rewritten message and then the true one.
    Contradict,
}

impl Mutator {
    pub fn new(founding: &Founding, witness: WitnessId) -> Self {
        let seed = Domain::named("hollowmere/mutate").hash_encoded(&(founding.id(), witness));
        Self {
            rng: Rng::from_seed(seed.0),
            step: 0,
            moods: BTreeMap::new(),
            seen: BTreeMap::new(),
            delayed: Vec::new(),
        }
    }

    pub fn note(&mut self, channel: Channel, message: &Bytes) {
        if message.len() > SEEN_BYTES_MAX {
            return;
        }
        let seen = self.seen.entry(kind(channel, message)).or_default();
        if !seen.contains(message) {
            // Forgetting at random keeps a few that are very old.
            if seen.len() == SEEN_MAX {
                seen.remove(self.rng.random_range(0..SEEN_MAX));
            }
            seen.push_back(Bytes::copy_from_slice(message));
        }
    }

    fn treatment(&mut self, peer: WitnessId, channel: Channel) -> Option<Treatment> {
        use Treatment::*;
        let Self { rng, step, moods, .. } = self;
        let mood = match moods.get(&(peer, channel)) {
            Some(&mood) if *step < mood.until_step => mood,
            _ => Mood {
                until_step: *step + rng.random_range(1..=MOOD_STEPS_MAX),
                treatment: pick(rng, &[Drop, Delay, Replay, Rewrite, Rewrite, Contradict]),
                percent: pick(rng, &[0, 0, 10, 50, 100]),
            },
        };
        moods.insert((peer, channel), mood);
        rng.random_ratio(mood.percent, 100).then_some(mood.treatment)
    }

    fn earlier(&mut self, channel: Channel) -> Option<Bytes> {
        let kinds = self.seen.range((channel, 0)..=(channel, u8::MAX));
        kinds.choose(&mut self.rng)?.1.iter().choose(&mut self.rng).cloned()
    }

    /// One change, which may well not decode.
    fn scramble(&mut self, channel: Channel, message: &[u8]) -> Vec<u8> {
        let (rng, mut bytes) = (&mut self.rng, message.to_vec());
        let other = self.seen.get(&kind(channel, message)).and_then(|it| it.iter().choose(rng));
        let hits_head = bytes.len() > LONG_BYTES && rng.random_ratio(3, 4);
        let span = if hits_head { HEAD_BYTES } else { bytes.len() };
        let at = rng.random_range(0..span.max(1));
        match (rng.random_range(0..6), other) {
            (0..2, Some(other)) => take_fields(&mut bytes, other, rng),
            // With a list of another length.
            (2, Some(other)) if at <= other.len() => {
                bytes.truncate(at);
                bytes.extend(&other[at..]);
            }
            // Flags, tags and the engine's variable-length numbers.
            (3, _) if at < bytes.len() => {
                bytes[at] = bytes[at].wrapping_add(pick(rng, &[1, 2, 255]))
            }
            _ => change_number(&mut bytes, at, rng),
        }
        bytes
    }
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// Every message but a batch, which begins with its signature, names its kind in its first byte.
fn kind(channel: Channel, message: &[u8]) -> (Channel, u8) {
    (channel, message.first().copied().filter(|_| channel != Channel::Batches).unwrap_or(0))
}

/// Where two messages of one kind differ, each run of differing bytes is most likely a field. Takes
/// one or a few such runs in a row from `other`: a hash, say, with the height before it.
fn take_fields(bytes: &mut [u8], other: &[u8], rng: &mut Rng) {
    let differs = |at: usize| other.get(at).is_some_and(|byte| *byte != bytes[at]);
    let starts = (0..bytes.len()).filter(|&at| differs(at) && (at == 0 || !differs(at - 1)));
    let starts: Vec<_> = starts.chain([bytes.len().min(other.len())]).collect();
    let first = rng.random_range(0..starts.len());
    let last = (first + pick(rng, &[1, 2, 2, 4, 64])).min(starts.len() - 1);
    bytes[starts[first]..starts[last]].copy_from_slice(&other[starts[first]..starts[last]]);
}

/// Changes the first eight bytes from `from` on that look like a height, a tick or a time.
fn change_number(bytes: &mut [u8], from: usize, rng: &mut Rng) {
    let is_number = |&at: &usize| bytes[at] != 0 && bytes[at + 6..at + 8] == [0, 0];
    let Some(at) = (from..bytes.len().saturating_sub(7)).find(is_number) else { return };
    let field = bytes[at..].first_chunk_mut::<8>().expect("eight bytes are left");
    let (old, by) = (u64::from_le_bytes(*field), pick(rng, &[1, 1, 2, 33, 129, 1_000, 1 << 32]));
    let (more, less) = (old + by, old.saturating_sub(by));
    *field = pick(rng, &[more, more, more, less, less, 0, u64::MAX, 1 << 63]).to_le_bytes();
}

/// Sends what was delayed. What is left when the fault ends is dropped.
pub async fn run(clock: &impl Clock, cheater: &Cheater) {
    loop {
        cheater.wait_for(clock, &[Cheat::Mutate]).await;
        while cheater.does(Cheat::Mutate) {
            let due: Vec<_> = {
                let Mutator { step, delayed, .. } = &mut *cheater.mutator.lock();
                *step += 1;
                delayed.extract_if(.., |(due_step, ..)| due_step <= step).collect()
            };
            for (_, peer, channel, message) in due {
                cheater.outbox.send(To::One(peer), channel, message);
            }
            clock.sleep(STEP).await;
        }
        cheater.mutator.lock().delayed.clear();
    }
}

impl Cheater {
    pub(super) fn send_mutated(&self, peer: WitnessId, channel: Channel, message: Bytes) {
        let mutator = &mut *self.mutator.lock();
        mutator.note(channel, &message);
        let messages = match mutator.treatment(peer, channel) {
            None => [Some(message), None],
            Some(Treatment::Drop) => {
                self.did("dropped a message");
                return;
            }
            Some(Treatment::Delay) => {
                self.did("delayed a message");
                let steps_max = 1 << mutator.rng.random_range(0..=DELAY_STEPS_LOG_MAX);
                let due_step = mutator.step + mutator.rng.random_range(1..=steps_max);
                mutator.delayed.push((due_step, peer, channel, message));
                mutator.delayed.truncate(DELAYED_MAX);
                return;
            }
            Some(Treatment::Replay) => {
                self.did("replayed a message");
                [Some(message), mutator.earlier(channel)]
            }
            Some(Treatment::Rewrite) => [self.rewrite(mutator, channel, &message), None],
            Some(Treatment::Contradict) => {
                [self.rewrite(mutator, channel, &message), Some(message)]
            }
        };
        for message in messages.into_iter().flatten() {
            self.outbox.send(To::One(peer), channel, message);
        }
    }

    fn rewrite(&self, mutator: &mut Mutator, channel: Channel, message: &Bytes) -> Option<Bytes> {
        let rewritten = (0..TRIES_MAX).find_map(|_| {
            let scrambled = Bytes::from(mutator.scramble(channel, message));
            let signed = self.sign_again(channel, scrambled, &mut mutator.rng)?;
            (signed != *message).then_some(signed)
        })?;
        self.did(match channel {
            Channel::Votes => "rewrote a vote",
            Channel::Batches => "rewrote a batch",
            Channel::Attestations => "rewrote a report",
            _ => "rewrote an unsigned message",
        });
        // So that later messages can name what it made up.
        mutator.note(channel, &rewritten);
        Some(rewritten)
    }

    /// `None` if it does not decode. Requests and answers go as they are.
    fn sign_again(&self, channel: Channel, message: Bytes, rng: &mut Rng) -> Option<Bytes> {
        let (Self { founding, key, .. }, scheme) = (self, self.scheme());
        match channel {
            Channel::Votes => {
                let vote = match engine::decode_vote(&message)? {
                    Vote::Nullify(it) => Vote::Nullify(Nullify::sign::<Digest>(scheme, it.round)?),
                    Vote::Notarize(Notarize { mut proposal, .. })
                    | Vote::Finalize(Finalize { mut proposal, .. }) => match rng.random_range(0..5)
                    {
                        0..2 => {
                            // Scrambling mostly hits the signature, and a story could pass with no second vote.
                            proposal.payload.0[0] ^= u8::from(rng.random_bool(0.5));
                            Vote::Notarize(Notarize::sign(scheme, proposal)?)
                        }
                        2..4 => Vote::Finalize(Finalize::sign(scheme, proposal)?),
                        _ => Vote::Nullify(Nullify::sign::<Digest>(scheme, proposal.round)?),
                    },
                };
                Some(vote.encode())
            }
            Channel::Batches => {
                let body = BatchBody::clone(&*Batch::parse(message, founding)?);
                Some(Batch::seal(&Batch::namespace(&self.committee), key.ed25519(), body).bytes)
            }
            Channel::Attestations => {
                let mut decoded: WitnessMessage = decode(&message).ok()?;
                if let WitnessMessage::Report(Report { attestations, .. }) = &mut decoded {
                    for it in attestations {
                        // Scrambling seldom hits the hash, and a story could pass with no false one.
                        it.state_hash.0[0] ^= u8::from(rng.random_bool(0.5));
                        *it = Attestation::sign(founding, key, it.tick, it.state_hash);
                    }
                }
                Some(encode(&decoded).into())
            }
            Channel::Quorums => {
                let limits = scheme.certificate_codec_config();
                Quorum::decode_cfg(message.clone(), &limits).is_ok().then_some(message)
            }
            Channel::Cuts => decode::<Message>(&message).is_ok().then_some(message),
            Channel::Repair | Channel::Asks => Some(message),
        }
    }
}
