//! No bug that a stranger's packets could reach keeps a witness from starting again.

use std::{fs, process::Command};

use crate::{
    ending::end_of,
    room::can_trace,
    world::{World, until},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_panic_in_a_thread_that_reads_handshakes_costs_only_a_restart() {
    if !can_trace() {
        return;
    }
    let mut world = World::found(100, 600, 0);
    world.start_all().await;
    for name in ["followers", "links"] {
        let process = world.nodes[0].process_id();
        let mut threads = fs::read_dir(format!("/proc/{process}/task")).unwrap().flatten();
        let thread = threads.find(|thread| {
            fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it.trim() == name)
        });
        // Both threads panic if they cannot wait for their sockets.
        let mut strace = Command::new("strace");
        strace.args(["-qq", "-o/dev/null", "-einject=/epoll_p?wait:error=EBADF", "-p"]);
        let mut strace = strace.arg(thread.unwrap().file_name()).spawn().unwrap();
        until("the end of the process", async || strace.try_wait().unwrap()).await;
        until("its exit", async || end_of(process)).await;
        assert!(world.nodes[0].has_logged(&format!("thread '{name}'")));
        world.kill_unless_ended(0);
        world.start(0);
        world.recovers(0).await;
    }
}
