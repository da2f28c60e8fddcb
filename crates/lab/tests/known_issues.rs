//! Workloads that still fail, each for the reason that the README's known issues give.
//! One that is mended moves to `regressions/`.

use hollowmere_lab::{sim, workload::Workload};

/// Insists that a workload of `known-issues/` passes as a seed would have to.
fn play(name: &str) {
    let path = format!("{}/tests/known-issues/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let workload = Workload::read(path.as_ref()).unwrap();
    let judged = sim::judge(&sim::play(&workload, workload.simulator).unwrap()).unwrap();
    assert!(judged.failures.is_empty(), "{:?}\n{}", judged.failures, judged.report);
}

/// Known issue T6.
#[test]
#[should_panic(expected = "TwoSeconds")]
fn cheats_that_dawdle_and_flood_make_no_tick_late() {
    play("cheats-that-dawdle-and-flood");
}
