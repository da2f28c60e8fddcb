//! The fault schedule: who is hit, when, and what is in force on each witness as a result.
//!
//! Nothing here does I/O or reads a clock. A driver (a trial, one machine of many, the simulator)
//! asks [`Schedule::next_ms`] when to come back, calls [`Schedule::step`] then, does what happens
//! once (a wipe, a bit flip), and brings each witness into its [`Conditions`]. Conditions are
//! folded from all faults in force, so faults may overlap in any way.

mod health;
mod operators;
mod relays;
mod sizes;
mod succession;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

pub use health::{Health, Recovery, SEAT_BEGINS_MS_MAX, STOLEN_PERCENT_MAX, SYNC_MS_MAX};
pub use operators::Knowledge;
pub use relays::RelayConditions;
use serde::{Deserialize, Serialize};
pub use sizes::Resizing;
pub use succession::Succession;

use crate::workload::{Cheat, Fault, Harm, Who, Workload};

/// The index of a fault that stands for a start on a damaged log, or for part of another fault.
const NOT_INJECTED: usize = usize::MAX;

/// What was done to whom and when. Times are Unix milliseconds on the tester's clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultLog {
    pub faults: Vec<Injected>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relay_faults: Vec<Injected>,
    /// Something else did them, to each machine at its own time.
    #[serde(default)]
    pub from_outside: bool,
    /// When the first tick after each change of size fell due.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub resized_ms: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Injected {
    /// Its place among the workload's faults.
    pub index: usize,
    #[serde(flatten)]
    pub harm: Harm,
    /// Who was hit, ascending. In a partition, all who are on a side.
    pub witnesses: Vec<usize>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sides: Vec<Vec<usize>>,
    pub started_ms: u64,
    /// `None` while it is in force. A fault that happens once ends when it starts.
    pub ended_ms: Option<u64>,
}

/// What a fault's `who` may depend on.
#[derive(Clone, Debug, Default)]
pub struct Observed {
    /// All witnesses, beginning with the present leader, in the order in which they would lead.
    pub leaders: Vec<usize>,
    /// The players connected to each witness.
    pub players: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Started(Injected),
    Ended(Injected),
}

/// All that is in force on one witness.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Conditions {
    pub down: bool,
    pub paused: bool,
    /// The witnesses that nothing it sends reaches.
    pub cut_off_from: BTreeSet<usize>,
    /// Those of them that cannot reach it either.
    pub severed_from: BTreeSet<usize>,
    pub send_delay_ms: u64,
    pub sync_delay_ms: u64,
    pub stolen_percent: u32,
    pub disk_full: bool,
    pub clock_offset_ms: i64,
    /// When its bad build was installed. All who got it then go wrong in the same tick.
    pub bad_build_since_ms: Option<u64>,
    /// When its newest passing divergence was ordered.
    pub diverge_once_at_ms: Option<u64>,
    pub cheats: BTreeSet<Cheat>,
    /// All who cheat at this time, if it does.
    pub accomplices: BTreeSet<usize>,
    pub knowledge: Knowledge,
}

pub struct Schedule {
    seed: u64,
    start_ms: u64,
    witnesses: usize,
    faults: Vec<Fault>,
    /// The time, whether it is a start (so ends come first), and the fault's index.
    due: VecDeque<(u64, bool, usize)>,
    log: FaultLog,
}

