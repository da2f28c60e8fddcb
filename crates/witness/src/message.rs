//! What witnesses say on [`Channel::Attestations`].

use crate::proof::SignedAnswer;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_network::{Channel, Outbox, To};
use hollowmere_ordering::SeenVotes;
use hollowmere_protocol::{Attestation, Certificate, Founding, Hash, Tick, encode};

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub enum Message {
    Report(Report),
    /// From a witness that has just started: "What have you seen my key sign?"
    RollCall {
        nonce: u64,
        /// The sender has lost its log and finds the world halted. Only operators are told.
        needs_consent: bool,
        /// The sender finds the world halted, and waits because its log may be from a backup.
        needs_vouch: bool,
    },
    RollCallAnswer {
        nonce: u64,
        votes: SeenVotes,
        /// The caller's, of the ticks that lack a certificate or have only just got one.
        attestations: Vec<Attestation>,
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
}

/// Sent whenever there is news, and again for as long as a tick lacks its certificate.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Report {
    /// The sender's newest saved tick, which is how certificates spread.
    pub saved: Box<Certificate>,
    /// False until the sender has saved the ticks that it showed or signed before this start, and
    /// while it catches up.
    pub is_reliable: bool,
    pub previews: Vec<Preview>,
    pub attestations: Vec<Attestation>,
}

impl Message {
    /// A report that claims no tick, as from an empty disk.
    pub fn empty_report(founding: &Founding) -> Self {
        Self::Report(Report {
            saved: Box::new(Certificate::of_founding(founding)),
            is_reliable: false,
            previews: Vec::new(),
            attestations: Vec::new(),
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
