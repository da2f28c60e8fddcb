//! A sensible bot, which knows only what any client knows. Nothing here is part of a tick.
//!
//! What it sees is a tick or two old, and its own last actions may not have applied yet. So it takes
//! short walks, picks targets well within reach, and spends only a little of what it has at once.

use crate::{
    Area, CLAIM_COINS, Career, Citizen, FAINT_TICKS, Good, Goods, Outcome, Params, Pool, REACH,
    Recipe, Record, Side, Sight, Skill, Tile, Verb, Walk, first_record, founding::Chance, moment,
};
use alloc::{string::ToString, vec::Vec};

/// The kinds of action in a workload's mix. A join needs no choosing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Move,
    Gather,
    Attack,
    Say,
    Craft,
    Trade,
    Stash,
    Build,
    /// A verb of version 5. The standard mix has none.
    Social,
}

/// Weights for `Kind`s, in percent, as most workloads have them.
pub const STANDARD_MIX: [(Kind, u32); 8] = [
    (Kind::Move, 55),
    (Kind::Gather, 12),
    (Kind::Attack, 12),
    (Kind::Say, 6),
    (Kind::Craft, 5),
    (Kind::Trade, 5),
    (Kind::Stash, 3),
    (Kind::Build, 2),
];

/// What the bot is to do next.
#[derive(Clone, Copy, Debug)]
pub struct Wish {
    pub kind: Kind,
    /// The area to stay in. A bot that is elsewhere travels there first, whatever the kind.
    pub home: Area,
    /// The newest tick that the bot has seen.
    pub tick: u64,
    pub random: u64,
    /// Which of the targets or goods on offer to take, counted round and round. Neighbours list
    /// them in the same order, so ranks drawn with a skew make them contend for the first few.
    pub rank: u32,
}

/// What a bot remembers of its own citizen. Its receipts keep that fresh enough.
#[derive(Clone, Debug)]
pub struct Player {
    walk: Walk,
    /// Without what is bound, which the bot leaves alone.
    bag: Goods,
    plot: Option<u32>,
    vaults: u32,
    /// Its stamina by what it has sent, and its experience by its receipts.
    career: Career,
    /// Something that the last vault visited was seen to hold.
    banked: Option<(u32, Good, u64)>,
    /// The numbers of those that wait, oldest first.
    orders: Vec<u32>,
    /// When it set out for another area, while it waits to see itself arrive.
    travelled_at: Option<u64>,
    /// Whether it has claimed one, with or without success.
    has_handle: bool,
    /// A citizen with a handle, whom it last [met](Self::meet).
    acquaintance: Option<u32>,
}

/// How long an action may take to show, before the bot supposes that it was lost.
const PATIENCE_TICKS: u64 = 4;

/// With more orders than this, it collects the oldest before it places another.
const ORDERS_KEPT: usize = 2;

/// Leaves room for a walk of its own that it has not seen yet.
const SURE_REACH: u32 = REACH - 3;

/// Goods by how much they are traded, and what they are worth.
const MARKET: [(Good, u32); 12] = [
    (Good::Wood, 4),
    (Good::Stone, 4),
    (Good::Herb, 5),
    (Good::Ore, 8),
    (Good::Hide, 8),
    (Good::Plank, 10),
    (Good::Brick, 10),
    (Good::Salve, 12),
    (Good::Iron, 22),
    (Good::Tool, 22),
    (Good::Cloak, 28),
    (Good::Sword, 60),
];

const PHRASES: [&str; 12] = [
    "Well met!",
    "Fine weather for it.",
    "Anyone selling iron?",
    "Mind the wolves.",
    "That was my tree!",
    "Buying hides, good prices.",
    "Which way to the waystone?",
    "My roof is nearly done.",
    "Herbs grow by the pond.",
    "Good hunting!",
    "Planks are dear today.",
    "See you at the market.",
];

impl Player {
    pub fn new(citizen: &Citizen) -> Player {
        let mut bag = Goods::default();
        bag.add_all(citizen.bag.iter().map(|(good, _)| (good, citizen.spare(good))));
        let orders = citizen.dealings.orders.iter().map(|order| order.number).collect();
        let Citizen { walk, plot, vaults, career, .. } = *citizen;
        let has_handle = citizen.handle().is_some();
        Player {
            walk,
            bag,
            plot,
            vaults,
            career,
            banked: None,
            orders,
            travelled_at: None,
            has_handle,
            acquaintance: None,
        }
    }

    /// A founding citizen as it is in the first state, which the parameters tell.
    pub fn founding(params: &Params, id: u32) -> Option<Player> {
        match first_record(params, id)? {
            Record::Citizen(citizen) => Some(Player::new(&citizen)),
            _ => None,
        }
    }

    /// A citizen whose outcome was [`Outcome::Joined`].
    pub fn newcomer(at: Tile) -> Player {
        Player::new(&Citizen::new("".into(), Walk::standing(at, 0), Goods::default()))
    }

