//! The witness's end. Every request names all that its answer depends on, so a relay costs no memory between two.
//!
//! What a relay can take is bounded: a few answers of each kind at a time, [`FETCHED_IDS_PER_S`] outside its feed, five
//! threads for all relays together, and of the link only what votes and batches leave.

mod log;
mod pacer;

use crate::{
    Workers,
    extract::{Extract, Since},
    news::News,
    wire::{
        Awaited, IDS_MAX, Ids, Next, Proved, Pulse, Recalled, Request, SCENE_PARTS, is_in_tree,
        rising,
    },
    work::{on, within},
};
use borsh::BorshSerialize;
use bytes::Bytes;
use futures::{Stream, StreamExt, future::join};
use hollowmere_gateway::{
    Clock, Feed, Recent, SavedTick, Source, StateFeed, Summary, TickReceipts, Ticks,
};
use hollowmere_host::Budget;
use hollowmere_network::Uplink;
use hollowmere_protocol::{EntityId, Epoch, Handover, Hash, Tick, decode, encode};
use hollowmere_state::{Executed, Scenery};
use log::Log;
use pacer::Pacer;
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How long a request waits for its tick.
const HOLD: Duration = Duration::from_secs(2);
/// About a tenth of a core, for each relay. A full relay's players can all come back within two seconds.
const FETCHED_IDS_PER_S: u64 = 20_000;

/// One for all of a witness's relays. [`Self::keep`] must be running.
pub struct Publisher {
    source: Arc<dyn Source>,
    feed: StateFeed,
    clock: Box<dyn Clock>,
    workers: Workers,
    log: Log,
    pacer: Pacer,
}

/// One relay's shares, for as long as its link lasts.
pub struct Subscriber {
    publisher: Arc<Publisher>,
    fetched_ids: Mutex<Budget>,
    ticks: Arc<Semaphore>,
    scenes: Arc<Semaphore>,
    extracts: Arc<Semaphore>,
    receipts: Arc<Semaphore>,
    pages: Arc<Semaphore>,
}

/// Send it with [`Publisher::pieces`].
pub struct Answer {
    pub bytes: Bytes,
    /// Whether all of the relay's players wait for it.
    pub is_urgent: bool,
    /// Until it is sent, the relay has one answer fewer of its kind.
    turn: Option<OwnedSemaphorePermit>,
}

/// A tick that was executed here.
#[allow(clippy::large_enum_variant, reason = "it is matched at once")]
enum Found {
    InMemory(Arc<Executed>),
    Logged(Next),
}

impl Publisher {
    pub fn new(
        source: Arc<dyn Source>,
        uplink: Uplink,
        clock: Box<dyn Clock>,
        workers: Workers,
    ) -> Arc<Self> {
        let (feed, log, pacer) =
            (StateFeed::new(source.clone()), Log::default(), Pacer::new(uplink));
        Arc::new(Self { source, feed, clock, workers, log, pacer })
    }

    pub fn subscriber(self: &Arc<Self>) -> Subscriber {
        let turns = |count| Arc::new(Semaphore::new(count));
        Subscriber {
            publisher: self.clone(),
            fetched_ids: Budget::per_second(FETCHED_IDS_PER_S, FETCHED_IDS_PER_S).into(),
            ticks: turns(2),
            scenes: turns(2),
            extracts: turns(4),
            receipts: turns(16),
            pages: turns(8),
        }
    }

    /// Logs each certified tick, for relays that are loading the scenes or have fallen behind.
    pub async fn keep(&self) -> Infallible {
        let (mut news, mut logged) = (self.feed.news(), Tick(0));
        loop {
            let recent = self.recent();
            for saved in recent.ticks.iter().filter(|_| recent.current) {
                if let Some(executed) = saved.executed.as_ref().filter(|it| it.header.tick > logged)
                {
                    logged = executed.header.tick;
                    self.log.news(executed, &self.workers.feed).await;
                    self.log.certify(&saved.certified);
                }
            }
            drop(recent);
            news.next().await;
        }
    }

    /// An answer's bytes, each piece once the machine's link has room for it.
    pub fn pieces(&self, answer: Answer) -> impl Stream<Item = Bytes> {
        self.pacer.pieces(answer, &*self.clock)
    }

