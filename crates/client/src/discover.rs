//! Finding a world from one address.

use crate::kept::{KeptChain, KeptChainError};
use hollowmere_protocol::{Founding, Hash};
use rand::seq::SliceRandom;
use std::{sync::Arc, time::Duration};

/// Several times the founding record of 256 witnesses.
const ANSWER_BYTES_MAX: usize = 1 << 20;
const ADDRESSES_MAX: usize = 512;

#[derive(Debug, thiserror::Error)]
pub enum DiscoverError {
    #[error("no witness answers there: {0}")]
    Unreachable(#[from] reqwest::Error),
    #[error("the answer is not a witness's: {0}")]
    Malformed(String),
    #[error("that address serves another world, {0}")]
    OtherWorld(Hash),
    #[error(transparent)]
    KeptChain(#[from] KeptChainError),
}

/// Asks the witness at `url` for the founding record, and returns that with the addresses to try:
/// `url` first, and then the others that it names. Give the `world`'s id unless you trust `url`.
/// The record has learned the hand-overs that a [`Player`](crate::Player) has kept.
pub async fn discover(
    url: &str,
    world: Option<Hash>,
) -> Result<(Arc<Founding>, Arc<[String]>), DiscoverError> {
    let url = url.trim_end_matches('/');
    let malformed = |error: &dyn ToString| DiscoverError::Malformed(error.to_string());
    let record = get(&format!("{url}/v1/founding")).await?;
    let founding = Founding::from_json(&record).map_err(|error| malformed(&error))?;
    if world.is_some_and(|world| world != founding.id()) {
        return Err(DiscoverError::OtherWorld(founding.id()));
    }
    let founding = Arc::new(founding);
    KeptChain::open(&founding)?;
    let status = get(&format!("{url}/v1/status")).await?;
    let status: serde_json::Value = serde_json::from_slice(&status).map_err(|it| malformed(&it))?;
    let named = status["gateways"].as_array().into_iter().flatten().filter_map(|it| it.as_str());
    let mut addresses = Vec::from_iter(named.filter(|&it| it != url).take(ADDRESSES_MAX));
    // So that the players of a witness that dies do not all move to the same one.
    addresses.shuffle(&mut rand::rng());
    Ok((founding, [url].into_iter().chain(addresses).map(str::to_owned).collect()))
}

async fn get(url: &str) -> Result<Vec<u8>, DiscoverError> {
    let mut http = reqwest::Client::builder().timeout(Duration::from_secs(15));
    if url.starts_with("http://") {
        // A machine with no root certificates can still speak plain HTTP.
        http = http.tls_certs_only([]);
    }
    let mut response = http.build()?.get(url).send().await?.error_for_status()?;
    let mut answer = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        answer.extend_from_slice(&chunk);
        if answer.len() > ANSWER_BYTES_MAX {
            return Err(DiscoverError::Malformed("it is too long".into()));
        }
    }
    Ok(answer)
}