    /// The area that it last saw itself listed in.
    pub fn area(&self) -> Area {
        self.walk.to.area()
    }

    /// Gives it another citizen with a handle, for its next verbs of the kind [`Kind::Social`].
    pub fn meet(&mut self, citizen: u32) {
        self.acquaintance = Some(citizen);
    }

    /// Takes the outcome of each of the citizen's receipts, in order.
    pub fn handle_outcome(&mut self, outcome: &Outcome) {
        let mut flows = crate::Audit::default();
        flows.count_outcome(outcome);
        let (mut gained, mut spent) = (flows.sources, flows.sinks);
        match *outcome {
            Outcome::Joined { at, .. } => return *self = Player::newcomer(at),
            Outcome::Moved(walk) => self.walk = walk,
            Outcome::Crafted { recipe, .. } => self.career.learn(Skill::Crafting, recipe.row().xp),
            Outcome::Fought { kind, dealt, harm, .. } => {
                let xp = u32::from(kind.row().xp).saturating_mul(dealt.into());
                self.career.learn(Skill::Combat, xp);
                if harm.is_some_and(|harm| harm.health == 0) {
                    self.career.rested_at = self.career.rested_at.saturating_add(FAINT_TICKS + 4);
                }
            }
            Outcome::Built { plot, .. } => self.plot = Some(plot),
            Outcome::Cancelled { side, good, price, filled, coins, returned, .. } => {
                let (filled, amount) = (filled.into(), filled.saturating_add(returned).into());
                gained.add_all(Pool { side, good, price, amount, filled, coins }.holds());
            }
            Outcome::Deposited { vault, good, amount, holds } => {
                spent.add(good, amount);
                self.banked = Some((vault, good, holds));
            }
            Outcome::Withdrew { good, amount, .. } => gained.add(good, amount),
            Outcome::Traded { side, good, price, filled, coins, resting, order } => {
                let (coins, goods) = ((Good::Coin, coins), (good, filled.into()));
                let (given, got) = if side == Side::Buy { (coins, goods) } else { (goods, coins) };
                spent.add_all([given, side.stake(good, price, resting.into())]);
                gained.add_all([got]);
                self.orders.extend((resting > 0).then_some(order));
            }
            _ => {}
        }
        self.bag.add_all(gained.iter());
        for (good, amount) in spent.iter() {
            self.bag[good] = self.bag[good].saturating_sub(amount);
        }
    }

    /// A verb of the wished kind, or a walk when there is nothing to do it with.
    ///
    /// `body` finds the part [`crate::PART_THING`] of an entity in the surroundings. It is asked
    /// only about the home area's things, so a crowd of citizens costs nothing.
    pub fn choose(
        &mut self,
        params: &Params,
        wish: Wish,
        body: impl Fn(u32) -> Option<Sight>,
    ) -> Verb {
        let mut chance = Chance(wish.random);
        let Wish { home, rank, .. } = wish;
        let is_away = self.area() != home;
        let is_on_its_way =
            self.travelled_at.is_some_and(|at| wish.tick.saturating_sub(at) <= PATIENCE_TICKS);
        if is_away && !is_on_its_way {
            self.travelled_at = Some(wish.tick);
            return Verb::Travel { area: home };
        }

        let due = wish.tick.saturating_add(2);
        let here = if is_away { Tile::waystone(home) } else { self.walk.position(due) };
        let near = |tile: Tile| tile.distance(here) <= SURE_REACH;
        let target = |remainder: u32, step: u32, suits: &dyn Fn(u32, Sight) -> bool| {
            let of_kind = |id: &u32| {
                id.wrapping_sub(params.first_thing()).checked_rem(step) == Some(remainder)
            };
            let found = params.things_in(home).filter(of_kind);
            let found = found.filter(|&id| body(id).is_some_and(|sight| suits(id, sight)));
            nth_round(found, rank)
        };
        let level = self.career.level(Skill::Combat).max(3);
        let verb = match wish.kind {
            Kind::Move => None,
            Kind::Gather | Kind::Attack if self.career.stamina(due) == 0 => None,
            Kind::Gather => target(0, 2, &|_, sight| {
                matches!(sight, Sight::Resource(it)
                    if near(it.tile) && it.stock(due) > 1 && it.kind.row().guard.is_none())
            })
            .map(|resource| Verb::Gather { resource }),
            Kind::Attack => target(1, 4, &|_, sight| {
                let Sight::Creature(it) = sight else { return false };
 let is_a_match = it.kind.row().level <= level && it.kind.row().party == 1;
 is_a_match && near(it.den) && it.health(due) > 0
            })
            .map(|creature| Verb::Attack { creature }),
            Kind::Say => Some(Verb::Say { text: chance.pick(PHRASES).to_string() }),
            Kind::Social => Some(self.socialise(params, &mut chance)),
            Kind::Craft => self.craft(&mut chance),
            Kind::Trade => self.trade(&mut chance, rank),
            Kind::Stash => self.stash(&mut chance),
            Kind::Build => self.build(&mut chance, || {
                target(3, 4, &|_, sight| {
                    matches!(sight, Sight::Plot(it) if near(it.tile) && it.is_free(due))
                })
            }),
        };
        if let Some(Verb::Gather { .. } | Verb::Attack { .. }) = verb {
            self.career.rested_at = self.career.rested_at.max(moment(due)).saturating_add(1);
        }
        verb.unwrap_or_else(|| stroll(params, home, here, &mut chance))
    }

