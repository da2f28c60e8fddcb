//! The part of a tick that is the same for every relay: which entities changed, and how each scene did.

use crate::wire::{Ids, SCENE_PARTS, compress, decompress};
use bytes::Bytes;
use hollowmere_protocol::{Area, EntityId, SceneDelta, WorldParams};
use hollowmere_state::{Executed, SceneDeltas, Scenery};

pub struct News {
    /// Rising. No root covers this list, but a player refuses any update that a false one has spoiled.
    pub changed: Vec<EntityId>,
    pub deltas: SceneDeltas,
}

/// The changed entities, the scenes' leaves, the lengths of their deltas, and those deltas.
type Sent = (Ids, Ids, Vec<u32>, Bytes);

impl News {
    pub fn write(executed: &Executed) -> Bytes {
        write(&executed.changed, executed.deltas.iter().map(|(area, it)| (area, it.clone())))
    }

    /// One part of all scenes, as the changes to an empty world.
    pub fn write_whole(scenery: &Scenery, world: &WorldParams, part: u32) -> Bytes {
        let leaf_count = world.areas_per_side.next_power_of_two().pow(2);
        let leaves = leaf_count * part / SCENE_PARTS..leaf_count * (part + 1) / SCENE_PARTS;
        let scenes = leaves.map(Area::of_leaf).map(|area| (area, scenery.scene(area).whole()));
        write(&[], scenes.filter(|(_, whole)| !whole.0.is_empty()))
    }

    pub fn read(bytes: &[u8]) -> Option<Self> {
        let (changed, leaves, lengths, mut bytes): Sent = decompress(bytes)?;
        let leaves = leaves.read().filter(|leaves| leaves.len() == lengths.len())?;
        let deltas = lengths.into_iter().map(|length| {
            (length as usize <= bytes.len()).then(|| SceneDelta(bytes.split_to(length as usize)))
        });
        let deltas = SceneDeltas::new(leaves, deltas.collect::<Option<_>>()?);
        Some(Self { changed: changed.read()?, deltas })
    }
}

fn write(changed: &[EntityId], deltas: impl Iterator<Item = (Area, SceneDelta)>) -> Bytes {
    let (mut leaves, mut lengths, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
    for (area, delta) in deltas {
        leaves.push(area.leaf());
        lengths.push(delta.0.len() as u32);
        bytes.extend_from_slice(&delta.0);
    }
    let sent: Sent = (Ids::new(changed), Ids::new(&leaves), lengths, bytes.into());
    compress(&sent)
}
