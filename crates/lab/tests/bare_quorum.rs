//! With a third dead, every tick waits for the slowest of the rest.

use hollowmere_lab::{
    sim::{self, Judged},
    workload::Workload,
};
use rayon::prelude::*;

/// One witness's syncs take so much longer from 3 s and from 18 s on. Two of the seven die at 20 s.
fn beside_a_slow_disk(seed: u64, [first_ms, then_ms]: [u32; 2]) -> Judged {
    let workload: Workload = format!(
        "name = 'bare-quorum'
        seed = {seed}
        world = {{ witnesses = 7, citizens = 600, entities = 2000, state_mb = 1 }}
        network = {{ round_trip_ms = 200, jitter_ms = 10 }}
        simulator = {{ sharing_nothing = 0, ends_in_blackout = false }}
        phase = [{{ for_s = 20, online = 100, actions_per_s = 100, mix = {{ move = 1 }} }}, {{ for_s = 20 }}]
        fault = [
            {{ at_s = 3, do = 'slow_disk', who = {{ ids = [1] }}, delay_ms = {first_ms}, for_s = 15 }},
            {{ at_s = 18, do = 'slow_disk', who = {{ ids = [1] }}, delay_ms = {then_ms}, for_s = 22 }},
            {{ at_s = 20, do = 'kill', who = {{ ids = [5, 6] }} }},
        ]"
    )
    .parse()
    .unwrap();
    sim::judge(&sim::play(&workload, workload.simulator).unwrap()).unwrap()
}

/// The checker excuses a witness with a slow disk, so the ticks are timed here.
#[track_caller]
fn assert_no_tick_takes_over_2_s(Judged { report, failures, .. }: Judged) {
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    assert!(report.phases[1].tick_ms.max.is_some_and(|ms| ms <= 2_000), "{report}");
}

#[test]
fn a_disk_with_syncs_of_200_ms_makes_no_tick_late() {
    let play = |seed| assert_no_tick_takes_over_2_s(beside_a_slow_disk(seed, [200, 200]));
    (1..=3).into_par_iter().for_each(play);
}

#[test]
fn a_disk_that_was_very_slow_leaves_no_queue_for_the_world_to_wait_for() {
    let play = |seed| assert_no_tick_takes_over_2_s(beside_a_slow_disk(seed, [1_000, 100]));
    (1..=3).into_par_iter().for_each(play);
}
