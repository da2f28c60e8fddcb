//! All streams that said hello, and the tasks that serve them.
//!
//! A *round* begins with each saved tick, or when a heartbeat is due. It goes through all [`Seat`]s in a fair order,
//! at the pace of the link, and writes each usual update itself. Any other stream is woken, so none needs a timer.
//! Between rounds, the updates of the upcoming tick are prepared for those who wait for a receipt.

use crate::{Gateway, broadcast::Broadcast, clock::now_us, seat::Seat};
use hollowmere_host::watch;
use hollowmere_protocol::{
    Area, EntityId,
    api::{Follow, HEARTBEAT_MS},
    merkle::Proof,
};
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
    task::{JoinSet, yield_now},
    time::{Instant, sleep_until},
};

/// About half a millisecond's work.
const SEATS_AT_ONCE: usize = 32;
/// About two milliseconds' work. Every player waits for these, and on a busy runtime each pause is long.
const CENTRES_AT_ONCE: usize = 512;
/// Waking another thread for fewer would cost more than it saves.
const SEATS_PER_THREAD_MIN: usize = 512;
/// About a millisecond of a link.
const BYTES_AT_ONCE: u64 = 64 << 10;
/// The head start over idle citizens: more than 200 players of one address have receipts at one witness.
const IDLE_TURNS: u32 = 64;

#[derive(Default)]
pub(crate) struct Audience {
    members: Mutex<Members>,
    newest: RwLock<Option<Arc<Broadcast>>>,
    /// Gives each task of each round its own place in the queue for bytes.
    senders: AtomicU64,
    round_began_us: AtomicU64,
    delivery_us: AtomicU64,
}

#[derive(Default)]
struct Members {
    all: Slab<Member>,
    /// The order of the next round, if that was worked out ahead. Whoever joins since comes last.
    next_order: Option<Vec<Arc<Seat>>>,
}

struct Member {
    follow: Follow,
    network: u64,
    seat: Arc<Seat>,
}

impl Audience {
    /// Returns the key to leave with.
    pub fn join(&self, follow: Follow, network: u64, seat: Arc<Seat>) -> usize {
        let mut members = self.members.lock();
        if let Some(order) = &mut members.next_order {
            order.push(seat.clone());
        }
        members.all.insert(Member { follow, network, seat })
    }

    pub fn leave(&self, key: usize) {
        self.members.lock().all.remove(key);
    }

    /// The tick of the last round.
    pub fn newest(&self) -> Option<Arc<Broadcast>> {
        self.newest.read().clone()
    }

    /// The centres that `next` should encode first, unless it has begun with them.
    fn centres_for(&self, next: Option<&Broadcast>) -> Vec<(Area, Arc<Proof>)> {
        let both = self.newest().zip(next.filter(|next| !next.has_begun()));
        both.map_or_else(Vec::new, |(last, next)| last.centres_for(next))
    }

    /// A stream has written what this round asked of it.
    pub fn note_delivery(&self) {
        let delay_us = now_us().saturating_sub(self.round_began_us.load(SeqCst));
        self.delivery_us.fetch_max(delay_us, SeqCst);
    }

    /// Returns the round's order.
    fn begin_round(&self, newest: Option<Arc<Broadcast>>) -> Vec<Arc<Seat>> {
        let mut members = self.members.lock();
        let order = members.next_order.take().unwrap_or_else(|| {
            let ranked = members.rank(newest.as_ref().map(|it| &*it.executed));
            ranked.into_iter().map(|(_, seat)| seat.clone()).collect()
        });
        *self.newest.write() = newest;
        self.round_began_us.store(now_us(), SeqCst);
        order
    }

    /// Returns whom to prepare for. Idle citizens are left out, since nobody waits for their updates.
    fn begin_preparing(&self, upcoming: &Executed) -> Vec<Arc<Seat>> {
        let mut members = self.members.lock();
        let ranked = members.rank(Some(upcoming));
        let waiting = ranked.iter().filter(|(is_idle, _)| !is_idle);
        let waiting = waiting.map(|&(_, seat)| seat.clone()).collect();
        members.next_order = Some(ranked.into_iter().map(|(_, seat)| seat.clone()).collect());
        waiting
    }
}

impl Members {
    /// All streams in the order of their turns, each with whether its citizen has no receipt.
    ///
    /// Networks take turns, so that one network's thousands of streams delay only its own. Those who
    /// wait for a receipt start before those who do not, and all come before their own network's idle ones.
    /// Within a turn, neighbours in the trees follow each other,
    /// so that their proofs are in the processor's cache. Which come first changes with the tick.
    fn rank(&self, tick: Option<&Executed>) -> Vec<(bool, &Arc<Seat>)> {
        let salt = tick.map_or([0; 32], |tick| tick.header.previous.0);
        let salt = u32::from_le_bytes([salt[0], salt[1], salt[2], salt[3]]);
        self.rank_by(salt, |citizen| tick.is_some_and(|tick| tick.receipts.of(citizen).is_empty()))
    }

