//! What operators do when a seat changes hands, and how a newcomer reaches the world until it has one.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_runtime::{Clock, Supervisor};
use hollowmere_gateway::Source;
use hollowmere_governance::{
    Ballot,
    amendment::{Amendment, voter_id},
    last_sequence,
    motion::{Candidate, Motion, Motions},
    proposal::Proposal,
    succession::{Nomination, nominator_id},
};
use hollowmere_network::Peers;
use hollowmere_protocol::{Action, CheckedAction, EntityId, FoundingRecord, Tick, WitnessId};
use hollowmere_witness::Newcomer;
use parking_lot::Mutex;

use super::process::{Life, Process};
use crate::{
    bots::Plan,
    faults::Faults,
    schedule::{Resizing, Succession},
    trial::world,
    workload::{Workload, milliseconds},
};

/// How many ticks an operator's vote may take to be counted.
const VOTE_LIFE_TICKS: u64 = 20;
/// How long the operators give each other to vote for an amendment.
const BALLOT_TICKS: u64 = 10;

/// A machine's URL, as a nomination names it.
fn url(machine: usize) -> String {
    format!("http://machine-{machine}")
}

pub fn machine_at(url: &str) -> Option<usize> {
    url.strip_prefix("http://machine-")?.parse().ok()
}

/// The public port of each machine's newest process.
#[derive(Default)]
pub struct PublicPorts(Mutex<BTreeMap<usize, PublicPort>>);

#[derive(Clone)]
pub struct PublicPort {
    pub source: Arc<dyn Source>,
    pub faults: Faults,
    pub life: Arc<Life>,
}

impl PublicPorts {
    pub fn open(&self, port: PublicPort) {
        self.0.lock().insert(port.faults.machine(), port);
    }

    /// The oldest other machine in the seat that runs, if no split is in the way.
    fn reach(&self, from: &Faults, seat: WitnessId) -> Option<Arc<dyn Source>> {
        let ports = self.0.lock();
        let mut others = ports.values().filter(|it| it.faults.machine() != from.machine());
        let port = others.find(|it| it.faults.witness() == seat && !it.life.is_dead())?;
        let (own, theirs) = (from.conditions(), port.faults.conditions());
        let is_split = own.cut_off_from.contains(&seat.into())
            || theirs.cut_off_from.contains(&from.witness().into());
        (!is_split && !theirs.paused).then(|| port.source.clone())
    }

    /// The ports as the machine with these faults reaches them.
    pub fn peers(
        self: &Arc<Self>,
        process: &Process,
        workload: &Workload,
        faults: &Faults,
    ) -> Peers {
        let (count, clock) = (workload.world.witnesses, Arc::new(process.child("following")));
        let (ports, own, network) = (self.clone(), faults.clone(), workload.network.clone());
        Peers::new(0..count as WitnessId, move |seat, topic, request| {
            let round_trip_ms = network.round_trip_ms_between(own.witness().into(), seat.into());
            let hop = Duration::from_secs_f64(round_trip_ms.max(1.0) / 2e3);
            let (clock, ports, own) = (clock.clone(), ports.clone(), own.clone());
            async move {
                clock.sleep(hop).await;
                let answer = ports.reach(&own, seat)?.answer(topic, request).await;
                clock.sleep(hop).await;
                Some(answer)
            }
        })
    }

    pub fn newcomer(self: &Arc<Self>, peers: Peers, faults: &Faults) -> Newcomer {
        let count = faults.witness_count();
        let (ports, own, turn) = (self.clone(), faults.clone(), AtomicUsize::new(0));
        let submit = move |action: Action| {
            let mut seats = (0..count).map(|_| (turn.fetch_add(1, Relaxed) % count) as WitnessId);
            if let Some(source) = seats.find_map(|seat| ports.reach(&own, seat)) {
                let _ =
                    source.submit(action.check(source.founding()).expect("a newcomer signs it"));
            }
        };
        Newcomer {
            name: world::witness_name(faults.machine()),
            cold_key: None,
            peers,
            submit: Arc::new(submit),
        }
    }
}

/// The operator of one machine, who votes through its own door and looks whether the vote was counted.
pub struct Operator<'a> {
    pub plan: &'a Plan,
    pub faults: &'a Faults,
    pub source: &'a dyn Source,
}

