//! Where a stream that has nothing to do leaves its session and its socket, so that the audience can
//! send light updates without waking it.
//!
//! Only one of the two can write at a time, since the stream takes both back before it does anything.

use crate::{Gateway, Session, broadcast::Ticks, frame::Frame, socket::Writer};
use parking_lot::Mutex;
use std::ops::{Deref, DerefMut};
use tokio::sync::Notify;

/// A stream that is behind gets updates in one write until they are this long, which the kernel takes at once.
const WRITE_BYTES: usize = 48 << 10;

pub(crate) struct Seat {
    /// Tells the stream to send what is due.
    pub wake: Notify,
    address: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lent: Option<(Box<Session>, Writer)>,
    unsent: Option<Unsent>,
    /// What the address has paid for ahead, since all seats share the lock that paying takes.
    credit_bytes: u64,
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
        Self { wake: Notify::new(), address, state: Mutex::default() }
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
    pub fn deliver(&self, gateway: &Gateway, ticks: &Ticks, frame: &mut Frame) -> (u64, u64) {
        let State { lent, unsent, credit_bytes } = &mut *self.state.lock();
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
