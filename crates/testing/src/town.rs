//! Players without a network, for tests and benchmarks. Their actions carry no valid signature,
//! which a tick does not look at.

use crate::TestCommittee;
use hollowmere_protocol::{
    Action, ActionBody, Certified, Entity, EntityId, Header, Inputs, Tick, WorldParams,
    keys::{PublicKey, SecretKey, Signature},
};
use hollowmere_rules::{
    self as rules, Outcome, Sight,
    play::{Kind, Player, STANDARD_MIX, Wish},
};
use hollowmere_state::{Execute, Executed, Executor, Threads, World};
use std::collections::BTreeMap;

/// As in a workload's phase.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub online: u32,
    pub actions_per_tick: usize,
    pub churn_per_tick: u32,
    pub crowd: u32,
    pub citizen_skew: f64,
    pub place_skew: f64,
    pub target_skew: f64,
    /// In place of the usual mix.
    pub only: Option<Kind>,
}

impl Load {
    /// The peak's unevenness, at any size.
    pub fn uneven(online: u32, actions_per_tick: usize) -> Self {
        let (citizen_skew, place_skew, target_skew) = (0.6, 0.8, 1.0);
        let churn_per_tick = (online * 3).div_ceil(10_000);
        Self {
            online,
            actions_per_tick,
            churn_per_tick,
            crowd: 0,
            citizen_skew,
            place_skew,
            target_skew,
            only: None,
        }
    }
}

pub struct Traffic {
    params: rules::Params,
    load: Load,
    random: Random,
    /// By how often they act.
    bots: Vec<Bot>,
    place_of: BTreeMap<EntityId, usize>,
    citizens: Zipf,
    places: Zipf,
    targets: Zipf,
}

struct Bot {
    citizen: EntityId,
    key: PublicKey,
    player: Player,
    home: rules::Area,
    /// The last tick in which it acted, and how often.
    acted: (Tick, u32),
}

impl Traffic {
    /// At most half of the citizens may be online, and each acts at most twice in a tick.
    pub fn new(world: &World, params: &WorldParams, load: Load, seed: u64) -> Self {
        assert!(
            2 * load.online <= params.citizens && load.actions_per_tick <= load.online as usize
        );
        let params = rules::Params(*params);
        let mut traffic = Self {
            params,
            load,
            random: Random(seed),
            bots: Vec::new(),
            place_of: BTreeMap::new(),
            citizens: Zipf::new(load.online, load.citizen_skew),
            places: Zipf::new(params.area_count(), load.place_skew),
            targets: Zipf::new(64, load.target_skew),
        };
        for place in 0..load.online as usize {
            let bot = traffic.log_in(world, place);
            traffic.bots.push(bot);
        }
        traffic
    }

    fn log_in(&mut self, world: &World, place: usize) -> Bot {
        let mut draws = std::iter::repeat_with(|| self.random.below(self.params.citizens));
        let citizen = draws.find(|id| !self.place_of.contains_key(id)).expect("half are offline");
        self.place_of.insert(citizen, place);
        let record = world
            .record(citizen)
            .as_deref()
            .and_then(rules::Citizen::decode)
            .expect("it was founded");
        let in_crowd = self.random.below(self.load.online) < self.load.crowd;
        let rank = if in_crowd { 0 } else { self.places.draw(&mut self.random) };
        // Busy places are scattered over the map.
        let area = u64::from(rank) * 7919 % u64::from(self.params.area_count());
        let key = SecretKey::of_founding_citizen(self.params.seed, citizen).public();
        let home = self.params.area(area as u32);
        Bot { citizen, key, player: Player::new(&record), home, acted: (Tick(0), 0) }
    }

    /// What the bots send for `tick`, having seen `world`.
    pub fn inputs(&mut self, world: &World, tick: Tick) -> Inputs {
        for _ in 0..self.load.churn_per_tick {
            let place = self.random.below(self.load.online) as usize;
            self.place_of.remove(&self.bots[place].citizen);
            self.bots[place] = self.log_in(world, place);
        }
        Inputs::new((0..self.load.actions_per_tick).map(|_| self.action(world, tick)).collect())
    }

