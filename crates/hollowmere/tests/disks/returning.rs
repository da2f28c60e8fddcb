//! A disk that is away for a while, and comes back whole, costs the witness nothing but that time.
//!
//! One other witness is down in each story, so the world resumes only if the true log is trusted again.

use std::{fs, path::PathBuf, time::SystemTime};

use hollowmere::node::folder::files_under;
use hollowmere_protocol::Tick;
use hollowmere_witness::PhaseLabel;

use crate::{
    CITIZENS, OVERDUE,
    reopening::{is_advised, reaches, reopen_all, shell},
    room::Mount,
    world::{World, until},
};

async fn resumes(world: &World) {
    for id in 0..3 {
        world.recovers(id).await;
    }
}

/// Starts witness 0 on an empty log folder, and returns where the true one lies.
async fn start_on_an_empty_log(world: &mut World) -> PathBuf {
    // The lost witness then archives ticks that are far beyond its true log.
    world.kill(0);
    let far = world.founding.tick_at(SystemTime::now()) + 12;
    reaches(world, 1, far).await;
    world.kill(3);
    let node = &world.nodes[0];
    let aside = node.folder.join("unmounted");
    fs::rename(node.folder.join("data/log"), &aside).unwrap();
    let is_lost = async |world: &World| {
        (world.nodes[0].report().await?.status.phase == PhaseLabel::Forgot).then_some(())
    };
    world.start(0);
    reaches(world, 0, far).await;
    until("the witness to be lost", async || is_lost(world).await).await;
    // A start seals the log's last file.
    world.kill(0);
    world.start(0);
    let verify = format!("hollowmere verify --from data/archive --tick {far}");
    until("the archive", async || shell(world, 0, &verify, &[]).ok()).await;
    until("the witness to be lost again", async || is_lost(world).await).await;
    aside
}

fn start_on_the_true_log(world: &mut World, aside: PathBuf) {
    world.kill(0);
    let log = world.nodes[0].folder.join("data/log");
    fs::remove_dir_all(&log).and_then(|()| fs::rename(aside, log)).unwrap();
    world.start(0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stop_on_an_empty_log_folder_does_not_condemn_the_true_log() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    let aside = start_on_an_empty_log(&mut world).await;
    shell(&world, 0, "hollowmere reopen stop", &[]).unwrap();
    let is_written = async || world.nodes[0].files("log/files/reopening").pop();
    until("the stop's record", is_written).await;
    shell(&world, 0, "hollowmere reopen cancel", &[]).unwrap();
    start_on_the_true_log(&mut world, aside);
    resumes(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_learning_of_an_earlier_reopening_there() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    reopen_all(&mut world).await;
    let aside = start_on_an_empty_log(&mut world).await;
    until("the reopening", async || world.nodes[0].report().await?.reopening.generation).await;
    until("its record", async || world.nodes[0].files("log/files/reopening").pop()).await;
    is_advised(&world, 0, "start it on that one").await;
    start_on_the_true_log(&mut world, aside);
    resumes(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_witness_waits_for_its_unmounted_log_disk_and_keeps_its_mark_fresh() {
    let disk = tempfile::tempdir().unwrap();
    let Some(_disk) = Mount::of_memory(disk.path(), "64m") else { return };
    let mut world = World::found(CITIZENS, 600, 0);
    let log = world.nodes[0].folder.join("data/log");
    shell(&world, 0, r#"mv data/log/* "$DISK""#, &[("DISK", disk.path().to_str().unwrap())])
        .unwrap();
    let mount = || Mount::at(&log, &["--bind", disk.path().to_str().unwrap()]).unwrap();
    let mounted = mount();
    world.start_all().await;
    // This disk does not fail before it is unmounted, so nothing may be written to it at that moment.
    (2..4).for_each(|id| world.kill(id));
    is_advised(&world, 0, "wait until 3 witnesses reach each other").await;

    drop(mounted);
    let node = &world.nodes[0];
    let has_waited = async |restarts| {
        let look = async || (node.report().await?.status.restarts >= restarts).then_some(());
        until("the witness to wait", look).await;
        world.mark_time(0)
    };
    assert!(has_waited(2).await < has_waited(6).await, "the mark grows stale");
    assert!(node.has_logged("has lost its disk; mount that again"));
    let beneath = files_under(&log);
    let _mounted = mount();
    assert!(
        !beneath.iter().any(|path| path.ends_with("label")),
        "it began a second log: {beneath:?}"
    );
    world.start(2);
    resumes(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_started_before_its_log_disk_was_mounted_takes_that_up_by_itself() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    let aside = start_on_an_empty_log(&mut world).await;
    let log = world.nodes[0].folder.join("data/log");
    let Some(_mounted) = Mount::at(&log, &["--bind", aside.to_str().unwrap()]) else { return };
    resumes(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_witness_waits_for_a_log_disk_that_went_away_with_the_mount_above_it() {
    let [disk, above] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let Some(_disk) = Mount::of_memory(disk.path(), "64m") else { return };
    let _above = Mount::of_memory(above.path(), "1m");
    let mut world = World::found(CITIZENS, 600, 0);
    let data = world.nodes[0].folder.join("data");
    let script = r#"mv data/log/* "$DISK"; echo 'log_folder = "data/pool/log"' > hollowmere.toml"#;
    shell(&world, 0, script, &[("DISK", disk.path().to_str().unwrap())]).unwrap();
    let mount = || {
        [(&above, "pool"), (&disk, "pool/log")]
            .map(|(from, to)| Mount::at(&data.join(to), &["--bind", from.path().to_str().unwrap()]))
    };
    let [outer, _inner] = mount();
    world.start_all().await;
    (2..4).for_each(|id| world.kill(id));
    is_advised(&world, 0, "wait until 3 witnesses reach each other").await;

    drop(outer);
    let has_waited = async || {
        assert!(!data.join("pool/log").exists(), "it began a second log");
        (world.nodes[0].report().await?.status.restarts >= 6).then_some(())
    };
    until("the witness to wait", has_waited).await;
    let _mounted = mount();
    world.start(2);
    resumes(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_whose_disk_is_unmounted_fails_and_gets_every_tick_once_that_is_back() {
    let disk = tempfile::tempdir().unwrap();
    let mut world = World::found(CITIZENS, 600, OVERDUE);
    let archive = world.nodes[0].folder.join("data/archive");
    let mount = || Mount::at(&archive, &["--bind", disk.path().to_str().unwrap()]);
    let Some(mounted) = mount() else { return };
    world.start(0);
    until("the first listing", async || world.nodes[0].metric("history_missing_ticks").await).await;

    drop(mounted);
    // Without the fourth, every tick goes through the log of witness 0.
    (1..3).for_each(|id| world.start(id));
    reaches(&world, 0, Tick(OVERDUE)).await;
    let is_reported = async || {
        assert_eq!(files_under(&archive), [] as [PathBuf; 0], "it wrote beneath the mount point");
        world.nodes[0].metric("history_archive_failing").await.filter(|&it| it == 1.0)
    };
    until("the alarm", is_reported).await;
    assert!(world.nodes[0].has_logged("has lost its disk; mount that again"));

    let _mounted = mount();
    let replay = "hollowmere replay --from data/archive --to 1000";
    until("the archive", async || shell(&world, 0, replay, &[]).ok()).await;
}
