//! The rules: players plant trees, which ripen and then wither by themselves, and whoever picks
//! the most apples tops a board.

mod layouts;
mod tools;

pub use layouts::*;
pub use tools::{decode, encode};

use hollowmere_game::{
    Applied, Area, Call, Context, Entity, EntityId, Game, Json, Ledger, Subject, WorldParams,
};
use tools::{roll, to_json};

pub const HOME: Area = Area { x: 0, y: 0 };
pub const GROWING_TICKS: u64 = 5;
pub const RIPE_TICKS: u64 = 100;
const BOARD_ROWS: usize = 10;

#[derive(Debug)]
pub struct Rules;

hollowmere_guest::export!(Rules);

impl Game for Rules {
    fn name(&self) -> &'static str {
        "my-game"
    }

    fn check(&self, context: &Context) -> Result<(), &'static str> {
        let has_board = context.world.entities > context.world.citizens;
        if has_board { Ok(()) } else { Err("the world needs an entity for its board") }
    }

    fn first(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        if id < context.world.citizens {
            self.join(context, id, "Founder", ledger);
        } else if id == board_id(context.world) {
            ledger.set_entity(id, &Entity::unseen(&encode(&Body::Board { best: Vec::new() })));
        }
    }

    fn join(&self, _: &Context, id: EntityId, name: &str, ledger: &mut dyn Ledger) -> Vec<u8> {
        store(ledger, id, HOME, &Body::Player(Player { name: name.into(), apples: 0 }));
        encode(&Outcome::Done)
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let outcome =
            act(context, call, ledger).unwrap_or_else(|why| Outcome::Refused { why: why.into() });
        let has_earned = matches!(outcome, Outcome::Picked { .. });
        Applied { outcome: encode(&outcome), has_earned, settle: None }
    }

    /// A timer cannot be cancelled, so its tree may have been picked.
    fn wake(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        match load(ledger, id) {
            Some((Some(area), Body::Tree { is_ripe: false })) => {
                store(ledger, id, area, &Body::Tree { is_ripe: true });
                ledger.wake(id, context.tick + RIPE_TICKS);
            }
            Some((_, Body::Tree { .. })) => ledger.set_entity(id, &Entity::default()),
            _ => {}
        }
    }

    fn describe(&self, _: &Context, subject: Subject) -> Option<Json> {
        match subject {
            Subject::Verb(bytes) => to_json::<Verb>(bytes),
            Subject::Outcome(bytes) => to_json::<Outcome>(bytes),
            Subject::Entity(entity) => to_json::<Body>(entity.body),
            Subject::Sight(bytes) => to_json::<Body>(bytes),
            Subject::Page(_) => None,
        }
    }
}

/// An `Err` undoes nothing, so each verb makes its checks before its first write.
fn act(context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Result<Outcome, &'static str> {
    let Some((Some(here), Body::Player(mut player))) = load(ledger, call.citizen) else {
        return Err("no such player");
    };
    match decode(call.verb).ok_or("no such verb")? {
        Verb::Walk { to } if !context.world.contains(to) => Err("that is off the map"),
        Verb::Walk { to } => {
            store(ledger, call.citizen, to, &Body::Player(player));
            Ok(Outcome::Done)
        }
        Verb::Plant => {
            let sapling = encode(&Body::Tree { is_ripe: false });
            let tree = ledger.create(&Entity::seen(here, &sapling, &sapling)).ok_or("no room")?;
            ledger.wake(tree, context.tick + GROWING_TICKS);
            Ok(Outcome::Planted { tree })
        }
        Verb::Pick { tree } => {
            if load(ledger, tree) != Some((Some(here), Body::Tree { is_ripe: true })) {
                return Err("no such ripe tree is here");
            }
            let apples = 1 + (roll(context, tree) % 6) as u32;
            player.apples += apples;
            ledger.set_entity(tree, &Entity::default());
            rank(context, ledger, Score { citizen: call.citizen, player: player.clone() });
            store(ledger, call.citizen, here, &Body::Player(player));
            Ok(Outcome::Picked { apples })
        }
    }
}

/// The board is in no area, so clients name it by this id: the first after the citizens' slots.
pub fn board_id(world: &WorldParams) -> EntityId {
    world.citizen_slots
}

fn rank(context: &Context, ledger: &mut dyn Ledger, score: Score) {
    let id = board_id(context.world);
    let Some((_, Body::Board { mut best })) = load(ledger, id) else { return };
    best.retain(|other| other.citizen != score.citizen);
    best.push(score);
    best.sort_by_key(|score| core::cmp::Reverse(score.player.apples));
    best.truncate(BOARD_ROWS);
    ledger.set_entity(id, &Entity::unseen(&encode(&Body::Board { best })));
}

fn load(ledger: &dyn Ledger, id: EntityId) -> Option<(Option<Area>, Body)> {
    let entity = ledger.entity(id)?;
    Some((entity.area, decode(entity.body)?))
}

fn store(ledger: &mut dyn Ledger, id: EntityId, area: Area, body: &Body) {
    let bytes = encode(body);
    ledger.set_entity(id, &Entity::seen(area, &bytes, &bytes));
}
