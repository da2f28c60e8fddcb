//! The witnesses of one machine, which may be all of them or one: it starts them, measures them, and
//! does to them what the schedule says. Machines tell each other nothing.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU32, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use hollowmere_protocol::{Founding, Tick};
use parking_lot::Mutex;

use super::{
    folders::Folders,
    keeper::{Keeper, Log, Order},
    outages,
    status::{self, Enquirer},
    usage::{self, Meter, Watched},
    witness,
};
use crate::{
    run::{self, Crash, Usage, unix_ms},
    schedule::{Conditions, Memento, Observed, Schedule, Step, mementos},
    workload::{Who, Workload},
};

/// How long before a fault its victims are looked up: on this machine, or on others too.
const LOOK_NEARBY: Duration = Duration::from_millis(200);
const LOOK_AFAR: Duration = Duration::from_millis(1_000);
const POLL_MS: u64 = 100;

pub struct Layout {
    /// The run's folder. It holds the workload and the founding record already.
    pub run: PathBuf,
    /// Where each witness of the world serves players. It listens for the others one port higher.
    pub gateways: Vec<String>,
    /// The witnesses of this machine.
    pub witnesses: BTreeMap<usize, Folders>,
    pub threads: usize,
    /// The witnesses are far apart already, so no distance is added.
    pub real_network: bool,
    /// Something else does to this machine what the schedule says, which is only recorded here.
    pub faults_from_outside: bool,
    pub log_bytes_max: u64,
}

pub struct Site {
    workload: Workload,
    line_of_leaders: Vec<usize>,
    run: PathBuf,
    /// When this machine was down, if its faults come from outside.
    outages: Option<Vec<Range<u64>>>,
    enquirer: Enquirer,
    keepers: BTreeMap<usize, (mpsc::Sender<Order>, JoinHandle<Result<()>>)>,
    crashes: Arc<Mutex<Vec<Crash>>>,
    usage: Arc<Mutex<Vec<Usage>>>,
}

impl Site {
    pub fn start(workload: &Workload, founding: &Founding, layout: &Layout) -> Result<Self> {
        let ports = layout.gateways.iter().map(|address| Ok(witness::split(address)?.1));
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let mut site = Self {
            workload: workload.clone(),
            line_of_leaders: founding.leaders.iter().map(|&id| id.into()).collect(),
            run: layout.run.clone(),
            outages: layout.faults_from_outside.then(|| outages::watch(&layout.run)).transpose()?,
            enquirer: Enquirer::new(&layout.gateways)?,
            keepers: BTreeMap::new(),
            crashes: Arc::default(),
            usage: Arc::new(Mutex::new(
                run::read_json(&layout.run.join(run::USAGE)).unwrap_or_default(),
            )),
        };
        let mut watched = Vec::new();
        for (&witness, folders) in &layout.witnesses {
            let records = run::witness_folder(&layout.run, witness);
            fs::create_dir_all(&records)?;
            let command = witness::command(workload, layout, witness)?;
            let log = Log { path: records.join("log"), bytes_max: layout.log_bytes_max };
            let pid = Arc::<AtomicU32>::default();
            let keeper = Keeper::new(
                witness,
                command,
                folders.clone(),
                log,
                pid.clone(),
                site.crashes.clone(),
            );
            let (orders, received) = mpsc::channel();
            site.keepers.insert(witness, (orders, thread::spawn(move || keeper.run(&received))));
            let ports = [ports[witness], ports[witness] + 1];
            watched.push(Watched { witness, pid, folders: folders.clone(), ports });
        }
        let mut meter = Meter::new(watched, ports.iter().map(|port| port + 1).collect());
        let samples = Arc::downgrade(&site.usage);
        thread::spawn(move || {
            while let Some(samples) = samples.upgrade() {
                thread::sleep(usage::INTERVAL);
                let sample = meter.sample();
                samples.lock().extend(sample);
            }
        });
        Ok(site)
    }

    /// The witnesses of this machine that do not yet serve the tick that is due, or nearly.
    pub fn laggards(&self, founding: &Founding) -> Vec<usize> {
        let statuses = self.enquirer.ask(self.keepers.keys().copied(), LOOK_AFAR);
        let due = founding.tick_at(std::time::SystemTime::now());
        let on_time =
            |status: &status::Status| status.ready && status.newest + 1 >= due.max(Tick(3));
        self.keepers.keys().copied().filter(|id| !statuses.get(id).is_some_and(on_time)).collect()
    }

    pub fn crashes(&self) -> Vec<Crash> {
        self.crashes.lock().clone()
    }