impl Schedule {
    /// `start_ms` is when the first phase begins. Partitions heal when the last one ends.
    pub fn new(workload: &Workload, start_ms: u64) -> Self {
        let drain_ms = workload.length_ms();
        let mut due = Vec::new();
        for (index, fault) in workload.faults.iter().enumerate() {
            if fault.harm.newcomer().is_some() {
                // Each seat has a step of its own, and nothing undoes it.
                let seat_count = fault.who.count(workload.world.witnesses);
                due.extend(std::iter::repeat_n((start_ms + fault.at_ms, true, index), seat_count));
                continue;
            }
            let mut end_ms = fault.for_ms.map(|for_ms| fault.at_ms + for_ms.max(1));
            if matches!(fault.harm, Harm::Partition { .. }) {
                if fault.at_ms >= drain_ms {
                    continue;
                }
                end_ms = Some(end_ms.map_or(drain_ms, |end_ms| end_ms.min(drain_ms)));
            }
            due.push((start_ms + fault.at_ms, true, index));
            due.extend(end_ms.map(|end_ms| (start_ms + end_ms, false, index)));
        }
        due.sort_unstable();
        Self {
            seed: workload.seed,
            start_ms,
            witnesses: workload.world.witnesses,
            faults: workload.faults.clone(),
            due: due.into(),
            log: FaultLog::default(),
        }
    }

    /// When the next step is due.
    pub fn next_ms(&self) -> Option<u64> {
        self.due.front().map(|&(at_ms, ..)| at_ms)
    }

    /// Who the next step names, if it starts a fault.
    pub fn next_who(&self) -> Option<&Who> {
        let &(_, starts, index) = self.due.front()?;
        starts.then(|| &self.faults[index].who)
    }

    /// Takes one step, if one is due.
    pub fn step(&mut self, now_ms: u64, observed: &Observed) -> Option<Step> {
        let (_, starts, index) = self.due.pop_front_if(|(at_ms, ..)| *at_ms <= now_ms)?;
        if !starts {
            let mut all = self.log.faults.iter_mut().chain(&mut self.log.relay_faults);
            let injected = all.find(|fault| fault.index == index);
            let injected = injected.expect("a fault starts before it ends");
            injected.ended_ms = Some(now_ms);
            return Some(Step::Ended(injected.clone()));
        }
        let Fault { mut harm, who, for_ms, .. } = self.faults[index].clone();
        let mut witnesses = self.choose(index, &who, observed);
        if let Harm::Replace { newcomer } | Harm::HandOver { newcomer } = &mut harm {
            *newcomer = self.witnesses + self.log.successions().count();
            let done = || self.log.successions().filter(|it| it.fault.index == index);
            witnesses.retain(|&seat| done().all(|it| it.seat != seat));
            witnesses.truncate(1);
        }
        let mut sides = Vec::new();
        if let Harm::Partition { sizes, .. } = &harm {
            let drawn = shuffled(self.seed, &format!("sides of fault {index}"), self.witnesses);
            let mut rest = drawn.into_iter().filter(|id| !witnesses.contains(id));
            sides = sizes.iter().map(|&size| sorted(rest.by_ref().take(size))).collect();
            witnesses = sorted(sides.concat());
        }
        let once = matches!(harm, Harm::CorruptDisk { .. } | Harm::Diverge { .. });
        let ended_ms = (once && for_ms.is_none()).then_some(now_ms);
        let injected = Injected { index, harm, witnesses, sides, started_ms: now_ms, ended_ms };
        match injected.harm {
            Harm::Relay { .. } => self.log.relay_faults.push(injected.clone()),
            _ => self.log.faults.push(injected.clone()),
        }
        Some(Step::Started(injected))
    }

    fn choose(&self, index: usize, who: &Who, observed: &Observed) -> Vec<usize> {
        let drawn = shuffled(self.seed, &format!("fault {index}"), self.witnesses);
        let log = self.log.of_seats();
        let unharmed = drawn.into_iter().filter(|&id| !log.in_force().any(|f| f.hits(id)));
        let leaders = observed.leaders.iter().copied();
        match *who {
            Who::All => sorted(0..self.witnesses),
            Who::Ids(ref ids) => sorted(ids.iter().copied()),
            Who::Count(count) => sorted(unharmed.take(count)),
            Who::NextLeaders(count) => sorted(leaders.take(count)),
            Who::Leader(count) => {
                let others = unharmed.filter(|id| observed.leaders.first() != Some(id));
                sorted(leaders.take(1).chain(others).take(count))
            }
            Who::Busiest(count) => {
                let mut ids: Vec<_> = (0..self.witnesses).collect();
                ids.sort_by_key(|&id| Reverse(observed.players.get(id)));
                sorted(ids.into_iter().take(count))
            }
        }
    }

