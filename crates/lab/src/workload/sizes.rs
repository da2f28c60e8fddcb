//! The `[sizes]` table: a world that grows and shrinks.
//!
//! The workload's `witnesses` are then machines, which all run from the start. Faults and records name
//! those, whatever seat each has in an epoch.

use anyhow::{Result, ensure};
use hollowmere_protocol::{ChangeKind, CommitteeChange, Epoch, Resize, Tick, WitnessId};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Table {
    founders: usize,
    steps: Vec<Step>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Step {
    /// So many of the machines that have had no seat, from the lowest up.
    Add(usize),
    Remove(Vec<usize>),
}

/// For each epoch, the machine in each seat. A world that keeps its size has one entry for all its epochs.
#[derive(Clone, Debug, PartialEq)]
pub struct Seatings(Vec<Vec<usize>>);

impl Seatings {
    pub(super) fn new(table: Option<Table>, machine_count: usize) -> Result<Self> {
        let Some(Table { founders, steps }) = table else {
            return Ok(Self(vec![Vec::from_iter(0..machine_count)]));
        };
        let (mut all, mut seated_count) = (vec![Vec::from_iter(0..founders)], founders);
        for step in steps {
            let before = all.last().expect("there are the founders");
            let after = match step {
                Step::Add(count) => {
                    seated_count += count;
                    before.iter().copied().chain(seated_count - count..seated_count).collect()
                }
                Step::Remove(machines) => without(before, &machines)?,
            };
            ensure!(
                after.len() >= 4 && after.len() != before.len(),
                "a step must change the size, to 4 or more"
            );
            all.push(after);
        }
        ensure!(
            seated_count == machine_count,
            "`founders` and all that are added must be `witnesses`"
        );
        Ok(Self(all))
    }

    pub fn all(&self) -> &[Vec<usize>] {
        &self.0
    }

    pub fn founder_count(&self) -> usize {
        self.0[0].len()
    }

    pub fn change_count(&self) -> usize {
        self.0.len() - 1
    }

    pub fn of(&self, epoch: Epoch) -> &[usize] {
        &self.0[(epoch.0 as usize).min(self.change_count())]
    }

    pub fn seat_of(&self, machine: usize, epoch: Epoch) -> Option<WitnessId> {
        Some(self.of(epoch).iter().position(|&it| it == machine)? as WitnessId)
    }
}

fn without(before: &[usize], machines: &[usize]) -> Result<Vec<usize>> {
    ensure!(machines.iter().all(|it| before.contains(it)), "only who has a seat can be removed");
    let seats = (0..).zip(before).filter(|(_, it)| machines.contains(it)).map(|(seat, _)| seat);
    let kind = ChangeKind::Resize(Resize::Remove(seats.collect()));
    let change = CommitteeChange { epoch: Epoch(0), first_tick: Tick(0), tick_work: 0, kind };
    let moved = (0..)
        .zip(before)
        .filter_map(|(seat, &it)| Some((change.seat_after(seat, before.len())?, it)));
    Ok(std::collections::BTreeMap::from_iter(moved).into_values().collect())
}
