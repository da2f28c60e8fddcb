//! All that the rest of the program sees of a running witness. It holds nothing uncertified.

use crate::{
    snapshot::Snapshots,
    status::{Stages, Status},
};
use bytes::Bytes;
use hollowmere_history::{History, TickReceipts};
use hollowmere_network::{Topic, watch};
use hollowmere_ordering::{Busy, Door};
use hollowmere_protocol::{Certified, CheckedAction, Founding, Tick};
use hollowmere_state::{Executed, World};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

/// A tick that is certified, and whose record is on this witness's disk.
pub struct SavedTick {
    pub certified: Certified,
    pub world: World,
    /// `None` for a state that was loaded or downloaded; its receipts are in history, if anywhere.
    pub executed: Option<Arc<Executed>>,
    pub stages: Stages,
}

/// The newest saved ticks: consecutive, and oldest first.
#[derive(Clone, Default)]
pub struct Recent {
    pub ticks: VecDeque<Arc<SavedTick>>,
    /// False until the witness has caught up, and whenever it knows that it is behind or wrong.
    /// A halted world is still current.
    pub current: bool,
}

impl Recent {
    pub const TICKS_MAX: usize = 16;
    /// A world holds in memory each page that a later tick rewrote before a checkpoint took it. Twice
    /// the peak writes less than this in 16 ticks, and full ticks of speech more in 4.
    const PAGE_BYTES_MAX: usize = 160 << 20;
    /// Players take a younger tick only with its surroundings, which history does not have.
    const TICKS_MIN: usize = hollowmere_protocol::api::YOUNG_TICKS as usize + 1;

    /// Adds the next tick, and returns those that no longer fit.
    pub(crate) fn push(&mut self, saved: Arc<SavedTick>) -> Vec<Arc<SavedTick>> {
        self.ticks.push_back(saved);
        let page_bytes =
            self.ticks.iter().map(|it| it.executed.as_ref().map_or(0, |it| it.page_bytes));
        let count = Self::fitting(page_bytes.rev());
        self.ticks.drain(..self.ticks.len().saturating_sub(count)).collect()
    }

    /// How many ticks are kept that wrote so many bytes of pages, newest first.
    fn fitting(page_bytes: impl Iterator<Item = usize>) -> usize {
        let mut sum = 0;
        let fitting = page_bytes.take(Self::TICKS_MAX).take_while(|bytes| {
            sum += bytes;
            sum <= Self::PAGE_BYTES_MAX
        });
        fitting.count().max(Self::TICKS_MIN)
    }

    pub fn newest(&self) -> Option<&Arc<SavedTick>> {
        self.ticks.back()
    }

    pub fn get(&self, tick: Tick) -> Option<&Arc<SavedTick>> {
        let age = tick.checked_sub(self.ticks.front()?.certified.tick())?;
        self.ticks.get(usize::try_from(age).ok()?)
    }
}

/// What is opened anew each time that the witness starts again from its disk.
#[derive(Clone)]
pub(crate) struct Stores {
    pub history: History,
    pub snapshots: Snapshots,
}

#[derive(Clone)]
pub struct Handle {
    pub(crate) founding: Arc<Founding>,
    pub(crate) recent: watch::Receiver<Arc<Recent>>,
    pub(crate) status: watch::Receiver<Status>,
    pub(crate) stores: watch::Receiver<Option<Stores>>,
    pub(crate) door: Door,
    pub(crate) consent: Arc<Mutex<Option<u64>>>,
}

impl Handle {
    pub fn founding(&self) -> &Arc<Founding> {
        &self.founding
    }

    pub fn recent(&self) -> Arc<Recent> {
        self.recent.borrow().clone()
    }

    /// Wakes on each change. A reader may miss many ticks at once, and finds those in history.
    pub fn watch(&self) -> watch::Receiver<Arc<Recent>> {
        self.recent.clone()
    }

    pub fn status(&self) -> Status {
        let download = self.stores.borrow().as_ref().and_then(|stores| stores.snapshots.progress());
        Status { download, ..self.status.borrow().clone() }
    }

    /// Without the progress of a download.
    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// The operator's word that this witness may help to end a halt although its log is lost. That
    /// can fork the world. The consent holds only for the [`Status::start`] that it names.
    pub fn consent(&self, start: u64) {
        *self.consent.lock() = Some(start);
    }

    /// Puts an action into this witness's lane. That is no promise: only a receipt is.
    pub fn submit(&self, action: CheckedAction) -> Result<(), Busy> {
        self.door.submit(action)
    }

    /// A follower has no lane: whoever runs it takes the waiting actions and forwards them.
    pub fn door(&self) -> &Door {
        &self.door
    }

    /// `None` while the disk is being opened.
    pub fn history_status(&self) -> Option<hollowmere_history::Status> {
        self.stores.borrow().as_ref().map(|stores| stores.history.status())
    }

    /// An old tick, from history.
    pub async fn receipts(&self, tick: Tick) -> Option<Arc<TickReceipts>> {
        while_open(self.stores.clone(), |stores| async move { stores.history.receipts(tick).await })
            .await?
    }

    /// Answers a peer's or a follower's request.
    pub async fn answer(&self, topic: Topic, request: Bytes) -> Bytes {
        let answer = |stores: Stores| async move {
            match topic {
                Topic::History => stores.history.answer(request).await,
                Topic::Snapshot => stores.snapshots.answer(request).await,
            }
        };
        while_open(self.stores.clone(), answer).await.unwrap_or_default()
    }
}

/// Gives up when the stores are closed. Their work would never end then, and would hold open the
/// files that the next life needs.
async fn while_open<S: Clone, F: Future>(
    mut watch: watch::Receiver<Option<S>>,
    work: impl FnOnce(S) -> F,
) -> Option<F::Output> {
    let stores = watch.borrow_and_update().clone()?;
    commonware_macros::select! {
        output = work(stores) => Some(output),
        _ = watch.changed() => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn work_that_never_ends_lets_go_of_the_stores_when_they_are_closed() {
        let files = Arc::new(());
        let stores = watch::Sender::new(Some(files.clone()));
        let stuck = async |_held: Arc<()>| std::future::pending::<()>().await;
        let mut answer = Box::pin(while_open(stores.subscribe(), stuck));
        assert_eq!(answer.as_mut().now_or_never(), None);
        stores.send_replace(None);
        assert_eq!(answer.as_mut().now_or_never(), Some(None));
        assert_eq!(Arc::strong_count(&files), 1);
    }

    #[test]
    fn fewer_ticks_are_kept_when_they_rewrite_many_pages() {
        let kept = [0, 10, 15, 999].map(|mb| Recent::fitting(std::iter::repeat(mb * 1_000_000)));
        assert_eq!(kept, [16, 16, 11, 7]);
    }
}
