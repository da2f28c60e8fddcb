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
    placement::Placement,
    relays::Relays,
    status::{self, Enquirer},
    succession::Nominations,
    usage::{Meter, Watched},
    witness::{self, Place},
    world,
};
use crate::{
    run::{self, Crash, Usage, unix_ms},
    schedule::{Conditions, Injected, Memento, Observed, Schedule, Step, mementos},
    workload::{Who, Workload},
};

/// How long before a fault its victims are looked up: on this machine, or on others too.
const LOOK_NEARBY: Duration = Duration::from_millis(200);
const LOOK_AFAR: Duration = Duration::from_millis(1_000);
const POLL_MS: u64 = 100;
/// How often operators look at a seat that is to change hands.
const TEND_MS: u64 = 500;

#[derive(Clone)]
pub struct Layout {
    /// The run's folder. It holds the workload and the founding record already.
    pub run: PathBuf,
    /// Where each witness of the world serves players. It listens for the others one port higher.
    pub gateways: Vec<String>,
    /// Where each newcomer serves players, on the host of its seat's founder.
    pub newcomers_ports: Vec<u16>,
    /// The witnesses of this machine.
    pub witnesses: BTreeMap<usize, Folders>,
    /// By seat, for those that do not simply run beside the lab.
    pub placements: BTreeMap<usize, Placement>,
    /// Where each relay of the world serves players. Its witness links to it one port higher.
    pub relay_addresses: Vec<String>,
    /// The relays of this machine, by their numbers.
    pub relays: BTreeMap<usize, Placement>,
    pub threads: usize,
    pub network: run::Imitation,
    /// Something else does to this machine what the schedule says, which is only recorded here.
    pub faults_from_outside: bool,
    pub log_bytes_max: u64,
}

impl Layout {
    pub fn folders_of(&self, Place { seat, machine }: Place) -> Folders {
        let founders = &self.witnesses[&seat];
        if machine == seat { founders.clone() } else { founders.of_newcomer(machine) }
    }

    pub fn address_of(&self, relay: usize) -> &str {
        &self.relay_addresses[relay - self.gateways.len()]
    }

    /// Of the witnesses and then the relays.
    pub fn all_gateways(&self) -> Vec<String> {
        [&self.gateways[..], &self.relay_addresses].concat()
    }

    pub fn placement_of(&self, place: Place) -> Placement {
        self.placements.get(&place.seat).cloned().unwrap_or_default()
    }

    pub fn gateway_of(&self, Place { seat, machine }: Place) -> Result<String> {
        let (host, port) = witness::split(&self.gateways[seat])?;
        let newcomer = machine.checked_sub(self.gateways.len());
        Ok(format!("{host}:{}", newcomer.map_or(port, |newcomer| self.newcomers_ports[newcomer])))
    }
}

pub struct Site {
    layout: Layout,
    /// With the hand-overs that witnesses have served.
    chain: Founding,
    nominations: Nominations,
    meter: mpsc::Sender<Watched>,
    workload: Workload,
    line_of_leaders: Vec<usize>,
    run: PathBuf,
    /// When this machine was down, if its faults come from outside.
    outages: Option<Vec<Range<u64>>>,
    enquirer: Enquirer,
    keepers: BTreeMap<usize, (mpsc::Sender<Order>, JoinHandle<Result<()>>)>,
    relays: Relays,
    crashes: Arc<Mutex<Vec<Crash>>>,
    usage: Arc<Mutex<Vec<Usage>>>,
}

impl Site {
    pub fn start(workload: &Workload, founding: &Founding, layout: &Layout) -> Result<Self> {
        let (meter, to_watch) = mpsc::channel();
        let mut site = Self {
            layout: layout.clone(),
            chain: founding.fresh(),
            nominations: Nominations::default(),
            meter,
            workload: workload.clone(),
            line_of_leaders: founding.leaders.iter().map(|&id| id.into()).collect(),
            run: layout.run.clone(),
            outages: layout.faults_from_outside.then(|| outages::watch(&layout.run)).transpose()?,
            enquirer: Enquirer::new(&layout.all_gateways())?,
            relays: Relays::default(),
            keepers: BTreeMap::new(),
            crashes: Arc::default(),
            usage: Arc::new(Mutex::new(
                run::read_json(&layout.run.join(run::USAGE)).unwrap_or_default(),
            )),
        };
        for &seat in layout.witnesses.keys() {
            site.keep(Place { seat, machine: seat }, Conditions::default())?;
        }
        let namespaces = layout.placements.values().filter_map(|it| it.namespace.clone());
        Meter::new(to_watch, namespaces.collect()).keep(&site.usage);
        site.relays = Relays::start(workload, layout, &site.crashes)?;
        Ok(site)
    }