    /// Follows the schedule, and keeps the run's records up to date, until `is_over` says so.
    pub fn conduct(
        &mut self,
        start_ms: u64,
        mut is_over: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        let mut schedule = Schedule::new(&self.workload, start_ms);
        let mut mementos = mementos(&self.workload);
        let (mut observed, mut saved_ms) = (None, 0);
        while !is_over()? {
            self.notice_failures()?;
            // A copy's first pass takes about a second a gigabyte, and should end on time.
            let copied_ms = unix_ms() + self.workload.world.state_mb;
            for Memento { index, witnesses, .. } in
                mementos.extract_if(.., |one| start_ms + one.at_ms <= copied_ms)
            {
                witnesses
                    .into_iter()
                    .for_each(|witness| self.order(witness, Order::Remember(index)));
            }
            let due_ms = schedule.next_ms().unwrap_or(u64::MAX);
            let look = self.whom_to_ask(&schedule);
            let wake_ms = due_ms - look.as_ref().map_or(0, |(_, limit)| limit.as_millis() as u64);
            match look.filter(|_| observed.is_none()) {
                Some((witnesses, limit)) if unix_ms() >= wake_ms => {
                    observed = Some(self.observe(witnesses, limit))
                }
                Some(_) => nap_until(wake_ms),
                None if unix_ms() >= due_ms => {
                    self.step(&mut schedule, &observed.take().unwrap_or_default())
                }
                None => nap_until(due_ms),
            }
            if unix_ms() >= saved_ms + 5_000 && unix_ms() + 2_000 < due_ms {
                self.save(&schedule)?;
                saved_ms = unix_ms();
            }
        }
        self.save(&schedule)
    }

    /// The leader is asked of this machine's witnesses, unless none of them can know.
    fn whom_to_ask(&self, schedule: &Schedule) -> Option<(Vec<usize>, Duration)> {
        let runs = |witness: &usize| schedule.conditions(*witness).runs();
        let nearby: Vec<_> = self.keepers.keys().copied().filter(runs).collect();
        match schedule.next_who()? {
            Who::Leader(_) | Who::NextLeaders(_) if !nearby.is_empty() => {
                Some((nearby, LOOK_NEARBY))
            }
            Who::Leader(_) | Who::NextLeaders(_) | Who::Busiest(_) => {
                Some(((0..self.workload.world.witnesses).filter(runs).collect(), LOOK_AFAR))
            }
            Who::Count(_) | Who::Ids(_) | Who::All => None,
        }
    }

    fn observe(&self, witnesses: Vec<usize>, limit: Duration) -> Observed {
        let mut statuses = self.enquirer.ask(witnesses, limit);
        let everybody = 0..self.workload.world.witnesses;
        if status::leader(&statuses).is_none() {
            statuses = self.enquirer.ask(everybody.clone(), LOOK_AFAR);
        }
        let mut leaders = self.line_of_leaders.clone();
        match leaders.iter().position(|&id| Some(id) == status::leader(&statuses)) {
            Some(place) => leaders.rotate_left(place),
            None => tracing::warn!("no witness names a leader, so the first in line counts as it"),
        }
        let players = everybody.map(|id| statuses.get(&id).map_or(0, |status| status.players));
        Observed { leaders, players: players.collect() }
    }

    fn step(&self, schedule: &mut Schedule, observed: &Observed) {
        let planned_ms = schedule.next_ms().filter(|_| self.outages.is_some());
        let Some(step) = schedule.step(planned_ms.unwrap_or_else(unix_ms), observed) else {
            return;
        };
        let (Step::Started(fault) | Step::Ended(fault)) = &step;
        for &witness in self.keepers.keys() {
            let hit =
                (matches!(step, Step::Started(_)) && fault.hits(witness)).then(|| fault.clone());
            self.order(witness, Order::Suffer(hit, schedule.conditions(witness)));
            if self.outages.is_some() {
                // The faults come from outside, but the operator is still the lab.
                let Conditions { withholds_consent, .. } = schedule.conditions(witness);
                let conditions = Conditions { withholds_consent, ..Conditions::default() };
                let _ = self.keepers[&witness].0.send(Order::Suffer(None, conditions));
            }
        }
        match &step {
            Step::Started(_) if fault.sides.is_empty() => {
                tracing::info!("{} hits {:?}", fault.harm.name(), fault.witnesses)
            }
            Step::Started(_) => tracing::info!("partition into {:?}", fault.sides),
            Step::Ended(_) => tracing::info!("{} is undone", fault.harm.name()),
        }
    }

    fn order(&self, witness: usize, order: Order) {
        if let Some((orders, _)) = self.keepers.get(&witness).filter(|_| self.outages.is_none()) {
            // A keeper that has failed is noticed elsewhere.
            let _ = orders.send(order);
        }
    }

    fn notice_failures(&mut self) -> Result<()> {
        let Some((witness, (_, keeper))) =
            self.keepers.extract_if(.., |_, (_, keeper)| keeper.is_finished()).next()
        else {
            return Ok(());
        };
        let ended = keeper.join().ok().context("a keeper panicked")?;
        ended.with_context(|| format!("cannot keep witness {witness}"))?;
        bail!("the keeper of witness {witness} stopped");
    }

    fn save(&self, schedule: &Schedule) -> Result<()> {
        let suffered = self.outages.as_ref().map(|outages| schedule.log().as_suffered(outages));
        run::write_json(&self.run.join(run::FAULTS), suffered.as_ref().unwrap_or(schedule.log()))?;
        run::write_json(&self.run.join(run::CRASHES), &self.crashes())?;
        let usage = self.usage.lock().clone();
        run::write_json(&self.run.join(run::USAGE), &usage)
    }
}

impl Drop for Site {
    /// Returns when every witness is dead.
    fn drop(&mut self) {
        let keepers = std::mem::take(&mut self.keepers).into_values();
        let threads: Vec<_> = keepers.map(|(_, thread)| thread).collect();
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

fn nap_until(at_ms: u64) {
    thread::sleep(Duration::from_millis(at_ms.saturating_sub(unix_ms()).min(POLL_MS)));
}
