//! The players of one phantom's lane. They choose and sign their actions as bots do, but have no
//! client and no connection: they read a witness's own world, and verify nothing.

use std::{collections::VecDeque, sync::Arc};

use hollowmere_protocol::{CheckedAction, Entity, EntityId, Receipts, Tick, keys::SecretKey};
use hollowmere_rules::{
    Area, Citizen, Outcome, Sight,
    play::{Kind, Player, Wish},
};
use hollowmere_state::World;
use rand::{RngExt, rngs::Xoshiro256PlusPlus as Chance};

use super::{
    Plan, Share,
    bot::{ACTIONS_PER_TICK_MAX, TARGETS},
    plan::{self, Metronome},
    troupe::chance_for,
};
use crate::workload::Phase;

/// As long as a client lets an action live.
const LIFE_TICKS: u64 = 20;
/// After so many players without room, the next is drawn without a skew.
const SKEWED_DRAWS_MAX: usize = 16;

pub struct Throng {
    plan: Arc<Plan>,
    share: Share,
    chance: Chance,
    /// Each with its next sequence number.
    offline: VecDeque<(EntityId, u64)>,
    /// From the most active down.
    online: Vec<Extra>,
    phase: u32,
    settings: Phase,
    actions: Metronome,
    churn: Metronome,
    /// Actions that wait for the next tick.
    held_count: usize,
    /// When each action that has not been signed yet fell due.
    due: VecDeque<u64>,
}

struct Extra {
    citizen: EntityId,
    key: SecretKey,
    sequence: u64,
    player: Player,
    home: Area,
    /// The last tick in which it acted, and how often.
    acted: (Tick, usize),
}

impl Throng {
    /// As large as all of the workload's real bots. `share` says which of the phantoms' citizens it plays.
    pub fn new(plan: Arc<Plan>, share: Share, world: &World) -> Self {
        let mut chance = chance_for(plan.workload.seed, share, "throng", 0);
        let citizens = plan.workload.bots_citizens().end..plan.params.citizens;
        let mut offline = Vec::from_iter(share.ids(citizens).map(|id| (id, 0)));
        rand::seq::SliceRandom::shuffle(&mut offline[..], &mut chance);
        let [actions, churn] = [(); 2].map(|()| Metronome::new(0..0, 0, share));
        let mut throng = Self {
            settings: plan.workload.phases[0],
            plan,
            share,
            chance,
            offline: offline.into(),
            online: Vec::new(),
            phase: 0,
            actions,
            churn,
            held_count: 0,
            due: VecDeque::new(),
        };
        throng.begin_phase(world);
        throng
    }

    fn begin_phase(&mut self, world: &World) {
        let Some(span) = self.plan.span(self.phase) else { return };
        let phase = self.plan.workload.phases[self.phase as usize];
        self.settings = phase;
        let logins = (phase.churn_per_s * phase.for_s).round() as u64;
        [self.actions, self.churn] = [Plan::scheduled(&phase, 1.0), logins]
            .map(|count| Metronome::new(span.clone(), count, self.share));
        let leavers = self.online.drain(self.online.len().min(phase.online as usize)..);
        self.offline.extend(leavers.map(|it| (it.citizen, it.sequence)));
        while self.online.len() < phase.online as usize
            && let Some(extra) = self.log_on(world)
        {
            self.online.push(extra);
        }
    }

    fn log_on(&mut self, world: &World) -> Option<Extra> {
        let (citizen, sequence) = self.offline.pop_front()?;
        let record = world.record(citizen);
        let record = record.as_deref().and_then(Citizen::decode).expect("it was founded");
        let Phase { online, crowd, place_skew, .. } = self.settings;
        let home = match self.chance.random_range(0..online) < crowd {
            true => self.plan.crowd_area(),
            false => self.plan.home(place_skew, &mut self.chance),
        };
        let key = SecretKey::of_founding_citizen(self.plan.params.seed, citizen);
        let (player, acted) = (Player::new(&record), (Tick(0), 0));
        Some(Extra { citizen, key, sequence, player, home, acted })
    }

    /// Returns how many of the receipts are its players', and how many of those changed the state.
    pub fn handle_tick(&mut self, receipts: &Receipts, now_ms: u64) -> (u64, u64) {
        self.due.extend(std::iter::repeat_n(now_ms, std::mem::take(&mut self.held_count)));
        let (mut count, mut changed_count) = (0, 0);
        for extra in &mut self.online {
            for receipt in receipts.of(extra.citizen) {
                let outcome = Outcome::decode(&receipt.outcome).expect("the rules wrote it");
                extra.player.handle_outcome(&outcome);
                count += 1;
                changed_count += u64::from(outcome.changed_state());
            }
        }
        (count, changed_count)
    }

    /// The next action that is due, and when it fell due. `world` is that of the tick `seen`.
    pub fn poll_action(
        &mut self,
        (world, seen): (&World, Tick),
        now_ms: u64,
    ) -> Option<(CheckedAction, u64)> {
        self.follow_schedule(world, now_ms);
        let (&due_ms, tick) = (self.due.front()?, self.plan.tick_at(now_ms));
        let seat = self.draw(tick)?;
        self.due.pop_front();
        let Self { plan, settings, chance, .. } = self;
        let extra = &mut self.online[seat];
        extra.acted = (tick, if extra.acted.0 == tick { extra.acted.1 + 1 } else { 1 });
        let kind = plan::kind(&settings.mix, chance).unwrap_or(Kind::Move);
        let (random, rank) = (chance.random(), plan::rank(TARGETS, settings.target_skew, chance));
        let wish = Wish { kind, home: extra.home, tick: seen.0, random, rank: rank as u32 };
        let body = |id| Sight::decode(Entity::of_record(&world.record(id)?)?.sights[0].bytes);
        let verb = extra.player.choose(&plan.params, wish, body).encode().into();
        let Extra { citizen, ref key, sequence, .. } = *extra;
        extra.sequence += 1;
        let expiry = tick + LIFE_TICKS;
        Some((CheckedAction::sign(&plan.founding, key, citizen, sequence, expiry, verb), due_ms))
    }

    fn follow_schedule(&mut self, world: &World, now_ms: u64) {
        while let Some(span) = self.plan.span(self.phase) {
            while let Some(at_ms) = self.actions.beat(now_ms) {
                match self.chance.random::<f64>() * 100.0 < self.settings.in_step_percent {
                    true => self.held_count += 1,
                    false => self.due.push_back(at_ms),
                }
            }
            while self.churn.beat(now_ms).is_some() {
                if !self.online.is_empty()
                    && let Some(extra) = self.log_on(world)
                {
                    let seat = self.chance.random_range(0..self.online.len());
                    let leaver = std::mem::replace(&mut self.online[seat], extra);
                    self.offline.push_back((leaver.citizen, leaver.sequence));
                }
            }
            if now_ms < span.end {
                return;
            }
            self.phase += 1;
            self.begin_phase(world);
        }
    }

    /// A player who may still act in this tick.
    fn draw(&mut self, tick: Tick) -> Option<usize> {
        let (count, skew) = (self.online.len(), self.settings.citizen_skew);
        let anywhere = self.chance.random_range(0..count.max(1));
        let skewed = std::iter::repeat_with(|| plan::rank(count, skew, &mut self.chance));
        let mut seats = skewed.take(SKEWED_DRAWS_MAX).chain(anywhere..count).chain(0..anywhere);
        let has_room = |extra: &Extra| extra.acted != (tick, ACTIONS_PER_TICK_MAX);
        seats.find(|&seat| self.online.get(seat).is_some_and(has_room))
    }
}
