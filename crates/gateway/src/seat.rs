//! Where a stream that has nothing to do leaves its session and its socket, so that the audience can
//! send the usual update without waking it.
//!
//! Only one of the two can write at a time, since the stream takes both back before it does anything.

use crate::{
    Gateway, Recent, Session,
    broadcast::Broadcast,
    frame::Frame,
    session::Prepared,
    socket::{Unsent, Writer},
};
use parking_lot::Mutex;
use std::{
    ops::{Deref, DerefMut},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};
use tokio::sync::Notify;

pub(crate) struct Seat {
    /// Tells the stream to send what is due.
    pub wake: Notify,
    address: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lent: Option<(Box<Session>, Writer)>,
    /// To be prepared as soon as the session is lent.
    upcoming: Weak<Broadcast>,
    prepared: Option<Prepared>,
    unsent: Option<Unsent>,
}

/// A stream's session, which is away between [`Seat::lend`] and [`Seat::take_back`].
pub(crate) struct Lendable(Option<Box<Session>>);

impl Seat {
    pub fn new(address: u64) -> Self {
        Self { wake: Notify::new(), address, state: Mutex::default() }
    }

    pub fn lend(&self, gateway: &Gateway, session: &mut Lendable, writer: Writer) {
        let state = &mut *self.state.lock();
        state.lent = session.0.take().map(|session| (session, writer));
        state.prepare(gateway);
    }

    /// Returns what the socket did not take of an update. That must be sent before anything else.
    pub fn take_back(&self, session: &mut Lendable) -> Option<Unsent> {
        let mut state = self.state.lock();
        session.0 = Some(state.lent.take()?.0);
        state.unsent.take()
    }

    /// Makes the update of a tick that is not certified yet.
    pub fn prepare(&self, gateway: &Gateway, upcoming: &Arc<Broadcast>) {
        let state = &mut *self.state.lock();
        state.upcoming = Arc::downgrade(upcoming);
        state.prepare(gateway);
    }

    /// For a stream that was at work when its turn came.
    pub fn take_prepared(&self, recent: &Recent) -> Option<Prepared> {
        self.state.lock().prepared.take_if(|it| it.is_of_the_newest(recent))
    }

    /// Sends the usual update, or else wakes the stream. Returns the bytes that the caller has to pay for.
    pub fn deliver(&self, gateway: &Gateway, newest: Option<&Broadcast>, recent: &Recent) -> u64 {
        let state = &mut *self.state.lock();
        let Some((frame, writer)) = state.release(self.address, gateway, newest, recent) else {
            self.wake.notify_one();
            return 0;
        };
        let length = frame.len() as u64;
        state.unsent = writer.try_send(frame);
        if state.unsent.is_some() {
            self.wake.notify_one();
        }
        length
    }
}

impl State {
    fn prepare(&mut self, gateway: &Gateway) {
        if let Some((session, _)) = &self.lent
            && let Some(upcoming) = std::mem::take(&mut self.upcoming).upgrade()
        {
            self.prepared = session.prepare(&upcoming);
            gateway.counters.updates_prepared.fetch_add(self.prepared.is_some().into(), Relaxed);
        }
    }

    fn release(
        &mut self,
        address: u64,
        gateway: &Gateway,
        newest: Option<&Broadcast>,
        recent: &Recent,
    ) -> Option<(Frame, &Writer)> {
        let (session, writer) = self.lent.as_mut().filter(|_| self.unsent.is_none())?;
        let ready = self.prepared.take().filter(|it| it.is_of_the_newest(recent));
        let was_ready = ready.is_some();
        let prepared = ready.or_else(|| session.prepare(newest?))?;
        let pay = |length| gateway.player_bytes.try_pay_at_address(address, length as u64);
        let frame = session.release(prepared, recent, pay)?;
        gateway.counters.updates.fetch_add(1, Relaxed);
        gateway.counters.updates_released.fetch_add(was_ready.into(), Relaxed);
        gateway.counters.bytes_sent.fetch_add(frame.len() as u64, Relaxed);
        Some((frame, writer))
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