    /// To all relays, without lookups.
    pub fn sent_bytes(&self) -> u64 {
        self.pacer.sent_bytes()
    }

    fn recent(&self) -> Arc<Recent> {
        self.source.watch().borrow().clone()
    }

    fn saved(&self, tick: Tick) -> Option<Arc<SavedTick>> {
        self.recent().get(tick).cloned()
    }

    fn handovers_after(&self, epoch: Epoch) -> Vec<Handover> {
        self.source.founding().committees.handovers_after(epoch)
    }

    fn pulse(&self, epoch: Epoch) -> Pulse {
        // In this order, the lease is for no later tick than the one that is named.
        let (has_lease, load) = (self.source.has_lease(), self.source.lane_load());
        Pulse {
            newest: self.recent().current_tick(),
            has_lease,
            lane_load: (load.own, load.median),
            summary: Summary::of(&*self.source),
            handovers: self.handovers_after(epoch),
        }
    }

    /// Looks whenever the witness has news, for [`HOLD`] at most.
    async fn await_tick<T>(&self, tick: Tick, find: impl Fn(&Recent) -> Option<T>) -> Awaited<T> {
        let mut news = self.feed.news();
        let found = async {
            loop {
                let recent = self.recent();
                match find(&recent) {
                    Some(found) => return Awaited::Here(found),
                    None if recent.current_tick() >= Some(tick) => return Awaited::Gone,
                    None => drop(recent),
                }
                news.next().await;
            }
        };
        within(&*self.clock, HOLD, found).await.unwrap_or(Awaited::NotYet)
    }

    async fn certificate(&self, tick: Tick, epoch: Epoch) -> Awaited<Proved> {
        let find = |recent: &Recent| {
            let held = recent.get(tick).map(|saved| saved.certified.certificate().clone());
            let certificate = held.or_else(|| self.log.certificate(tick))?;
            let oldest = recent.ticks.front().map_or(tick, |oldest| oldest.certified.tick());
            Some(Proved { certificate, handovers: self.handovers_after(epoch), oldest })
        };
        self.await_tick(tick, find).await
    }

    async fn executed(&self, tick: Tick, previous: Hash) -> Awaited<Found> {
        let find = |recent: &Recent| {
            if recent.newest_tick() >= Some(tick) {
                let held = recent.get(tick).and_then(|saved| saved.executed.clone());
                return held.map(Found::InMemory).or_else(|| self.log.get(tick).map(Found::Logged));
            }
            let executed = self.source.watch_upcoming().borrow().as_ref()?.executed.clone();
            let is_next = executed.header.tick == tick && executed.header.previous == previous;
            is_next.then_some(Found::InMemory(executed))
        };
        self.await_tick(tick, find).await
    }

    async fn next(&self, executed: Arc<Executed>, ids: Vec<EntityId>, base: Vec<EntityId>) -> Next {
        let (header, threads) = (executed.header, &self.workers.feed);
        let shared = executed.clone();
        let parent = header.tick.checked_sub(1).and_then(|tick| self.saved(tick));
        let write = move || {
            let parent = parent.as_ref().filter(|_| !base.is_empty());
            let since =
                parent.map(|it| Since { ids: base, world: &it.world, changed: &executed.changed });
            Extract::write((&executed.world, Some(&executed.receipts)), ids, since)
        };
        let (news, extract) = join(self.log.news(&shared, threads), on(threads, write)).await;
        Next { header, news, extract: Some(extract) }
    }
}

