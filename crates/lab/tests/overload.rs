//! Rushes beyond what the links or the machines bear, which the cap does not prevent.

use hollowmere_lab::{
    sim::{self, Judged},
    workload::Workload,
};
use rayon::prelude::*;

/// Twelve seconds of a rush between quiet ones.
fn rush(
    seed: u64,
    tick_work: u32,
    link: &str,
    machines: &str,
    online: u32,
    actions_per_s: u32,
) -> Judged {
    let workload: Workload = format!(
        "name = 'rush'
        seed = {seed}
        world = {{ witnesses = 7, citizens = 1200, entities = 3000, state_mb = 1, tick_work = {tick_work} }}
        network = {{ {link} round_trip_ms = 200 }}
        simulator = {{ {machines} sharing_nothing = 0, ends_in_blackout = false }}
        phase = [
            {{ for_s = 3, online = {online}, actions_per_s = 60, gateway_skew = 0.3, mix = {{ move = 1 }} }},
            {{ for_s = 12, actions_per_s = {actions_per_s} }},
            {{ for_s = 5, actions_per_s = 60 }},
            {{ for_s = 5 }},
        ]"
    )
    .parse()
    .unwrap();
    sim::judge(&sim::play(&workload, workload.simulator).unwrap()).unwrap()
}

#[test]
fn machines_that_cannot_bear_the_least_cap_are_on_time_again_after_a_rush() {
    let Judged { report, .. } = rush(1, 960, "", "scale = 650,", 200, 600);
    let mut after = report.series.ticks.iter().filter(|it| (20.0..25.0).contains(&it.at_s));
    assert!(after.all(|it| it.tick_ms.is_some_and(|ms| ms < 2_000)), "{report}");
}

#[test]
fn on_such_machines_ticks_are_on_time_while_the_rush_lasts() {
    (3..=5).into_par_iter().for_each(|seed| {
        let Judged { report, .. } = rush(seed, 960, "", "scale = 650,", 200, 600);
        assert_eq!(report.ticks_late, 0, "{report}");
    });
}

/// A known issue: see `journal/bugs/players-are-back-later.md`.
#[test]
#[should_panic(expected = "players are still behind")]
fn on_such_machines_players_have_caught_up_ten_seconds_after_the_rush() {
    let Judged { report, .. } = rush(3, 960, "", "scale = 650,", 200, 600);
    let last = report.series.seconds.iter().find(|it| it.at_s == 24).unwrap();
    assert!(last.wait_p50_ms.is_some_and(|ms| ms <= 2_600), "players are still behind");
}

#[test]
fn players_delay_no_tick_on_a_link_that_they_fill_and_that_was_declared_wrongly() {
    let link = "link_mbit_s = 3, declared_mbit_s = 1000,";
    let Judged { report, .. } = rush(1, 9_600, link, "", 600, 600);
    let mut later = report.series.ticks.iter().filter(|it| it.at_s >= 8.0);
    assert!(later.all(|it| it.tick_ms.is_some_and(|ms| ms <= 1_000)), "{report}");
}

#[test]
fn links_that_are_far_slower_than_their_operators_said_recover_from_a_rush() {
    let Judged { report, .. } = rush(1, 9_600, "witness_mbit_s = 0.5,", "", 600, 1_400);
    assert!(report.series.ticks.iter().all(|it| it.tick_ms.is_some()), "the world has halted");
    assert!(report.promises.exactly_once, "{report}");
}

#[test]
fn on_such_links_ticks_are_on_time_five_seconds_into_the_rush() {
    (1..=3).into_par_iter().for_each(|seed| {
        let Judged { report, .. } = rush(seed, 9_600, "witness_mbit_s = 0.5,", "", 600, 1_400);
        let mut later = report.series.ticks.iter().filter(|it| it.at_s >= 8.0);
        assert!(later.all(|it| it.tick_ms.is_some_and(|ms| ms <= 2_000)), "{report}");
    });
}

#[test]
fn random_rushes_make_no_tick_late_and_players_are_back_ten_seconds_later() {
    (sim::FIRST_WITH_RUSHES..sim::FIRST_WITH_RUSHES + 6).into_par_iter().for_each(|seed| {
        let workload: Workload = sim::draw(seed).parse().unwrap();
        let judged = sim::judge(&sim::play(&workload, workload.simulator).unwrap()).unwrap();
        assert_eq!(judged.failures, [""; 0], "seed {seed}");
    });
}

/// A known issue: see `journal/bugs/batches-full-links.md`. Not every seed misses.
#[test]
#[should_panic(expected = "the rush makes ticks late")]
fn on_such_links_no_tick_is_late_as_the_rush_begins() {
    for seed in 1..=20 {
        let Judged { report, .. } = rush(seed, 9_600, "witness_mbit_s = 0.5,", "", 600, 1_400);
        assert_eq!(report.ticks_late, 0, "the rush makes ticks late");
    }
}

/// `journal/a-proof-of-fullness.md`
#[test]
fn an_overload_of_honest_doors_moves_few_players_also_behind_relays() {
    [0, 1].into_par_iter().for_each(|relays| {
        let workload: Workload = format!(
            "name = 'four-times-the-cap'
            seed = 1
            world = {{ witnesses = 7, citizens = 1200, entities = 3000, state_mb = 1, tick_work = 224, relays = {relays} }}
            network = {{ round_trip_ms = 200, jitter_ms = 10 }}
            simulator = {{ sharing_nothing = 0, ends_in_blackout = false }}
            phase = [
                {{ for_s = 6, online = 400, actions_per_s = 20, gateway_skew = 0.3, mix = {{ say = 1 }} }},
                {{ for_s = 15, actions_per_s = 300 }},
                {{ for_s = 6, actions_per_s = 20 }},
            ]"
        )
        .parse()
        .unwrap();
        let Judged { report, .. } =
            sim::judge(&sim::play(&workload, workload.simulator).unwrap()).unwrap();
        assert!(report.phases[1].never_certified > 2_000, "the world is not full\n{report}");
        assert!(report.moves.count <= 400 / 5, "{} moves\n{report}", report.moves.count);
    });
}
