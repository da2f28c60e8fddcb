//! Reopenings in simulated time: at each stage of a tick, one after another, and around a hand-over.

use hollowmere_lab::{
    sim::{self, Judged, Played, Setup},
    tap::Kind,
    workload::{Manner, Workload},
};
use hollowmere_protocol::Epoch;
use rayon::prelude::*;
use std::ops::RangeInclusive;

/// Four witnesses, of which the first is dead. So each wipe halts the world until it is reopened.
#[track_caller]
fn reopens(
    operators: Manner,
    for_s: u32,
    faults: &[String],
    reopenings: RangeInclusive<usize>,
) -> Played {
    let workload = format!(
        "name = 'reopening'
        seed = 1
        world = {{ witnesses = 4, citizens = 60, entities = 400, state_mb = 0 }}
        network = {{ round_trip_ms = 200 }}
        phase = [{{ for_s = {for_s}, online = 8, actions_per_s = 8, mix = {{ move = 1 }} }}]
        fault = [{{ at_s = 0, do = 'kill', who = {{ ids = [0] }} }}, {}]",
        faults.join(", ")
    );
    let workload: Workload = workload.parse().unwrap();
    let played = sim::play(&workload, Setup { operators, ..workload.simulator }).unwrap();
    let Judged { failures, report, .. } = sim::judge(&played).unwrap();
    assert!(failures.is_empty(), "{faults:?}: {failures:?}\n{report}");
    assert!(reopenings.contains(&report.reopenings), "{faults:?}\n{report}");
    assert!(!played.reopens_after_an_empty_tick());
    let last = played.plan.tick_at(played.plan.end_ms());
    assert!(played.history.len() as u64 >= last.0, "{faults:?}: the world never resumed");
    played
}

fn wipe(seat: usize, at_s: f64) -> String {
    format!("{{ at_s = {at_s}, for_s = 1, do = 'wipe', who = {{ ids = [{seat}] }} }}")
}

#[test]
fn a_reopening_keeps_a_tick_that_was_attested_and_never_certified() {
    let has_uncertified_base = |tenth: u32| {
        let played =
            reopens(Manner::Careful, 40, &[wipe(1, 6.05 + f64::from(tenth) / 10.0)], 1..=1);
        let tick =
            |kind| played.signed.iter().filter(|it| it.kind == kind).map(|it| it.number).max();
        tick(Kind::Approval) > tick(Kind::Stop)
    };
    let bases: Vec<_> = (0..6).into_par_iter().map(has_uncertified_base).collect();
    assert!(bases.contains(&true) && bases.contains(&false), "{bases:?}");
}

#[test]
fn a_reopening_outlasts_a_loss_of_power_and_can_follow_another() {
    let blackout = "{ at_s = 35, for_s = 1, do = 'power_loss', who = { ids = [1, 2, 3] } }";
    reopens(Manner::Careful, 90, &[wipe(1, 6.0), blackout.into(), wipe(1, 55.0)], 2..=2);
}

/// During the notice neither the leaver nor the wiped witness is counted, so careful operators would wait.
/// The wiped witness may be lost in the next epoch too, which then needs a reopening of its own.
#[test]
fn a_hand_over_survives_a_reopening_during_its_notice_and_its_committee_can_reopen() {
    let hand_over = "{ at_s = 1, do = 'hand_over', who = { ids = [2] } }";
    [40.0, 115.0, 130.0].into_par_iter().for_each(|at_s| {
        let played = reopens(Manner::Reckless, 175, &[hand_over.into(), wipe(1, at_s)], 1..=2);
        assert_eq!(played.history.last().unwrap().certificate.header.epoch, Epoch(1));
    });
}
