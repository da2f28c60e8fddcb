//! Carries a download's requests to peers, and its checking and writing to blocking threads.

use super::{Shared, Snapshots};
use bytes::Bytes;
use commonware_macros::select;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use hollowmere_network::Peers;
use hollowmere_state::{
    Snapshot, World,
    catch_up::{Ask, AskId, Download, Unsaved, Wanted},
};
use std::{io, sync::Arc, time::Duration};

const POLL_EVERY: Duration = Duration::from_millis(100);
const LOG_EVERY: Duration = Duration::from_secs(5);
/// Few enough that the link does not fall idle while they are checked.
const ANSWERS_AT_ONCE: usize = 16;

enum Step {
    Going(Vec<Ask>, Option<Unsaved>),
    Finished(Box<Snapshot>),
}

/// Clears the progress however the download ends.
struct Running<'a>(&'a Shared);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        *self.0.progress.lock() = None;
    }
}

impl Snapshots {
    /// Brings `local`, which may be empty, old or wrong, to a certified tick, and checkpoints it.
    /// It keeps trying for as long as it takes, and fails only if the disk does.
    pub async fn download(
        &self,
        peers: &Peers,
        local: World,
        wanted: Wanted,
    ) -> io::Result<Snapshot> {
        let _running = Running(&self.0);
        let (tasks, shared, ids) = (&self.0.tasks, self.0.clone(), peers.ids().to_vec());
        let new = move || {
            Download::new(shared.founding.clone(), shared.store.clone(), local, &ids, wanted)
        };
        let mut download = tasks.blocking(new).await?;
        let (started_at, mut logged_at) = (tasks.now(), Duration::ZERO);
        let mut asked = FuturesUnordered::new();
        let mut saving: Option<BoxFuture<_>> = None;
        let mut answers = Vec::new();
        let snapshot = loop {
            let (shared, now, may_save) =
                (self.0.clone(), tasks.now() - started_at, saving.is_none());
            let arrived = std::mem::take(&mut answers);
            let work = move || (step(&shared, &mut download, arrived, now, may_save), download);
            let stepped;
            (stepped, download) = tasks.blocking(work).await?;
            let (asks, unsaved) = match stepped? {
                Step::Going(asks, unsaved) => (asks, unsaved),
                Step::Finished(snapshot) => break *snapshot,
            };
            for Ask { id, peer, request, patience } in asks {
                asked.push(
                    tasks.ask(peers, peer, &request, patience).map(move |answer| (id, answer)),
                );
            }
            if let Some(unsaved) = unsaved {
                saving = Some(tasks.blocking(|| unsaved.save()));
            } else if let Some(saved) = saving.as_mut().and_then(FutureExt::now_or_never) {
                saved??;
                saving = None;
            }
            if now >= logged_at + LOG_EVERY {
                logged_at = now;
                log(&download, now, "downloading a snapshot");
            }

            let mut ready =
                (&mut asked).chain(futures::stream::pending()).ready_chunks(ANSWERS_AT_ONCE);
            select! {
                arrived = ready.next() => answers = arrived.unwrap_or_default(),
                _ = tasks.sleep(POLL_EVERY) => {},
            }
        };
        drop(asked);
        // An unfinished checkpoint must not land on top of the finished one.
        if let Some(saving) = saving {
            saving.await??;
        }
        log(&download, tasks.now() - started_at, "downloaded a snapshot");
        let store = self.0.store.clone();
        let finish = move || {
            drop(download);
            store.checkpoint(snapshot.world(), snapshot.certified()).map(|()| snapshot)
        };
        tasks.blocking(finish).await?
    }
}

fn step(
    shared: &Arc<Shared>,
    download: &mut Download,
    answers: Vec<(AskId, Bytes)>,
    now: Duration,
    may_save: bool,
) -> io::Result<Step> {
    for (id, answer) in answers {
        download.handle_answer(id, &answer, now)?;
    }
    if let Some(snapshot) = download.poll_finished(now, &shared.threads) {
        return Ok(Step::Finished(Box::new(snapshot)));
    }
    *shared.progress.lock() = Some(download.progress(now));
    let unsaved = may_save.then(|| download.poll_unsaved(now)).flatten();
    Ok(Step::Going(download.poll_asks(now), unsaved))
}

fn log(download: &Download, now: Duration, message: &str) {
    let progress = download.progress(now);
    tracing::info!(
        tick = progress.tick,
        fetched_mb = progress.fetched_bytes / 1_000_000,
        left_mb = progress.left_bytes / 1_000_000,
        took_s = now.as_secs(),
        left_s = progress.left_s,
        rounds = progress.rounds,
        false_answers = progress.false_answers,
        "{message}"
    );
}
