//! Who counts as healthy when. This is read from the fault log alone, never from a witness.
//!
//! A witness is healthy when no fault is in force on it and the allowance after the last one is
//! over. A partition harms nobody by itself: it only limits who can form a quorum together, until
//! its own allowance is over. So a side that holds a quorum, with the bridge if there is one, stays
//! healthy throughout.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use hollowmere_protocol::safe_quorum;

use super::{FaultLog, Injected, NOT_INJECTED, Succession, operators::hinders_a_reopening};
use crate::workload::{Cheat, Harm, Workload};

const BASE_ALLOWANCE_MS: u64 = 10_000;
/// The 128 ticks for which a reopening's uncounted members stay so.
const BARRED_MS: u64 = 76_800;
/// The bounds that `docs/guarantees.md` states. A witness whose only trouble is within one of them is healthy.
pub const SYNC_MS_MAX: u64 = 200;
pub const STOLEN_PERCENT_MAX: u32 = 50;
const NEVER: u64 = u64::MAX;
/// From a `replace` or a `hand_over` until the newcomer's first tick.
pub const SEAT_BEGINS_MS_MAX: u64 = 150_000;
/// What the notice of 200 ticks leaves of that, to vote, to catch up and to accept.
const ACCEPTANCE_MS_MAX: u64 = 30_000;

/// A witness that a fault hit and that should be back.
#[derive(Clone, Debug, PartialEq)]
pub struct Recovery {
    pub witness: usize,
    pub fault: &'static str,
    /// When the fault was undone, and its allowance began.
    pub ended_ms: u64,
    pub allowance_ms: u64,
    /// When it must be signing again: later than the allowance says if another fault came between.
    pub due_ms: u64,
}

pub struct Health {
    witnesses: usize,
    /// Who has a seat, from when on.
    seatings: Vec<(u64, Vec<usize>)>,
    state_mb: u64,
    /// Each fault, and when its allowance is over.
    faults: Vec<(Injected, u64)>,
    /// Whether a lost log's allowance also stands still in the two cases that the terms do not name.
    waits_for_lost_logs: bool,
    /// Those who may have entered a reopening uncounted, and until when they may stay so.
    barred: BTreeMap<usize, u64>,
}

impl Health {
    pub fn new(workload: &Workload, log: &FaultLog) -> Self {
        Self::with(workload, log, true)
    }

    /// As if all who run were up, and no restart found its log damaged. The checker counts the difference.
    pub fn to_the_letter(workload: &Workload, log: &FaultLog) -> Self {
        Self::with(workload, log, false)
    }

    fn with(workload: &Workload, log: &FaultLog, waits_for_lost_logs: bool) -> Self {
        let (world, log) = (workload.world, &log.of_seats());
        let mut health = Self {
            witnesses: world.witnesses,
            seatings: [0]
                .iter()
                .chain(&log.resized_ms)
                .copied()
                .zip(workload.seatings.all().to_vec())
                .collect(),
            state_mb: world.state_mb,
            faults: Vec::new(),
            waits_for_lost_logs,
            barred: BTreeMap::new(),
        };
        let over = |fault: &Injected| match fault.ended_ms {
            Some(ended_ms) if !forgets(fault) => ended_ms + health.allowance_ms(&fault.harm),
            _ => NEVER,
        };
        let mut faults = Vec::from_iter(log.faults.iter().map(|it| (it.clone(), over(it))));
        let mut left_ms = Vec::from_iter(log.faults.iter().map(|it| health.allowance_ms(&it.harm)));
        if waits_for_lost_logs {
            for (start, allowance_ms) in health.starts_on_damaged_logs(log) {
                faults.push((start, NEVER));
                left_ms.push(allowance_ms);
            }
        }
        health.faults = faults;
        health.run_allowances_of_the_forgetful(left_ms);
        health
    }

