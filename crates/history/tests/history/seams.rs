//! However ticks of two branches come to lie side by side, the fork is reported.

use super::archive::segments;
use super::cold::Bucket;
use super::*;
use commonware_runtime::{Handle, Spawner};
use futures::FutureExt;

/// They part at tick 9.
fn branches() -> [Arc<Chain>; 2] {
    [Chain::new(30, |_| 1), Chain::new(30, |tick| 1 + u32::from(tick == 9))]
}

async fn copy(chain: &Chain, ticks: RangeInclusive<u64>, archive: &Archive) {
    let mut writer = archive.write(&chain.committee.founding);
    for tick in ticks {
        writer.push(&chain.at(tick)).await.unwrap();
    }
    writer.finish().await.unwrap();
}

/// Its scrub begins after 3,000 s. It ends with the returned task.
async fn start(context: &Context, chain: &Chain, archive: &Archive) -> (History, Handle<()>) {
    let config = Config { scrub_pause: Duration::from_secs(3_000), ..chain.config("a", archive) };
    let (sender, opened) = tokio::sync::oneshot::channel();
    let task = context.child("life").spawn(|context| async move {
        let _ = sender.send(History::open(context.child("history"), config).await.unwrap());
        std::future::pending().await
    });
    (opened.await.unwrap(), task)
}

fn fork_of(history: &History) -> Option<[u64; 2]> {
    history.fork().now_or_never().map(|evidence| evidence.map(|it| it.tick().0))
}

#[test]
fn a_neighbour_that_could_not_be_read_is_compared_later_and_also_after_a_restart() {
    for restarts in [false, true] {
        let [ours, theirs] = branches();
        simulate(|context| async move {
            let bucket = Bucket::default();
            let archive = Archive::new(bucket.clone());
            copy(&ours, 1..=10, &archive).await;
            *bucket.cold.lock() = segments(&archive).await;
            let (mut history, task) = start(&context, &ours, &archive).await;
            theirs.append(&history, 21..=30).await;
            let peer = theirs.open(&context, "peer", &Archive::memory()).await;
            theirs.append(&peer, 1..=30).await;
            history.mend_from(&peers_of(&[peer]));
            seconds(&context, 20).await;
            assert_eq!((history.status().missing_ticks, fork_of(&history)), (Some(0), None));
            if restarts {
                task.abort();
                seconds(&context, 1).await;
                history = start(&context, &ours, &archive).await.0;
                history.mend_from(&peers_of(&[]));
            }
            bucket.cold.lock().clear();
            seconds(&context, 60).await;
            assert_eq!(fork_of(&history), Some([10, 11]));
        });
    }
}

#[test]
fn segments_that_are_copied_into_a_hole_are_compared_with_their_neighbours() {
    for (is_ours, ticks, seam) in [(false, 11..=20, 10), (true, 11..=20, 20), (false, 5..=25, 10)] {
        let [ours, theirs] = branches();
        simulate(|context| async move {
            let archive = Archive::memory();
            let (history, _task) = start(&context, &ours, &archive).await;
            ours.append(&history, 1..=10).await;
            theirs.append(&history, 21..=30).await;
            history.mend_from(&peers_of(&[]));
            seconds(&context, 5).await;
            copy(if is_ours { &ours } else { &theirs }, ticks, &archive).await;
            seconds(&context, 30).await;
            assert_eq!(fork_of(&history), Some([seam, seam + 1]));
        });
    }
}

#[test]
fn the_scrub_finds_a_mixture_that_was_copied_in_during_a_stop() {
    for is_mixed in [false, true] {
        let [ours, theirs] = branches();
        simulate(|context| async move {
            let archive = Archive::memory();
            copy(if is_mixed { &ours } else { &theirs }, 1..=15, &archive).await;
            copy(&theirs, 12..=20, &archive).await;
            let (history, _task) = start(&context, &ours, &archive).await;
            theirs.append(&history, 21..=30).await;
            history.mend_from(&peers_of(&[]));
            seconds(&context, 3_030).await;
            assert_eq!(fork_of(&history), is_mixed.then_some([15, 16]));
        });
    }
}

#[test]
fn a_log_of_another_branch_is_reported_and_never_joins_the_archive_under_any_name() {
    for archived in [1..=20, 5..=12, 15..=30] {
        let [ours, theirs] = branches();
        simulate(|context| async move {
            let archive = Archive::memory();
            copy(&ours, archived.clone(), &archive).await;
            let before = segments(&archive).await;
            let (history, task) = start(&context, &ours, &archive).await;
            theirs.append(&history, 1..=20).await;
            task.abort();
            seconds(&context, 1).await;
            // A start seals the log.
            let (history, _task) = start(&context, &ours, &archive).await;
            seconds(&context, 10).await;
            assert_eq!(fork_of(&history), Some([20.min(*archived.end()); 2]));
            assert_eq!(segments(&archive).await, before);
            assert_eq!(theirs.absent(&history, 1..=20).await, NONE);
        });
    }
}

#[test]
fn ticks_that_only_the_archive_has_are_held_and_served_and_compared_with_the_log() {
    for is_forked in [false, true] {
        let [ours, theirs] = branches();
        simulate(|context| async move {
            let (archive, founding) = (Archive::memory(), &ours.committee.founding);
            copy(&ours, 11..=30, &archive).await;
            let (history, _task) = start(&context, &ours, &archive).await;
            if is_forked { &theirs } else { &ours }.append(&history, 1..=10).await;
            let record = archive.newest_after(history.newest(), founding).await.record.unwrap();
            history.reach_into_archive(&record).await;
            history.mend_from(&peers_of(&[]));
            seconds(&context, 10).await;
            assert_eq!(fork_of(&history), is_forked.then_some([10, 11]));
            assert_eq!(
                [history.newest_logged(), history.held_through(Tick(0))],
                [10, 30].map(Tick)
            );
            let peer = ours.open(&context, "peer", &Archive::memory()).await;
            let mut fetch: hollowmere_history::Fetch = peer.fetch(&peers_of(&[history]), Tick(30));
            assert_eq!(fetch.next().await, ours.at(30));
        });
    }
}
