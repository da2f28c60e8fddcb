//! Says in which ticks to look for an action or a citizen. Its answers are hints: the reader fetches
//! the proof from history, so a wrong index can hide something but never make something up.
//!
//! - The index covers one run of ticks. New ticks extend it forwards, and in the time that is left it
//!   grows backwards from history, until it spans the retention. A first start, a restart and a
//!   rebuild are all that same procedure.
//! - A list of ticks ends where that run does, so it skips none. "Nothing" is an answer only once the
//!   run spans the retention.
//! - The index reads from the node, and the node never waits for the index.
//! - Everything in it can be recomputed. So nothing is synced, and the answer to any error or panic
//!   of the database is to delete it and begin again.

mod store;

pub use store::{PLACES_MAX, Place, TICKS_MAX};

use hollowmere_host::watch;
use hollowmere_protocol::{ActionId, EntityId, Receipts, Tick};
use hollowmere_witness::{Handle, Recent};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    fs,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use store::Store;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

/// The threads that touch the database. A panic on one of them must not end the process.
pub const THREADS: [&str; 2] = ["index", "fjall:worker"];

/// Behind everything else in the process. The database's own thread inherits it.
const NICENESS: i32 = 10;
const PAUSE: Duration = Duration::from_millis(100);
/// Between two rebuilds, so that a disk that keeps failing is not kept busy.
const REBUILD_PAUSE: Duration = Duration::from_secs(1);
/// A reader may have seen a tick at a witness a moment before this node does.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// The index stops growing before it would take the node's last room on a shared disk.
const FREE_BYTES_MIN: u64 = 1 << 30;
/// So many marks are checked before new ticks get their turn.
const MARKS_MAX: usize = 4_096;

/// Certified ticks. A [`Handle`], outside of tests.
pub trait Source: Sync {
    /// Tick 0 if there is none yet.
    fn newest(&self) -> Tick;

    /// The citizen and the action of each receipt, rising by citizen. `None` while history lacks the tick.
    fn receipts(&self, tick: Tick) -> impl Future<Output = Option<Entries>> + Send;
}

pub type Entries = Vec<(EntityId, ActionId)>;

impl Source for Handle {
    fn newest(&self) -> Tick {
        self.recent().newest().map_or(Tick(0), |saved| saved.certified.tick())
    }

    async fn receipts(&self, tick: Tick) -> Option<Entries> {
        let entries = |all: &Receipts| all.iter().map(|(id, it)| (id, it.action)).collect();
        let executed = self.recent().get(tick).and_then(|saved| saved.executed.clone());
        match executed {
            Some(executed) => Some(entries(&executed.receipts)),
            None => Some(entries(&self.receipts_uncached(tick).await?)),
        }
    }
}

#[derive(Debug, thiserror::Error)]
enum Damage {
    #[error(transparent)]
    Database(#[from] fjall::Error),
    #[error("the database panicked")]
    Panic,
    #[error("a lookup could not be read")]
    Lookup,
}

#[derive(Debug)]
pub struct Found<T> {
    pub items: Vec<T>,
    /// Every tick in this range was indexed throughout the lookup.
    pub searched: Range<Tick>,
}

pub struct Index {
    /// The index's alone: it is deleted for a rebuild.
    folder: PathBuf,
    keep_ticks: u64,
    /// `None` while it is opened or deleted.
    store: Mutex<Option<Arc<Store>>>,
    covered: watch::Sender<Range<Tick>>,
    /// The oldest tick of the retention.
    floor: AtomicU64,
    is_disk_full: AtomicBool,
    writer: Thread,
    /// One, which bounds what all lookups together can take.
    reader: Thread,
}

impl Index {
    /// Answers nothing until [`Self::keep`] runs.
    pub fn new(folder: PathBuf, keep_ticks: u64) -> Self {
        let (store, covered) = (Mutex::default(), watch::Sender::new(Range::default()));
        let (writer, reader) = (Thread::new(), Thread::new());
        let (floor, is_disk_full) = Default::default();
        Self { folder, keep_ticks, store, covered, floor, is_disk_full, writer, reader }
    }

    /// Every tick in this range is indexed. Some before it may be too.
    pub fn covered(&self) -> Range<Tick> {
        self.covered.borrow().clone()
    }

    /// At most [`PLACES_MAX`]. Since only the start of an id is kept, some may be other actions'.
    /// `None` if the index does not reach `through` soon, or cannot tell yet.
    pub async fn places(&self, action: ActionId, through: Tick) -> Option<Found<Place>> {
        self.unless_in_doubt(self.look_up(through, move |store| store.places(action)).await?)
    }

    /// The newest [`TICKS_MAX`] ticks up to `through` in which the citizen has receipts, newest first.
    /// `None` if the index does not reach `through` soon, or cannot tell yet.
    pub async fn ticks(&self, citizen: EntityId, through: Tick) -> Option<Found<Tick>> {
        let mut found = self.look_up(through, move |store| store.ticks(citizen, through)).await?;
        // An earlier process may have indexed older ticks, beyond a gap.
        found.items.retain(|tick| found.searched.contains(tick));
        self.unless_in_doubt(found)
    }

    fn unless_in_doubt<T>(&self, found: Found<T>) -> Option<Found<T>> {
        let spans_retention = found.searched.start.0 <= self.floor.load(Relaxed);
        (!found.items.is_empty() || spans_retention && !found.searched.is_empty()).then_some(found)
    }

