//! Nothing is written beneath a mount point, however short a disk's absence and whatever was noted before.
//! And no disk is missed that is there, or that only held a state.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use hollowmere::node::folder::{NOT_MOUNTED, files_under};
use hollowmere_protocol::Domain;
use tempfile::TempDir;

use crate::{
    CITIZENS,
    passing::shell,
    reopening::{self, step},
    room::Mount,
    world::{World, until},
};

/// A file system of its own, which keeps its files while it is not mounted at a node.
pub struct Disk {
    _mounted: Mount,
    folder: TempDir,
}

impl Disk {
    pub fn new() -> Option<Self> {
        let folder = tempfile::tempdir().unwrap();
        Some(Self { _mounted: Mount::of_memory(folder.path(), "128m")?, folder })
    }

    /// Takes what is in this folder of witness 0.
    fn take(world: &World, folder: &str) -> Option<Self> {
        let disk = Self::new()?;
        shell(world, 0, &format!("mv {folder}/* {}", disk.folder.path().display()));
        Some(disk)
    }

    pub fn mount(&self, world: &World, folder: &str) -> Mount {
        bind(self.folder.path(), &path(world, folder))
    }
}

fn bind(from: &Path, to: &Path) -> Mount {
    Mount::at(to, &["--bind", "--make-private", from.to_str().unwrap()]).unwrap()
}

pub fn path(world: &World, folder: &str) -> PathBuf {
    world.nodes[0].folder.join(folder)
}

/// Gives witness 0's log or state the label of an earlier build.
pub fn label_as_of(world: &World, holds: &str, format: u32) {
    let (id, witness) = (world.founding.id(), world.founding.witnesses[0].ed25519);
    let witness = (holds == "log").then_some(witness);
    let json =
        serde_json::json!({ "format": format, "holds": holds, "world": id, "witness": witness });
    let sum = Domain::named("hollowmere/folder-label").hash(json.to_string().as_bytes());
    fs::write(path(world, &format!("data/{holds}/label")), format!("{json}\n{sum}\n")).unwrap();
}

pub async fn is_refused(world: &mut World) {
    fs::write(path(world, "log"), "").unwrap();
    world.start(0);
    let node = &world.nodes[0];
    let has_refused = async || {
        assert!(!node.has_logged("started"), "it has started");
        node.has_logged(NOT_MOUNTED).then_some(())
    };
    until("the refusal", has_refused).await;
    world.kill_unless_ended(0);
}

