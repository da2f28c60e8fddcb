//! An executor that gets one bit of one entity wrong in one tick.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use hollowmere_protocol::{Action, Domain, Founding, Hash, Header, Inputs, Tick};
use hollowmere_rules::Record;
use hollowmere_state::{Execute, ExecuteError, Executed, World};
use parking_lot::Mutex;

use super::Faults;

/// The tick that goes wrong is the first whose boundary is this long after the fault, so that all
/// who were given a bad build together have it by then.
const MARGIN_MS: u64 = 100;

pub struct FaultyExecutor {
    inner: Arc<dyn Execute>,
    founding: Arc<Founding>,
    faults: Faults,
    /// The passing divergence that has happened, or was ordered before this start.
    passed: Mutex<Option<u64>>,
    /// When the bad build was installed that has gone wrong in this process.
    bad_build: Mutex<Option<u64>>,
}

impl FaultyExecutor {
    pub fn new(inner: Arc<dyn Execute>, founding: Arc<Founding>, faults: Faults) -> Self {
        let passed = Mutex::new(faults.conditions().diverge_once_at_ms);
        Self { inner, founding, faults, passed, bad_build: Mutex::default() }
    }

    fn goes_wrong(&self, tick: Tick) -> bool {
        let time = |at_ms| SystemTime::UNIX_EPOCH + Duration::from_millis(at_ms + MARGIN_MS);
        let tick_after = |at_ms| self.founding.tick_at(time(at_ms)) + 1;
        let conditions = self.faults.conditions();
        let once = conditions.diverge_once_at_ms.filter(|&at_ms| tick >= tick_after(at_ms));
        let bad_build = conditions.bad_build_since_ms.filter(|&at_ms| tick == tick_after(at_ms));
        if bad_build.is_some() {
            *self.bad_build.lock() = bad_build;
        }
        once.is_some_and(|at_ms| self.passed.lock().replace(at_ms) != Some(at_ms))
            || bad_build.is_some()
    }
}

impl Execute for FaultyExecutor {
    fn execute(
        &self,
        parent: &World,
        header: &Header,
        inputs: &Inputs,
    ) -> Result<Executed, ExecuteError> {
        let executed = self.inner.execute(parent, header, inputs)?;
        if !self.goes_wrong(executed.header.tick) {
            return Ok(executed);
        }
        // The first id after the citizens' is never vacant.
        let mut ids = executed.changed.iter().copied().chain([self.founding.world.citizen_slots]);
        let wrong = ids.find_map(|id| Some((id, with_a_wrong_bit(&executed.world.record(id)?)?)));
        let (id, record) = wrong.expect("some record has a number in it");
        tracing::info!(tick = executed.header.tick.0, entity = id, "injected a wrong bit");
        Ok(hollowmere_testing::falsified(executed, parent, id, record))
    }

    fn prefetch(&self, world: &World, actions: &[Action]) {
        self.inner.prefetch(world, actions);
    }

    fn program(&self) -> Option<Hash> {
        Some(Domain::named("hollowmere/trial-build").hash_encoded(&*self.bad_build.lock()))
    }
}

/// The result is still a record, as a real miscalculation's would be.
fn with_a_wrong_bit(record: &[u8]) -> Option<Vec<u8>> {
    let flipped = |at: usize| {
        let mut record = record.to_vec();
        record[at] ^= 1;
        record
    };
    (0..record.len()).rev().map(flipped).find(|record| Record::decode(record).is_some())
}
