//! What the client says of the world: live, behind or halted.

use super::{Client, small};
use crate::{Event, Health, Instant, Now, UnixMs, present::Present};
use hollowmere_protocol::{Tick, api::Follow};
use std::time::Duration;

/// The world's own promise: with a quorum, no tick takes longer.
const LATE: Duration = Duration::from_secs(2);
/// Witnesses count as answering for this long after one said that it is not ready. A client retries every 2 s.
const TURNED_AWAY: Duration = Duration::from_secs(10);

impl Client {
    pub(super) fn find_health(&mut self, now: Now) {
        let is_answered = !self.policy.is_silent(small(now.instant.as_ms()));
        // What was said before our own network went down says nothing of the world now.
        if !is_answered {
            self.stalled.clear();
        }
        // One witness that has no new tick may be cut off.
        let is_halted = self.policy.opinions_among(&self.stalled)
            > usize::from(!self.policy.has_asked_around());
        let is_turned_away = self.turned_away_at.is_some_and(|at| now.instant < at + TURNED_AWAY);
        let health = match self.seen {
            Some(_) if now.instant < self.live_until() => Health::Live,
            Some(_) if self.awaits_first_proof() => Health::Connecting,
            Some(_) if now.instant < self.seen_at + LATE => Health::CatchingUp,
            _ if self.policy.is_line_halted() => Health::Halted,
            _ if self.place_in_line().is_some() => Health::Connecting,
            Some(_) if is_halted => Health::Halted,
            None if is_turned_away && now.instant >= self.seen_at + LATE => Health::Halted,
            _ => Health::Connecting,
        };
        if std::mem::replace(&mut self.health, health) == health {
            return;
        }
        // Only a current tick shows that the client knows of every slot that was added.
        if health == Health::Live && self.lacks_slot() {
            return self.end(Health::NotInWorld);
        }
        self.events.push_back(Event::Health(health));
    }

    fn lacks_slot(&self) -> bool {
        matches!(self.follow(), Follow::Citizen(id) if self.founding.world.may_be_slot(id)
            && !self.founding.committees.newest().slots().contains(id))
    }

    /// Whether ticks keep coming at the world's pace and are all old by the wall clock. Either that clock is ahead or
    /// the witness keeps the client behind, and only a [proof of the present](Self::handle_present) can tell which.
    pub fn doubts_its_clock(&self) -> bool {
        let is_ticking = matches!(self.health, Health::Live | Health::CatchingUp);
        is_ticking
            && !self.is_gaining
            && self.next_boundary() + LATE < self.seen_at + self.founding.tick_length()
    }

    /// From now on the wall clock alone makes no tick pass for the present, since it may be behind. The caller must
    /// fetch a proof whenever the client [wants one](Self::wants_proof). A [`Player`](crate::Player) does both.
    pub fn require_proof(&mut self) {
        self.present = Present::Unproved;
    }

    /// Whether a [proof of the present](Self::handle_present) could make or keep this client live, or keep its turn in line.
    pub fn wants_proof(&self) -> bool {
        let stays_behind = self.health == Health::CatchingUp && !self.is_gaining;
        let waits_unproved = self.seen.is_none()
            && matches!(self.present, Present::Unproved)
            && self.place_in_line().is_some();
        self.awaits_first_proof() || stays_behind || self.doubts_its_clock() || waits_unproved
    }

    fn awaits_first_proof(&self) -> bool {
        matches!(self.present, Present::Unproved)
            && self.seen.is_some()
            && self.now.instant < self.next_boundary() + LATE
    }

    /// Takes what [`prove_present`](crate::prove_present) returned to a call at `asked_at`.
    pub fn handle_present(&mut self, newest: Tick, asked_at: Instant, now: Now) {
        self.present = Present::Proved { newest, asked_at };
        self.handle_timeout(now);
    }

    /// Takes a tick that a proof of the present shows the world to have reached. Actions that are signed while the
    /// stream is far behind then count their life from there.
    pub fn handle_reached(&mut self, tick: Tick, now: Now) {
        self.reached = Some((tick, now.instant));
    }

    pub(super) fn health_changes_at(&self) -> Instant {
        match self.health {
            Health::Live => self.live_until(),
            Health::CatchingUp => self.seen_at + LATE,
            Health::Connecting | Health::Halted | Health::TwoChains | Health::NotInWorld => {
                Instant::MAX
            }
        }
    }

    /// A new tick has come at this age.
    pub(super) fn note_age(&mut self, age: Duration) {
        self.is_gaining = age >= LATE && age + self.founding.tick_length() / 4 < self.age_least;
        self.age_least = if age < LATE { Duration::MAX } else { self.age_least.min(age) };
        self.stalled.clear();
    }

    fn next_boundary(&self) -> Instant {
        let next = self.seen.as_ref().map_or(Tick(0), |seen| seen.tick() + 1);
        let by_wall = self.now.instant_at(UnixMs(self.founding.boundary_ms(next)));
        // No tick comes before its boundary, so a slow clock cannot put the next one off.
        by_wall.min(self.seen_at + self.founding.tick_length())
    }

    fn live_until(&self) -> Instant {
        let tick_length = self.founding.tick_length();
        let seen = (self.last_tick().unwrap_or_default(), self.seen_at);
        self.present.fresh_until(seen, tick_length, tick_length + LATE, self.next_boundary() + LATE)
    }
}
