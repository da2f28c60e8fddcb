//! Paths that lead to an empty folder, an old copy or an error, at a start and during a run.

use hollowmere_lab::{
    sim::{self, Judged, Played},
    tap::Kind,
};
use rayon::prelude::*;

fn play(setup: &str, for_s: u32, faults: &str) -> (Played, Judged) {
    let workload = format!(
        "name = 'wrong-folders'
        seed = 1
        world = {{ witnesses = 4, citizens = 60, entities = 400, state_mb = 0 }}
        network = {{ round_trip_ms = 200 }}
        phase = [{{ for_s = {for_s}, online = 8, actions_per_s = 12, mix = {{ move = 1 }} }}]
        fault = [{faults}]
        simulator = {{ ends_in_blackout = false, sharing_nothing = 0, {setup} }}"
    );
    let workload: hollowmere_lab::workload::Workload = workload.parse().unwrap();
    let played = sim::play(&workload, workload.simulator).unwrap();
    assert!(!played.reopens_after_an_empty_tick());
    let judged = sim::judge(&played).unwrap();
    (played, judged)
}

/// After a power cut every witness starts on a copy of its folders, and the disks are back 40 s later.
const OLD_COPIES: &str = "{ at_s = 20, for_s = 2, do = 'power_loss', who = { all = true } },
    { at_s = 21, for_s = 40, do = 'misplace', shows = 'old', age_s = 10, who = { all = true } }";

#[test]
fn old_copies_fork_no_world_whatever_its_operators_risk() {
    let (played, judged) = play("keys_lie_apart = true, operators = 'reckless'", 100, OLD_COPIES);
    assert_eq!(judged.failures, [""; 0]);
    assert!(played.signed.iter().any(|it| it.kind == Kind::Stop), "nobody tried a reopening");
}

/// The two assumptions are exact, and the checker sees a fork.
#[test]
fn they_do_if_the_operators_name_the_tick_in_a_waiver_or_the_keys_note_no_tick() {
    for setup in ["keys_lie_apart = true, operators = 'waiving'", "operators = 'reckless'"] {
        let Judged { failures, .. } = play(setup, 58, OLD_COPIES).1;
        assert!(failures.iter().any(|it| it.starts_with("Fork")), "{setup}: {failures:?}");
    }
}

#[test]
fn no_tick_is_left_beneath_the_mount_point_of_an_archive() {
    let away = "{ at_s = 5, for_s = 60, do = 'misplace', shows = 'empty', bare = true, only = 'archive', who = { all = true } }";
    for restart in ["", "{ at_s = 10, for_s = 1, do = 'kill', who = { all = true } }"] {
        let setup = "varies_housekeeping = true, operators = 'absent'";
        let (played, judged) = play(setup, 75, &format!("{away}, {restart}"));
        assert_eq!(judged.failures, [""; 0]);
        assert!(played.history.len() as u64 >= played.plan.tick_at(played.plan.end_ms()).0);
    }
}

#[test]
fn the_first_seeds_with_wrong_folders_lose_and_fork_nothing() {
    let seeds = Vec::from_iter((sim::FIRST_WITH_WRONG_FOLDERS..).take(16));
    seeds.into_par_iter().for_each(|seed| {
        assert_eq!(sim::run_seed(seed).unwrap().1.failures, [""; 0], "seed {seed}");
    });
}
