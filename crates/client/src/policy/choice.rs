//! Which witness to try next: after trouble, or in the search for a near one.
//!
//! The caller's order is random, and a witness has no say in it. Only a client whose witness is far searches, and it
//! moves once: to the first witness in that order that is near, or after a few probes to the nearest of those. So
//! players spread evenly over the near ones, and being nearer still draws nobody.
//! Nearness is only ever a round trip that this client timed. Every near witness may be a cheat, so one that the
//! client left is never sought again, and each departure doubles the time for which nearness counts for nothing.

use super::{LONG_AGO, Ms, NEVER};
use crate::Gateway;
use std::collections::{BTreeMap, BTreeSet};

/// A tenth of the usual tick. No search can gain more than this on a witness that is so near.
pub const NEAR_MS: Ms = 60;
/// Beyond this a near witness would take 100 ms off each wait, which is worth a search and a move.
const FAR_MS: Ms = 160;
/// Round trips that differ by no more than this count as equal.
const MARGIN_MS: Ms = 30;
/// For a player who has no witness near. Nine times in ten, this many include one of the nearest quarter.
const PROBES_MAX: i64 = 8;
/// How many more may return to the best of those.
const SECOND_LOOKS: i64 = 2;
/// The search rests for this many timely ticks after the first departure, and at most 512 times as long.
const REST_TICKS: i64 = 8;
const DOUBLINGS_MAX: i64 = 9;
/// So many gateways are tried in a row without a wait, so their order hardly matters.
pub const FREE_TRIES_MAX: i64 = 8;

#[derive(Default)]
pub struct Choice {
    /// The one that has waited longest for its turn comes first.
    order: Vec<Gateway>,
    pub liars: BTreeSet<Gateway>,
    /// Those that the client left because of trouble.
    left: BTreeSet<Gateway>,
    /// Those that were added, and have not yet been the client's own.
    pub newcomers: BTreeSet<Gateway>,
    /// Of those that were measured. `NEVER` for one that gave no answer, or did not keep up.
    pub round_trips_ms: BTreeMap<Gateway, Ms>,
    /// After a departure, only those count whose results are still of use.
    probes: i64,
    /// Whether the last probe went to a gateway that had been measured before.
    is_second_look: bool,
    departures: i64,
    rest_ticks: i64,
    /// Whether the next try goes by nearness. Only one in a row does.
    prefers_near: bool,
}

impl Choice {
    pub fn new(order: Vec<Gateway>) -> Self {
        Self { order, ..Self::default() }
    }

    /// A newcomer owes nothing to whoever had this place before it.
    ///
    /// Newcomers come by seat, and neighbours may fail together. So in a long order, `luck` gives each its turn.
    pub fn add(&mut self, gateway: Gateway, luck: i64) {
        if !self.order.contains(&gateway) {
            let count = self.count();
            let lot = (512 * (luck + 1) + count).pow(2) % 65_521;
            let place = if count < FREE_TRIES_MAX { count } else { 1 + lot % count };
            self.order.insert(place as usize, gateway);
        }
        self.newcomers.insert(gateway);
        self.liars.remove(&gateway);
        self.left.remove(&gateway);
        self.round_trips_ms.remove(&gateway);
    }

    pub fn remove(&mut self, gateway: Gateway) {
        self.order.retain(|&other| other != gateway);
    }

    /// The next by number that has not lied, and the first after the last.
    pub fn after(&self, gateway: Gateway) -> Option<Gateway> {
        let rank = |it: &Gateway| (self.liars.contains(it), *it <= gateway, *it);
        self.order.iter().copied().min_by_key(rank)
    }

    pub fn count(&self) -> i64 {
        self.order.len() as i64
    }

    /// The nearest that is known, and then each in turn, so that a run of bad witnesses is no longer than chance makes
    /// it. A liar comes last, and the own gateway only if there is no other: its link may have died unseen.
    pub fn next(&mut self, own: Option<Gateway>) -> Gateway {
        let nearest = if std::mem::take(&mut self.prefers_near) { self.nearest(own) } else { None };
        let rank = |gateway: &Gateway| (Some(*gateway) == own, self.liars.contains(gateway));
        let next = nearest.or_else(|| self.order.iter().copied().min_by_key(rank));
        let next = next.expect("there is a gateway");
        self.send_back(next);
        next
    }

    /// The first in turn of those that are about as near as the nearest.
    fn nearest(&self, own: Option<Gateway>) -> Option<Gateway> {
        let round_trip_ms = |it: Gateway| self.round_trips_ms.get(&it).copied().unwrap_or(NEVER);
        let least_ms = self.others(own).map(round_trip_ms).min().filter(|&ms| ms < NEVER)?;
        self.others(own).find(|&it| round_trip_ms(it) <= least_ms + MARGIN_MS)
    }

