//! The attack command itself, on a tiny scale. Only counts are asserted; `docs/internals/lab.md` has the real runs.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use hollowmere_lab::{attacks::Report, run::read_json};

const LAB: &str = env!("CARGO_BIN_EXE_hollowmere-lab");

#[test]
fn a_small_crowd_gathers_while_honest_players_play_and_newcomers_join() {
    let home = tempfile::tempdir().unwrap();
    let program = home.path().join("hollowmere");
    fs::write(&program, format!("#!/bin/sh\nexec '{LAB}' shipped \"$@\"\n")).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    let line = "attack crowd --program=hollowmere --out=. --seconds=3 --honest=6 --citizens=401 \
                --per-second=100";
    let status = Command::new(LAB).current_dir(&home).args(line.split(' ')).status().unwrap();

    let report: Report = read_json(&home.path().join("crowd.json")).unwrap();
    // A slow machine may miss the limits on time, and the exit code must then say so.
    assert_eq!(status.code(), Some((!report.failures.is_empty()).into()));
    assert!(report.acted);
    assert!(report.witness.actions_admitted >= 2 * 400 + 20, "each travelled and spoke, or joined");
    assert!(report.honest.waits.actions >= 6 && report.honest.waits.p50_ms.is_some());
    assert_eq!(report.honest.joins_ms.len(), 20);
}
