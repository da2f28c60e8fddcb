//! Gets what a tick came without: entities that nobody followed when it was asked for or that were left out, and pages.

use super::{PATIENCE, Relay};
use crate::{
    extract::Extract,
    wire::{Ids, Request, rising},
    work::on,
};
use bytes::Bytes;
use futures::{StreamExt, future::join_all};
use hollowmere_gateway::{Proofs, Sender};
use hollowmere_protocol::{EntityId, Hash, Tick, page_hash, pages_hash};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::oneshot;

const BATCH_IDS: u64 = 1_024;
const BATCH_GAP: Duration = Duration::from_millis(5);
pub const BATCHES_MAX: usize = 3;
/// Each answer has the lightest of the rows that are asked for. A stream may name 64 of the longest.
const TRIES_MAX: usize = 16;

pub struct Fetch {
    tick: Tick,
    ids: Vec<EntityId>,
    /// Dropped if the witness gives nothing.
    answered: oneshot::Sender<()>,
}

/// The items of a batch by their ticks.
fn by_tick<T>(batch: Vec<T>, tick: impl Fn(&T) -> Tick) -> BTreeMap<Tick, Vec<T>> {
    let mut ticks = BTreeMap::<_, Vec<T>>::new();
    batch.into_iter().for_each(|item| ticks.entry(tick(&item)).or_default().push(item));
    ticks
}

impl Relay {
    pub(super) async fn fetch(&self, tick: Tick, ids: &[EntityId], sender: &Sender) {
        for _ in 0..TRIES_MAX {
            let ids = match self.held().shown(tick) {
                Some(shown) => Vec::from_iter(ids.iter().copied().filter(|&id| !shown.knows(id))),
                None => Vec::new(),
            };
            if ids.is_empty() {
                return;
            }
            let (answered, answer) = oneshot::channel();
            self.fetches.push(sender.path(), ids.len() as u64, Fetch { tick, ids, answered });
            if answer.await.is_err() {
                return;
            }
        }
    }

    pub(super) async fn serve_fetches(&self) {
        let serve = |mut batch: Vec<Fetch>| async {
            batch.retain(|fetch| !fetch.answered.is_closed());
            join_all(by_tick(batch, |it| it.tick).into_iter().map(|it| self.fetch_all(it))).await;
        };
        let batches = self.fetches.batches(BATCH_IDS, BATCH_GAP, &*self.clock);
        batches.for_each_concurrent(BATCHES_MAX, serve).await;
    }

    async fn fetch_all(&self, (tick, fetches): (Tick, Vec<Fetch>)) -> Option<()> {
        let shown = self.held().shown(tick)?.clone();
        let wanted = fetches.iter().flat_map(|fetch| &fetch.ids).copied();
        let (ids, has_receipts) =
            (rising(wanted.filter(|&id| !shown.knows(id))), shown.has_receipts());
        let (header, count) = (shown.certified().header, ids.len() as u64);
        drop(shown);
        if !ids.is_empty() {
            let request = Request::Extract { tick, ids: Ids::new(&ids), has_receipts };
            let bytes = self.ask::<Option<Bytes>>(request, PATIENCE).await??;
            let read = move || Extract::read(&bytes, (ids, has_receipts), None, &header);
            let extract = self.unless_false(on(&self.workers.feed, read).await)?;
            self.held.send_modify(|held| Arc::make_mut(held).add(tick, extract));
            self.counters.lock().fetched_entities += count;
        }
        fetches.into_iter().for_each(|fetch| _ = fetch.answered.send(()));
        Some(())
    }

    pub(super) async fn page_hashes(
        &self,
        tick: Tick,
        id: EntityId,
        sender: &Sender,
    ) -> Option<Vec<Hash>> {
        let (expected, _) = self.held().shown(tick).filter(|shown| shown.knows(id))?.row(id);
        if expected == Hash::EMPTY {
            return Some(Vec::new());
        }
        let _turn = self.rooms.for_page(sender).await?;
        let hashes: Option<Vec<Hash>> =
            self.ask(Request::PageHashes { tick, id }, PATIENCE).await?;
        let hashes = hashes?;
        self.unless_false((pages_hash(hashes.iter().copied()) == expected).then_some(hashes))
    }

    pub(super) async fn page(
        &self,
        tick: Tick,
        (id, number, hash): (EntityId, u32, Hash),
        sender: &Sender,
    ) -> Option<Bytes> {
        let _turn = self.rooms.for_page(sender).await?;
        let page =
            self.ask::<Option<Bytes>>(Request::Page { tick, id, number }, PATIENCE).await??;
        self.unless_false((page_hash(&page) == hash).then_some(page))
    }

    /// Counts an answer that failed its check.
    pub(super) fn unless_false<T>(&self, checked: Option<T>) -> Option<T> {
        self.counters.lock().false_answers += u64::from(checked.is_none());
        checked
    }
}
