//! Asks one witness after another, until one gives an answer that is good enough.

use super::{CATCH_UP_MAX, PATIENCE};
use crate::{
    chain,
    remote::{Remotes, without_passwords},
};
use anyhow::{Context, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use hollowmere_gateway::json;
use hollowmere_protocol::{Founding, HandoverError, Hash, Tick, present};
use std::{collections::BTreeMap, fmt, future::ready, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// After this long without an answer, the next witness is asked as well.
const SILENCE: Duration = Duration::from_secs(1);
/// How long the others have to better a doubtful answer.
const SECOND_OPINION: Duration = Duration::from_secs(2);
/// When a witness that was a moment behind is asked again.
const RETRY: Duration = Duration::from_millis(500);
/// After this long without a proof of the present, the next witness is asked for one as well.
const PROOF_STAGGER: Duration = Duration::from_millis(400);
const FAILURES_SHOWN_MAX: usize = 8;

pub enum Answer<T> {
    Good(T),
    /// True as of this tick, but another witness may know more. If none has a good answer, the newest counts.
    Doubtful(Tick, T),
}

/// A failure that may pass in a moment, because the witness is behind.
#[derive(Debug)]
pub struct NotYet(pub String);

impl fmt::Display for NotYet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// `founding` learns the hand-overs of each witness that answers, before `check` is given its answer.
pub async fn ask<T>(
    remotes: &Remotes,
    founding: Option<&Founding>,
    path: &str,
    check: impl Fn(&[u8]) -> anyhow::Result<Answer<T>>,
) -> anyhow::Result<T> {
    let ask_at = |remote, at| async move {
        sleep_until(at).await;
        (remote, get(remotes, remote, founding, path).await)
    };
    let started_at = Instant::now();
    let mut unasked = (0..remotes.urls().len()).map(|remote| ask_at(remote, started_at));
    let (mut asks, mut failures) = (FuturesUnordered::new(), BTreeMap::new());
    let (mut best, mut deadline): (Option<(Tick, T)>, _) = (None, None);
    loop {
        asks.extend(unasked.by_ref().take(if best.is_some() { usize::MAX } else { 1 }));
        let wait_until = deadline.unwrap_or_else(|| Instant::now() + SILENCE);
        let (remote, body) = match timeout_at(wait_until, asks.next()).await {
            Ok(Some(answered)) => answered,
            Err(_) if deadline.is_none() => continue,
            _ => break,
        };
        match body.and_then(|body| check(&body).context("its answer is refused")) {
            Ok(Answer::Good(answer)) => return Ok(answer),
            Ok(Answer::Doubtful(tick, answer)) => {
                deadline.get_or_insert_with(|| Instant::now() + SECOND_OPINION);
                if best.as_ref().is_none_or(|(newest, _)| tick > *newest) {
                    best = Some((tick, answer));
                }
            }
            Err(error) if matches!(error.downcast_ref(), Some(HandoverError::TwoChains(_))) => {
                return Err(error);
            }
            Err(error) => {
                if error.is::<NotYet>() && started_at.elapsed() < CATCH_UP_MAX {
                    asks.push(ask_at(remote, Instant::now() + RETRY));
                }
                // An error may quote the witness's answer.
                let failure = format!("{}: {error:#}", without_passwords(&remotes.urls()[remote]));
                failures.insert(remote, failure.replace(char::is_control, " "));
            }
        }
    }
    let failures = Vec::from_iter(failures.into_values().take(FAILURES_SHOWN_MAX));
    best.map(|(_, answer)| answer).with_context(|| failures.join("\n       "))
}

/// The first proof of the present that a witness gives in time. A halted world has none.
pub async fn prove_present(remotes: &Remotes, founding: &Founding) -> Option<Tick> {
    let ask_at = |remote: usize| async move {
        sleep(PROOF_STAGGER * remote as u32).await;
        let challenge = Hash(rand::random());
        let proof = remotes.post(remote, "lease", challenge.0.to_vec().into()).await?;
        chain::fetch_from(remotes, remote, founding).await.ok()?;
        present::verify(founding, challenge, &proof)
    };
    let asks = FuturesUnordered::from_iter((0..remotes.urls().len()).map(ask_at));
    timeout(CATCH_UP_MAX, asks.filter_map(ready).next()).await.ok()?
}

async fn get(
    remotes: &Remotes,
    remote: usize,
    founding: Option<&Founding>,
    path: &str,
) -> anyhow::Result<bytes::Bytes> {
    let answer = timeout(PATIENCE, remotes.get(remote, path)).await;
    let (status, body) = answer.context("it did not answer")??;
    if !status.is_success() {
        let error = serde_json::from_slice::<json::Error>(&body).context(status)?;
        let message = error.message.escape_debug().to_string();
        if error.error == "not_ready" {
            bail!(NotYet(message));
        }
        bail!(message);
    }
    if let Some(founding) = founding {
        chain::fetch_from(remotes, remote, founding).await?;
    }
    Ok(body)
}
