//! Gets the chain of hand-overs from witnesses, a log folder or a file. None is trusted.

use std::{path::Path, time::Duration};

use anyhow::{Context, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use hollowmere_client::durable::{self, Readers};
use hollowmere_gateway::json;
use hollowmere_history::runtime_header_bytes;
use hollowmere_protocol::{Epoch, Founding, Handover, HandoverError, decode, encode};
use tokio::time::timeout;

use crate::{
    files,
    node::folder::{files_in, files_under},
    remote::Remotes,
};

const PATIENCE: Duration = Duration::from_secs(3);

/// Asks all of them at once for their whole chains. The longest counts, and the only error is that
/// two differ.
pub async fn fetch(remotes: &Remotes, founding: &Founding) -> Result<(), HandoverError> {
    let asks = (0..remotes.urls().len()).map(|remote| fetch_from(remotes, remote, founding));
    let mut asks: FuturesUnordered<_> = asks.collect();
    while let Some(learned) = asks.next().await {
        learned?;
    }
    Ok(())
}

pub async fn fetch_from(
    remotes: &Remotes,
    remote: usize,
    founding: &Founding,
) -> Result<(), HandoverError> {
    let answer = timeout(PATIENCE, remotes.post(remote, "handovers", encode(&Epoch(0)).into()));
    let chain = answer.await.ok().flatten().and_then(|answer| decode(&answer).ok());
    learn_unless_false(founding, chain.unwrap_or_default())
}

fn learn_unless_false(founding: &Founding, chain: Vec<Handover>) -> Result<(), HandoverError> {
    match learn(founding, chain) {
        Err(error @ HandoverError::TwoChains(_)) => Err(error),
        _ => Ok(()),
    }
}

fn learn(founding: &Founding, chain: Vec<Handover>) -> Result<(), HandoverError> {
    chain.into_iter().try_for_each(|handover| founding.learn(handover).map(drop))
}

/// Takes the hand-overs in a log folder, as far as they can be read and are sound. Needs no lock.
pub fn read_log(log_folder: &Path, founding: &Founding) -> Result<(), HandoverError> {
    let mut files = files_under(&files_in(log_folder).join(hollowmere_witness::chain::FILE));
    // Each is named by its epoch, in digits of one width.
    files.sort();
    let read = |file| {
        let bytes = std::fs::read(file).ok()?;
        decode(bytes.get(runtime_header_bytes(&bytes)..)?).ok()
    };
    // A damaged one may be known already.
    let learn = |handover| learn_unless_false(founding, vec![handover]);
    files.into_iter().filter_map(read).try_for_each(learn)
}

/// Takes what `GET /v1/handovers` gives.
pub fn learn_json(founding: &Founding, chain: &[json::Handover]) -> anyhow::Result<()> {
    let proofs: Result<_, _> = chain.iter().map(|shown| decode(&shown.proof)).collect();
    Ok(learn(founding, proofs.map_err(|_| HandoverError::Invalid)?)?)
}

/// Takes the hand-overs that `verify --save` encloses with a tick, if there are any.
pub fn verify_enclosed(founding: &Founding, tick: &serde_json::Value) -> anyhow::Result<()> {
    let Some(chain) = tick.get("handovers") else { return Ok(()) };
    verify_json(founding, &serde_json::from_value::<Vec<_>>(chain.clone())?)
}

/// Like [`learn_json`], for a file that people read: they would take its other fields for verified too.
pub fn verify_json(founding: &Founding, chain: &[json::Handover]) -> anyhow::Result<()> {
    learn_json(founding, chain)?;
    let proved = json::Handover::chain(&founding.committees);
    let words =
        |it: &json::Handover| (it.epoch, it.first_tick, it.seat, it.name.clone(), it.url.clone());
    let is_proved = |shown| proved.iter().any(|it| words(it) == words(shown));
    ensure!(chain.iter().all(is_proved), "a hand-over does not say what its proof says");
    Ok(())
}

pub fn read(path: &Path, founding: &Founding) -> anyhow::Result<()> {
    let chain: Vec<_> = files::read_json(path, "a chain of hand-overs")?;
    verify_json(founding, &chain).with_context(|| path.display().to_string())
}

/// Whoever reads the file meanwhile sees the old chain or the new.
pub fn write(path: &Path, founding: &Founding) -> anyhow::Result<()> {
    let json = serde_json::to_string_pretty(&json::Handover::chain(&founding.committees))? + "\n";
    durable::replace(path, json.as_bytes(), Readers::All)
        .with_context(|| format!("cannot write {}", path.display()))
}
