//! The engine's votes and certificates, and what they say in our terms.

use super::{Scheme, View, round};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::{
        self,
        types::{Attributable, Certificate, Proposal},
    },
    types::Participant,
};
use hollowmere_protocol::{Epoch, Hash, WitnessId};

pub type Digest = commonware_cryptography::blake3::Digest;
pub type Vote = simplex::types::Vote<Scheme, Digest>;
pub type Quorum = Certificate<Scheme, Digest>;
pub(super) type Finalization = simplex::types::Finalization<Scheme, Digest>;

/// What a view is to decide. The engine's digest is the cut's, with the leader in its last two bytes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserializeBounded,
)]
pub struct Motion {
    pub parent: View,
    pub cut: Hash,
    pub leader: WitnessId,
}

impl Motion {
    pub fn of(proposal: &Proposal<Digest>) -> Self {
        let (cut, leader) = split(proposal.payload);
        Self { parent: proposal.parent.into(), cut, leader }
    }

    pub fn in_view(self, epoch: Epoch, view: View) -> Proposal<Digest> {
        let mut payload = self.cut.0;
        payload[30..].copy_from_slice(&self.leader.to_le_bytes());
        Proposal::new(round(epoch, view), self.parent.into(), payload.into())
    }
}

/// The cut and the leader that a vote names.
pub fn split(payload: Digest) -> (Hash, WitnessId) {
    let mut cut = payload.0;
    let leader = WitnessId::from_le_bytes([cut[30], cut[31]]);
    cut[30..].fill(0);
    (Hash(cut), leader)
}

pub fn decode_vote(bytes: &Bytes) -> Option<Vote> {
    Vote::decode(bytes.clone()).ok()
}

pub(super) fn signer(vote: &Vote) -> Participant {
    match vote {
        Vote::Notarize(vote) => vote.signer(),
        Vote::Nullify(vote) => vote.signer(),
        Vote::Finalize(vote) => vote.signer(),
    }
}

/// A checked finalization.
#[derive(Clone)]
pub struct Final(pub(super) Finalization);

impl Final {
    pub fn view(&self) -> View {
        View::from(self.0.view())
    }

    pub fn cut(&self) -> Hash {
        self.motion().cut
    }

    pub fn motion(&self) -> Motion {
        Motion::of(&self.0.proposal)
    }

    pub fn encode(&self) -> Bytes {
        Quorum::Finalization(self.0.clone()).encode()
    }
}
