//! One simulated run, from the founding to the drives that are left.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use commonware_macros::select;
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use hollowmere_history::History;
use hollowmere_protocol::{Founding, Tick, TickRecord, WitnessId};
use hollowmere_state::Threads;
use tracing::Span;

use super::{
    drive::Drive,
    gateway::{Gateway, Seats},
    log,
    machine::Machine,
    now_ms,
    process::{Life, Process},
    script::Script,
    stage::Stage,
    switch::Twins,
    time,
};
use crate::{
    bots::{Distant, Observers, Plan, Players, Share, Troupe, record::Record},
    check::Excuse,
    run::Inside,
    schedule::{Conditions, FaultLog, Memento, Observed, Schedule, Step, mementos},
    tap::Signed,
    trial::world,
    workload::{Cheat, Harm, Setup, Who, Workload},
};

pub(super) const FOUNDED_MS: u64 = 1_800_000_000_000;
/// For the witnesses to find each other, and then for the bots to log on.
const BOOT_MS: u64 = 2_000;
const LOGIN_MS: u64 = 2_500;
/// What it costs to hand work from one task to another.
const HOP: Duration = Duration::from_micros(200);
/// How often machines are tended and the leader is noted.
const LOOK_MS: u64 = 50;
/// Long enough for the timeouts to grow again on the slowest links.
const BLACKOUT_MS: u64 = 60_000;

/// All that a run leaves behind.
pub struct Played {
    pub plan: Arc<Plan>,
    pub bots: Vec<Record>,
    pub observers: Vec<Record>,
    pub faults: FaultLog,
    pub signed: Vec<Signed>,
    pub inside: Inside,
    /// Read from the drives after the last blackout.
    pub history: Vec<Arc<TickRecord>>,
    /// Whom most witnesses followed, from when on.
    pub leaders: Vec<(u64, WitnessId)>,
    pub length_ms: u64,
    /// How many real players and actions each one stood for.
    pub scale: u32,
    /// A hash of every task's every turn. Equal fingerprints mean the very same run.
    pub fingerprint: String,
}

pub fn play(workload: &Workload, setup: Setup) -> Result<Played> {
    play_against(workload, setup, None)
}

pub fn play_against(workload: &Workload, setup: Setup, script: Option<Script>) -> Result<Played> {
    let first = Life::new(Arc::default(), setup.into(), 0, Span::none());
    let params = world::params(workload)?;
    let roots = hollowmere_testing::found(&params, Some(first.clone()), &Threads::ONE)?;
    let founding = Arc::new(world::founding(workload, roots, FOUNDED_MS)?);
    let mut plan = Plan::new(workload.clone(), founding, FOUNDED_MS + BOOT_MS + LOGIN_MS);
    plan.sharing_nothing = setup.sharing_nothing;

    let config = deterministic::Config::new().with_seed(workload.seed).with_cycle(HOP);
    let config = config.with_start_time(time(FOUNDED_MS)).with_catch_panics(true);
    let run = async |context| {
        let stage = Stage::new(&context, Arc::new(plan), setup, script);
        let machine = |witness: WitnessId| {
            let mut drive = first.drive.copy();
            drive.found_log(&world::key(workload, witness.into()));
            Machine::new(&stage, witness, drive)
        };
        let machines = stage.plan.founding.witness_ids().map(machine).collect();
        Director::new(context, stage, machines).run().await
    };
    let (played, panics) = log::noting_panics(|| deterministic::Runner::new(config).start(run));
    let mut played = played.with_context(|| format!("Panic: {}", panics.join("; ")))?;
    played.inside.panics = panics;
    Ok(played)
}

struct Director {
    context: deterministic::Context,
    stage: Stage,
    machines: Vec<Machine>,
    twins: BTreeMap<usize, Machine>,
    schedule: Schedule,
    /// When to copy whose drives, and for which rollback.
    mementos: VecDeque<Memento>,
    leaders: Vec<(u64, WitnessId)>,
}

