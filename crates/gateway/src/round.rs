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
    pace: Mutex<Pace>,
}

impl Round {
    fn take(&self) -> Option<&[Arc<Seat>]> {
        self.seats.get(self.next.fetch_add(SEATS_AT_ONCE, Relaxed)..)?.chunks(SEATS_AT_ONCE).next()
    }

    /// Seats that it has not reached are left to the next round.
    fn end(&self, gateway: &Gateway) {
        self.next.store(self.seats.len(), Relaxed);
        let sent_away = gateway.places.handle_round(*self.pace.lock(), self.began.elapsed());
        gateway.counters.sent_away.fetch_add(sent_away, Relaxed);
    }

    /// One of the round's tasks. `sender` is its own place in the queue for bytes.
    async fn deliver(self: Arc<Self>, gateway: Arc<Gateway>, sender: u64) {
        let (mut frame, mut owed_bytes, mut seat_count) = (Frame::default(), 0, 0);
        while let Some(few) = self.take() {
            let (mut few, mut pace) = (few.iter(), Pace::default());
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
            }
            self.pace.lock().add(pace);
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
        if let Some(round) = round.take_if(|_| tasks.is_empty()) {
            round.end(&gateway);
        }
        let (recent, now) = (recents.borrow_and_update().clone(), Instant::now());
        let newest = recent.newest_if_current().map(|newest| newest.certified.tick());
        if newest.is_some_and(|tick| announced != Some(tick)) {
            begin_at = begin_at.min(round.as_ref().map_or(now, |round| round.began + round_min));
        }
        let proven = gateway.places.proven_streams();
        if now >= begin_at {
            (announced, begin_at, planned) = (newest, now + heartbeat, None);
            if let Some(round) = round.take() {
                round.end(&gateway);
                tasks.detach_all();
            }
            let executed = recent.newest().and_then(|newest| newest.executed.as_deref());
            let broadcast = executed.map(|executed| gateway.broadcast(executed));
            let (seats, delivery_us) = gateway.audience.begin_round(broadcast.as_deref(), proven);
            gateway.counters.delivery_us.store(delivery_us, Relaxed);
            gateway.broadcasts.forget_crowds();
            let threads = Handle::current().metrics().num_workers();
            let threads = seats.len().div_ceil(SEATS_PER_THREAD_MIN).clamp(1, threads);
            let new = Arc::new(Round { began: now, seats, next: 0.into(), pace: Mutex::default() });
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
