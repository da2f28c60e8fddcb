//! Workloads that still fail, each for the reason that docs/known-issues.md gives.
//! One that is mended moves to `regressions/`.

use hollowmere_lab::{
    sim::{self, Judged},
    workload::Workload,
};
use rayon::prelude::*;

/// Insists that a workload of `known-issues/` passes as a seed would have to, with no excuse for a
/// late tick.
fn play(name: &str) {
    let Judged { report, failures, .. } = judged(name);
    assert_only_time_is_lost(&failures);
    assert!(failures.is_empty() && report.ticks_late == 0, "{failures:?}\n{report}");
}

/// A known delay must not hide a fork, a loss or a panic in the same run. The message leaves the
/// failures out, since they may have the words that a test expects.
fn assert_only_time_is_lost(failures: &[String]) {
    let delays = ["TwoSeconds:", "Players", "Recovery", "Succession", "Stalled"];
    let is_delay =
        |it: &String| delays.iter().any(|kind| it.starts_with(kind)) || it.contains("got no fate");
    if !failures.iter().all(is_delay) {
        eprintln!("{failures:#?}");
        panic!("more than time was lost");
    }
}

fn judged(name: &str) -> Judged {
    judge(&read(name))
}

fn read(name: &str) -> Workload {
    let path = format!("{}/tests/known-issues/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Workload::read(path.as_ref()).unwrap()
}

fn judge(workload: &Workload) -> Judged {
    sim::judge(&sim::play(workload, workload.simulator).unwrap()).unwrap()
}

/// Plays the workload with its own seed and the following ones, side by side.
fn for_each_seed(name: &str, seed_count: u64, check: impl Fn(Judged) + Sync) {
    let workload = read(name);
    let seeds = (workload.seed..workload.seed + seed_count).into_par_iter();
    seeds.for_each(|seed| check(judge(&Workload { seed, ..workload.clone() })));
}

#[test]
fn a_world_that_was_reopened_early_in_a_notice_needs_no_second_reopening() {
    let Judged { report, failures, .. } = judged("a-reopening-early-in-a-notice");
    assert!(report.reopenings == 1 && failures.is_empty(), "{failures:?}\n{report}");
}

#[test]
fn a_world_that_was_reopened_late_in_a_notice_needs_no_second_reopening() {
    let Judged { report, failures, .. } = judged("a-reopening-late-in-a-notice");
    assert!(report.reopenings == 1 && failures.is_empty(), "{failures:?}\n{report}");
}

/// The new generation's first cuts end the epoch, before anybody can rejoin by a nonce.
#[test]
fn nor_does_one_whose_switch_fell_due_in_the_halt() {
    let Judged { report, failures, .. } = judged("a-reopening-with-an-overdue-switch");
    assert!(report.reopenings == 1 && failures.is_empty(), "{failures:?}\n{report}");
}

/// Known issue: see `journal/bugs/reopening-beside-a-hand-over.md`.
#[test]
#[should_panic(expected = "the world halts again at the switch")]
fn nor_does_one_whose_logs_were_lost_in_the_last_two_ticks() {
    let Judged { report, .. } = judged("a-reopening-at-the-switch");
    assert!(report.reopenings <= 1, "the world halts again at the switch");
}

#[test]
fn a_world_with_the_first_counting_needs_no_second_reopening_either() {
    let mut workload = read("a-reopening-late-in-a-notice");
    workload.simulator.is_newly_founded = false;
    assert!(judge(&workload).report.reopenings <= 1, "the world halts again at the switch");
}

#[test]
fn a_newcomer_that_is_wiped_late_in_the_notice_takes_its_seat_beside_a_bare_quorum() {
    play("a-newcomer-is-wiped-late-in-a-notice");
}

/// Even on links without parity, where each lost packet costs a resend.
#[test]
fn lost_packets_make_hardly_a_tick_of_a_bare_quorum_late() {
    let mut workload = read("lost-packets-beside-a-dead-third");
    workload.network.plain_links = true;
    let Judged { report, failures, .. } = judge(&workload);
    let is_delay = |it: &String| it.starts_with("TwoSeconds") || it.starts_with("Players");
    assert!(failures.iter().all(is_delay), "{failures:?}\n{report}");
    assert!(report.ticks > 100 && report.ticks_late <= 3, "{report}");
}

#[test]
fn lost_packets_hold_up_neither_a_bare_quorum_nor_its_players() {
    let workload = read("lost-packets-beside-a-dead-third");
    (workload.seed..workload.seed + 30).into_par_iter().for_each(|seed| {
        let Judged { report, failures, .. } = judge(&Workload { seed, ..workload.clone() });
        let is_held_up =
            report.ticks_late > 0 || failures.iter().any(|it| it.starts_with("Players"));
        assert!(!is_held_up, "lost packets hold a bare quorum up: {failures:?}\n{report}");
    });
}

/// Known issue T5.
#[test]
#[should_panic(expected = "BROKEN: TwoSeconds")]
fn lost_packets_make_no_tick_of_a_bare_quorum_late() {
    play("many-lost-packets-beside-a-dead-third");
}

/// Mended, and kept here since no late tick is excused.
#[test]
fn leaders_that_starve_their_voters_make_no_tick_late() {
    play("leaders-starve-their-voters");
}

/// Known issue T7.
#[test]
#[should_panic(expected = "BROKEN: TwoSeconds")]
fn leaders_in_a_row_that_spoil_their_terms_make_no_tick_late() {
    play("leaders-in-a-row-spoil-their-terms");
}

/// Known issue T7.
#[test]
#[should_panic(expected = "BROKEN: TwoSeconds")]
fn nor_do_two_such_leaders_on_long_round_trips() {
    play("two-leaders-spoil-their-terms");
}

/// The witness downloads, which costs a simulated one only round trips.
#[test]
fn a_witness_signs_within_its_allowance_after_a_minutes_pause() {
    play("a-minutes-pause-at-the-peak");
}

/// The same with links that are at 1:100 too. Known issue T8.
#[test]
#[should_panic(expected = "was not signing 10 s after its pause")]
fn so_does_one_that_must_fetch_that_minute_through_a_link_of_the_same_scale() {
    let mut workload = read("a-minutes-pause-at-the-peak");
    workload.network.witness_mbit_s = Some(10.0);
    let Judged { report, failures, .. } = judge(&workload);
    assert_only_time_is_lost(&failures);
    assert!(failures.is_empty(), "{failures:?}\n{report}");
}

#[test]
fn so_does_one_that_starts_after_a_long_outage_at_the_peak() {
    play("a-long-outage-at-the-peak");
}

/// A witness that never signs again is too slow for the usual ticks too, and does not count.
/// Not every seed misses, so the next ones are tried too. Known issue N59.
#[test]
#[should_panic(expected = "the slowest machine signs too late")]
fn the_slowest_machine_signs_within_its_allowance_after_a_blackout() {
    let mut workload = read("the-slowest-machine-meets-the-backlog-of-a-blackout");
    for _ in 0..10 {
        let Judged { report, .. } = judge(&workload);
        let is_late = report.recoveries.iter().any(|it| it.overdue && it.signing_again_s.is_some());
        assert!(!is_late, "the slowest machine signs too late\n{report}");
        workload.seed += 1;
    }
}

/// Known issue N59.
#[test]
#[should_panic(expected = "the flood makes ticks late")]
fn a_flood_makes_no_tick_late_on_machines_that_are_on_time_without_it() {
    let mut workload = read("a-flood-on-machines-that-are-short-of-cores");
    let Judged { report, .. } = judge(&Workload { faults: Vec::new(), ..workload.clone() });
    assert_eq!(report.ticks_late, 0, "the machines are too slow anyway\n{report}");
    for _ in 0..5 {
        let Judged { report, .. } = judge(&workload);
        assert_eq!(report.ticks_late, 0, "the flood makes ticks late\n{report}");
        workload.seed += 1;
    }
}

/// Known issue N73.
#[test]
#[should_panic(expected = "the overdue ticks make new ones late")]
fn ticks_are_on_time_once_a_healthy_quorum_is_back_from_a_long_halt() {
    let Judged { report, .. } = judged("a-long-halt");
    assert!(report.ticks >= 1_900, "the world never catches up\n{report}");
    assert_eq!(report.ticks_late, 0, "the overdue ticks make new ones late\n{report}");
}

#[test]
fn the_world_moves_on_once_a_quorums_clocks_are_set_right() {
    play("a-quorum-of-clocks-was-ahead");
}

/// A tick that came early is never late, so the judge alone may miss that the world stands still.
fn play_without_expiry(name: &str) {
    let Judged { report, failures, .. } = judged(name);
    assert!(failures.is_empty() && report.ticks_late == 0, "{failures:?}\n{report}");
    assert_eq!(report.phases[0].never_certified, 0, "{report}");
}

#[test]
fn nor_does_it_wait_for_a_quorums_clocks_that_crept_ahead() {
    play_without_expiry("a-quorum-of-clocks-crept-ahead");
}

#[test]
fn nor_for_those_that_are_ahead_a_second_time() {
    play_without_expiry("a-quorum-of-clocks-was-ahead-again");
}

/// Known issue T9.
#[test]
#[should_panic(expected = "was not signing 10 s after its clock_skew")]
fn the_world_moves_on_once_all_clocks_are_set_right() {
    play("all-clocks-were-ahead");
}

/// Known issue T9.
#[test]
#[should_panic(expected = "BROKEN: TwoSeconds")]
fn one_clock_that_stays_behind_does_not_hold_up_a_quorum_whose_clocks_are_set_right() {
    play("all-clocks-were-behind-and-one-still-is");
}

/// Kept here since no late tick is excused.
#[test]
fn withholders_beside_a_busy_lane_and_lost_packets_make_no_tick_late() {
    let Judged { report, .. } = judged("withholders-beside-a-busy-lane");
    assert!(report.ticks > 40 && report.ticks_late == 0, "{report}");
}

/// Mended. The judge allows 10 s after the dispute, and this no more than the regression once had.
#[test]
fn a_dispute_does_not_use_up_a_newcomers_allowance() {
    let Judged { report, failures, .. } = judged("a-dispute-uses-up-a-newcomers-allowance");
    assert!(failures.is_empty() && report.ticks_late == 0, "{failures:?}\n{report}");
    let (replaced_at_s, dispute_ends_at_s) = (1.0, 141.9);
    let begins_at_s = replaced_at_s + report.successions[0].begins_s.unwrap();
    let took_s = begins_at_s + report.recoveries[0].signing_again_s.unwrap() - dispute_ends_at_s;
    assert!(took_s <= 2.4, "the newcomer signs {took_s} s after the dispute");
}

/// Mended, and kept here since no late tick is excused.
#[test]
fn the_only_holder_of_a_tick_is_asked_soon_after_a_heal() {
    play("the-only-holder-waits-behind-a-dead-cheat");
}

/// About one seed in 24 was overdue. That workload's own no longer is without the fix, but this one is.
#[test]
fn so_is_that_of_another_seed() {
    let workload =
        Workload { seed: 5_000_177, ..read("the-only-holder-waits-behind-a-dead-cheat") };
    let Judged { report, .. } = judge(&workload);
    assert!(report.recoveries.iter().all(|it| !it.overdue), "{report}");
}

/// Four seeds in five failed.
#[test]
fn players_who_end_a_halt_at_two_gateways_are_back_within_ten_seconds() {
    for seed in 1..=5 {
        let workload = Workload { seed, ..read("players-catch-up-slowly-at-two-gateways") };
        let Judged { failures, .. } = judge(&workload);
        assert!(failures.is_empty(), "{failures:?}");
    }
}

#[test]
fn seeds_draw_the_cheats_that_grind_and_prod() {
    for cheat in ["grind", "prod"] {
        assert!((0..3_000).any(|seed| sim::draw(seed).contains(cheat)), "no seed draws {cheat}");
    }
}

#[test]
fn lost_logs_beside_a_wait_for_vouches_are_readmitted_in_time_on_far_links() {
    for_each_seed("lost-logs-wait-for-vouches-on-far-links", 10, |Judged { report, .. }| {
        let is_late = report.vouches > 0 && report.recoveries.iter().any(|it| it.overdue);
        assert!(!is_late, "a lost log is readmitted too late\n{report}");
    });
}

/// The next term must also begin with a draw, so the next seeds are tried too.
#[test]
fn a_bare_quorum_on_far_links_signs_within_its_allowance_after_a_short_split() {
    for_each_seed(
        "a-short-split-of-a-bare-quorum-on-far-links",
        30,
        |Judged { report, .. }| {
            let mut overdue = report.recoveries.iter().filter(|it| it.overdue);
            let is_late = overdue.any(|it| it.fault == "partition" && it.signing_again_s.is_some());
            assert!(!is_late, "the quorum waits too long for lost votes\n{report}");
        },
    );
}

/// A player must meet the dead in its search, so the next seeds are tried too.
#[test]
fn players_whom_a_leaver_sends_away_soon_after_a_halt_do_not_wait_long() {
    for_each_seed(
        "a-leaver-sends-players-away-after-a-halt",
        5,
        |Judged { report, failures, .. }| {
            // The leaver sends them away at 121 s.
            let mut seconds = report.series.seconds.iter().filter(|it| it.at_s >= 120);
            let is_late = seconds.any(|it| it.wait_p99_ms.is_none_or(|ms| ms > 2_600))
                && failures.iter().any(|it| it.starts_with("Players"));
            assert!(!is_late, "the leaver's players wait too long: {failures:?}\n{report}");
        },
    );
}

/// Not every seed missed, so the next ones are tried too.
#[test]
fn a_newcomer_on_far_links_takes_its_seat() {
    for_each_seed("a-newcomer-on-far-links", 30, |Judged { report, .. }| {
        assert!(!report.successions[0].overdue, "the newcomer does not take its seat\n{report}");
    });
}

/// Not every seed missed, so the next ones are tried too. See `journal/bugs/players-are-back-later.md`.
#[test]
#[should_panic(expected = "players are not back in time")]
fn players_are_back_within_ten_seconds_of_a_halt_beside_dead_witnesses() {
    for_each_seed(
        "players-end-a-halt-at-the-last-witness-back",
        10,
        |Judged { report, failures, .. }| {
            let is_late = failures.iter().any(|it| it.starts_with("Players"));
            assert!(!is_late, "players are not back in time: {failures:?}\n{report}");
        },
    );
}

/// A schedule from a random seed may pass by luck when any timing changes, so the next seeds are tried
/// too. Of delays and halts, only a failure with these words counts.
fn assert_no_seed_fails_with(words: &str, name: &str, seed_count: u64) {
    let workload = read(name);
    // In whole groups, so that the seeds which are judged do not depend on the threads' timing.
    for seeds in Vec::from_iter(workload.seed..workload.seed + seed_count).chunks(16) {
        let failures = |&seed: &u64| judge(&Workload { seed, ..workload.clone() }).failures;
        let failures: Vec<_> = seeds.par_iter().flat_map_iter(failures).collect();
        assert_only_time_is_lost(&failures);
        let miss = failures.iter().find(|it| it.contains(words));
        assert_eq!(miss, None, "a seed fails with {words}");
    }
}

#[test]
fn the_world_keeps_moving_if_its_quorum_needs_a_disk_that_takes_over_a_second() {
    assert_no_seed_fails_with("Recovery", "seed-8200425", 20);
}

#[test]
fn no_tick_is_late_after_a_vouch_resumes_the_world_beside_a_dead_witness_that_was_lost() {
    assert_no_seed_fails_with("TwoSeconds", "seed-8200058", 150);
}

#[test]
#[should_panic(expected = "a seed fails with ticks behind")]
fn no_player_stays_behind_after_a_halt_with_slow_disks() {
    assert_no_seed_fails_with("ticks behind", "seed-8201089", 80);
}

#[test]
fn the_labs_operators_reopen_a_world_that_loses_two_of_four_logs_in_a_notice() {
    assert_no_seed_fails_with("Stalled", "seed-8200953", 4);
}

#[test]
fn no_player_stays_behind_after_a_halt_in_the_notice_of_a_growth() {
    assert_no_seed_fails_with("ticks behind", "seed-1128177334", 16);
}

#[test]
fn a_dead_witness_that_had_lost_its_log_brings_no_needless_reopening() {
    let Judged { report, failures, .. } = judged("seed-6610218");
    assert!(report.reopenings == 0 && failures.is_empty(), "{failures:?}\n{report}");
}

#[test]
fn a_kill_while_a_member_enters_a_reopening_does_not_cost_its_log() {
    assert_no_seed_fails_with("to no fault", "seed-270109316", 8);
}

/// Known issue: see `journal/bugs/kills-put-a-reopening-off.md`.
#[test]
#[should_panic(expected = "overdue: true")]
fn a_restored_witness_signs_within_its_allowance_although_kills_put_the_reopening_off() {
    play("kills-put-a-reopening-off");
}

/// With no excuse for a late tick. Players and recoveries may be slow.
fn assert_no_tick_is_late(workload: &Workload) {
    let Judged { report, failures, .. } = judge(workload);
    assert_only_time_is_lost(&failures);
    assert!(report.ticks >= 20, "the world has halted\n{report}");
    assert_eq!(report.ticks_late, 0, "ticks are late\n{report}");
}

/// `journal/bugs/a-flooders-door.md`
#[test]
fn no_action_expires_at_a_flooders_door_with_any_seed() {
    for_each_seed("a-flooders-door", 18, |Judged { report, failures, .. }| {
        assert_only_time_is_lost(&failures);
        assert_eq!(report.phases[0].never_certified, 0, "actions expired\n{report}");
    });
}

/// Known issue: see `journal/bugs/slow-disks-and-far-links.md`.
#[test]
#[should_panic(expected = "ticks are late")]
fn slow_disks_make_no_tick_late() {
    assert_no_tick_is_late(&read("all-disks-are-slow"));
}

/// The same known issue.
#[test]
#[should_panic(expected = "ticks are late")]
fn far_links_make_no_tick_late() {
    assert_no_tick_is_late(&read("all-links-are-far"));
}

/// Known issue: see `journal/bugs/rush-on-few-cores.md`.
#[test]
#[should_panic(expected = "ticks are late")]
fn a_rush_makes_no_tick_late_on_far_too_few_cores() {
    let workload = read("a-rush-on-far-too-few-cores");
    let Judged { report, failures, .. } = judge(&workload);
    assert_only_time_is_lost(&failures);
    let first_late = report.series.ticks.iter().find(|it| it.late);
    assert!(first_late.is_none_or(|it| it.at_s >= 6.0), "the machines are too slow anyway");
    assert_eq!(report.ticks_late, 0, "ticks are late\n{report}");
}

#[test]
fn a_wipe_in_a_flood_makes_no_tick_late() {
    assert_no_tick_is_late(&read("a-wipe-in-a-flood"));
}

#[test]
fn a_flooded_world_does_not_stand_still_after_short_stalls_of_its_links() {
    let Judged { report, failures, .. } = judged("links-stall-in-a-flood");
    assert_only_time_is_lost(&failures);
    // The judge would excuse 10 s after the last stall.
    let after =
        Vec::from_iter(report.series.ticks.iter().filter(|it| (12.0..26.0).contains(&it.at_s)));
    let are_on_time = after.iter().all(|it| it.tick_ms.is_some_and(|ms| ms <= 2_000));
    assert!(after.len() > 20 && are_on_time, "{report}");
}

/// The source that dies is the last one to offer the download's snapshot.
#[test]
fn a_quorum_that_needs_a_download_is_on_the_clock_within_ten_seconds_of_a_storm() {
    let Judged { report, failures, .. } = judged("a-download-meets-slow-and-then-lost-messages");
    assert_only_time_is_lost(&failures);
    // The storm ends at 19 s, so a tick that falls due before 27 s must have come by 29 s.
    let tick = report.series.ticks.iter().rfind(|it| it.at_s < 27.0).unwrap();
    let came_at_s = tick.at_s + tick.tick_ms.expect("the world resumes") as f64 / 1000.0;
    assert!(came_at_s <= 29.0, "the quorum is on the clock too late: at {came_at_s} s");
}
