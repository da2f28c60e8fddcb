//! The network between simulated witnesses. Delay, loss, caps and partitions come from the same
//! wrappers as in a trial; this adds only who is listening, and the time it takes to reconnect.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_runtime::{Clock, Supervisor, deterministic::Context};
use hollowmere_network::{Channel, Deliver, Inbox, Outbox, To};
use hollowmere_protocol::WitnessId;
use parking_lot::Mutex;
use rand::{Rng, RngExt};

use super::process::Life;
use crate::{faults::Arrivals, workload::Workload};

/// The design's bound on reconnecting.
const RECONNECT_MAX: Duration = Duration::from_secs(1);

pub struct Switch {
    clock: Context,
    ports: Vec<(Arrivals<Context>, Arc<Listener>)>,
    /// By sender and receiver: until when all is lost, for want of a connection.
    down_until: Mutex<Vec<Vec<SystemTime>>>,
}

#[derive(Default)]
struct Listener(Mutex<Option<Inbox>>);

/// One process's way into the switch.
struct Plug {
    switch: Arc<Switch>,
    from: WitnessId,
    life: Arc<Life>,
}

impl Switch {
    pub fn new(context: &Context, workload: &Workload) -> Arc<Self> {
        let count = workload.world.witnesses;
        let port = |witness: usize| {
            let (listener, seed) =
                (Arc::<Listener>::default(), workload.seed << 8 ^ witness as u64);
            let context = context.child("port");
            (Arrivals::new(context, listener.clone(), &workload.network, count, seed), listener)
        };
        let down_until = Mutex::new(vec![vec![SystemTime::UNIX_EPOCH; count]; count]);
        let ports = (0..count).map(port).collect();
        Arc::new(Self { clock: context.child("switch"), ports, down_until })
    }

    pub fn plug_in(
        self: &Arc<Self>,
        witness: WitnessId,
        life: Arc<Life>,
        rng: &mut impl Rng,
    ) -> (Arc<dyn Outbox>, Inbox) {
        let inbox = Inbox::new(self.ports.len());
        *self.ports[usize::from(witness)].1.0.lock() = Some(inbox.clone());
        (0..self.ports.len()).for_each(|peer| self.reconnect(witness.into(), peer, rng));
        (Arc::new(Plug { switch: self.clone(), from: witness, life }), inbox)
    }

    pub fn unplug(&self, witness: WitnessId) {
        self.ports[usize::from(witness)].1.0.lock().take();
    }

    pub fn reconnect(&self, one: usize, other: usize, rng: &mut impl Rng) {
        let until = self.clock.current() + RECONNECT_MAX.mul_f64(rng.random());
        let down_until = &mut *self.down_until.lock();
        (down_until[one][other], down_until[other][one]) = (until, until);
    }
}

impl Outbox for Plug {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        if self.life.is_dead() {
            return;
        }
        let Switch { clock, ports, down_until } = &*self.switch;
        let (now, from, down_until) = (clock.current(), usize::from(self.from), down_until.lock());
        let peers = match to {
            To::All => 0..ports.len(),
            To::One(peer) => peer.into()..ports.len().min(usize::from(peer) + 1),
        };
        for peer in peers.filter(|&peer| peer != from && down_until[from][peer] <= now) {
            ports[peer].0.deliver(self.from, channel, message.clone());
        }
    }
}

impl Deliver for Listener {
    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        if let Some(inbox) = &*self.0.lock() {
            inbox.deliver(from, channel, message);
        }
    }
}
