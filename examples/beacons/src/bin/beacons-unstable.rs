//! Beacons with mistakes, to show what becomes of them. A walk off the map finds each.
//!
//! In two, the order of a hash set decides a player's sparks. Others panic, never end, and write too
//! much. This game also has a timer, and refuses a newcomer called Mallory.

use std::{collections::HashSet, sync::LazyLock};

use beacons::{Beacons, Player, Verb, encode};
use hollowmere_game::{
    Applied, Call, Context, Entity, EntityId, Game, Json, Ledger, Subject, Waiting,
};

/// Its order is the same throughout one process, and another in the next.
static TREASURES: LazyLock<HashSet<u32>> = LazyLock::new(|| (0..1_000_000).collect());

#[derive(Debug)]
struct Unstable;

impl Game for Unstable {
    fn name(&self) -> &'static str {
        Beacons.name()
    }

    fn first(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        Beacons.first(context, id, ledger);
    }

    fn may_join(&self, _: &Context, _: EntityId, name: &str, _: &dyn Ledger) -> bool {
        name != "Mallory"
    }

    fn join(
        &self,
        context: &Context,
        id: EntityId,
        name: &str,
        ledger: &mut dyn Ledger,
    ) -> Vec<u8> {
        Beacons.join(context, id, name, ledger)
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let sparks = match borsh::from_slice(call.verb) {
            Ok(Verb::Walk { x: 255, y }) => {
                HashSet::<u32>::from_iter(0..y.into()).into_iter().next()
            }
            Ok(Verb::Walk { x: 254, .. }) => TREASURES.iter().next().copied(),
            Ok(Verb::Walk { x: 253, y }) => Some([1, 2][usize::from(y)]),
            Ok(Verb::Walk { x: 252, .. }) => loop {
                std::thread::park();
            },
            Ok(Verb::Walk { x: 251, y }) => {
                ledger.set_entity(call.citizen, &Entity::unseen(&[0; 4097]));
                ledger.wake(call.citizen, context.tick + u64::from(y));
                None
            }
            _ => None,
        };
        if let Some(sparks) = sparks {
            set_sparks(call.citizen, sparks, ledger);
        }
        Beacons.apply(context, call, ledger)
    }

    fn settle(
        &self,
        context: &Context,
        id: EntityId,
        bids: &mut [Waiting],
        ledger: &mut dyn Ledger,
    ) {
        Beacons.settle(context, id, bids, ledger);
    }

    fn wake(&self, _: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        set_sparks(id, 77, ledger);
    }

    fn describe(&self, context: &Context, subject: Subject) -> Option<Json> {
        let Subject::Entity(entity) = subject else { return Beacons.describe(context, subject) };
        Some(serde_json::json!({ "sparks": Player::decode(entity)?.sparks }))
    }
}

fn set_sparks(id: EntityId, sparks: u32, ledger: &mut dyn Ledger) {
    let player = ledger.entity(id).expect("it has acted");
    let (area, sight) = (player.area.expect("players are seen"), player.sights[0].bytes.to_vec());
    ledger.set_entity(id, &Entity::seen(area, &sight, &encode(&sparks)));
}

fn main() -> std::process::ExitCode {
    hollowmere::Program::new(&Unstable).main()
}
