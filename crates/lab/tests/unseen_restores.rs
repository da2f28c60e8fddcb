//! Returns to the past that no witness can tell from a harmless fault. `journal/unseen-restores.md` says
//! why each of these tests is expected to fail.

use hollowmere_lab::{
    sim::{self, Judged, Played, Setup},
    workload::Manner,
};
use hollowmere_witness::StandingWord;

fn play(setup: Setup, for_s: u32, faults: &str) -> (Played, Judged) {
    let workload = format!(
        "name = 'unseen-restores'
        seed = 1
        world = {{ witnesses = 4, citizens = 60, entities = 400, state_mb = 0 }}
        network = {{ round_trip_ms = 200 }}
        phase = [{{ for_s = {for_s}, online = 16, actions_per_s = 30, mix = {{ move = 1 }} }}]
        fault = [{faults}]"
    );
    let setup = Setup { ends_in_blackout: false, sharing_nothing: 1, ..setup };
    let played = sim::play(&workload.parse().unwrap(), setup).unwrap();
    let judged = sim::judge(&played).unwrap();
    (played, judged)
}

#[track_caller]
fn assert_no_fork(setup: Setup, for_s: u32, faults: &str) {
    let (played, Judged { report, .. }) = play(setup, for_s, faults);
    assert_eq!(played.signed_against_held, Vec::<String>::new());
    assert!(report.promises.one_hash, "a tick has two certificates\n{report}");
}

/// The world goes on without witness 0. Then the three signers return to the moment at which it stopped.
const ALL_SIGNERS_GO_BACK: &str = "{ at_s = 10, for_s = 11, do = 'kill', who = { ids = [0] } },
    { at_s = 20, for_s = 1, do = 'rollback', age_s = 9.9, who = { ids = [1, 2, 3] } }";

const CHEAT: &str = "{ at_s = 20, do = 'byzantine', how = 'abet', who = { ids = [3] } }";

#[test]
fn restores_that_operators_know_of_make_no_fork() {
    assert_no_fork(Setup::default(), 40, ALL_SIGNERS_GO_BACK);
}

/// Both bring back a log together with a fresh mark that fits it.
#[test]
#[should_panic(expected = "a tick has two certificates")]
fn snapshots_with_memory_or_moves_back_to_old_machines_make_no_fork() {
    assert_no_fork(Setup { restores_marks: true, ..Setup::default() }, 40, ALL_SIGNERS_GO_BACK);
}

#[test]
#[should_panic(expected = "a tick has two certificates")]
fn vouches_for_disks_that_silently_lost_synced_data_make_no_fork() {
    assert_no_fork(Setup { hides_restores: true, ..Setup::default() }, 40, ALL_SIGNERS_GO_BACK);
}

#[test]
#[should_panic(expected = "a tick has two certificates")]
fn restores_under_a_standing_word_make_no_fork() {
    let setup = Setup { standing_word: StandingWord::NeverRestored, ..Setup::default() };
    assert_no_fork(setup, 40, ALL_SIGNERS_GO_BACK);
}

#[test]
#[should_panic(expected = "a tick has two certificates")]
fn one_cheat_beside_restored_witnesses_makes_no_fork() {
    assert_no_fork(Setup::default(), 40, &format!("{ALL_SIGNERS_GO_BACK}, {CHEAT}"));
}

fn with_keys_apart() -> Setup {
    Setup { keys_lie_apart: true, ..Setup::default() }
}

#[test]
fn one_cheat_beside_restores_that_spare_the_keys_folders_makes_no_fork() {
    assert_no_fork(with_keys_apart(), 40, &format!("{ALL_SIGNERS_GO_BACK}, {CHEAT}"));
}

#[test]
fn vouches_after_silent_losses_that_spare_the_keys_folders_make_no_fork() {
    assert_no_fork(Setup { hides_restores: true, ..with_keys_apart() }, 40, ALL_SIGNERS_GO_BACK);
}

