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
use hollowmere_protocol::{Epoch, Founding, FoundingRecord, Hash, Tick, TickRecord, WitnessId};
use hollowmere_state::Threads;
use tracing::Span;
use tracing::subscriber::NoSubscriber;

use super::{
    drive::Drive,
    gateway::{Gateway, Seats},
    knocks::{Knock, Knocks},
    log,
    machine::Machine,
    now_ms,
    process::{Life, Process},
    relay::RelayMachine,
    script::Script,
    stage::Stage,
    switch::Twins,
    time,
};
use crate::{
    bots::{Distant, Observers, Plan, Players, Share, Troupe, record::Record},
    check::Excuse,
    run::{Inside, RelayStart, Usage},
    schedule::{
        Conditions, FaultLog, Injected, Knowledge, Memento, Observed, Schedule, Step, mementos,
    },
    tap::{Kind, Signed},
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
/// How often an operator casts a vote again that has not been counted, and logs are measured.
const VOTING_MS: u64 = 2_000;
/// Long enough for the timeouts to grow again on the slowest links.
const BLACKOUT_MS: u64 = 60_000;

/// All that a run leaves behind.
pub struct Played {
    pub plan: Arc<Plan>,
    pub bots: Vec<Record>,
    pub observers: Vec<Record>,
    pub faults: FaultLog,
    pub signed: Vec<Signed>,
    /// What honest witnesses signed against certificates that they held.
    pub signed_against_held: Vec<String>,
    pub inside: Inside,
    pub knocks: Vec<Knock>,
    pub relay_starts: Vec<RelayStart>,
    /// Of the logs alone.
    pub usage: Vec<Usage>,
    /// Read from the drives after the last blackout.
    pub history: Vec<Arc<TickRecord>>,
    /// Every state that a witness has shown, by tick.
    pub certified: Vec<(Tick, Hash)>,
    /// Whether history reaches as far without the folders that stood in for others.
    pub is_newest_in_place: bool,
    /// Whom most witnesses followed, from when on.
    pub leaders: Vec<(u64, WitnessId)>,
    pub length_ms: u64,
    /// How many real players and actions each one stood for.
    pub scale: u32,
    /// A hash of every task's every turn. Equal fingerprints mean the very same run.
    pub fingerprint: String,
}

impl Played {
    /// Whether operators reopened the world after a tick without actions. Such a tick gets the same hash if it is
    /// certified anew, so the run could not show that fork.
    pub fn reopens_after_an_empty_tick(&self) -> bool {
        let approvals = self.signed.iter().filter(|it| it.kind == Kind::Approval);
        let first_ms = approvals.map(|it| it.at_ms).min();
        let stops =
            self.signed.iter().filter(|it| it.kind == Kind::Stop && Some(it.at_ms) < first_ms);
        let last = stops.map(|it| Tick(it.number)).max();
        self.history
            .iter()
            .any(|it| Some(it.certificate.header.tick) == last && it.inputs.is_empty())
    }
}

pub fn play(workload: &Workload, setup: Setup) -> Result<Played> {
    play_against(workload, setup, None)
}

pub fn play_against(workload: &Workload, setup: Setup, script: Option<Script>) -> Result<Played> {
    hollowmere_protocol::keys::share_verdicts_on_this_thread();
    let network = workload.network.with_cards();
    let mut workload = Workload { network, ..workload.clone() };
    workload.world.rules.get_or_insert(crate::workload::Rules::Native);
    let workload = &workload;
    let first = Life::new(Arc::default(), setup.into(), 0, Span::none());
    let params = world::params(workload)?;
    let origin = if setup.is_newly_founded {
        hollowmere_state::Origin::New
    } else {
        hollowmere_state::Origin::Older
    };
    let hollowmere::FoundingRules { version, library: game, .. } = world::rules(workload)?;
    let made =
        (hollowmere_game::Context { version, ..hollowmere_game::Context::new(&params) }, origin);
    let roots = hollowmere_state::found(game, made, Some(first.clone()), &Threads::ONE, |_, _| ())?;
    let mut founding = world::founding(workload, roots, FOUNDED_MS)?;
    let short_notice = setup.amends_at_s.map(|_| FoundingRecord::NOTICE_TICKS_SHORT);
    if let Some(notice_ticks) =
        short_notice.or(setup.adopts_modules.then_some(super::modules::NOTICE_TICKS))
    {
        founding = FoundingRecord { notice_ticks, ..FoundingRecord::clone(&founding) }.check()?;
    }
    let founding = Arc::new(founding);
    let mut plan = Plan::new(workload.clone(), founding, FOUNDED_MS + BOOT_MS + LOGIN_MS);
    plan.sharing_nothing = setup.sharing_nothing;

    let config = deterministic::Config::new().with_seed(workload.seed).with_cycle(HOP);
    let config = config.with_start_time(time(FOUNDED_MS)).with_catch_panics(true);
    let run = async |context| {
        let stage = Stage::new(&context, Arc::new(plan), setup, script);
        let machine = |witness: WitnessId| {
            let mut drive = first.drive.copy();
            drive.found_log(&world::key(workload, witness.into()));
            (witness.into(), Machine::new(&stage, witness, witness.into(), drive))
        };
        let machines = (0..workload.world.witnesses as WitnessId).map(machine).collect();
        Director::new(context, stage, machines).run().await
    };
    // A caller that reads the log itself keeps it.
    let is_unread = tracing::dispatcher::get_default(|it| it.is::<NoSubscriber>());
    let _log = is_unread.then(log::in_simulated_time);
    log::take_warnings();
    let (played, panics) = log::noting_panics(|| deterministic::Runner::new(config).start(run));
    let mut played = played.with_context(|| format!("Panic: {}", panics.join("; ")))?;
    played.inside.panics = panics;
    played.inside.warnings = log::take_warnings();
    Ok(played)
}

struct Director {
    context: deterministic::Context,
    stage: Stage,
    /// Those that are gone for good are no longer here.
    machines: BTreeMap<usize, Machine>,
    /// By their numbers among the gateways.
    relays: BTreeMap<usize, RelayMachine>,
    /// Every hand-over that some machine has learned.
    chain: Founding,
    /// When the operators next look at their votes.
    voting_ms: u64,
    twins: BTreeMap<usize, Machine>,
    schedule: Schedule,
    /// When to copy whose drives, and for which rollback.
    mementos: VecDeque<Memento>,
    leaders: Vec<(u64, WitnessId)>,
    usage: Vec<Usage>,
    knocks: Knocks,
}

impl Director {
    fn new(
        context: deterministic::Context,
        stage: Stage,
        machines: BTreeMap<usize, Machine>,
    ) -> Self {
        let Plan { workload, start_ms, .. } = &*stage.plan;
        let (schedule, mementos) = (Schedule::new(workload, *start_ms), mementos(workload).into());
        // A copy that starts later is seldom let in to vote, so twins that are named are born together.
        let named = workload.faults.iter().filter_map(|fault| match (&fault.harm, &fault.who) {
            (Harm::Byzantine { how: Cheat::Equivocate }, Who::Ids(ids)) => Some(ids),
            _ => None,
        });
        let named = named.flatten().filter(|_| stage.setup.has_twins);
        let twins = named.map(|&id| (id, machines[&id].twin(&stage))).collect();
        let chain = stage.plan.founding.fresh();
        Self {
            relays: workload.relays().map(|number| (number, RelayMachine::new(number))).collect(),
            knocks: Knocks::new(stage.plan.clone()),
            context,
            stage,
            machines,
            chain,
            voting_ms: 0,
            twins,
            schedule,
            mementos,
            leaders: Vec::new(),
            usage: Vec::new(),
        }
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
        let knocks_every_ms = self.stage.setup.knocks_every_s.map(|seconds| seconds * 1000);
        let (mut look_ms, mut knock_ms) = (0, plan.start_ms);
        loop {
            if now >= look_ms {
                if bots.players.is_done(now) && observers.players.is_done(now) {
                    break;
                }
                self.look(now);
                if let Some(every_ms) = knocks_every_ms.filter(|_| now < plan.end_ms()) {
                    if now >= knock_ms {
                        knock_ms = now + every_ms;
                        self.knock(&bots.players.output().records, now, false);
                    }
                    self.awaits_a_receipt(now);
                }
                look_ms = self.schedule.next_ms().unwrap_or(u64::MAX).min(now + LOOK_MS);
            }
            let gateway = |number: usize, is_newcomer: bool| match self.relays.get(&number) {
                Some(relay) if !is_newcomer => relay.gateway(),
                _ => self.machines.get(&number)?.gateway(),
            };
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
        self.relays.values_mut().for_each(RelayMachine::kill);
        let relay_starts =
            std::mem::take(&mut self.relays).into_values().flat_map(|it| it.starts).collect();
        let seen = observers.players.held_through();
        let (bots, observers) = (bots.finish(now), observers.finish(now));
        // A blackout must come just as the clients stop, or their last ticks would have time to reach the disks.
        if !self.stage.setup.ends_in_blackout {
            self.knock_at_the_end(&bots).await;
        }
        let has_survived = !self.stage.setup.ends_in_blackout || self.black_out(seen).await;
        self.gather_chain();
        let Self { context, stage, mut machines, chain, schedule, leaders, usage, knocks, .. } =
            self;
        let stand_ins = Vec::from_iter(machines.values_mut().flat_map(Machine::take_stand_ins));
        let drives = Vec::from_iter(machines.into_values().map(|it| it.into_drive(&stage)));
        let is_honest = |machine| {
            !schedule.log().faults_of(machine).any(|it| matches!(it.harm, Harm::Byzantine { .. }))
        };
        let signed = stage.take_signed();
        let signed_against_held = stage.holdings.lock().breaches(&chain, &signed, is_honest);
        let (chain, certified) = (Arc::new(chain), stage.holdings.lock().certified());
        let all = (!stand_ins.is_empty())
            .then(|| drives.iter().map(Drive::remount).chain(stand_ins).collect());
        let mut history = read_history(&context, &stage, &chain, drives).await;
        let in_place_count = history.len();
        if let Some(all) = all {
            history = read_history(&context, &stage, &chain, all).await;
        }
        let excuses = stage.excuses.lock().clone();
        Played {
            bots,
            observers,
            inside: Inside { stalled_after_blackout: !has_survived, excuses, ..Inside::default() },
            knocks: knocks.made,
            relay_starts,
            usage,
            faults: schedule.log().clone(),
            signed,
            signed_against_held,
            is_newest_in_place: in_place_count == history.len(),
            history,
            certified,
            leaders,
            length_ms: now - FOUNDED_MS,
            scale: stage.setup.scale,
            fingerprint: context.auditor().state(),
            plan,
        }
    }

    fn knock(&mut self, bots: &[Record], now_ms: u64, is_over: bool) {
        let witnesses = self.machines.iter();
        let witnesses = witnesses.filter_map(|(&number, it)| Some((number, it.honest_witness()?)));
        self.knocks.knock(witnesses, bots, (now_ms, is_over));
    }

    fn awaits_a_receipt(&mut self, now_ms: u64) -> bool {
        self.knocks.poll(|number| self.machines.get(&number)?.honest_witness(), now_ms)
    }

    async fn knock_at_the_end(&mut self, bots: &[Record]) {
        self.knock(bots, now_ms(&self.context), true);
        while self.awaits_a_receipt(now_ms(&self.context)) {
            self.context.sleep(Duration::from_millis(LOOK_MS)).await;
            log::set_time(now_ms(&self.context) as i64 - self.stage.plan.start_ms as i64);
        }
    }

    fn newest_shown(&self) -> Tick {
        let shown = |machine: &Machine| {
            Some(machine.gateway()?.source().watch().borrow().newest()?.certified.tick())
        };
        self.machines.values().filter_map(shown).max().unwrap_or_default()
    }

    /// All lose power and restart, free of faults, and must get well beyond the tick `seen`.
    async fn black_out(&mut self, seen: Tick) -> bool {
        tracing::info!("the power fails everywhere");
        self.machines.values_mut().for_each(|machine| machine.cut_power(&self.stage));
        for (&number, machine) in &mut self.machines {
            let Knowledge { disk_replaced_ms, may_have_lost_a_folder, mut gone, .. } =
                self.schedule.conditions(number).knowledge;
            // Only a witness that was destroyed does not come back.
            gone.retain(|&seat| self.schedule.log().is_replaced(seat));
            let knowledge = Knowledge {
                disk_replaced_ms,
                may_have_lost_a_folder,
                gone,
                ..Knowledge::default()
            };
            let conditions = Conditions { knowledge, ..Conditions::default() };
            machine.impose(&self.stage, conditions);
            machine.tend(&self.context, &self.stage);
        }
        for _ in 0..BLACKOUT_MS / LOOK_MS {
            self.context.sleep(Duration::from_millis(LOOK_MS)).await;
            log::set_time(now_ms(&self.context) as i64 - self.stage.plan.start_ms as i64);
            if self.newest_shown() > seen + 2 {
                self.context.sleep(Duration::from_millis(4 * LOOK_MS)).await;
                return true;
            }
        }
        false
    }

    fn look(&mut self, now_ms: u64) {
        let start_ms = self.stage.plan.start_ms;
        while let Some(memento) = self.mementos.pop_front_if(|it| start_ms + it.at_ms <= now_ms) {
            for machine in
                self.machines.values_mut().filter(|it| memento.witnesses.contains(&it.seat()))
            {
                machine.remember(memento.index);
            }
        }
        let observed = self.observe(now_ms);
        while let Some(step) = self.schedule.step(now_ms, &observed) {
            tracing::info!("{step:?}");
            let started = if let Step::Started(fault) = &step { Some(fault) } else { None };
            if let Step::Ended(fault) = &step {
                self.machines.values_mut().for_each(|machine| machine.recover_from(fault));
            }
            self.impose(started);
            if let Some(fault) = started {
                self.bring_newcomer(fault);
            }
        }
        self.gather_chain();
        self.schedule.handle_sizes(&self.chain, now_ms);
        if self.schedule.handle_chain(&self.chain, now_ms) {
            self.impose(None);
        }
        self.remove_leavers();
        let machines = self.machines.values_mut().chain(self.twins.values_mut());
        machines.for_each(|machine| machine.tend(&self.context, &self.stage));
        for (&number, relay) in &mut self.relays {
            let witness =
                self.machines.get(&self.stage.plan.workload.network.witness_behind(number));
            let conditions = self.schedule.relay_conditions(number);
            relay.tend(
                (&self.context, &self.stage),
                conditions,
                witness.and_then(Machine::gateway),
            );
        }
        if now_ms >= self.voting_ms {
            self.voting_ms = now_ms + VOTING_MS;
            self.vote(now_ms);
            self.usage.extend(self.machines.values().map(|machine| machine.usage(now_ms)));
        }
    }

    fn impose(&mut self, started: Option<&Injected>) {
        for (&number, machine) in &mut self.machines {
            if let Some(fault) = started
                && fault.hits(machine.seat())
                && !self.schedule.spares_disk(fault, number, &self.chain)
            {
                machine.suffer(&self.stage, fault);
            }
            machine.impose(&self.stage, self.schedule.conditions(number));
        }
        if self.stage.setup.has_twins {
            self.part_twins();
        }
    }

    /// A machine with a new key, the log that is begun with it, and nothing else.
    fn bring_newcomer(&mut self, fault: &Injected) {
        let (Some(newcomer), Some(&seat)) = (fault.harm.newcomer(), fault.witnesses.first()) else {
            return;
        };
        if self.stage.setup.newcomers_stay_away {
            return;
        }
        let mut drive = Drive::default();
        drive.found_log(&world::key(&self.stage.plan.workload, newcomer));
        self.stage.switch.add_newcomer(&self.stage.plan.workload, seat, newcomer);
        let mut machine = Machine::new(&self.stage, seat as WitnessId, newcomer, drive);
        machine.impose(&self.stage, self.schedule.conditions(newcomer));
        self.machines.insert(newcomer, machine);
    }

    fn gather_chain(&mut self) {
        for gateway in self.machines.values().filter_map(Machine::gateway) {
            let committees = &gateway.source().founding().committees;
            let newest = committees.newest();
            if self.chain.committees.of(newest.epoch()).is_none_or(|it| it.id() != newest.id()) {
                for handover in committees.handovers_after(Epoch(0)) {
                    self.chain.learn(handover).expect("all witnesses know one chain");
                }
            }
        }
    }

    /// Destroys the machines that were replaced, and those that the guide lets leave.
    fn remove_leavers(&mut self) {
        let log = self.schedule.log();
        if !self.stage.plan.workload.has_successions() {
            return;
        }
        let is_gone =
            |&number: &usize, it: &mut Machine| log.is_replaced(number) || it.has_retired();
        for (number, mut machine) in self.machines.extract_if(.., is_gone) {
            tracing::info!(number, "a machine is destroyed");
            machine.cut_power(&self.stage);
            if let Some(mut twin) = self.twins.remove(&number) {
                twin.cut_power(&self.stage);
            }
        }
    }

    fn vote(&self, now_ms: u64) {
        let nominee = self.schedule.nominee(&self.chain);
        let resizing =
            self.schedule.resizing(&self.stage.plan.workload.seatings, &self.chain, now_ms);
        for operator in self.machines.values().filter_map(|machine| machine.operator(&self.stage)) {
            if let Some(nominee) = nominee {
                operator.nominate(nominee);
            }
            if let Some(resizing) = &resizing {
                operator.resize(resizing);
            }
            if let Some(at_s) = self.stage.setup.amends_at_s {
                operator.amend(at_s, now_ms);
            }
            if self.stage.setup.adopts_modules {
                operator.propose_a_module();
            }
        }
    }

    /// Twins stand on the far side of a partition, or else serve every other peer.
    fn part_twins(&mut self) {
        let is_doubled =
            |&id: &usize| self.schedule.conditions(id).cheats.contains(&Cheat::Equivocate);
        let (doubled, honest): (BTreeSet<_>, BTreeSet<_>) =
            (0..self.stage.plan.workload.world.witnesses).partition(is_doubled);
        for &id in &doubled {
            let Some(machine) = self.machines.get(&id) else { continue };
            let twin = self.twins.entry(id).or_insert_with(|| machine.twin(&self.stage));
            twin.impose(&self.stage, self.schedule.conditions(id));
        }
        // A twin that is no longer doubled can still ask questions, and must not go on flooding with them.
        for (_, twin) in self.twins.iter_mut().filter(|(id, _)| !doubled.contains(id)) {
            let mut conditions = Conditions::clone(&twin.conditions());
            conditions.cheats.clear();
            twin.impose(&self.stage, conditions);
        }
        let cut_off = honest.first().map(|&first| self.schedule.conditions(first).cut_off_from);
        let far_side = match cut_off.filter(|cut_off| !cut_off.is_empty()) {
            Some(cut_off) => &cut_off - &doubled,
            None => honest.into_iter().skip(1).step_by(2).collect(),
        };
        self.stage.switch.set_twins(Twins { doubled, far_side });
    }

    fn observe(&mut self, now_ms: u64) -> Observed {
        let Workload { seatings, world, network, .. } = &self.stage.plan.workload;
        let committee = self.chain.committees.at(self.chain.tick_at_ms(now_ms));
        let witness_in = |seat: WitnessId| {
            Some(*seatings.of(committee.epoch()).get(usize::from(seat))? as WitnessId)
        };
        let line = Vec::from_iter(committee.leaders().iter().copied().filter_map(witness_in));
        let mut followers = vec![0; world.witnesses];
        let awake = self.machines.values().filter(|machine| !machine.conditions().paused);
        for leader in
            awake.filter_map(|machine| witness_in(machine.gateway()?.source().status().leader?))
        {
            followers[usize::from(leader)] += 1;
        }
        let before = self.leaders.last().map(|&(_, leader)| leader);
        let followed = line.iter().copied().filter(|&id| followers[usize::from(id)] > 0);
        let leader = followed.max_by_key(|&id| followers[usize::from(id)]).or(before);
        self.leaders.extend(leader.filter(|_| leader != before).map(|leader| (now_ms, leader)));
        let place = line.iter().position(|&id| Some(id) == leader).unwrap_or(0);
        let mut players = vec![0; world.witnesses];
        for machine in self.machines.values() {
            players[machine.seat()] += machine.gateway().map_or(0, Gateway::connections);
        }
        for (&number, relay) in &self.relays {
            players[network.witness_behind(number)] +=
                relay.gateway().map_or(0, Gateway::connections);
        }
        Observed {
            leaders: line[place..].iter().chain(&line[..place]).map(|&id| id.into()).collect(),
            players,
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