    fn keep(&mut self, place: Place, conditions: Conditions) -> Result<()> {
        let records = run::witness_folder(&self.run, place.machine);
        fs::create_dir_all(&records)?;
        let command = witness::command(&self.workload, &self.layout, place)?;
        let log = Log { path: records.join("log"), bytes_max: self.layout.log_bytes_max };
        let (folders, pid) = (self.layout.folders_of(place), Arc::<AtomicU32>::default());
        let port = witness::split(&self.layout.gateway_of(place)?)?.1;
        let watched = Watched {
            witness: place.machine,
            pid: pid.clone(),
            folders: Some(folders.clone()),
            port,
        };
        self.meter.send(watched).ok().context("the meter has stopped")?;
        let keeper = Keeper::new(
            place.machine,
            command,
            self.layout.placement_of(place),
            folders,
            log,
            pid,
            self.crashes.clone(),
        );
        let (orders, received) = mpsc::channel();
        orders.send(Order::Suffer(None, conditions)).ok().context("the channel is new")?;
        self.keepers.insert(place.machine, (orders, thread::spawn(move || keeper.run(&received))));
        Ok(())
    }

    /// A new key, the log that `hollowmere init` begins with it, and otherwise an empty disk.
    fn bring_newcomer(&mut self, place: Place, conditions: Conditions) -> Result<()> {
        let (folders, key) =
            (self.layout.folders_of(place), world::key(&self.workload, place.machine));
        folders.wipe()?;
        fs::create_dir_all(&folders.state)?;
        hollowmere::node::found_log(&folders.log, &key)?;
        self.keep(place, conditions)
    }

    /// Nominates the next newcomer, and notes when its seat begins.
    fn tend_successions(&mut self, schedule: &mut Schedule) -> Result<()> {
        if schedule.log().resized_ms.len() < self.workload.seatings.change_count() {
            let any = rand::random_range(0..self.workload.world.witnesses);
            self.enquirer.follow_chain(&self.chain, any, LOOK_NEARBY);
            schedule.handle_sizes(&self.chain, unix_ms());
            let voters = self.keepers.keys().copied();
            return self.nominations.resize(
                &self.workload,
                &self.layout,
                (schedule, &self.chain),
                voters,
            );
        }
        let pending = |schedule: &Schedule| {
            schedule.log().successions().any(|it| it.fault.ended_ms.is_none())
        };
        if !pending(schedule) {
            return Ok(());
        }
        if schedule.nominee(&self.chain).is_some() {
            let any = rand::random_range(0..self.workload.world.witnesses);
            self.enquirer.follow_chain(&self.chain, any, LOOK_NEARBY);
        }
        if schedule.handle_chain(&self.chain, unix_ms()) {
            for succession in schedule.log().successions().filter(|it| it.fault.ended_ms.is_some())
            {
                let place = Place { seat: succession.seat, machine: succession.newcomer };
                self.enquirer.handle_newcomer(place.seat, self.layout.gateway_of(place)?);
            }
            self.impose(schedule, None);
            tracing::info!("a newcomer's seat begins");
        }
        let voters = self.keepers.keys().copied();
        self.nominations.cast(&self.workload, &self.layout, (schedule, &self.chain), voters)
    }

