//! What a script with free keys once did to the market and the land. Here it also chooses the order
//! within each tick, which is more than it can.

use crate::{market::*, *};

const SWARM: std::ops::Range<u32> = 100..140;

/// Each of the swarm has earned these goods.
fn swarm(story: &mut Story, goods: &[(Good, u64)]) {
    for id in SWARM {
        story.act(id, AccountVerb::Join { name: "Sybil".into() });
        story.edit(id, |sybil| sybil.bag.add_all(goods.iter().copied()));
    }
}

#[test]
fn always_being_first_wins_half_of_the_races_for_an_order() {
    let mut story = market();
    for _ in 0..100 {
        story.tick(&[(CORA, sell(1, 3))]);
        story.tick(&[(ADA, buy(1, 3)), (BRAM, buy(1, 3))]);
        story.cancel_all(&[ADA, BRAM, CORA]);
    }
    let [first, second] = [ADA, BRAM].map(|id| story.holds(id, WOOD) - 100);
    assert!(first + second == 100 && (35..=65).contains(&first), "{first} to {second}");
}

#[test]
fn splitting_a_bid_over_a_swarm_wins_no_more_of_a_scarce_good() {
    let mut story = market();
    swarm(&mut story, &[(Good::Coin, 3)]);
    story.tick(&[(CORA, sell(40, 3))]);
    story.tick(&Vec::from_iter(SWARM.map(|id| (id, buy(1, 3))).chain([(ADA, buy(40, 3))])));
    assert_eq!(story.holds(ADA, WOOD), 120);
}

#[test]
fn flushing_the_book_in_one_tick_does_not_raise_what_a_buyer_pays() {
    let mut story = market();
    swarm(&mut story, &[(Good::Coin, 100), (WOOD, 10)]);
    for _ in 0..4 {
        story.tick(&[(ADA, sell(1, 3))]);
    }
    let mut attack = Vec::from_iter(SWARM.take(32).map(|id| (id, sell(1, 2))));
    attack.extend([(SWARM.end - 1, buy(32, 2)), (SWARM.end - 2, sell(1, 10)), (BRAM, buy(1, 10))]);
    story.tick(&attack);
    assert!(matches!(purse(&story, BRAM), (997.., 101)), "the honest asks were at 3");
}

#[test]
fn placing_and_cancelling_many_better_orders_removes_no_other() {
    let mut story = market();
    swarm(&mut story, &[(WOOD, 1)]);
    story.tick(&[(ADA, sell(6, 5))]);
    story.tick(&Vec::from_iter(SWARM.map(|id| (id, sell(1, 4)))));
    story.cancel_all(&Vec::from_iter(SWARM));
    story.tick(&[(BRAM, buy(6, 5))]);
    assert_eq!(purse(&story, BRAM), (970, 106));
}

#[test]
fn a_swarm_claims_no_land_with_its_gifts() {
    let mut story = Story::new();
    swarm(&mut story, &[]);
    let plot = story.go_to(&Vec::from_iter(SWARM), game::free_plot);
    story.tick(&Vec::from_iter(SWARM.map(|id| (id, Verb::Build { plot, material: WOOD }))));
    assert!(matches!(story.record(plot), Record::Plot(Plot { owner: None, .. })));
}

#[test]
fn a_swarm_pools_no_gift_through_the_market_the_bank_or_crafting() {
    let mut story = market();
    swarm(&mut story, &[]);
    let order = |side, good, amount, price| Verb::Trade { side, good, price, amount };
    let before = story.citizen(ADA).bag;
    story.tick(&[(ADA, order(Side::Buy, Good::Plank, 40, 1)), (ADA, buy(40, 1))]);
    story.tick(&[(ADA, sell(40, 30))]);
    for id in SWARM {
        let (vault, good) = (0, WOOD);
        for verb in [
            Verb::Deposit { vault, good, amount: 6 },
            Verb::Withdraw { vault, good, amount: 6 },
            game::craft(Recipe::Plank),
            order(Side::Sell, Good::Plank, 1, 1),
            sell(1, 1),
            buy(1, 30),
        ] {
            story.tick(&[(id, verb)]);
        }
    }
    story.cancel_all(&[ADA]);
    assert_eq!(story.citizen(ADA).bag, before);
}
