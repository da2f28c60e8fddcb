//! The game that ships, with the mistakes that make a game nondeterministic.

use hollowmere_game::{Applied, Call, Context, EntityId, Game, Json, Ledger, Subject, Waiting};
use hollowmere_protocol::{Action, Entity, Founding, Tick, keys::SecretKey};
use hollowmere_rules::{Hollowmere, Verb};
use std::collections::HashSet;

/// One more verb, which draws a number by the order of a hash set, and puts it into [`Self::PRIZE`].
#[derive(Debug)]
pub struct Fickle;

impl Fickle {
    /// Neither the actor nor in any hint, and no outcome shows its number.
    pub const PRIZE: EntityId = 9_000_000;
    const TAG: u8 = 31;

    /// A founding citizen's action that draws one of `choices`, at once or when the tick is settled.
    pub fn draw(founding: &Founding, citizen: EntityId, tick: Tick, draw: Draw) -> Action {
        Self::act(founding, citizen, tick, vec![Self::TAG, draw.choices, draw.is_settled.into()])
    }

    /// An action that is always the same.
    pub fn say(founding: &Founding, citizen: EntityId, tick: Tick) -> Action {
        Self::act(founding, citizen, tick, Verb::Say { text: "hello".into() }.encode())
    }

    fn act(founding: &Founding, citizen: EntityId, tick: Tick, verb: Vec<u8>) -> Action {
        let key = SecretKey::of_founding_citizen(founding.world.seed, citizen);
        Action::sign(founding, &key, citizen, tick.0, tick + 9, verb.into())
    }

    fn award(choices: u8, ledger: &mut dyn Ledger) {
        let number = HashSet::<u8>::from_iter(0..choices).into_iter().next().unwrap_or(0);
        ledger.set_entity(Self::PRIZE, &Entity::unseen(&[Self::TAG, number]));
    }
}

#[derive(Clone, Copy)]
pub struct Draw {
    pub choices: u8,
    pub is_settled: bool,
}

impl Draw {
    pub const CERTAIN: Self = Self::of(1);

    pub const fn of(choices: u8) -> Self {
        Self { choices, is_settled: false }
    }
}

impl Game for Fickle {
    fn name(&self) -> &'static str {
        Hollowmere.name()
    }

    fn first(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        Hollowmere.first(context, id, ledger);
    }

    fn join(
        &self,
        context: &Context,
        id: EntityId,
        name: &str,
        ledger: &mut dyn Ledger,
    ) -> Vec<u8> {
        Hollowmere.join(context, id, name, ledger)
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        match *call.verb {
            [Self::TAG, choices, 0] => Self::award(choices, ledger),
            [Self::TAG, _, _] => return Applied { settle: Some(Self::PRIZE), ..<_>::default() },
            _ => return Hollowmere.apply(context, call, ledger),
        }
        Applied::default()
    }

    fn settle(
        &self,
        context: &Context,
        id: EntityId,
        waiting: &mut [Waiting],
        ledger: &mut dyn Ledger,
    ) {
        match id {
            Self::PRIZE => Self::award(waiting[0].call.verb[1], ledger),
            _ => Hollowmere.settle(context, id, waiting, ledger),
        }
    }

    fn describe(&self, context: &Context, subject: Subject) -> Option<Json> {
        match subject {
            Subject::Entity(Entity { body: [Self::TAG, number], .. }) => {
                Some(Json::from_iter([("prize", *number)]))
            }
            _ => Hollowmere.describe(context, subject),
        }
    }
}
