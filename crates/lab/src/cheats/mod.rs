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
//! | `hoard` | [`hoard`] |
//! | `dawdle` | [`dawdle`] |
//! | `spoil`, `usurp` | [`leading`] |
//! | `mutate` | [`mutate`] |

mod dawdle;
mod flood;
mod frame;
mod hoard;
mod leading;
mod league;
mod mouth;
mod mutate;
mod port;
mod postpone;
mod stuff;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock, atomic::AtomicUsize},
};

use bytes::Bytes;
use commonware_runtime::{Clock, Spawner};
use futures::channel::mpsc;
use hollowmere_gateway::Source;
use hollowmere_host::time::WallClock;
use hollowmere_network::{Channel, Deliver, Inbox, Outbox};
use hollowmere_ordering::{
    engine::{self, Scheme},
    lanes::Batch,
    message::{Message, Proposal},
    pacemaker::Backing,
};
use hollowmere_protocol::{Epoch, Founding, WitnessId, decode, keys::WitnessKey};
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
    /// What its honest self reads.
    inbox: Inbox,
    handle: OnceLock<Handle>,
    memory: Mutex<mouth::Memory>,
    claims: Mutex<league::Claims>,
    best_bid: Mutex<leading::BestBid>,
    postponed: OnceLock<mpsc::UnboundedSender<postpone::Postponed>>,
    mutator: Mutex<mutate::Mutator>,
    /// How many useless actions its lane has taken.
    submitted_count: AtomicUsize,
    /// How often it did each thing, which it logs.
    deeds: Mutex<BTreeMap<&'static str, u64>>,
}

impl Cheater {
    fn epoch(&self) -> Epoch {
        self.founding.committees.newest().epoch()
    }

    /// Takes over the links in `config`. `None` for a follower, which has no key to cheat with.
    pub fn take_over(
        context: &impl Spawner,
        config: &mut Config,
        faults: Faults,
    ) -> Option<Arc<Self>> {
        let Role::Witness { key, outbox, inbox } = &mut config.role else { return None };
        let cheater = Arc::new(Self {
            scheme: engine::scheme(config.founding.committees.newest(), key),
            founding: config.founding.clone(),
            key: key.clone(),
            outbox: outbox.clone(),
            inbox: Inbox::new(config.founding.witnesses.len()),
            handle: OnceLock::new(),
            memory: Mutex::default(),
            claims: Mutex::default(),
            best_bid: Mutex::default(),
            postponed: OnceLock::new(),
            mutator: Mutex::new(mutate::Mutator::new(&config.founding, faults.witness())),
            submitted_count: AtomicUsize::new(0),
            deeds: Mutex::default(),
            faults,
        });
        *outbox = cheater.clone();
        let arrived = std::mem::replace(inbox, cheater.inbox.clone());
        for channel in Channel::ALL {
            let (cheater, arrived) = (cheater.clone(), arrived.clone());
            context.child("ear").spawn(move |_| async move {
                loop {
                    let (from, message) = arrived.recv(channel).await;
                    if cheater.hears(from, channel, &message) {
                        cheater.inbox.deliver(from, channel, message);
                    }
                }
            });
        }
        Some(cheater)
    }

    /// Call once the witness runs. Returns what its gateway is to serve.
    pub fn start(
        self: Arc<Self>,
        context: impl Spawner + Clock + WallClock,
        handle: Handle,
        network: Network,
        stuffers_citizens: Range<u32>,
    ) -> Arc<dyn Source> {
        self.handle.get_or_init(|| handle.clone());
        let (cheater, (sender, postponed)) = (self.clone(), mpsc::unbounded());
        self.postponed.get_or_init(|| sender);
        context.child("unprompted").spawn(move |clock| async move {
            futures::join!(
                flood::run(&clock, &cheater, network.clone()),
                stuff::run(&clock, &cheater, stuffers_citizens),
                league::run(&clock, &cheater),
                dawdle::run(&clock, &cheater),
                postpone::run(&clock, &cheater, network, postponed),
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
        if self.dawdle_intercepts(from, channel, message) {
            return false;
        }
        if self.does(Cheat::Mutate) {
            self.mutator.lock().note(channel, message);
        }
        let conditions = self.faults.conditions();
        match channel {
            Channel::Cuts => {
                let Ok(message) = decode(message) else { return true };
                self.league_overhears(from, &message);
                self.leading_overhears(from, &message);
                match message {
                    Message::Proposal(Proposal { view, ticket, cut, .. }) => {
                        let memory = &mut *self.memory.lock();
                        memory.note(cut);
                        let bid = ticket.map(|it| Backing { view, bidder: from, lot: it.lot() });
                        memory.last_bid = bid.or(memory.last_bid);
                    }
                    Message::Want(_) if self.does(Cheat::Withhold) => {
                        self.did("ignored a fetch");
                        return false;
                    }
                    _ => {}
                }
            }
            Channel::Votes if self.makes_up_its_lane() && !self.is_accomplice(from) => {
                self.memory.lock().note_vote(message, self.me());
            }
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