    async fn look_up<T: Send + 'static>(
        &self,
        through: Tick,
        read: impl FnOnce(&Store) -> fjall::Result<Vec<T>> + Send + 'static,
    ) -> Option<Found<T>> {
        let mut covered = self.covered.subscribe();
        timeout(WAIT_MAX, covered.wait_for(|it| it.end > through)).await.ok()?.ok()?;
        let (before, store) = (self.covered(), self.store.lock().clone()?);
        let is_damaged = store.is_damaged.clone();
        let found = self.reader.run(move || read(&store)).await;
        if let Err(error) = &found {
            tracing::warn!(%error, "the index cannot be read");
            is_damaged.store(true, Relaxed);
        }
        // Ticks are added and forgotten meanwhile.
        let after = self.covered();
        let searched = before.start.max(after.start)..before.end.min(after.end);
        Some(Found { items: found.ok()?, searched })
    }

    /// Keeps the index up to date, for ever.
    pub async fn keep(&self, source: &impl Source) -> Infallible {
        loop {
            let Err(error) = self.keep_until_damaged(source).await;
            tracing::warn!(%error, "the index is damaged; rebuilding it from history");
            self.covered.send_replace(Range::default());
            let (store, folder) = (self.store.lock().take(), self.folder.clone());
            // Behind the lookups in the reader's queue, which hold the database open.
            let close = self.reader.run(move || {
                drop(store);
                Ok(())
            });
            let delete = self.reader.run(move || Ok(fs::remove_dir_all(folder)?));
            if let Err(error) = close.await.and(delete.await) {
                tracing::warn!(%error, "the index cannot be deleted");
            }
            sleep(REBUILD_PAUSE).await;
        }
    }

    async fn keep_until_damaged(&self, source: &impl Source) -> Result<Infallible, Damage> {
        let (folder, keep_ticks) = (self.folder.clone(), self.keep_ticks);
        let store = self.writer.run(move || Store::open(&folder, keep_ticks)).await?;
        *self.store.lock() = Some(Arc::new(store));
        let mut covered = Tick(1)..Tick(1);
        loop {
            // A node that is opening its disk again has no newest tick for a moment.
            let end = source.newest().next().max(covered.end);
            let floor = end.saturating_sub(keep_ticks).max(Tick(1));
            self.floor.store(floor.0, Relaxed);
            self.write(move |store| store.forget_before(floor)).await?;
            // New ticks come first. Those that have left memory are a gap, to be filled backwards.
            if end.since(covered.end) > Recent::TICKS_MAX as u64 {
                covered = end - 1..end - 1;
            }
            covered.start = covered.start.max(floor).min(covered.end);
            self.covered.send_replace(covered.clone());
            if covered.end < end {
                if !self.add(source, covered.end).await? {
                    covered.start = covered.end.next();
                }
                covered.end += 1;
            } else {
                covered.start = self.go_back(source, floor, covered.start).await?;
            }
        }
    }

    /// Returns the new start of what is covered.
    async fn go_back(
        &self,
        source: &impl Source,
        floor: Tick,
        start: Tick,
    ) -> Result<Tick, Damage> {
        let marked = self.write(move |store| {
            let mut first = start;
            while first > floor && start - first < MARKS_MAX as u64 && store.has(first - 1)? {
                first = first - 1;
            }
            Ok(first)
        });
        let (first, began) = (marked.await?, Instant::now());
        if first < start {
            return Ok(first);
        }
        let is_added = start > floor && self.add(source, start - 1).await?;
        // Resting as long as the work took holds a rebuild to half a core.
        sleep(if is_added { began.elapsed().min(PAUSE) } else { PAUSE }).await;
        Ok(start - u64::from(is_added))
    }

    /// False if history lacks the tick, or the disk has no room.
    async fn add(&self, source: &impl Source, tick: Tick) -> Result<bool, Damage> {
        let folder = self.folder.clone();
        // This also notices a folder that was deleted under the open database.
        let disk =
            self.writer.run(move || Ok(rustix::fs::statvfs(folder).map_err(std::io::Error::from)?));
        let disk = disk.await?;
        let is_full = disk.f_bavail.saturating_mul(disk.f_frsize) < FREE_BYTES_MIN;
        if !self.is_disk_full.swap(is_full, Relaxed) && is_full {
            tracing::warn!("the index has stopped growing, since its disk has under 1 GiB left");
        }
        if is_full {
            return Ok(false);
        }
        let Some(receipts) = source.receipts(tick).await else { return Ok(false) };
        self.write(move |store| store.add(tick, &receipts)).await.map(|()| true)
    }

    async fn write<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> fjall::Result<T> + Send + 'static,
    ) -> Result<T, Damage> {
        let store = self.store.lock().clone().filter(|store| !store.is_damaged.load(Relaxed));
        let store = store.ok_or(Damage::Lookup)?;
        self.writer.run(move || work(&store)).await
    }
}

/// Runs blocking work in order, and outlives its panics.
struct Thread(rayon::ThreadPool);

impl Thread {
    fn new() -> Self {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .thread_name(|_| THREADS[0].into())
            .start_handler(|_| hollowmere_host::yield_to_voting(NICENESS))
            .panic_handler(drop);
        Self(pool.build().expect("a thread can be started"))
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> fjall::Result<T> + Send + 'static,
    ) -> Result<T, Damage> {
        let (sender, result) = oneshot::channel();
        self.0.spawn_fifo(move || drop(sender.send(work())));
        Ok(result.await.map_err(|_| Damage::Panic)??)
    }
}
