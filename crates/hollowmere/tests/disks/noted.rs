//! A note of the disks that is out of date keeps no sound node down.

use std::fs;

use crate::{
    CITIZENS,
    held::{Disk, archives_tick_1, is_refused, label_as_of, path},
    passing::shell,
    reopening::{self, step},
    room::Mount,
    world::{World, until},
};

async fn starts(world: &mut World) {
    world.start(0);
    let node = &world.nodes[0];
    let has_started = async || {
        assert!(crate::ending::end_of(node.process_id()).is_none(), "it has refused to start");
        node.report().await
    };
    until("a start", has_started).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_that_was_lost_before_an_upgrade_can_be_given_up() {
    let mut world = World::found(CITIZENS, 600, 0);
    label_as_of(&world, "state", 2);
    shell(&world, 0, "rm -r data/log");
    is_refused(&mut world).await;
    step(&world, 0, "give-up-folders", &[]).unwrap();
    starts(&mut world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_returns_to_the_log_that_a_wrong_disk_hid() {
    let mut world = World::found(CITIZENS, 600, 0);
    let Some(wrong) = Disk::new() else { return };
    world.start_all().await;
    world.kill(0);
    let mounted = wrong.mount(&world, "data");
    starts(&mut world).await;
    world.kill(0);
    drop(mounted);
    starts(&mut world).await;
    world.recovers(0).await;
    archives_tick_1(&world, "data/archive").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_expects_no_disk_that_the_earlier_build_did_without() {
    let mut world = World::found(CITIZENS, 600, 0);
    label_as_of(&world, "log", 5);
    let log = path(&world, "data/log").canonicalize().unwrap();
    fs::write(path(&world, ".last-run.mounts"), format!("{{{log:?}: 1}}")).unwrap();
    starts(&mut world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_a_reboot_renewed_is_not_missed_afterwards() {
    let mut world = World::found(CITIZENS, 600, 0);
    let Some(archive) = Disk::new() else { return };
    world.nodes[0].archive = "run/first/archive".into();
    let boot = |world: &World| {
        let fresh = ["run", "data/state"].map(|it| Mount::of_memory(&path(world, it), "128m"));
        (archive.mount(world, "run/first"), fresh)
    };
    let mounted = boot(&world);
    world.start_all().await;
    until("the tag", async || world.key_note(0, "tag")).await;
    world.kill(0);
    drop(mounted);
    let _mounted = boot(&world);
    world.start(0);
    archives_tick_1(&world, "run/first/archive").await;

    let give_up = "hollowmere reopen give-up-folders --archive run/first/archive";
    let said = reopening::shell(&world, 0, give_up, &[]).unwrap_or_else(|it| it);
    assert!(!said.contains("expected") && !said.contains("Usage"), "{said}");
    world.kill(0);
    let second = Disk::new().unwrap();
    let _second = second.mount(&world, "run/second");
    shell(
        &world,
        0,
        "mkdir run/second/archive && cp -a run/first/archive/witnesses run/second/archive",
    );
    world.nodes[0].archive = "run/second/archive".into();
    world.start(0);
    archives_tick_1(&world, "run/second/archive").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_below_one_that_may_not_be_searched_can_be_locked() {
    let world = World::found(CITIZENS, 600, 0);
    // Root may search anything while it has these.
    let unprivileged = match rustix::process::geteuid().is_root() {
        true => "setpriv --bounding-set=-dac_override,-dac_read_search --inh-caps=-all",
        false => "",
    };
    let script = format!(
        "mkdir -p closed/home && cp -a witness.key founding.json data closed/home && cd closed/home
         trap 'chmod 700 ..' EXIT; chmod 0 ..; {unprivileged} hollowmere move-out"
    );
    reopening::shell(&world, 0, &script, &[]).unwrap();
}
