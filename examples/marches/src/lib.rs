//! Marches: guilds take forts by sealed bid and tax the caravans that pass, while a raider roams.
//! Version 1 ranks players by gold. Version 2 ranks them by renown, which begins as half their gold.

mod land;
mod layouts;
mod timers;
mod tools;
mod verbs;

pub use land::{board_id, fort_id, raider_id};
pub use layouts::*;
pub use tools::{decode, encode};
pub use verbs::seal;

use hollowmere_game::{Applied, Area, Call, Context, EntityId, Game, Json, Ledger, Subject};
use land::Land;
use tools::to_json;

pub const HOME: Area = Area { x: 1, y: 1 };
pub const SEAL_TICKS: u64 = 10;
pub const REVEAL_TICKS: u64 = 10;
pub const STEP_TICKS: u64 = 5;

#[derive(Debug)]
pub struct Rules;

hollowmere_guest::export!(Rules);

impl Game for Rules {
    fn name(&self) -> &'static str {
        "marches"
    }

    fn version_newest(&self) -> u32 {
        2
    }

    fn check(&self, &Context { world, .. }: &Context) -> Result<(), &'static str> {
        let side = world.areas_per_side;
        let fits = side >= 3 && world.entities - world.citizens >= 2 + side * side;
        if fits { Ok(()) } else { Err("the map needs 3 x 3 areas, and an entity for each fort") }
    }

    fn first(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        let (world, side) = (context.world, context.world.areas_per_side);
        let fort = id.wrapping_sub(fort_id(world, Area { x: 0, y: 0 }));
        let mut land = Land { context, ledger };
        if id < world.citizens {
            self.join(context, id, "Founder", land.ledger);
        } else if id == board_id(world) {
            land.put(id, None, &Body::Board { best: Vec::new() });
        } else if id == raider_id(world) {
            land.put(id, Some(Area { x: 0, y: 0 }), &Body::Raider { loot: 0 });
            land.ledger.wake(id, STEP_TICKS);
        } else if fort < side * side {
            let at = Area { x: (fort % side) as u8, y: (fort / side) as u8 };
            land.put_fort(at, Fort::default());
        }
    }

    fn may_join(&self, _: &Context, _: EntityId, name: &str, _: &dyn Ledger) -> bool {
        !name.eq_ignore_ascii_case("raider")
    }

    fn join(
        &self,
        context: &Context,
        id: EntityId,
        name: &str,
        ledger: &mut dyn Ledger,
    ) -> Vec<u8> {
        let player = Player { name: name.into(), guild: None, gold: 20, renown: 0 };
        Land { context, ledger }.put_player(id, HOME, player);
        encode(&Outcome::Done)
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let result = Land { context, ledger }.act(call);
        let has_earned = result.is_ok();
        let outcome = result.unwrap_or_else(|why| Outcome::Refused { why: why.into() });
        Applied { outcome: encode(&outcome), has_earned, settle: None }
    }

    fn wake(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        Land { context, ledger }.wake(id);
    }

    fn migrates(&self, version: u32) -> bool {
        version == 2
    }

    /// Idle players too get the new form, and their place on the board by renown.
    fn migrate(&self, context: &Context, _: u32, id: EntityId, ledger: &mut dyn Ledger) {
        Land { context, ledger }.change_player(id, |_| {});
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
