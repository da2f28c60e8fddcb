//! A disk that hangs or is away is reported, although no use of it has failed.

use std::{fs, path::Path, process::Command};

use hollowmere::node::folder::NOT_MOUNTED;
use hollowmere_witness::PhaseLabel;

use crate::{
    CITIZENS,
    passing::shell,
    reopening,
    room::Mount,
    world::{FOLLOWER, World, until},
};

/// Every write to that file system waits until this is dropped, or this process ends.
struct Frozen(std::process::Child);

impl Frozen {
    fn at(point: &Path) -> Self {
        let script =
            r#"trap '' INT TERM; fsfreeze --freeze "$0" && cat && fsfreeze --unfreeze "$0""#;
        let mut shell = Command::new("setsid");
        shell.args(["sh", "-c", script]).arg(point).stdin(std::process::Stdio::piped());
        Self(shell.spawn().unwrap())
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

fn says(world: &World, id: usize, command: &str) -> String {
    reopening::shell(world, id, command, &[]).unwrap_or_else(|it| it)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_whose_log_disk_hangs_is_stalled_and_says_why() {
    let mut world = World::found(CITIZENS, 600, 0);
    shell(&world, FOLLOWER, "truncate -s 256M image && PATH=$PATH:/sbin mkfs.ext4 -q image");
    let [image, log] = ["image", "data/log"].map(|it| world.nodes[FOLLOWER].folder.join(it));
    let Some(_mounted) = Mount::at(&log, &["-oloop", image.to_str().unwrap()]) else { return };
    world.start(FOLLOWER);
    world.start_all().await;
    world.recovers(FOLLOWER).await;

    let (frozen, node) = (Frozen::at(&log), &world.nodes[FOLLOWER]);
    let is_stalled =
        async || (node.report().await?.status.phase == PhaseLabel::Stalled).then_some(());
    until("the phase", is_stalled).await;
    let status = says(&world, FOLLOWER, "hollowmere status");
    assert!(status.contains("the log's disk hangs"), "{status}");
    assert!(node.metric("log_write_running_seconds").await.unwrap() > 10.0);
    drop(frozen);
    world.recovers(FOLLOWER).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_is_unmounted_in_a_quiet_world_is_reported_until_it_is_back() {
    let (disk, mut world) = (tempfile::tempdir().unwrap(), World::found(CITIZENS, 600, 0));
    let archive = world.nodes[0].folder.join("data/archive");
    let mount = || Mount::at(&archive, &["--bind", disk.path().to_str().unwrap()]);
    let Some(mounted) = mount() else { return };
    world.start_all().await;
    until("the tag", async || world.key_note(0, "tag")).await;

    drop(mounted);
    let node = &world.nodes[0];
    let error = until("the alarm", async || node.report().await?.archive_error).await;
    assert!(error.contains(NOT_MOUNTED), "{error}");
    assert_eq!(node.metric("history_archive_failing").await, Some(1.0));
    let _mounted = mount();
    until("its end", async || node.report().await?.archive_error.is_none().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_doctor_names_what_would_bar_a_start() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    let note = until("a noted tick", async || world.key_note(0, "tick")).await;
    world.kill(0);
    let is_named = |flags: &str, cause: &str| {
        let said = says(&world, 0, &format!("hollowmere doctor {flags}"));
        let line = said.lines().find(|line| line.starts_with("FIX   node"));
        assert!(line.is_some_and(|line| line.contains(cause)), "{said}");
    };
    is_named("--index-hours 1", "an index would compete");
    is_named("--page nowhere", "cannot serve nowhere as the page");
    fs::write(note, [0; 21]).unwrap();
    is_named("", "delete it if it is damaged");
}
