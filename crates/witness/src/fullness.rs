//! The newest [proof that the world is full](Fullness), for players whom a door has refused.
//!
//! A witness adds it up from its peers' shares. A follower or a relay fetches it, and only while somebody asks, so a
//! world that has room pays nothing.

use hollowmere_host::watch;
use hollowmere_protocol::{Founding, Fullness, Tick};
use std::{convert::Infallible, time::Duration};

const FETCH_GAP: Duration = Duration::from_millis(150);
/// After the last question. A client that has no proof by then has moved.
const FETCHES_MAX: usize = 20;

#[derive(Clone, Default)]
pub struct NewestFullness {
    proof: watch::Sender<Option<Fullness>>,
    /// Changes with each question.
    wanted: watch::Sender<()>,
}

impl NewestFullness {
    /// How long to wait for one answer in [`Self::fetch`].
    pub const PATIENCE: Duration = Duration::from_millis(600);

    /// Takes a proof that was checked.
    pub fn post(&self, new: Fullness) {
        self.proof.send_if_modified(|proof| {
            let is_newer = proof.as_ref().is_none_or(|old| old.tick < new.tick);
            *proof = if is_newer { Some(new) } else { proof.take() };
            is_newer
        });
    }

    pub fn ask(&self) -> Option<Fullness> {
        self.wanted.send_replace(());
        self.proof.borrow().clone()
    }

    /// Ends once there is a proof for a later tick, which may be never.
    pub async fn after(self, tick: Tick) -> Fullness {
        let mut proof = self.proof.subscribe();
        self.wanted.send_replace(());
        loop {
            if let Some(proof) = proof.borrow_and_update().clone().filter(|it| it.tick > tick) {
                return proof;
            }
            proof.changed().await.expect("`self` is a sender");
        }
    }

    /// For a node that has no peers' shares. `ask` is told how many answers have brought no news, so that it can take
    /// its sources in turn.
    pub async fn fetch<A: Future<Output = Option<Fullness>>, S: Future<Output = ()>>(
        &self,
        founding: &Founding,
        ask: impl Fn(usize) -> A,
        sleep: impl Fn(Duration) -> S,
    ) -> Infallible {
        let (mut wanted, mut misses) = (self.wanted.subscribe(), 0);
        loop {
            wanted.changed().await.expect("`self` is a sender");
            for _ in 0..FETCHES_MAX {
                let held = self.proof.borrow().as_ref().map(|proof| proof.tick);
                match ask(misses).await.filter(|it| Some(it.tick) > held && it.holds(founding)) {
                    Some(proof) => self.post(proof),
                    None => misses += 1,
                }
                sleep(FETCH_GAP).await;
            }
        }
    }
}