#[test]
fn restores_under_a_standing_word_that_spare_the_keys_folders_make_no_fork() {
    let setup = Setup { standing_word: StandingWord::NeverRestored, ..with_keys_apart() };
    assert_no_fork(setup, 40, ALL_SIGNERS_GO_BACK);
}

#[test]
fn the_tick_beside_the_key_tells_against_no_true_log() {
    let cuts = [10.0, 21.3, 32.5].map(|at| {
        format!("{{ at_s = {at}, for_s = 1, do = 'power_loss', who = {{ all = true }} }}")
    });
    let setup = Setup { operators: Manner::Vouching, ..with_keys_apart() };
    let (played, Judged { report, .. }) = play(setup, 55, &cuts.join(","));
    let last = played.plan.tick_at(played.plan.end_ms());
    assert!(played.history.len() as u64 >= last.0, "the world never resumed\n{report}");
}

#[test]
#[should_panic(expected = "a tick has two certificates")]
fn a_reopening_with_too_few_counted_makes_no_fork() {
    let setup = Setup { operators: Manner::Reckless, ..Setup::default() };
    assert_no_fork(setup, 40, ALL_SIGNERS_GO_BACK);
}

#[test]
fn nor_does_one_in_which_a_member_was_shown_the_newest_certificate() {
    let setup = Setup { operators: Manner::Reckless, is_shown: Some(1), ..Setup::default() };
    let reboot = "{ at_s = 45, for_s = 1, do = 'power_loss', who = { all = true } }";
    assert_no_fork(setup, 80, &format!("{ALL_SIGNERS_GO_BACK}, {reboot}"));
}

/// The newcomer, which alone knows of the hand-over, is down.
#[test]
#[should_panic(expected = "a tick has two certificates")]
fn a_reopening_by_witnesses_that_have_forgotten_a_hand_over_makes_no_fork() {
    let faults = "{ at_s = 5, do = 'hand_over', who = { ids = [3] } },
        { at_s = 160, do = 'kill', who = { ids = [3] } },
        { at_s = 160, for_s = 1, do = 'rollback', age_s = 157, who = { ids = [0, 1, 2] } }";
    assert_no_fork(Setup { operators: Manner::Reckless, ..Setup::default() }, 200, faults);
}

/// Each twin is an honest process. Two keys of four run on both sides of a split.
#[test]
#[should_panic(expected = "a tick has two certificates")]
fn twins_of_over_a_third_that_reach_no_common_peer_make_no_fork() {
    let faults = "
        { at_s = 3, for_s = 20, do = 'partition', sides = [1, 1], bridge = { ids = [0, 1] } },
        { at_s = 3, for_s = 20, do = 'byzantine', how = 'equivocate', who = { ids = [0, 1] } }";
    assert_no_fork(Setup { has_twins: true, ..Setup::default() }, 25, faults);
}

/// The states are left, and the operators give the ticks before them up.
#[test]
#[should_panic(expected = "history ends")]
fn history_outlasts_the_loss_of_every_log_and_archive() {
    let faults = "{ at_s = 20, for_s = 1, do = 'wipe', only = 'log', who = { all = true } },
        { at_s = 20, for_s = 1, do = 'wipe', only = 'archive', who = { all = true } }";
    let (played, Judged { report, .. }) =
        play(Setup { operators: Manner::Reckless, ..Setup::default() }, 60, faults);
    assert!(report.promises.saved, "history ends at tick {}", played.history.len());
}

/// The harmless twin of a move back: the same logs and marks, of the same age.
#[test]
fn a_quorum_that_was_only_stopped_for_as_long_resumes_without_operators() {
    let faults = "{ at_s = 10, for_s = 11, do = 'kill', who = { all = true } }";
    let (played, Judged { report, .. }) =
        play(Setup { operators: Manner::Absent, ..Setup::default() }, 40, faults);
    let last = played.plan.tick_at(played.plan.end_ms());
    assert!(played.history.len() as u64 >= last.0, "the world never resumed\n{report}");
}
