//! Spectators: streams that follow an area. They get what the players leave of the link, the threads and the open files.
//!
//! The gallery is a second [`Delivery`] inside the players', with its own places, line, logins and rounds. A worker takes a
//! job from it only when the players' scheduler has none, so a player waits for one job of the gallery's at most. Its rounds
//! are no part of the gateway's measure of its load, so spectators lower neither the players' places nor the world's cap.

use super::Delivery;
use crate::{Bounds, Counters, Pace};
use hollowmere_protocol::api::Follow;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::Notify;

/// Whose streams a [`Delivery`] has.
pub(super) enum Role {
    Players(Box<Gallery>),
    Spectators {
        players: Arc<Counters>,
        /// How many updates had been made when the last round ended.
        updates: AtomicU64,
    },
}

pub(super) struct Gallery {
    delivery: Delivery,
    /// There are no rounds before the first spectator.
    opened: Notify,
    /// How many of its bytes have been charged to the operator's rate, which is the players' scheduler's.
    charged_bytes: AtomicU64,
}

impl Role {
    pub fn players(gallery: Delivery) -> Self {
        gallery.places.set_bounds(seats(gallery.places.bounds(), 0));
        let (opened, charged_bytes) = Default::default();
        Self::Players(Gallery { delivery: gallery, opened, charged_bytes }.into())
    }

    pub fn spectators(players: Arc<Counters>) -> Self {
        Self::Spectators { players, updates: 0.into() }
    }
}

/// The gallery's bounds beside so many players. It keeps no reserve.
fn seats(bounds: Bounds, players: u64) -> Bounds {
    let seats = bounds.spectators.min(bounds.files.saturating_sub(players));
    Bounds { players: seats, streams: seats, players_at_ease: 0, ..bounds }
}

impl Delivery {
    fn gallery(&self) -> Option<&Gallery> {
        if let Role::Players(gallery) = &self.role { Some(gallery) } else { None }
    }

    pub(crate) fn is_gallery(&self) -> bool {
        self.gallery().is_none()
    }

    /// The spectators' places and counters. In those, `players` is the number of spectators.
    pub fn spectators(&self) -> &Self {
        self.gallery().map_or(self, |gallery| &gallery.delivery)
    }

    /// Where refusals at the door are counted, whoever knocked.
    pub(crate) fn door_counters(&self) -> &Counters {
        if let Role::Spectators { players, .. } = &self.role { players } else { &self.counters }
    }

    /// The delivery that serves a stream with this hello.
    pub(crate) fn serving(&self, follow: Follow) -> &Self {
        match (follow, self.gallery()) {
            (Follow::Area(_), Some(gallery)) => {
                gallery.opened.notify_one();
                &gallery.delivery
            }
            _ => self,
        }
    }

    /// Never returns.
    pub(super) async fn announce_to_spectators(&self, workers: usize) {
        let Some(Gallery { delivery, opened, .. }) = self.gallery() else { return };
        opened.notified().await;
        let make_room = || {
            let players = self.counters.players.load(Relaxed);
            delivery.places.set_bounds(seats(self.places.bounds(), players));
        };
        delivery.begin_rounds(workers, make_room).await;
    }

    /// As [`Self::step`], for a worker whom the players' scheduler has told to wait so long.
    pub(super) fn step_for_spectators(
        &self,
        wait: Option<Duration>,
    ) -> Result<usize, Option<Duration>> {
        let Some(Gallery { delivery, charged_bytes, .. }) = self.gallery() else {
            return Err(wait);
        };
        let now = self.clock.now();
        let sooner = |other: Option<Duration>| wait.into_iter().chain(other).min();
        if delivery.scheduler.lock().is_idle(now) {
            return Err(wait);
        }
        let sent = delivery.counters.bytes_sent.load(Relaxed);
        let uncharged = sent.saturating_sub(charged_bytes.fetch_max(sent, Relaxed));
        match self.scheduler.lock().lend(uncharged, now) {
            Duration::ZERO => {}
            debt => return Err(sooner(Some(debt))),
        }
        delivery.step().map_err(sooner)
    }

    /// Ends a round of the gallery's, if this is one. Late spectators do not trail, since a tick without surroundings is
    /// of no use to them. The newest are sent away until the others get each tick in the time that the players leave.
    pub(super) fn end_round_of_spectators(&self, has_tick: bool, took: Duration) -> bool {
        let Role::Spectators { players, updates } = &self.role else { return false };
        let made = self.counters.updates.load(Relaxed);
        let pace =
            Pace { streams: made - updates.fetch_max(made, Relaxed).min(made), ..Pace::default() };
        if has_tick {
            let tick = self.feed.founding().tick_length();
            let ahead = Duration::from_micros(players.delivery_us.load(Relaxed));
            let ahead = ahead.min(took).min(tick * 9 / 10);
            // As if the spectators had the whole tick, and a machine that is slower by the players' part of it.
            let scaled = (took - ahead).mul_f64(tick.div_duration_f64(tick - ahead));
            self.counters.sent_away.fetch_add(self.places.handle_round(pace, scaled), Relaxed);
            self.counters.delivery_us.store(took.as_micros() as u64, Relaxed);
        }
        self.round_ended.notify_one();
        true
    }
}
