//! What witnesses say on [`Channel::Attestations`](hollowmere_network::Channel::Attestations).

use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Attestation, Certificate, Certified, Founding, Hash, Tick};

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub enum Message {
    /// Sent whenever there is news, and again every round for as long as a tick lacks its certificate.
    Report {
        /// The sender's newest saved tick, which is how certificates spread.
        saved: Box<Certificate>,
        /// False until it has saved the ticks that it showed or signed before this start, and while it catches up.
        whole: bool,
        previews: Vec<Preview>,
        attestations: Vec<Attestation>,
    },
    /// From a witness that has just started: "what did I sign that is not certified yet?"
    Recall {
        start: u64,
    },
    Recalled {
        start: u64,
        attestations: Vec<Attestation>,
    },
}

impl Message {
    /// It claims no tick, as an empty disk would.
    pub fn empty_report(founding: &Founding) -> Self {
        let saved = Box::new(Certified::of_founding(founding).certificate().clone());
        Self::Report { saved, whole: false, previews: Vec::new(), attestations: Vec::new() }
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
