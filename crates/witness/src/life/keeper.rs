//! Work that follows a saved tick at leisure: checkpoints, and freeing old states.
//!
//! History has synced every tick that comes here, so a checkpoint never passes history.

use super::{Error, blocking};
use crate::SavedTick;
use commonware_runtime::Handle;
use futures::FutureExt;
use hollowmere_network::{Runtime, time, watch};
use hollowmere_protocol::Tick;
use hollowmere_state::{Pace, Store, Threads};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::mpsc;

/// Players are being sent the tick meanwhile, and they come first.
const PAUSE: Duration = Duration::from_millis(60);
/// Empty ticks can come by the hundred a second, and are cheap to replay.
const CHECKPOINT_PAUSE: Duration = Duration::from_secs(2);

/// So many bytes of new pages make a checkpoint due early. The peak writes them in 50 ticks.
pub const PAGE_BYTES_DUE: usize = 256 << 20;

/// How far the keeper has come.
#[derive(Clone, Copy)]
pub struct Kept {
    pub tick: Tick,
    /// Of the pages that ticks wrote and that no finished checkpoint holds.
    pub page_bytes: usize,
}

pub struct Keep {
    pub saved: Arc<SavedTick>,
    /// To be dropped here, since freeing a state takes a while.
    pub expired: Vec<Arc<SavedTick>>,
}

pub struct Keeper {
    pub store: Arc<Store>,
    pub leisure: Threads,
    pub checkpoint_ticks: Tick,
    pub next_checkpoint: Tick,
    /// Bounded by the pipeline, which waits when `kept` falls far behind.
    pub work: mpsc::UnboundedReceiver<Keep>,
    pub kept: watch::Sender<Kept>,
}

impl Keeper {
    /// Ends once its sender is gone and all is on the disk.
    pub async fn run(mut self, context: impl Runtime) -> Result<(), Error> {
        let mut checkpoint: Option<Handle<std::io::Result<()>>> = None;
        let mut freeing: Option<Handle<()>> = None;
        let mut checkpoint_after = time::instant(&context);
        let mut work = Vec::new();
        // The bytes of the pages that the running checkpoint writes, and of those since.
        let (mut writing_bytes, mut waiting_bytes) = (0, 0);
        let hurry = Arc::new(AtomicBool::new(false));
        while self.work.recv_many(&mut work, 64).await > 0 {
            if work.len() == 1 {
                context.sleep(PAUSE).await;
            }
            let newest = work.last().expect("something was received").saved.clone();
            let executed = work.iter().filter_map(|keep| keep.saved.executed.as_ref());
            waiting_bytes += executed.map(|it| it.page_bytes).sum::<usize>();
            let expired: Vec<_> = work.drain(..).flat_map(|keep| keep.expired).collect();
            // Freeing waits for an idle core, unless it has fallen behind.
            if freeing.as_mut().is_none_or(|last| last.now_or_never().is_some()) {
                let leisure = self.leisure.clone();
                freeing = Some(blocking(&context, move || leisure.run(|| drop(expired))));
            } else {
                blocking(&context, || drop(expired)).await?;
            }
            let tick = newest.certified.tick();
            if let Some(ended) = checkpoint.as_mut().and_then(FutureExt::now_or_never) {
                (checkpoint, writing_bytes) = (None, 0);
                ended??;
            }
            self.kept.send_replace(Kept { tick, page_bytes: writing_bytes + waiting_bytes });

            if checkpoint.is_none()
                && (tick >= self.next_checkpoint || waiting_bytes >= PAGE_BYTES_DUE)
                && time::instant(&context) >= checkpoint_after
            {
                self.next_checkpoint = tick + self.checkpoint_ticks;
                checkpoint_after = time::instant(&context) + CHECKPOINT_PAUSE;
                writing_bytes = std::mem::take(&mut waiting_bytes);
                let (store, hurry) = (self.store.clone(), hurry.clone());
                checkpoint = Some(blocking(&context, move || {
                    store.checkpoint_at(
                        Pace::Gentle { hurry: &hurry },
                        &newest.world,
                        &newest.certified,
                    )
                }));
            }
            // With its rests a checkpoint writes 30 MB/s at most, which is less than full ticks do.
            hurry.store(writing_bytes + waiting_bytes >= PAGE_BYTES_DUE * 3 / 2, Relaxed);
        }
        if let Some(checkpoint) = checkpoint {
            checkpoint.await??;
        }
        Ok(())
    }
}
