//! What the operator's tools say and do while a witness's disk takes no writes, and afterwards.

use std::fs;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::{
    CITIZENS, reopening,
    room::{can_trace, traced_start},
    world::{World, until},
};

fn limit_files(world: &World, bytes_max: Option<u64>) {
    let (process, usual) = (world.nodes[0].process_id(), getrlimit(Resource::Fsize));
    let limit = Rlimit { current: bytes_max.or(usual.current), ..usual };
    prlimit(Pid::from_raw(process as i32), Resource::Fsize, limit).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_error_of_a_disk_that_takes_no_writes_until_the_witness_is_back() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.writes_may_fail = true;
    world.start_all().await;
    limit_files(&world, Some(0));
    let status = || reopening::shell(&world, 0, "hollowmere status", &[]).ok();
    let said = until("its writes to fail", async || {
        (world.nodes[0].report().await?.status.restarts > 1).then_some(())?;
        status().filter(|it| it.contains("is opening"))
    })
    .await;
    assert!(said.contains("\ndisk ") && said.contains("\nnext "), "{said}");
    assert!(!said.contains("reading its disk") && !said.contains("\nsigning "), "{said}");
    limit_files(&world, None);
    world.recovers(0).await;
    assert_eq!(world.nodes[0].report().await.unwrap().status.disk_error(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reserve_for_which_a_start_had_no_room_is_taken_once_there_is() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.writes_may_fail = true;
    // Just under 2 MiB.
    world.environment.push(("FILE_BLOCKS_MAX".into(), "4095".into()));
    world.start(0);
    world.environment.clear();
    let has_reserve = |world: &World| {
        let open = fs::read_dir(format!("/proc/{}/fd", world.nodes[0].process_id())).unwrap();
        open.flatten().any(|it| fs::metadata(it.path()).is_ok_and(|it| it.len() == 2 << 20))
    };
    until("its start", async || world.nodes[0].report().await).await;
    assert!(!has_reserve(&world));
    limit_files(&world, None);
    (1..4).for_each(|id| world.start(id));
    until("the reserve", async || has_reserve(&world).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_is_given_up_without_room_for_a_new_note() {
    if !can_trace() {
        return;
    }
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    let node = &world.nodes[0];
    let note = node.folder.join("data/log/.last-run.mounts");
    let point = node.folder.canonicalize().unwrap().join("data/archive");
    fs::write(&note, serde_json::json!({ point.to_str().unwrap(): 1 }).to_string()).unwrap();
    let script =
        "strace -fo/dev/null -einject=/^rename:error=ENOSPC hollowmere reopen give-up-folders";
    reopening::shell(&world, 0, script, &[]).unwrap();
    assert_eq!(fs::read_to_string(note).unwrap().trim(), "{}");
}

#[test]
fn a_start_that_nobody_watches_is_made_again_if_it_cannot_read_the_settings() {
    if !can_trace() {
        return;
    }
    let world = World::found(CITIZENS, 600, 0);
    let settings = world.nodes[0].folder.canonicalize().unwrap().join("hollowmere.toml");
    fs::write(&settings, "threads = 2").unwrap();
    let fault = ["-etrace=read", "-einject=read:error=EIO", "-P", settings.to_str().unwrap()];
    let mut options = fault.map(String::from).to_vec();
    assert_eq!(traced_start(&world, &options).0, Some(1), "a person is told at once");
    options.push("-EHOLLOWMERE_STARTED_AFRESH=1".into());
    let (status, said) = traced_start(&world, &options);
    assert!(status == Some(0) && said.contains("is made again"), "{said}");
}
