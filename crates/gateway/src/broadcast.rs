//! The part of a tick's updates that is the same for all who stay in one area.

use bytes::Bytes;
use hollowmere_protocol::{Area, CrowdMeter, encode, merkle::Proof, packed::Base};
use hollowmere_state::Executed;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};

/// One executed tick, certified or not, and the surroundings that have been encoded of it so far.
/// Each delta is in sight from nine areas, so these take at most nine times the tick's deltas, and a
/// proof for each area that has a player, in each of the two forms.
pub(crate) struct Broadcast {
    pub executed: Arc<Executed>,
    areas_per_side: u32,
    /// By centre, and by whether they are packed.
    by_centre: Mutex<HashMap<(Area, bool), Option<SharedSurroundings>>>,
}

#[derive(Clone)]
pub(crate) struct SharedSurroundings {
    /// As the last field of an update.
    pub encoded: Bytes,
    pub delta_bytes: usize,
    pub proof: Arc<Proof>,
}

impl Broadcast {
    pub fn new(executed: Arc<Executed>, areas_per_side: u32) -> Self {
        Self { executed, areas_per_side, by_centre: Mutex::default() }
    }

    /// For a player who holds the same centre of the tick before, and whose meter is calm.
    /// `None` in a crowd that is thinned, of which each player sees another part.
    ///
    /// With a `base` they are packed. Those of all such players have the same proof of scenes, so any will do.
    pub fn surroundings(&self, centre: Area, base: Option<&Base>) -> Option<SharedSurroundings> {
        let name = (centre, base.is_some());
        if let Some(known) = self.by_centre.lock().get(&name) {
            return known.clone();
        }
        let Executed { world, deltas, .. } = &*self.executed;
        let held = Some((centre, deltas));
        let update =
            world.surroundings((centre, self.areas_per_side), 0, held, &mut CrowdMeter::default());
        let shared = (update.thinning == 0).then(|| {
            let delta_bytes = update.scenes.iter().map(|scene| scene.entries().0.len()).sum();
            let encoded = match base {
                Some(base) => {
                    let mut packed =
                        Vec::with_capacity(32 * (1 + update.proof.hashes.len()) + delta_bytes);
                    base.write_surroundings(&mut packed, &update);
                    packed
                }
                None => encode(&Some(&update)),
            };
            SharedSurroundings { encoded: encoded.into(), delta_bytes, proof: update.proof.into() }
        });
        self.by_centre.lock().entry(name).or_insert(shared).clone()
    }
}
