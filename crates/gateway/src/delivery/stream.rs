//! One player's stream: what it lacks, and what of that may be made now.
//!
//! A *running* stream gets its light updates from each round. Anything dearer needs a *turn*, which is for all the ticks
//! that the stream lacks by then. If streams paid tick by tick, they would share a full link evenly, and none would catch up.

use super::{
    outbox::{Outbox, Wire},
    scheduler::Class,
};
use crate::{
    Ended, Frame, Next, Session, Ticks,
    broadcast::Snapshot,
    session::{LIGHT_SCENE_BYTES_MAX, MISSED_TICKS_MAX, OwnPast},
};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    Tick,
    api::{Refusal, Reply},
    named::NamedState,
};
use parking_lot::Mutex;
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};
use tokio::sync::Notify;

/// A stream that is behind gets updates in one write until they are this long, which the kernel takes at once.
const WRITE_BYTES: usize = 48 << 10;
/// The least that a ticket is taken to be for: a certificate and a proof.
const PRICE_MIN: u64 = 400;

pub(crate) struct Stream {
    /// Network, address and connection.
    pub(super) path: [u64; 3],
    /// Tells the stream's conversation that there is [`News`].
    pub wake: Notify,
    is_running: AtomicBool,
    /// How many usual updates each of the last that a round made was as long as.
    pub(super) weight: AtomicU64,
    pub state: Mutex<State>,
}

pub(crate) struct State {
    pub session: Session,
    /// Until its source has confirmed which tick is the newest, a newcomer gets only heartbeats.
    pub is_confirming: bool,
    pub(super) outbox: Outbox,
    /// Refusals that go ahead of the next write, and so cost none of their own.
    pub(super) postponed: Vec<Refusal>,
    /// Its class, and since when the stream has waited.
    pub(super) ticket: Option<(Class, Instant)>,
    /// Whether it has had to wait for a turn since it last ran.
    pub(super) is_starved: bool,
    /// The newest tick at its last turn.
    turn_through: Option<Tick>,
    /// The price with which it counts among the logins, until its first turn.
    pub(super) login: Option<u64>,
    /// What its address has paid for ahead, since all streams share the lock that paying takes.
    pub(super) credit_bytes: u64,
    pub(super) errand: Option<Errand>,
    /// What history gave for a tick, and a Unix time in milliseconds that had passed by then.
    past: Option<Box<(Tick, Option<OwnPast>, u64)>>,
    names: Option<Box<Names>>,
}

#[derive(Default)]
struct Names {
    sent: Arc<NamedState>,
    proved: Option<(Tick, Arc<NamedState>)>,
}

/// What may take a disk, and so is left to the stream's conversation.
#[derive(Clone, Copy)]
pub(crate) enum Errand {
    ReadPast(Tick),
    ProveNames(Tick),
}

/// What a conversation must act on.
pub(crate) struct News {
    pub errand: Option<Errand>,
    /// The wire takes no more for now.
    pub is_blocked: bool,
    /// Too many replies wait for the player to be listened to.
    pub is_stuffed: bool,
}

/// Why no more was put into a frame.
pub(super) enum Stop {
    Done,
    Errand(Errand),
    Ticket,
}

impl Stream {
    pub fn new(path: [u64; 3], session: Session, wire: Box<dyn Wire>) -> Arc<Self> {
        let state = State {
            session,
            is_confirming: false,
            outbox: Outbox::new(wire),
            postponed: Vec::new(),
            ticket: None,
            is_starved: false,
            turn_through: None,
            login: None,
            credit_bytes: 0,
            errand: None,
            past: None,
            names: None,
        };
        let (wake, is_running, weight) = (Notify::new(), false.into(), 1.into());
        Arc::new(Self { path, wake, is_running, weight, state: state.into() })
    }

    pub(super) fn is_running(&self) -> bool {
        self.is_running.load(Relaxed)
    }

    /// The stream needs a turn before it gets surroundings again.
    pub(super) fn stop_running(&self) {
        self.is_running.store(false, Relaxed);
    }

    /// On a full link, lower classes are served first. Updates of about the same length have the same class,
    /// and a stream that is not running has the lowest.
    pub(super) fn weight_class(&self) -> Option<u32> {
        self.is_running().then(|| self.weight.load(Relaxed).ilog2())
    }

    pub fn take_news(&self) -> Result<News, Ended> {
        let State { outbox, errand, .. } = &mut *self.state.lock();
        let (is_blocked, is_stuffed) = (outbox.is_blocked(), outbox.is_stuffed());
        outbox.ended().map_or(Ok(News { errand: errand.take(), is_blocked, is_stuffed }), Err)
    }

    pub(super) fn begin_turn(&self, state: &mut State, recent: &dyn Ticks) {
        state.session.keep_up(recent);
        let ticks = state.session.in_memory(recent);
        state.turn_through = ticks.map(|(_, newest)| newest);
        state.is_starved &= ticks.is_none();
        // One that is still in history needs another turn when it has left that.
        self.is_running.store(ticks.is_some() || !state.session.lacks_ticks(recent), Relaxed);
    }

