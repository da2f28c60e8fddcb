//! Beacons with two mistakes, to show what becomes of rules that are not deterministic.
//!
//! Each is a treasure hunt off the map, in which the order of a hash set decides a player's sparks.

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
            _ => None,
        };
        if let (Some(sparks), Some(player)) = (sparks, ledger.entity(call.citizen)) {
            let (area, sight) =
                (player.area.expect("players are seen"), player.sights[0].bytes.to_vec());
            ledger.set_entity(call.citizen, &Entity::seen(area, &sight, &encode(&sparks)));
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

    fn describe(&self, context: &Context, subject: Subject) -> Option<Json> {
        let Subject::Entity(entity) = subject else { return Beacons.describe(context, subject) };
        Some(serde_json::json!({ "sparks": Player::decode(entity)?.sparks }))
    }
}

fn main() -> std::process::ExitCode {
    hollowmere::Program::new(&Unstable).main()
}