impl Operator<'_> {
    pub fn nominate(&self, nominee: Succession) {
        let Succession { seat, newcomer, .. } = nominee;
        let card = world::key(&self.plan.workload, newcomer).card(&world::witness_name(newcomer));
        let nomination = Nomination {
            epoch: self.source.founding().committees.newest().epoch().next(),
            seat: seat as WitnessId,
            card: card.hash(),
            address: format!("machine-{newcomer}:1"),
            url: url(newcomer),
        };
        self.vote(nominator_id(self.faults.witness()), vec![nomination.verb()], |record| {
            Ballot::<Nomination>::from_record(record)
                .is_some_and(|ballot| ballot.choice == nomination)
        });
    }

    pub fn resize(&self, Resizing { epoch, added, removed }: &Resizing) {
        let (workload, seatings) = (&self.plan.workload, &self.plan.workload.seatings);
        let Some(seat) = seatings.seat_of(self.faults.machine(), *epoch) else { return };
        let candidate = |&machine: &usize| Candidate {
            card: world::key(workload, machine).card(&world::witness_name(machine)).hash(),
            address: format!("machine-{machine}:1"),
            url: url(machine),
        };
        let motion = if added.is_empty() {
            let seats = removed.iter().filter_map(|&it| Some(seatings.seat_of(it, *epoch)? as u8));
            Motion::Remove { seats: seats.collect() }
        } else {
            Motion::Add {
                count: added.len() as u8,
                candidates: added.iter().map(candidate).collect(),
            }
        };
        let verbs = motion.votes().iter().map(|vote| vote.verb(*epoch)).collect();
        self.vote(nominator_id(seat), verbs, |record| {
            Motions::from_record(record).counted_in(Tick(0)).any(|it| it == motion)
        });
    }

    pub fn amend(&self, at_s: f64, now_ms: u64) {
        let (Plan { founding, start_ms, .. }, plan) = (self.plan, self.plan);
        let opens = plan.tick_at(start_ms + milliseconds(at_s));
        if !(opens..opens + BALLOT_TICKS).contains(&plan.tick_at(now_ms)) {
            return;
        }
        let first_tick = opens + BALLOT_TICKS + u64::from(FoundingRecord::NOTICE_TICKS_SHORT) + 2;
        let amendment = Amendment { version: 0, first_tick, tick_work: 2 * founding.tick_work };
        self.vote(voter_id(self.faults.witness()), vec![amendment.verb()], |record| {
            Ballot::<Amendment>::from_record(record).is_some()
        });
    }

    pub fn propose_a_module(&self) {
        let (founding, recent) = (self.source.founding(), self.source.watch().borrow().clone());
        let Some(world) = recent.newest().map(|newest| &newest.world) else { return };
        let committee = founding.committees.at(world.tick().next());
        let key = world::key(&self.plan.workload, self.faults.machine()).ed25519().public();
        let proposal = super::modules::next_proposal(world, founding);
        if let Some((seat, proposal)) = committee.witness_with(&key).zip(proposal) {
            self.vote(voter_id(seat), vec![proposal.verb()], |record| {
                Proposal::of_record(record) == Some(proposal)
            });
        }
    }

    /// A cheat's operator helps nobody.
    fn vote(
        &self,
        voter: EntityId,
        verbs: Vec<Vec<u8>>,
        is_counted: impl Fn(Option<&[u8]>) -> bool,
    ) {
        let (conditions, recent) = (self.faults.conditions(), self.source.watch().borrow().clone());
        let Some(newest) = recent.newest() else { return };
        if conditions.runs()
            && conditions.cheats.is_empty()
            && !is_counted(newest.world.record(voter).as_deref())
        {
            let (key, tick) =
                (world::key(&self.plan.workload, self.faults.machine()), newest.certified.tick());
            let (founding, expiry) = (self.source.founding(), tick + VOTE_LIFE_TICKS);
            let last = newest.world.record(voter).as_deref().and_then(last_sequence);
            for (sequence, verb) in (last.map_or(0, |last| last + 1).max(tick.0)..).zip(verbs) {
                let action = CheckedAction::sign(
                    founding,
                    key.ed25519(),
                    voter,
                    sequence,
                    expiry,
                    verb.into(),
                );
                let _ = self.source.submit(action);
            }
        }
    }
}
