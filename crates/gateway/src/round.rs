//! A *round* takes the saved ticks to all players.
//!
//! One begins with each saved tick, or when a heartbeat is due. It goes through all [`Seat`]s in the audience's order, at
//! the pace of the link, and gives each all the light updates that it lacks in one write. So a player who is behind costs
//! less for each tick than one who is not. Any other stream is woken, so none needs a timer.
//!
//! If the link is too full for all, the heaviest streams come last, and those that a round does not reach are passed over:
//! they leave the rounds until the link has had room for all that they lack.
//!
//! Rounds have threads of their own, which no rush of logins or flood of messages holds up. Each round tells
//! [`crate::Places`] how many streams it served in what time.

use crate::{Delivered, Gateway, Pace, broadcast::Ticks, frame::Frame, seat::Seat};
use hollowmere_host::watch;
use hollowmere_protocol::{Tick, api::HEARTBEAT_MS};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    runtime::Handle,
    task::{JoinSet, yield_now},
    time::{Instant, sleep_until},
};

/// Under half a millisecond's work.
const SEATS_AT_ONCE: usize = 32;
/// Waking another thread for fewer would cost more than it saves.
const SEATS_PER_THREAD_MIN: usize = 256;

struct Round {
    began: Instant,
    /// The new tick that it brings, until it has been reported.
    tick: Mutex<Option<Tick>>,
    seats: Vec<Arc<Seat>>,
    /// The first seat that no task has taken.
    next: AtomicUsize,
    /// The gateway's count when it began.
    bytes_before: u64,
    done: Mutex<Done>,
    /// It has ended, and its tasks pass over the seats that they still hold.
    is_link_full: AtomicBool,
}

#[derive(Clone, Copy, Default)]
struct Done {
    pace: Pace,
    bytes: u64,
    took: Duration,
}

impl Round {
    fn take(&self) -> Option<&[Arc<Seat>]> {
        self.seats.get(self.next.fetch_add(SEATS_AT_ONCE, Relaxed)..)?.chunks(SEATS_AT_ONCE).next()
    }

    fn report(&self, gateway: &Gateway) {
        let Some(tick) = self.tick.lock().take() else { return };
        let (Done { pace, bytes, .. }, took) = (*self.done.lock(), self.began.elapsed());
        let unreached = self.seats.len().saturating_sub(self.next.load(Relaxed)) as u64;
        let (served, left_out) = (pace.streams, unreached + pace.trailing);
        let is_link_full = pace.has_waited;
        gateway.report(Delivered { tick, took, served, left_out, bytes, is_link_full });
    }

    /// Called as the next round begins. Returns whether the link is full. If not, that round takes over the seats
    /// that this one has not reached.
    fn end(&self, gateway: &Gateway, is_cut_short: bool) -> bool {
        let reached = self.next.swap(self.seats.len(), Relaxed);
        let Done { mut pace, bytes, took } = *self.done.lock();
        let mut took = if is_cut_short { self.began.elapsed() } else { took };
        let per_s = gateway.bounds().player_bytes_per_s.max(1);
        let at_the_rate = Duration::from_secs_f64(bytes as f64 / per_s as f64);
        if at_the_rate > took {
            // It was quick only by what the rate had saved up.
            (pace.has_waited, took) = (true, at_the_rate);
        }
        let sent_away = gateway.places.handle_round(pace, took);
        gateway.counters.sent_away.fetch_add(sent_away, Relaxed);
        // A rush of ticks ends a round sooner, and says nothing of the link.
        let is_long = took > gateway.source.founding().tick_length() * 3 / 4;
        let is_link_full = is_long && pace.has_waited && self.has_used_the_link(gateway, took);
        self.is_link_full.store(is_link_full, Relaxed);
        if is_link_full && let Some(seats) = self.seats.get(reached..) {
            seats.iter().for_each(|seat| seat.pass_over());
        }
        is_link_full
    }

    /// A starved thread waits for the link too. But players are sure of a fifth of it, so with far less it is not what is short.
    fn has_used_the_link(&self, gateway: &Gateway, took: Duration) -> bool {
        let link_per_s = gateway.config.uplink.bytes_per_s();
        let sure_per_s = gateway.bounds().player_bytes_per_s.min(link_per_s / 5);
        let bytes = gateway.counters.bytes_sent.load(Relaxed) - self.bytes_before;
        2 * bytes > sure_per_s * took.as_millis() as u64 / 1000
    }

    fn note(&self, pace: Pace, bytes: u64) {
        let done = &mut *self.done.lock();
        done.pace.add(pace);
        (done.bytes, done.took) = (done.bytes + bytes, self.began.elapsed());
    }

