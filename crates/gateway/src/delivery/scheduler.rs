//! Decides whose bytes go next, and when. It knows nothing of what they are.
//!
//! Nothing goes while the link has a queue. Then the order is: a write that has begun, the [`Round`], and the tickets of
//! each [`Class`] in turn. Within a class, networks share [fairly](Fair), and a cheap ticket passes the dear ones.
//! Only a class that was starved for a whole round goes ahead of that order, for a 16th of the bytes, and fates
//! for an eighth. Anybody can ask about fates, so they have no more than that ahead of others.

use super::{addresses::Addresses, round::Round};
use crate::Fair;
use hollowmere_host::{Budget, time::Instant};
use hollowmere_network::Uplink;
use std::{collections::VecDeque, time::Duration};

/// In a busy gateway, newcomers' first updates take at most a fifth of what the link has for players.
const NEW_DIVISOR: u64 = 5;
/// The share of a class that would starve, and also that of short replies, which take no ticket.
const SMALL_DIVISOR: u64 = 16;
const FATES_DIVISOR: u64 = 8;

/// What a ticket waits for. The first is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// The rest of what a running stream lacks.
    Finishing,
    /// All that a player inside lacks, if that has long whole scenes or named entities, or if a round passed it over.
    /// The same for one who resumes.
    Returning,
    /// A newcomer's first update.
    New,
    /// An answer about a player's fates, or a tick that a starved player has missed. Neither has surroundings.
    Fates,
    /// A tick of long ago, or an answer over HTTP.
    History,
}

impl Class {
    /// Whether a ticket of this class is served as soon as one of the other would be.
    pub fn covers(self, other: Self) -> bool {
        self == other || self < other && other != Self::Fates
    }
}

const CLASSES: [Class; 5] =
    [Class::Finishing, Class::Returning, Class::New, Class::Fates, Class::History];

pub(super) struct Ticket<T> {
    pub class: Class,
    /// Network, address and connection.
    pub path: [u64; 3],
    /// About how many bytes it is for.
    pub price: u64,
    pub holder: T,
}

pub(super) enum Job<S, T> {
    /// Write another piece of what this stream has begun.
    Flush(S),
    /// Serve these streams of the round that began then.
    Visit(Instant, Vec<S>),
    /// Serve the ticket, and call [`Scheduler::note_turn`].
    Turn(Turn, T),
    /// Ask again after so long, or when there is more to do.
    Wait(Option<Duration>),
}

#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub class: Class,
    is_early: bool,
}

pub(super) struct Scheduler<S, T> {
    uplink: Uplink,
    bytes_per_s: u64,
    /// The operator's rate saves up a second's worth. Tickets may use only the `spare` part of that, so the next round
    /// can still go at the pace of the link.
    rate: Budget,
    spare: Budget,
    newcomers: Budget,
    short: Budget,
    /// What the last tick's round took.
    round_bytes_per_s: u64,
    pub addresses: Addresses<T>,
    pub begun: VecDeque<S>,
    pub round: Option<Round<S>>,
    queues: [Queue<T>; CLASSES.len()],
    /// Since the last round began.
    spent: u64,
}

struct Queue<T> {
    tickets: Fair<Ticket<T>>,
    count: u64,
    /// The bytes that it got in its usual place since the last round began, and those for which it may go first.
    served: u64,
    owed: i64,
}

impl<S, T> Scheduler<S, T> {
    pub fn new(uplink: Uplink, bytes_per_s: u64, bytes_per_address_per_s: u64) -> Self {
        let queue = |_| Queue { tickets: Fair::default(), count: 0, served: 0, owed: 0 };
        let mut scheduler = Self {
            uplink,
            bytes_per_s,
            rate: Budget::per_second(bytes_per_s, bytes_per_s),
            spare: Budget::per_second(bytes_per_s, bytes_per_s * 2 / 5),
            newcomers: Budget::per_second(1, 0),
            short: Budget::per_second(1, 0),
            round_bytes_per_s: 0,
            addresses: Addresses::new(bytes_per_address_per_s),
            begun: VecDeque::new(),
            round: None,
            queues: CLASSES.map(queue),
            spent: 0,
        };
        scheduler.follow_the_link();
        scheduler
    }

    /// With few players inside there is little to protect, so newcomers may have what rounds twice as long would leave.
    fn newcomer_bytes_per_s(&self) -> u64 {
        let per_s = self.uplink.player_bytes_per_s();
        let unused = per_s.saturating_sub(2 * self.round_bytes_per_s);
        unused.max(per_s / NEW_DIVISOR).min(self.bytes_per_s)
    }

    /// While the pace climbs, only the operator's rate is known to be a limit.
    pub fn expected_newcomer_bytes_per_s(&self, now: Instant) -> u64 {
        if self.uplink.is_climbing(now) { self.bytes_per_s } else { self.newcomer_bytes_per_s() }
    }

    pub fn note_round(&mut self, bytes: u64, tick_length: Duration) {
        self.round_bytes_per_s = (bytes as f64 / tick_length.as_secs_f64()) as u64;
        self.follow_the_link();
    }

    fn follow_the_link(&mut self) {
        let per_s = self.newcomer_bytes_per_s();
        self.newcomers.change_to(Budget::per_second(per_s, per_s / 2));
        let per_s = self.uplink.player_bytes_per_s().min(self.bytes_per_s) / SMALL_DIVISOR;
        self.short.change_to(Budget::per_second(per_s, per_s));
    }