    /// The witnesses and relays of this machine that do not yet serve the tick that is due, or nearly.
    pub fn laggards(&self, founding: &Founding) -> Vec<usize> {
        let own = || self.keepers.keys().copied().chain(self.relays.numbers());
        let statuses = self.enquirer.ask(own(), LOOK_AFAR);
        let due = founding.tick_at(std::time::SystemTime::now());
        let on_time =
            |status: &status::Status| status.ready && status.newest + 1 >= due.max(Tick(3));
        own().filter(|id| !statuses.get(id).is_some_and(on_time)).collect()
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
        let mut tended_ms = 0;
        while !is_over()? {
            self.notice_failures()?;
            // A copy's first pass takes about a second a gigabyte, and should end on time.
            let copied_ms = unix_ms() + self.workload.world.state_mb;
            for Memento { index, witnesses, .. } in
                mementos.extract_if(.., |one| start_ms + one.at_ms <= copied_ms)
            {
                for &machine in self.keepers.keys() {
                    if witnesses.contains(&schedule.log().seat_of(machine)) {
                        self.order(machine, Order::Remember(index));
                    }
                }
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
                    self.step(&mut schedule, &observed.take().unwrap_or_default())?
                }
                None => nap_until(due_ms),
            }
            if unix_ms() >= tended_ms + TEND_MS && unix_ms() + TEND_MS < wake_ms {
                self.tend_successions(&mut schedule)?;
                tended_ms = unix_ms();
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
        let runs = |seat: &usize| schedule.conditions(schedule.log().holder_of(*seat)).runs();
        let nearby: Vec<_> = self.layout.witnesses.keys().copied().filter(runs).collect();
        match schedule.next_who()? {
            Who::Leader(_) | Who::NextLeaders(_) if !nearby.is_empty() => {
                Some((nearby, LOOK_NEARBY))
            }
            Who::Leader(_) | Who::NextLeaders(_) | Who::Busiest(_) => {
                let witnesses = (0..self.workload.world.witnesses).filter(runs);
                let is_busiest = matches!(schedule.next_who(), Some(Who::Busiest(_)));
                let is_asked =
                    |&relay: &usize| is_busiest && schedule.relay_conditions(relay).is_empty();
                Some((
                    witnesses.chain(self.workload.relays().filter(is_asked)).collect(),
                    LOOK_AFAR,
                ))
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
        let players_at = |gateway| statuses.get(&gateway).map_or(0, |status| status.players);
        let players =
            everybody.map(|id| self.workload.relays_of(id).chain([id]).map(players_at).sum());
        Observed { leaders, players: players.collect() }
    }

    fn impose(&self, schedule: &Schedule, started: Option<&Injected>) {
        self.relays.impose(schedule);
        for &machine in self.keepers.keys() {
            let hit = started.filter(|fault| {
                fault.hits(schedule.log().seat_of(machine))
                    && !schedule.spares_disk(fault, machine, &self.chain)
            });
            self.order(machine, Order::Suffer(hit.cloned(), schedule.conditions(machine)));
            if self.outages.is_some() {
                // The faults come from outside, but the operator is still the lab.
                let conditions = schedule.conditions(machine).for_the_operator();
                let _ = self.keepers[&machine].0.send(Order::Suffer(None, conditions));
            }
        }
    }

    fn step(&mut self, schedule: &mut Schedule, observed: &Observed) -> Result<()> {
        let planned_ms = schedule.next_ms().filter(|_| self.outages.is_some());
        let Some(step) = schedule.step(planned_ms.unwrap_or_else(unix_ms), observed) else {
            return Ok(());
        };
        let (Step::Started(fault) | Step::Ended(fault)) = &step;
        self.impose(schedule, matches!(step, Step::Started(_)).then_some(fault));
        if let (Some(machine), Some(&seat)) = (fault.harm.newcomer(), fault.witnesses.first())
            && self.layout.witnesses.contains_key(&seat)
        {
            self.bring_newcomer(Place { seat, machine }, schedule.conditions(machine))?;
        }
        match &step {
            Step::Started(_) if fault.sides.is_empty() => {
                tracing::info!("{} hits {:?}", fault.harm.name(), fault.witnesses)
            }
            Step::Started(_) => tracing::info!("partition into {:?}", fault.sides),
            Step::Ended(_) => tracing::info!("{} is undone", fault.harm.name()),
        }
        Ok(())
    }

    fn order(&self, witness: usize, order: Order) {
        if let Some((orders, _)) = self.keepers.get(&witness).filter(|_| self.outages.is_none()) {
            // A keeper that has failed is noticed elsewhere.
            let _ = orders.send(order);
        }
    }

    fn notice_failures(&mut self) -> Result<()> {
        self.relays.notice_failures()?;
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
        self.relays.save()?;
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
