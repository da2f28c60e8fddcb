//! Sparks leave the world only as the price of a beacon.

use beacons::{Beacons, Outcome, Verb, encode};
use hollowmere_game::{Applied, Call, Context, EntityId, Game, Ledger, Waiting};
use hollowmere_solo::TestWorld;

/// Beacons, whose auctions all fail.
#[derive(Debug)]
struct Unsettled;

impl Game for Unsettled {
    fn name(&self) -> &'static str {
        Beacons.name()
    }

    fn version_newest(&self) -> u32 {
        Beacons.version_newest()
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
        Beacons.apply(context, call, ledger)
    }

    fn settle(&self, _: &Context, _: EntityId, _: &mut [Waiting], _: &mut dyn Ledger) {
        panic!("as if the fuel had ended");
    }
}

fn sparks(world: &TestWorld, id: EntityId) -> u32 {
    borsh::from_slice(&world.body(id).unwrap()).unwrap()
}

fn bid(sparks: u32) -> Vec<u8> {
    encode(&Verb::Bid { sparks })
}

#[test]
fn a_failed_auction_costs_no_sparks() {
    let mut world = TestWorld::new(&Unsettled);
    world.act(0, &encode(&Verb::Forage));
    let before = sparks(&world, 0);
    world.act(0, &bid(before));
    assert_eq!((sparks(&world, 0), world.faults().len()), (before, 1));
}

#[test]
fn two_bids_of_one_tick_cannot_spend_the_same_sparks() {
    let mut world = TestWorld::new(&Beacons);
    for id in [0, 0, 1] {
        world.act(id, &encode(&Verb::Forage));
    }
    let (all, walk) = (sparks(&world, 0), encode(&Verb::Walk { x: 1, y: 0 }));
    let outcomes = world.act_together(&[(0, bid(all)), (0, walk), (0, bid(all)), (1, bid(1))]);
    let expected = [Outcome::Won { price: 1 }, Outcome::Arrived, Outcome::TooPoor, Outcome::Outbid];
    assert_eq!(outcomes, expected.map(|it| encode(&it)));
    assert_eq!(sparks(&world, 0), all - 1);
}