    /// If the own gateway, which is `own_ms` away, is far: one that is known to be near, or else the next that was
    /// never measured, or in the end the nearest.
    pub fn worth_probing(&self, own: Gateway, own_ms: Ms) -> Option<Gateway> {
        if own_ms <= FAR_MS || self.probes >= PROBES_MAX + SECOND_LOOKS {
            return None;
        }
        let within = |ms: Ms| self.nearest(Some(own)).filter(|it| self.round_trips_ms[it] <= ms);
        let mut others = self.others(Some(own)).take_while(|_| self.probes < PROBES_MAX);
        let unknown = others.find(|it| !self.round_trips_ms.contains_key(it));
        within(NEAR_MS).or(unknown).or_else(|| within(own_ms - NEAR_MS))
    }

    /// The longest round trip for which the last probe is worth a move.
    pub fn wanted_ms(&self, own_ms: Ms) -> Ms {
        match own_ms {
            ..=FAR_MS => LONG_AGO,
            _ if self.is_second_look => own_ms - NEAR_MS,
            _ => NEAR_MS,
        }
    }

    fn others(&self, own: Option<Gateway>) -> impl Iterator<Item = Gateway> + Clone {
        let is_other = move |it: &Gateway| {
            Some(*it) != own && !self.liars.contains(it) && !self.left.contains(it)
        };
        self.order.iter().copied().filter(is_other)
    }

    pub fn send_back(&mut self, gateway: Gateway) {
        self.order.sort_by_key(|&other| other == gateway);
    }

    /// Newcomers serve nobody before their switch, so after one that is not ready all others come first.
    pub fn handle_not_ready(&mut self, gateway: Gateway) {
        if self.newcomers.contains(&gateway) {
            self.order.sort_by_key(|it| self.newcomers.contains(it));
        }
    }

    /// Makes it the next.
    pub fn bring_forward(&mut self, gateway: Gateway) {
        self.order.sort_by_key(|&other| other != gateway);
        self.prefers_near = false;
    }

    /// A gateway is passed over until it has answered its probe.
    pub fn handle_probe(&mut self, gateway: Gateway) {
        self.is_second_look = self.round_trips_ms.insert(gateway, NEVER).is_some();
        self.probes += 1;
    }

    /// The client has left its own gateway because of trouble.
    pub fn handle_departure(&mut self, gateway: Gateway) {
        self.left.insert(gateway);
        let is_known = |it: &Gateway| self.round_trips_ms.get(it).is_some_and(|&ms| ms < NEVER);
        self.probes = PROBES_MAX.min(self.others(None).filter(is_known).count() as i64);
        self.rest_ticks = REST_TICKS << self.departures;
        self.departures = (self.departures + 1).min(DOUBLINGS_MAX);
    }

    pub fn has_departed(&self) -> bool {
        self.departures > 0
    }

    /// Returns whether the search may go on.
    pub fn handle_timely_tick(&mut self) -> bool {
        self.rest_ticks = (self.rest_ticks - 1).max(0);
        self.prefers_near = self.rest_ticks == 0;
        self.prefers_near
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `journal/bugs/a-search-after-every-move.md`
    #[test]
    fn a_departure_repeats_only_the_probes_whose_results_were_lost() {
        // On a slow line no gateway is near enough to end a search.
        let search = |choice: &mut Choice, own| {
            let probes = std::iter::from_fn(|| {
                let gateway = choice.worth_probing(own, 200)?;
                choice.handle_probe(gateway);
                choice.round_trips_ms.insert(gateway, 190)
            });
            probes.count()
        };
        let mut choice = Choice::new((0..64).collect());
        assert_eq!(search(&mut choice, 0), 8);
        choice.handle_departure(0);
        assert_eq!(search(&mut choice, 63), 0);
        choice.round_trips_ms.extend([(1, NEVER), (2, NEVER)]);
        choice.handle_departure(63);
        assert_eq!(search(&mut choice, 62), 2);
    }

    #[test]
    fn after_a_growth_a_dead_third_of_neighbours_is_no_longer_a_run_than_chance_makes_it() {
        let dead_run = |luck| {
            let mut choice = Choice::new(vec![3, 0, 1, 2]);
            (4..64).for_each(|newcomer| choice.add(newcomer, luck));
            // The living founders have had their turns.
            (0..3).for_each(|founder| choice.send_back(founder));
            (0..64).take_while(|_| (3..24).contains(&choice.next(None))).count()
        };
        let runs = Vec::from_iter((0..1000).map(dead_run));
        assert!(
            runs.iter().sum::<usize>() < 2_000 && runs.iter().all(|&run| run <= 10),
            "{runs:?}"
        );
    }
}
