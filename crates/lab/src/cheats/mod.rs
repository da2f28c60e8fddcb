//! Witnesses that hold their real keys and cheat, in the ways of `workloads/FORMAT.md`.
//!
//! A cheat is the honest witness that ships, with its ears, its mouth and its public port in other
//! hands. So it stays connected and plausible, and turns honest again when its fault ends. Cheats
//! collude by deriving the same lies from the same facts, and share nothing but their links.
//!
//! | Cheat | Where |
//! | --- | --- |
//! | `equivocate`, `withhold`, `wrong_hash`, `bad_snapshot` | [`mouth`] rewrites what it sends |
//! | `censor` | it is deaf to half of the lanes while a cheat leads, and [`port`] drops actions |
//! | `rush_clock` | its clock, in [`crate::faults::FaultyContext`] |
//! | `lie_to_clients` | [`port`] |
//! | `flood`, `stuff` | [`flood`] |
//! | `frame`, `frame_fork` | [`frame`] |
//! | `dawdle`, `hoard`, `spoil`, `usurp` | [`leading`] |
//! | `mutate` | [`mutate`] |

mod flood;
mod frame;
mod leading;
mod league;
mod mouth;
mod mutate;
mod port;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use commonware_runtime::{Clock, Spawner};
use hollowmere_gateway::Source;
use hollowmere_network::{Channel, Deliver, Inbox, Outbox};
use hollowmere_ordering::{
    engine::{self, Scheme},
    lanes::Batch,
    message::Message,
};
use hollowmere_protocol::{Founding, WitnessId, decode, keys::WitnessKey};
use hollowmere_witness::{Config, Handle, Role};
use parking_lot::Mutex;

use crate::{
    faults::Faults,
    schedule::Conditions,
    workload::{Cheat, Harm, Network, Workload},
};

/// Soon enough to be tempting: a voter that waited for the boundary would not time out.
pub const RUSH_MS: i64 = 550;

/// Without cheats in the workload, nothing here stands between a witness and its links.
pub fn are_in(workload: &Workload) -> bool {
    workload.faults.iter().any(|fault| matches!(fault.harm, Harm::Byzantine { .. }))
}

pub struct Cheater {
    founding: Arc<Founding>,
    faults: Faults,
    key: WitnessKey,
    scheme: Scheme,
    outbox: Arc<dyn Outbox>,
    handle: OnceLock<Handle>,
    memory: Mutex<mouth::Memory>,
    forks: Mutex<frame::Forks>,
    term: Mutex<Option<leading::Term>>,
    mutator: Mutex<mutate::Mutator>,
    /// How often it did each thing, which it logs.
    deeds: Mutex<BTreeMap<&'static str, u64>>,
}

impl Cheater {
    /// Takes over the links in `config`. `None` for a follower, which has no key to cheat with.
    pub fn take_over(
        context: &impl Spawner,
        config: &mut Config,
        faults: Faults,
    ) -> Option<Arc<Self>> {
        let Role::Witness { key, outbox, inbox } = &mut config.role else { return None };
        let cheater = Arc::new(Self {
            scheme: engine::scheme(&config.founding, key),
            founding: config.founding.clone(),
            key: key.clone(),
            outbox: outbox.clone(),
            handle: OnceLock::new(),
            memory: Mutex::default(),
            forks: Mutex::default(),
            term: Mutex::default(),
            mutator: Mutex::new(mutate::Mutator::new(&config.founding, faults.witness())),
            deeds: Mutex::default(),
            faults,
        });
        *outbox = cheater.clone();
        let arrived = std::mem::replace(inbox, Inbox::new(config.founding.witnesses.len()));
        for channel in Channel::ALL {
            let (cheater, arrived, inbox) = (cheater.clone(), arrived.clone(), inbox.clone());
            context.child("ear").spawn(move |_| async move {
                loop {
                    let (from, message) = arrived.recv(channel).await;
                    if cheater.hears(from, channel, &message) {
                        inbox.deliver(from, channel, message);
                    }
                }
            });
        }
        Some(cheater)
    }

    /// Call once the witness runs. Returns what its gateway is to serve.
    pub fn start(
        self: Arc<Self>,
        context: impl Spawner + Clock,
        handle: Handle,
        network: Network,
    ) -> Arc<dyn Source> {
        self.handle.get_or_init(|| handle.clone());
        let cheater = self.clone();
        context.child("unprompted").spawn(move |clock| async move {
            futures::join!(
                flood::run(&clock, &cheater, network),
                flood::stuff(&clock, &cheater),
                frame::run(&clock, &cheater),
                leading::run(&clock, &cheater, network),
                mutate::run(&clock, &cheater),
            )
        });
        port::Port::start(&context, self, handle)
    }

    fn me(&self) -> WitnessId {
        self.faults.witness()
    }

    fn does(&self, cheat: Cheat) -> bool {
        self.faults.conditions().cheats.contains(&cheat)
    }

    fn leader(&self) -> Option<WitnessId> {
        self.handle.get()?.status().leader
    }

    /// Logs the 1st, 2nd, 4th, ... time, so that a run shows that the cheat really acted.
    fn did(&self, deed: &'static str) -> u64 {
        let count = *self.deeds.lock().entry(deed).and_modify(|count| *count += 1).or_insert(1);
        if count.is_power_of_two() {
            tracing::info!(deed, count, "cheated");
        }
        count
    }

    fn hears(&self, from: WitnessId, channel: Channel, message: &Bytes) -> bool {
        if self.frame_intercepts(from, channel, message) {
            return false;
        }
        self.leading_overhears(from, channel, message);
        if self.does(Cheat::Mutate) {
            self.mutator.lock().note(channel, message);
        }
        let conditions = self.faults.conditions();
        match channel {
            Channel::Cuts => match decode(message) {
                Ok(Message::Proposal(proposal)) => self.memory.lock().note(proposal.cut),
                Ok(Message::Want(_)) if self.does(Cheat::Withhold) => {
                    self.did("ignored a fetch");
                    return false;
                }
                _ => {}
            },
            // Those who never held a batch can leave it out, and vote for that, in good faith.
            Channel::Batches if self.does(Cheat::Censor) => {
                let cheat_leads = self.leader().is_some_and(|id| side(&conditions, id).is_none());
                let lane = Batch::parse(message.clone(), &self.founding).map(|batch| batch.lane);
                if cheat_leads && lane.is_some_and(|lane| side(&conditions, lane) == Some(0)) {
                    self.did("left out a batch");
                    return false;
                }
            }
            _ => {}
        }
        true
    }
}

/// Which half of the honest witnesses this one is in. `None` for a cheat.
pub fn side(conditions: &Conditions, witness: WitnessId) -> Option<u64> {
    let (cheats, witness) = (&conditions.accomplices, usize::from(witness));
    (!cheats.contains(&witness)).then(|| (witness - cheats.range(..witness).count()) as u64 % 2)
}
