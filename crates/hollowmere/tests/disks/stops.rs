//! SIGTERM and SIGINT end a node with status 0, whatever it is doing.

use std::{fs, thread, time::Duration};

use rustix::process::Signal;

use crate::{
    CITIZENS,
    passing::shell,
    world::{World, until},
};

/// Until it has a second thread. Before the program's first instruction, a signal kills any process.
fn has_begun(world: &World) {
    let threads = format!("/proc/{}/task", world.nodes[0].process_id());
    while fs::read_dir(&threads).unwrap().count() < 2 {
        thread::yield_now();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stop_is_clean_at_every_moment_of_a_start() {
    let mut world = World::found(CITIZENS, 600, 0);
    for step in 0..40 {
        fs::write(world.nodes[0].folder.join("log"), "").unwrap();
        world.start(0);
        has_begun(&world);
        // The links make their first calls just after that line.
        while step % 2 == 1 && !world.nodes[0].has_logged("started") {
            assert!(crate::ending::end_of(world.nodes[0].process_id()).is_none());
            thread::yield_now();
        }
        thread::sleep(Duration::from_micros(500 * step));
        let ended = world.stop_with(0, if step % 4 < 2 { Signal::TERM } else { Signal::INT });
        assert!(ended.success(), "stop {step}: {ended}");
    }
    world.start_all().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stop_that_comes_as_a_witness_starts_afresh_ends_it_cleanly() {
    let mut world = World::found(CITIZENS, 600, 0);
    for step in 0..4 {
        fs::write(world.nodes[0].folder.join("log"), "").unwrap();
        world.start(0);
        until("a start", async || world.nodes[0].report().await).await;
        shell(&world, 0, &format!("mv data/state moved-{step}"));
        while !world.nodes[0].has_logged("program afresh") {
            assert!(crate::ending::end_of(world.nodes[0].process_id()).is_none());
            thread::sleep(Duration::from_micros(200));
        }
        thread::sleep(Duration::from_millis(step * step));
        let ended = world.stop_with(0, Signal::TERM);
        assert!(ended.success(), "stop {step}: {ended}");
    }
}
