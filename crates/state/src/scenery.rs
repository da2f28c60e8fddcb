//! One tick's scenes without its entities: all that a relay holds of a world.

use crate::{SceneDeltas, Threads, World};
use hollowmere_protocol::{
    Area, CrowdMeter, EntityId, Hash, Scene, SceneError, Tick, api::SurroundingsUpdate,
    merkle::Proof,
};

/// An immutable value, like a [`World`], whose methods of the same names these are. It keeps no entity alive.
#[derive(Clone, Default)]
pub struct Scenery(World);

impl Scenery {
    pub fn of(world: &World) -> Self {
        Self(World { scenes: world.scenes.clone(), ..World::default() })
    }

    /// The deltas may be anybody's: compare the [`Self::root`] with a header's.
    pub fn with_deltas(
        &self,
        tick: Tick,
        deltas: &SceneDeltas,
        threads: &Threads,
    ) -> Result<Self, SceneError> {
        let scenes = self.0.scenes.with_deltas(tick, deltas, threads)?;
        Ok(Self(World { scenes, ..World::default() }))
    }

    pub fn root(&self) -> Hash {
        self.0.scenes.tree.root()
    }

    pub fn scene(&self, area: Area) -> &Scene {
        self.0.scene(area)
    }

    pub fn scene_family(&self, level: u8, parent: u32) -> [Hash; 4] {
        self.0.scene_family(level, parent)
    }

    pub fn prove_scenes(&self, areas: &[Area]) -> Proof {
        self.0.prove_scenes(areas)
    }

    pub fn surroundings(
        &self,
        around: (Area, u32),
        viewer: EntityId,
        held: Option<(Area, &SceneDeltas)>,
        meter: &mut CrowdMeter,
    ) -> SurroundingsUpdate {
        self.0.surroundings(around, viewer, held, meter)
    }

    pub fn new_scenes_length(
        &self,
        around: (Area, u32),
        viewer: EntityId,
        held: Option<Area>,
        meter: &CrowdMeter,
    ) -> usize {
        self.0.new_scenes_length(around, viewer, held, meter)
    }
}