    /// A witness that stops before the allowance of a corruption, or of a cheat that signs unlogged
    /// votes, is over may find at its next start that its log lacks a vote.
    /// It must then wait like one that was rolled back, so the restart's allowance stands
    /// still when a rollback's would. Returns each such start as a rollback of no age, with that allowance.
    fn starts_on_damaged_logs(&self, log: &FaultLog) -> Vec<(Injected, u64)> {
        let mut starts = Vec::new();
        for stop in &log.faults {
            let restarts = matches!(
                stop.harm,
                Harm::Kill | Harm::PowerLoss | Harm::DiskFull | Harm::Diverge { bad_build: true }
            );
            let Some(started_ms) = stop.ended_ms.filter(|_| restarts) else { continue };
            let damages = log.faults.iter().filter(|fault| {
                let damaged_until_ms = match fault.harm {
                    Harm::CorruptDisk { .. } => fault.started_ms,
                    Harm::Byzantine { how } if how.signs_unlogged_votes() => {
                        fault.ended_ms.unwrap_or(started_ms)
                    }
                    _ => return false,
                };
                fault.started_ms <= started_ms
                    && stop.started_ms < damaged_until_ms + self.allowance_ms(&fault.harm)
            });
            let mut witnesses = stop.witnesses.clone();
            witnesses.retain(|&id| damages.clone().any(|fault| fault.hits(id)));
            if !witnesses.is_empty() {
                let (index, harm) = (NOT_INJECTED, Harm::Rollback { age_ms: 0, in_place: false });
                let start = Injected { index, harm, witnesses, started_ms, ..stop.clone() };
                starts.push((start, self.allowance_ms(&stop.harm)));
            }
        }
        starts
    }

    fn seated(&self, at_ms: u64) -> &[usize] {
        &self
            .seatings
            .iter()
            .rfind(|(from_ms, _)| *from_ms <= at_ms)
            .expect("the first is from 0")
            .1
    }

    fn quorum(&self, at_ms: u64) -> usize {
        safe_quorum(self.seated(at_ms).len())
    }

    /// One moment of each committee that is in office within the span.
    fn terms(&self, from_ms: u64, to_ms: u64) -> impl Iterator<Item = u64> {
        let changes = self.seatings.iter().map(|(at_ms, _)| *at_ms);
        changes.filter(move |&at_ms| from_ms < at_ms && at_ms <= to_ms).chain([from_ms])
    }

    pub fn allowance_ms(&self, harm: &Harm) -> u64 {
        match harm {
            Harm::Kill | Harm::PowerLoss | Harm::DiskFull => {
                BASE_ALLOWANCE_MS + self.state_mb * 5 / 2
            }
            // A megabyte takes 8 ms at 1 Gbit/s, and 1.75 times that is allowed.
            Harm::Wipe
            | Harm::Rollback { .. }
            | Harm::Replace { .. }
            | Harm::CorruptDisk { .. }
            | Harm::Diverge { .. } => 2 * BASE_ALLOWANCE_MS + self.state_mb * 14,
            _ => BASE_ALLOWANCE_MS,
        }
    }

    /// After a wipe or a rollback the allowance runs only while a quorum of the others is up, or the
    /// operators may reopen. If a split divides that quorum, the last 10 s wait for the heal.
    ///
    /// A newcomer signs nothing before the old committee has certified its last tick, and no reopening
    /// changes that. So its last 10 s also wait while one that cannot sign has kept that committee
    /// from a quorum since the seat began.
    fn run_allowances_of_the_forgetful(&mut self, mut left_ms: Vec<u64>) {
        let edges = |(fault, over_ms): &(Injected, u64)| {
            [fault.started_ms, fault.ended_ms.unwrap_or(NEVER), *over_ms]
        };
        let (mut now, mut quorum_ms) = (0, None);
        while now < NEVER {
            let splits = self.faults.iter().map(|(fault, _)| fault);
            let splits: Vec<_> =
                splits.filter(|it| !it.sides.is_empty() && it.in_force_at(now)).collect();
            let is_split = !self.can_move_on(now, &splits);
            let could_certify =
                !self.lacks_a_signer(now) || self.is_quorum_beside(now, &splits, cannot_sign);
            if self.is_quorum_up(now, &splits) || !is_split && could_certify {
                quorum_ms = Some(now);
            }
            let held_ms = Vec::from_iter(self.faults.iter().map(|(fault, _)| {
                let is_shut_out = fault.harm.newcomer().is_some() && quorum_ms < fault.ended_ms;
                if is_split || is_shut_out { BASE_ALLOWANCE_MS } else { 0 }
            }));
            let running: Vec<_> = (0..self.faults.len())
                .filter(|&at| self.faults[at].1 == NEVER)
                .filter(|&at| self.faults[at].0.ended_ms.is_some_and(|ended_ms| ended_ms <= now))
                .filter(|&at| left_ms[at] > held_ms[at] && self.can_move_on(now, &[]))
                .collect();
            let next = (self.faults.iter().flat_map(edges).filter(|&edge| edge > now))
                .chain(running.iter().map(|&at| now + left_ms[at] - held_ms[at]))
                .min()
                .unwrap_or(NEVER);
            let is_reopening = !self.is_quorum_up(now, &[]);
            for at in running {
                let uncounted = self.faults[at].0.witnesses.iter().filter(|_| is_reopening);
                self.barred.extend(uncounted.map(|&id| (id, next + BARRED_MS)));
                left_ms[at] -= next - now;
                if left_ms[at] == 0 {
                    self.faults[at].1 = next;
                }
            }
            now = next;
        }
    }

