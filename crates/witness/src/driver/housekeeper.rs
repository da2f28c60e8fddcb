//! Work that follows a saved tick at leisure: checkpoints, spilling pages, and freeing old states.
//!
//! History has synced every tick that comes here, so a checkpoint never passes history.

use super::{Error, blocking};
use crate::{
    Recent,
    replica::{Housekeeping, PAGE_BYTES_HELD, Retired},
};
use commonware_runtime::Handle;
use futures::FutureExt;
use hollowmere_host::{Runtime, time, watch};
use hollowmere_state::{NewPages, Pace, Store};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// Players are being sent the tick meanwhile, and they come first.
const PAUSE: Duration = Duration::from_millis(60);
/// Empty ticks can come by the hundred a second, and are cheap to replay.
const CHECKPOINT_PAUSE: Duration = Duration::from_secs(2);

pub struct Housekeeper {
    pub store: Arc<Store>,
    pub replay: Replay,
    pub recent: watch::Receiver<Arc<Recent>>,
    /// Bounded by the pipeline, which waits when `done` falls far behind.
    pub work: mpsc::UnboundedReceiver<Retired>,
    pub done: watch::Sender<Housekeeping>,
}

/// What a restart would have to execute again: the ticks since the last checkpoint was begun.
pub struct Replay {
    ticks: u64,
    ticks_max: u64,
    /// How long those ticks took to execute on this machine.
    ms: u64,
    ms_max: u64,
}

impl Replay {
    /// It begins at a random point, so that the witnesses do not all write at once.
    pub fn new(ticks_max: u64, ms_max: u64, random: u64) -> Self {
        let ticks_max = ticks_max.max(1);
        let ticks = ticks_max - 1 - random % ticks_max;
        Self { ticks, ticks_max, ms: ms_max * ticks / ticks_max, ms_max }
    }

    fn handle_tick(&mut self, execute_ms: u32) {
        self.ticks += 1;
        self.ms += u64::from(execute_ms);
    }

    /// Whether to begin a checkpoint. A witness that is catching up executes all the time, and has
    /// no processor time for more checkpoints, so for it only the ticks count.
    fn poll_checkpoint(&mut self, is_current: bool) -> bool {
        let is_due = self.ticks >= self.ticks_max || (is_current && self.ms >= self.ms_max);
        if is_due {
            (self.ticks, self.ms) = (0, 0);
        }
        is_due
    }
}

/// The newest ticks' pages and their bytes, oldest first.
#[derive(Default)]
struct Held {
    ticks: VecDeque<(NewPages, usize)>,
    bytes: usize,
    /// No page is held after a tick that wrote more.
    tick_pages_max: usize,
}

impl Held {
    fn push(&mut self, pages: NewPages, bytes: usize) {
        if bytes > 0 {
            self.ticks.push_back((pages, bytes));
            self.bytes += bytes;
        }
    }

    fn has_excess(&self) -> bool {
        self.bytes > PAGE_BYTES_HELD
            || self.ticks.iter().any(|it| it.0.count() > self.tick_pages_max)
    }

    fn take_excess(&mut self) -> Vec<(NewPages, usize)> {
        let mut excess = Vec::new();
        while self.has_excess()
            && let Some(oldest) = self.ticks.pop_front()
        {
            self.bytes -= oldest.1;
            excess.push(oldest);
        }
        excess
    }
}

impl Housekeeper {
    /// Ends once its sender is gone and all is on the disk.
    pub async fn run(mut self, context: impl Runtime) -> Result<(), Error> {
        let mut checkpoint: Option<Handle<std::io::Result<()>>> = None;
        let mut checkpoint_after = time::instant(&context);
        let mut checkpoint_began = checkpoint_after;
        let mut work = Vec::new();
        let mut spilling: Option<Handle<std::io::Result<()>>> = None;
        let tick_pages_max = self.store.budget().tick_pages;
        let (mut held, mut spilling_bytes) = (Held { tick_pages_max, ..Held::default() }, 0);
        while self.work.recv_many(&mut work, 64).await > 0 {
            if work.len() == 1 {
                context.sleep(PAUSE).await;
            }
            let newest = work.last().expect("something was received").saved.clone();
            let executed = work.iter().filter_map(|retired| retired.saved.executed.as_ref());
            for executed in executed {
                held.push(executed.new_pages.clone(), executed.page_bytes);
            }
            for retired in &work {
                self.replay.handle_tick(retired.saved.stages.execute_ms().unwrap_or(0));
            }
            let expired: Vec<_> = work.drain(..).flat_map(|retired| retired.expired).collect();
            // Not on idle-priority threads: dropping a world takes locks that the next tick needs.
            blocking(&context, || drop(expired)).await?;
            let tick = newest.certified.tick();
            if let Some(ended) = checkpoint.as_mut().and_then(FutureExt::now_or_never) {
                checkpoint = None;
                ended??;
            }
            if let Some(ended) = spilling.as_mut().and_then(FutureExt::now_or_never) {
                spilling = None;
                spilling_bytes = 0;
                ended??;
            }
            if spilling.is_none() && held.has_excess() {
                let (excess, store) = (held.take_excess(), self.store.clone());
                spilling_bytes = excess.iter().map(|(_, bytes)| bytes).sum();
                let spill = move || excess.iter().try_for_each(|(pages, _)| store.spill(pages));
                spilling = Some(blocking(&context, spill));
            }
            let now = time::instant(&context);
            let running_ms = checkpoint.as_ref().map(|_| now.as_ms() - checkpoint_began.as_ms());
            self.done.send_replace(Housekeeping {
                tick,
                page_bytes: held.bytes + spilling_bytes,
                checkpoint_s: running_ms.unwrap_or(0) / 1_000,
            });

            if checkpoint.is_none()
                && now >= checkpoint_after
                && self.replay.poll_checkpoint(self.recent.borrow().current)
            {
                (checkpoint_began, checkpoint_after) = (now, now + CHECKPOINT_PAUSE);
                let store = self.store.clone();
                checkpoint = Some(blocking(&context, move || {
                    store.checkpoint_at(Pace::Gentle, &newest.world, &newest.certified)
                }));
            }
        }
        for writing in checkpoint.into_iter().chain(spilling) {
            writing.await??;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
