//! Wrappers that put faults between a witness and its machine, real or simulated.
//!
//! The witness is the code that ships. Everything it touches is wrapped: clock and log
//! ([`FaultyContext`]), state ([`FaultyDisk`]), archive, executor and links ([`FaultyOutbox`], [`Arrivals`]). All
//! wrappers of one witness read one [`Faults`], which its driver sets from the schedule. None
//! touches the operating system, so all run on the deterministic runtime too.

mod archive;
pub mod cards;
mod context;
mod disk;
mod executor;
mod links;
mod marks;
mod operator;
mod reopener;
mod rig;
mod sockets;
#[cfg(test)]
mod tests;
mod unsynced;
mod wire;

use std::{io, sync::Arc, time::Duration};

pub use archive::faulty_archive;
pub use context::FaultyContext;
pub use disk::{FaultyDisk, Flip, flips};
pub use executor::FaultyExecutor;
use hollowmere_protocol::{Hash, WitnessId};
pub use links::{Arrivals, FaultyOutbox};
pub use operator::Operator;
use parking_lot::{Mutex, MutexGuard, RwLock};
pub use rig::Rig;
pub use sockets::FaultyWire;
pub use unsynced::Unsynced;

use crate::{
    schedule::Conditions,
    workload::{Harm, Seatings, Workload},
};

/// What is wrong with one witness's machine now.
#[derive(Clone)]
pub struct Faults(Arc<Shared>);

struct Shared {
    witness: WitnessId,
    machine: usize,
    witness_count: usize,
    seatings: Seatings,
    conditions: RwLock<Arc<Conditions>>,
    generation: Mutex<Option<Hash>>,
    /// Kept only where power may fail, since it costs a read before each overwrite.
    unsynced: Option<Mutex<Unsynced>>,
}

impl Faults {
    pub fn new(workload: &Workload, witness: WitnessId, machine: usize) -> Self {
        let power_may_fail = workload.faults.iter().any(|fault| fault.harm == Harm::PowerLoss);
        Self(Arc::new(Shared {
            witness,
            machine,
            witness_count: workload.world.witnesses,
            seatings: workload.seatings.clone(),
            conditions: RwLock::default(),
            generation: Mutex::default(),
            unsynced: power_may_fail.then(Mutex::default),
        }))
    }

    pub fn witness(&self) -> WitnessId {
        self.0.witness
    }

    pub fn machine(&self) -> usize {
        self.0.machine
    }

    pub fn witness_count(&self) -> usize {
        self.0.witness_count
    }

    pub fn seatings(&self) -> &Seatings {
        &self.0.seatings
    }

    pub fn set(&self, conditions: Conditions) {
        *self.0.conditions.write() = Arc::new(conditions);
    }

    pub fn conditions(&self) -> Arc<Conditions> {
        self.0.conditions.read().clone()
    }

    /// The reopening that the witness votes in, as its operator last saw it. Votes do not name it.
    pub fn generation(&self) -> Option<Hash> {
        *self.0.generation.lock()
    }

    fn set_generation(&self, generation: Option<Hash>) {
        *self.0.generation.lock() = generation;
    }

    /// While the guard is held no write starts and no sync ends. Take its contents, kill the
    /// witness, and call [`Unsynced::lose`].
    pub fn cut_power(&self) -> MutexGuard<'_, Unsynced> {
        self.0.unsynced.as_ref().expect("the workload has a loss of power").lock()
    }

    fn unsynced<T>(&self, change: impl FnOnce(&mut Unsynced) -> T) -> Option<T> {
        self.0.unsynced.as_ref().map(|unsynced| change(&mut unsynced.lock()))
    }

    fn room_to_write(&self) -> io::Result<()> {
        if self.conditions().disk_full {
            return Err(rustix::io::Errno::NOSPC.into());
        }
        Ok(())
    }

    fn sync_delay(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.conditions().sync_delay_ms))
            .filter(|delay| !delay.is_zero())
    }
}
