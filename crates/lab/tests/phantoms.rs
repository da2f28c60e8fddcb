//! One real witness among phantoms. Nothing here depends on how fast this machine is.

use std::{fs, process::Command};

use hollowmere_lab::{
    check::{Promise, Report},
    run::read_json,
    workload::Workload,
};

const WORLD: &str = "name = 'phantoms'\nseed = 11\nnetwork = { round_trip_ms = 40 }\n\
    world = { witnesses = 7, phantoms = true, machine_cores = 1, citizens = 700, entities = 5_000, state_mb = 4 }\n\
    phase = [{ for_s = 12, online = 20, actions_per_s = 10, churn_per_s = 1, in_step_percent = 20, \
    mix = { move = 6, gather = 1, say = 1, stash = 1 } }]\n";

/// Has kept every promise but that of time.
fn report_of(workload: &str) -> Report {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("workload.toml"), workload).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_hollowmere-lab"));
    lab.current_dir(&home).args("trial workload.toml --out out --scratch . --threads 1".split(' '));
    // A late tick makes it exit with 1, which the report tells from other broken promises.
    assert!(matches!(lab.status().unwrap().code(), Some(0 | 1)));
    let out = home.path().join("out");
    let report: Report = read_json(&out.join("report.json")).unwrap();
    assert!(report.findings.0.keys().all(|broken| *broken == Promise::TwoSeconds), "{report}");
    assert!(report.panics.is_empty() && report.promises.replay == Some(true), "{report}");
    report
}

#[test]
fn a_wiped_witness_gets_its_state_from_the_phantoms_and_signs_again() {
    let fault = "fault = [{ at_s = 2, do = 'wipe', who = { ids = [0] }, for_s = 1 }]";
    let report = report_of(&(WORLD.replace("for_s = 12", "for_s = 30") + fault));
    assert!(report.recoveries[0].signing_again_s.is_some(), "{report}");
}

#[test]
fn one_real_witness_executes_every_phantoms_lane_and_its_history_replays() {
    let report = report_of(WORLD);
    assert!(report.phases[0].certified_per_s > 0.0 && report.signatures_audited > 0, "{report}");

    let phantoms = &report.phantoms[0];
    assert!(phantoms.changed_state_percent >= 80.0, "{report}");
    assert_eq!(phantoms.lanes, 6, "{report}");
}

#[test]
fn a_workload_that_phantoms_cannot_play_is_refused() {
    assert!(WORLD.parse::<Workload>().is_ok());
    let fault = format!("{WORLD}fault = [{{ at_s = 1, do = 'kill', who = {{ count = 1 }} }}]");
    let [crowded, capless] = [("online = 20", "online = 101"), ("machine_cores = 1,", "")]
        .map(|(old, new)| WORLD.replace(old, new));
    for (text, word) in [(fault, "a fault"), (crowded, "`online`"), (capless, "`machine_cores`")] {
        let refusal = text.parse::<Workload>().unwrap_err().to_string();
        assert!(refusal.contains(word), "{refusal}");
    }
}
