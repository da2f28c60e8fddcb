//! A relay's link to its witness, and the followers that spare the witness strangers' lookups of old ticks.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use hollowmere_gateway::{Lookup, LookupAnswer};
use hollowmere_network::links::followers::Slot;
use hollowmere_relay::{Line, Topic};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::remote::Remotes;

/// After this, one lookup goes to the witness.
const PATIENCE: Duration = Duration::from_secs(5);
/// A lookup that takes so long may be dear, or its follower may hang. A question that costs nothing shows which.
const SLOW: Duration = Duration::from_secs(1);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
const PROBE_PATH: &str = "/v1/index";
/// A follower that answers nothing is passed over for so long.
const REST: Duration = Duration::from_secs(10);

pub struct Lines {
    witness: Slot,
    followers: Remotes,
    /// When each is asked again.
    rests: Mutex<Vec<Instant>>,
}

impl Lines {
    pub fn new(witness: Slot, followers: &[String]) -> anyhow::Result<Self> {
        let rests = vec![Instant::now(); followers.len()].into();
        Ok(Self { witness, followers: Remotes::new(followers)?, rests })
    }
}

impl Line for Lines {
    fn is_linked(&self) -> bool {
        self.witness.is_linked()
    }

    fn ask(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        self.witness.ask(topic, request)
    }

    /// Always the first that is up, which then has the wanted ticks in its cache.
    fn ask_follower<'a>(&'a self, lookup: &'a Lookup) -> BoxFuture<'a, Option<LookupAnswer>> {
        Box::pin(async move {
            // A URL's parser would resolve these, and so leave the routes that are meant for a follower.
            if lookup.path.contains(['.', '%', '\\']) {
                return None;
            }
            let remote = self.rests.lock().iter().position(|&until| until <= Instant::now())?;
            let ask = |lookup| self.followers.look_up(remote, lookup);
            let probe = Lookup::get(PROBE_PATH.into());
            unless_down(ask(lookup), ask(&probe)).await.unwrap_or_else(|Down| {
                self.rests.lock()[remote] = Instant::now() + REST;
                None
            })
        })
    }
}

#[derive(Debug, PartialEq)]
struct Down;

/// Anybody can make one lookup slow or make it fail, so only the probe speaks of the follower.
async fn unless_down<T>(
    lookup: impl Future<Output = Option<T>>,
    probe: impl Future<Output = Option<T>>,
) -> Result<Option<T>, Down> {
    let mut lookup = pin!(timeout(PATIENCE, lookup));
    let probe = async { timeout(PROBE_PATIENCE, probe).await.ok().flatten().ok_or(Down) };
    match timeout(SLOW, &mut lookup).await {
        Ok(Ok(Some(answer))) => Ok(Some(answer)),
        Ok(_) => probe.await.map(|_| None),
        Err(_) => tokio::select! {
            answer = lookup => Ok(answer.ok().flatten()),
            Err(down) = probe => Err(down),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_follower_that_answers_nothing_is_passed_over() {
        let after = async |seconds, answer| {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            answer
        };
        let (some, never) = (Some(()), 1_000);
        assert_eq!(unless_down(after(4, some), after(0, some)).await, Ok(some));
        assert_eq!(unless_down(after(never, some), after(0, some)).await, Ok(None));
        assert_eq!(unless_down(after(0, None), after(0, some)).await, Ok(None));
        assert_eq!(unless_down(after(0, None), after(0, None)).await, Err(Down));
        assert_eq!(unless_down(after(never, some), after(never, some)).await, Err(Down));
    }
}
