//! Puts the wrappers together around one witness, for a trial and for the simulator alike.

use std::{sync::Arc, time::Duration};

use hollowmere_network::Runtime;
use hollowmere_witness::{Config, Handle, Role};

use super::{Faults, FaultyContext, FaultyDisk, FaultyExecutor, FaultyOutbox, faulty_archive};
use crate::{
    tap::{Signed, Tap},
    workload::Network,
};

pub struct Rig {
    pub faults: Faults,
    pub network: Network,
    /// Is told of each vote, preview and attestation before it leaves.
    pub tap: Box<dyn Fn(Signed) + Send + Sync>,
    /// See [`FaultyDisk::new`].
    pub wait: fn(Duration),
}

impl Rig {
    /// Starts a witness whose `context` and `config` are bare. What arrives for it should pass
    /// through [`Arrivals`](super::Arrivals).
    ///
    /// A message goes: witness, tap, faulty links, the real outbox. A cheat belongs between the
    /// first two, so that the tap sees what it really sends, and acts on `Conditions::cheats`.
    pub fn start(self, context: impl Runtime, mut config: Config) -> std::io::Result<Handle> {
        let Self { faults, network, tap, wait } = self;
        if let Role::Witness { outbox, .. } = &mut config.role {
            let links =
                FaultyOutbox::new(context.child("out"), outbox.clone(), &network, faults.clone());
            *outbox =
                Arc::new(Tap::new(context.child("tap"), Arc::new(links), faults.witness(), tap));
        }
        config.disk = Arc::new(FaultyDisk::new(config.disk, faults.clone(), wait)?);
        let archive = &mut config.history.archive;
        *archive = faulty_archive(context.child("archive"), archive, faults.clone());
        config.executor =
            Arc::new(FaultyExecutor::new(config.executor, config.founding.clone(), faults.clone()));
        Ok(hollowmere_witness::start(FaultyContext::new(context, faults), config))
    }
}
