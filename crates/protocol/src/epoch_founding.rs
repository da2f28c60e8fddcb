//! All that follows from the number of seats. [`Founding`] has none of it, since that number changes.

use crate::{Action, Capacity, Committee, Founding, Tick, WitnessId};
use std::{
    ops::{Deref, Range},
    sync::Arc,
};

/// The founding record as it applies in one epoch.
#[derive(Clone)]
pub struct EpochFounding {
    founding: Arc<Founding>,
    committee: Arc<Committee>,
}

impl Founding {
    pub fn in_epoch_of(self: &Arc<Self>, committee: &Arc<Committee>) -> Arc<EpochFounding> {
        Arc::new(EpochFounding { founding: self.clone(), committee: committee.clone() })
    }

    pub fn in_first_epoch(self: &Arc<Self>) -> Arc<EpochFounding> {
        self.in_epoch_of(self.committees.founders())
    }

    pub fn in_epoch_at(self: &Arc<Self>, tick: Tick) -> Arc<EpochFounding> {
        self.in_epoch_of(self.committees.at(tick))
    }
}

impl EpochFounding {
    pub fn of_all_epochs(&self) -> &Arc<Founding> {
        &self.founding
    }

    pub fn size(&self) -> usize {
        self.committee.size()
    }

    pub fn quorum(&self) -> usize {
        self.committee.quorum()
    }

    pub fn faults_max(&self) -> usize {
        self.committee.faults_max()
    }

    pub fn witness_ids(&self) -> Range<WitnessId> {
        self.committee.witness_ids()
    }

    /// Of a node with the usual link.
    pub fn capacity(&self) -> Capacity {
        self.founding.capacity().among(self.size())
    }

    /// The most work in one batch, which is also the least share of a lane.
    pub fn batch_work_max(&self) -> usize {
        *self.tick_work_range().start() as usize / self.size()
    }

    /// The joins that one door lets in for each tick. Half of the doors can carry the world's
    /// whole rate, and one can take a school class in a few seconds.
    pub fn door_joins(&self) -> usize {
        let all = self.world.joins_per_tick as usize;
        all.min((2 * all).div_ceil(self.size()).max(32))
    }

    /// The joins that voters let one lane bring for each tick, whatever its door does. A bound for
    /// all lanes together could be used up by one cheat.
    pub fn lane_joins_max(&self) -> usize {
        2 * self.door_joins()
    }

    pub fn may_carry(&self, lane: WitnessId, action: &Action) -> bool {
        self.committee.slots().lane_of_join(action).is_none_or(|only| only == lane)
    }
}

impl Deref for EpochFounding {
    type Target = Founding;

    fn deref(&self) -> &Founding {
        &self.founding
    }
}
