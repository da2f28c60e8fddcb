//! Workloads that still fail, each for the reason that the README's known issues give.
//! One that is mended moves to `regressions/`.

use hollowmere_lab::{
    sim::{self, Judged},
    workload::Workload,
};

/// Insists that a workload of `known-issues/` passes as a seed would have to, with no excuse for a
/// late tick.
fn play(name: &str) {
    let Judged { report, failures, .. } = judged(name);
    assert!(failures.is_empty() && report.ticks_late == 0, "{failures:?}\n{report}");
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

/// A third of them were, while each lost packet could end a term. One in 400 still is.
#[test]
fn lost_packets_make_hardly_a_tick_of_a_bare_quorum_late() {
    let Judged { report, failures, .. } = judged("lost-packets-beside-a-dead-third");
    let is_delay = |it: &String| it.starts_with("TwoSeconds") || it.starts_with("Players");
    assert!(failures.iter().all(is_delay), "{failures:?}\n{report}");
    assert!(report.ticks > 100 && report.ticks_late <= 3, "{report}");
}

/// The workload that first showed the bug passes with some seeds now, so the next ones are tried too.
/// Known issue T5.
#[test]
#[should_panic(expected = "lost packets hold a bare quorum up")]
fn lost_packets_hold_up_neither_a_bare_quorum_nor_its_players() {
    let mut workload = read("lost-packets-beside-a-dead-third");
    for _ in 0..30 {
        let Judged { report, failures, .. } = judge(&workload);
        let is_held_up =
            report.ticks_late > 0 || failures.iter().any(|it| it.starts_with("Players"));
        assert!(!is_held_up, "lost packets hold a bare quorum up: {failures:?}\n{report}");
        workload.seed += 1;
    }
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

/// Known issue T8.
#[test]
#[should_panic(expected = "was not signing 10 s after its pause")]
fn a_witness_signs_within_its_allowance_after_a_minutes_pause() {
    play("a-minutes-pause-at-the-peak");
}

#[test]
fn the_world_moves_on_once_a_quorums_clocks_are_set_right() {
    play("a-quorum-of-clocks-was-ahead");
}

/// Known issue T9.
#[test]
#[should_panic(expected = "was not signing 10 s after its clock_skew")]
fn the_world_moves_on_once_all_clocks_are_set_right() {
    play("all-clocks-were-ahead");
}

/// Known issue N19.
#[test]
#[should_panic(expected = "was not signing 20 s after its replace")]
fn a_dispute_does_not_use_up_a_newcomers_allowance() {
    play("a-dispute-uses-up-a-newcomers-allowance");
}

/// Known issue N15.
#[test]
#[should_panic(expected = "was not signing 10 s after its partition")]
fn the_only_holder_of_a_tick_is_asked_soon_after_a_heal() {
    play("the-only-holder-waits-behind-a-dead-cheat");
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
