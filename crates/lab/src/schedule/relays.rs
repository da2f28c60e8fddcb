//! Faults of relays. They are logged apart from the witnesses', so they make no witness unhealthy and excuse no late tick.

use std::collections::BTreeSet;

use super::{FaultLog, Injected, Schedule};
use crate::workload::{Harm, RelayHarm};

/// All that is in force on one relay.
pub type RelayConditions = BTreeSet<RelayHarm>;

impl FaultLog {
    /// The faults that have hit the relay with this number, among so many witnesses.
    pub fn faults_of_relay(
        &self,
        relay: usize,
        witnesses: usize,
    ) -> impl Iterator<Item = (RelayHarm, &Injected)> {
        self.relay_faults.iter().filter_map(move |fault| match fault.harm {
            Harm::Relay { how } if fault.hits(relay.checked_sub(witnesses)?) => Some((how, fault)),
            _ => None,
        })
    }
}

impl Schedule {
    pub fn relay_conditions(&self, relay: usize) -> RelayConditions {
        let faults = self.log.faults_of_relay(relay, self.witnesses);
        faults.filter(|(_, fault)| fault.ended_ms.is_none()).map(|(how, _)| how).collect()
    }
}
