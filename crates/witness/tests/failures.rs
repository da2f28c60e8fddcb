//! A part of a witness fails on one thread while another is at work. The simulator has only one.

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, tokio as runtime};
use hollowmere_history::Archive;
use hollowmere_host::time::Monotonic;
use hollowmere_network::{Channel, Inbox, Outbox, To};
use hollowmere_rules::Hollowmere;
use hollowmere_state::Threads;
use hollowmere_testing::{MemoryDisk, TestCommittee, Town};
use hollowmere_witness::{Config, PhaseLabel, Role};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Duration, SystemTime},
};

/// Holds the witness's loop in its first message, until ordering has failed in a send of its own.
#[derive(Default)]
struct Trap {
    is_holding: AtomicBool,
    has_sprung: AtomicBool,
}

impl Outbox for Trap {
    fn send(&self, _: To, channel: Channel, _: Bytes) {
        if channel == Channel::Attestations && !self.is_holding.swap(true, SeqCst) {
            tokio::task::block_in_place(|| {
                while !self.has_sprung.load(SeqCst) {
                    thread::sleep(Duration::from_millis(10));
                }
                // Time for the panic to unwind.
                thread::sleep(Duration::from_millis(500));
            });
        } else if channel == Channel::Cuts && self.is_holding.load(SeqCst) {
            assert!(self.has_sprung.swap(true, SeqCst), "ordering fails, as it should here");
        }
    }
}

#[test]
fn a_witness_stops_for_good_if_ordering_panics_while_its_loop_is_at_work() {
    let (params, disk) = (Town::params(100, 1), Arc::new(MemoryDisk::default()));
    let roots = hollowmere_testing::found(&params, Some(disk.clone()), &Threads::ONE).unwrap();
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let TestCommittee { founding, keys } = TestCommittee::new(4, now_ms, params, roots);
    let (key, outbox, inbox) = (keys[0].clone(), Arc::new(Trap::default()), Inbox::new(4));
    let role = Role::Witness { key, outbox, inbox };
    let config = Config::new(founding, &Hollowmere, role, disk, Archive::memory(), Threads::ONE);

    // The runtime begins by syncing this file system, which on a disk waits for every program's writes.
    let log = tempfile::tempdir_in("/dev/shm").unwrap();
    let settings = runtime::Config::new().with_storage_directory(log.path());
    let (sender, stopped) = mpsc::channel();
    // A runtime with a task that never yields would not end, and neither would the test.
    thread::spawn(move || {
        runtime::Runner::new(settings.with_catch_panics(true)).start(|context| async move {
            let mut status =
                hollowmere_witness::start(Monotonic::new(context.child("node")), config)
                    .watch_status();
            status.wait_for(|status| matches!(status.phase, PhaseLabel::Stopped(_))).await.unwrap();
            // A restart would come after one second.
            context.sleep(Duration::from_secs(2)).await;
            let status = status.borrow();
            assert!(matches!(status.phase, PhaseLabel::Stopped(_)) && status.restarts == 0);
        });
        sender.send(())
    });
    stopped.recv_timeout(Duration::from_secs(30)).expect("it hangs");
}