pub async fn archives_tick_1(world: &World, archive: &str) {
    let verify = format!("hollowmere verify --from {archive} --tick 1");
    until("the archive", async || reopening::shell(world, 0, &verify, &[]).ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_flaps_while_a_witness_opens_its_folders_leaves_nothing_beneath() {
    let mut world = World::found(CITIZENS, 600, 0);
    let Some(disk) = Disk::take(&world, "data") else { return };
    let (point, _mounted) = (path(&world, "data"), disk.mount(&world, "data"));
    world.start_all().await;
    // A bind mount without the mounts below it shows what those hide.
    let beneath = tempfile::tempdir().unwrap();
    let _shown = bind(&world.nodes[0].folder, beneath.path());

    for _ in 0..6 {
        world.kill(0);
        world.start(0);
        // Until it holds its folders, a start rightly refuses a disk that is away.
        while !holds(&world, "files/.hold") {
            thread::yield_now();
        }
        let is_flapping = AtomicBool::new(true);
        thread::scope(|scope| {
            scope.spawn(|| {
                while is_flapping.load(Relaxed) {
                    run(Command::new("umount").arg("--lazy").arg(&point));
                    thread::sleep(Duration::from_millis(10));
                    run(Command::new("mount").arg("--bind").arg(disk.folder.path()).arg(&point));
                }
            });
            thread::sleep(Duration::from_millis(400));
            is_flapping.store(false, Relaxed);
        });
        assert_eq!(fs::read_dir(beneath.path().join("data")).unwrap().count(), 0, "beneath");
        world.recovers(0).await;
    }
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success());
}

/// Whether witness 0 has such a file open.
fn holds(world: &World, name: &str) -> bool {
    let process = world.nodes[0].process_id();
    assert!(crate::ending::end_of(process).is_none(), "it has ended");
    let open = fs::read_dir(format!("/proc/{process}/fd")).unwrap().flatten();
    open.flat_map(|it| fs::read_link(it.path())).any(|it| it.ends_with(name))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_replaces_a_given_up_one_is_missed_in_its_turn_also_by_move_out() {
    let mut world = World::found(CITIZENS, 600, 0);
    let Some(small) = Disk::take(&world, "data/log") else { return };
    let mounted = small.mount(&world, "data/log");
    world.start_all().await;
    world.kill(0);
    let large = Disk::new().unwrap();
    shell(&world, 0, &format!("cp -a data/log/. {}", large.folder.path().display()));
    drop(mounted);
    let mounted = large.mount(&world, "data/log");
    world.start(0);
    world.recovers(0).await;
    step(&world, 0, "give-up-folders", &[]).unwrap();

    drop(mounted);
    let said = reopening::shell(&world, 0, "hollowmere move-out", &[]).unwrap_err();
    assert!(said.contains(NOT_MOUNTED), "{said}");
    let has_waited = async || {
        assert_eq!(world.nodes[0].files("log"), [] as [PathBuf; 0], "it began a second log");
        (world.nodes[0].report().await?.status.restarts >= 4).then_some(())
    };
    until("the witness to wait", has_waited).await;
    let _mounted = large.mount(&world, "data/log");
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_witness_starts_on_an_old_copy_of_its_log_beneath_the_mount_point() {
    let mut world = World::found(CITIZENS, 600, 0);
    let Some(disk) = Disk::take(&world, "data/log") else { return };
    let mounted = disk.mount(&world, "data/log");
    world.start_all().await;
    world.kill(0);
    drop(mounted);
    shell(&world, 0, &format!("cp -a {}/. data/log", disk.folder.path().display()));
    is_refused(&mut world).await;
    let onto_itself = bind(&path(&world, "data/log"), &path(&world, "data/log"));
    is_refused(&mut world).await;
    drop(onto_itself);
    let _mounted = disk.mount(&world, "data/log");
    world.start(0);
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_state_folder_knows_the_logs_disk_if_the_keys_folder_is_read_only() {
    let mut world = World::found(CITIZENS, 600, 0);
    let Some(disk) = Disk::take(&world, "data/log") else { return };
    fs::create_dir(path(&world, "data/archive")).unwrap();
    let log = tempfile::NamedTempFile::new().unwrap();
    std::os::unix::fs::symlink(log.path(), path(&world, "log")).unwrap();
    let (home, state) = (world.nodes[0].folder.clone(), Disk::take(&world, "data/state").unwrap());
    let _read_only =
        Mount::at(&home, &["--bind", "--make-private", "-oro", home.to_str().unwrap()]);
    let (mounted, _state) = (disk.mount(&world, "data/log"), state.mount(&world, "data/state"));
    world.start(0);
    until("a start", async || world.nodes[0].report().await).await;
    world.kill(0);
    drop(mounted);
    // As in a container, whose volume takes writes although its disk is away.
    let bare = tempfile::tempdir().unwrap();
    let _bound = bind(bare.path(), &path(&world, "data/log"));
    is_refused(&mut world).await;
    assert_eq!(files_under(bare.path()), [] as [PathBuf; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_start_after_an_upgrade_begins_no_log_beside_the_state_of_an_earlier_run() {
    let mut world = World::found(CITIZENS, 600, 0);
    label_as_of(&world, "state", 2);
    shell(&world, 0, "mv data/log disk && mkdir data/log");
    is_refused(&mut world).await;
    shell(&world, 0, "mv --no-target-directory disk data/log");
    world.start_all().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reboot_may_renew_the_states_disk_and_the_one_that_holds_the_archives_mount_point() {
    let mut world = World::found(CITIZENS, 600, 0);
    let Some(archive) = Disk::new() else { return };
    world.nodes[0].archive = "run/media/archive".into();
    let boot = |world: &World| {
        let fresh = ["run", "data/state"].map(|it| Mount::of_memory(&path(world, it), "128m"));
        (archive.mount(world, "run/media"), fresh)
    };
    let mounted = boot(&world);
    world.start_all().await;
    until("the tag", async || world.key_note(0, "tag")).await;
    world.kill(0);
    drop(mounted);
    is_refused(&mut world).await;

    let _mounted = boot(&world);
    world.start(0);
    world.recovers(0).await;
    archives_tick_1(&world, "run/media/archive").await;
    assert_eq!(world.nodes[0].report().await.unwrap().archive_error, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_whose_mount_is_dead_keeps_no_witness_down() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.nodes[0].archive = "mount/archive".into();
    let Ok(server) = fs::File::options().read(true).write(true).open("/dev/fuse") else { return };
    let options = "-ofd=0,rootmode=40755,user_id=0,group_id=0";
    fs::create_dir(path(&world, "mount")).unwrap();
    let mut mount = Command::new("mount");
    mount.args(["-i", "-tfuse", options, "history"]).arg(path(&world, "mount"));
    if !mount.stdin(server).status().is_ok_and(|status| status.success()) {
        return println!("skipped: cannot mount FUSE");
    }
    // That closes the server's end.
    drop(mount);
    let dead = Mount::made_at(&path(&world, "mount"));
    (0..4).for_each(|id| world.start(id));
    let signs = async || {
        let report = world.nodes[0].report().await?;
        (report.status.attested.0 > 0 && report.archive_error.is_some()).then_some(())
    };
    until("a signature beside a failing archive", signs).await;
    drop(dead);
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_the_key_beneath_its_mount_point_keeps_no_note_from_the_true_disk() {
    let mut world = World::found(CITIZENS, 600, 0);
    let Some(disk) = Disk::new() else { return };
    shell(&world, 0, "mkdir keys && cp -a witness.key .last-run* keys");
    shell(&world, 0, &format!("cp -a keys/. {}", disk.folder.path().display()));
    world.nodes[0].key = "keys/witness.key";
    let mounted = disk.mount(&world, "keys");
    world.start_all().await;
    let noted_in = |folder: &Path| {
        let mut files = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        let note = files.find(|it| it.extension().is_some_and(|it| it == "tick"))?;
        fs::read_to_string(note).ok()?.trim().parse::<u64>().ok()
    };
    let first = until("a note", async || noted_in(disk.folder.path())).await;

    drop(mounted);
    for folder in [&path(&world, "keys"), disk.folder.path()] {
        until("later notes", async || noted_in(folder).filter(|&it| it > first + 5)).await;
    }
    let lag = async || world.nodes[0].metric("key_note_lag_seconds").await.filter(|&it| it > 2.0);
    until("the lag", lag).await;

    world.kill(0);
    is_refused(&mut world).await;
    let (keys, flags) = (path(&world, "keys"), ["--bind", "--make-private", "-oro"]);
    let read_only = Mount::at(&keys, &[&flags[..], &[keys.to_str().unwrap()]].concat());
    is_refused(&mut world).await;
    drop(read_only);
    let mounted = disk.mount(&world, "keys");
    world.start(0);
    world.recovers(0).await;

    world.kill(0);
    drop(mounted);
    let give_up = "hollowmere reopen give-up-folders --key keys/witness.key";
    let _ = reopening::shell(&world, 0, give_up, &[]);
    world.start(0);
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_without_any_note_begins_no_log_beneath_a_mount_point_that_the_system_lists() {
    let world = World::found(CITIZENS, 600, 0);
    let Some(_away) = Disk::take(&world, "data") else { return };
    // The list is replaced only for this shell.
    let script = r#"rm -f .last-run.*; echo "none $(pwd -P)/data tmpfs nofail" > fstab
        unshare --mount sh -c 'mount --bind fstab /etc/fstab &&
            hollowmere witness --key witness.key --until-stdin-closes </dev/null' 2>&1"#;
    let said = reopening::shell(&world, 0, script, &[]).unwrap_or_else(|it| it);
    assert!(said.contains(NOT_MOUNTED) && files_under(&path(&world, "data")).is_empty(), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_starts_below_a_folder_that_the_system_binds_onto_itself() {
    let world = World::found(CITIZENS, 600, 0);
    let script = r#"rm -rf .last-run.* data/log; echo "$(pwd -P)/data $(pwd -P)/data none bind" > fstab
        unshare --mount sh -c 'mount --bind fstab /etc/fstab && mount --bind data data &&
            hollowmere witness --key witness.key --until-stdin-closes </dev/null' 2>&1"#;
    let said = reopening::shell(&world, 0, script, &[]).unwrap_or_else(|it| it);
    assert!(!said.contains(NOT_MOUNTED), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_may_lie_on_a_new_volume_of_the_same_device_at_each_start() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.nodes[0].key = "keys/witness.key";
    (1..4).for_each(|id| world.start(id));
    for volume in &[(); 2].map(|()| tempfile::tempdir().unwrap()) {
        let volume = volume.path().to_str().unwrap();
        shell(&world, 0, &format!("cp -a witness.key {volume}"));
        let Some(_mounted) = Mount::at(&path(&world, "keys"), &["--bind", volume]) else { return };
        world.start(0);
        world.recovers(0).await;
        world.kill(0);
    }
}
