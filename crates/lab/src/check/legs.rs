//! Where the wait went. An action first waits for its tick to fall due, and then for that tick to arrive.

use std::{cmp::Reverse, collections::BTreeMap};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::WitnessId;
use serde::{Deserialize, Serialize};

use super::{Histogram, Waits};

const WITNESSES_NAMED: usize = 6;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Legs {
    pub wait_ms: Histogram,
    pub inclusion_ms: Histogram,
    pub delivery_ms: Histogram,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LegsReport {
    /// The witness that the actions were first sent to. `None` stands for all.
    pub witness: Option<WitnessId>,
    pub actions: u64,
    /// How many of them are among the phase's slowest 1%.
    pub slowest: u64,
    /// From the scheduled time to the boundary of the action's tick.
    pub inclusion_ms: Waits,
    /// From that boundary to the verified receipt.
    pub delivery_ms: Waits,
}

impl Legs {
    pub fn merge(&mut self, other: &Self) {
        self.wait_ms.merge(&other.wait_ms);
        self.inclusion_ms.merge(&other.inclusion_ms);
        self.delivery_ms.merge(&other.delivery_ms);
    }

    /// All witnesses together, and then those that had most of the slowest 1%.
    pub fn report(by_witness: &BTreeMap<WitnessId, Self>) -> Vec<LegsReport> {
        let mut all = Self::default();
        by_witness.values().for_each(|legs| all.merge(legs));
        let p99_ms = all.wait_ms.per_mille(990);
        let row = |witness, legs: &Self| LegsReport {
            witness,
            actions: legs.wait_ms.count(),
            slowest: p99_ms
                .map_or(legs.wait_ms.count_never(), |ms| legs.wait_ms.count_above(ms as u32)),
            inclusion_ms: (&legs.inclusion_ms).into(),
            delivery_ms: (&legs.delivery_ms).into(),
        };
        let mut rows = vec![row(None, &all)];
        rows.extend(by_witness.iter().map(|(&witness, legs)| row(Some(witness), legs)));
        rows.sort_by_key(|row| Reverse(row.slowest));
        rows.truncate(1 + WITNESSES_NAMED);
        rows
    }
}
