//! All streams that said hello, and the task that wakes them.
//!
//! One task wakes them all, so that none needs a timer, and so that it can pick the order. A *round*
//! begins with each saved tick, or when a heartbeat is due, and every stream then sends something.
//! Between rounds those who wait for a receipt are woken once more, to prepare their updates of the upcoming tick.

use crate::{Gateway, broadcast::Broadcast, clock::now_us};
use hollowmere_host::watch;
use hollowmere_protocol::api::{Follow, HEARTBEAT_MS};
use hollowmere_state::Executed;
use parking_lot::{Mutex, RwLock};
use slab::Slab;
use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::{
    runtime::Handle,
    sync::Notify,
    task::{JoinSet, yield_now},
    time::{Instant, sleep_until},
};

/// About a millisecond's work.
const WAKE_AT_ONCE: usize = 32;
/// The head start over idle citizens: more than 200 players of one address have receipts at one witness.
const IDLE_TURNS: u32 = 64;

#[derive(Default)]
pub(crate) struct Audience {
    members: Mutex<Members>,
    broadcast: RwLock<Option<Arc<Broadcast>>>,
    round: AtomicU64,
    round_began_us: AtomicU64,
    delivery_us: AtomicU64,
}

#[derive(Default)]
struct Members {
    all: Slab<Member>,
    /// The order of the next round, if that was worked out ahead. Whoever joins since comes last.
    next_order: Option<Vec<Arc<Notify>>>,
}

struct Member {
    follow: Follow,
    network: u64,
    wake: Arc<Notify>,
}

impl Audience {
    /// Returns the key to leave with.
    pub fn join(&self, follow: Follow, network: u64, wake: Arc<Notify>) -> usize {
        let mut members = self.members.lock();
        if let Some(order) = &mut members.next_order {
            order.push(wake.clone());
        }
        members.all.insert(Member { follow, network, wake })
    }

    pub fn leave(&self, key: usize) {
        self.members.lock().all.remove(key);
    }

    pub fn round(&self) -> u64 {
        self.round.load(SeqCst)
    }

    /// The tick that streams are being woken for, to send or to prepare.
    pub fn broadcast(&self) -> Option<Arc<Broadcast>> {
        self.broadcast.read().clone()
    }

    /// A stream has written what this round asked of it.
    pub fn note_delivery(&self) {
        let delay_us = now_us().saturating_sub(self.round_began_us.load(SeqCst));
        self.delivery_us.fetch_max(delay_us, SeqCst);
    }

    fn begin_round(&self, newest: Option<Arc<Broadcast>>, wakers: &mut JoinSet<()>) {
        let mut members = self.members.lock();
        let order = members.next_order.take().unwrap_or_else(|| {
            let ranked = members.rank(newest.as_ref().map(|it| &*it.executed));
            ranked.into_iter().map(|(_, wake)| wake.clone()).collect()
        });
        *self.broadcast.write() = newest;
        self.round_began_us.store(now_us(), SeqCst);
        self.round.fetch_add(1, SeqCst);
        wake(order, wakers);
    }

    /// Idle citizens are left out. Nobody waits for their updates, which would cost a second waking.
    fn begin_preparing(&self, upcoming: Arc<Broadcast>, wakers: &mut JoinSet<()>) {
        let mut members = self.members.lock();
        let ranked = members.rank(Some(&upcoming.executed));
        let waiting = ranked.iter().filter(|(is_idle, _)| !is_idle);
        let waiting = waiting.map(|&(_, wake)| wake.clone()).collect();
        members.next_order = Some(ranked.into_iter().map(|(_, wake)| wake.clone()).collect());
        *self.broadcast.write() = Some(upcoming);
        wake(waiting, wakers);
    }
}

