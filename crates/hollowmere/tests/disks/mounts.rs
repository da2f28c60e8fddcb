//! A witness starts without a disk that it had, or finds another folder in its archive's place.
//! Each disk is a bind mount within one device.

use std::path::{Path, PathBuf};

use hollowmere::node::folder::{NOT_MOUNTED, files_under};
use hollowmere_witness::reopening::Source;

use crate::{
    CITIZENS,
    passing::shell,
    reopening::{self, is_advised, step},
    room::Mount,
    world::{FOLLOWER, WITNESSES, World, until},
};

fn mount(world: &World, disk: &Path, folder: &str) -> Option<Mount> {
    Mount::at(&world.nodes[0].folder.join(folder), &["--bind", disk.to_str().unwrap()])
}

async fn has_tags(world: &World) {
    until("the tag", async || world.key_note(0, "tag")).await;
}

/// Witness 0 has signed with its archive on `disk`, and is down now.
async fn world_without_the_archives_disk(disk: &Path, has_old_copy: bool) -> Option<World> {
    let mut world = World::found(CITIZENS, 600, 0);
    let mounted = mount(&world, disk, "data/archive")?;
    world.start_all().await;
    has_tags(&world).await;
    world.kill(0);
    drop(mounted);
    if has_old_copy {
        shell(&world, 0, &format!("cp -a {}/. data/archive", disk.display()));
    }
    Some(world)
}

async fn signs_beside_a_failing_archive(world: &World) {
    let (node, due) = (&world.nodes[0], world.founding.tick_at(std::time::SystemTime::now()));
    until("a signature", async || (node.report().await?.status.attested > due + 5).then_some(()))
        .await;
    until("the alarm", async || {
        node.metric("history_archive_failing").await.filter(|&it| it == 1.0)
    })
    .await;
}

/// A start seals the log's last file.
async fn archives_tick_1(world: &World) {
    has_tick_1_archived(world, 0).await;
}

