//! The shape of a world, which the engine and the game both go by.

use crate::{EntityId, IDS_MAX};
use alloc::vec::Vec;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use core::ops::Range;
use serde::{Deserialize, Serialize};

/// The sizes in a founding record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorldParams {
    /// Written as a decimal string, since JSON readers round large numbers.
    #[serde(with = "decimal")]
    pub seed: u64,
    /// The founding citizens, who have the first ids. Anyone can derive their keys from the seed.
    pub citizens: u32,
    /// A newcomer may take any vacant id below this. All other entities have ids from here on.
    pub citizen_slots: u32,
    /// All entities of the first state: founding citizens count, vacant slots do not.
    pub entities: u32,
    /// The size that the first state aims at, records and pages together, in 10^6 bytes.
    pub state_mb: u32,
    pub areas_per_side: u32,
    /// The rate that the doors must carry together. They bound joins, and a tick does not.
    pub joins_per_tick: u32,
}

impl WorldParams {
    /// Chooses the remaining parameters to suit a world of this size.
    pub fn derive(seed: u64, citizens: u32, entities: u32, state_mb: u32) -> Self {
        let entities = entities.max(citizens);
        let slots_wanted = citizens.saturating_mul(2).saturating_add(16_384);
        // Some ids are left for entities that the game makes later.
        let slots_free = (IDS_MAX - 1024).saturating_sub(entities - citizens);
        Self {
            seed,
            citizens,
            citizen_slots: slots_wanted.min(slots_free).max(citizens),
            entities,
            state_mb,
            // 183 entities to an area make 3 million fill 128 x 128.
            areas_per_side: (entities / 183).isqrt().clamp(1, 256),
            joins_per_tick: (citizens / 200).max(64),
        }
    }

    /// Says what is wrong with them, whatever the game.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.citizens > self.entities {
            Err("entities must be at least citizens, who count too")
        } else if self.citizens > self.citizen_slots {
            Err("citizen_slots must be at least citizens")
        } else if self.first_ids()[1].end > IDS_MAX {
            Err("entities and vacant citizen slots must fit 16,776,192 ids")
        } else if !(1..=256).contains(&self.areas_per_side) {
            Err("areas_per_side must be from 1 to 256")
        } else {
            Ok(())
        }
    }

    /// The ids of the first state: those of the founding citizens, and those of all else.
    pub fn first_ids(&self) -> [Range<EntityId>; 2] {
        let other_count = self.entities.saturating_sub(self.citizens);
        [0..self.citizens, self.citizen_slots..self.citizen_slots.saturating_add(other_count)]
    }

    /// The most slots that votes can add: half of the ids above the first state's.
    pub fn added_slots_max(&self) -> u32 {
        IDS_MAX.saturating_sub(self.first_ids()[1].end) / 2
    }

    /// Whether the id is a citizen's slot once so many were added. Those are the highest of the game's ids.
    #[inline]
    pub fn is_slot(&self, id: EntityId, added_slots: u32) -> bool {
        id < self.citizen_slots || (IDS_MAX.saturating_sub(added_slots)..IDS_MAX).contains(&id)
    }

    /// Whether the id is a slot, or could become one.
    pub fn may_be_slot(&self, id: EntityId) -> bool {
        self.is_slot(id, self.added_slots_max())
    }

    /// Whether the area is on the map.
    pub fn contains(&self, area: Area) -> bool {
        u32::from(area.x.max(area.y)) < self.areas_per_side
    }
}

/// A square of the map. All that is visible in one is a scene.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
pub struct Area {
    pub x: u8,
    pub y: u8,
}

impl Area {
    /// Its leaf in the scenes tree. The bits of x and y alternate, so neighbours share most of a proof.
    #[inline]
    pub fn leaf(self) -> u32 {
        let spread = |byte: u8| {
            let bits = u32::from(byte);
            let bits = (bits | bits << 4) & 0x0f0f;
            let bits = (bits | bits << 2) & 0x3333;
            (bits | bits << 1) & 0x5555
        };
        spread(self.x) | spread(self.y) << 1
    }

    pub fn of_leaf(leaf: u32) -> Self {
        let gather = |bits: u32| (0..8).map(|bit| ((bits >> (2 * bit) & 1) as u8) << bit).sum();
        Self { x: gather(leaf), y: gather(leaf >> 1) }
    }

    /// The 3 x 3 areas around it that are on the map, by rising leaf.
    pub fn surroundings(self, areas_per_side: u32) -> Vec<Self> {
        let near = |at: u8| {
            (at.saturating_sub(1)..=at.saturating_add(1))
                .filter(move |&at| u32::from(at) < areas_per_side)
        };
        let mut areas: Vec<_> =
            near(self.y).flat_map(|y| near(self.x).map(move |x| Self { x, y })).collect();
        areas.sort_unstable_by_key(|area| area.leaf());
        areas
    }
}

mod decimal {
    use alloc::string::String;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(number)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