    pub fn conditions(&self, machine: usize) -> Conditions {
        let (mut now, witness) = (Conditions::default(), self.log.seat_of(machine));
        for fault in self.log.faults_of(machine) {
            match fault.harm {
                Harm::Replace { .. } => now.down = true,
                Harm::Diverge { bad_build: false } => {
                    now.diverge_once_at_ms = Some(fault.started_ms);
                }
                _ if fault.ended_ms.is_some() => {}
                Harm::Kill | Harm::PowerLoss | Harm::Wipe | Harm::Rollback { .. } => {
                    now.down = true;
                }
                Harm::Pause => now.paused = true,
                Harm::Partition { one_way, .. } => {
                    let own = fault.sides.iter().position(|side| side.contains(&witness));
                    for (number, side) in fault.sides.iter().enumerate() {
                        if Some(number) > own || (Some(number) < own && !one_way) {
                            now.cut_off_from.extend(side);
                            now.severed_from.extend(side.iter().filter(|_| !one_way));
                        }
                    }
                }
                Harm::Slow { delay_ms } => now.send_delay_ms += delay_ms,
                Harm::SlowDisk { delay_ms } => now.sync_delay_ms += delay_ms,
                Harm::StolenCores { percent } => {
                    now.stolen_percent = now.stolen_percent.max(percent);
                }
                Harm::DiskFull => now.disk_full = true,
                Harm::ClockSkew { offset_ms } => now.clock_offset_ms += offset_ms,
                Harm::CorruptDisk { .. } | Harm::HandOver { .. } | Harm::Misplace { .. } => {}
                Harm::Relay { .. } => unreachable!("those are logged apart"),
                Harm::Diverge { bad_build: true } => {
                    // As planned, since machines that each do it at their own moment must agree.
                    let planned_ms = self.start_ms + self.faults[fault.index].at_ms;
                    now.bad_build_since_ms.get_or_insert(planned_ms);
                }
                Harm::Byzantine { how } => {
                    now.cheats.insert(how);
                }
            }
        }
        if !now.cheats.is_empty() {
            let cheats = self.log.in_force().filter(|f| matches!(f.harm, Harm::Byzantine { .. }));
            now.accomplices = cheats.flat_map(|fault| fault.witnesses.iter().copied()).collect();
        }
        now.knowledge = self.knowledge(machine);
        now
    }

    pub fn log(&self) -> &FaultLog {
        &self.log
    }
}

impl Conditions {
    /// Only what its operator goes by, and no fault.
    pub fn for_the_operator(self) -> Self {
        Self { knowledge: self.knowledge, ..Self::default() }
    }

    pub fn runs(&self) -> bool {
        !self.down && !self.paused
    }
}

impl Injected {
    pub fn hits(&self, witness: usize) -> bool {
        self.witnesses.contains(&witness)
    }

    pub fn overlaps(&self, span: &Range<u64>) -> bool {
        self.started_ms < span.end && self.ended_ms.is_none_or(|ended_ms| span.start <= ended_ms)
    }

    pub fn in_force_at(&self, at_ms: u64) -> bool {
        self.started_ms <= at_ms && self.ended_ms.is_none_or(|ended_ms| at_ms < ended_ms)
    }
}

impl FaultLog {
    fn in_force(&self) -> impl Iterator<Item = &Injected> {
        self.faults.iter().filter(|fault| fault.ended_ms.is_none())
    }

    /// For faults from outside. One that kills counts only while the machine was really down, so not
    /// at all if none of the `outages` began within its span. All others count exactly as written.
    pub fn as_suffered(&self, outages: &[Range<u64>]) -> Self {
        let suffered = |fault: &Injected| {
            if !fault.harm.kills() || fault.harm.newcomer().is_some() || fault.ended_ms.is_none() {
                return Some(fault.clone());
            }
            let outage = outages.iter().find(|outage| fault.in_force_at(outage.start))?;
            Some(Injected { started_ms: outage.start, ended_ms: Some(outage.end), ..fault.clone() })
        };
        Self {
            faults: self.faults.iter().filter_map(suffered).collect(),
            from_outside: true,
            ..self.clone()
        }
    }