impl Director {
    fn new(context: deterministic::Context, stage: Stage, machines: Vec<Machine>) -> Self {
        let Plan { workload, start_ms, .. } = &*stage.plan;
        let (schedule, mementos) = (Schedule::new(workload, *start_ms), mementos(workload).into());
        // A copy that starts later is seldom let in to vote, so twins that are named are born together.
        let named = workload.faults.iter().filter_map(|fault| match (&fault.harm, &fault.who) {
            (Harm::Byzantine { how: Cheat::Equivocate }, Who::Ids(ids)) => Some(ids),
            _ => None,
        });
        let named = named.flatten().filter(|_| stage.setup.has_twins);
        let twins = named.map(|&id| (id, machines[id].twin(&stage))).collect();
        Self { context, stage, machines, twins, schedule, mementos, leaders: Vec::new() }
    }

    async fn run(mut self) -> Played {
        let plan = self.stage.plan.clone();
        self.look(FOUNDED_MS);
        self.context.sleep(Duration::from_millis(BOOT_MS)).await;
        let (share, mut now) = (Share { troupe: 0, troupes: 1 }, now_ms(&self.context));
        let troupe = Troupe::new(plan.clone(), share, Arc::default(), now);
        let (Workload { network, seed, .. }, clock) = (&plan.workload, self.context.child("bots"));
        let mut bots =
            Seats::new(Distant::new(troupe, network.clone(), share, *seed, move || now_ms(&clock)));
        let mut observers = Seats::new(Observers::new(plan.clone(), now));
        let mut look_ms = 0;
        loop {
            if now >= look_ms {
                if bots.players.is_done(now) && observers.players.is_done(now) {
                    break;
                }
                self.look(now);
                look_ms = self.schedule.next_ms().unwrap_or(u64::MAX).min(now + LOOK_MS);
            }
            let gateway = |witness: usize| self.machines[witness].gateway();
            bots.step(now, gateway);
            observers.step(now, gateway);
            let wake_ms =
                look_ms.min(bots.players.poll_timeout()).min(observers.players.poll_timeout());
            select! {
                () = self.context.sleep_until(time(wake_ms.max(now + 1))) => {},
                () = bots.arrival() => {},
                () = observers.arrival() => {},
            }
            now = now_ms(&self.context);
            log::set_time(now as i64 - plan.start_ms as i64);
        }
        self.stage.switch.set_twins(Twins::default());
        std::mem::take(&mut self.twins)
            .into_values()
            .for_each(|it| drop(it.into_drive(&self.stage)));
        let seen = observers.players.held_through();
        let (bots, observers) = (bots.finish(now), observers.finish(now));
        let has_survived = !self.stage.setup.ends_in_blackout || self.black_out(seen).await;
        let Self { context, stage, machines, schedule, leaders, .. } = self;
        let drives = machines.into_iter().map(|machine| machine.into_drive(&stage)).collect();
        let history = read_history(&context, &stage, &plan.founding, drives).await;
        let excuses = stage.excuses.lock().clone();
        Played {
            bots,
            observers,
            inside: Inside { panics: Vec::new(), stalled_after_blackout: !has_survived, excuses },
            faults: schedule.log().clone(),
            signed: stage.take_signed(),
            history,
            leaders,
            length_ms: now - FOUNDED_MS,
            scale: stage.setup.scale,
            fingerprint: context.auditor().state(),
            plan,
        }
    }

    /// All lose power and restart, free of faults, and must get well beyond the tick `seen`.
    async fn black_out(&mut self, seen: Tick) -> bool {
        tracing::info!("the power fails everywhere");
        self.machines.iter_mut().for_each(|machine| machine.cut_power(&self.stage));
        for machine in &mut self.machines {
            machine.impose(&self.stage, Conditions::default());
            machine.tend(&self.context, &self.stage);
        }
        for _ in 0..BLACKOUT_MS / LOOK_MS {
            self.context.sleep(Duration::from_millis(LOOK_MS)).await;
            log::set_time(now_ms(&self.context) as i64 - self.stage.plan.start_ms as i64);
            let saved = |machine: &Machine| {
                Some(machine.gateway()?.source().watch().borrow().newest()?.certified.tick())
            };
            if self.machines.iter().filter_map(saved).any(|saved| saved > seen + 2) {
                self.context.sleep(Duration::from_millis(4 * LOOK_MS)).await;
                return true;
            }
        }
        false
    }

