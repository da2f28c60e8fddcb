//! Begins and ends the rounds, in the two tasks that keep delivery going, on whatever runtime its [`Clock`] belongs to.

use super::{
    Delivery, Stream,
    round::{Outcome, Round},
    scheduler::Class,
};
use crate::{Proofs, Ticks};
use futures::{StreamExt, future::BoxFuture};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Tick, api::HEARTBEAT_MS};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

/// Waking another worker for fewer would cost more than it saves.
const STREAMS_PER_WORKER_MIN: usize = 256;
/// A heartbeat says that the witness lives, so after a longer [silence](crate::Feed::silence) it waits for the witness's
/// next word. A relay asks for one ten times a second, and clients give a heartbeat 500 ms.
const SILENCE_MAX: Duration = Duration::from_millis(200);
const SILENCE_POLL: Duration = Duration::from_millis(25);

pub trait Clock: Send + Sync {
    /// Monotonic.
    fn now(&self) -> Instant;

    fn sleep(&self, span: Duration) -> BoxFuture<'static, ()>;

    /// Called after each piece of work. `is_long` asks that other tasks of this thread get a turn.
    fn rest(&self, is_long: bool) -> Option<BoxFuture<'static, ()>>;

    /// How busy the machine's cores have been since the last call, from 0 to 1.
    fn take_busy_share(&self) -> f64;
}

impl Delivery {
    /// Begins a round with each new tick, and whenever a heartbeat is due. Calls `each_round` then. Never returns.
    pub async fn announce(&self, workers: usize, each_round: impl Fn()) {
        let players = self.begin_rounds(workers, each_round);
        futures::future::join(players, self.announce_to_spectators(workers)).await;
    }

    pub(super) async fn begin_rounds(&self, workers: usize, each_round: impl Fn()) {
        let mut news = self.feed.news();
        let heartbeat = Duration::from_millis(HEARTBEAT_MS);
        // A new tick ends a round, or the last in the order would hold up the first. But not sooner than this, or ticks that
        // come in a rush would reach only the first, and each in a write of its own.
        let round_min = self.feed.founding().tick_length() / 2;
        let (mut begin_at, mut announced, mut planned) = (self.clock.now() + heartbeat, None, None);
        loop {
            tokio::select! {
                biased;
                _ = news.next() => {}
                () = self.round_ended.notified() => {}
                () = self.clock.sleep(begin_at - self.clock.now()) => {}
            }
            let (recent, now) = (self.feed.ticks(), self.clock.now());
            let newest = recent.current_tick();
            let new_tick = newest.filter(|_| newest != announced);
            if new_tick.is_some() {
                let began = self.scheduler.lock().round.as_ref().map(|round| round.began);
                begin_at = begin_at.min(began.map_or(now, |began| began + round_min));
            } else if now >= begin_at && newest.is_some() && self.feed.silence() > SILENCE_MAX {
                begin_at = now + SILENCE_POLL;
            }
            if now >= begin_at {
                if newest > announced {
                    self.places.handle_tick(now);
                }
                if newest.is_some() {
                    self.follow_lag(now);
                }
                (announced, begin_at, planned) = (newest, now + heartbeat, None);
                let streams = self.begin_round(new_tick, &*recent);
                for _ in 0..streams.div_ceil(STREAMS_PER_WORKER_MIN).min(workers) {
                    self.has_work.notify_one();
                }
                each_round();
            }
            // At most once between two rounds, however often the tick is executed anew.
            if let Some(upcoming) = self.feed.upcoming()
                && newest.is_some_and(|tick| tick + 1 == upcoming.header().tick)
                && newest == announced
                && std::mem::replace(&mut planned, newest) != newest
            {
                let broadcast = self.broadcasts.of(&*upcoming);
                self.audience.plan(&broadcast, self.places.proven_streams());
            }
        }
    }

    fn follow_lag(&self, now: Instant) {
        let (lag, streams) = (self.feed.lag(), self.counters.players.load(Relaxed));
        let excess = self.intake.lock().begin_round(lag, streams, now);
        self.counters.sent_away.fetch_add(self.places.send_away(excess), Relaxed);
    }

    /// Cuts the last round short, if it is not over. `tick` is `None` for heartbeats. Returns the number of streams.
    fn begin_round(&self, tick: Option<Tick>, recent: &dyn Ticks) -> usize {
        let last = self.scheduler.lock().round.take();
        last.into_iter().for_each(|round| self.end_round(round));
        let newest = recent.newest_tick().and_then(|newest| recent.get(newest));
        let broadcast = newest.and_then(Proofs::changes).map(|changes| self.broadcasts.of(changes));
        let now = self.clock.now();
        let mut order = self.audience.order(broadcast.as_deref(), self.places.proven_streams());
        if self.is_link_full.load(Relaxed) {
            order.sort_by_cached_key(|stream| stream.weight_class());
        } else if !self.logins.lock().is_empty() {
            // Newcomers get only heartbeats from it.
            order.sort_by_cached_key(|stream| !stream.is_running());
        }
        self.broadcasts.forget_crowds();
        let (count, mut scheduler) = (order.len(), self.scheduler.lock());
        let round = Round::new(tick, order.into(), scheduler.waiting(Class::Returning), now);
        scheduler.begin_round(round, now);
        let empty = scheduler.round.take_if(|round| round.is_over());
        drop(scheduler);
        empty.into_iter().for_each(|round| self.end_round(round));
        count
    }

    pub(super) fn end_round(&self, round: Round<Arc<Stream>>) {
        let tick_length = self.feed.founding().tick_length();
        let rates = [self.places.bounds().player_bytes_per_s, self.uplink.player_bytes_per_s()];
        let Outcome { delivered, pace, took, is_link_full, unreached } =
            round.end(tick_length, rates, self.clock.now());
        if self.end_round_of_spectators(delivered.is_some(), took) {
            return;
        }
        // If the processor is what is short, two ticks in the next round's one write cost less than trailing would.
        unreached.iter().filter(|_| is_link_full).for_each(|stream| stream.stop_running());
        self.is_link_full.store(is_link_full, Relaxed);
        self.counters.sent_away.fetch_add(self.places.handle_round(pace, took), Relaxed);
        if let Some(mut delivered) = delivered {
            self.scheduler.lock().note_round(delivered.bytes, tick_length);
            self.counters.delivery_us.store(took.as_micros() as u64, Relaxed);
            delivered.took += self.lag.lock().take(self.clock.now());
            delivered.busy_percent = (100.0 * self.clock.take_busy_share()).round() as u8;
            tracing::debug!(
                ?delivered,
                ?pace,
                mbit_s = self.uplink.bytes_per_s() / 125_000,
                "round"
            );
            self.feed.delivered(delivered);
        }
        self.round_ended.notify_one();
    }

    /// Does whatever the scheduler has next. Run one for each thread. Never returns.
    pub async fn work(&self) {
        let mut streams = 0;
        loop {
            match self.step().or_else(|wait| self.step_for_spectators(wait)) {
                Ok(served) => {
                    streams += served;
                    let is_long = streams >= STREAMS_PER_WORKER_MIN;
                    streams %= STREAMS_PER_WORKER_MIN;
                    if let Some(rest) = self.clock.rest(is_long) {
                        rest.await;
                    }
                }
                Err(None) => self.has_work.notified().await,
                Err(Some(wait)) => tokio::select! {
                    biased;
                    () = self.has_work.notified() => {}
                    () = self.clock.sleep(wait) => {}
                },
            }
        }
    }
}
