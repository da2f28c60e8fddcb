//! A witness that has forgotten a hand-over, beside a successor whose key and address it does not know.

use crate::*;
use hollowmere_network::envelope;
use hollowmere_protocol::{Epoch, Tick};
use std::sync::Arc;

/// The newest epoch that the first founder knows, once the holder of seat 3 has called it.
fn taught(net: &mut Net, world: &TestCommittee) -> Epoch {
    let wiped = Arc::new(world.founding.fresh());
    net.start(0, &wiped, &world.keys[0]);
    net.start(9, &world.founding, &world.keys[3]);
    net.run_ms(5_000);
    wiped.committees.newest().epoch()
}

#[test]
fn a_successors_calls_teach_the_hand_overs_that_lead_to_it() {
    for count in [1, 3, 40] {
        let (mut net, mut world) = (Net::new(hops_of(1), 1), TestCommittee::of(4));
        (1..=count).for_each(|number| _ = world.hand_over(3, Tick(300 * number)));
        assert_eq!(taught(&mut net, &world), Epoch(count));
        net.send(9, To::All, Channel::Votes, envelope::wrap(Epoch(count), "vote".into()));
        net.run_ms(1_000);
        assert_eq!(net.heard.len(), 1);
    }
}

/// Once its link is open, it calls no more, and the founder asks only the founders' seats.
#[test]
fn a_successor_teaches_the_hand_overs_after_its_own_too() {
    let mut world = TestCommittee::of(4);
    world.hand_over(3, Tick(300));
    world.hand_over(2, Tick(600));
    world.hand_over(1, Tick(900));
    assert_eq!(taught(&mut Net::new(hops_of(1), 1), &world), Epoch(3));
}