    fn lacks_a_signer(&self, at_ms: u64) -> bool {
        self.faults.iter().any(|(fault, _)| fault.in_force_at(at_ms) && cannot_sign(&fault.harm))
    }

    /// Whether a quorum can certify ticks without those who wait for their memory, or else the lab
    /// would reopen the world.
    fn can_move_on(&self, at_ms: u64, splits: &[&Injected]) -> bool {
        let others = self.faults.iter().map(|(fault, _)| fault).filter(|it| it.sides.is_empty());
        // A newcomer has its log, so cheats that sign do not hold it up.
        let is_a_log_lost = self
            .felt(at_ms..at_ms + 1)
            .any(|it| forgets(it) && !matches!(it.harm, Harm::Replace { .. }));
        let is_hindered = others.chain(splits.iter().copied()).any(|fault| {
            fault.in_force_at(at_ms)
                && (hinders_a_reopening(&fault.harm)
                    || is_a_log_lost && matches!(fault.harm, Harm::Byzantine { .. }))
        });
        self.is_quorum_up(at_ms, splits) || !is_hindered && self.is_reopening_safe(at_ms)
    }

    /// Whether more than a third would be counted.
    fn is_reopening_safe(&self, at_ms: u64) -> bool {
        let lost = Vec::from_iter(self.felt(at_ms..at_ms + 1).filter(|it| forgets(it)));
        let halted_ms = lost.iter().map(|it| it.started_ms).min().unwrap_or(at_ms);
        let barred = self.barred.iter().filter(|(_, until_ms)| halted_ms < **until_ms);
        let uncounted: BTreeSet<_> =
            lost.iter().flat_map(|it| &it.witnesses).chain(barred.map(|(id, _)| id)).collect();
        uncounted.len() < self.quorum(at_ms)
    }

    /// Whether a quorum lost or restored their disks together. No reopening is safe then.
    pub fn may_halt_for_good(&self) -> bool {
        self.felt(NEVER - 1..NEVER).any(forgets) && !self.is_reopening_safe(NEVER - 1)
    }

    /// One that cheats, cannot write or miscalculates is no more up than one that is dead: the world
    /// may not move with it.
    fn is_quorum_up(&self, at_ms: u64, splits: &[&Injected]) -> bool {
        self.is_quorum_beside(at_ms, splits, |_| true)
    }

    /// Of those who cheat, cannot write or miscalculate, only the ones that `is_out` names are not up.
    fn is_quorum_beside(
        &self,
        at_ms: u64,
        splits: &[&Injected],
        is_out: fn(&Harm) -> bool,
    ) -> bool {
        let stops = |(fault, over_ms): &&(Injected, u64)| match fault.harm {
            _ if forgets(fault) => (fault.started_ms..*over_ms).contains(&at_ms),
            Harm::Pause => fault.in_force_at(at_ms),
            // These two vote and attest as honest witnesses do.
            Harm::Byzantine { how: Cheat::LieToClients | Cheat::BadSnapshot } => false,
            Harm::Byzantine { .. } | Harm::DiskFull | Harm::Diverge { bad_build: true } => {
                self.waits_for_lost_logs && fault.in_force_at(at_ms) && is_out(&fault.harm)
            }
            ref harm => harm.kills() && fault.in_force_at(at_ms),
        };
        let stopped = |id| self.faults.iter().filter(stops).any(|(fault, _)| fault.hits(id));
        let up = largest_group(
            self.seated(at_ms).iter().copied().filter(|&id| !stopped(id)).collect(),
            splits,
        );
        up.len() >= self.quorum(at_ms)
    }

    /// The faults that are in force, or within their allowance, at some time in `span`.
    fn felt(&self, span: Range<u64>) -> impl Iterator<Item = &Injected> {
        self.faults
            .iter()
            .filter(move |(fault, over_ms)| fault.started_ms < span.end && span.start < *over_ms)
            .map(|(fault, _)| fault)
            .filter(|fault| !matches!(fault.harm, Harm::HandOver { .. }))
    }

