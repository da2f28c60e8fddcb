//! A rush beyond what the links or the machines bear costs time while it lasts, and none afterwards.

use hollowmere_lab::{
    sim::{self, Judged},
    workload::Workload,
};

/// Twelve seconds of a rush between quiet ones.
fn rush(tick_work: u32, link: &str, machines: &str, actions_per_s: u32) -> Judged {
    let workload: Workload = format!(
        "name = 'rush'
        seed = 1
        world = {{ witnesses = 7, citizens = 1200, entities = 3000, state_mb = 1, tick_work = {tick_work} }}
        network = {{ {link} round_trip_ms = 200 }}
        simulator = {{ {machines} sharing_nothing = 0, ends_in_blackout = false }}
        phase = [
            {{ for_s = 3, online = 600, actions_per_s = 60, gateway_skew = 0.3, mix = {{ move = 1 }} }},
            {{ for_s = 12, actions_per_s = {actions_per_s} }},
            {{ for_s = 40, actions_per_s = 60 }},
            {{ for_s = 5 }},
        ]"
    )
    .parse()
    .unwrap();
    sim::judge(&sim::play(&workload, workload.simulator).unwrap()).unwrap()
}

#[test]
fn a_link_that_has_fallen_behind_is_not_kept_full_by_repeated_answers() {
    let Judged { report, .. } = rush(9_600, "witness_mbit_s = 0.5,", "", 1_400);
    assert!(report.phases[3].wait_ms.p99.is_some_and(|ms| ms <= 2_600), "{report}");
}
