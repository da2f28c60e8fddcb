//! The ids that citizens can take, and which lane may carry a join for each.
//!
//! The founding record's slots are the lowest ids. Those that a quorum has added since are the highest
//! of the game's, so that no entity has to move.

use crate::{Action, EntityId, IDS_MAX, WitnessId, WorldParams};
use std::ops::Range;

/// In one epoch.
#[derive(Clone, Copy, Debug)]
pub struct Slots {
    pub(crate) world: WorldParams,
    pub(crate) added: u32,
    pub(crate) lane_count: usize,
}

impl Slots {
    pub fn added_max(&self) -> u32 {
        self.world.added_slots_max()
    }

    pub fn added(&self) -> u32 {
        self.added
    }

    /// All of them, the founding citizens' included.
    pub fn ids(&self) -> [Range<EntityId>; 2] {
        [0..self.world.citizen_slots, IDS_MAX - self.added..IDS_MAX]
    }

    pub fn count(&self) -> u32 {
        self.world.citizen_slots + self.added
    }

    pub fn contains(&self, id: EntityId) -> bool {
        self.world.is_slot(id, self.added)
    }

    /// The slots that a newcomer can take through any door: the first quarter of the founding record's, and at
    /// least as many as one address gets from a door anyway. Each other one belongs to [one lane](Self::lane_of_join).
    pub fn common(&self) -> Range<EntityId> {
        let WorldParams { citizens, citizen_slots, .. } = self.world;
        let count = citizen_slots - citizens;
        citizens..citizens + (count / 4).max(256).min(count)
    }

    /// The slots that only this lane may carry joins for.
    pub fn own(&self, lane: WitnessId) -> impl Iterator<Item = EntityId> + use<> {
        let [founded, added] = self.ids();
        let founded = (self.common().end..founded.end).skip(lane.into()).step_by(self.lane_count);
        founded.chain(added.rev().skip(lane.into()).step_by(self.lane_count))
    }

    /// The one lane that may carry this action, if it is a join for a slot that is not common. A
    /// witness sees the joins in all lanes, and could otherwise take every newcomer's id first.
    pub fn lane_of_join(&self, action: &Action) -> Option<WitnessId> {
        if !action.is_join() || !self.contains(action.citizen) {
            return None;
        }
        let place = match action.citizen {
            id if id < self.world.citizen_slots => id.checked_sub(self.common().end)?,
            id => IDS_MAX - 1 - id,
        };
        Some((place as usize % self.lane_count) as WitnessId)
    }
}