    fn action(&mut self, world: &World, tick: Tick) -> Action {
        let mut draws = std::iter::repeat_with(|| self.citizens.draw(&mut self.random) as usize);
        let place =
            draws.find(|&place| self.bots[place].acted != (tick, 2)).expect("some are idle");
        let bot = &mut self.bots[place];
        bot.acted = (tick, if bot.acted.0 == tick { 2 } else { 1 });

        let mut lot = self.random.below(100);
        let mut kinds = STANDARD_MIX.iter();
        let kind = kinds.find(|kind| lot.checked_sub(kind.1).inspect(|rest| lot = *rest).is_none());
        let (kind, rank) = (kind.expect("the mix adds up").0, self.targets.draw(&mut self.random));
        let kind = self.load.only.unwrap_or(kind);
        let wish =
            Wish { kind, home: bot.home, tick: tick.0 - 1, random: self.random.next(), rank };
        let verb = bot.player.choose(&self.params, wish, |id| {
            Sight::decode(Entity::of_record(&world.record(id)?)?.sights[0].bytes)
        });
        let body = ActionBody {
            world: [0; 4],
            citizen: bot.citizen,
            key: bot.key,
            sequence: 2 * tick.0 + u64::from(bot.acted.1),
            expiry: tick + 10,
            verb: verb.encode().into(),
        };
        Action { body, signature: Signature([0; 64]) }
    }

    /// Tells the bots their outcomes. Returns how many of those changed the state.
    pub fn handle_executed(&mut self, executed: &Executed) -> usize {
        let mut changed_count = 0;
        for (citizen, receipt) in executed.receipts.iter() {
            let outcome = Outcome::decode(&receipt.outcome).expect("the rules wrote it");
            changed_count += usize::from(outcome.changed_state());
            if let Some(&place) = self.place_of.get(&citizen) {
                self.bots[place].player.handle_outcome(&outcome);
            }
        }
        changed_count
    }
}

/// SplitMix64.
pub struct Random(pub u64);

impl Random {
    pub(crate) fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ z >> 31
    }

    pub(crate) fn pick<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.below(N as u32) as usize]
    }

    pub fn below(&mut self, bound: u32) -> u32 {
        (((self.next() >> 32) * u64::from(bound)) >> 32) as u32
    }
}

/// The running sums of the ranks' weights.
struct Zipf(Vec<f64>);

impl Zipf {
    fn new(count: u32, skew: f64) -> Self {
        let sums = (1..=count).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-skew);
            Some(*sum)
        });
        Self(sums.collect())
    }

    fn draw(&self, random: &mut Random) -> u32 {
        let lot =
            f64::from(random.below(u32::MAX)) / f64::from(u32::MAX) * self.0[self.0.len() - 1];
        self.0.partition_point(|&sum| sum < lot) as u32
    }
}

/// A small world that is played and certified tick by tick.
pub struct Town {
    pub committee: TestCommittee,
    pub executor: Executor,
    pub traffic: Traffic,
    pub world: World,
    pub header: Header,
}

impl Town {
    /// About six entities to a citizen, of whom a quarter act in each tick.
    pub fn params(citizens: u32, state_mb: u32) -> WorldParams {
        WorldParams::derive(7, citizens, 6 * citizens, state_mb)
    }

    /// `world` is the first state of `params`.
    pub fn new(witness_count: usize, params: &WorldParams, world: World) -> Self {
        let committee = TestCommittee::new(witness_count, 0, *params, world.roots());
        let load = Load::uneven(params.citizens / 2, params.citizens as usize / 4);
        Self {
            executor: Executor::new(committee.founding.clone(), &rules::Hollowmere, Threads::ONE),
            traffic: Traffic::new(&world, params, load, 1),
            header: committee.founding.first_header(),
            committee,
            world,
        }
    }

    pub fn tick(&mut self) -> (Inputs, Executed) {
        let inputs = self.traffic.inputs(&self.world, self.header.tick + 1);
        let executed = self.executor.execute(&self.world, &self.header, &inputs);
        let executed = executed.expect("the town's disk is sound");
        assert_eq!(executed.faults, []);
        self.traffic.handle_executed(&executed);
        self.world = executed.world.clone();
        self.header = executed.header;
        (inputs, executed)
    }

    pub fn certified(&self) -> Certified {
        match self.header.tick {
            Tick(0) => Certified::of_founding(&self.committee.founding),
            _ => self.committee.certify(self.header),
        }
    }
}
