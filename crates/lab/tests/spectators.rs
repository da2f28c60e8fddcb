//! Spectators beside players, in simulated time.

use hollowmere_lab::{
    bots::record::{SPECTATORS, What},
    check::Report,
    sim::{self, Judged, Played},
    workload::Workload,
};

/// Each bot stands for 100, so a gateway's link bears about 250 spectators.
fn play(spectators: u32, rest: &str) -> Played {
    let workload: Workload = format!(
        "name = 'spectators'
        seed = 5
        world = {{ witnesses = 4, citizens = 400, entities = 3000, state_mb = 1 }}
        network = {{ round_trip_ms = 200 }}
        simulator = {{ scale = 100, sharing_nothing = 0, ends_in_blackout = false }}
        [[phase]]
        for_s = 4
        online = 100
        spectators = {spectators}
        actions_per_s = 75
        mix = {{ move = 9, say = 1 }}
        place_skew = 0.8
        [[phase]]
        for_s = 8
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
        100,
        "[[fault]]\nat_s = 5\ndo = 'kill'\nwho = { ids = [1] }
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

#[test]
fn more_spectators_than_the_links_bear_cost_the_players_no_time() {
    let [alone, watched] = [0, 2_000].map(|count| judge(&play(count, "")).phases.remove(1));
    assert!(watched.spectators > 400 && watched.spectators < 2_000, "{}", watched.spectators);
    let [before, after] = [alone, watched].map(|phase| phase.wait_ms.p99.unwrap());
    assert!(after <= before + 50, "{before} ms alone, and {after} ms beside spectators");
}
