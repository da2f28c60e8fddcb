//! Rot is found and mended, however often the node restarts and whatever else it has to do.

use super::archive::{
    copy_into, edit, overwrite_and_keep_size_and_time, questions_until_whole, segments,
};
use super::errors::bucket_in;
use super::*;
use commonware_runtime::{Handle, Spawner};
use hollowmere_history::whole_through;
use object_store::ObjectStoreExt;

async fn start(context: &Context, config: Config, peers: &Peers) -> (History, Handle<()>) {
    let (sender, opened) = futures::channel::oneshot::channel();
    let task = context.child("run").spawn(|context| async move {
        let _ = sender.send(History::open(context.child("history"), config).await.unwrap());
        std::future::pending().await
    });
    let history = opened.await.unwrap();
    history.mend_from(peers);
    (history, task)
}

#[test]
fn the_scrub_goes_on_where_it_was_before_a_restart() {
    let chain = Chain::new(100, |_| 100);
    simulate(|context| async move {
        let archive = Archive::memory();
        for first in (1..=100).step_by(5) {
            chain.write_plain(&archive, first..=first + 4).await;
        }
        let last = segments(&archive).await.pop().unwrap();
        edit(&archive, &last, |bytes| bytes[1_000] ^= 1).await;
        // A pass takes over 300 s, and each run scrubs for 60 s.
        let config = Config { scrub_bytes_per_s: 3_000, ..chain.config("a", &archive) };
        for _ in 0..10 {
            let task = start(&context, config.clone(), &peers_of(&[])).await.1;
            seconds(&context, 120).await;
            task.abort();
            seconds(&context, 1).await;
        }
        assert!(archive.store().head(&last).await.is_err(), "the damage was never found");
    });
}

#[test]
fn rot_that_was_found_is_not_forgotten_at_a_kill() {
    let (chain, folder) = (Chain::new(100, |_| 1), tempfile::tempdir().unwrap());
    simulate(|context| async move {
        let file = copy_into(&chain, folder.path()).await;
        let scrub_pause = Duration::from_secs(3_000);
        let config = Config { scrub_pause, ..chain.config("a", &bucket_in(folder.path())) };
        let (history, task) = start(&context, config.clone(), &peers_of(&[])).await;
        chain.append(&history, 61..=100).await;
        let holder = peers_of(std::slice::from_ref(&history));
        assert!(questions_until_whole(&context, &holder).await.is_some());
        seconds(&context, 5).await;
        overwrite_and_keep_size_and_time(&file);
        assert_ne!(chain.absent(&history, 1..=60).await, NONE);
        seconds(&context, 1).await;
        task.abort();
        seconds(&context, 1).await;

        let (history, _task) = start(&context, config, &peers_of(&[])).await;
        let holder = peers_of(&[history]);
        for _ in 0..30 {
            seconds(&context, 1).await;
            assert_ne!(whole_through(&holder, 0).await, Some(Tick(100)));
        }
    });
}

#[test]
fn a_long_filling_does_not_keep_a_damaged_segment_waiting() {
    let chain = Chain::new(1_000, |_| 1);
    simulate(|context| async move {
        let (archive, peer) =
            (Archive::memory(), chain.open(&context, "peer", &Archive::memory()).await);
        chain.append(&peer, 1..=1_000).await;
        chain.write_plain(&archive, 991..=999).await;
        let segment = segments(&archive).await.remove(0);
        let config = Config { mend_bytes_per_s: 3_000, ..chain.config("a", &archive) };
        let (history, _task) = start(&context, config, &peers_of(&[peer])).await;
        chain.append(&history, 1_000..=1_000).await;
        seconds(&context, 10).await;
        edit(&archive, &segment, |bytes| bytes[1_000] ^= 1).await;
        seconds(&context, 700).await;
        assert_eq!(chain.absent(&history, 991..=999).await, NONE);
        assert!(history.status().missing_ticks > Some(0), "the filling has ended already");
    });
}
