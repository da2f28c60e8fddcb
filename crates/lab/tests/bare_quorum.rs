//! With a third dead, every tick waits for the slowest of the rest.

use hollowmere_lab::{
    sim::{self, Judged},
    tap::Kind,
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

/// The checker excuses a witness with two faults, so the ticks are timed here.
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

/// The two that return are heard long before they vote, since they have lost their disks.
#[test]
fn witnesses_that_return_do_not_end_the_patience_with_a_slow_member() {
    (1..=3).into_par_iter().for_each(|seed| {
        let workload: Workload = format!(
            "name = 'bare-quorum'
            seed = {seed}
            world = {{ witnesses = 7, citizens = 600, entities = 2000, state_mb = 1 }}
            network = {{ round_trip_ms = 200, jitter_ms = 10 }}
            simulator = {{ sharing_nothing = 0, ends_in_blackout = false }}
            phase = [{{ for_s = 24, online = 20, actions_per_s = 20, mix = {{ move = 1 }} }}]
            fault = [
                {{ at_s = 3, do = 'wipe', who = {{ ids = [5, 6] }}, for_s = 9 }},
                {{ at_s = 11, do = 'slow_disk', who = {{ ids = [5, 6] }}, delay_ms = 300, for_s = 9 }},
                {{ at_s = 13.4, do = 'slow_disk', who = {{ ids = [1] }}, delay_ms = 1500, for_s = 0.6 }},
            ]"
        )
        .parse()
        .unwrap();
        let played = sim::play(&workload, workload.simulator).unwrap();
        let returning = played.plan.start_ms + 12_000..played.plan.start_ms + 24_000;
        let signed = played.signed.iter().filter(|it| returning.contains(&it.at_ms));
        let given_up = Vec::from_iter(signed.filter(|it| it.kind == Kind::Nullify));
        assert_eq!(given_up.first(), None, "seed {seed}");
    });
}

#[test]
fn seeds_with_poor_hosts_pass() {
    (sim::FIRST_WITH_POOR_HOSTS..sim::FIRST_WITH_POOR_HOSTS + 8).into_par_iter().for_each(|seed| {
        let (_, Judged { failures, .. }) = sim::run_seed(seed).unwrap();
        assert!(failures.is_empty(), "seed {seed}: {failures:?}");
    });
}
