mod beneath;
mod holes;
mod mounted;
mod swapped;

use super::*;
use crate::Role;
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use hollowmere_history::Archive;
use hollowmere_network::Peers;
use hollowmere_protocol::{Hash, Header, Inputs, Receipts, TickRecord};
use hollowmere_state::Threads;
use hollowmere_testing::{Fickle, MemoryDisk, TestCommittee};

#[test]
fn an_archive_that_reads_only_after_the_world_has_moved_on_is_still_compared() {
    deterministic::Runner::default().start(async |context| {
        let (committee, archive) = (TestCommittee::of(4), Archive::memory());
        let founding = committee.founding.clone();
        let first_tick = |entities| {
            let (inputs, receipts, first) =
                (Inputs::default(), Receipts::new([]), founding.first_header());
            let header = Header { tick: Tick(1), previous: first.state_hash(), entities, ..first };
            let header = Header { inputs: inputs.root(), receipts: receipts.root(), ..header };
            Arc::new(TickRecord::new(committee.certificate(header, 0..3), inputs, &receipts))
        };
        let role = Role::Follower { peers: Peers::new(0..0, |_, _, _| async { None }) };
        let disk = Arc::new(MemoryDisk::default());
        let config =
            Config::new(founding.clone(), &Fickle, role, disk, archive.clone(), Threads::ONE);
        let (disks, history) =
            Disks::open(&context, config.clone(), config.history, (Tick(0), true)).await.unwrap();
        disks.update(|it| it.archive.is_unread = true);
        history.append(first_tick(Hash([1; 32]))).await.unwrap();
        disks.settle(&context).await.unwrap();

        let mut writer = archive.write(&founding);
        writer.push(&first_tick(Hash([2; 32]))).await.unwrap();
        writer.finish().await.unwrap();
        let _ = context
            .timeout(2 * LONG_PAUSE, disks.clone().tend_archive(context.child("tend")))
            .await;
        let compare = disks.clone().compare_with_history(context.child("compare"));
        let _ = context.timeout(2 * LONG_PAUSE, compare).await;
        assert!(disks.known.lock().fork().is_some());
    });
}