    fn rank_by(&self, salt: u32, is_idle: impl Fn(EntityId) -> bool) -> Vec<(bool, &Arc<Seat>)> {
        let mut members = Vec::from_iter(self.all.iter().map(|(_, member)| member));
        members.sort_by_cached_key(|member| member.follow.viewer() ^ salt);
        let (idle, waiting): (Vec<_>, _) = members
            .into_iter()
            .partition(|it| matches!(it.follow, Follow::Citizen(id) if is_idle(id)));
        let (mut turns, mut ranked) =
            (HashMap::<_, u32>::new(), Vec::with_capacity(self.all.len()));
        for (is_idle, first_turn, members) in [(false, 0, waiting), (true, IDLE_TURNS, idle)] {
            for member in members {
                let turn = turns.entry(member.network).or_default();
                *turn = first_turn.max(*turn) + 1;
                ranked.push((*turn, (is_idle, &member.seat)));
            }
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, member)| member).collect()
    }
}

/// What the runtime's threads go through together: first the centres, and then the seats.
struct Work {
    centres: Queue<(Area, Arc<Proof>)>,
    seats: Queue<Arc<Seat>>,
}

struct Queue<T>(Vec<T>, AtomicUsize);

impl<T> Queue<T> {
    fn take(&self, count: usize) -> Option<&[T]> {
        self.0.chunks(count).nth(self.1.fetch_add(1, SeqCst))
    }
}

impl Work {
    fn spawn<F: Future<Output = ()> + Send + 'static>(
        centres: Vec<(Area, Arc<Proof>)>,
        seats: Vec<Arc<Seat>>,
        tasks: &mut JoinSet<()>,
        task: impl Fn(Arc<Self>) -> F,
    ) {
        let count = seats.len().div_ceil(SEATS_PER_THREAD_MIN);
        let work =
            Arc::new(Self { centres: Queue(centres, 0.into()), seats: Queue(seats, 0.into()) });
        for _ in 0..count.min(Handle::current().metrics().num_workers()) {
            tasks.spawn(task(work.clone()));
        }
    }

    async fn encode_centres(&self, broadcast: &Broadcast) {
        while let Some(few) = self.centres.take(CENTRES_AT_ONCE) {
            for (centre, base) in few {
                broadcast.encode(*centre, Some(base));
            }
            yield_now().await;
        }
    }
}

async fn deliver(gateway: Arc<Gateway>, newest: Option<Arc<Broadcast>>, work: Arc<Work>) {
    if let Some(newest) = newest {
        work.encode_centres(&newest).await;
    }
    let (sender, mut owed_bytes) = (gateway.audience.senders.fetch_add(1, SeqCst), 0);
    while let Some(few) = work.seats.take(SEATS_AT_ONCE) {
        let mut few = few.iter();
        while few.len() > 0 {
            // Each payment is for the writes before it, and returns when the link has room for more.
            gateway.player_bytes.pay_for_round(sender, std::mem::take(&mut owed_bytes)).await;
            let (newest, recent) = (gateway.audience.newest(), gateway.recent());
            while owed_bytes < BYTES_AT_ONCE
                && let Some(seat) = few.next()
            {
                owed_bytes += seat.deliver(&gateway, newest.as_deref(), &recent);
            }
        }
        gateway.audience.note_delivery();
        // Lets this thread look at its sockets: actions are in a hurry for the next boundary.
        yield_now().await;
    }
    gateway.player_bytes.pay_for_round(sender, owed_bytes).await;
}

async fn prepare(gateway: Arc<Gateway>, upcoming: Arc<Broadcast>, work: Arc<Work>) {
    work.encode_centres(&upcoming).await;
    while let Some(few) = work.seats.take(SEATS_AT_ONCE) {
        for seat in few {
            seat.prepare(&gateway, &upcoming);
        }
        yield_now().await;
    }
}

pub(crate) async fn announce(gateway: Arc<Gateway>) {
    let audience = &gateway.audience;
    let areas_per_side = gateway.source.founding().world.areas_per_side;
    let mut begun = None::<Arc<Broadcast>>;
    let mut broadcast = |executed: &Arc<Executed>| {
        begun.take_if(|begun| !Arc::ptr_eq(&begun.executed, executed));
        begun.get_or_insert_with(|| Broadcast::new(executed.clone(), areas_per_side).into()).clone()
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
            let newest = executed.map(&mut broadcast);
            let centres = audience.centres_for(newest.as_deref());
            let seats = audience.begin_round(newest.clone());
            Work::spawn(centres, seats, &mut sending, |work| {
                deliver(gateway.clone(), newest.clone(), work)
            });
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
            let waiting = audience.begin_preparing(&upcoming.executed);
            let upcoming = broadcast(&upcoming.executed);
            let centres = audience.centres_for(Some(&upcoming));
            Work::spawn(centres, waiting, &mut preparing, |work| {
                prepare(gateway.clone(), upcoming.clone(), work)
            });
        }
    }
}

/// A source that has ended changes no more, but its players still get heartbeats.
async fn changed<T>(watch: &mut watch::Receiver<T>) {
    if watch.changed().await.is_err() {
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_of_a_network_who_have_a_receipt_come_before_its_idle_ones_and_delay_no_other_network() {
        let audience = Audience::default();
        for citizen in 0..3_000 {
            audience.join(Follow::Citizen(citizen), 0, Seat::new(0).into());
        }
        let elsewhere = Arc::new(Seat::new(1));
        audience.join(Follow::Citizen(1), 1, elsewhere.clone());
        let members = audience.members.lock();
        let mut ranked = members.rank_by(7, |citizen| citizen % 3 != 0);
        let place = ranked.iter().position(|it| Arc::ptr_eq(it.1, &elsewhere)).unwrap();
        assert!(place <= IDLE_TURNS as usize + 1);
        ranked.remove(place);
        assert!(ranked.is_sorted_by_key(|&(is_idle, _)| is_idle));
    }
}
