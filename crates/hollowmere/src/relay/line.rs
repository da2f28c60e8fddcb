//! A relay's link to its witness, and the followers that spare the witness strangers' reads of history.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use hollowmere_gateway::{Lookup, LookupAnswer};
use hollowmere_network::links::followers::Slot;
use hollowmere_relay::{Line, Topic};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::remote::Remotes;

/// Longer than a follower holds a request for the next tick.
const PATIENCE: Duration = Duration::from_secs(5);
/// A follower that has failed is passed over for so long.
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

    /// Always the first that is up, since the parts of a snapshot must all come from one.
    fn ask_follower<'a>(&'a self, lookup: &'a Lookup) -> BoxFuture<'a, Option<LookupAnswer>> {
        Box::pin(async move {
            // A URL's parser would resolve these, and so leave the routes that are meant for a follower.
            if lookup.path.contains(['.', '%', '\\']) {
                return None;
            }
            let remote = self.rests.lock().iter().position(|&until| until <= Instant::now())?;
            let answer = timeout(PATIENCE, self.followers.look_up(remote, lookup)).await;
            let answer = answer.ok().flatten();
            if answer.is_none() {
                self.rests.lock()[remote] = Instant::now() + REST;
            }
            answer
        })
    }
}
