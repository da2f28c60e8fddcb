//! The part of a tick's updates that is the same for all who stay in one area.

use bytes::Bytes;
use hollowmere_protocol::{Area, CrowdMeter, encode, merkle::Proof, packed};
use hollowmere_state::Executed;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

/// One executed tick, certified or not, and the surroundings that have been encoded of it so far.
/// Each delta is in sight from nine areas, so these take at most nine times the tick's deltas, and a
/// proof for each area that has a player, in each of the two forms.
pub(crate) struct Broadcast {
    pub executed: Arc<Executed>,
    areas_per_side: u32,
    plain: ByCentre,
    packed: ByCentre,
}

/// By the centre's leaf.
type ByCentre = OnceLock<Vec<OnceLock<Option<Box<SharedSurroundings>>>>>;

pub(crate) struct SharedSurroundings {
    /// As the last part of an update.
    pub encoded: Bytes,
    pub delta_bytes: usize,
    pub proof: Arc<Proof>,
    is_wanted: AtomicBool,
}

impl Broadcast {
    pub fn new(executed: Arc<Executed>, areas_per_side: u32) -> Self {
        Self { executed, areas_per_side, plain: OnceLock::new(), packed: OnceLock::new() }
    }

    /// For a player who holds the same centre of the tick before, and whose meter is calm.
    /// `None` in a crowd that is thinned, of which each player sees another part.
    ///
    /// With `base`, which is that centre's proof in the tick before, they are packed.
    pub fn surroundings(&self, centre: Area, base: Option<&Proof>) -> Option<&SharedSurroundings> {
        self.encode(centre, base).inspect(|shared| shared.is_wanted.store(true, Relaxed))
    }

    /// The centres whose packed surroundings `next` will probably be asked for, each with its base.
    ///
    /// Neighbours share most of their scenes and of their proof, so in this order they are encoded from the
    /// processor's cache. Players are served in the order of their ids, for the same reason.
    pub fn centres_for(&self, next: &Self) -> Vec<(Area, Arc<Proof>)> {
        let is_parent = self.executed.header.state_hash() == next.executed.header.previous;
        let slots = (0..).zip(self.packed.get().filter(|_| is_parent).into_iter().flatten());
        let wanted = slots.filter_map(|(leaf, slot)| {
            let shared = slot.get()?.as_ref().filter(|shared| shared.is_wanted.load(Relaxed))?;
            Some((Area::of_leaf(leaf), shared.proof.clone()))
        });
        wanted.collect()
    }

    pub fn has_begun(&self) -> bool {
        self.packed.get().is_some()
    }

    pub fn encode(&self, centre: Area, base: Option<&Proof>) -> Option<&SharedSurroundings> {
        let slots = if base.is_some() { &self.packed } else { &self.plain }.get_or_init(|| {
            (0..self.areas_per_side.next_power_of_two().pow(2)).map(|_| OnceLock::new()).collect()
        });
        slots.get(centre.leaf() as usize)?.get_or_init(|| self.make(centre, base)).as_deref()
    }

    fn make(&self, centre: Area, base: Option<&Proof>) -> Option<Box<SharedSurroundings>> {
        let Executed { world, deltas, .. } = &*self.executed;
        let held = Some((centre, deltas));
        let update =
            world.surroundings((centre, self.areas_per_side), 0, held, &mut CrowdMeter::default());
        if update.thinning > 0 {
            return None;
        }
        let delta_bytes = update.scenes.iter().map(|scene| scene.entries().0.len()).sum();
        let encoded = match base {
            Some(base) => {
                let mut out =
                    Vec::with_capacity(32 * (1 + update.proof.hashes.len()) + delta_bytes);
                packed::write_surroundings(&mut out, base, &update);
                out
            }
            None => encode(&Some(&update)),
        };
        let (encoded, proof) = (encoded.into(), update.proof.into());
        Some(SharedSurroundings { encoded, delta_bytes, proof, is_wanted: false.into() }.into())
    }
}
