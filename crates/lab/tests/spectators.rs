//! Spectators beside players, in simulated time.

use hollowmere_lab::{
    bots::record::{SPECTATORS, What},
    check::{PhaseReport, Report},
    sim::{self, Judged, Played},
    workload::Workload,
};

/// Each bot stands for 100, so a gateway's link carries 750 kB in a tick.
fn play(rest: &str) -> Played {
    let workload: Workload = format!(
        "name = 'spectators'
        seed = 5
        world = {{ witnesses = 4, citizens = 400, entities = 3000, state_mb = 1 }}
        network = {{ round_trip_ms = 200 }}
        simulator = {{ scale = 100, sharing_nothing = 0, ends_in_blackout = false }}
        [[phase]]
        for_s = 4
        online = 100
        place_skew = 0.8
        {rest}"
    )
    .parse()
    .unwrap();
    sim::play(&workload, workload.simulator).unwrap()
}

fn judge(played: &Played) -> Report {
    let Judged { report, failures, .. } = sim::judge(played).unwrap();
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    report
}

#[test]
fn spectators_have_every_tick_through_a_death_and_a_liar_and_the_checker_misses_no_gap() {
    let mut played = play(
        "spectators = 100\nactions_per_s = 75\nmix = { move = 9, say = 1 }
        [[phase]]\nfor_s = 8
        [[fault]]\nat_s = 5\ndo = 'kill'\nwho = { ids = [1] }
        [[fault]]\nat_s = 1\ndo = 'byzantine'\nhow = 'lie_to_clients'\nwho = { ids = [2] }\nfor_s = 4",
    );
    let report = judge(&played);
    let phase = &report.phases[1];
    assert_eq!((phase.online, phase.spectators), (100, 100), "{report}");
    assert!(phase.spectator_tick_ms.max.is_some(), "{report}");

    let start_ms = played.plan.start_ms;
    played.bots.retain(|it| {
        !(it.citizen == SPECTATORS.start
            && it.at_ms > start_ms + 8_000
            && matches!(it.what, What::Saw { .. }))
    });
    assert_eq!(judge(&played).phases[1].spectator_tick_ms.max, None);
}

/// The last phase of a crowd that talks, which so many spectators come to watch in each of so many steps of 2 s.
fn watched_crowd(step: u32, steps: u32) -> PhaseReport {
    let phase = |number| format!("[[phase]]\nfor_s = 2\nspectators = {}\n", number * step);
    let arrivals = String::from_iter((1..=steps).map(phase));
    let phases = format!(
        "crowd = 100\nactions_per_s = 200\nmix = {{ say = 1 }}
        {arrivals}[[phase]]\nfor_s = 8\n[[phase]]\nfor_s = 8"
    );
    judge(&play(&phases)).phases.pop().unwrap()
}

#[test]
fn spectators_who_take_most_of_the_links_cost_the_players_no_time() {
    let [alone, watched] = [0, 100].map(|step| watched_crowd(step, 4));
    assert_eq!(watched.spectators, 400);
    let [before, after] = [alone, watched].map(|phase| phase.wait_ms.p99.unwrap());
    assert!(after <= before + 50, "{before} ms alone, and {after} ms beside spectators");
}

/// This stands for 7,500 new connections a second at each gateway.
#[test]
fn a_rush_of_spectators_costs_the_players_no_time() {
    watched_crowd(600, 1);
}

#[test]
fn spectators_who_find_no_room_and_dial_again_cost_the_players_no_time() {
    watched_crowd(100, 9);
}
