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
    let cheat = "{ at_s = 20, do = 'byzantine', how = 'abet', who = { ids = [3] } }";
    assert_no_fork(Setup::default(), 40, &format!("{ALL_SIGNERS_GO_BACK}, {cheat}"));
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

/// Witness 3 falls behind, and the world halts. It starts once without its log, catches up, and then
/// gets its true log back, which its own state now shows to be old.
#[test]
#[should_panic(expected = "the world never resumed")]
fn a_true_log_that_was_away_while_its_witness_caught_up_ends_a_halt() {
    let faults = "{ at_s = 5, for_s = 85, do = 'kill', who = { ids = [3] } },
        { at_s = 85, do = 'kill', who = { ids = [2] } },
        { at_s = 89, for_s = 1, do = 'wipe', only = 'log', who = { ids = [3] } },
        { at_s = 110, for_s = 1, do = 'rollback', age_s = 30, only = 'log', who = { ids = [3] } }";
    let standing_word = StandingWord::NeverRestored;
    let (played, _) =
        play(Setup { operators: Manner::Absent, standing_word, ..Setup::default() }, 135, faults);
    let last = played.plan.tick_at(played.plan.end_ms());
    assert!(played.history.len() as u64 >= last.0, "the world never resumed");
}
