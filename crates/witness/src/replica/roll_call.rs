//! The one handshake by which a witness that has just started learns what its key signed before.
//!
//! The caller sends this start's nonce. Each peer repeats the nonce, and shows the caller's last
//! votes and attestations. Ordering judges the votes, and the attester takes the attestations over.
//! `docs/witness-protocol.md` says under "Rejoining" why that is enough.

use crate::message::Message;
use hollowmere_host::time::Instant;
use hollowmere_ordering::Standing;
use hollowmere_protocol::{Founding, WitnessId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const CALL_INTERVAL: Duration = Duration::from_millis(300);
/// An answer is hundreds of times as large as a call, so a peer gets one at most this often.
pub const ANSWER_INTERVAL: Duration = Duration::from_millis(100);
/// A peer's call counts for this long, which outlasts five lost ones.
const CALL_MEMORY: Duration = Duration::from_millis(1_800);

pub struct RollCall {
    nonce: u64,
    quorum: usize,
    next_call_at: Instant,
    /// A false answer costs up to three signature checks, so each call gets one from each peer.
    answered_last_call: BTreeSet<WitnessId>,
    answered_ever: BTreeSet<WitnessId>,
    /// The last call of each peer that got an answer, and the standing that it told of.
    callers: BTreeMap<WitnessId, (Instant, Standing)>,
}

/// How much of an answer is worth reading.
#[derive(Debug, PartialEq, Eq)]
pub enum Read {
    Nothing,
    Votes,
    /// A peer's first answer. The earlier process has attested nothing since.
    VotesAndAttestations,
}

impl RollCall {
    pub fn new(nonce: u64, founding: &Founding) -> Self {
        Self {
            nonce,
            quorum: founding.quorum(),
            next_call_at: Instant::default(),
            answered_last_call: BTreeSet::new(),
            answered_ever: BTreeSet::new(),
            callers: BTreeMap::new(),
        }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    /// Whether the witness may attest: ordering has let it vote, and a quorum, itself included, has
    /// said what the key attested before this start.
    pub fn is_over(&self, standing: Standing) -> bool {
        standing == Standing::Voting && self.answered_ever.len() + 1 >= self.quorum
    }

    pub fn poll_call(&mut self, standing: Standing, now: Instant) -> Option<Message> {
        if self.is_over(standing) || now < self.next_call_at {
            return None;
        }
        self.next_call_at = now + CALL_INTERVAL;
        self.answered_last_call.clear();
        Some(Message::RollCall {
            nonce: self.nonce,
            needs_consent: standing == Standing::Forgot,
            needs_vouch: standing == Standing::Unsure,
        })
    }

    pub fn handle_answer(&mut self, from: WitnessId, nonce: u64) -> Read {
        if nonce != self.nonce || !self.answered_last_call.insert(from) {
            Read::Nothing
        } else if self.answered_ever.insert(from) {
            Read::VotesAndAttestations
        } else {
            Read::Votes
        }
    }

    /// Whether to answer a peer's call.
    pub fn handle_call(&mut self, from: WitnessId, standing: Standing, now: Instant) -> bool {
        let is_due = self.callers.get(&from).is_none_or(|&(at, _)| now >= at + ANSWER_INTERVAL);
        if is_due {
            self.callers.insert(from, (now, standing));
        }
        is_due
    }

    /// The peers that wait in this standing, by their own word.
    pub fn waiting(&self, standing: Standing, now: Instant) -> impl Iterator<Item = WitnessId> {
        let needy = self
            .callers
            .iter()
            .filter(move |(_, (at, said))| *said == standing && now < *at + CALL_MEMORY);
        needy.map(|(&peer, _)| peer)
    }
}
