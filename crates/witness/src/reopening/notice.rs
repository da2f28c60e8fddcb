//! What a witness tells its peers about reopening, and the draft that follows from their notices.

use super::statement::{Member, Reopening, Statement};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_ordering::TICKS_AHEAD_MAX;
use hollowmere_protocol::{
    Attestation, Certificate, Committee, Epoch, Hash, Header, Tick, WitnessId, keys::Signature,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Notice {
    pub certificate: Certificate,
    /// The newest that the sender knows, which is how those who were absent learn of it.
    pub reopening: Option<Reopening>,
    /// The generation that the sender runs, unless it is lost there.
    pub entered: Option<Hash>,
    pub stop: Option<Stop>,
}

impl Notice {
    /// Several times the longest honest one.
    pub const BYTES_MAX: usize = 128 << 10;
}

/// All of it is the sender's own word. A lie can spoil a draft, but each member checks what it signs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Stop {
    pub epoch: Epoch,
    pub nonce: Hash,
    pub is_counted: bool,
    /// The lowest that the sender will sign.
    pub round: u64,
    /// The newest tick that the base must include, of those that the sender has executed from final inputs.
    pub reaches: Option<(Tick, Hash)>,
    /// The newest certified state that the sender can serve.
    pub state: Tick,
    /// The recent ticks whose records the sender holds.
    pub held: Vec<Tick>,
    pub approved: Option<Statement>,
    pub signature: Option<Signature>,
    /// Once every member has signed: of the ticks up to the base that lack certificates.
    pub attestations: Vec<Attestation>,
}

/// The ticks that a witness may pass only with their records, while `certified` is the newest.
pub fn recent_ticks(certified: Tick) -> impl Iterator<Item = Tick> {
    certified.saturating_sub(TICKS_AHEAD_MAX).next().through(certified)
}

/// Witnesses that have heard the same stops make the same draft.
pub fn draft(
    committee: &Committee,
    certified: &Header,
    stops: &BTreeMap<WitnessId, &Stop>,
) -> Option<Statement> {
    if stops.len() < committee.quorum() {
        return None;
    }
    let attested = stops.values().filter_map(|stop| stop.reaches).max();
    let (base, base_hash) = attested
        .filter(|&(tick, _)| tick > certified.tick && committee.has_tick(tick))
        .unwrap_or((certified.tick, certified.state_hash()));
    // A later tick has no state beyond it, so it must be executed again and cannot be given up.
    let state = stops.values().map(|stop| stop.state).max()?;
    let held = BTreeSet::from_iter(stops.values().flat_map(|stop| &stop.held));
    let holes = recent_ticks(certified.tick).filter(|tick| *tick <= state && !held.contains(tick));
    let member = |(&seat, stop): (&WitnessId, &&Stop)| Member {
        seat,
        nonce: stop.nonce,
        is_counted: stop.is_counted,
    };
    Some(Statement {
        epoch: committee.epoch(),
        committee: committee.id(),
        round: stops.values().map(|stop| stop.round).max()?,
        base,
        base_hash,
        members: stops.iter().map(member).collect(),
        holes: holes.collect(),
    })
}
