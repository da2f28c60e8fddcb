//! What witnesses say on [`Channel::Attestations`].

use crate::proof::SignedAnswer;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_network::{Channel, Outbox, To};
use hollowmere_ordering::Standing;
use hollowmere_protocol::{
    Attestation, Certificate, Founding, FullnessShare, Hash, Tick, WitnessId, encode,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub enum Message {
    Report(Report),
    /// From a sure witness to one whose report said that it is unsure: "I have attested these."
    Attested {
        /// Of that report.
        nonce: u64,
        hashes: Vec<(Tick, Hash)>,
    },
    /// "What is the newest tick that you have signed?" The answers earn a [`crate::Lease`].
    Probe {
        nonce: u64,
    },
    ProbeAnswer {
        nonce: u64,
        /// Or the newest that the sender knows to be certified, if that is later.
        signed: Tick,
    },
    /// A probe whose answers followers wait for, and which are therefore signed.
    Challenge {
        nonce: u64,
        root: Hash,
    },
    ChallengeAnswer {
        nonce: u64,
        answer: SignedAnswer,
    },
    /// A witness of 0.2.0 cannot decode this, and so passes it over.
    Full(FullnessShare),
}

/// Sent whenever there is news, and again for as long as a tick lacks its certificate.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Report {
    /// The sender's newest saved tick, which is how certificates spread.
    pub saved: Box<Certificate>,
    /// False until the sender has saved the ticks that it showed or signed before this start,
    /// while it catches up, and while it is unsure.
    pub is_reliable: bool,
    pub standing: Standing,
    /// Random, and new for each start.
    pub nonce: u64,
    pub previews: Vec<Preview>,
    pub attestations: Vec<Attestation>,
    pub probing: Probing,
}

/// A [`Message::Probe`] and answers to such probes, which need no packets of their own in a report.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Probing {
    pub nonce: Option<u64>,
    /// The newest nonce in each peer's reports, of those that have not been answered yet.
    pub answered: Vec<(WitnessId, u64)>,
    /// As in [`Message::ProbeAnswer`].
    pub signed: Tick,
}

impl Message {
    /// A report that claims no tick, as from an empty disk.
    pub fn empty_report(founding: &Founding) -> Self {
        Self::Report(Report {
            saved: Box::new(Certificate::of_founding(founding)),
            is_reliable: false,
            standing: Standing::Lost,
            nonce: 0,
            previews: Vec::new(),
            attestations: Vec::new(),
            probing: Probing::default(),
        })
    }

    pub fn send(&self, outbox: &dyn Outbox, to: To) {
        outbox.send(to, Channel::Attestations, encode(self).into());
    }
}

/// "With these inputs I get this hash." It is not signed, so it can be taken back, and can never
/// count towards a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Preview {
    pub tick: Tick,
    pub inputs: Hash,
    pub state_hash: Hash,
}