    /// When a newcomer's seat must have begun, if ever. The 150 s count from the fault, unless other
    /// faults are in the way: then from when the seat before has changed, and the newcomer has 30 s
    /// in one piece beside a healthy quorum.
    pub fn seat_due_ms(&self, succession: Succession, turn_ms: u64) -> Option<u64> {
        let Succession { fault: own, seat, .. } = succession;
        let is_clear = |&from_ms: &u64| {
            let to_ms = from_ms + ACCEPTANCE_MS_MAX;
            let (splits, others): (Vec<_>, Vec<_>) =
                self.felt(from_ms..to_ms).partition(|fault| !fault.sides.is_empty());
            let hits_newcomer = |fault: &&Injected| {
                *fault != own && fault.hits(seat) && fault.started_ms >= own.started_ms
            };
            let mut group = self.connected(from_ms, to_ms);
            let has_quorum = group.len() >= self.quorum(from_ms);
            group.push(seat);
            has_quorum
                && !others.iter().any(hits_newcomer)
                && largest_group(group.clone(), &splits) == group
        };
        let first_ms = own.started_ms.max(turn_ms);
        let ends = self.faults.iter().map(|(_, over_ms)| *over_ms);
        let starts = ends.chain([first_ms]).filter(|at_ms| (first_ms..NEVER).contains(at_ms));
        Some(starts.filter(is_clear).min()? + SEAT_BEGINS_MS_MAX)
    }

    /// The largest group of witnesses that were healthy and all reached each other, from `from_ms`
    /// until `to_ms`.
    pub fn connected(&self, from_ms: u64, to_ms: u64) -> Vec<usize> {
        self.connected_among(self.seated(from_ms), from_ms, to_ms)
    }

    fn connected_among(&self, seated: &[usize], from_ms: u64, to_ms: u64) -> Vec<usize> {
        let (partitions, others): (Vec<_>, Vec<_>) =
            self.felt(from_ms..to_ms + 1).partition(|fault| !fault.sides.is_empty());
        let is_healthy = |&id: &usize| {
            let mut harms = others.iter().filter(|fault| fault.hits(id)).map(|fault| &fault.harm);
            harms.next().is_none_or(is_borne) && harms.next().is_none()
        };
        let healthy = seated.iter().copied().filter(is_healthy);
        largest_group(healthy.collect(), &partitions)
    }

    pub fn quorum_connected(&self, from_ms: u64, to_ms: u64) -> bool {
        let count = |at_ms| self.connected_among(self.seated(at_ms), from_ms, to_ms).len();
        let mut earlier = self.seatings.windows(2).filter(|pair| pair[1].0 <= from_ms);
        self.terms(from_ms, to_ms).all(|at_ms| count(at_ms) >= self.quorum(at_ms))
            && earlier.all(|pair| self.could_finish(&pair[0].1, pair[1].0, from_ms))
    }

    /// Whether a committee has had a healthy quorum since its term ended. Until it has certified its
    /// last tick, the next one can do nothing, however healthy that is.
    fn could_finish(&self, seated: &[usize], ended_ms: u64, by_ms: u64) -> bool {
        let times = self.faults.iter().map(|(_, over_ms)| *over_ms).chain([ended_ms]);
        times.filter(|at_ms| (ended_ms..=by_ms).contains(at_ms)).any(|at_ms| {
            self.connected_among(seated, at_ms, at_ms).len() >= safe_quorum(seated.len())
        })
    }

    /// Whether a healthy quorum is connected, and no fault is felt but deaths that are 10 s old.
    pub fn is_settled(&self, from_ms: u64, to_ms: u64) -> bool {
        let is_old_death = |fault: &Injected| {
            fault.harm.kills()
                && fault.started_ms + BASE_ALLOWANCE_MS <= from_ms
                && fault.in_force_at(to_ms)
        };
        self.felt(from_ms..to_ms + 1).all(is_old_death) && self.quorum_connected(from_ms, to_ms)
    }

    /// Whether faults in force throughout keep every group below a quorum, allowances aside. Votes
    /// may cross a split that is one-way or bridged, so such a split does not count.
    pub fn quorum_impossible(&self, from_ms: u64, to_ms: u64) -> bool {
        self.lacks_quorum(from_ms, to_ms, false)
    }

    /// The same, if every split counts.
    pub fn quorum_divided(&self, from_ms: u64, to_ms: u64) -> bool {
        self.lacks_quorum(from_ms, to_ms, true)
    }

