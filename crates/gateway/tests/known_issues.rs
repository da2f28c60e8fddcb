//! Open bugs of gateways and clients. Each test is expected to fail, and names the bug's analysis.

mod stage;

use stage::town::{Mood, Town};

/// journal/bugs/late-ticks-bring-connections.md
#[test]
#[should_panic(expected = "connections for 40 players")]
fn a_tick_that_is_six_seconds_late_costs_a_player_two_connections_at_most() {
    let mut town = Town::new(7, 40, 1);
    town.run(3500);
    let before = town.connects;
    town.halted_until = town.now + 6000;
    town.run(6000);
    let opened = town.connects - before;
    assert!(opened <= 2 * 40, "{opened} connections for 40 players");
}

/// journal/full-world.md, "A door that refuses at random"
#[test]
#[should_panic(expected = "actions expired in an idle world")]
fn a_witness_that_says_busy_at_random_makes_no_action_expire() {
    let mut town = Town::new(4, 40, 1);
    town.run(3500);
    (town.moods[0], town.act_every_ms) = (Mood::Fickle, 300);
    town.run(30_000);
    town.finish();
    let expired: usize = town.people.iter().map(|person| person.rejections.len()).sum();
    assert_eq!(expired, 0, "actions expired in an idle world");
}
