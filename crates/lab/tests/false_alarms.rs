//! Faults that a world is built to bear must leave no word of cheats or of lost ticks in the logs.

use hollowmere_lab::{sim, warnings::Warnings, workload::Workload};
use rayon::prelude::*;

fn warnings_of(faults: &str, seed: u64) -> Warnings {
    let workload = format!(
        "name = 'alarms'\nseed = {seed}
        world = {{ witnesses = 7, citizens = 100, entities = 300, state_mb = 0 }}
        network = {{ round_trip_ms = 200, jitter_ms = 100 }}
        phase = [{{ for_s = 40, online = 20, actions_per_s = 20 }}]
        fault = [{faults}]
        simulator = {{ varies_housekeeping = true, sharing_nothing = 1 }}"
    );
    let workload: Workload = workload.parse().unwrap();
    sim::play(&workload, workload.simulator).unwrap().inside.warnings
}

fn assert_no_seed_warns(faults: &str, words: &str) {
    let warns = |&seed: &u64| warnings_of(faults, seed).has(words);
    assert_eq!((1..=6).into_par_iter().filter(warns).collect::<Vec<_>>(), [0; 0], "{words}");
}

#[test]
fn a_split_makes_nobody_an_equivocator() {
    let faults = "{ at_s = 3, for_s = 8, do = 'partition', sides = [4, 3] },
        { at_s = 15, for_s = 5, do = 'partition', sides = [5, 2] },
        { at_s = 16, for_s = 5, do = 'kill', who = { leader = true } }";
    assert_no_seed_warns(&faults.replace('\n', ""), "equivocator");
}

#[test]
fn a_state_whose_tick_has_moved_to_the_archive_is_not_beyond_history() {
    let faults = "{ at_s = 25, for_s = 2, do = 'kill', who = { all = true } }";
    assert_no_seed_warns(faults, "history lacks the tick of the state");
}
