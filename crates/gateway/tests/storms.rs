//! How many connections players open in bad times. Times are the town's pretend ones.

mod stage;

use stage::town::{Millis, Mood, Town};

/// The most connections that are opened within any second of this time.
fn busiest_second(town: &mut Town, duration: Millis) -> usize {
    let mut counts = vec![town.connects; 20];
    for _ in 0..duration / 50 {
        town.run(50);
        counts.push(town.connects);
    }
    counts.windows(21).map(|second| second[20] - second[0]).max().unwrap()
}

/// `journal/bugs/late-ticks-bring-connections.md`
#[test]
fn a_tick_that_is_six_seconds_late_costs_a_player_two_connections_at_most() {
    let mut town = Town::new(7, 40, 1);
    town.run(3500);
    let before = town.connects;
    town.halted_until = town.now + 6000;
    town.run(6000);
    let opened = town.connects - before;
    assert!(opened <= 2 * 40, "{opened} connections for 40 players");
}

/// The next tick's boundary is at 3,600 ms. From 2 s after it, over half of all players have asked another witness.
#[test]
fn when_a_third_dies_with_the_leader_no_second_brings_a_connection_for_half_of_the_players() {
    for late_ms in [1400, 1700, 1950] {
        let mut town = Town::new(64, 1280, 1);
        town.act_every_ms = 0;
        town.run(3500);
        town.moods[..21].fill(Mood::Dead);
        town.halted_until = 3600 + late_ms;
        let most = busiest_second(&mut town, 5000);
        println!(
            "{late_ms} ms late: {most} in the busiest second, {} in all",
            town.connects - 1280
        );
        assert!(most <= 1280 / 2, "{most} connections in a second, with {late_ms} ms");
    }
}

/// `journal/bugs/relays-do-not-recover-from-a-storm.md`
#[test]
fn gateways_that_all_turn_players_away_at_once_are_tried_four_times_and_then_at_the_pace() {
    let mut town = Town::new(64, 64, 1);
    town.act_every_ms = 0;
    town.run(3500);
    town.moods.fill(Mood::CatchingUp);
    town.connects = 0;
    let most = busiest_second(&mut town, 10_000);
    println!("{most} in the busiest second, {} in all", town.connects);
    assert!(most <= 64 * 5 && town.connects <= 64 * 10, "{most}, {}", town.connects);
}

#[test]
fn far_players_who_were_all_turned_away_do_not_all_search_again_once_they_are_back() {
    let mut town = Town::new(64, 64, 1);
    town.act_every_ms = 0;
    town.pong_ms.fill(200);
    // The first outage spoils what they have measured, and the second then allows a new search.
    for _ in 0..2 {
        town.run(12_000);
        town.moods.fill(Mood::CatchingUp);
        town.run(10_000);
        town.moods.fill(Mood::Honest);
    }
    town.connects = 0;
    town.run(30_000);
    println!("{} connections", town.connects);
    assert!(town.people.iter().all(|person| person.client.gateway().is_some()));
    assert!(town.connects <= 64 * 4, "{} connections", town.connects);
}

/// Known issue: see `journal/bugs/late-ticks-bring-connections.md`, "What remains".
#[test]
#[should_panic(expected = "connections in a second")]
fn a_tick_that_is_three_seconds_late_brings_no_connection_for_half_of_the_players_in_a_second() {
    let mut town = Town::new(7, 140, 1);
    town.run(3500);
    town.halted_until = 3600 + 3000;
    let most = busiest_second(&mut town, 5000);
    assert!(most <= 140 / 2, "{most} connections in a second");
}