    fn look(&mut self, now_ms: u64) {
        let start_ms = self.stage.plan.start_ms;
        while let Some(memento) = self.mementos.pop_front_if(|it| start_ms + it.at_ms <= now_ms) {
            memento.witnesses.iter().for_each(|&id| self.machines[id].remember(memento.index));
        }
        let observed = self.observe(now_ms);
        while let Some(step) = self.schedule.step(now_ms, &observed) {
            tracing::info!("{step:?}");
            for (witness, machine) in self.machines.iter_mut().enumerate() {
                if let Step::Started(fault) = &step
                    && fault.hits(witness)
                {
                    machine.suffer(&self.stage, fault);
                }
                machine.impose(&self.stage, self.schedule.conditions(witness));
            }
            if self.stage.setup.has_twins {
                self.part_twins();
            }
        }
        let machines = self.machines.iter_mut().chain(self.twins.values_mut());
        machines.for_each(|machine| machine.tend(&self.context, &self.stage));
    }

    /// Twins stand on the far side of a partition, or else serve every other peer.
    fn part_twins(&mut self) {
        let is_doubled =
            |&id: &usize| self.schedule.conditions(id).cheats.contains(&Cheat::Equivocate);
        let (doubled, honest): (BTreeSet<_>, BTreeSet<_>) =
            (0..self.machines.len()).partition(is_doubled);
        for &id in &doubled {
            let twin = self.twins.entry(id).or_insert_with(|| self.machines[id].twin(&self.stage));
            twin.impose(&self.stage, self.schedule.conditions(id));
        }
        let cut_off = honest.first().map(|&first| self.schedule.conditions(first).cut_off_from);
        let far_side = match cut_off.filter(|cut_off| !cut_off.is_empty()) {
            Some(cut_off) => &cut_off - &doubled,
            None => honest.into_iter().skip(1).step_by(2).collect(),
        };
        self.stage.switch.set_twins(Twins { doubled, far_side });
    }

    fn observe(&mut self, now_ms: u64) -> Observed {
        let line = &self.stage.plan.founding.leaders;
        let mut followers = vec![0; line.len()];
        let awake = self.machines.iter().filter(|machine| !machine.conditions().paused);
        for leader in awake.filter_map(|machine| machine.gateway()?.source().status().leader) {
            followers[usize::from(leader)] += 1;
        }
        let before = self.leaders.last().map(|&(_, leader)| leader);
        let followed = line.iter().copied().filter(|&id| followers[usize::from(id)] > 0);
        let leader = followed.max_by_key(|&id| followers[usize::from(id)]).or(before);
        self.leaders.extend(leader.filter(|_| leader != before).map(|leader| (now_ms, leader)));
        let place = line.iter().position(|&id| Some(id) == leader).unwrap_or(0);
        let connections = |machine: &Machine| machine.gateway().map_or(0, Gateway::connections);
        Observed {
            leaders: line[place..].iter().chain(&line[..place]).map(|&id| id.into()).collect(),
            players: self.machines.iter().map(connections).collect(),
        }
    }
}

/// Each tick from whichever drive has it, until none does.
async fn read_history(
    context: &deterministic::Context,
    stage: &Stage,
    founding: &Arc<Founding>,
    drives: Vec<Drive>,
) -> Vec<Arc<TickRecord>> {
    let mut histories = Vec::new();
    for drive in drives {
        let config = hollowmere_history::Config::new(founding.clone(), drive.archive());
        let life = Life::new(Arc::new(drive), stage.setup.into(), 0, Span::none());
        histories.extend(History::open(Process::new(context.child("reader"), life), config).await);
    }
    let mut records = Vec::new();
    loop {
        let mut copies = Vec::new();
        for history in &histories {
            copies.extend(history.get(Tick(records.len() as u64 + 1)).await);
            if copies.len() > 1 {
                break;
            }
        }
        if copies.len() == 1 {
            stage.excuses.lock().grant(Excuse::TickOnOneDiskOnly);
        }
        let Some(record) = copies.pop() else { return records };
        records.push(record);
    }
}
