//! The shipped program under libfaketime, which sets the wall clock of a whole process, libraries
//! included, and leaves its monotonic clock alone.

use hollowmere_protocol::Tick;
use hollowmere_witness::Standing;
use std::{fs, path::PathBuf, process::Command};

use crate::world::{World, until};

const YEAR_S: i64 = 365 * 86_400;
const TICK_MS: u32 = 600;
/// The witness whose clock is set.
const WRONG: usize = 2;

/// A developer may do without it. CI may not.
pub fn libfaketime() -> Option<PathBuf> {
    let folders = fs::read_dir("/usr/lib").into_iter().flatten().flatten();
    let mut paths = folders.map(|folder| folder.path().join("faketime/libfaketimeMT.so.1"));
    let found = paths.find(|path| path.exists());
    assert!(found.is_some() || std::env::var_os("CI").is_none(), "CI must install libfaketime");
    if found.is_none() {
        eprintln!("libfaketime is not installed, so no witness's clock is set.");
    }
    found
}

fn write_offset(world: &World, offset_s: i64) {
    let folder = &world.nodes[WRONG].folder;
    fs::write(folder.join("offset.new"), format!("{offset_s:+}\n")).unwrap();
    fs::rename(folder.join("offset.new"), folder.join("offset")).unwrap();
}

/// Returns once the witness has read its new time.
async fn set_clock(world: &World, offset_s: i64) {
    write_offset(world, offset_s);
    until("the clock to be set", async || {
        let due = world.nodes[WRONG].report().await?.due;
        let shown_ms = hollowmere_client::now_ms().saturating_add_signed(offset_s * 1000);
        let expected = world.founding.tick_at_ms(shown_ms);
        (due.abs_diff(expected) < 100 && (due == Tick(0)) == (expected == Tick(0))).then_some(())
    })
    .await;
}

async fn start_world(offset_s: i64) -> Option<World> {
    let library = libfaketime()?.display().to_string();
    let mut world = World::found(100, TICK_MS, 1);
    write_offset(&world, offset_s);
    let offset_file = world.nodes[WRONG].folder.join("offset").display().to_string();
    let settings = [
        ("LD_PRELOAD", &*library),
        ("FAKETIME_TIMESTAMP_FILE", &offset_file),
        ("FAKETIME_CACHE_DURATION", "1"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ];
    world.environment = settings.map(|(name, value)| (name.into(), value.into())).into();
    world.start(WRONG);
    world.environment.clear();
    for id in [0, 1, 3] {
        world.start(id);
    }
    for id in [0, 1, 3] {
        world.recovers(id).await;
    }
    Some(world)
}

/// Until so many ticks that are not due yet have been certified.
async fn certifies(world: &World, tick_count: u64) {
    let last = world.founding.tick_at_ms(hollowmere_client::now_ms()) + tick_count;
    let is_saved = async || (world.nodes[1].report().await?.status.saved >= last).then_some(());
    until("ticks to be certified", is_saved).await;
}

/// Without witness 0, no tick is certified unless the one whose clock was wrong votes and signs.
async fn is_needed_once_set_right(mut world: World) {
    set_clock(&world, 0).await;
    world.kill(0);
    certifies(&world, 10).await;
}

async fn steps_and_is_set_right(offset_s: i64) {
    let Some(world) = start_world(0).await else { return };
    world.recovers(WRONG).await;
    set_clock(&world, offset_s).await;
    certifies(&world, 10).await;
    is_needed_once_set_right(world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_whose_clock_was_a_year_ahead_carries_the_quorum_once_it_is_set_right() {
    steps_and_is_set_right(YEAR_S).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_whose_clock_was_a_year_behind_carries_the_quorum_once_it_is_set_right() {
    steps_and_is_set_right(-YEAR_S).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_starts_a_year_off_is_linked_says_by_how_much_and_comes_back() {
    for (offset_s, way) in [(YEAR_S, "ahead of"), (-YEAR_S, "behind")] {
        let Some(world) = start_world(offset_s).await else { return };
        let node = &world.nodes[WRONG];
        let estimate = async || node.metric("clock_ahead_seconds").await;
        let ahead_s = until("an estimate of the error", estimate).await;
        assert!((ahead_s / offset_s as f64 - 1.0).abs() < 1e-6, "{ahead_s}");
        let status = world.run(WRONG, &["status", "--listen-admin", &node.admin.to_string()]);
        let log = fs::read_to_string(node.folder.join("log")).unwrap();
        for said in [status, log] {
            assert!(said.contains(&format!(" s {way} the other witnesses'")), "{said}");
        }
        let of_peer = async || world.nodes[1].metric("clock_ahead_seconds").await;
        assert_eq!(until("a peer's estimate", of_peer).await.round(), 0.0);
        is_needed_once_set_right(world).await;
    }
}

/// A machine may boot with such a clock, and must not take its log for a founder's new one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_with_a_clock_before_the_founding_does_not_trust_a_restored_log() {
    let Some(library) = libfaketime() else { return };
    let mut world = World::found(100, TICK_MS, 10);
    let log = world.nodes[WRONG].folder.join("data/log");
    let restore = ["-ec", "cp -r files backup; rm -r files; mv backup files"];
    assert!(Command::new("sh").args(restore).current_dir(&log).status().unwrap().success());
    world.forget_marks();
    let library = library.display().to_string();
    let settings =
        [("LD_PRELOAD", &*library), ("FAKETIME", "-1y"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    world.environment = settings.map(|(name, value)| (name.into(), value.into())).into();
    world.start(WRONG);
    let report = async || world.nodes[WRONG].report().await;
    let report =
        until("a start", async || report().await.filter(|it| it.status.standing.is_some())).await;
    assert_eq!((report.due, report.status.standing), (Tick(0), Some(Standing::Unsure)));
}
