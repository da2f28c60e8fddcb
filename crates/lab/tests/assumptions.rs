//! The bounds of `docs/reference/assumptions.md` are exact: the promises hold at each, and break one step beyond it.

use hollowmere_lab::{
    bots::record::What,
    check::Excuse,
    sim::{self, Judged, Played, Setup},
    workload::{Manner, Workload},
};
use hollowmere_witness::StandingWord;
use std::ops::Range;

fn play(setup: Setup, for_s: u32, faults: &str) -> (Played, Judged) {
    play_among(4, setup, for_s, faults)
}

fn play_among(witnesses: usize, setup: Setup, for_s: u32, faults: &str) -> (Played, Judged) {
    let workload = format!(
        "name = 'unseen-restores'
        seed = 1
        world = {{ witnesses = {witnesses}, citizens = 60, entities = 400, state_mb = 0 }}
        network = {{ round_trip_ms = 200 }}
        phase = [{{ for_s = {for_s}, online = 16, actions_per_s = 30, mix = {{ move = 1 }} }}]
        fault = [{faults}]"
    );
    let setup = Setup { ends_in_blackout: false, sharing_nothing: 1, ..setup };
    let workload = Workload { simulator: setup, ..workload.parse().unwrap() };
    let played = sim::play(&workload, setup).unwrap();
    assert!(!played.reopens_after_an_empty_tick());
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

fn who(ids: Range<usize>) -> String {
    format!("who = {{ ids = {:?} }}", Vec::from_iter(ids))
}

/// A third stop, and the bare quorum goes on. Then another third are gone for good, and the first return.
/// So every later quorum has all of the third and one who remain, and `count` of those suffer `harm`.
fn parting(third: usize, count: usize, harm: &str) -> String {
    let (stale, gone) = (who(0..third), who(2 * third + 1..3 * third + 1));
    let harmed = who(third..third + count);
    format!(
        "{{ at_s = 10, for_s = 11, do = 'kill', {stale} }}, {{ at_s = 20, do = 'kill', {gone} }},
        {{ at_s = 20, for_s = 1, {harm}, {harmed} }}"
    )
}

const GO_BACK: &str = "do = 'rollback', age_s = 9.9";

/// `faults` is given a third of the seats, and how many are to be faulty.
#[track_caller]
fn assert_a_third_fork_nothing_and_one_more_does(
    setup: Setup,
    faults: impl Fn(usize, usize) -> String,
) {
    for (third, count) in [(1, 1), (1, 2), (2, 2), (2, 3)] {
        let faults = faults(third, count);
        let (played, Judged { report, .. }) = play_among(3 * third + 1, setup, 40, &faults);
        assert_eq!(played.signed_against_held, Vec::<String>::new());
        let case = format!("{count} are faulty, where a third is {third}\n{report}");
        assert_eq!(report.promises.one_hash, count == third, "{case}");
        // Beside a third that is gone, every quorum needs this cheat, and nothing promises that it helps.
        let may_halt = faults.contains("'abet'");
        let is_whole = report.promises.saved && (may_halt || has_resumed(&played));
        assert!(count > third || is_whole, "{case}");
    }
}

fn has_resumed(played: &Played) -> bool {
    played.history.len() as u64 >= played.plan.tick_at(played.plan.end_ms()).0
}

/// Both bring back a log together with a fresh mark that fits it.
#[test]
fn a_third_may_return_to_snapshots_with_memory_or_to_their_old_machines() {
    let setup = Setup { restores_marks: true, ..Setup::default() };
    assert_a_third_fork_nothing_and_one_more_does(setup, |third, count| {
        parting(third, count, GO_BACK)
    });
}

#[test]
fn a_third_may_vouch_for_disks_that_silently_lost_synced_data() {
    let setup = Setup { hides_restores: true, ..Setup::default() };
    assert_a_third_fork_nothing_and_one_more_does(setup, |third, count| {
        parting(third, count, GO_BACK)
    });
}

#[test]
fn a_third_may_be_restored_under_a_standing_word() {
    let setup = Setup { standing_word: StandingWord::NeverRestored, ..Setup::default() };
    assert_a_third_fork_nothing_and_one_more_does(setup, |third, count| {
        parting(third, count, GO_BACK)
    });
}

/// One of the restored witnesses also cheats, and says that it is sure.
#[test]
fn cheats_and_restored_witnesses_may_together_be_a_third() {
    assert_a_third_fork_nothing_and_one_more_does(Setup::default(), |third, count| {
        let cheat =
            format!("{{ at_s = 20, do = 'byzantine', how = 'abet', {} }}", who(third..third + 1));
        format!("{}, {cheat}", parting(third, count, GO_BACK))
    });
}

/// Each twin is an honest process, and the two run on different sides of a split.
#[test]
fn a_third_of_the_keys_may_run_twice_with_no_common_peer() {
    assert_a_third_fork_nothing_and_one_more_does(
        Setup { has_twins: true, ..Setup::default() },
        |third, count| {
            let (ids, sides) = (Vec::from_iter(0..count), [third, 2 * third + 1 - count]);
            format!(
            "{{ at_s = 3, for_s = 20, do = 'partition', sides = {sides:?}, bridge = {{ ids = {ids:?} }} }},
            {{ at_s = 3, for_s = 20, do = 'byzantine', how = 'equivocate', {} }}",
            who(0..count)
        )
        },
    );
}

/// Those who keep their disks are counted: a third and one at the bound, and a third beyond it.
#[test]
fn a_reopening_keeps_every_tick_if_over_a_third_are_counted() {
    let setup = Setup { operators: Manner::Reckless, ..Setup::default() };
    assert_a_third_fork_nothing_and_one_more_does(setup, |third, count| {
        parting(third, count, "do = 'wipe'")
    });
}

#[test]
fn a_seed_that_may_fork_passes_only_if_an_operator_gave_a_false_word_or_took_the_risk() {
    let may_fork = |setup| {
        let Judged { report, failures, .. } =
            play(Setup { may_fork: true, ..setup }, 40, ALL_SIGNERS_GO_BACK).1;
        assert!(!report.promises.one_hash, "{report}");
        (report.excuses.count(Excuse::ForkedOnTheOperatorsWord), failures.len())
    };
    assert_eq!(may_fork(Setup { operators: Manner::Reckless, ..Setup::default() }), (1, 0));
    assert_eq!(
        may_fork(Setup { standing_word: StandingWord::NeverRestored, ..Setup::default() }),
        (1, 0)
    );
    assert_eq!(may_fork(Setup { restores_marks: true, ..Setup::default() }), (0, 1));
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
    assert!(has_resumed(&played), "the world never resumed\n{report}");
}

#[test]
fn an_uncounted_reopening_makes_no_fork_if_a_member_was_shown_the_newest_certificate() {
    let setup = Setup { operators: Manner::Reckless, is_shown: Some(1), ..Setup::default() };
    let reboot = "{ at_s = 45, for_s = 1, do = 'power_loss', who = { all = true } }";
    assert_no_fork(setup, 80, &format!("{ALL_SIGNERS_GO_BACK}, {reboot}"));
}

/// The newcomer, which alone knows of the hand-over, is down.
#[test]
fn an_uncounted_reopening_forks_the_world_if_every_member_has_forgotten_a_hand_over() {
    let faults = "{ at_s = 5, do = 'hand_over', who = { ids = [3] } },
        { at_s = 160, do = 'kill', who = { ids = [3] } },
        { at_s = 160, for_s = 1, do = 'rollback', age_s = 157, who = { ids = [0, 1, 2] } }";
    let (played, Judged { report, .. }) =
        play(Setup { operators: Manner::Reckless, ..Setup::default() }, 200, faults);
    assert_eq!(played.signed_against_held, Vec::<String>::new());
    assert!(!report.promises.one_hash, "{report}");
}

/// The states are left. Without any copy, the operators give the ticks before them up.
#[test]
fn history_outlasts_the_loss_of_every_copy_but_the_last() {
    for count in [3, 4] {
        let wipe = |folder| {
            format!("{{ at_s = 20, for_s = 1, do = 'wipe', only = '{folder}', {} }}", who(0..count))
        };
        let faults = ["log", "archive"].map(wipe).join(",");
        let Judged { report, .. } =
            play(Setup { operators: Manner::Reckless, ..Setup::default() }, 60, &faults).1;
        assert_eq!(report.promises.saved, count == 3, "{count} copies are lost\n{report}");
    }
}

#[test]
fn no_tick_is_certified_early_unless_a_quorums_clocks_are_ahead() {
    for count in [2, 3] {
        // A running witness ignores a jump that a peer contradicts, and follows it after a restart.
        let who = who(0..count);
        let faults = format!(
            "{{ at_s = 0, do = 'clock_skew', offset_ms = 5_000, {who} }},
            {{ at_s = 1, for_s = 1, do = 'kill', {who} }}"
        );
        let (played, Judged { report, .. }) = play(Setup::default(), 20, &faults);
        let is_early = played.observers.iter().any(|record| {
            matches!(&record.what, What::Held(it) if record.at_ms < played.plan.founding.boundary_ms(it.header.tick))
        });
        assert_eq!(is_early, count == 3, "{count} clocks are ahead\n{report}");
        assert!(has_resumed(&played), "a halted world has no early tick either\n{report}");
        assert!(report.promises.one_hash && report.promises.saved, "{report}");
    }
}

#[test]
fn every_action_gets_a_fate_while_a_quorum_runs_and_none_gets_a_false_one_without() {
    for count in [1, 2] {
        let faults = format!("{{ at_s = 10, do = 'kill', {} }}", who(0..count));
        let (_, Judged { report, .. }) = play(Setup::default(), 20, &faults);
        let cases = report.findings.0.values().flat_map(|breaches| &breaches.first);
        assert!(cases.into_iter().all(|case| case.contains("got no fate")), "{report}");
        assert_eq!(report.promises.exactly_once, count == 1, "{count} are gone\n{report}");
    }
}

/// The harmless twin of a move back: the same logs and marks, of the same age.
#[test]
fn a_quorum_that_was_only_stopped_for_as_long_resumes_without_operators() {
    let faults = "{ at_s = 10, for_s = 11, do = 'kill', who = { all = true } }";
    let (played, Judged { report, .. }) =
        play(Setup { operators: Manner::Absent, ..Setup::default() }, 40, faults);
    assert!(has_resumed(&played), "the world never resumed\n{report}");
}
