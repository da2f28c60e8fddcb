//! A build that exists only in the simulator. It has one more [`Upgrade`], which changes every tick's result.

use hollowmere_governance::{
    tagged,
    upgrades::{UPGRADES_ID, Upgrades},
};
use hollowmere_protocol::{Action, EntityId, Founding, Header, Inputs, Upgrade};
use hollowmere_state::{Execute, ExecuteError, Executed, Executor, Threads, World};
use std::sync::Arc;

/// Under the upgrade, each tick writes its number here.
const STAMP_ID: EntityId = UPGRADES_ID + 1;

pub struct NextBuild(Executor);

impl NextBuild {
    pub const UPGRADE: Upgrade = Upgrade::NEWEST.next();

    pub fn new(founding: Arc<Founding>) -> Self {
        let library = hollowmere::Program::HOLLOWMERE.library(&founding);
        Self(Executor::new(founding, library, Threads::ONE).of_build(Self::UPGRADE))
    }
}

impl Execute for NextBuild {
    fn execute(
        &self,
        parent: &World,
        header: &Header,
        inputs: &Inputs,
    ) -> Result<Executed, ExecuteError> {
        let executed = self.0.execute(parent, header, inputs)?;
        if !Upgrades::of(parent).has(Self::UPGRADE) {
            return Ok(executed);
        }
        let stamp = tagged(&executed.header.tick);
        Ok(hollowmere_testing::falsified(executed, parent, STAMP_ID, stamp))
    }

    fn prefetch(&self, world: &World, actions: &[Action]) {
        self.0.prefetch(world, actions);
    }
}