    /// Adds what is due and allowed. Returns how many updates that were, and what the stream needs next.
    pub(super) fn fill(
        &self,
        state: &mut State,
        frame: &mut Frame,
        ticks: &Snapshot,
        has_ticket: bool,
    ) -> (u64, Stop) {
        let (recent, mut count) = (&*ticks.recent, 0);
        if state.is_confirming {
            return (count, Stop::Done);
        }
        loop {
            let is_tick_next = !state.session.lacks_handover();
            if let Some((tick, _)) = state.session.in_memory(recent).filter(|_| is_tick_next) {
                if state.lacks_names(tick) {
                    return (count, Stop::Errand(Errand::ProveNames(tick)));
                }
                if frame.len() >= WRITE_BYTES {
                    return (count, Stop::Ticket);
                }
                let is_plain = state.names.is_none();
                let has_turn = self.is_running() && Some(tick) <= state.turn_through;
                let may_be_light = is_plain && (self.is_running() || !state.session.can_be_heavy());
                if may_be_light && state.session.push_usual(frame, ticks) {
                    count += 1;
                    continue;
                }
                let is_light =
                    || state.session.new_scenes_length(recent) <= Some(LIGHT_SCENE_BYTES_MAX);
                if !(has_turn || may_be_light && is_light()) {
                    self.stop_running();
                    return (count, Stop::Ticket);
                }
            }
            let reply = match state.session.poll(recent) {
                Next::Idle => return (count, Stop::Done),
                Next::Send(reply) => reply,
                Next::Past(tick) if state.past.as_ref().is_none_or(|past| past.0 != tick) => {
                    state.past = None;
                    return (count, Stop::Errand(Errand::ReadPast(tick)));
                }
                Next::Past(_) if !has_ticket => return (count, Stop::Ticket),
                Next::Past(_) => {
                    let (tick, past, unix_ms) = *state.past.take().expect("it was just there");
                    let reply = state.session.handle_own_past(tick, past, recent, unix_ms);
                    let Some(reply) = reply else { continue };
                    reply
                }
            };
            count += u64::from(matches!(reply, Reply::Update(_)));
            if !state.push(frame, reply) {
                return (count, Stop::Done);
            }
        }
    }

    /// Of the ticket that the stream needs.
    pub(super) fn class(&self, state: &State, recent: &dyn Ticks) -> Class {
        if !state.outbox.is_empty() {
            Class::Finishing
        } else if let Some(past) = &state.past
            && state.session.in_memory(recent).is_none()
        {
            let is_lately = recent.newest_tick() <= Some(past.0.saturating_add(MISSED_TICKS_MAX));
            match is_lately {
                true if state.is_starved && state.session.citizen().is_some() => Class::Fates,
                true => Class::Returning,
                false => Class::History,
            }
        } else if self.is_running() {
            Class::Finishing
        } else if state.login.is_some() {
            Class::New
        } else {
            Class::Returning
        }
    }
}

impl State {
    pub(super) fn price(&self, recent: &dyn Ticks) -> u64 {
        PRICE_MIN.max(self.session.lacking_bytes(recent) as u64)
    }

    pub fn handle_past(&mut self, tick: Tick, past: Option<OwnPast>, unix_ms: u64) {
        self.past = Some((tick, past, unix_ms).into());
    }

    /// A turn would be wasted before a relay has fetched the citizen.
    pub(super) fn unfetched(&self, recent: &dyn Ticks) -> Option<Errand> {
        let is_read = |&tick: &Tick| self.past.as_ref().is_some_and(|past| past.0 == tick);
        let tick = self.session.unfetched(recent).filter(|tick| !is_read(tick));
        tick.filter(|_| self.outbox.is_empty()).map(Errand::ReadPast)
    }

    /// The player has given a new list.
    pub fn rename(&mut self, names_any: bool) {
        let sent = self.names.take().unwrap_or_default().sent;
        self.names = names_any.then(|| Names { sent, proved: None }.into());
    }

    pub fn handle_names(&mut self, tick: Tick, proved: Arc<NamedState>) {
        if let Some(names) = &mut self.names {
            names.proved = Some((tick, proved));
        }
    }

    /// Whether the stream names anything that is not yet proved for this tick.
    pub(super) fn lacks_names(&self, tick: Tick) -> bool {
        self.names.as_ref().is_some_and(|it| it.proved.as_ref().is_none_or(|it| it.0 != tick))
    }

    /// Returns false if the reply was a goodbye, which the conversation says as it ends.
    pub(super) fn push(&mut self, frame: &mut Frame, reply: Reply) -> bool {
        match (&reply, &mut self.names) {
            (&Reply::Goodbye(goodbye), _) => {
                self.outbox.send(frame, usize::MAX);
                self.outbox.end(Ended::With(goodbye));
                return false;
            }
            (Reply::Update(update), Some(names)) => {
                let tick = update.certificate.header.tick;
                if let Some((_, proved)) = names.proved.take_if(|it| it.0 == tick) {
                    let before = frame.len();
                    frame.push_reply(&Reply::Named(proved.changes_since(&names.sent)));
                    self.session.note_named_bytes(frame.len() - before);
                    names.sent = proved;
                }
            }
            _ => {}
        }
        frame.push_reply(&self.session.pack(reply));
        true
    }

    pub(super) fn push_postponed(&mut self, frame: &mut Frame) {
        for refusal in self.postponed.drain(..) {
            frame.push_reply(&Reply::Refusal(refusal));
        }
    }
}
