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

#[test]
fn a_newcomer_that_started_before_its_hand_over_is_linked_once_it_learns_of_it() {
    let (mut net, mut world) = (Net::new(hops_of(1), 1), TestCommittee::of(4));
    let early = Arc::new(world.founding.fresh());
    world.hand_over(3, Tick(300));
    net.start(0, &world.founding, &world.keys[0]);
    net.start(3, &early, &world.keys[3]);
    net.run_ms(10_000);
    early.learn(world.founding.committees.handovers_after(Epoch(0)).remove(0)).unwrap();
    net.run_ms(200);
    for (machine, epoch) in [(0, 0), (0, 1), (3, 0), (3, 1)] {
        net.send(machine, To::All, Channel::Votes, envelope::wrap(Epoch(epoch), "vote".into()));
    }
    net.run_ms(100);
    let heard = net.heard.iter().map(|it| (it.by, it.from, envelope::epoch_of(&it.message)));
    assert_eq!(BTreeSet::from_iter(heard), [(0, 3, Epoch(1)), (3, 0, Epoch(1))].into());
}
