//! What a relay tells its operator.

use super::Relay;
use hollowmere_gateway::Ticks;
use hollowmere_protocol::Tick;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub phase: Phase,
    pub newest: Option<Tick>,
    /// By the witness's word, as is the next. `None` while it does not answer.
    pub witness_phase: Option<String>,
    pub witness_newest: Option<Tick>,
    /// The citizens that streams follow, and the entities that they name.
    pub citizens: u64,
    pub named: u64,
    pub counters: Counters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The witness has not dialled.
    Unlinked,
    /// The witness has dialled and gives no feed, as when it names this relay under `sentries`.
    Unanswered,
    /// The witness is behind or cut off itself, or the world has halted.
    Waiting,
    /// The scenes are on their way.
    Loading,
    CatchingUp,
    Serving,
}

/// All only rise.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// From the witness, without lookups.
    pub feed_bytes: u64,
    /// How often the scenes were loaded.
    pub starts: u64,
    /// Ticks that were sent ahead, and then certified with another result.
    pub ticks_undone: u64,
    /// Answers of the witness that did not fit their certificate.
    pub false_answers: u64,
    /// Entities that a tick came without, each counted once for each such tick.
    pub fetched_entities: u64,
    /// HTTP requests that were passed on.
    pub lookups: u64,
}

impl Relay {
    pub fn report(&self) -> Report {
        let (held, pulse) = (self.held(), self.standing.borrow().pulse.clone());
        let phase = match (&pulse, held.newest_tick()) {
            _ if !self.line.is_linked() => Phase::Unlinked,
            (None, _) => Phase::Unanswered,
            (Some(pulse), _) if pulse.newest.is_none() || !pulse.has_lease => Phase::Waiting,
            (_, None) => Phase::Loading,
            _ if self.is_current() => Phase::Serving,
            _ => Phase::CatchingUp,
        };
        let followed = self.followed.lock();
        Report {
            phase,
            newest: held.newest_tick(),
            witness_newest: pulse.as_ref().and_then(|pulse| pulse.newest),
            witness_phase: pulse.map(|pulse| pulse.summary.phase),
            citizens: followed.citizens.len() as u64,
            named: followed.named.len() as u64,
            counters: *self.counters.lock(),
        }
    }
}
