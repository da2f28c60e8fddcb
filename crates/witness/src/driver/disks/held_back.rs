//! A lost witness gives its archive no segment until a fresh look has found there the note that excuses
//! its [followed](super::followed) ticks. Otherwise a kill between the two would make the true log old.

use futures::FutureExt;
use hollowmere_history::BeforeArchiving;
use hollowmere_protocol::Tick;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{Notify, oneshot};

/// A segment's last tick. The segment goes on when the sender is dropped.
type Segment = (Tick, oneshot::Sender<()>);

/// The segments that wait, oldest first. `None` while none needs to.
#[derive(Clone, Default)]
pub struct HeldBack(Arc<Mutex<Option<Vec<Segment>>>>);

impl HeldBack {
    /// Tells `news` of each segment that begins to wait.
    pub fn hook(&self, news: Arc<Notify>) -> BeforeArchiving {
        let held = self.clone();
        Arc::new(move |last| {
            let (sender, released) = oneshot::channel();
            if let Some(waiting) = &mut *held.0.lock() {
                waiting.push((last, sender));
                news.notify_one();
            }
            released.map(drop).boxed()
        })
    }

    pub fn begin(&self) {
        self.0.lock().get_or_insert_default();
    }

    pub fn end(&self) {
        self.0.lock().take();
    }

    pub fn count(&self) -> usize {
        self.0.lock().as_ref().map_or(0, Vec::len)
    }

    /// Lets those of the `count` oldest go that have no tick after `through`.
    pub fn release(&self, count: usize, through: Tick) {
        if let Some(waiting) = &mut *self.0.lock() {
            waiting.extract_if(..count.min(waiting.len()), |it| it.0 <= through).for_each(drop);
        }
    }
}
