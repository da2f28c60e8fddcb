//! Requests that wait for this node's next round of questions: its players', and its followers'.
//!
//! All that wait share one round, and rounds keep a distance, so no crowd can make a node ask more.

use crate::proof::{Proof, tree};
use hollowmere_host::watch;
use hollowmere_protocol::{Committee, Hash};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// For one round. A gateway's limits let far fewer through, but no round begins while a node starts.
const CHALLENGES_MAX: usize = 4_096;

/// The least time between two rounds: 96 ms with 64 witnesses.
pub fn gap(committee: &Committee) -> Duration {
    (Duration::from_micros(1_500) * committee.size() as u32).max(Duration::from_millis(25))
}

/// Takes the path from a follower's challenge to the round's, and the proof of that.
type Relay = oneshot::Sender<(Vec<Hash>, Arc<Proof>)>;

/// Each with its path.
type Relays = Vec<(Vec<Hash>, Relay)>;

#[derive(Default)]
pub struct Rounds {
    wanted: watch::Sender<()>,
    waiting: Mutex<Vec<(Hash, Relay)>>,
    /// By the round's challenge.
    asked: Mutex<BTreeMap<Hash, Relays>>,
}

impl Rounds {
    pub fn want(&self) {
        self.wanted.send_replace(());
    }

    /// Changes whenever a round is wanted.
    pub fn watch(&self) -> watch::Receiver<()> {
        self.wanted.subscribe()
    }

    /// The caller sets a time limit.
    pub async fn prove(&self, challenge: Hash) -> Option<Proof> {
        let (relay, proved) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock();
            // Also without room, which only a round makes.
            self.want();
            (waiting.len() < CHALLENGES_MAX).then(|| waiting.push((challenge, relay)))?;
        }
        let (mut path, proof) = proved.await.ok()?;
        path.extend(&proof.path);
        Some(Proof { path, ..Proof::clone(&proof) })
    }

    /// The challenge of a new round, which covers `secret` and those that wait, and whether any do.
    pub fn begin(&self, secret: Hash) -> (Hash, bool) {
        let (mut challenges, relays): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *self.waiting.lock()).into_iter().unzip();
        challenges.push(secret);
        let ((root, paths), is_relayed) = (tree(challenges), !relays.is_empty());
        let mut asked = self.asked.lock();
        asked.retain(|_, relays| relays.iter().any(|(_, relay)| !relay.is_closed()));
        asked.insert(root, paths.into_iter().zip(relays).collect());
        (root, is_relayed)
    }

    pub fn handle_proof(&self, challenge: Hash, proof: Proof) {
        let (relays, proof) = (self.asked.lock().remove(&challenge), Arc::new(proof));
        for (path, relay) in relays.unwrap_or_default() {
            let _ = relay.send((path, proof.clone()));
        }
    }
}
