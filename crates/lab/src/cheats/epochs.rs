//! Each epoch has its own votes and lanes, so a witness has one [`Cheater`] for each.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Clock, Spawner};
use hollowmere_gateway::Source;
use hollowmere_host::time::WallClock;
use hollowmere_network::{
    Backlog, Channel, Deliver, Inbox, Outbox, To,
    envelope::{self, InEpoch},
};
use hollowmere_ordering::lanes::Unpacker;
use hollowmere_protocol::{Committee, Epoch, Founding, WitnessId, keys::WitnessKey};
use hollowmere_witness::{Config, Handle, Role};
use parking_lot::Mutex;

use super::{Cheater, league::LOOK, mutate::Mutator, port::Port};
use crate::{faults::Faults, workload::Network};

/// A cheat goes on in an ended epoch for longer than any honest witness listens to it.
const LINGER_TICKS: u64 = 50;

pub struct Cheaters {
    founding: Arc<Founding>,
    faults: Faults,
    key: WitnessKey,
    outbox: Arc<dyn Outbox>,
    /// What its honest self reads.
    inbox: Inbox,
    handle: Arc<OnceLock<Handle>>,
    by_epoch: Mutex<BTreeMap<Epoch, Arc<Cheater>>>,
}

impl Cheaters {
    /// Takes over the links in `config`. `None` for a follower, which has no key to cheat with.
    pub fn take_over(
        context: &impl Spawner,
        config: &mut Config,
        faults: Faults,
    ) -> Option<Arc<Self>> {
        let Role::Witness { key, outbox, inbox } = &mut config.role else { return None };
        let cheaters = Arc::new(Self {
            founding: config.founding.clone(),
            key: key.clone(),
            outbox: outbox.clone(),
            inbox: Inbox::new(config.founding.witnesses.len()),
            handle: Arc::default(),
            by_epoch: Mutex::default(),
            faults,
        });
        *outbox = cheaters.clone();
        let arrived = std::mem::replace(inbox, cheaters.inbox.clone());
        for channel in Channel::ALL {
            let (cheaters, arrived) = (cheaters.clone(), arrived.clone());
            context.child("ear").spawn(move |_| async move {
                loop {
                    let (from, message) = arrived.recv(channel).await;
                    let (epoch, contents) = envelope::open(message.clone());
                    if cheaters.seated_in(epoch).is_none_or(|it| it.hears(from, channel, &contents))
                    {
                        cheaters.inbox.deliver(from, channel, message);
                    }
                }
            });
        }
        Some(cheaters)
    }

    /// Call once the witness runs. Returns what its gateway is to serve.
    pub fn start(
        self: Arc<Self>,
        context: impl Spawner + Clock + WallClock,
        handle: Handle,
        network: Network,
        stuffers_citizens: Range<u32>,
        has_successions: bool,
    ) -> Arc<dyn Source> {
        self.handle.get_or_init(|| handle.clone());
        let (first, watched) = (self.of(self.founding.committees.founders()), handle.clone());
        context.child("unprompted").spawn(move |clock| async move {
            let mut committee = self.founding.committees.founders().clone();
            if !has_successions {
                return self.of(&committee).run(&clock, network, stuffers_citizens).await;
            }
            loop {
                if let Some(cheater) = self.seated_in(committee.epoch()) {
                    let (network, citizens) = (network.clone(), stuffers_citizens.clone());
                    let handle = watched.clone();
                    clock.child("epoch").spawn(|clock| async move {
                        let ended = async {
                            while handle.status().saved.since(cheater.committee.last_tick())
                                < LINGER_TICKS
                            {
                                clock.sleep(LOOK).await;
                            }
                        };
                        select! {
                            () = ended => {},
                            () = cheater.run(&clock, network, citizens) => {},
                        }
                    });
                }
                committee = loop {
                    match committee.next() {
                        Some(next) => break next.clone(),
                        None => clock.sleep(LOOK).await,
                    }
                };
            }
        });
        Port::start(&context, first, handle)
    }

    fn seated_in(&self, epoch: Epoch) -> Option<Arc<Cheater>> {
        let committee = self.founding.committees.of(epoch)?;
        committee.witness_with(&self.key.ed25519().public()).map(|_| self.of(committee))
    }

    fn of(&self, committee: &Arc<Committee>) -> Arc<Cheater> {
        let new = || {
            let founding = self.founding.in_epoch_of(committee);
            Arc::new(Cheater {
                founding: founding.clone(),
                committee: committee.clone(),
                faults: self.faults.clone(),
                key: self.key.clone(),
                scheme: OnceLock::new(),
                outbox: Arc::new(InEpoch(committee.epoch(), self.outbox.clone())),
                inbox: self.inbox.clone(),
                handle: self.handle.clone(),
                memory: Mutex::default(),
                unpacker: Mutex::new(Unpacker::new(&founding)),
                claims: Mutex::default(),
                best_bid: Mutex::default(),
                postponed: OnceLock::new(),
                mutator: Mutex::new(Mutator::new(&founding, self.faults.witness())),
                submitted_count: 0.into(),
                deeds: Mutex::default(),
            })
        };
        self.by_epoch.lock().entry(committee.epoch()).or_insert_with(new).clone()
    }
}

impl Outbox for Cheaters {
    fn backlogs(&self, epoch: Epoch) -> Vec<(WitnessId, Backlog)> {
        self.outbox.backlogs(epoch)
    }

    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let (epoch, contents) = envelope::open(message.clone());
        match self.seated_in(epoch) {
            Some(cheater) => cheater.send(to, channel, contents),
            None => self.outbox.send(to, channel, message),
        }
    }
}
