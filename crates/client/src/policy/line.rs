//! The places that a client holds in the lines of full gateways.
//!
//! The client asks a few gateways and keeps the best place. A cheat can name any place and never let anybody in, so
//! a client that waits for long takes more places, ever more seldom.

use super::{LONG_AGO, Ms, NEVER};
use crate::Gateway;
use hollowmere_protocol::api::Wait;

const FIRST_LOOKS: i64 = 3;
/// Until the second place is taken. Each further one takes twice as long.
const LOOK_MS: Ms = 20_000;
const PLACES_MAX: usize = 6;
/// A return that gets no answer is repeated after this long, and so often.
const RETRY_MS: Ms = 3000;
const RETURNS_MAX: i64 = 3;
/// A gateway keeps a turn for 5 s beyond the time that it named. The calls that come before a return share this much.
const DELAY_MS_MAX: Ms = 4000;

struct Place {
    gateway: Gateway,
    /// `NEVER` at a new gateway that has named no place yet.
    ahead: i64,
    return_ms: Ms,
    return_at: Ms,
    /// Since the gateway last answered.
    returns: i64,
}

#[derive(Default)]
pub struct Line {
    places: Vec<Place>,
    looks: i64,
    looked_at: Ms,
    called_at: Ms,
}

impl Line {
    /// The places at which the client has a turn.
    fn named(&self) -> impl Iterator<Item = &Place> {
        self.places.iter().filter(|place| place.ahead < NEVER)
    }

    pub fn best(&self) -> Option<Gateway> {
        self.named().min_by_key(|place| place.ahead).map(|place| place.gateway)
    }

    pub fn has(&self, gateway: Gateway) -> bool {
        self.places.iter().any(|place| place.gateway == gateway)
    }

    pub fn handle_wait(&mut self, gateway: Gateway, ahead: i64, return_ms: Ms, now: Ms) {
        let return_ms = return_ms.clamp(Wait::RETURN_MS_MIN.into(), Wait::RETURN_MS_MAX.into());
        self.places.retain(|place| place.gateway != gateway);
        self.places.push(Place {
            gateway,
            ahead,
            return_ms,
            return_at: now + return_ms,
            returns: 0,
        });
        if self.looks < FIRST_LOOKS {
            let best = self.best();
            self.places.retain(|place| Some(place.gateway) == best);
        }
    }

    /// A gateway that is not ready keeps its line.
    pub fn handle_not_ready(&mut self, gateway: Gateway, now: Ms) {
        if let Some(place) = self.places.iter_mut().find(|place| place.gateway == gateway) {
            (place.return_at, place.returns) = (now + place.return_ms, 0);
        }
    }

    /// A new seat is the likeliest to have room, so a waiter asks there until it opens.
    pub fn handle_new(&mut self, gateway: Gateway) {
        let Some(worst) = self.places.iter().map(|place| place.ahead).max() else { return };
        self.places.retain(|place| place.gateway != gateway);
        if self.places.len() >= PLACES_MAX
            && let Some(at) = self.places.iter().position(|place| place.ahead == worst)
        {
            self.places.remove(at);
        }
        self.places.push(Place {
            gateway,
            ahead: NEVER,
            return_ms: LOOK_MS,
            return_at: LONG_AGO,
            returns: 0,
        });
    }

    /// When to dial next. `None` if the client is in no line.
    pub fn due_at(&self) -> Option<Ms> {
        let return_at = self.places.iter().map(|place| place.return_at).min()?;
        Some(return_at.min(match self.named().count().max(1) {
            _ if self.looks + 1 < FIRST_LOOKS => LONG_AGO,
            PLACES_MAX.. => NEVER,
            count => self.looked_at + (LOOK_MS << (count - 1)),
        }))
    }

    /// When a call that is still unanswered must give way, lest a turn lapse at a gateway that answers.
    pub fn urgent_at(&self) -> Ms {
        let answering = self.named().filter(|place| place.returns == 0);
        let share_ms = DELAY_MS_MAX / self.named().count().max(1) as Ms;
        answering.map(|place| place.return_at).fold(NEVER, Ms::min).max(self.called_at + share_ms)
    }

    /// The gateway to return to now, or `None` for a look at one more.
    pub fn take_turn(&mut self, now: Ms) -> Option<Gateway> {
        self.places.retain(|place| place.returns < RETURNS_MAX || now < place.return_at);
        self.called_at = now;
        // A turn lapses, so new seats and silent gateways wait for it.
        let due = self.places.iter_mut().filter(|place| place.return_at <= now);
        let Some(place) =
            due.min_by_key(|place| (place.ahead == NEVER, place.returns, place.return_at))
        else {
            (self.looks, self.looked_at) = (self.looks + 1, now);
            return None;
        };
        (place.return_at, place.returns) = (now + RETRY_MS, place.returns + 1);
        Some(place.gateway)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATER: Ms = Wait::RETURN_MS_MAX as Ms;

    #[test]
    fn new_seats_put_off_neither_a_turn_nor_a_look() {
        let mut line = Line { looks: FIRST_LOOKS, looked_at: -LOOK_MS, ..Line::default() };
        line.handle_wait(0, 0, LATER, 0);
        (1..6).for_each(|gateway| line.handle_new(gateway));
        line.handle_wait(0, 0, LATER, 0);
        assert_eq!(line.take_turn(LATER), Some(0));
        (1..6).for_each(|gateway| line.handle_not_ready(gateway, 0));
        assert_eq!(line.due_at(), Some(0));
    }

    #[test]
    fn a_gateway_that_answered_goes_before_one_that_did_not() {
        let mut line = Line { looks: FIRST_LOOKS, ..Line::default() };
        (0..2).for_each(|gateway| line.handle_wait(gateway, 0, LATER, 0));
        line.take_turn(LATER);
        assert_eq!(line.take_turn(LATER + RETRY_MS), Some(1), "a silent gateway goes first");
    }
}
