//! A relay's machine, and its link to its witness. The link loses nothing, and is back once both ends are.
//! As with a real one, only silence tells the relay of its witness's death.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_runtime::{Clock, Handle, Spawner, Supervisor, deterministic::Context};
use futures::future::BoxFuture;
use hollowmere_network::links::followers::SILENCE_MAX;
use hollowmere_relay::{Line, Phase, Relay, Topic, Workers};
use parking_lot::Mutex;

use super::{
    costs::Costs,
    gateway::{Dock, Gateway, Timer},
    now_ms,
    process::{Life, Process},
    stage::Stage,
};
use crate::{
    cheats::CheatingRelay,
    faults::cards::Way,
    run::RelayStart,
    schedule::RelayConditions,
    workload::{Network, RelayHarm, Setup},
};

pub struct RelayMachine {
    number: usize,
    running: Option<Running>,
    pub starts: Vec<RelayStart>,
}

struct Running {
    life: Arc<Life>,
    /// All the process's tasks end with this one.
    root: Handle<()>,
    relay: Arc<Relay>,
    cheat: Arc<CheatingRelay>,
    dock: Arc<Mutex<Option<Arc<Dock>>>>,
    gateway: Gateway,
}

struct Link {
    process: Process,
    dock: Arc<Mutex<Option<Arc<Dock>>>>,
    hop: Duration,
    heard_at: Mutex<Option<SystemTime>>,
}

impl Link {
    async fn exchange(&self, topic: Topic, request: Bytes) -> Option<Bytes> {
        self.process.sleep(self.hop).await;
        let dock = self.dock.lock().clone()?;
        let answer = dock.ask(topic, request).await;
        self.process.sleep(self.hop).await;
        answer
    }

    /// Whether the witness is gone, and the link has not timed out yet.
    fn is_dying(&self) -> bool {
        let is_recent = |at| self.process.current() < at + SILENCE_MAX;
        !self.is_linked() && self.heard_at.lock().is_some_and(is_recent)
    }
}

impl Line for Link {
    fn is_linked(&self) -> bool {
        self.dock.lock().is_some()
    }

    fn ask(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            let answer = self.exchange(topic, request).await;
            if answer.is_some() {
                *self.heard_at.lock() = Some(self.process.current());
            }
            while answer.is_none() && self.is_dying() {
                self.process.sleep(SILENCE_MAX / 20).await;
            }
            answer
        })
    }
}

impl RelayMachine {
    pub fn new(number: usize) -> Self {
        Self { number, running: None, starts: Vec::new() }
    }

    pub fn gateway(&self) -> Option<&Gateway> {
        Some(&self.running.as_ref()?.gateway)
    }

    /// Brings the process into line with the conditions, and links it to its witness's gateway.
    pub fn tend(
        &mut self,
        (context, stage): (&Context, &Stage),
        conditions: RelayConditions,
        witness: Option<&Gateway>,
    ) {
        if conditions.contains(&RelayHarm::Kill) {
            return self.kill();
        }
        if self.running.is_none() {
            self.start(context, stage);
        }
        let Running { life, relay, cheat, dock, .. } = self.running.as_ref().expect("it runs");
        life.set_paused(conditions.contains(&RelayHarm::Pause));
        cheat.impose(conditions);
        let network = &stage.plan.workload.network;
        let known = dock.lock().take();
        *dock.lock() = witness.map(|witness| {
            let card = || network.queue(network.witness_behind(self.number), Way::Out);
            known.filter(|dock| dock.is_of(witness)).unwrap_or_else(|| witness.dock(card()))
        });
        let start = self.starts.last_mut().expect("it was started");
        if start.serving_ms.is_none() && relay.report().phase == Phase::Serving {
            start.serving_ms = Some(now_ms(context));
        }
    }

    fn start(&mut self, context: &Context, stage: &Stage) {
        let (number, setup, plan) = (self.number, stage.setup, &stage.plan);
        self.starts.push(RelayStart { relay: number, at_ms: now_ms(context), serving_ms: None });
        let life = Life::new(Arc::default(), setup.into(), 0, tracing::info_span!("relay", number));
        let context = context.child("relay").with_attribute("number", number);
        let (root, process) =
            Process::begin(context.with_attribute("life", self.starts.len()), &life);
        let alone = Setup { shares_cores: false, ..setup };
        let costs = Costs::new(process.child("costs"), alone, &Network::default());
        let (dock, hop) = (Arc::default(), plan.workload.network.path_of_relay().hop);
        let link = Link {
            process: process.child("link"),
            dock: Arc::clone(&dock),
            hop,
            heard_at: None.into(),
        };
        let timer = Timer { process: process.child("timer"), costs: costs.clone() };
        let founding = Arc::new(plan.founding.fresh());
        let relay = Relay::new(founding, Box::new(link), Box::new(timer), Workers::default());
        let (own, cheat) = (relay.clone(), CheatingRelay::new(relay.clone()));
        process.child("feed").spawn(async move |_| own.run().await);
        let gateway = Gateway::of_relay(process.child("gateway"), &cheat, costs, setup.players);
        self.running = Some(Running { life, root, relay, cheat, dock, gateway });
    }

    pub fn kill(&mut self) {
        if let Some(Running { life, root, dock, .. }) = self.running.take() {
            life.end();
            root.abort();
            dock.lock().take();
        }
    }
}
