//! What work costs a simulated machine of 4 cores, in simulated time.
//!
//! A simulated world is small, so each of its players and actions stands for `scale` real ones, and
//! costs as much. `journal/simulator.md` says where each figure was measured.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use commonware_runtime::Clock;
use hollowmere_gateway::TickReceipts;
use hollowmere_network::Uplink;
use hollowmere_protocol::{Action, Header, Inputs, Tick};
use hollowmere_state::{Execute, ExecuteError, Executed, World};
use parking_lot::Mutex;

use super::process::Process;
use crate::workload::{Network, Setup};

/// Of the clock, with all cores at work.
const EXECUTION_PER_UNIT: Duration = Duration::from_nanos(3_500);
const SIGNATURE: Duration = Duration::from_nanos(1_500);
/// Of the clock, on the two cores that execution leaves to a gateway.
const FRAME_IN: Duration = Duration::from_micros(8);
const FRAME_OUT: Duration = Duration::from_micros(12);
/// An update that shares its packet with the next.
const FRAME_OUT_CORKED: Duration = Duration::from_micros(6);
const CONNECTION: Duration = Duration::from_micros(100);
/// The link to the players has 1 Gbit/s.
const LINK_MBIT_S: u32 = 1_000;
const BYTE_OUT: Duration = Duration::from_nanos(8_000 / LINK_MBIT_S as u64);
/// The kernel takes no more while the link has so much to send.
const LINK_QUEUE: Duration = Duration::from_millis(20);
/// Rebuilding an old tick's receipts, on the half core that history gives to it.
const REBUILD_PER_RECEIPT: Duration = Duration::from_nanos(2_200);
/// Shorter waits are only added to their queue, since a sleep takes a turn of the runtime.
const SLEEP_MIN: Duration = Duration::from_millis(1);

/// Does one thing at a time, in the order of asking.
#[derive(Default)]
struct Queue {
    free_at: Mutex<Option<SystemTime>>,
    booked: Mutex<Duration>,
}

impl Queue {
    /// Returns when the work will be done.
    fn book(&self, now: SystemTime, work: Duration) -> SystemTime {
        *self.booked.lock() += work;
        let free_at = &mut *self.free_at.lock();
        *free_at.insert(free_at.map_or(now, |free_at| free_at.max(now)) + work)
    }

    /// The work that has been done until now.
    fn done(&self, now: SystemTime) -> Duration {
        let left = self.book(now, Duration::ZERO).duration_since(now).unwrap_or_default();
        *self.booked.lock() - left
    }
}

/// One process's share of its machine.
pub struct Costs {
    process: Process,
    scale: u32,
    cores: Queue,
    /// `None` if it shares `cores`.
    gateway: Option<Queue>,
    /// Connections are read on other threads than rounds run on, so a round waits for one of them at most.
    reader: tokio::sync::Mutex<()>,
    link: Queue,
    pub uplink: Uplink,
    history: Queue,
    /// When the busy share was last taken, and the work of `cores` until then.
    sampled: Mutex<(SystemTime, Duration)>,
    /// The old ticks that history still holds, and when each was ready.
    rebuilt: Mutex<BTreeMap<Tick, (Weak<TickReceipts>, SystemTime)>>,
}

impl Costs {
    pub fn new(process: Process, setup: Setup, network: &Network) -> Arc<Self> {
        let (scale, gateway) = (setup.scale, (!setup.shares_cores).then(Queue::default));
        // Only a link that players share with the other witnesses can be measured.
        let told_mbit_s = network.link_mbit_s.and(network.told_mbit_s());
        let uplink = told_mbit_s.map_or_else(Uplink::default, |_| Uplink::measured());
        uplink.declare(LINK_MBIT_S.div_ceil(scale.max(1)).min(told_mbit_s.unwrap_or(u32::MAX)));
        let (cores, reader, link, history, rebuilt) = Default::default();
        let sampled = (process.current(), Default::default()).into();
        Arc::new(Self {
            process,
            scale,
            cores,
            gateway,
            reader,
            link,
            uplink,
            history,
            sampled,
            rebuilt,
        })
    }

