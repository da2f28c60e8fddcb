//! The votes that only this witness's engine hears: the ghost's, and those of each witness's further seats.

use super::Links;
use crate::engine::{Motion, Scheme, View, Vote, decode_vote, round, votes::signer};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::types::{Finalize, Notarize, Nullify};
use commonware_cryptography::{
    certificate::Attestation,
    ed25519::{PublicKey, Signature},
};
use hollowmere_network::Channel;
use hollowmere_protocol::WitnessId;

impl Links {
    /// The ghost proposes this.
    pub fn propose(&self, view: View, motion: Motion) {
        let (proposal, attestation) = (motion.in_view(self.0.epoch, view), self.ghost());
        self.say(Vote::Notarize(Notarize { proposal, attestation }));
    }

    /// The ghost votes to nullify, and so the engine does.
    pub fn give_up(&self, view: View) {
        self.say(Vote::Nullify(Nullify {
            round: round(self.0.epoch, view),
            attestation: self.ghost(),
        }));
    }

    fn ghost(&self) -> Attestation<Scheme> {
        let blank = Signature::decode(Bytes::from_static(&[0; 64])).expect("any bytes will do");
        Attestation { signer: self.0.scheme.ghost(), signature: blank.into() }
    }

    /// A witness's further seats vote as its first does.
    pub(super) fn echo(&self, from: WitnessId, vote: &Bytes) {
        let first = self.0.seats[usize::from(from)];
        let Some(vote) = decode_vote(vote).filter(|vote| signer(vote) == first) else {
            return;
        };
        for seat in self.0.scheme.other_seats(first) {
            let mut vote = vote.clone();
            let (Vote::Notarize(Notarize { attestation, .. })
            | Vote::Nullify(Nullify { attestation, .. })
            | Vote::Finalize(Finalize { attestation, .. })) = &mut vote;
            attestation.signer = seat;
            self.say(vote);
        }
    }

    fn say(&self, vote: Vote) {
        self.0.local_votes.lock().push_back(vote);
        self.0.has_local_votes.notify_one();
    }

    /// Local votes come first, so that no more pile up than one peer's vote adds.
    pub(super) async fn next_vote(&self) -> (PublicKey, Bytes) {
        loop {
            if let Some(vote) = self.0.local_votes.lock().pop_front() {
                return (self.0.scheme.name(signer(&vote)), vote.encode());
            }
            commonware_macros::select! {
                () = self.0.has_local_votes.notified() => {},
                (from, vote) = self.recv(Channel::Votes) => {
                    self.echo(from, &vote);
                    return (self.0.keys[usize::from(from)].clone(), vote);
                },
            }
        }
    }
}
