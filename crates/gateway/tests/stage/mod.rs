//! A world with the real rules and real certificates, whose ticks come when a test says so.
#![allow(dead_code, reason = "each test binary uses its own part")]

pub mod port;
pub mod town;

use hollowmere_gateway::{Door, Recent, SavedTick, Sender, TickReceipts, Upcoming};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    Action, Certified, CheckedAction, EntityId, Founding, Inputs, Tick, WorldParams, api::Reason,
    encode, keys::SecretKey,
};
use hollowmere_rules::{Hollowmere, Verb};
use hollowmere_state::{Execute, Executor, Threads};
use hollowmere_testing::{TestCommittee, first_world};
use std::sync::Arc;

pub struct Stage {
    pub committee: TestCommittee,
    pub founding: Arc<Founding>,
    /// By tick.
    pub ticks: Vec<Arc<SavedTick>>,
    executor: Executor,
}

impl Stage {
    pub fn new(witnesses: usize, citizens: u32, founded_at_ms: u64) -> Self {
        let params = WorldParams::derive(1, citizens, (citizens * 7).max(3000), 4);
        Self::of(witnesses, params, founded_at_ms)
    }

    pub fn of(witnesses: usize, params: WorldParams, founded_at_ms: u64) -> Self {
        let world = first_world(&params);
        let committee = TestCommittee::new(witnesses, founded_at_ms, params, world.roots());
        let founding = committee.founding.clone();
        let first = SavedTick {
            certified: Certified::of_founding(&founding),
            world,
            executed: None,
            stages: Default::default(),
        };
        let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
        Self { committee, founding, ticks: vec![Arc::new(first)], executor }
    }

    /// Another with the same ticks, which can certify no more.
    pub fn fork(&self) -> Self {
        let (founding, ticks) = (self.founding.clone(), self.ticks.clone());
        let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
        let committee = TestCommittee { founding: founding.clone(), keys: Vec::new() };
        Self { committee, founding, ticks, executor }
    }

    pub fn newest(&self) -> Tick {
        Tick(self.ticks.len() as u64 - 1)
    }

    /// The next tick, which this neither certifies nor keeps.
    pub fn execute(&self, actions: Vec<Action>) -> Upcoming {
        let (parent, inputs) = (self.ticks.last().unwrap(), Inputs::new(actions));
        let executed = self.executor.execute(&parent.world, &parent.certified.header, &inputs);
        Upcoming { inputs: Arc::new(inputs), executed: Arc::new(executed.unwrap()) }
    }

    pub fn advance(&mut self, actions: Vec<Action>) {
        let executed = self.execute(actions).executed;
        let (certified, world) = (self.committee.certify(executed.header), executed.world.clone());
        if let Some(handover) = world.handover(&certified) {
            self.founding.learn(handover).unwrap();
        }
        self.ticks.push(Arc::new(SavedTick {
            certified,
            world,
            executed: Some(executed),
            stages: Default::default(),
        }));
    }

    /// What a witness holds in memory when `newest` is its newest tick.
    pub fn recent(&self, newest: Tick) -> Recent {
        let held = &self.ticks[..=newest.0 as usize];
        let ticks = held[held.len().saturating_sub(Recent::TICKS_MAX)..].iter().cloned().collect();
        Recent { ticks, current: true }
    }

    pub fn past(&self, tick: Tick) -> Option<TickReceipts> {
        let saved = self.ticks.get(tick.0 as usize)?;
        let receipts = saved.executed.as_ref()?.receipts.clone();
        Some(TickReceipts {
            certified: saved.certified.clone(),
            receipts,
            verbs: Default::default(),
        })
    }

    pub fn key(&self, citizen: EntityId) -> SecretKey {
        SecretKey::of_founding_citizen(self.founding.world.seed, citizen)
    }

    pub fn sign(
        &self,
        citizen: EntityId,
        sequence: u64,
        expiry: Tick,
        verb: &impl borsh::BorshSerialize,
    ) -> Action {
        let verb = encode(verb).into();
        Action::sign(&self.founding, &self.key(citizen), citizen, sequence, expiry, verb)
    }
}

pub fn sender(address: &str, connection: u64) -> Sender {
    Sender::new(address.parse::<std::net::IpAddr>().unwrap().into(), connection)
}

/// One action on a new connection, at a door whose lane has room.
pub fn knock(
    door: &Door,
    action: Action,
    recent: &Recent,
    now_ms: u64,
    submit: impl FnMut(CheckedAction) -> Result<(), Reason>,
) -> Result<(), Reason> {
    let (now, (refusals, mut refusal)) =
        (Instant::from_ms(now_ms), tokio::sync::mpsc::unbounded_channel());
    door.offer(action, &sender("192.0.2.1", 0), &refusals, recent, now)?;
    door.serve(usize::MAX, now, &mut rand::rng(), submit);
    refusal.try_recv().map_or(Ok(()), |(_, reason)| Err(reason))
}

pub fn say(text: &str) -> Verb {
    Verb::Say { text: text.into() }
}
