//! Seats that change hands.
//!
//! A fault names seats, and hits the *machines* that are in them when it starts. A founder's machine
//! has its seat's number, and newcomers' have the numbers after those. Each machine has its own key.

use hollowmere_protocol::{Founding, SeatChange};

use super::{FaultLog, Injected, NOT_INJECTED, Schedule};
use crate::{
    trial::world,
    workload::{Harm, Workload},
};

/// One `replace` or `hand_over` of one seat. The fault ends at the boundary of the newcomer's first tick.
#[derive(Clone, Copy, Debug)]
pub struct Succession<'a> {
    pub fault: &'a Injected,
    pub seat: usize,
    pub newcomer: usize,
}

impl Succession<'_> {
    /// The certified change that gives the newcomer its seat, once `founding` knows it.
    pub fn change<'a>(&self, founding: &'a Founding) -> Option<&'a SeatChange> {
        let name = world::witness_name(self.newcomer);
        founding.committees.changes().find(|it| it.card.name == name)
    }
}

impl FaultLog {
    pub fn successions(&self) -> impl DoubleEndedIterator<Item = Succession<'_>> {
        self.faults.iter().filter_map(|fault| {
            let (seat, newcomer) = (*fault.witnesses.first()?, fault.harm.newcomer()?);
            Some(Succession { fault, seat, newcomer })
        })
    }

    pub fn seat_of(&self, machine: usize) -> usize {
        self.successions().find(|it| it.newcomer == machine).map_or(machine, |it| it.seat)
    }

    /// The machine whose seat this has been since the last change began.
    pub fn holder_of(&self, seat: usize) -> usize {
        let newest = self.successions().rfind(|it| it.seat == seat && it.fault.ended_ms.is_some());
        newest.map_or(seat, |it| it.newcomer)
    }

    /// The faults that have hit a machine. A split is of seats, so a newcomer finds itself in it.
    pub fn faults_of(&self, machine: usize) -> impl Iterator<Item = &Injected> {
        let seat = self.seat_of(machine);
        let arrival = self.faults.iter().position(|fault| fault.harm.newcomer() == Some(machine));
        let places = self.faults.iter().enumerate().filter(move |&(place, fault)| {
            fault.hits(seat) && (Some(place) > arrival || !fault.sides.is_empty())
        });
        places.map(|(_, fault)| fault)
    }

    /// Whether the machine was killed for good.
    pub fn is_replaced(&self, machine: usize) -> bool {
        self.faults_of(machine).any(|fault| matches!(fault.harm, Harm::Replace { .. }))
    }

    /// The log as seats feel it: what hit a leaver ends when the newcomer's seat begins.
    pub(super) fn of_seats(&self) -> Self {
        let mut log = self.clone();
        for Succession { fault: succession, seat, .. } in self.successions() {
            let Some(began_ms) = succession.ended_ms else { continue };
            let mut cut_short = Vec::new();
            for fault in log.faults.iter_mut().take_while(|fault| *fault != succession) {
                if fault.sides.is_empty() && fault.hits(seat) && fault.in_force_at(began_ms) {
                    fault.witnesses.retain(|&id| id != seat);
                    let (index, witnesses, ended_ms) = (NOT_INJECTED, vec![seat], Some(began_ms));
                    cut_short.push(Injected { index, witnesses, ended_ms, ..fault.clone() });
                }
            }
            log.faults.extend(cut_short);
        }
        log.faults.retain(|fault| !fault.witnesses.is_empty() || fault.harm.newcomer().is_none());
        log
    }
}

impl Schedule {
    /// The newcomer whom the operators are to nominate now. Seats change one at a time.
    pub fn nominee(&self, chain: &Founding) -> Option<Succession<'_>> {
        let mut living = self.log.successions().filter(|it| !self.log.is_replaced(it.newcomer));
        living.find(|it| it.fault.ended_ms.is_none()).filter(|it| it.change(chain).is_none())
    }

    /// Ends each succession whose first tick has come due. Returns whether there was one.
    pub fn handle_chain(&mut self, chain: &Founding, now_ms: u64) -> bool {
        let pending = self.log.successions().filter(|it| it.fault.ended_ms.is_none());
        let mut first_ticks =
            pending.filter_map(|it| Some((it.newcomer, it.change(chain)?.first_tick)));
        let Some((newcomer, tick)) =
            first_ticks.find(|&(_, tick)| chain.boundary_ms(tick) <= now_ms)
        else {
            return false;
        };
        drop(first_ticks);
        for fault in self.log.faults.iter_mut().filter(|it| it.harm.newcomer() == Some(newcomer)) {
            fault.ended_ms = Some(chain.boundary_ms(tick).max(fault.started_ms));
        }
        true
    }

    /// Whether this fault spares the machine's disk. A newcomer that lost its log before it accepted
    /// would have to begin again with another key, which would be another fault.
    pub fn spares_disk(&self, fault: &Injected, machine: usize, chain: &Founding) -> bool {
        let own = self.log.successions().find(|it| it.newcomer == machine);
        fault.harm.loses_a_disk() && own.is_some_and(|it| it.change(chain).is_none())
    }
}

impl Workload {
    /// How many machines the run may have, founders and newcomers together.
    pub fn machine_count(&self) -> usize {
        let successions = self.faults.iter().filter(|fault| fault.harm.newcomer().is_some());
        let count = self.world.witnesses;
        count + successions.map(|fault| fault.who.count(count)).sum::<usize>()
    }

    pub fn has_successions(&self) -> bool {
        self.machine_count() > self.world.witnesses || self.seatings.change_count() > 0
    }
}