impl Subscriber {
    /// `None` for a request that no relay makes.
    pub async fn answer(&self, request: &[u8]) -> Option<Answer> {
        let publisher = &*self.publisher;
        let (source, Workers { errands, pages, .. }) = (&publisher.source, &publisher.workers);
        let read = |ids: Ids| ids.read().filter(|ids| ids.len() <= IDS_MAX);
        Some(match decode(request).ok()? {
            Request::Pulse { epoch } => Answer::urgent(&publisher.pulse(epoch), None),
            Request::Fullness => Answer::urgent(&source.fullness().ask(), None),
            Request::Confirm => {
                let is_current = source.confirm().await;
                Answer::urgent(&publisher.recent().current_tick().filter(|_| is_current), None)
            }
            Request::Certificate { tick, epoch } => {
                Answer::urgent(&publisher.certificate(tick, epoch).await, None)
            }
            Request::Next { tick, previous, ids, base } => {
                let (ids, base, turn) = (read(ids)?, read(base)?, take(&self.ticks).await);
                let next = match publisher.executed(tick, previous).await {
                    Awaited::Here(Found::InMemory(it)) => {
                        Awaited::Here(publisher.next(it, ids, base).await)
                    }
                    Awaited::Here(Found::Logged(next)) => Awaited::Here(next),
                    Awaited::NotYet => Awaited::NotYet,
                    Awaited::Gone => Awaited::Gone,
                };
                Answer::urgent(&next, Some(turn))
            }
            Request::Scenes { tick, part: part @ ..SCENE_PARTS } => {
                // All parts are asked for at once, so the scenes outlast their tick's stay in memory.
                let scenery = publisher.saved(tick).map(|saved| Scenery::of(&saved.world));
                let (world, turn) = (source.founding().world, take(&self.scenes).await);
                let write = move || scenery.map(|it| News::write_whole(&it, &world, part));
                Answer::errand(&on(errands, write).await, turn)
            }
            Request::Extract { tick, ids, has_receipts } => {
                let ids = read(ids)?;
                let (turn, saved) =
                    (self.pay(&self.extracts, ids.len()).await, publisher.saved(tick));
                let write = move || {
                    let SavedTick { world, executed, .. } = &*saved?;
                    let receipts =
                        if has_receipts { Some(&executed.as_ref()?.receipts) } else { None };
                    Some(Extract::write((world, receipts), ids, None))
                };
                Answer::errand(&on(errands, write).await, turn)
            }
            Request::Receipts { tick, ids } => {
                let ids = read(ids)?;
                let (turn, past) =
                    (self.pay(&self.receipts, ids.len()).await, source.past(tick).await);
                Answer::errand(&on(errands, move || Some(recall(&*past?, &ids))).await, turn)
            }
            Request::Search { tick, ids, searched } => {
                let (mut ids, searched) = (read(ids)?, read(searched)?);
                let turn = self.pay(&self.receipts, ids.len() + searched.len()).await;
                let past = source.past(tick).await;
                let search = move || {
                    let past = past?;
                    ids.extend(searched.into_iter().filter(|&id| !past.receipts.of(id).is_empty()));
                    let ids = rising(ids.into_iter());
                    Some((!ids.is_empty()).then(|| (Ids::new(&ids), recall(&past, &ids))))
                };
                Answer::errand(&on(errands, search).await, turn)
            }
            Request::PageHashes { tick, id } if is_in_tree(id) => {
                let (turn, saved) = (self.pay(&self.pages, 1).await, publisher.saved(tick));
                Answer::errand(&on(errands, move || Some(saved?.world.page_hashes(id))).await, turn)
            }
            Request::Page { tick, id, number } if is_in_tree(id) => {
                let (turn, saved) = (self.pay(&self.pages, 4).await, publisher.saved(tick));
                Answer::errand(&on(pages, move || saved?.world.page(id, number).ok()?).await, turn)
            }
            Request::Scenes { .. } | Request::PageHashes { .. } | Request::Page { .. } => {
                return None;
            }
        })
    }

    async fn pay(&self, turns: &Arc<Semaphore>, ids: usize) -> OwnedSemaphorePermit {
        let (turn, clock) = (take(turns).await, &self.publisher.clock);
        let debt = self.fetched_ids.lock().charge(ids as u64, clock.now());
        if !debt.is_zero() {
            clock.sleep(debt).await;
        }
        turn
    }
}

fn recall(past: &TickReceipts, ids: &[EntityId]) -> Recalled {
    let proofs = ids.iter().map(|&id| past.receipts.prove(id));
    (past.certified.certificate().clone(), proofs.collect())
}

async fn take(turns: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    turns.clone().acquire_owned().await.expect("it is never closed")
}

impl Answer {
    fn urgent(answer: &impl BorshSerialize, turn: Option<OwnedSemaphorePermit>) -> Self {
        Self { bytes: encode(answer).into(), is_urgent: true, turn }
    }

    fn errand(answer: &impl BorshSerialize, turn: OwnedSemaphorePermit) -> Self {
        Self { bytes: encode(answer).into(), is_urgent: false, turn: Some(turn) }
    }
}
