//! The network between simulated witnesses. Delay, loss, caps and partitions come from the same
//! wrappers as in a trial; this adds only who is listening, and the time it takes to reconnect.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_runtime::{Clock, Supervisor, deterministic::Context};
use hollowmere_network::{Channel, Deliver, Inbox, Outbox, To};
use hollowmere_protocol::{WitnessId, decode};
use parking_lot::Mutex;
use rand::{Rng, RngExt};

use super::{
    now_ms,
    play::FOUNDED_MS,
    process::Life,
    script::{End, Script},
};
use crate::{faults::Arrivals, workload::Workload};

/// The design's bound on reconnecting.
const RECONNECT_MAX: Duration = Duration::from_secs(1);

pub struct Switch {
    clock: Context,
    /// One for each witness, and then one for each twin if there may be any.
    ports: Vec<(Arrivals<Context>, Arc<Listener>)>,
    witness_count: usize,
    twins: Mutex<Twins>,
    pub script: Option<Script>,
    /// By sender and receiver: until when all is lost, for want of a connection.
    down_until: Mutex<Vec<Vec<SystemTime>>>,
}

/// Some witnesses run twice. The originals talk only among themselves and to the near side, and
/// their twins only among themselves and to the far side. Until then a twin hears all, and may only
/// ask questions.
#[derive(Default)]
pub struct Twins {
    pub doubled: BTreeSet<usize>,
    pub far_side: BTreeSet<usize>,
}

#[derive(Default)]
struct Listener(Mutex<Option<Inbox>>);

/// One process's way into the switch.
struct Plug {
    switch: Arc<Switch>,
    from: WitnessId,
    is_twin: bool,
    life: Arc<Life>,
}

impl Switch {
    pub fn new(
        context: &Context,
        workload: &Workload,
        has_twins: bool,
        script: Option<Script>,
    ) -> Arc<Self> {
        let count = workload.world.witnesses;
        let port = |witness: usize| {
            let (listener, seed) =
                (Arc::<Listener>::default(), workload.seed << 8 ^ witness as u64);
            let context = context.child("port");
            let (network, witness) = (&workload.network, witness % count);
            (Arrivals::new(context, listener.clone(), network, witness, count, seed), listener)
        };
        let down_until = Mutex::new(vec![vec![SystemTime::UNIX_EPOCH; count]; count]);
        let ports = (0..count << usize::from(has_twins)).map(port).collect();
        Arc::new(Self {
            clock: context.child("switch"),
            ports,
            witness_count: count,
            twins: Mutex::default(),
            script,
            down_until,
        })
    }

    pub fn set_twins(&self, twins: Twins) {
        *self.twins.lock() = twins;
    }

    pub fn is_doubled(&self, witness: WitnessId) -> bool {
        self.twins.lock().doubled.contains(&witness.into())
    }

    fn port(&self, witness: usize, is_twin: bool) -> &(Arrivals<Context>, Arc<Listener>) {
        &self.ports[witness + usize::from(is_twin) * self.witness_count]
    }

    pub fn plug_in(
        self: &Arc<Self>,
        witness: WitnessId,
        is_twin: bool,
        life: Arc<Life>,
        rng: &mut impl Rng,
    ) -> (Arc<dyn Outbox>, Inbox) {
        let inbox = Inbox::new(self.witness_count);
        *self.port(witness.into(), is_twin).1.0.lock() = Some(inbox.clone());
        (0..self.witness_count)
            .filter(|_| !is_twin)
            .for_each(|peer| self.reconnect(witness.into(), peer, rng));
        (Arc::new(Plug { switch: self.clone(), from: witness, is_twin, life }), inbox)
    }

    pub fn unplug(&self, witness: WitnessId, is_twin: bool) {
        self.port(witness.into(), is_twin).1.0.lock().take();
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
        let Switch { clock, ports, witness_count, twins, script, down_until } = &*self.switch;
        let (now, from, down_until) = (clock.current(), usize::from(self.from), down_until.lock());
        let peers = match to {
            To::All => 0..*witness_count,
            To::One(peer) => peer.into()..(usize::from(peer) + 1).min(*witness_count),
        };
        let peers = peers.filter(|&peer| peer != from && down_until[from][peer] <= now);
        let copy_count = ports.len() / witness_count;
        let age_ms = now_ms(clock) - FOUNDED_MS;
        if let Some(script) = script.as_ref().filter(|script| script.span_ms.contains(&age_ms)) {
            let sender = End { witness: from, is_twin: self.is_twin };
            for witness in peers {
                for &is_twin in &[false, true][..copy_count] {
                    if (script.is_up)(sender, End { witness, is_twin }, age_ms) {
                        let port = &self.switch.port(witness, is_twin).0;
                        port.deliver(self.from, channel, message.clone());
                    }
                }
            }
            return;
        }
        let Twins { doubled, far_side } = &*twins.lock();
        if self.is_twin && !doubled.contains(&from) && !is_question(channel, &message) {
            return;
        }
        let is_far = self.is_twin || far_side.contains(&from);
        for peer in peers {
            let is_doubled = doubled.contains(&peer);
            if !is_doubled && doubled.contains(&from) && far_side.contains(&peer) != is_far {
                continue;
            }
            let copies = if is_doubled { &[is_far][..] } else { &[false, true][..copy_count] };
            for &is_twin in copies {
                self.switch.port(peer, is_twin).0.deliver(self.from, channel, message.clone());
            }
        }
    }
}

fn is_question(channel: Channel, message: &[u8]) -> bool {
    use hollowmere_ordering::message::Message::Want;
    use hollowmere_witness::message::Message::RollCall;
    match channel {
        Channel::Cuts => matches!(decode(message), Ok(Want(_))),
        Channel::Attestations => matches!(decode(message), Ok(RollCall { .. })),
        _ => false,
    }
}

impl Deliver for Listener {
    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes) {
        if let Some(inbox) = &*self.0.lock() {
            inbox.deliver(from, channel, message);
        }
    }
}
