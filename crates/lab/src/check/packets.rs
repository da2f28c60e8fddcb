//! What a phase's real packets met, and whether the lab forwarded them on time.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::join::{percent, round};
use crate::packets::{Effort, Flow, Sample, Traffic};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PacketsReport {
    /// Of the witness that sent the most.
    pub out: LinkReport,
    /// Of the witness that received the most.
    pub r#in: LinkReport,
    /// The rest is about the lab's own threads that forward packets.
    pub delivered_per_s: f64,
    pub cores: f64,
    /// Those that were delivered while such a thread was over 10 ms behind.
    pub late_percent: f64,
    pub lag_ms_max: u64,
}

/// One direction of a witness's link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkReport {
    pub peers_mbit_s: f64,
    pub players_mbit_s: f64,
    /// By the full queue.
    pub peers_dropped_percent: f64,
    pub players_dropped_percent: f64,
    pub wait_ms_max: u64,
}

impl PacketsReport {
    /// Each sample comes with the seconds that it covers.
    pub fn of(samples: &[&(f64, Sample)]) -> Option<Self> {
        let witnesses = 0..samples.first()?.1.links.len();
        let seconds = samples.iter().map(|(seconds, _)| seconds).sum::<f64>().max(0.001);
        let busiest = |way: usize| {
            let flows = |witness| samples.iter().filter_map(move |(_, it)| it.links.get(witness));
            let link = |witness: usize| LinkReport::of(flows(witness).map(|it| it[way]), seconds);
            let mbit_s = |link: &LinkReport| link.peers_mbit_s + link.players_mbit_s;
            witnesses.clone().map(link).max_by(|one, other| mbit_s(one).total_cmp(&mbit_s(other)))
        };
        let mut effort = Effort::default();
        samples.iter().for_each(|(_, sample)| effort.add(sample.effort));
        Some(Self {
            out: busiest(0)?,
            r#in: busiest(1)?,
            delivered_per_s: (effort.delivered as f64 / seconds).round(),
            cores: round(effort.processor_us as f64 / 1e6 / seconds),
            late_percent: percent(effort.late, effort.delivered.max(1)),
            lag_ms_max: effort.lag_ms_max,
        })
    }
}

impl LinkReport {
    fn of(flows: impl Iterator<Item = Flow> + Clone, seconds: f64) -> Self {
        let figures = |of: fn(Flow) -> Traffic| {
            let sum = |count: fn(Traffic) -> u64| flows.clone().map(of).map(count).sum::<u64>();
            let (dropped, passed) = (sum(|it| it.dropped), sum(|it| it.passed));
            let mbit_s = round(sum(|it| it.bytes) as f64 * 8e-6 / seconds);
            (mbit_s, percent(dropped, (dropped + passed).max(1)))
        };
        let (peers_mbit_s, peers_dropped_percent) = figures(|flow| flow.peers);
        let (players_mbit_s, players_dropped_percent) = figures(|flow| flow.players);
        Self {
            peers_mbit_s,
            players_mbit_s,
            peers_dropped_percent,
            players_dropped_percent,
            wait_ms_max: flows.map(|flow| flow.wait_ms_max).max().unwrap_or(0),
        }
    }
}

impl fmt::Display for LinkReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { peers_mbit_s, players_mbit_s, wait_ms_max, .. } = self;
        write!(
            f,
            "{peers_mbit_s:.1} Mbit/s to peers ({:.1}% dropped), {players_mbit_s:.1} to players \
             ({:.1}%), queue up to {wait_ms_max} ms",
            self.peers_dropped_percent, self.players_dropped_percent
        )
    }
}
