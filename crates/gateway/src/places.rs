//! Whose stream a gateway serves. `docs/internals/gateway.md` has the rules, and `journal/full-house.md` the reasons.
//!
//! A hello asks for a **place**. A newcomer gets one of the first [`Bounds::players`], when its turn in the
//! [`Line`] has come. A player who resumes passes the line, and may use the reserve, up to [`Bounds::streams`].
//!
//! Nobody loses a place to a newcomer, unless its network holds more than [`Bounds::network_places`]
//! beyond the newcomer's. That keeps a few networks from holding all places, and leaves alone the phones
//! that share a carrier's address.
//!
//! Both numbers shrink to what the gateway [bears](Bearing): the first by what its streams really cost, and the second as
//! if they were usual ones. If it has more streams than the second, the newest must leave.

use crate::{
    Bounds, Fair, Pace, Sender,
    bearing::Bearing,
    crowding::Crowding,
    line::{Line, Turn, Waiter},
    shares::Shares,
};
use hollowmere_host::time::Instant;
use hollowmere_protocol::api::{Follow, Goodbye, Hello, Reply, Wait};
use hollowmere_witness::LaneLoad;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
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
/// In hundredths of a tick: nobody is let in who would make a round longer than the first. Once rounds take longer than
/// a tick, they are cut to the second. So the last who got in are not sent away for a round's usual ups and downs.
const ROUND_PERCENT_OPEN: u64 = 92;
const ROUND_PERCENT_KEPT: u64 = 95;
/// A round of so few takes milliseconds on any machine that runs at all.
const BORNE_MIN: u64 = 256;
/// A tick may be this late, and the front of a line calls this often.
const QUIET_MS_MAX: u64 = Wait::RETURN_MS_MIN as u64;

pub struct Places {
    tick_ms: u64,
    state: Mutex<State>,
    shares: Shares,
    /// Every stream reads these two with every message, so they are outside the lock.
    review_at_ms: AtomicU64,
    to_ask: AtomicU64,
}

struct State {
    bounds: Bounds,
    /// Each stream's call to leave.
    inside: Fair<Arc<Notify>>,
    /// Their paths, by the numbers of their connections.
    by_age: BTreeMap<u64, [u64; 3]>,
    bearing: Bearing,
    line: Line,
    crowding: Crowding,
}

