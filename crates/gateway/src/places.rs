//! Whose stream a gateway serves. `docs/gateway.md` has the rules, and `journal/full-house.md` the reasons.
//!
//! A hello asks for a **place**. A newcomer gets one of the first [`Bounds::players`], when its turn in the
//! [`Line`] has come. A player who resumes passes the line, and may use the reserve, up to [`Bounds::streams`].
//!
//! Nobody loses a place to a newcomer, unless its network holds more than [`Bounds::network_places`]
//! beyond the newcomer's. That keeps a few networks from holding all places, and leaves alone the phones
//! that share a carrier's address.

use crate::{Bounds, Fair, Sender, crowding::Crowding, line::Line};
use hollowmere_host::time::Instant;
use hollowmere_protocol::api::{Follow, Goodbye, Hello, Reply};
use hollowmere_witness::LaneLoad;
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::Notify;

/// The first version of the protocol that has [`Reply::Wait`] and [`Reply::Crowded`].
const VERSION_WITH_LINE: u16 = 2;
/// A player who was asked to move and stayed is left alone for this long, and twice as long each time.
const REST: Duration = Duration::from_secs(10);

pub struct Places {
    bounds: Bounds,
    tick_ms: u64,
    state: Mutex<State>,
    /// Every stream reads these two with every message, so they are outside the lock.
    review_at_ms: AtomicU64,
    to_ask: AtomicU64,
}

struct State {
    /// Each stream's call to leave.
    inside: Fair<Arc<Notify>>,
    line: Line,
    crowding: Crowding,
}

/// One stream's place, until this is dropped.
pub struct Place {
    places: Arc<Places>,
    path: [u64; 3],
    /// When the player may next be asked to move.
    rests_until: Instant,
    rest: Duration,
}

/// The places at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Attendance {
    /// For newcomers, and with the reserve for players who resume.
    pub places: u64,
    pub places_with_reserve: u64,
    pub in_line: u64,
    /// How long a newcomer would wait, if there is a line and it moves.
    pub line_s: Option<u32>,
    /// Players beyond this witness's share of the world's.
    pub excess: u64,
}

impl Places {
    pub fn new(bounds: Bounds, tick_length: Duration) -> Arc<Self> {
        let crowding = Crowding::new(bounds.players_at_ease);
        Arc::new(Self {
            bounds,
            tick_ms: tick_length.as_millis() as u64,
            state: State { inside: Fair::default(), line: Line::default(), crowding }.into(),
            review_at_ms: AtomicU64::new(0),
            to_ask: AtomicU64::new(0),
        })
    }

    /// For a hello that the session has accepted. Returns the place and what to say before the status,
    /// or else the connection's last message. `leave` is notified if the place is taken away.
    #[allow(clippy::result_large_err, reason = "it is sent at once")]
    pub fn enter(
        self: &Arc<Self>,
        sender: &Sender,
        hello: &Hello,
        leave: Arc<Notify>,
        now: Instant,
    ) -> Result<(Place, Option<Reply>), Reply> {
        let Bounds { players, streams, network_places, .. } = self.bounds;
        let State { inside, line, crowding } = &mut *self.state.lock();
        let citizen = if let Follow::Citizen(id) = hello.follow { Some(id) } else { None };
        let (path, waiter) = (sender.path(), (sender.origin, citizen));
        let (count, neighbours) = (inside.weight(&[]), inside.weight(&path[..1]));
        let free = players as i64 - count as i64;
        line.sweep(free, now);
        // Anybody can claim to resume, so one network gets only so much by that.
        let goes_first = hello.resume.is_some() && neighbours < network_places;
        let has_room = goes_first && count < streams || (line.ahead_of(waiter) as i64) < free;
        let knows_line = hello.version >= VERSION_WITH_LINE;
        if !has_room {
            if inside.weight_max() <= neighbours + network_places {
                let wait = line.wait(waiter, goes_first, free, now);
                return Err(if knows_line {
                    Reply::Wait(wait)
                } else {
                    Reply::Goodbye(Goodbye::Busy)
                });
            }
            inside.pop_heaviest().expect("a network has that weight").notify_one();
        }
        line.admit(waiter);
        inside.push(&path, 1, leave);
        let can_move = knows_line && citizen.is_some();
        let rests_until = if can_move { now } else { Instant::MAX };
        let mut place = Place { places: self.clone(), path, rests_until, rest: REST };
        let is_crowded = can_move && (free <= 0 || crowding.excess(count + 1) > 0);
        let advice = is_crowded.then(|| place.ask_to_move(now));
        Ok((place, advice))
    }

    pub fn attendance(&self, now: Instant) -> Attendance {
        let State { inside, line, crowding } = &mut *self.state.lock();
        let count = inside.weight(&[]);
        let free = self.bounds.players as i64 - count as i64;
        line.sweep(free, now);
        Attendance {
            places: self.bounds.players,
            places_with_reserve: self.bounds.streams,
            in_line: line.len() as u64,
            line_s: line.estimate_s(line.len(), free),
            excess: crowding.excess(count),
        }
    }

    fn review(&self, load: impl FnOnce() -> LaneLoad, now: Instant) {
        let next = |at_ms| (now.as_ms() >= at_ms).then_some(now.as_ms() + self.tick_ms);
        if self.review_at_ms.fetch_update(Relaxed, Relaxed, next).is_ok() {
            let load = load();
            let State { inside, crowding, .. } = &mut *self.state.lock();
            self.to_ask.store(crowding.review(inside.weight(&[]), load), Relaxed);
        }
    }
}

impl Place {
    /// Call it with each of the player's messages, and send what it returns. A player who sends
    /// nothing adds nothing to the lane, and is not asked.
    pub fn poll(&mut self, load: impl FnOnce() -> LaneLoad, now: Instant) -> Option<Reply> {
        self.places.review(load, now);
        let one_less = |count: u64| count.checked_sub(1);
        let is_asked = now >= self.rests_until
            && self.places.to_ask.fetch_update(Relaxed, Relaxed, one_less).is_ok();
        is_asked.then(|| self.ask_to_move(now))
    }

    fn ask_to_move(&mut self, now: Instant) -> Reply {
        self.rests_until = now + self.rest;
        self.rest *= 2;
        Reply::Crowded
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.state.lock().inside.remove(&self.path);
    }
}
