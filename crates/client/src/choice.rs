//! Which witness to try next: after trouble, or in the search for a near one.
//!
//! The caller's order is random, and a witness has no say in it. The search goes through that order and stops at the
//! first witness that is near, so players spread evenly over the near ones, and being nearer still draws nobody.
//! Nearness is only ever a round trip that this client timed. Every near witness may be a cheat, so one that the
//! client left is never sought again, and each departure doubles the time for which nearness counts for nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A place in the caller's list of addresses.
pub type Gateway = usize;

/// A tenth of the usual tick. No search can gain more than this on a witness that is so near.
pub const NEAR: Duration = Duration::from_millis(60);
/// Round trips that differ by no more than this count as equal.
const MARGIN: Duration = Duration::from_millis(30);
/// For a player who has no witness near. This many nearly always include one of the nearest quarter.
const PROBES_MAX: u32 = 16;
/// The search rests for this many timely ticks after the first departure, and at most 512 times as long.
const REST_TICKS: u32 = 8;
const DOUBLINGS_MAX: u32 = 9;

pub struct Choice {
    order: Vec<Gateway>,
    liars: Vec<Gateway>,
    /// Those that the client left because of trouble.
    left: BTreeSet<Gateway>,
    turn: usize,
    /// Of those that were measured. `Duration::MAX` for one that gave no answer, or did not keep up.
    round_trips: BTreeMap<Gateway, Duration>,
    /// Since the last departure.
    probes: u32,
    departures: u32,
    rest_ticks: u32,
    /// Whether the next try after trouble goes by nearness. Only one in a row does.
    prefers_near: bool,
}

pub fn is_nearer(round_trip: Duration, other: Duration) -> bool {
    round_trip.saturating_add(MARGIN) < other
}

impl Choice {
    pub fn new(order: Vec<Gateway>) -> Self {
        assert!(!order.is_empty(), "a client needs at least one gateway");
        let (liars, left, round_trips) = Default::default();
        Self {
            order,
            liars,
            left,
            turn: 0,
            round_trips,
            probes: 0,
            departures: 0,
            rest_ticks: 0,
            prefers_near: false,
        }
    }

    /// A newcomer owes nothing to whoever had this place before it.
    pub fn add(&mut self, gateway: Gateway) {
        if !self.order.contains(&gateway) {
            self.order.push(gateway);
        }
        self.liars.retain(|&liar| liar != gateway);
        self.left.remove(&gateway);
        self.round_trips.remove(&gateway);
    }

    pub fn count(&self) -> usize {
        self.order.len()
    }

    /// After trouble: the nearest that is known, and then each in turn, so that a run of bad witnesses is no longer
    /// than chance makes it. A liar comes last, and the own gateway only if there is no other: its link may have died
    /// unseen.
    pub fn next(&mut self, own: Option<Gateway>) -> Gateway {
        if std::mem::take(&mut self.prefers_near)
            && let Some(nearest) = self.nearest(own)
        {
            self.send_back(nearest);
            return nearest;
        }
        let count = self.order.len();
        let turns = (self.turn..self.turn + count).map(|turn| turn % count);
        let rank = |gateway| (Some(gateway) == own, self.liars.contains(&gateway));
        let turn = turns.min_by_key(|&turn| rank(self.order[turn])).expect("there is a gateway");
        self.turn = turn + 1;
        self.order[turn]
    }

    /// The first in turn of those that are about as near as the nearest.
    fn nearest(&self, own: Option<Gateway>) -> Option<Gateway> {
        let known = self.others(own).filter_map(|it| Some((it, *self.round_trips.get(&it)?)));
        let mut known = known.filter(|&(_, round_trip)| round_trip < Duration::MAX);
        let least = known.clone().map(|(_, round_trip)| round_trip).min()?;
        known.find(|&(_, round_trip)| !is_nearer(least, round_trip)).map(|(gateway, _)| gateway)
    }

    /// The first in turn that is known to be nearer than the own gateway, which is `round_trip` away, or else may be.
    pub fn worth_probing(&self, own: Gateway, round_trip: Duration) -> Option<Gateway> {
        let is_known_nearer =
            |it: &Gateway| self.round_trips.get(it).is_some_and(|&its| is_nearer(its, round_trip));
        let is_unknown = |it: &Gateway| !self.round_trips.contains_key(it);
        let mut others = self.others(Some(own));
        let found = others.clone().find(is_known_nearer).or_else(|| others.find(is_unknown));
        found.filter(|_| self.probes < PROBES_MAX)
    }

    fn others(&self, own: Option<Gateway>) -> impl Iterator<Item = Gateway> + Clone {
        let (before, after) = self.order.split_at(self.turn);
        let is_other = move |it: &Gateway| {
            Some(*it) != own && !self.liars.contains(it) && !self.left.contains(it)
        };
        after.iter().chain(before).copied().filter(is_other)
    }

    /// A gateway that is taken out of turn comes last in the round, as if this had been its turn.
    pub fn send_back(&mut self, gateway: Gateway) {
        self.order.rotate_left(std::mem::take(&mut self.turn));
        self.order.retain(|&other| other != gateway);
        self.order.push(gateway);
    }

    /// Makes it the next after trouble.
    pub fn bring_forward(&mut self, gateway: Gateway) {
        self.send_back(gateway);
        (self.turn, self.prefers_near) = (self.order.len() - 1, false);
    }

    pub fn set_round_trip(&mut self, gateway: Gateway, round_trip: Duration) {
        self.round_trips.insert(gateway, round_trip);
    }

    pub fn pass_over(&mut self, gateway: Gateway) {
        self.set_round_trip(gateway, Duration::MAX);
    }

    /// A gateway is passed over until it has answered its probe.
    pub fn handle_probe(&mut self, gateway: Gateway) {
        self.pass_over(gateway);
        self.probes += 1;
    }

    pub fn handle_lie(&mut self, gateway: Gateway) {
        if !self.liars.contains(&gateway) {
            self.liars.push(gateway);
        }
    }

    /// The client has left its own gateway because of trouble.
    pub fn handle_departure(&mut self, gateway: Gateway) {
        self.left.insert(gateway);
        self.probes = 0;
        self.rest_ticks = REST_TICKS << self.departures;
        self.departures = (self.departures + 1).min(DOUBLINGS_MAX);
    }

    /// Returns whether the search may go on.
    pub fn handle_timely_tick(&mut self) -> bool {
        self.rest_ticks = self.rest_ticks.saturating_sub(1);
        self.prefers_near = self.rest_ticks == 0;
        self.prefers_near
    }
}
