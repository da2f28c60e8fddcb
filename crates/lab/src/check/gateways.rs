//! How the players and spectators of each gateway fared in one phase.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::WitnessId;
use serde::{Deserialize, Serialize};

use super::{Histogram, PhaseTally, Waits, WitnessReport, join::percent, players::in_time};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct GatewayTally {
    /// From a tick's boundary until one whose own gateway this was had verified it.
    pub player_tick_ms: Histogram,
    pub spectator_tick_ms: Histogram,
    /// By reason, to honest and hostile submissions alike.
    pub refusals: BTreeMap<String, u64>,
    /// Why clients left it.
    pub failovers: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayReport {
    pub gateway: WitnessId,
    /// The honest actions that were first sent to it.
    pub actions: u64,
    pub in_time_percent: f64,
    pub never_certified: u64,
    pub inclusion_ms: Waits,
    /// At the mean over the phase's ticks, as are the spectators.
    pub players: u64,
    pub player_tick_ms: Waits,
    pub spectators: u64,
    pub spectator_tick_ms: Waits,
    pub refusals: BTreeMap<String, u64>,
    pub failovers: BTreeMap<String, u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<WitnessReport>,
}

impl GatewayTally {
    pub fn merge(&mut self, other: Self) {
        self.player_tick_ms.merge(&other.player_tick_ms);
        self.spectator_tick_ms.merge(&other.spectator_tick_ms);
        super::verdict::merge(&mut self.refusals, other.refusals, |all, more| *all += more);
        super::verdict::merge(&mut self.failovers, other.failovers, |all, more| *all += more);
    }
}

impl GatewayReport {
    pub fn all(phase: &PhaseTally, ticks: u64) -> Vec<Self> {
        let row = |(&gateway, tally): (&WitnessId, &GatewayTally)| {
            let legs = phase.by_witness.get(&gateway).cloned().unwrap_or_default();
            Self {
                gateway,
                actions: legs.wait_ms.count(),
                in_time_percent: percent(in_time(&legs.wait_ms), legs.wait_ms.count()),
                never_certified: legs.wait_ms.count_never(),
                inclusion_ms: (&legs.inclusion_ms).into(),
                players: tally.player_tick_ms.count() / ticks.max(1),
                player_tick_ms: (&tally.player_tick_ms).into(),
                spectators: tally.spectator_tick_ms.count() / ticks.max(1),
                spectator_tick_ms: (&tally.spectator_tick_ms).into(),
                refusals: tally.refusals.clone(),
                failovers: tally.failovers.clone(),
                relay: None,
            }
        };
        phase.by_gateway.iter().map(row).collect()
    }
}
