//! Faults that end just before and just after each span for which ordering keeps something, as
//! `journal/ageing.md` lists them. Witnesses are far apart, players keep acting, and each witness gets
//! one action every 5 s with no second try.

use hollowmere_lab::{
    check::Promise,
    sim::{self, Played, knocks},
    workload::Workload,
};
use rayon::prelude::*;

const BEGINS_S: u64 = 10;

const HALT: &str = "do = 'kill', who = { ids = [0, 1] }";
const SPLIT: &str = "do = 'partition', sides = [2, 2]";
const CUT: &str = "do = 'partition', sides = [3, 1]";
const ONE_WAY_CUT: &str = "do = 'partition', sides = [1, 3], one_way = true";
const PAUSE: &str = "do = 'pause', who = { ids = [0] }";

/// The calm that follows is long enough to certify the overdue ticks, and for an action to expire.
fn play(fault: &str, for_s: u64) -> Played {
    let length_s = BEGINS_S + for_s + for_s / 40 + 80;
    let workload = format!(
        "name = 'long-fault'
        seed = 1
        world = {{ witnesses = 4, citizens = 60, entities = 400, state_mb = 0 }}
        network = {{ round_trip_ms = 200, jitter_ms = 5 }}
        phase = [{{ for_s = {length_s}, online = 4, actions_per_s = 1, mix = {{ move = 1 }} }}]
        fault = [{{ at_s = {BEGINS_S}, for_s = {for_s}, {fault} }}]
        simulator = {{ knocks_every_s = 5, ends_in_blackout = false, sharing_nothing = 0 }}"
    );
    let workload: Workload = workload.parse().unwrap();
    sim::play(&workload, workload.simulator).unwrap()
}

/// Ticks that are late while the overdue ones are certified are a known issue of their own.
fn failures(fault: &str, for_s: u64) -> Vec<String> {
    let played = play(fault, for_s);
    let report = sim::judge(&played).unwrap().report;
    let mut failures = Vec::from_iter(knocks::unanswered(&played).pop());
    let broken = report.findings.0.iter().filter(|(promise, _)| **promise != Promise::TwoSeconds);
    failures.extend(broken.map(|(promise, cases)| format!("{promise:?}: {}", cases.first[0])));
    failures.extend(report.panics);

    // A witness that never says that it is ready owes nothing, so each must say so in time to be judged.
    let ended_ms = played.plan.start_ms + (BEGINS_S + for_s) * 1000;
    let judged_ms = ended_ms..played.plan.end_ms() - 60_000;
    for machine in 0..4 {
        let mut own = played.knocks.iter().filter(|it| it.machine == machine);
        if !own.any(|it| it.is_owed && judged_ms.contains(&it.at_ms)) {
            failures.push(format!("witness {machine} was not ready again"));
        }
    }
    failures.into_iter().map(|it| format!("{fault}, for {for_s} s: {it}")).collect()
}

#[track_caller]
fn assert_all_mend(faults: &[&str], lengths_s: &[u64]) {
    let cases = faults.iter().flat_map(|&fault| lengths_s.iter().map(move |&s| (fault, s)));
    let cases = Vec::from_iter(cases).into_par_iter();
    let failures: Vec<_> = cases.flat_map(|(fault, for_s)| failures(fault, for_s)).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_witness_that_was_cut_off_for_over_512_ticks_gets_its_actions_applied() {
    assert_all_mend(&[CUT], &[330]);
}

#[test]
fn so_do_all_after_a_halt_of_a_quarter_of_an_hour() {
    assert_all_mend(&[HALT], &[900]);
}

/// Only `cargo xtask soak` runs this. The spans are 8, 64, 100, 128, 160, 400 and 512 ticks, and 10, 15, 20 and
/// 30 minutes.
#[test]
fn every_witness_gets_its_actions_applied_after_a_fault_of_any_length() {
    assert_all_mend(&[HALT, CUT, PAUSE], &[3, 20, 50, 70, 85, 110, 290, 330, 630, 930, 1230, 1860]);
    assert_all_mend(&[SPLIT, ONE_WAY_CUT], &[290, 330, 630]);
}