async fn has_tick_1_archived(world: &World, id: usize) {
    let verify = "hollowmere verify --from data/archive --tick 1";
    until("the archive", async || reopening::shell(world, id, verify, &[]).ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_starts_without_its_archives_disk_signs_and_writes_nothing_beneath_it() {
    for has_old_copy in [false, true] {
        let disk = tempfile::tempdir().unwrap();
        let Some(mut world) = world_without_the_archives_disk(disk.path(), has_old_copy).await
        else {
            return;
        };
        let beneath = world.nodes[0].files("archive");
        world.start(0);
        signs_beside_a_failing_archive(&world).await;
        assert_eq!(world.nodes[0].files("archive"), beneath, "it wrote beneath the mount point");
        let _mounted = mount(&world, disk.path(), "data/archive");
        archives_tick_1(&world).await;
    }
}

/// Witness 0 starts without its archive's disk, once `hide` has hidden that.
async fn waits_for_the_disk_after<T>(hide: impl FnOnce(&World) -> T) {
    let disk = tempfile::tempdir().unwrap();
    let Some(mut world) = world_without_the_archives_disk(disk.path(), false).await else { return };
    let _hidden = hide(&world);
    world.start(0);
    signs_beside_a_failing_archive(&world).await;
    assert_eq!(world.nodes[0].files("archive"), [] as [PathBuf; 0]);
    let status = reopening::shell(&world, 0, "hollowmere status", &[]).unwrap_or_else(|it| it);
    assert!(status.contains(NOT_MOUNTED) && !status.contains("all is well"), "{status}");
    let _mounted = mount(&world, disk.path(), "data/archive");
    archives_tick_1(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bare_mount_point_that_a_container_binds_is_no_disk() {
    let archive = |world: &World| world.nodes[0].folder.join("data/archive");
    waits_for_the_disk_after(|world| mount(world, &archive(world), "data/archive")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_knows_the_archives_disk_if_the_keys_folder_took_no_note() {
    waits_for_the_disk_after(|world| shell(world, 0, "rm .last-run.mounts")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_start_after_an_upgrade_takes_no_empty_folder_for_the_archive() {
    waits_for_the_disk_after(|world| {
        shell(world, 0, "rm -f .last-run.mounts data/log/.last-run.mounts");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_it_in_a_container_whose_keys_folder_took_no_tag() {
    waits_for_the_disk_after(|world| {
        shell(world, 0, "rm .last-run.mounts .last-run-*.tag data/log/.last-run.mounts");
        mount(world, &world.nodes[0].folder.join("data/archive"), "data/archive")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_a_follower_unless_it_is_too_young_to_have_archived_anything() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start(FOLLOWER);
    world.start_all().await;
    world.recovers(FOLLOWER).await;
    let upgrade = |world: &mut World, meanwhile: &str| {
        world.kill(FOLLOWER);
        shell(world, FOLLOWER, "rm -f .last-run.mounts data/log/.last-run.mounts");
        shell(world, FOLLOWER, meanwhile);
        world.start(FOLLOWER);
    };
    upgrade(&mut world, "rm -r data/archive");
    has_tick_1_archived(&world, FOLLOWER).await;
    world.recovers(FOLLOWER).await;

    upgrade(&mut world, "mv data/archive disk && mkdir data/archive");
    let node = &world.nodes[FOLLOWER];
    let error = until("the alarm", async || {
        assert_eq!(node.files("archive"), [] as [PathBuf; 0], "it wrote beneath the mount point");
        node.report().await?.archive_error
    });
    assert!(error.await.contains(NOT_MOUNTED));
    shell(&world, FOLLOWER, "mv --no-target-directory disk data/archive");
    until("the archive", async || node.report().await?.archive_error.is_none().then_some(())).await;
    world.recovers(FOLLOWER).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_link_into_an_absent_disk_is_named_and_only_the_log_s_keeps_a_witness_down() {
    let mut world = World::found(CITIZENS, 600, 0);
    shell(&world, 0, "mkdir -p mount 'disk/a 1%' && ln -s '../mount/a 1%' data/archive");
    world.start(0);
    (1..4).for_each(|id| world.start(id));
    signs_beside_a_failing_archive(&world).await;
    for command in ["hollowmere status", "hollowmere doctor"] {
        let said = reopening::shell(&world, 0, command, &[]).unwrap_or_else(|it| it);
        assert!(said.contains("/mount/a 1%, which is not there; mount its disk"), "{said}");
    }
    world.kill(0);
    world.start(0);
    signs_beside_a_failing_archive(&world).await;
    // This fails if anything was made beneath the mount point.
    shell(&world, 0, "mv --no-target-directory disk mount");
    archives_tick_1(&world).await;

    world.kill(0);
    shell(&world, 0, "mv data/log log-disk && ln -s ../away/log data/log");
    let said = reopening::shell(&world, 0, "hollowmere witness", &[]).unwrap_err();
    assert!(said.contains("/away/log, which is not there; mount its disk"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_has_moved_out_expects_none_of_that_machines_disks() {
    let disk = tempfile::tempdir().unwrap();
    let Some(mut world) = world_without_the_archives_disk(disk.path(), true).await else { return };
    reopening::shell(&world, 0, "hollowmere move-out", &[]).unwrap();
    world.start(0);
    archives_tick_1(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_witness_goes_on_without_an_archives_disk_that_is_given_up() {
    let disk = tempfile::tempdir().unwrap();
    let Some(mut world) = world_without_the_archives_disk(disk.path(), false).await else { return };
    world.start(0);
    signs_beside_a_failing_archive(&world).await;
    step(&world, 0, "give-up-folders", &[]).unwrap();
    archives_tick_1(&world).await;
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_is_mounted_over_the_archive_is_listed_and_filled() {
    let (disk, mut world) = (tempfile::tempdir().unwrap(), World::found(CITIZENS, 600, 0));
    world.start_all().await;
    world.kill(0);
    world.start(0);
    archives_tick_1(&world).await;
    let Some(_mounted) = mount(&world, disk.path(), "data/archive") else { return };
    archives_tick_1(&world).await;
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_start_begins_a_log_on_a_bare_mount_point_until_its_disk_is_given_up() {
    let (disk, mut world) = (tempfile::tempdir().unwrap(), World::found(CITIZENS, 600, 0));
    shell(&world, 0, &format!("mv data/* {}", disk.path().display()));
    let Some(mounted) = mount(&world, disk.path(), "data") else { return };
    world.start_all().await;
    world.kill(0);
    drop(mounted);

    world.start(0);
    let node = &world.nodes[0];
    until("the refusal", async || {
        assert_eq!(
            files_under(&node.folder.join("data")),
            [] as [PathBuf; 0],
            "it began a second log"
        );
        node.has_logged("if it is lost for good, run `hollowmere reopen give-up-folders`")
            .then_some(())
    })
    .await;
    world.kill_unless_ended(0);
    step(&world, 0, "give-up-folders", &[]).unwrap();
    world.start(0);
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_returns_after_it_was_given_up_in_a_halt_is_not_missing() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    has_tags(&world).await;
    WITNESSES.for_each(|id| world.kill(id));
    shell(&world, 0, "mv data/archive unmounted");
    world.start(0);
    let missing = async |world: &World| Some(world.nodes[0].report().await?.reopening.missing);
    until("the loss", async || missing(&world).await.filter(|it| it == &[Source::Archive])).await;
    step(&world, 0, "give-up-folders", &[]).unwrap();
    until("its tag", async || world.nodes[0].files("archive/witnesses").pop()).await;

    world.kill(0);
    shell(&world, 0, "rm -r data/archive && mv unmounted data/archive");
    (0..2).for_each(|id| world.start(id));
    is_advised(&world, 0, "wait until 3 witnesses reach each other").await;
    assert_eq!(missing(&world).await, Some(Vec::new()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_begins_anew_on_each_scratch_volume_of_the_same_device() {
    let mut world = World::found(CITIZENS, 600, 0);
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    shell(&world, 0, &format!("cp -a data/state/. {}", first.path().display()));
    let Some(mounted) = mount(&world, first.path(), "data/state") else { return };
    world.start_all().await;
    has_tags(&world).await;
    world.kill(0);
    drop(mounted);
    let _mounted = mount(&world, second.path(), "data/state");
    world.start(0);
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_forgets_a_noted_disk_that_is_only_a_folder_bound_onto_itself() {
    let mut world = World::found(CITIZENS, 600, 0);
    (1..4).for_each(|id| world.start(id));
    // From elsewhere it counts as a disk, which gives the note that 0.2.0 wrote.
    shell(&world, 0, "mv data/state elsewhere && mkdir data/state");
    let steps = [
        ("elsewhere", "mv --no-target-directory elsewhere data/state"),
        ("data/state", "mv data/state lost"),
    ];
    for (source, next) in steps {
        let source = world.nodes[0].folder.join(source);
        let Some(bound) = mount(&world, &source, "data/state") else { return };
        world.start(0);
        world.recovers(0).await;
        world.kill(0);
        drop(bound);
        shell(&world, 0, next);
    }
    world.start(0);
    world.recovers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_a_service_unit_binds_onto_itself_is_noted_as_no_disk() {
    let mut world = World::found(CITIZENS, 600, 0);
    let state = world.nodes[0].folder.join("data/state");
    let Some(bound) = mount(&world, &state, "data/state") else { return };
    world.start_all().await;
    has_tags(&world).await;
    world.kill(0);
    drop(bound);
    shell(&world, 0, "mv data/state lost");
    world.start(0);
    world.recovers(0).await;
}
