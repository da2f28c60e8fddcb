//! A phantom says what the model says, as if the two had swapped seats.
//!
//! So what the model says to all, each phantom says to all, the model included. What the model says
//! to one phantom, that phantom says to the model. A ping is thus answered after a true round trip.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
};

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Finalize, Notarize, Nullify};
use hollowmere_network::{Channel, Outbox, To};
use hollowmere_ordering::{
    engine::{self, Digest, Scheme, Vote},
    message::Message,
};
use hollowmere_protocol::{Attestation, Founding, WitnessId, decode, encode, keys::WitnessKey};
use hollowmere_witness::message::Message as WitnessMessage;
use parking_lot::Mutex;

use super::{
    REAL, spawn,
    switch::{Deaf, Switch, is_request},
};

type Said = (To, Channel, Bytes);

/// The model's outbox.
pub struct Chorus {
    switch: Arc<Switch>,
    /// Each signs on a thread of its own, since 62 attestations in a row would take 25 ms.
    voices: BTreeMap<WitnessId, mpsc::Sender<Said>>,
    deaf: Deaf,
    last_quorum: Mutex<Bytes>,
}

impl Chorus {
    pub fn new(
        founding: &Arc<Founding>,
        switch: Arc<Switch>,
        key_of: impl Fn(WitnessId) -> WitnessKey,
        deaf: Deaf,
    ) -> Self {
        let model = switch.cast.model;
        let voice = |seat| {
            let (founding, key, switch) = (founding.clone(), key_of(seat), switch.clone());
            let scheme = engine::scheme(founding.committees.founders(), &key);
            let voice = Voice { founding, switch, seat, key, scheme };
            let (sender, said) = mpsc::channel();
            spawn("voice", move || said.into_iter().for_each(|said| voice.repeat(said)));
            (seat, sender)
        };
        let voices = switch.cast.phantoms().filter(|&seat| seat != model).map(voice).collect();
        Self { switch, voices, deaf, last_quorum: Mutex::default() }
    }
}

impl Outbox for Chorus {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let (switch, cast) = (&self.switch, self.switch.cast);
        switch.send(cast.model, to, channel, message.clone());
        self.deaf.tell_if_proposal(cast.model, channel, &message);
        if channel == Channel::Quorums
            && std::mem::replace(&mut *self.last_quorum.lock(), message.clone()) != message
        {
            self.deaf.tell(cast.model, channel, &message);
        }
        if !is_copied(channel, &message) {
            // An answer to a request that this phantom has passed on.
            if let To::One(peer) = to
                && cast.is_deaf(peer)
                && channel != Channel::Asks
                && !is_request(channel, &message)
            {
                switch.send(peer, To::One(REAL), channel, message);
            }
            return;
        }
        let speaks = |seat| cast.is_deaf(seat) || channel == Channel::Attestations;
        for (&seat, voice) in self.voices.iter().filter(|(seat, _)| speaks(**seat)) {
            let to = match to {
                // Each witness gossips a quorum to a few peers, and so gets it from as many.
                To::One(peer) if channel == Channel::Quorums && peer == seat => To::All,
                To::One(_) if channel == Channel::Quorums => continue,
                To::One(peer) if peer == seat => To::One(cast.model),
                To::One(peer) if peer != REAL && speaks(peer) => continue,
                to => to,
            };
            voice.send((to, channel, message.clone())).expect("a voice outlives the chorus");
        }
    }
}

/// Not the model's own lane, its requests, its answers to requests, or what it says as a leader.
fn is_copied(channel: Channel, message: &[u8]) -> bool {
    match channel {
        Channel::Votes | Channel::Quorums | Channel::Attestations => true,
        Channel::Batches | Channel::Repair | Channel::Asks => false,
        Channel::Cuts => {
            use Message::{Cuts, Links, Proposal, Pulse};
            !is_request(channel, message)
                && !matches!(decode(message), Ok(Proposal(_) | Pulse | Cuts(_) | Links(..)))
        }
    }
}

struct Voice {
    founding: Arc<Founding>,
    switch: Arc<Switch>,
    seat: WitnessId,
    key: WitnessKey,
    scheme: Scheme,
}

impl Voice {
    fn repeat(&self, (to, channel, message): Said) {
        if let Some(copy) = self.copy(channel, message) {
            self.switch.send(self.seat, to, channel, copy);
        }
    }

    fn copy(&self, channel: Channel, message: Bytes) -> Option<Bytes> {
        match channel {
            Channel::Votes => Some(self.sign_vote(engine::decode_vote(&message)?)?.encode()),
            Channel::Attestations => self.sign_report(decode(&message).ok()?),
            Channel::Cuts => Some(encode(&self.claim_own(decode(&message).ok()?)).into()),
            _ => Some(message),
        }
    }

    fn claim_own(&self, mut message: Message) -> Message {
        if let Message::Holds(lanes, _) = &mut message {
            lanes.retain(|(lane, _)| *lane != self.seat);
            lanes.push((self.seat, self.switch.ends[&self.seat].own_claims.lock().clone()));
        }
        message
    }

    fn sign_vote(&self, vote: Vote) -> Option<Vote> {
        let scheme = &self.scheme;
        Some(match vote {
            Vote::Notarize(vote) => Vote::Notarize(Notarize::sign(scheme, vote.proposal)?),
            Vote::Finalize(vote) => Vote::Finalize(Finalize::sign(scheme, vote.proposal)?),
            Vote::Nullify(vote) => Vote::Nullify(Nullify::sign::<Digest>(scheme, vote.round)?),
        })
    }

    fn sign_report(&self, mut message: WitnessMessage) -> Option<Bytes> {
        match &mut message {
            WitnessMessage::Report(report) => {
                for it in &mut report.attestations {
                    *it = Attestation::sign(&self.founding, &self.key, it.tick, it.state_hash);
                }
                let answered = report.probing.answered.iter_mut();
                answered
                    .filter(|it| it.0 == self.seat)
                    .for_each(|it| it.0 = self.switch.cast.model);
            }
            // Only followers ask for these, and a trial with phantoms has none.
            WitnessMessage::ChallengeAnswer { .. } => return None,
            _ => {}
        }
        Some(encode(&message).into())
    }
}