    fn lacks_quorum(&self, from_ms: u64, to_ms: u64, counts_leaky_splits: bool) -> bool {
        let throughout = self.faults.iter().map(|(fault, _)| fault);
        let throughout = throughout.filter(|f| f.in_force_at(from_ms) && f.in_force_at(to_ms));
        let (partitions, others): (Vec<_>, Vec<_>) = throughout
            .filter(|fault| match fault.harm {
                Harm::Partition { one_way, .. } => {
                    counts_leaky_splits || !one_way && fault.witnesses.len() == self.witnesses
                }
                // Nothing is signed that is not on disk first.
                Harm::Pause | Harm::DiskFull => true,
                ref harm => harm.kills(),
            })
            .partition(|fault| !fault.sides.is_empty());
        self.terms(from_ms, to_ms).all(|at_ms| {
            let mut running = self.seated(at_ms).to_vec();
            running.retain(|&id| !others.iter().any(|fault| fault.hits(id)));
            largest_group(running, &partitions).len() < self.quorum(at_ms)
        })
    }

    /// A row for each witness and fault that was undone, except those on a side with a quorum.
    pub fn recoveries(&self) -> Vec<Recovery> {
        let row = |(fault, over_ms, witness): (&Injected, u64, usize)| {
            Some(Recovery {
                witness,
                fault: fault.harm.name(),
                ended_ms: fault.ended_ms?,
                allowance_ms: self.allowance_ms(&fault.harm),
                due_ms: self.first_in_quorum(witness, over_ms)?,
            })
        };
        self.mended().filter_map(row).collect()
    }

    /// How many have no row, since their witness is never in a healthy quorum again.
    pub fn recoveries_never_due(&self) -> usize {
        self.mended().count() - self.recoveries().len()
    }

    /// Each fault that was undone, when its allowance is over, and a witness that it harmed.
    fn mended(&self) -> impl Iterator<Item = (&Injected, u64, usize)> {
        let injected = self.faults.iter().filter(|(fault, _)| fault.index != NOT_INJECTED);
        let undone = injected.filter(|(fault, _)| fault.ended_ms.is_some());
        undone.flat_map(|(fault, over_ms)| {
            let unharmed =
                fault.sides.iter().find(|side| side.len() >= self.quorum(fault.started_ms));
            let is_harmed = move |id: &&usize| unharmed.is_none_or(|side| !side.contains(id));
            fault.witnesses.iter().filter(is_harmed).map(move |&id| (fault, *over_ms, id))
        })
    }

    /// The first time from `from_ms` on at which the witness is in a healthy, connected quorum.
    fn first_in_quorum(&self, witness: usize, from_ms: u64) -> Option<u64> {
        let times = self.faults.iter().map(|(_, over_ms)| *over_ms);
        times
            .filter(|at_ms| (from_ms..NEVER).contains(at_ms))
            .filter(|&at_ms| {
                let group = self.connected(at_ms, at_ms);
                let keeps_its_seat = self
                    .terms(from_ms.saturating_sub(BASE_ALLOWANCE_MS), at_ms)
                    .all(|ms| self.seated(ms).contains(&witness));
                group.len() >= self.quorum(at_ms) && group.contains(&witness) && keeps_its_seat
            })
            .min()
    }
}

/// Whether such a witness runs and signs no true hash. Other cheats may well sign.
fn cannot_sign(harm: &Harm) -> bool {
    matches!(
        harm,
        Harm::Byzantine { how: Cheat::WrongHash }
            | Harm::DiskFull
            | Harm::Diverge { bad_build: true }
    )
}

fn is_borne(harm: &Harm) -> bool {
    matches!(
        harm,
        Harm::SlowDisk { delay_ms: ..=SYNC_MS_MAX }
            | Harm::StolenCores { percent: ..=STOLEN_PERCENT_MAX }
    )
}

fn forgets(fault: &Injected) -> bool {
    matches!(fault.harm, Harm::Wipe | Harm::Rollback { .. } | Harm::Replace { .. })
}

/// The most of `group` that share a side, or the bridge, in each of the partitions.
fn largest_group(group: Vec<usize>, partitions: &[&Injected]) -> Vec<usize> {
    let Some((partition, rest)) = partitions.split_first() else { return group };
    let with_side = |side: &Vec<usize>| {
        let together = group.iter().copied().filter(|id| side.contains(id) || !partition.hits(*id));
        largest_group(together.collect(), rest)
    };
    partition.sides.iter().map(with_side).max_by_key(Vec::len).unwrap_or_default()
}
