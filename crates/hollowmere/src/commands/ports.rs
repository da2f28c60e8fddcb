//! How the commands that vote reach the world: by single requests, which need no player's place at a
//! gateway. Every answer is proved, and a question waits until some port answers it.

use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::future::select_all;
use hollowmere_gateway::json;
use hollowmere_protocol::{
    Action, CommitteeChange, EntityId, Fate, Founding, HANDOVER_ID, ReceiptsProof, Tick, decode,
    encode,
};
use tokio::time::{sleep, timeout};

use crate::{
    chain,
    node::{addresses, config},
    playing::prove_present,
    remote::{Remotes, is_sound_url},
};

/// A vote is sent again after so many ticks without its receipt.
const AGAIN_TICKS: u64 = 5;
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Ports {
    pub founding: Arc<Founding>,
    remotes: Remotes,
}

/// The public ports that these settings name, this machine's first.
pub fn urls(config: &config::Config, founding: &Founding) -> Vec<String> {
    let mut urls = vec![config::local_url(config.listen_public)];
    urls.extend(config.follow.iter().cloned());
    // A newcomer needs no address list.
    let (listed, _) = addresses::read(&config.addresses, founding).unwrap_or_default();
    urls.extend(addresses::sound_urls(&listed));
    urls
}

impl Ports {
    /// The public ports that these settings lead to. Teaches `founding` the hand-overs.
    pub async fn find(config: &config::Config, founding: &Arc<Founding>) -> anyhow::Result<Self> {
        let mut urls = urls(config, founding);
        chain::fetch(&Remotes::new(&urls)?, founding).await?;
        let newcomers = founding.committees.newcomers().map(|change| change.url.clone());
        urls.extend(newcomers.filter(|url| is_sound_url(url)));
        Ok(Self { founding: founding.clone(), remotes: Remotes::new(urls)? })
    }

    /// A record as it is now, by a quorum's proof of the present or else by this machine's clock.
    pub async fn present_record(&self, id: EntityId) -> anyhow::Result<(Tick, Bytes)> {
        let mut record = pin!(async {
            let proved = prove_present(&self.remotes, &self.founding).await;
            let present = proved.unwrap_or_else(|| self.founding.tick_at(SystemTime::now()));
            self.record_from(id, present.max(Tick(1))).await
        });
        if let Ok(record) = timeout(PATIENCE / 2, &mut record).await {
            return record;
        }
        eprintln!("Waiting for a certified tick.");
        record.await
    }

    /// A record, and its tick, which is `least` or a later one.
    pub async fn record_from(&self, id: EntityId, least: Tick) -> anyhow::Result<(Tick, Bytes)> {
        self.ask(|port| async move {
            self.remotes.record(port, id, &self.founding).await.filter(|it| it.0 >= least)
        })
        .await
    }

    /// The change of the committee that is accepted and still to come after `tick`, by the certified state.
    pub async fn change_after(&self, tick: Tick) -> anyhow::Result<Option<CommitteeChange>> {
        let change = CommitteeChange::of_record(&self.record_from(HANDOVER_ID, tick).await?.1);
        Ok(change.filter(|change| change.first_tick > tick))
    }

    /// Sends a vote whose number was free in tick `now`. Returns only once its fate is final.
    pub async fn settle(&self, vote: &Action, now: Tick) -> anyhow::Result<Fate> {
        for tick in now.next().through(vote.expiry) {
            if tick.since(now.next()).is_multiple_of(AGAIN_TICKS) {
                self.remotes.post_to_all("actions", encode(&vec![vote]).into(), PATIENCE);
            }
            let proof = self.ask(|port| self.receipts(port, tick, vote.citizen)).await?;
            if let Some(fate) = Fate::in_tick(vote, tick, &proof.receipts) {
                return Ok(fate);
            }
        }
        Ok(Fate::Expired { tick: vote.expiry })
    }

    async fn receipts(&self, port: usize, tick: Tick, id: EntityId) -> Option<ReceiptsProof> {
        let path = format!("/v1/ticks/{tick}/receipts/{id}");
        let (_, body) = self.remotes.get(port, &path).await.ok()?;
        let json::Receipts { certificate, proof, .. } = serde_json::from_slice(&body).ok()?;
        let certified = certificate.verify(&self.founding).ok().filter(|it| it.tick() == tick)?;
        let proof: ReceiptsProof = decode(&proof).ok()?;
        proof.verify(id, &certified.header).is_ok().then_some(proof)
    }

    /// The first answer of any port. An answer may need a new hand-over, or come with one.
    async fn ask<T, F: Future<Output = Option<T>>>(
        &self,
        question: impl Fn(usize) -> F,
    ) -> anyhow::Result<T> {
        let question = &question;
        let insist = |port| async move {
            loop {
                let answer = timeout(PATIENCE, question(port)).await;
                chain::fetch_from(&self.remotes, port, &self.founding).await?;
                match answer {
                    Ok(Some(answer)) => return Ok(answer),
                    _ => sleep(self.founding.tick_length() / 2).await,
                }
            }
        };
        select_all((0..self.remotes.urls().len()).map(insist).map(Box::pin)).await.0
    }
}