    /// Joins the logs of witnesses that each followed the schedule on their own machine. Each is
    /// believed only about itself, so the result is what was done even if they saw different leaders.
    /// The same holds for relays, whose numbers follow those of so many witnesses.
    pub fn gather(logs: impl IntoIterator<Item = (usize, FaultLog)>, witnesses: usize) -> Self {
        let mut faults = BTreeMap::<_, Injected>::new();
        let (mut from_outside, mut resized_ms) = (false, Vec::new());
        for (witness, log) in logs {
            from_outside |= log.from_outside;
            resized_ms = resized_ms.max(log.resized_ms);
            let (witness, listed) = match witness.checked_sub(witnesses) {
                Some(behind) => (behind, log.relay_faults),
                None => (witness, log.faults),
            };
            for own in listed.into_iter().filter(|fault| fault.hits(witness)) {
                let blank = Injected { witnesses: Vec::new(), ..own.clone() };
                let is_own = log.from_outside && own.harm.kills() || own.harm.newcomer().is_some();
                let own_time = is_own.then_some(witness);
                let all = faults.entry((own.index, own_time)).or_insert(blank);
                all.witnesses = sorted(all.witnesses.iter().copied().chain([witness]));
                all.started_ms = all.started_ms.min(own.started_ms);
                all.ended_ms = all.ended_ms.max(own.ended_ms);
            }
        }
        let (relay_faults, faults) =
            faults.into_values().partition(|fault| matches!(fault.harm, Harm::Relay { .. }));
        Self { faults, relay_faults, from_outside, resized_ms }
    }
}

/// A rollback needs the disk as it was earlier, when nobody may know yet whom it will hit.
#[derive(Debug, PartialEq)]
pub struct Memento {
    /// From the start of the first phase, and no earlier than that.
    pub at_ms: u64,
    pub index: usize,
    /// Those whom it will hit, or everybody if that depends on how the run goes.
    pub witnesses: Vec<usize>,
}

/// One for each rollback, earliest first.
pub fn mementos(workload: &Workload) -> Vec<Memento> {
    let everybody = sorted(0..workload.world.witnesses);
    let (mut schedule, mut foreseeable) = (Schedule::new(workload, 0), true);
    let mut mementos = Vec::new();
    while let Some(at_ms) = schedule.next_ms() {
        let observes = matches!(
            schedule.next_who(),
            Some(Who::Leader(_) | Who::NextLeaders(_) | Who::Busiest(_))
        );
        foreseeable &= !observes;
        let known = foreseeable || matches!(schedule.next_who(), Some(Who::Ids(_)));
        if let Some(Step::Started(fault)) = schedule.step(at_ms, &Observed::default())
            && let Harm::Rollback { age_ms, .. } | Harm::Misplace { age_ms: age_ms @ 1.., .. } =
                fault.harm
        {
            let witnesses = if known { fault.witnesses } else { everybody.clone() };
            mementos.push(Memento {
                at_ms: at_ms.saturating_sub(age_ms),
                index: fault.index,
                witnesses,
            });
        }
    }
    mementos.sort_by_key(|memento| memento.at_ms);
    mementos
}

/// `0..count` in an order that follows from the seed and the purpose, whatever library is in use.
pub fn shuffled(seed: u64, purpose: &str, count: usize) -> Vec<usize> {
    let mut ids: Vec<_> = (0..count).collect();
    ids.sort_by_cached_key(|id| {
        *blake3::hash(format!("{seed} {purpose} {id}").as_bytes()).as_bytes()
    });
    ids
}

fn sorted(ids: impl IntoIterator<Item = usize>) -> Vec<usize> {
    ids.into_iter().collect::<BTreeSet<_>>().into_iter().collect()
}