/// One stream's place, until this is dropped.
pub struct Place {
    places: Arc<Places>,
    path: [u64; 3],
    /// By which the place was got, if its player stood in line.
    turn: Option<(Waiter, Turn)>,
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
        let state = State {
            bounds,
            inside: Fair::default(),
            by_age: BTreeMap::new(),
            bearing: Bearing::new(tick_length, bounds.players_at_ease.max(BORNE_MIN)),
            line: Line::default(),
            crowding: Crowding::new(bounds.players_at_ease),
        };
        Arc::new(Self {
            tick_ms: tick_length.as_millis() as u64,
            state: state.into(),
            shares: Shares::default(),
            review_at_ms: AtomicU64::new(0),
            to_ask: AtomicU64::new(0),
        })
    }

    pub fn bounds(&self) -> Bounds {
        self.state.lock().bounds
    }

    /// Fewer places cost nobody the one that it has.
    pub fn set_bounds(&self, bounds: Bounds) {
        let state = &mut *self.state.lock();
        state.bounds = bounds;
        state.bearing.floor = bounds.players_at_ease.max(BORNE_MIN);
        state.crowding.floor = bounds.players_at_ease;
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
        let State { bounds, inside, by_age, bearing, line, crowding } = &mut *self.state.lock();
        let Bounds { players, streams, network_places, .. } = borne(*bounds, bearing);
        let (path, waiter @ (_, citizen)) = (sender.path(), waiter_of(sender, hello));
        let (count, neighbours) = (inside.weight(&[]), inside.weight(&path[..1]));
        let free = players as i64 - count as i64;
        line.hear(self.gap_max(), now);
        line.sweep(free, now);
        // Anybody can claim to resume, so one network gets only so much by that.
        let goes_first = hello.resume.is_some() && neighbours < network_places;
        let has_room = goes_first && count < streams || (line.ahead_of(waiter) as i64) < free;
        let knows_line = hello.version >= VERSION_WITH_LINE;
        if !has_room {
            if inside.weight_max() <= neighbours + network_places {
                return Err(told(hello, line.wait(waiter, goes_first, free, now)));
            }
            inside.pop_heaviest().expect("a network has that weight").notify_one();
        }
        let turn = line.admit(waiter).map(|turn| (waiter, turn));
        sender.draw_on(self.shares.take(path[0], network_places));
        inside.push(&path, 1, leave);
        by_age.insert(path[2], path);
        let can_move = knows_line && citizen.is_some();
        let rests_until = if can_move { now } else { Instant::MAX };
        let mut place = Place { places: self.clone(), path, turn, rests_until, rest: REST };
        let is_crowded = can_move && (free <= 0 || crowding.excess(count + 1) > 0);
        let advice = is_crowded.then(|| place.ask_to_move(now));
        Ok((place, advice))
    }

    /// For a stream that has its place at a relay, and its actions' door here.
    pub fn give_share(&self, sender: &Sender) {
        sender.draw_on(self.shares.take(sender.origin.network(), self.bounds().network_places));
    }

    /// For one who may have a place, but not what a new stream costs yet. Returns the connection's last message.
    pub fn put_off(&self, sender: &Sender, hello: &Hello, now: Instant) -> Reply {
        let State { bounds, inside, bearing, line, .. } = &mut *self.state.lock();
        let free = borne(*bounds, bearing).players as i64 - inside.weight(&[]) as i64;
        line.hear(self.gap_max(), now);
        line.sweep(free, now);
        told(hello, line.wait(waiter_of(sender, hello), false, free, now))
    }

    /// For a hello that the gateway was not ready for. Its waiter has come back all the same.
    pub fn keep_turn(&self, sender: &Sender, hello: &Hello, now: Instant) {
        let line = &mut self.state.lock().line;
        line.hear(self.gap_max(), now);
        line.renew(waiter_of(sender, hello), now);
    }

    /// A new tick shows that the gateway runs and can be reached.
    pub fn handle_tick(&self, now: Instant) {
        self.state.lock().line.hear(self.gap_max(), now);
    }

    fn gap_max(&self) -> Duration {
        Duration::from_millis(self.tick_ms + QUIET_MS_MAX)
    }

    /// Takes what a round has done in this time. Returns how many streams were told to leave for that.
    pub fn handle_round(&self, pace: Pace, took: Duration) -> u64 {
        let state = &mut *self.state.lock();
        state.bearing.handle_round(pace, took);
        let (count, kept) = (state.inside.weight(&[]), state.bearing.streams(ROUND_PERCENT_KEPT));
        state.keep_only(if count > state.bearing.streams_max() { kept } else { count })
    }

    /// Tells up to so many streams to leave, and returns how many that were.
    pub fn send_away(&self, count: u64) -> u64 {
        let state = &mut *self.state.lock();
        state.keep_only(state.inside.weight(&[]).saturating_sub(count))
    }

    /// How many streams a round is known to serve in a tick. It takes any beyond those last, by age, so that those who
    /// may have to leave put none of the others behind.
    pub fn proven_streams(&self) -> usize {
        self.state.lock().bearing.proven_streams() as usize
    }

    pub fn attendance(&self, now: Instant) -> Attendance {
        let State { bounds, inside, bearing, line, crowding, .. } = &mut *self.state.lock();
        let (count, bounds) = (inside.weight(&[]), borne(*bounds, bearing));
        let free = bounds.players as i64 - count as i64;
        line.sweep(free, now);
        Attendance {
            places: bounds.players,
            places_with_reserve: bounds.streams,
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

impl State {
    /// Returns how many streams were told to leave.
    fn keep_only(&mut self, kept: u64) -> u64 {
        let Self { bounds, inside, by_age, .. } = self;
        let count = inside.weight(&[]);
        while inside.weight(&[]) > kept {
            let leave = if inside.weight_max() > bounds.network_places {
                inside.pop_heaviest()
            } else {
                inside.remove(&by_age.pop_last().expect("each stream has an age").1).pop()
            };
            leave.inspect(|leave| leave.notify_one());
        }
        count - inside.weight(&[])
    }
}

fn waiter_of(sender: &Sender, hello: &Hello) -> Waiter {
    (sender.origin, if let Follow::Citizen(id) = hello.follow { Some(id) } else { None })
}

fn told(hello: &Hello, wait: Wait) -> Reply {
    let knows_line = hello.version >= VERSION_WITH_LINE;
    if knows_line { Reply::Wait(wait) } else { Reply::Goodbye(Goodbye::Busy) }
}

fn borne(bounds: Bounds, bearing: &Bearing) -> Bounds {
    Bounds {
        players: bounds.players.min(bearing.real_streams(ROUND_PERCENT_OPEN)),
        streams: bounds.streams.min(bearing.streams(ROUND_PERCENT_OPEN)),
        ..bounds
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

    /// For a stream that the gateway turns out not to be ready for. Its player has its turn in line again.
    pub fn give_back(self, now: Instant) {
        if let Some((waiter, turn)) = self.turn {
            self.places.state.lock().line.restore(waiter, turn, now);
        }
    }

    fn ask_to_move(&mut self, now: Instant) -> Reply {
        self.rests_until = now + self.rest;
        self.rest *= 2;
        Reply::Crowded
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.places.state.lock();
        state.inside.remove(&self.path);
        state.by_age.remove(&self.path[2]);
    }
}
