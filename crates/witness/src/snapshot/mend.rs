//! A page that the disk got wrong is fetched by its hash and written again.

use super::Snapshots;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use hollowmere_network::{
    Peers,
    fetcher::{Fetcher, Holds, Verdict},
};
use hollowmere_protocol::decode;
use hollowmere_state::{
    PageName, World,
    catch_up::{Answer, PAGES_PER_REQUEST, Request},
};
use std::{io, time::Duration};

/// Several at once, since a tick may be waiting and a third of them may be dead.
const ASKED_AT_ONCE: usize = 4;
const TRIES: usize = 16;
const PATIENCE: Duration = Duration::from_secs(1);
/// About 1.3 MB/s, so 20 GB is read in a little over four hours.
const SCRUBBED_PAGES_PER_S: usize = 512;

impl Snapshots {
    /// Says whether all are mended. If not, peers have moved past these versions, and only a
    /// download of a newer tick helps. Fails only if the disk does.
    pub async fn mend(
        &self,
        peers: &Peers,
        world: &World,
        damaged: &[PageName],
    ) -> io::Result<bool> {
        let mut fetcher = Fetcher::new(peers, ASKED_AT_ONCE, self.0.tasks.now());
        for names in damaged.chunks(PAGES_PER_REQUEST) {
            let mut names = names.to_vec();
            self.mend_some(peers, &mut fetcher, world, &mut names).await?;
            if !names.is_empty() {
                tracing::warn!(pages = names.len(), "no peer had a copy of some damaged pages");
                return Ok(false);
            }
        }
        tracing::warn!(pages = damaged.len(), "pages were damaged on disk, and mended from peers");
        Ok(true)
    }

    /// Takes the names of those that it mends off the list.
    async fn mend_some(
        &self,
        peers: &Peers,
        fetcher: &mut Fetcher<Vec<PageName>>,
        world: &World,
        names: &mut Vec<PageName>,
    ) -> io::Result<()> {
        let (tasks, mut tries) = (&self.0.tasks, TRIES);
        let mut answers = FuturesUnordered::new();
        while !names.is_empty() {
            while tries > 0
                && let Some(peer) = fetcher.choose(|_| Holds::Claims, tasks.now())
            {
                tries -= 1;
                let id = fetcher.handle_sent(peer, names.clone(), tasks.now());
                let request = Request::Pages { tick: None, names: names.clone() };
                answers.push(self.ask((peers, peer), &request, PATIENCE).map(move |it| (id, it)));
            }
            let Some((id, answer)) = answers.next().await else {
                // All peers have just failed, and are resting.
                let Some(left) = tries.checked_sub(1) else { break };
                tries = left;
                tasks.sleep(PATIENCE / 4).await;
                continue;
            };
            let flight = fetcher.take(id).expect("each request ends once");
            let (store, world, asked) = (self.0.store.clone(), world.clone(), flight.work.clone());
            let write = move || {
                let Ok(Answer::Pages(pages)) = decode(&answer) else { return Ok(Vec::new()) };
                let copies = asked.into_iter().zip(&pages);
                let copies = copies.filter_map(|(name, page)| Some((name, &page.as_ref()?[..])));
                store.mend(&world, &copies.collect::<Vec<_>>())
            };
            let mended = tasks.blocking(write).await??;
            let is_useful = 2 * mended.len() > flight.work.len();
            let verdict = if is_useful { Verdict::Useful } else { Verdict::Useless };
            fetcher.judge(&flight, verdict, tasks.now());
            names.retain(|name| !mended.contains(name));
        }
        for id in Vec::from_iter(fetcher.flights().map(|(id, _)| id)) {
            fetcher.take(id);
        }
        Ok(())
    }

    /// Reads every page in turn, slowly and for ever, so that rot is found while peers still have
    /// good copies. Ends only if the disk fails.
    pub async fn scrub(&self, peers: &Peers, first_entity: u32) -> io::Error {
        let mut from = first_entity;
        loop {
            self.0.tasks.sleep(Duration::from_secs(1)).await;
            // Where there is some damage there may be much, so it hurries on while it finds any.
            loop {
                match self.scrub_some(peers, &mut from).await {
                    Ok(true) => {}
                    Ok(false) => break,
                    Err(error) => return error,
                }
            }
        }
    }

    async fn scrub_some(&self, peers: &Peers, from: &mut u32) -> io::Result<bool> {
        let Some(snapshot) = self.0.shelf.lock().newest() else { return Ok(false) };
        let (world, start) = (snapshot.world().clone(), *from);
        let damaged;
        (damaged, *from) =
            self.0.tasks.blocking(move || world.scrub(start, SCRUBBED_PAGES_PER_S)).await?;
        Ok(!damaged.is_empty() && self.mend(peers, snapshot.world(), &damaged).await?)
    }
}
