//! What a gateway needs of the witness or follower behind it.

use bytes::Bytes;
use futures::future::BoxFuture;
pub use hollowmere_history::TickReceipts;
use hollowmere_network::{Topic, watch};
use hollowmere_protocol::{CheckedAction, Founding, Tick, api::Reason};
use hollowmere_witness::Handle;
pub use hollowmere_witness::{Recent, SavedTick, Status};
use std::sync::Arc;

/// A [`Handle`], outside of tests and trials.
pub trait Source: Send + Sync + 'static {
    fn founding(&self) -> &Arc<Founding>;

    fn watch(&self) -> watch::Receiver<Arc<Recent>>;

    /// The units of work that [`Self::submit`] would take now.
    fn room(&self) -> usize;

    fn submit(&self, action: CheckedAction) -> Result<(), Reason>;

    /// A tick from history.
    fn past(&self, tick: Tick) -> BoxFuture<'_, Option<Arc<TickReceipts>>>;

    fn status(&self) -> Status;

    /// Answers a follower.
    fn answer(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Bytes>;
}

impl Source for Handle {
    fn founding(&self) -> &Arc<Founding> {
        self.founding()
    }

    fn watch(&self) -> watch::Receiver<Arc<Recent>> {
        self.watch()
    }

    fn room(&self) -> usize {
        self.door().room()
    }

    fn submit(&self, action: CheckedAction) -> Result<(), Reason> {
        self.submit(action).map_err(|_| Reason::Busy)
    }

    fn past(&self, tick: Tick) -> BoxFuture<'_, Option<Arc<TickReceipts>>> {
        Box::pin(self.receipts(tick))
    }

    fn status(&self) -> Status {
        self.status()
    }

    fn answer(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Bytes> {
        Box::pin(self.answer(topic, request))
    }
}

/// The newest tick, unless the witness knows that it is behind: old state must not pass for new.
pub(crate) fn current(recent: &Recent) -> Option<&Arc<SavedTick>> {
    recent.newest().filter(|_| recent.current)
}
