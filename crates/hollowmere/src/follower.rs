//! A follower has no lane, so it hands its players' actions to those whom it follows.
//!
//! It moves on to another every second. So one that swallows actions gets a fair share and no more,
//! and a player's next copy goes to somebody else.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use hollowmere_gateway::FORWARDED_ACTIONS_MAX;
use hollowmere_protocol::{Action, api::Reason, decode, encode};
use tokio::time::{sleep, timeout};

use crate::remote::Remotes;

/// Forty requests a second stay well within a witness's limit for one address.
const GATHER: Duration = Duration::from_millis(25);
const STAY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(1);
const TRIES: usize = 3;
/// Beyond this the door fills up, and players are told "busy".
const BATCHES_IN_FLIGHT_MAX: usize = 64;

struct Forwarder {
    remotes: Remotes,
    current: AtomicUsize,
}

/// Runs for ever, on a Tokio runtime. `take` gives the actions admitted since it was last called.
pub async fn forward(remotes: Remotes, take: impl Fn() -> Vec<Action>) {
    let first = rand::random_range(0..remotes.urls().len());
    let forwarder = Forwarder { remotes, current: first.into() };
    let gathered = stream::repeat(()).then(|()| sleep(GATHER)).map(|()| take());
    let batches = gathered.flat_map(|actions| stream::iter(actions).chunks(FORWARDED_ACTIONS_MAX));
    let sending = batches.for_each_concurrent(BATCHES_IN_FLIGHT_MAX, |batch| forwarder.send(batch));
    futures::join!(sending, forwarder.rotate());
}

impl Forwarder {
    fn after(&self, remote: usize) -> usize {
        (remote + 1) % self.remotes.urls().len()
    }

    /// An empty batch goes first. It opens the connection, and no player waits to learn who is dead.
    async fn rotate(&self) {
        let mut next = self.current.load(Relaxed);
        loop {
            next = self.after(next);
            if self.post(next, &[]).await.is_some() {
                self.current.store(next, Relaxed);
                sleep(STAY).await;
            } else {
                sleep(GATHER).await;
            }
        }
    }

    /// What still fails after the last try is left to its player, who sends it again.
    async fn send(&self, mut actions: Vec<Action>) {
        let mut remote = self.current.load(Relaxed);
        for _ in 0..TRIES {
            if let Some(refusals) = self.post(remote, &actions).await {
                let mut refusals = refusals.into_iter();
                let others_may = |reason| matches!(reason, Reason::Busy | Reason::NotReady);
                actions.retain(|_| refusals.next().flatten().is_some_and(others_may));
            }
            if actions.is_empty() {
                return;
            }
            let next = self.after(remote);
            let _ = self.current.compare_exchange(remote, next, Relaxed, Relaxed);
            remote = next;
        }
        tracing::debug!(count = actions.len(), "nobody took these actions");
    }

    async fn post(&self, remote: usize, actions: &[Action]) -> Option<Vec<Option<Reason>>> {
        let answer = self.remotes.post(remote, "actions", encode(actions).into());
        let refusals: Vec<_> = decode(&timeout(PATIENCE, answer).await.ok()??).ok()?;
        (refusals.len() == actions.len()).then_some(refusals)
    }
}