    /// One of the round's tasks. `sender` is its own place in the queue for bytes.
    async fn deliver(self: Arc<Self>, gateway: Arc<Gateway>, sender: u64) {
        let (mut frame, mut owed_bytes, mut seat_count) = (Frame::default(), 0, 0);
        while let Some(few) = self.take() {
            let mut few = few.iter();
            while few.len() > 0 {
                // Each payment is for the writes before it, and returns when the link has room for more.
                let owed = std::mem::take(&mut owed_bytes);
                let has_waited = gateway.player_bytes.pay_for_round(sender, owed).await;
                if self.is_link_full.load(Relaxed) {
                    return few.for_each(|seat| seat.pass_over());
                }
                let mut pace = Pace { has_waited, ..Pace::default() };
                let (ticks, mut updates) = (Ticks::new(&gateway), 0);
                let piece_bytes = gateway.config.uplink.piece_bytes();
                while owed_bytes < piece_bytes
                    && let Some(seat) = few.next()
                {
                    let (count, bytes) = seat.deliver(&gateway, &ticks, &mut frame, &mut pace);
                    (updates, owed_bytes) = (updates + count, owed_bytes + bytes);
                }
                gateway.counters.updates.fetch_add(updates, Relaxed);
                gateway.counters.bytes_sent.fetch_add(owed_bytes, Relaxed);
                self.note(pace, owed_bytes);
            }
            gateway.audience.note_delivery();
            // On one thread, the next round and the queues of other payers need a turn too.
            seat_count += SEATS_AT_ONCE;
            if seat_count.is_multiple_of(SEATS_PER_THREAD_MIN) {
                yield_now().await;
            }
        }
        gateway.player_bytes.pay_for_round(sender, owed_bytes).await;
    }
}

/// Begins and ends the rounds.
pub(crate) async fn announce(gateway: Arc<Gateway>) {
    let (mut recents, mut upcomings) = (gateway.source.watch(), gateway.source.watch_upcoming());
    let heartbeat = Duration::from_millis(HEARTBEAT_MS);
    // A new tick ends a round, or the last in the order would hold up the first. But not sooner than this, or ticks that
    // come in a rush would reach only the first, and each in a write of its own.
    let round_min = gateway.source.founding().tick_length() / 2;
    let (mut begin_at, mut announced, mut planned) = (Instant::now() + heartbeat, None, None);
    let (mut round, mut tasks, mut senders) = (None::<Arc<Round>>, JoinSet::new(), 0..);
    loop {
        tokio::select! {
            () = changed(&mut recents) => {}
            () = changed(&mut upcomings) => {}
            () = sleep_until(begin_at) => {}
            Some(_) = tasks.join_next() => {}
        }
        let (recent, now) = (recents.borrow_and_update().clone(), Instant::now());
        let newest = recent.newest_if_current().map(|newest| newest.certified.tick());
        if newest.is_some_and(|tick| announced != Some(tick)) {
            let running = round.as_ref().filter(|_| !tasks.is_empty());
            begin_at = begin_at.min(running.map_or(now, |round| round.began + round_min));
        }
        if let Some(round) = round.as_ref().filter(|_| tasks.is_empty() || now >= begin_at) {
            round.report(&gateway);
        }
        let proven = gateway.places.proven_streams();
        if now >= begin_at {
            let tick = newest.filter(|_| newest > announced).into();
            if newest > announced {
                gateway.places.handle_tick(crate::clock::now());
            }
            (announced, begin_at, planned) = (newest, now + heartbeat, None);
            let is_link_full = round.take().is_some_and(|it| it.end(&gateway, !tasks.is_empty()));
            tasks.detach_all();
            let executed = recent.newest().and_then(|newest| newest.executed.as_deref());
            let broadcast = executed.map(|executed| gateway.broadcast(executed));
            let (mut seats, delivery_us) =
                gateway.audience.begin_round(broadcast.as_deref(), proven);
            if is_link_full {
                seats.sort_by_cached_key(|seat| seat.weight_class());
            }
            gateway.counters.delivery_us.store(delivery_us, Relaxed);
            gateway.broadcasts.forget_crowds();
            let threads = Handle::current().metrics().num_workers();
            let threads = seats.len().div_ceil(SEATS_PER_THREAD_MIN).clamp(1, threads);
            let (next, done, is_link_full) = Default::default();
            let bytes_before = gateway.counters.bytes_sent.load(Relaxed);
            let new =
                Arc::new(Round { began: now, tick, seats, next, bytes_before, done, is_link_full });
            for sender in senders.by_ref().take(threads) {
                tasks.spawn(new.clone().deliver(gateway.clone(), sender));
            }
            round = Some(new);
            let gateway = gateway.clone();
            tokio::spawn(async move { gateway.keep_house() });
        }
        // At most once between two rounds, however often the tick is executed anew.
        let upcoming = upcomings.borrow_and_update().clone();
        if let Some(upcoming) = upcoming
            && newest.is_some_and(|tick| tick + 1 == upcoming.executed.header.tick)
            && newest == announced
            && std::mem::replace(&mut planned, newest) != newest
        {
            gateway.audience.plan_round(&gateway.broadcast(&upcoming.executed), proven);
        }
    }
}

/// A source that has ended changes no more, but its players still get heartbeats.
async fn changed<T>(watch: &mut watch::Receiver<T>) {
    if watch.changed().await.is_err() {
        std::future::pending().await
    }
}