    pub fn begin_round(&mut self, round: Round<S>, now: Instant) {
        let spent = std::mem::take(&mut self.spent);
        for (class, queue) in CLASSES.into_iter().zip(&mut self.queues) {
            let share = spent / if class == Class::Fates { FATES_DIVISOR } else { SMALL_DIVISOR };
            let lacked = share.saturating_sub(std::mem::take(&mut queue.served));
            // A search or a run of old ticks has no ticket while it reads, and must not wait for a round each time.
            let owed_max = if queue.count > 0 || class == Class::Fates { share } else { 0 };
            queue.owed = (queue.owed + lacked as i64).min(owed_max as i64);
        }
        self.addresses.forget_idle(now);
        self.round = Some(round);
    }

    pub fn push(&mut self, ticket: Ticket<T>, now: Instant) {
        if self.addresses.is_free(ticket.path[1], now) {
            self.queues[ticket.class as usize].push(ticket);
        } else {
            self.addresses.park(ticket);
        }
    }

    /// Drops all tickets of this connection.
    pub fn cancel(&mut self, path: [u64; 3]) {
        self.addresses.cancel(path);
        for queue in &mut self.queues {
            queue.count -= queue.tickets.remove(&path).len() as u64;
        }
    }

    /// The tickets that wait for the link, and not for their own address.
    pub fn waiting(&self, class: Class) -> u64 {
        self.queues[class as usize].count
    }

    pub fn waiting_bytes(&self) -> u64 {
        self.queues.iter().map(|queue| queue.tickets.weight(&[])).sum()
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        !self.has_work_before(Class::History, now)
            && self.waiting(Class::New) == 0
            && self.addresses.wait(now).is_none()
    }

    /// Whether a new ticket of this class would have to wait for others.
    pub fn has_work_before(&self, class: Class, now: Instant) -> bool {
        let is_ahead = |&other: &Class| other == class || other < class && self.may_go(other, now);
        !self.begun.is_empty()
            || self.round.as_ref().is_some_and(Round::has_streams_left)
            || CLASSES.into_iter().filter(is_ahead).any(|class| self.waiting(class) > 0)
    }

    fn may_go(&self, class: Class, now: Instant) -> bool {
        self.waiting(class) > 0 && (class != Class::New || self.newcomers.debt(now).is_zero())
    }

    pub fn next(&mut self, now: Instant) -> Job<S, T> {
        loop {
            for ticket in self.addresses.unpark(now) {
                self.queues[ticket.class as usize].push(ticket);
            }
            let mut ready = CLASSES.into_iter().filter(|&class| self.may_go(class, now));
            let starved = ready.clone().find(|&class| self.queues[class as usize].owed > 0);
            let (first, is_visiting) =
                (ready.next(), self.round.as_ref().is_some_and(Round::has_streams_left));
            if first.is_none() && !is_visiting && self.begun.is_empty() {
                let newcomers = (self.waiting(Class::New) > 0).then(|| self.newcomers.debt(now));
                return Job::Wait(newcomers.into_iter().chain(self.addresses.wait(now)).min());
            }
            let debt = self.uplink.debt(now).max(self.rate.debt(now));
            if !debt.is_zero() {
                let is_climbing = self.uplink.is_climbing(now) && self.rate.debt(now).is_zero();
                self.round.iter_mut().for_each(|round| round.hold(debt, is_climbing, now));
                return Job::Wait(Some(debt));
            }
            if let Some(stream) = self.begun.pop_front() {
                return Job::Flush(stream);
            }
            let turn = match (starved, self.round.as_mut().filter(|_| is_visiting)) {
                (Some(class), _) => Turn { class, is_early: true },
                (None, Some(round)) => return Job::Visit(round.began, round.take()),
                _ if !self.spare.debt(now).is_zero() => {
                    return Job::Wait(Some(self.spare.debt(now)));
                }
                _ => Turn { class: first.expect("there is something to do"), is_early: false },
            };
            let queue = &mut self.queues[turn.class as usize];
            let ticket = queue.tickets.pop().expect("it was counted");
            queue.count -= 1;
            if self.addresses.debt(ticket.path[1], now).is_zero() {
                return Job::Turn(turn, ticket.holder);
            }
            self.addresses.park(ticket);
        }
    }

    /// The turn has made so many bytes, which are written now or in the next jobs.
    pub fn note_turn(&mut self, turn: Turn, bytes: u64, now: Instant) {
        let queue = &mut self.queues[turn.class as usize];
        if turn.is_early {
            queue.owed -= bytes as i64;
        } else {
            queue.served += bytes;
        }
        if turn.class == Class::New {
            self.follow_the_link();
            self.newcomers.spend(bytes, now);
        }
    }

    /// For bytes that pass all others. Fails in a flood of such.
    pub fn try_spend_short(&mut self, address: u64, bytes: u64, now: Instant) -> bool {
        let is_covered = self.short.try_spend(bytes, now);
        if is_covered {
            self.spend_at(address, bytes, now);
        }
        is_covered
    }

    pub fn spend_at(&mut self, address: u64, bytes: u64, now: Instant) {
        self.addresses.spend(address, bytes, now);
        self.spend(bytes, now);
    }

    /// For bytes that another scheduler has sent from what is spare of the operator's rate. Returns how long it must wait.
    pub fn lend(&mut self, bytes: u64, now: Instant) -> Duration {
        self.rate.spend(bytes, now);
        self.spare.spend(bytes, now);
        self.spare.debt(now)
    }

    /// For every byte that is written, whether or not it had to wait.
    pub fn spend(&mut self, bytes: u64, now: Instant) {
        self.uplink.spend(bytes, now);
        self.rate.spend(bytes, now);
        self.spare.spend(bytes, now);
        self.spent += bytes;
    }
}

impl<T> Queue<T> {
    fn push(&mut self, ticket: Ticket<T>) {
        self.count += 1;
        self.tickets.push(&{ ticket.path }, ticket.price.max(1), ticket);
    }
}

#[cfg(test)]
mod tests;