    /// Since the last call. The shortage of a gateway's own cores shows only in its rounds.
    pub fn take_busy_share(&self) -> f64 {
        let now = self.process.current();
        let done = self.cores.done(now);
        let (then, before) = std::mem::replace(&mut *self.sampled.lock(), (now, done));
        let span = now.duration_since(then).unwrap_or_default().max(SLEEP_MIN);
        (done - before).div_duration_f64(span)
    }

    pub async fn accept(&self) {
        let _turn = self.reader.lock().await;
        self.wait_until(self.serve(CONNECTION, 1)).await;
    }

    pub async fn receive(&self) {
        let _turn = self.reader.lock().await;
        self.wait_until(self.serve(FRAME_IN, 1)).await;
    }

    /// A turn among the readers, in which nothing is done.
    pub async fn pass_readers(&self) {
        drop(self.reader.lock().await);
    }

    /// One write, which completes so many updates. Returns when its last byte has left.
    pub fn write(&self, bytes: usize, updates: usize) -> SystemTime {
        self.serve(FRAME_OUT_CORKED, updates.saturating_sub(1));
        let written_at = self.serve(FRAME_OUT, 1);
        self.link.book(written_at, BYTE_OUT * self.scale * bytes as u32)
    }

    /// For bytes that cost only their time on the link. Returns when the last has left.
    pub fn send(&self, bytes: usize) -> SystemTime {
        self.book(&self.link, BYTE_OUT, bytes)
    }

    /// When the gateway has done all that was asked of it, if that is worth a sleep.
    pub fn busy_until(&self) -> Option<SystemTime> {
        let free_at = self.serve(Duration::ZERO, 0);
        let free_at =
            free_at.max(self.link.book(self.process.current(), Duration::ZERO) - LINK_QUEUE);
        Some(free_at).filter(|&at| at >= self.process.current() + SLEEP_MIN)
    }

    /// What history gave from its cache is free, once whoever asked first has paid for it.
    pub async fn rebuild(&self, past: &Arc<TickReceipts>) {
        let ready_at = {
            let (mut rebuilt, tick) = (self.rebuilt.lock(), past.certified.tick());
            rebuilt.retain(|_, (held, _)| held.strong_count() > 0);
            let count = past.receipts.iter().count();
            let build =
                || (Arc::downgrade(past), self.book(&self.history, REBUILD_PER_RECEIPT, count));
            rebuilt.entry(tick).or_insert_with(build).1
        };
        self.wait_until(ready_at).await;
    }

    fn serve(&self, each: Duration, count: usize) -> SystemTime {
        match &self.gateway {
            Some(own) => self.work(own, each, count),
            None => self.work(&self.cores, each / 2, count),
        }
    }

    fn work(&self, queue: &Queue, each: Duration, count: usize) -> SystemTime {
        self.book(queue, self.process.stretch(each), count)
    }

    fn book(&self, queue: &Queue, each: Duration, count: usize) -> SystemTime {
        queue.book(self.process.current(), each * self.scale * count as u32)
    }

    pub async fn wait_until(&self, done_at: SystemTime) {
        if done_at >= self.process.current() + SLEEP_MIN {
            self.process.sleep_until(done_at).await;
        }
    }
}

/// Execution takes time, and shares the cores with the checks of other lanes' signatures.
pub struct ChargedExecutor {
    pub inner: Arc<dyn Execute>,
    pub costs: Arc<Costs>,
}

impl Execute for ChargedExecutor {
    fn execute(
        &self,
        parent: &World,
        header: &Header,
        inputs: &Inputs,
    ) -> Result<Executed, ExecuteError> {
        let Costs { process, cores, .. } = &*self.costs;
        let units = inputs.iter().map(Action::work).sum();
        let done_at = self.costs.work(cores, EXECUTION_PER_UNIT, units);
        if done_at >= process.current() + SLEEP_MIN {
            process.block_until(done_at);
        }
        self.inner.execute(parent, header, inputs)
    }

    /// Called for each batch that was checked.
    fn prefetch(&self, world: &World, actions: &[Action]) {
        self.costs.work(&self.costs.cores, SIGNATURE, actions.len());
        self.inner.prefetch(world, actions);
    }
}
