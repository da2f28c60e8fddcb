//! A page that the disk got wrong is fetched by its hash and written again.

use super::Snapshots;
use futures::{StreamExt, stream::FuturesUnordered};
use hollowmere_network::Peers;
use hollowmere_protocol::{WitnessId, decode};
use hollowmere_state::{
    PageName, World,
    catch_up::{Answer, PAGES_PER_REQUEST, Request},
};
use std::{io, time::Duration};

/// Several at once, since a tick may be waiting and a third of them may be dead.
const ASKED_AT_ONCE: usize = 4;
const TRIES: usize = 4;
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
        for names in damaged.chunks(PAGES_PER_REQUEST) {
            let mut names = names.to_vec();
            // Starting by the hash spreads the asking, and needs no randomness.
            let turn = peers.ids().iter().cycle().skip(names[0].hash.0[0].into());
            let turn: Vec<_> = turn.take(TRIES * ASKED_AT_ONCE).copied().collect();
            for group in turn.chunks(ASKED_AT_ONCE.min(peers.ids().len()).max(1)) {
                if !names.is_empty() {
                    self.mend_from(peers, group, world, &mut names).await?;
                }
            }
            if !names.is_empty() {
                tracing::warn!(pages = names.len(), "no peer had a copy of some damaged pages");
                return Ok(false);
            }
        }
        tracing::warn!(pages = damaged.len(), "pages were damaged on disk, and mended from peers");
        Ok(true)
    }

    /// Takes the names of those that it mends off the list.
    async fn mend_from(
        &self,
        peers: &Peers,
        group: &[WitnessId],
        world: &World,
        names: &mut Vec<PageName>,
    ) -> io::Result<()> {
        let asked = names.clone();
        let request = Request::Pages { tick: None, names: asked.clone() };
        let ask = |&peer| self.0.tasks.ask(peers, peer, &request, PATIENCE);
        let mut answers: FuturesUnordered<_> = group.iter().map(ask).collect();
        while !names.is_empty()
            && let Some(answer) = answers.next().await
        {
            let (store, world, asked) = (self.0.store.clone(), world.clone(), asked.clone());
            let write = move || {
                let Ok(Answer::Pages(pages)) = decode(&answer) else { return Ok(Vec::new()) };
                let copies = asked.into_iter().zip(&pages);
                let copies = copies.filter_map(|(name, page)| Some((name, &page.as_ref()?[..])));
                store.mend(&world, &copies.collect::<Vec<_>>())
            };
            let mended = self.0.tasks.blocking(write).await??;
            names.retain(|name| !mended.contains(name));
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
