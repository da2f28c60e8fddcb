//! Asks one witness after another, until one gives an answer that is good enough.

use super::PATIENCE;
use crate::{chain, remote::Remotes};
use anyhow::{Context, anyhow, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use hollowmere_gateway::json;
use hollowmere_protocol::{Founding, HandoverError, Tick};
use std::{fmt, time::Duration};
use tokio::time::{Instant, timeout, timeout_at};

/// After this long without an answer, the next witness is asked as well.
const SILENCE: Duration = Duration::from_secs(1);
/// How long the others have to better a doubtful answer.
const SECOND_OPINION: Duration = Duration::from_secs(2);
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
    let ask_one = |remote| async move { (remote, get(remotes, remote, founding, path).await) };
    let mut unasked = (0..remotes.urls().len()).map(ask_one);
    let mut asks = FuturesUnordered::new();
    let (mut failures, mut is_passing) = (Vec::new(), false);
    let (mut best, mut deadline): (Option<(Tick, T)>, _) = (None, None);
    loop {
        asks.extend(unasked.by_ref().take(if best.is_some() { usize::MAX } else { 1 }));
        // A silent witness must not keep one that was a moment behind from being asked again.
        if is_passing && unasked.len() == 0 {
            deadline.get_or_insert_with(|| Instant::now() + SECOND_OPINION);
        }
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
                is_passing |= error.is::<NotYet>();
                failures.push(format!("{}: {error:#}", remotes.urls()[remote]));
            }
        }
    }
    failures.truncate(FAILURES_SHOWN_MAX);
    let failures = failures.join("\n       ");
    match best {
        Some((_, answer)) => Ok(answer),
        None if is_passing => Err(anyhow!(NotYet(failures))),
        None => Err(anyhow!(failures)),
    }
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