impl Members {
    /// All streams in the order of their turns, each with whether its citizen has no receipt.
    ///
    /// Networks take turns, so that one network's thousands of streams delay only its own. Those who
    /// wait for a receipt start before those who do not. Within a turn, neighbours in the trees follow
    /// each other, so that their proofs are in the processor's cache. Which come first changes with the tick.
    fn rank(&self, tick: Option<&Executed>) -> Vec<(bool, &Arc<Notify>)> {
        let salt = tick.map_or([0; 32], |tick| tick.header.previous.0);
        let salt = u32::from_le_bytes([salt[0], salt[1], salt[2], salt[3]]);
        let mut members = Vec::from_iter(self.all.iter().map(|(_, member)| member));
        members.sort_by_cached_key(|member| member.follow.viewer() ^ salt);
        let mut turns = HashMap::<_, u32>::with_capacity(members.len());
        let mut ranked = Vec::with_capacity(members.len());
        for member in members {
            let is_idle = match (member.follow, tick) {
                (Follow::Citizen(id), Some(tick)) => tick.receipts.of(id).is_empty(),
                _ => false,
            };
            let turn = turns.entry((is_idle, member.network)).or_default();
            *turn += 1;
            ranked.push((*turn + if is_idle { IDLE_TURNS } else { 0 }, (is_idle, &member.wake)));
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, member)| member).collect()
    }
}

/// Wakes a few at a time. A task that waits in the runtime's queue reads nothing, so waking all at
/// once would hold up the very actions that are in a hurry for the next boundary.
fn wake(order: Vec<Arc<Notify>>, wakers: &mut JoinSet<()>) {
    let shared = Arc::new((order, AtomicUsize::new(0)));
    for _ in 0..Handle::current().metrics().num_workers() {
        let shared = shared.clone();
        wakers.spawn(async move {
            let (order, next) = &*shared;
            while let Some(few) = order.chunks(WAKE_AT_ONCE).nth(next.fetch_add(1, SeqCst)) {
                for wake in few {
                    wake.notify_one();
                }
                // Comes back once this thread has served them, and has looked at its sockets.
                yield_now().await;
            }
        });
    }
}

pub(crate) async fn announce(gateway: Arc<Gateway>) {
    let audience = &gateway.audience;
    let areas_per_side = gateway.source.founding().world.areas_per_side;
    let broadcast = |executed: &Arc<Executed>| match audience.broadcast() {
        Some(begun) if Arc::ptr_eq(&begun.executed, executed) => begun,
        _ => Arc::new(Broadcast::new(executed.clone(), areas_per_side)),
    };
    let mut recents = gateway.source.watch();
    let mut upcomings = gateway.source.watch_upcoming();
    let heartbeat = Duration::from_millis(HEARTBEAT_MS);
    let mut deadline = Instant::now() + heartbeat;
    let mut announced = None;
    let mut prepared = None;
    let mut sending = JoinSet::new();
    let mut preparing = JoinSet::new();
    loop {
        tokio::select! {
            () = changed(&mut recents) => {}
            () = changed(&mut upcomings) => {}
            () = sleep_until(deadline) => {}
            Some(_) = sending.join_next() => {}
        }
        let recent = recents.borrow_and_update().clone();
        let newest = recent.newest_if_current().map(|newest| newest.certified.tick());
        if newest.is_some_and(|tick| announced != Some(tick)) || Instant::now() >= deadline {
            announced = newest;
            deadline = Instant::now() + heartbeat;
            // Whoever has not prepared by now makes its update when its turn to send comes. A heartbeat
            // uses up what was prepared, so every round is followed by preparing anew.
            preparing = JoinSet::new();
            prepared = None;
            gateway.counters.delivery_us.store(audience.delivery_us.swap(0, SeqCst), SeqCst);
            let executed = recent.newest().and_then(|newest| newest.executed.as_ref());
            audience.begin_round(executed.map(broadcast), &mut sending);
            for shaper in gateway.shapers() {
                shaper.forget_idle();
            }
            gateway.turns.forget_idle();
        }
        // At most once between two rounds, however often the tick is executed anew, and never
        // while players still wait for a tick that is certified.
        if let Some(upcoming) = upcomings.borrow_and_update().clone()
            && newest.is_some_and(|tick| tick + 1 == upcoming.executed.header.tick)
            && prepared != Some(upcoming.executed.header)
            && preparing.is_empty()
            && sending.is_empty()
        {
            prepared = Some(upcoming.executed.header);
            audience.begin_preparing(broadcast(&upcoming.executed), &mut preparing);
        }
    }
}

/// A source that has ended changes no more, but its players still get heartbeats.
async fn changed<T>(watch: &mut watch::Receiver<T>) {
    if watch.changed().await.is_err() {
        std::future::pending().await
    }
}
