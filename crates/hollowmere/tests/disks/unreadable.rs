//! A state that cannot be read is set aside, by the witness or by its operator.

use std::fs;

use crate::{
    passing::{hide_checkpoint, shell, state_tick, stopped_world},
    world::until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unreadable_state_is_whole_after_the_world_has_gone_on_without_it() {
    let mut world = stopped_world(0).await;
    let last = state_tick(&world, 0);
    let reveal = hide_checkpoint(&world, 0);
    world.start_all().await;
    world.kill(0);
    // As docs/internals/state.md says.
    let put_back = r#"cd data/state/files && rm pages checkpoint-* &&
        for file in unreadable-1.*; do mv "$file" "${file#*.}"; done"#;
    shell(&world, 0, put_back);
    reveal();
    assert_eq!(state_tick(&world, 0), last);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unreadable_state_that_is_moved_aside_in_a_halt_needs_no_restart() {
    let mut world = stopped_world(0).await;
    let _ = hide_checkpoint(&world, 0);
    let folder = world.nodes[0].folder.clone();
    let pages = fs::read(folder.join("data/state/files/pages")).unwrap();
    world.start(0);
    let is_waiting = async || world.nodes[0].has_logged("the state cannot be read").then_some(());
    until("the wait", is_waiting).await;
    shell(&world, 0, "mv data/state moved");
    // The witness finds its folder gone before any peer is back.
    let has_failed = async || world.nodes[0].has_logged("No such file or directory").then_some(());
    until("the next try", has_failed).await;
    (1..3).for_each(|id| world.start(id));
    world.recovers(0).await;
    assert!(fs::read(folder.join("moved/files/pages")).unwrap() == pages);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn witnesses_whose_checkpoints_have_all_rotted_still_give_a_wiped_one_their_state() {
    let mut world = stopped_world(0).await;
    world.start_all().await;
    for node in &world.nodes[..3] {
        let mut checkpoints = node.files("state/files");
        checkpoints.retain(|it| it.to_string_lossy().contains("/checkpoint-"));
        assert!(!checkpoints.is_empty());
        checkpoints.iter().for_each(|it| fs::write(it, [0x5a; 4096]).unwrap());
    }
    world.wipe(3);
    world.start(3);
    world.recovers(3).await;
    assert!(world.nodes[3].has_logged("Downloading"));
}
