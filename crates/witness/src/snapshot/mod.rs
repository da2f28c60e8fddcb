//! Serving snapshots, downloading one, and mending pages: the tasks and timers around
//! `state::catch_up`, which checks every piece.

mod download;
mod last_resort;
mod mend;
mod rounds;

pub use last_resort::LastResort;
pub use rounds::{Ask, Download, Progress, Wanted};

use bytes::Bytes;
use commonware_runtime::{Clock, Spawner};
use hollowmere_host::{Budget, Tasks};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{Certified, Founding, Tick, WitnessId, decode, encode};
use hollowmere_state::{
    Snapshot, Store, Threads, World,
    catch_up::{Answer, Request, Shelf},
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// Serving yields to voting: it gets half of a link of 1 Gbit/s, and at most two threads.
/// This bounds all askers together, followers included. `network` gives each witness its own share.
const SERVED_BYTES_PER_S: u64 = 60_000_000;
const SERVED_AT_ONCE: usize = 2;
/// No honest request is longer.
pub const REQUEST_BYTES_MAX: usize = 64 << 10;
/// Each four bytes of a request may make the server hash a leaf, and add nothing to the answer.
pub const COST_PER_REQUEST_BYTE: usize = 4;
/// How often the memory that pinned snapshots keep is measured.
const WEIGH_TICKS: u64 = 16;

/// The states that a peer says it has. One that is not ready says nothing. The caller sets a time limit.
pub(crate) async fn offer_of(peers: &Peers, peer: WitnessId) -> Option<Vec<Tick>> {
    let request = encode(&Request::Ticks { keep: None }).into();
    let answer = decode(&peers.ask(peer, Topic::Snapshot, request).await?);
    if let Ok(Answer::Ticks(ticks)) = answer { Some(ticks) } else { None }
}

#[derive(Clone)]
pub struct Snapshots(Arc<Shared>);

struct Shared {
    tasks: Tasks,
    founding: Arc<Founding>,
    store: Arc<Store>,
    threads: Threads,
    shelf: Mutex<Shelf>,
    serving: Arc<Semaphore>,
    served: Mutex<Budget>,
    progress: Mutex<Option<Progress>>,
}

impl Snapshots {
    pub fn new(
        context: impl Spawner + Clock,
        founding: Arc<Founding>,
        store: Arc<Store>,
        threads: Threads,
    ) -> Self {
        Self(Arc::new(Shared {
            tasks: Tasks::new(context),
            founding,
            store,
            threads,
            shelf: Mutex::default(),
            serving: Arc::new(Semaphore::new(SERVED_AT_ONCE)),
            served: Mutex::new(Budget::per_second(SERVED_BYTES_PER_S, SERVED_BYTES_PER_S / 100)),
            progress: Mutex::default(),
        }))
    }

    pub fn keep_recent(&self, count: usize) {
        self.0.shelf.lock().recent_count = count;
    }

    /// Lets peers download this world for a while. Old ones are dropped on a blocking thread.
    pub fn offer(&self, world: World, certified: Certified) {
        let snapshot =
            Snapshot::new(world, certified).expect("only the certified world is offered");
        let is_weighed = snapshot.tick().is_multiple_of(WEIGH_TICKS);
        let let_go = self.0.shelf.lock().offer(snapshot, self.0.tasks.now());
        if !let_go.is_empty() {
            drop(self.0.tasks.blocking(move || drop(let_go)));
        }
        let pins = is_weighed.then(|| self.0.shelf.lock().pins()).flatten();
        if let Some(pins) = pins {
            let shared = self.0.clone();
            drop(self.0.tasks.blocking(move || {
                let let_go = pins.too_heavy().map(|tick| {
                    tracing::debug!(tick = tick.0, "a pinned snapshot keeps too much memory");
                    shared.shelf.lock().unpin_through(tick)
                });
                drop((pins, let_go));
            }));
        }
    }

    /// `None` unless a download is running.
    pub fn progress(&self) -> Option<Progress> {
        *self.0.progress.lock()
    }

    /// A peer that says nothing in time has given an empty answer.
    fn ask(
        &self,
        (peers, peer): (&Peers, WitnessId),
        request: &Request,
        patience: Duration,
    ) -> impl Future<Output = Bytes> + use<'_> {
        let answer = peers.ask(peer, Topic::Snapshot, encode(request).into());
        async move { self.0.tasks.timeout(patience, answer).await.flatten().unwrap_or_default() }
    }

    /// Answers anybody. An empty answer means that the request made no sense.
    pub async fn answer(&self, request: Bytes) -> Bytes {
        let Shared { tasks, shelf, serving, served, .. } = &*self.0;
        // Even a short answer may have cost a walk through eight blocks.
        let cost_min = (COST_PER_REQUEST_BYTE * request.len()).max(32 << 10);
        let request = Some(request).filter(|request| request.len() <= REQUEST_BYTES_MAX);
        let Some(Ok(request)) = request.map(|request| decode::<Request>(&request)) else {
            return Bytes::new();
        };
        if let Request::Ticks { .. } = request {
            let answer = shelf.lock().prepare(request, tasks.now());
            return encode(&answer()).into();
        }
        // The permit goes with the work, so an asker that hangs up cannot start more of it.
        let permit = serving.clone().acquire_owned().await.expect("it is never closed");
        let owed = served.lock().debt(tasks.now());
        tasks.wait(owed).await;
        let (started_at, shared) = (tasks.now(), self.0.clone());
        let answer = shelf.lock().prepare(request, started_at);
        let serve = move || {
            let answer = encode(&answer());
            shared.served.lock().spend(answer.len().max(cost_min) as u64, started_at);
            drop(permit);
            Bytes::from(answer)
        };
        tasks.blocking(serve).await.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests;
