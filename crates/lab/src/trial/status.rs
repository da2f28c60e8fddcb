//! What witnesses say on their public port: enough to find the leader and the busiest.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail};
use futures::future::join_all;
use hollowmere_protocol::{Founding, FoundingRecord, Tick};
use serde::Deserialize;

use crate::run::unix_ms;

#[derive(Debug, Deserialize)]
pub struct Status {
    pub ready: bool,
    pub newest: Tick,
    pub players: usize,
    pub leader: Option<usize>,
}

pub struct Enquirer {
    runtime: tokio::runtime::Runtime,
    client: reqwest::Client,
    gateways: Vec<String>,
}

impl Enquirer {
    pub fn new(gateways: &[String]) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build()?;
        Ok(Self { runtime, client, gateways: gateways.to_vec() })
    }

    /// From the founding record of the first witness that serves one before `until_ms`.
    pub fn tick_work(&self, until_ms: u64) -> Result<u32> {
        let ask = async |gateway: &String| {
            let request = self.client.get(format!("http://{gateway}/v1/founding"));
            let answer = request.timeout(Duration::from_secs(2)).send().await.ok()?;
            serde_json::from_slice::<FoundingRecord>(&answer.bytes().await.ok()?).ok()
        };
        for gateway in self.gateways.iter().cycle().take_while(|_| unix_ms() < until_ms) {
            if let Some(record) = self.runtime.block_on(ask(gateway)) {
                return Ok(record.tick_work);
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        bail!("no witness served its founding record before the start")
    }

    pub fn handle_newcomer(&mut self, seat: usize, gateway: String) {
        self.gateways[seat] = gateway;
    }

    /// Teaches `chain` the hand-overs that this witness serves in time.
    pub fn follow_chain(&self, chain: &Founding, witness: usize, limit: Duration) {
        let url = format!("http://{}/v1/handovers", self.gateways[witness]);
        let ask = async {
            let body = self.client.get(url).timeout(limit).send().await.ok()?.bytes().await.ok()?;
            serde_json::from_slice::<Vec<_>>(&body).ok()
        };
        // Lies are the checker's to find.
        let _ =
            hollowmere::chain::learn_json(chain, &self.runtime.block_on(ask).unwrap_or_default());
    }

    /// The answers that come in time, by witness.
    pub fn ask(
        &self,
        witnesses: impl IntoIterator<Item = usize>,
        limit: Duration,
    ) -> BTreeMap<usize, Status> {
        let ask = async |witness: usize| {
            let url = format!("http://{}/v1/status", self.gateways[witness]);
            let body = self.client.get(url).timeout(limit).send().await.ok()?.bytes().await.ok()?;
            Some((witness, serde_json::from_slice(&body).ok()?))
        };
        self.runtime
            .block_on(join_all(witnesses.into_iter().map(ask)))
            .into_iter()
            .flatten()
            .collect()
    }
}

/// The one most named by those who have the newest tick, or nearly.
pub fn leader(statuses: &BTreeMap<usize, Status>) -> Option<usize> {
    let newest = statuses.values().map(|status| status.newest).max()?;
    let current = statuses.values().filter(|status| status.newest + 2 >= newest);
    let named: Vec<_> = current.filter_map(|status| status.leader).collect();
    named
        .iter()
        .copied()
        .max_by_key(|&one| (named.iter().filter(|&&other| other == one).count(), one))
}