    /// Its letters are noise, which the rules cannot tell from a sealed text.
    fn socialise(&mut self, params: &Params, chance: &mut Chance) -> Verb {
        if !core::mem::replace(&mut self.has_handle, true) {
            let letter = |_| char::from(b'a'.saturating_add(chance.below(26) as u8));
            return Verb::ClaimHandle { handle: (0..10).map(letter).collect() };
        }
        let is_on = chance.below(4) > 0;
        match (self.acquaintance, chance.below(8)) {
            (Some(to), 0..4) => {
                let length = chance.below(170).saturating_add(70);
                Verb::Letter { to, sealed: (0..length).map(|_| chance.next() as u8).collect() }
            }
            (Some(citizen), 4) => Verb::Befriend { citizen, is_on },
            (Some(citizen), 5) => Verb::Subscribe { citizen, is_on },
            (Some(citizen), 6) => Verb::Visit { citizen },
            _ => Verb::Mute { citizens: [chance.below(params.citizen_slots)].into(), is_on },
        }
    }

    fn craft(&self, chance: &mut Chance) -> Option<Verb> {
        let level = self.career.level(Skill::Crafting);
        let is_possible = |recipe: &Recipe| {
            let row = recipe.row();
            row.since == 1 && row.level <= level && self.bag.has_all(row.takes)
        };
        let recipe = nth_round(Recipe::ALL.into_iter().filter(is_possible), chance.below(420))?;
        Some(Verb::Craft { recipe, times: 1 })
    }

    fn trade(&mut self, chance: &mut Chance, rank: u32) -> Option<Verb> {
        if self.orders.len() > ORDERS_KEPT {
            return Some(Verb::Cancel { order: self.orders.remove(0) });
        }
        let (good, worth) = nth_round(MARKET.into_iter(), rank)?;
        let price = worth.saturating_mul(chance.below(51).saturating_add(75)).div_ceil(100);
        let amount = chance.below(4).saturating_add(1);
        let sides = chance.pick([[Side::Buy, Side::Sell], [Side::Sell, Side::Buy]]);
        let can_pay = |side: &Side| self.bag.has_all(&[side.stake(good, price, amount.into())]);
        Some(Verb::Trade { side: sides.into_iter().find(can_pay)?, good, price, amount })
    }

    fn stash(&mut self, chance: &mut Chance) -> Option<Verb> {
        if let Some((vault, good, held)) = self.banked.take() {
            return Some(Verb::Withdraw { vault, good, amount: held.min(5) });
        }
        let plenty = self.bag.iter().filter(|&(_, held)| held > 1);
        let (good, held) = nth_round(plenty, chance.below(420))?;
        Some(Verb::Deposit { vault: chance.below(self.vaults), good, amount: (held / 2).min(5) })
    }

    fn build(&self, chance: &mut Chance, free_plot: impl Fn() -> Option<u32>) -> Option<Verb> {
        let materials = self.bag.iter().filter(|(good, _)| good.house_size().is_some());
        let (material, _) = nth_round(materials, chance.below(12))?;
        let can_claim = self.bag[Good::Coin] >= CLAIM_COINS;
        let plot = self.plot.or_else(|| can_claim.then(free_plot)?)?;
        Some(Verb::Build { plot, material })
    }
}

/// A few open steps that stay at home, or a waystone's lift if it is hemmed in.
fn stroll(params: &Params, home: Area, here: Tile, chance: &mut Chance) -> Verb {
    let mut step = || chance.pick([-4, -3, -2, -1, 0, 1, 2, 3, 4]);
    (0..8)
        .map(|_| here.offset(step(), step()))
        .filter(|to| to.area() == home)
        .find(|&to| Walk::plan(params, here, to, 0).is_some_and(|walk| walk.to == to))
        .map_or(Verb::Travel { area: home }, |to| Verb::Move { to })
}

/// The item of this rank, counting round and round.
fn nth_round<T: Copy>(items: impl Iterator<Item = T>, rank: u32) -> Option<T> {
    let first: Vec<T> = items.take((rank as usize).saturating_add(1)).collect();
    first.get((rank as usize).checked_rem(first.len())?).copied()
}
