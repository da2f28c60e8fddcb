//! A small internet on one machine, in which the kernel's TCP and the witnesses' QUIC meet real
//! queues, delays and losses.
//!
//! Each witness and relay has a network namespace, and the lab shares one more with its bots. A namespace's
//! only way out is a TUN device. Threads of the lab read the packets from those devices, hold or
//! drop each as the [`router`] says, and write it to the device of its destination. Nothing reaches
//! the machine's own network, and the kernel removes all of it when the last process ends.

mod address;
mod forward;
mod namespace;
mod record;
mod router;
#[cfg(test)]
mod tests;

use std::{
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
};

pub use address::Party;
use anyhow::{Context, Result, bail};
use forward::{Forwarder, Shared};
pub use namespace::Namespace;
pub use record::{Effort, Flow, Sample, Traffic, read};

use crate::workload::Network;

/// Packets flow until this is dropped.
pub struct PacketNetwork {
    /// The witnesses', the relays', and then the lab's.
    namespaces: Vec<Namespace>,
    shared: Arc<Shared>,
    forwarders: Vec<JoinHandle<Result<()>>>,
}

impl PacketNetwork {
    /// The `threads` that forward packets run on the calling thread's cores.
    pub fn start(network: &Network, witnesses: usize, seed: u64, threads: usize) -> Result<Self> {
        let relays = network.relays.clone().map(Party::Relay);
        let parties = (0..witnesses).map(Party::Witness).chain(relays.clone()).chain([Party::Lab]);
        let (namespaces, mut devices): (Vec<_>, Vec<_>) =
            parties.map(Namespace::create).collect::<Result<_>>()?;
        for relay in relays {
            devices.push(namespaces.last().expect("the lab has one").add_device_for(relay)?);
        }
        let count = devices.len();
        let shared = Arc::new(Shared::new(network, witnesses, devices));
        let start = |number: usize| {
            let own = (number..count).step_by(threads).collect();
            let forwarder = Forwarder::new(shared.clone(), own, seed ^ (number as u64) << 56);
            thread::Builder::new().name("packets".into()).spawn(move || forwarder.run())
        };
        let forwarders = (0..threads.min(count)).map(start).collect::<Result<_, _>>()?;
        Ok(Self { namespaces, shared, forwarders })
    }

    /// Only witnesses and relays have their own. Everybody else is in the lab's.
    pub fn namespace(&self, party: Party) -> &Namespace {
        &self.namespaces[self.shared.device_of(party)]
    }

    /// What has passed since the last sample.
    pub fn sample(&self) -> Sample {
        self.shared.sample()
    }

    /// Appends a sample to the run's records each second.
    pub fn record(&self, run: &Path) -> Result<()> {
        let shared = Arc::downgrade(&self.shared);
        record::keep(run, move || Some(shared.upgrade()?.sample()))
    }

    pub fn check_alive(&mut self) -> Result<()> {
        let Some(ended) = self.forwarders.extract_if(.., |it| it.is_finished()).next() else {
            return Ok(());
        };
        let ended = ended.join().ok().context("a thread that forwards packets panicked")?;
        ended.context("cannot forward packets")?;
        bail!("a thread that forwards packets stopped")
    }
}

impl Drop for PacketNetwork {
    fn drop(&mut self) {
        self.shared.stop();
        self.forwarders.drain(..).for_each(|thread| drop(thread.join()));
    }
}
