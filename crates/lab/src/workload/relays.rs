//! Relays in a workload. Gateways are numbered: first the witnesses, then each one's first relay, then each one's second.

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};
use hollowmere_testing::path::Path;
use serde::{Deserialize, Serialize};

use super::{Harm, Network, Workload};

const RELAYS_MAX: usize = 8;

/// What is done to the first relay of each witness that a fault names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RelayHarm {
    Kill,
    Pause,
    /// It serves false receipts, records and scenes under true certificates, and false rejections.
    Lie,
    /// It takes actions, and passes none on.
    Drop,
    /// It stays on one tick, and says that it is current.
    Stall,
}

impl RelayHarm {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill_relay",
            Self::Pause => "pause_relay",
            Self::Lie | Self::Drop | Self::Stall => "byzantine_relay",
        }
    }
}

impl Network {
    /// The witness that this gateway is, or relays for.
    pub fn witness_behind(&self, gateway: usize) -> usize {
        if self.relays.contains(&gateway) { gateway % self.relays.start } else { gateway }
    }

    pub fn relay_mbit_s(&self) -> f64 {
        self.relay_mbit_s.unwrap_or(1_000.0)
    }

    /// Either way between a relay and its witness.
    pub fn path_of_relay(&self) -> Path {
        let hop = Duration::from_secs_f64(self.relay_round_trip_ms.unwrap_or(20.0) / 2e3);
        Path { hop, jitter: Duration::ZERO, ..self.path(0, 0) }
    }
}

impl Workload {
    /// The numbers of all relays.
    pub fn relays(&self) -> Range<usize> {
        self.network.relays.clone()
    }

    pub fn relays_of(&self, witness: usize) -> impl Iterator<Item = usize> + use<> {
        self.relays().skip(witness).step_by(self.world.witnesses)
    }

    /// The gateways that players and spectators reach, if so many witnesses have seats.
    pub fn public_gateways(&self, witnesses: usize) -> Vec<usize> {
        match self.world.relays {
            0 => (0..witnesses).collect(),
            _ => (0..witnesses).flat_map(|witness| self.relays_of(witness)).collect(),
        }
    }

    pub(super) fn with_relays(mut self) -> Result<Self> {
        let (world, network) = (self.world, &mut self.network);
        ensure!(world.relays <= RELAYS_MAX, "a witness has {RELAYS_MAX} `relays` at most");
        if world.relays == 0 {
            let hits_a_relay = self.faults.iter().any(|it| matches!(it.harm, Harm::Relay { .. }));
            ensure!(!hits_a_relay, "a fault of a relay needs `relays` in [world]");
            ensure!(world.relay_cores.is_none(), "`relay_cores` needs `relays`");
            return Ok(self);
        }
        ensure!(
            self.follower.is_none() && !world.phantoms,
            "`relays` do not go with a [follower] or `phantoms`"
        );
        ensure!(world.relay_cores != Some(0), "`relay_cores` must be at least 1");
        ensure!(
            (1.0..=1e6).contains(&network.relay_mbit_s()),
            "`relay_mbit_s` is from 1 to 1,000,000"
        );
        ensure!(
            network.relay_round_trip_ms.is_none_or(|ms| (0.0..=60_000.0).contains(&ms)),
            "`relay_round_trip_ms` is from 0 to 60,000"
        );
        network.relays = world.witnesses..world.witnesses * (1 + world.relays);
        Ok(self)
    }
}
