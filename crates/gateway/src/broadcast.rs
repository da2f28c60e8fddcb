//! The part of a tick's updates that is the same for all who stay in one area.

use bytes::Bytes;
use hollowmere_protocol::{Area, CrowdMeter, api::SceneUpdate, encode};
use hollowmere_state::Executed;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};

/// One executed tick, certified or not, and the surroundings that have been encoded of it so far.
/// Each delta is in sight from nine areas, so these take at most nine times the tick's deltas, and a
/// proof for each area that has a player.
pub(crate) struct Broadcast {
    pub executed: Arc<Executed>,
    areas_per_side: u32,
    by_centre: Mutex<HashMap<Area, Option<SharedSurroundings>>>,
}

#[derive(Clone)]
pub(crate) struct SharedSurroundings {
    /// As the last field of an update.
    pub encoded: Bytes,
    pub delta_bytes: usize,
}

impl Broadcast {
    pub fn new(executed: Arc<Executed>, areas_per_side: u32) -> Self {
        Self { executed, areas_per_side, by_centre: Mutex::default() }
    }

    /// For a player who holds the same centre of the tick before, and whose meter is calm.
    /// `None` in a crowd that is thinned, of which each player sees another part.
    pub fn surroundings(&self, centre: Area) -> Option<SharedSurroundings> {
        if let Some(known) = self.by_centre.lock().get(&centre) {
            return known.clone();
        }
        let Executed { world, deltas, .. } = &*self.executed;
        let held = Some((centre, deltas));
        let update =
            world.surroundings((centre, self.areas_per_side), 0, held, &mut CrowdMeter::default());
        let shared = (update.thinning == 0).then(|| {
            let length = |(SceneUpdate::Delta(it) | SceneUpdate::Whole(it)): &_| it.0.len();
            let delta_bytes = update.scenes.iter().map(length).sum();
            SharedSurroundings { encoded: encode(&Some(update)).into(), delta_bytes }
        });
        self.by_centre.lock().entry(centre).or_insert(shared).clone()
    }
}
