//! Where a stream that has nothing to do leaves its session and its socket, so that the audience can
//! send light updates without waking it.
//!
//! Only one of the two can write at a time, since the stream takes both back before it does anything.

use crate::{
    Gateway, Pace, Session, broadcast::Ticks, frame::Frame, limits::UPDATE_BYTES, socket::Writer,
};
use parking_lot::Mutex;
use std::{
    ops::{Deref, DerefMut},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::sync::Notify;

/// A stream that is behind gets updates in one write until they are this long, which the kernel takes at once.
const WRITE_BYTES: usize = 48 << 10;

pub(crate) struct Seat {
    /// Tells the stream to send what is due.
    pub wake: Notify,
    address: u64,
    /// Rounds only wake such a stream, until it has paid for all that it lacks.
    awaits_link: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lent: Option<(Box<Session>, Writer)>,
    unsent: Option<Unsent>,
    /// What the address has paid for ahead, since all seats share the lock that paying takes.
    credit_bytes: u64,
    /// How many usual updates each of the last that a round made was as long as.
    weight: u64,
}

/// Updates that were made, and that the stream must send before anything else.
pub(crate) enum Unsent {
    /// The address is over its rate.
    Unpaid(Frame),
    /// The kernel took only so many bytes.
    Begun(Frame, usize),
}

/// A stream's session, which is away between [`Seat::lend`] and [`Seat::take_back`].
pub(crate) struct Lendable(Option<Box<Session>>);

impl Seat {
    pub fn new(address: u64) -> Self {
        Self { wake: Notify::new(), address, awaits_link: false.into(), state: Mutex::default() }
    }

    /// For a seat that a round did not reach, since the link was full.
    pub fn pass_over(&self) {
        self.set_awaits_link(true);
        self.wake.notify_one();
    }

    pub fn awaits_link(&self) -> bool {
        self.awaits_link.load(Relaxed)
    }

    pub fn set_awaits_link(&self, awaits_link: bool) {
        self.awaits_link.store(awaits_link, Relaxed);
    }

    /// On a full link, lower classes are served first. Updates of about the same length have the same class,
    /// and a stream that is only woken has the lowest.
    pub fn weight_class(&self) -> Option<u32> {
        (!self.awaits_link()).then(|| self.state.lock().weight.max(1).ilog2())
    }

    pub fn lend(&self, session: &mut Lendable, writer: Writer) {
        self.state.lock().lent = session.0.take().map(|session| (session, writer));
    }

    pub fn take_back(&self, session: &mut Lendable) -> Option<Unsent> {
        let mut state = self.state.lock();
        session.0 = Some(state.lent.take()?.0);
        state.unsent.take()
    }

    /// Sends the light updates that are due, and wakes the stream for anything else. `frame` is room to work in.
    /// Returns the number of updates, and the bytes for which the caller has to pay the rate in all.
    pub fn deliver(
        &self,
        gateway: &Gateway,
        ticks: &Ticks,
        frame: &mut Frame,
        pace: &mut Pace,
    ) -> (u64, u64) {
        if self.awaits_link() {
            pace.trailing += 1;
            self.wake.notify_one();
            return (0, 0);
        }
        pace.streams += 1;
        let State { lent, unsent, credit_bytes, weight } = &mut *self.state.lock();
        let (mut count, mut bytes, mut is_served) = (0, 0, false);
        if let Some((session, writer)) = lent.as_mut().filter(|_| unsent.is_none()) {
            while frame.len() < WRITE_BYTES && session.push_light(frame, ticks) {
                count += 1;
            }
            let length = frame.len() as u64;
            if length > *credit_bytes {
                let sum = length + gateway.config.limits.stream_credit_bytes();
                let is_paid = gateway.player_bytes.try_pay_at_address(self.address, sum);
                *credit_bytes += if is_paid { sum } else { 0 };
            }
            if length > *credit_bytes {
                *unsent = Some(Unsent::Unpaid(frame.clone()));
            } else if count > 0 {
                (*credit_bytes, bytes) = (*credit_bytes - length, length);
                let updates = ((length + UPDATE_BYTES / 2) / UPDATE_BYTES).max(count);
                (*weight, pace.extra_updates) = (updates / count, pace.extra_updates + updates - 1);
                let written = writer.try_send(frame);
                *unsent = (written < frame.len()).then(|| Unsent::Begun(frame.clone(), written));
                is_served = unsent.is_none() && !session.is_behind(&ticks.recent);
            }
            frame.clear();
        }
        if !is_served {
            self.wake.notify_one();
        }
        (count, bytes)
    }
}

impl From<Session> for Lendable {
    fn from(session: Session) -> Self {
        Self(Some(session.into()))
    }
}

impl Deref for Lendable {
    type Target = Session;

    fn deref(&self) -> &Session {
        self.0.as_ref().expect("a stream takes its session back before it does anything")
    }
}

impl DerefMut for Lendable {
    fn deref_mut(&mut self) -> &mut Session {
        self.0.as_mut().expect("a stream takes its session back before it does anything")
    }
}
