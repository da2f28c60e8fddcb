//! What a gateway needs of the witness or follower behind it.

use bytes::Bytes;
use futures::future::BoxFuture;
pub use hollowmere_history::TickReceipts;
use hollowmere_network::Topic;
use hollowmere_protocol::{Certified, CheckedAction, Founding, Tick, WitnessId, api::Reason};
use hollowmere_state::{Executed, World};
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::watch;

pub trait Source: Send + Sync + 'static {
    fn founding(&self) -> &Arc<Founding>;

    fn watch(&self) -> watch::Receiver<Arc<Recent>>;

    fn submit(&self, action: CheckedAction) -> Result<(), Reason>;

    /// A tick from history.
    fn past(&self, tick: Tick) -> BoxFuture<'_, Option<Arc<TickReceipts>>>;

    fn status(&self) -> Status;

    /// Answers a follower.
    fn answer(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Bytes>;
}

#[derive(Default)]
pub struct Status {
    pub witness: Option<WitnessId>,
    pub leader: Option<WitnessId>,
    pub phase: String,
}

pub struct SavedTick {
    pub certified: Certified,
    pub world: World,
    pub executed: Option<Arc<Executed>>,
}

#[derive(Clone, Default)]
pub struct Recent {
    pub ticks: VecDeque<Arc<SavedTick>>,
    pub current: bool,
}

impl Recent {
    pub const TICKS_MAX: usize = 16;

    pub fn newest(&self) -> Option<&Arc<SavedTick>> {
        self.ticks.back()
    }

    pub fn get(&self, tick: Tick) -> Option<&Arc<SavedTick>> {
        let age = tick.checked_sub(self.ticks.front()?.certified.tick())?;
        self.ticks.get(usize::try_from(age).ok()?)
    }
}

/// The newest tick, unless the witness knows that it is behind: old state must not pass for new.
pub(crate) fn current(recent: &Recent) -> Option<&Arc<SavedTick>> {
    recent.newest().filter(|_| recent.current)
}
