//! Rushes beyond what the links or the machines bear, which the cap does not prevent.

use hollowmere_lab::{
    sim::{self, Judged},
    workload::Workload,
};

/// Twelve seconds of a rush between quiet ones.
fn rush(tick_work: u32, link: &str, machines: &str, online: u32, actions_per_s: u32) -> Judged {
    let workload: Workload = format!(
        "name = 'rush'
        seed = 1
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
    let Judged { report, .. } = rush(960, "", "scale = 650,", 200, 600);
    let mut after = report.series.ticks.iter().filter(|it| (20.0..25.0).contains(&it.at_s));
    assert!(after.all(|it| it.tick_ms.is_some_and(|ms| ms < 2_000)), "{report}");
}

/// A known issue: see `journal/bugs/batches-full-links.md`.
#[test]
#[should_panic(expected = "the world has halted")]
fn links_that_are_far_slower_than_their_operators_said_recover_from_a_rush() {
    let Judged { report, .. } = rush(9_600, "witness_mbit_s = 0.5,", "", 600, 1_400);
    assert!(report.series.ticks.iter().all(|it| it.tick_ms.is_some()), "the world has halted");
}
