//! A *round* takes the saved ticks to all players.
//!
//! One begins with each saved tick, or when a heartbeat is due. It goes through all [`Seat`]s in the audience's order, at
//! the pace of the link, and gives each all the light updates that it lacks in one write. So a player who is behind costs
//! less for each tick than one who is not. Any other stream is woken, so none needs a timer.
//!
//! Rounds have threads of their own, which no rush of logins or flood of messages holds up. Each round tells
//! [`crate::Places`] how many streams it served in what time.

use crate::{Gateway, Pace, broadcast::Ticks, frame::Frame, seat::Seat};
use hollowmere_host::watch;
use hollowmere_protocol::api::HEARTBEAT_MS;
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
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
/// About a millisecond of a link.
const BYTES_AT_ONCE: u64 = 64 << 10;

struct Round {
    began: Instant,
    seats: Vec<Arc<Seat>>,
    /// The first seat that no task has taken.
    next: AtomicUsize,
    /// The gateway's count when it began.
    updates_before: u64,
    done: Mutex<Done>,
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

    /// Called as the next round begins, which takes over the seats that this one has not reached.
    fn end(&self, gateway: &Gateway, is_cut_short: bool) {
        self.next.store(self.seats.len(), Relaxed);
        let Done { mut pace, bytes, took } = *self.done.lock();
        let mut took = if is_cut_short { self.began.elapsed() } else { took };
        let per_s = gateway.bounds.player_bytes_per_s.max(1);
        let time_of = |bytes: u64| Duration::from_secs_f64(bytes as f64 / per_s as f64);
        if time_of(gateway.player_bytes.stream_backlog())
            > gateway.source.founding().tick_length() / 4
        {
            // The streams that it woke are still waiting to send, so it has lasted until now.
            let streams = gateway.counters.updates.load(Relaxed) - self.updates_before;
            (pace, took) = (Pace { streams, ..Pace::default() }, self.began.elapsed());
        } else if time_of(bytes) > took {
            // It was quick only by what the rate had saved up.
            (pace.has_waited, took) = (true, time_of(bytes));
        }
        let sent_away = gateway.places.handle_round(pace, took);
        gateway.counters.sent_away.fetch_add(sent_away, Relaxed);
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
            let (mut few, mut pace, mut sent_bytes) = (few.iter(), Pace::default(), 0);
            while few.len() > 0 {
                // Each payment is for the writes before it, and returns when the link has room for more.
                let owed = std::mem::take(&mut owed_bytes);
                pace.has_waited |= gateway.player_bytes.pay_for_round(sender, owed).await;
                let (ticks, mut updates) = (Ticks::new(&gateway), 0);
                while owed_bytes < BYTES_AT_ONCE
                    && let Some(seat) = few.next()
                {
                    let (count, bytes) = seat.deliver(&gateway, &ticks, &mut frame);
                    (updates, owed_bytes) = (updates + count, owed_bytes + bytes);
                    pace.streams += 1;
                    pace.old_updates += count.saturating_sub(1);
                }
                gateway.counters.updates.fetch_add(updates, Relaxed);
                gateway.counters.bytes_sent.fetch_add(owed_bytes, Relaxed);
                sent_bytes += owed_bytes;
            }
            self.note(pace, sent_bytes);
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
        let proven = gateway.places.proven_streams();
        if now >= begin_at {
            (announced, begin_at, planned) = (newest, now + heartbeat, None);
            if let Some(round) = round.take() {
                round.end(&gateway, !tasks.is_empty());
                tasks.detach_all();
            }
            let executed = recent.newest().and_then(|newest| newest.executed.as_deref());
            let broadcast = executed.map(|executed| gateway.broadcast(executed));
            let (seats, delivery_us) = gateway.audience.begin_round(broadcast.as_deref(), proven);
            gateway.counters.delivery_us.store(delivery_us, Relaxed);
            gateway.broadcasts.forget_crowds();
            let threads = Handle::current().metrics().num_workers();
            let threads = seats.len().div_ceil(SEATS_PER_THREAD_MIN).clamp(1, threads);
            let (updates_before, done) = (gateway.counters.updates.load(Relaxed), Mutex::default());
            let new = Arc::new(Round { began: now, seats, next: 0.into(), updates_before, done });
            for sender in senders.by_ref().take(threads) {
                tasks.spawn(new.clone().deliver(gateway.clone(), sender));
            }
            round = Some(new);
            let gateway = gateway.clone();
            tokio::spawn(async move { gateway.forget_idle() });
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
