//! Work that follows a saved tick at leisure: checkpoints, spilling pages, and freeing old states.
//!
//! History has synced every tick that comes here, so a checkpoint never passes history.

use super::{Error, blocking};
use crate::replica::{Housekeeping, PAGE_BYTES_HELD, Retired};
use commonware_runtime::Handle;
use futures::FutureExt;
use hollowmere_host::{Runtime, time, watch};
use hollowmere_protocol::Tick;
use hollowmere_state::{NewPages, Pace, Store, Threads};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// Players are being sent the tick meanwhile, and they come first.
const PAUSE: Duration = Duration::from_millis(60);
/// Empty ticks can come by the hundred a second, and are cheap to replay.
const CHECKPOINT_PAUSE: Duration = Duration::from_secs(2);

/// A full tick of the usual mix writes fewer pages. One that writes more needs the memory for its
/// records and scenes, so no page is held.
const TICK_PAGES_MAX: usize = 8_192;

pub struct Housekeeper {
    pub store: Arc<Store>,
    pub leisure: Threads,
    pub checkpoint_ticks: u64,
    pub next_checkpoint: Tick,
    /// Bounded by the pipeline, which waits when `done` falls far behind.
    pub work: mpsc::UnboundedReceiver<Retired>,
    pub done: watch::Sender<Housekeeping>,
}

/// The newest ticks' pages and their bytes, oldest first.
#[derive(Default)]
struct Held {
    ticks: VecDeque<(NewPages, usize)>,
    bytes: usize,
}

impl Held {
    fn push(&mut self, pages: NewPages, bytes: usize) {
        if bytes > 0 {
            self.ticks.push_back((pages, bytes));
            self.bytes += bytes;
        }
    }

    fn has_excess(&self) -> bool {
        self.bytes > PAGE_BYTES_HELD || self.ticks.iter().any(|it| it.0.count() > TICK_PAGES_MAX)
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
        let mut freeing: Option<Handle<()>> = None;
        let mut checkpoint_after = time::instant(&context);
        let mut work = Vec::new();
        let mut spilling: Option<Handle<std::io::Result<()>>> = None;
        let (mut held, mut spilling_bytes) = (Held::default(), 0);
        while self.work.recv_many(&mut work, 64).await > 0 {
            if work.len() == 1 {
                context.sleep(PAUSE).await;
            }
            let newest = work.last().expect("something was received").saved.clone();
            let executed = work.iter().filter_map(|retired| retired.saved.executed.as_ref());
            for executed in executed {
                held.push(executed.new_pages.clone(), executed.page_bytes);
            }
            let expired: Vec<_> = work.drain(..).flat_map(|retired| retired.expired).collect();
            // Freeing waits for an idle core, unless it has fallen behind.
            if freeing.as_mut().is_none_or(|last| last.now_or_never().is_some()) {
                let leisure = self.leisure.clone();
                freeing = Some(blocking(&context, move || leisure.run(|| drop(expired))));
            } else {
                blocking(&context, || drop(expired)).await?;
            }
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
            self.done.send_replace(Housekeeping { tick, page_bytes: held.bytes + spilling_bytes });

            if checkpoint.is_none()
                && tick >= self.next_checkpoint
                && time::instant(&context) >= checkpoint_after
            {
                self.next_checkpoint = tick + self.checkpoint_ticks;
                checkpoint_after = time::instant(&context) + CHECKPOINT_PAUSE;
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
