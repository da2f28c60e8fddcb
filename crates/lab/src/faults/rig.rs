//! Puts the wrappers together around one witness, for a trial and for the simulator alike.

use std::{sync::Arc, time::Duration};

use hollowmere_gateway::Source;
use hollowmere_host::Runtime;
use hollowmere_witness::{Config, Handle, Role};

use super::{
    Faults, FaultyContext, FaultyDisk, FaultyExecutor, FaultyOutbox, Operator, faulty_archive,
};
use crate::{
    cheats::Cheaters,
    tap::{Proposals, Signed, Tap},
    workload::Network,
};

pub struct Rig {
    pub faults: Faults,
    /// The workload's, which a cheat plans for.
    pub network: Network,
    /// The part of that which is modelled for whole messages.
    pub modelled: Network,
    /// Of a gateway that shares a modelled link.
    pub uplink: Option<hollowmere_network::Uplink>,
    /// Is told of each vote, preview and attestation before it leaves.
    pub tap: Box<dyn Fn(Signed) + Send + Sync>,
    pub proposals: Option<Proposals>,
    /// See [`FaultyDisk::new`].
    pub wait: fn(Duration),
    pub may_cheat: bool,
    pub has_successions: bool,
    pub stuffers_citizens: std::ops::Range<u32>,
    pub operator: Operator,
}

impl Rig {
    /// Starts a witness whose `context` and `config` are bare. What arrives for it should pass
    /// through [`Arrivals`](super::Arrivals).
    ///
    /// A message goes: witness, cheat, tap, faulty links, the real outbox. Also returns what the
    /// witness's gateway is to serve.
    pub fn start(
        self,
        context: impl Runtime,
        mut config: Config,
    ) -> std::io::Result<(Handle, Arc<dyn Source>)> {
        let Self {
            faults,
            network,
            modelled,
            uplink,
            tap,
            proposals,
            wait,
            may_cheat,
            has_successions,
            stuffers_citizens,
            operator,
        } = self;
        let tap: Arc<dyn Fn(Signed) + Send + Sync> = tap.into();
        let (operating, record) = (context.child("operator"), tap.clone());
        let tap = Box::new(move |signed| tap(signed));
        if let Some(mbit_s) = network.told_mbit_s() {
            config.capacity = config.capacity.on_link(mbit_s);
        }
        if let Role::Witness { outbox, .. } = &mut config.role {
            let links =
                FaultyOutbox::new(context.child("out"), outbox.clone(), &modelled, faults.clone())
                    .telling(uplink, &modelled);
            let tap = Tap::new(context.child("tap"), Arc::new(links), faults.clone(), tap);
            *outbox = Arc::new(tap.with_proposals(proposals));
        }
        config.disk = Arc::new(FaultyDisk::new(config.disk, faults.clone(), wait)?);
        let archive = &mut config.history.archive;
        *archive = faulty_archive(context.child("archive"), archive, faults.clone());
        config.executor =
            Arc::new(FaultyExecutor::new(config.executor, config.founding.clone(), faults.clone()));
        let cheating = context.child("cheat");
        let cheater =
            may_cheat.then(|| Cheaters::take_over(&cheating, &mut config, faults.clone()));
        let handle = hollowmere_witness::start(FaultyContext::new(context, faults.clone()), config);
        let watched = handle.clone();
        operating.spawn(move |clock| operator.run(clock, watched, faults, record));
        let source = match cheater.flatten() {
            Some(cheater) => {
                cheater.start(cheating, handle.clone(), network, stuffers_citizens, has_successions)
            }
            None => Arc::new(handle.clone()),
        };
        Ok((handle, source))
    }
}
