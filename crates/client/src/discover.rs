//! Finding a world from one address.

use crate::{
    kept::{KeptChain, KeptChainError},
    transport,
};
use hollowmere_protocol::{Founding, Hash};
use rand::seq::SliceRandom;
use std::{error::Error, sync::Arc, time::Duration};

const ADDRESSES_MAX: usize = 512;

#[derive(Debug, thiserror::Error)]
pub enum DiscoverError {
    #[error("no witness answers there: {}", root_cause(.0))]
    Unreachable(#[source] reqwest::Error),
    #[error("the answer is not a witness's: {0}")]
    Malformed(String),
    #[error("that address serves another world, {0}")]
    OtherWorld(Hash),
    #[error(transparent)]
    KeptChain(#[from] KeptChainError),
}

impl From<reqwest::Error> for DiscoverError {
    /// The URL may hold a password, and the caller knows it.
    fn from(error: reqwest::Error) -> Self {
        Self::Unreachable(error.without_url())
    }
}

/// reqwest's own message is the same for a timeout, a refused connection and a bad certificate.
fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, root_cause)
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
    let record = get(url, "/v1/founding").await?;
    let founding = Founding::from_json(&record).map_err(|error| malformed(&error))?;
    if world.is_some_and(|world| world != founding.id()) {
        return Err(DiscoverError::OtherWorld(founding.id()));
    }
    let founding = Arc::new(founding);
    KeptChain::open(&founding)?;
    let status = get(url, "/v1/status").await?;
    let status: serde_json::Value = serde_json::from_slice(&status).map_err(|it| malformed(&it))?;
    let named = status["gateways"].as_array().into_iter().flatten().filter_map(|it| it.as_str());
    let mut addresses = Vec::from_iter(named.filter(|&it| it != url).take(ADDRESSES_MAX));
    // So that the players of a witness that dies do not all move to the same one.
    addresses.shuffle(&mut rand::rng());
    Ok((founding, [url].into_iter().chain(addresses).map(str::to_owned).collect()))
}

async fn get(url: &str, path: &str) -> Result<Vec<u8>, DiscoverError> {
    let request = transport::request(reqwest::Method::GET, url, path)?;
    let response = request.timeout(Duration::from_secs(15)).send().await?.error_for_status()?;
    if response.status().is_redirection()
        && let Some(target) = response.headers().get(reqwest::header::LOCATION)
    {
        return Err(DiscoverError::Malformed(format!("it redirects to {target:?}")));
    }
    transport::body(response).await?.ok_or(DiscoverError::Malformed("it is too long".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_error_names_its_reason_and_no_password() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        // reqwest leaves a name that is no UTF-8 in the URL.
        for name in ["ada", "%ff"] {
            let url = format!("http://{name}:made-up-word@{}", silent.local_addr().unwrap());
            let error = discover(&url, None).await.map(drop).unwrap_err();
            assert!(error.to_string().ends_with("timed out"), "{error}");
            assert!(!format!("{error} {error:?}").contains("made-up-word"), "{error:?}");
        }
    }
}
