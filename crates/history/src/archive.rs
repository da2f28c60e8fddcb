//! Sealed segments in an object store. Segments may overlap, and any of them may be damaged.

use crate::segment::{self, CHAPTER_TICKS, Frame, SEGMENT_BYTES_MAX, Span};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use hollowmere_protocol::{
    Domain, Epoch, Founding, Handover, HandoverError, Hash, Tick, decode, encode,
};
use object_store::{
    ObjectMeta, ObjectStore, ObjectStoreExt, aws::AmazonS3Builder, local::LocalFileSystem,
    memory::InMemory, path::Path, prefix::PrefixStore,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::pin::pin;
use std::sync::Arc;
use std::{fs, io};
use tokio::{runtime, sync::Mutex};

const CHAPTERS_CACHED: usize = 8;
/// Those of the reads, and one each for sealing, mending, finding copies, the scrub, surveys, proofs
/// and making room.
const THREADS_MAX: usize = crate::ARCHIVE_READS_MAX + 7;
pub(crate) const STAMP: Domain = Domain::named("hollowmere/stamp");

/// Tells a file from any other that has its name before or after it, and from itself once it is written to.
pub(crate) type Stamp = Hash;

/// Where sealed history is kept.
#[derive(Clone, Debug)]
pub struct Archive(Arc<dyn ObjectStore>, Arc<Pool>, Option<Arc<std::path::Path>>);

/// A folder's own threads. A call that hangs keeps its thread even when its caller is gone, as after
/// each restart from a disk's error, so it must not take one of those that sync votes.
#[derive(Debug, Default)]
struct Pool(Option<runtime::Runtime>);

impl Pool {
    /// A folder's store blocks on the pool of whichever runtime it is polled in. Outside any, as in
    /// simulated time, it blocks its caller.
    fn enter(&self) -> Option<runtime::EnterGuard<'_>> {
        runtime::Handle::try_current().ok()?;
        self.0.as_ref().map(runtime::Runtime::enter)
    }

    async fn run<F: Future>(&self, call: F) -> F::Output {
        let mut call = pin!(call);
        future::poll_fn(|waker| {
            let _entered = self.enter();
            call.as_mut().poll(waker)
        })
        .await
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        match self.0.as_ref().filter(|_| runtime::Handle::try_current().is_ok()) {
            Some(pool) => pool.spawn_blocking(work).await?,
            None => work(),
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error("cannot use the folder {0}: {1}")]
    Folder(String, std::io::Error),
    #[error("cannot read {0}: {1}")]
    File(String, std::io::Error),
    #[error("{0} is neither a folder nor an s3://bucket/prefix")]
    Location(String),
    #[error("{0} was not read back as it was written")]
    ReadBack(String),
    #[error(transparent)]
    Chain(#[from] HandoverError),
}

impl Archive {
    /// A folder, which is made if need be, or `s3://bucket/prefix` with the usual `AWS_*` variables.
    pub fn open(location: &str) -> Result<Self, ArchiveError> {
        match location.split_once("://") {
            None => Self::folder(location.as_ref()),
            Some(("s3", place)) => {
                let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
                let store = AmazonS3Builder::from_env().with_bucket_name(bucket).build()?;
                Ok(Self::new(PrefixStore::new(store, prefix)))
            }
            Some(_) => Err(ArchiveError::Location(location.to_owned())),
        }
    }

    pub fn folder(path: &std::path::Path) -> Result<Self, ArchiveError> {
        let mut pool = runtime::Builder::new_current_thread();
        pool.max_blocking_threads(THREADS_MAX).thread_name("archive");
        let (root, pool) = fs::create_dir_all(path)
            .and_then(|()| Ok((path.canonicalize()?, pool.build()?)))
            .map_err(|error| ArchiveError::Folder(path.display().to_string(), error))?;
        let pool = Arc::new(Pool(Some(pool)));
        let store = LocalFileSystem::new_with_prefix(path)?.with_fsync(true);
        Ok(Self(Arc::new(store), pool, Some(root.into())))
    }

    /// For the simulator. Clones share their contents.
    pub fn memory() -> Self {
        Self::new(InMemory::new())
    }

    pub fn new(store: impl ObjectStore) -> Self {
        Self(Arc::new(store), Arc::default(), None)
    }

    /// The newest tick beyond `after` whose certificate it holds, as far as a few reads tell. A name
    /// alone proves nothing, since the file may have been copied from a cheat. After an error nobody
    /// knows how far the archive reaches.
    pub async fn newest_after(
        &self,
        after: Tick,
        founding: &Founding,
    ) -> Result<Option<Tick>, ArchiveError> {
        let archive = WorldArchive::new(self, founding.id());
        for chapter in archive.chapters().await?.into_iter().rev() {
            if chapter < after.0 / CHAPTER_TICKS {
                break;
            }
            let mut spans: Vec<_> = archive.list(Some(chapter)).try_collect().await?;
            spans.sort_by_key(|span| span.last);
            for span in spans.into_iter().rev().take_while(|span| span.last > after) {
                for tick in [span.last, span.first.max(after.next())] {
                    let bytes = archive.read_part(span, tick, 1, 0).await?;
                    let frame = Frame::at(&bytes, 0, &founding.id()).filter(|it| it.tick == tick);
                    let Some(certificate) = frame.and_then(|it| it.certificate()) else { continue };
                    if certificate.header.epoch > founding.committees.newest().epoch() {
                        self.read_chain(founding).await?;
                    }
                    if certificate.verify(founding).is_ok() {
                        return Ok(Some(tick));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Learns the hand-overs that it holds, up to the first that is missing or damaged.
    pub async fn read_chain(&self, founding: &Founding) -> Result<(), ArchiveError> {
        let archive = WorldArchive::new(self, founding.id());
        for epoch in Epoch(1).through(Epoch::MAX) {
            let bytes = archive.read_object(&archive.handover_path(epoch)).await?;
            match decode(&bytes).map(|handover| founding.learn(handover)) {
                Ok(Err(error @ HandoverError::TwoChains(_))) => return Err(error.into()),
                // Another source may have given what this one lacks.
                _ if founding.committees.of(epoch).is_some() => {}
                _ => break,
            }
        }
        Ok(())
    }

    pub fn store(&self) -> &Arc<dyn ObjectStore> {
        &self.0
    }
}

/// One world's part of an archive.
pub(crate) struct WorldArchive {
    store: Arc<dyn ObjectStore>,
    pool: Arc<Pool>,
    /// `None` unless the archive is a folder.
    root: Option<Arc<std::path::Path>>,
    world: Hash,
    /// The listings used last. Locked while listing, so that none misses a segment put meanwhile.
    chapters: Mutex<VecDeque<(u64, BTreeSet<Span>)>>,
}

impl WorldArchive {
    pub fn new(archive: &Archive, world: Hash) -> Self {
        Self {
            store: archive.0.clone(),
            pool: archive.1.clone(),
            root: archive.2.clone(),
            world,
            chapters: Mutex::default(),
        }
    }

    pub fn path(&self, span: Span) -> Path {
        span.path(&self.world).into()
    }

    /// In no order.
    pub fn list(&self, chapter: Option<u64>) -> impl Stream<Item = Result<Span, ArchiveError>> {
        self.list_objects(chapter).map_ok(|(span, _)| span)
    }

    fn list_objects(
        &self,
        chapter: Option<u64>,
    ) -> impl Stream<Item = Result<(Span, ObjectMeta), ArchiveError>> {
        let folder = chapter.map(|chapter| Path::from(format!("{chapter:08}")));
        let mut objects = {
            let _entered = self.pool.enter();
            self.store.list(folder.as_ref())
        };
        let objects = stream::poll_fn(move |waker| {
            let _entered = self.pool.enter();
            objects.poll_next_unpin(waker)
        });
        objects.err_into().try_filter_map(|object| {
            let span = Span::from_path(object.location.as_ref(), &self.world);
            future::ok(span.map(|span| (span, object)))
        })
    }

    /// A chapter's segments as they are now.
    pub async fn stamps(&self, chapter: u64) -> Result<BTreeMap<Span, Stamp>, ArchiveError> {
        let objects: Vec<_> = self.list_objects(Some(chapter)).try_collect().await?;
        if self.root.is_none() {
            return Ok(objects.iter().map(|(span, it)| (*span, stamp_of_object(it))).collect());
        }
        let stamp_all = |root: &std::path::Path| {
            let stamp = |(span, object): (Span, ObjectMeta)| {
                Some(stamp_of_file(root, &object.location).transpose()?.map(|it| (span, it)))
            };
            objects.into_iter().filter_map(stamp).collect()
        };
        self.in_folder(stamp_all).await
    }

    /// Does nothing unless the archive is a folder.
    async fn in_folder<T: Default + Send + 'static>(
        &self,
        work: impl FnOnce(&std::path::Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let Some(root) = &self.root else { return Ok(T::default()) };
        let folder = root.clone();
        let done = self.pool.blocking(move || work(&folder)).await;
        done.map_err(|error| ArchiveError::Folder(root.display().to_string(), error))
    }

    /// What somebody else has put into a folder may be in the cache alone, and so may its name.
    async fn sync(&self, path: &Path) -> Result<(), ArchiveError> {
        let path = path.clone();
        self.in_folder(move |root| {
            let file = root.join(path.as_ref());
            file.ancestors().take(3).try_for_each(|it| fs::File::open(it)?.sync_all())
        })
        .await
    }

    /// For a segment that was read as these bytes. After a failed sync no later one would write them.
    pub async fn make_durable(&self, span: Span, bytes: Bytes) -> Result<(), ArchiveError> {
        let path = self.path(span);
        if self.sync(&path).await.is_err() {
            self.pool.run(self.store.put(&path, bytes.into())).await?;
        }
        Ok(())
    }

    pub async fn chapters(&self) -> Result<BTreeSet<u64>, ArchiveError> {
        let folders = self.pool.run(self.store.list_with_delimiter(None)).await?.common_prefixes;
        Ok(folders.iter().filter_map(|folder| folder.as_ref().parse().ok()).collect())
    }

    pub async fn forget_listings(&self) {
        self.chapters.lock().await.clear();
    }

    /// The segments that should hold this tick.
    pub async fn find(&self, tick: Tick) -> Result<Vec<Span>, ArchiveError> {
        let chapter = tick.0 / CHAPTER_TICKS;
        let mut chapters = self.chapters.lock().await;
        let cached = chapters.iter().position(|(other, _)| *other == chapter);
        let spans = match cached.and_then(|at| chapters.remove(at)) {
            Some((_, spans)) => spans,
            None => self.list(Some(chapter)).try_collect().await?,
        };
        let found = spans.iter().filter(|span| span.ticks().contains(&tick)).copied().collect();
        chapters.push_front((chapter, spans));
        chapters.truncate(CHAPTERS_CACHED);
        Ok(found)
    }

    /// Empty if it is gone, or too large to be a segment: both are damage.
    pub async fn read(&self, span: Span) -> Result<Bytes, ArchiveError> {
        self.read_object(&self.path(span)).await
    }

    async fn read_object(&self, path: &Path) -> Result<Bytes, ArchiveError> {
        Ok(self.get(path).await?.map(|(_, bytes)| bytes).unwrap_or_default())
    }

    async fn get(&self, path: &Path) -> Result<Option<(ObjectMeta, Bytes)>, ArchiveError> {
        match self.pool.run(self.store.get(path)).await {
            Ok(object) if object.meta.size <= SEGMENT_BYTES_MAX => {
                Ok(Some((object.meta.clone(), self.pool.run(object.bytes()).await?)))
            }
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// The bytes of at most `count` frames: as many as fit in `bytes_max`, and at least one.
    pub async fn read_part(
        &self,
        span: Span,
        from: Tick,
        count: u64,
        bytes_max: usize,
    ) -> Result<Bytes, ArchiveError> {
        let path = self.path(span);
        let end = from.saturating_add(count).min(span.last + 1);
        let table = span.table_entry(from)..span.table_entry(end + 1);
        let table = self.read_range(&path, table).await?;
        let mut offsets = table.as_chunks().0.iter().map(|at| u64::from(u32::from_le_bytes(*at)));
        let (Some(start), Some(second)) = (offsets.next(), offsets.next()) else {
            return Ok(Bytes::new());
        };
        let end = offsets.take_while(|&at| at <= start + bytes_max as u64).fold(second, u64::max);
        if start >= end || end > SEGMENT_BYTES_MAX {
            return Ok(Bytes::new());
        }
        self.read_range(&path, start..end).await
    }

    /// Short or empty if the object is gone, or ends too early. An error says nothing about its bytes.
    async fn read_range(&self, path: &Path, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        let error = match self.pool.run(self.store.get_range(path, range.clone())).await {
            Ok(bytes) => return Ok(bytes),
            Err(object_store::Error::NotFound { .. }) => return Ok(Bytes::new()),
            Err(error) => error,
        };
        // A range that starts beyond the end has no error of its own.
        let object = self.pool.run(self.store.head(path)).await?;
        if object.size <= range.start { Ok(Bytes::new()) } else { Err(error.into()) }
    }

    /// Succeeds only once the very same bytes were synced and read back.
    async fn put_object(&self, path: Path, bytes: Bytes) -> Result<Stamp, ArchiveError> {
        if let Ok(Some(stamp)) = self.stamp_if_equal(&path, &bytes).await
            && self.sync(&path).await.is_ok()
        {
            return Ok(stamp);
        }
        self.pool.run(self.store.put(&path, bytes.clone().into())).await?;
        self.stamp_if_equal(&path, &bytes).await?.ok_or_else(|| ArchiveError::ReadBack(path.into()))
    }

    async fn stamp_if_equal(
        &self,
        path: &Path,
        bytes: &Bytes,
    ) -> Result<Option<Stamp>, ArchiveError> {
        // Before the read, so that the stamp is void if the file changes meanwhile.
        let name = path.clone();
        let of_file = self.in_folder(move |root| stamp_of_file(root, &name)).await?;
        let equal = self.get(path).await?.filter(|(_, read)| read == bytes);
        Ok(equal.map(|(object, _)| of_file.unwrap_or_else(|| stamp_of_object(&object))))
    }

    /// Each has an object of its own, so that a witness that knows few of them destroys none.
    fn handover_path(&self, epoch: Epoch) -> Path {
        format!("handovers/{:08}.{:.8}.handover", epoch.0, self.world).into()
    }

    pub async fn put_handover(&self, handover: &Handover) -> Result<(), ArchiveError> {
        let path = self.handover_path(handover.certificate.header.epoch.next());
        self.put_object(path, encode(handover).into()).await.map(drop)
    }

    pub async fn put_inputs(&self, tick: Tick, inputs: Bytes) -> Result<(), ArchiveError> {
        let path = format!("inputs/{tick:012}.{:.8}.inputs", self.world);
        self.put_object(path.into(), inputs).await.map(drop)
    }

    pub async fn put(&self, span: Span, bytes: Bytes) -> Result<Stamp, ArchiveError> {
        let stamp = self.put_object(self.path(span), bytes).await?;
        let mut chapters = self.chapters.lock().await;
        if let Some((_, spans)) = chapters.iter_mut().find(|(it, _)| *it == span.chapter()) {
            spans.insert(span);
        }
        Ok(stamp)
    }

    /// Gives a damaged segment a name that nobody reads. Its bytes may be all that is left of a tick.
    pub async fn set_aside(&self, span: Span, stamp: Stamp) -> Result<(), ArchiveError> {
        let path = self.path(span);
        let aside = Path::from(format!("{path}.{stamp:.8}.damaged"));
        self.pool.run(self.store.rename(&path, &aside)).await?;
        tracing::warn!(file = %aside, "nobody can mend a damaged segment now: it is set aside");
        Ok(())
    }

    pub async fn delete(&self, span: Span) -> Result<(), ArchiveError> {
        match self.pool.run(self.store.delete(&self.path(span))).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        self.forget_listings().await;
        Ok(())
    }
}

/// An object never changes under its tag. Its time stands in where a store gives no tags.
fn stamp_of_object(object: &ObjectMeta) -> Stamp {
    let tag = object.e_tag.as_deref().map(|tag| tag.trim_matches('"'));
    let time = tag.is_none().then(|| object.last_modified.timestamp());
    STAMP.hash(&encode(&(object.location.as_ref(), object.size, tag, time)))
}

/// A copy can keep a file's inode, size and time of modification, but not its time of change.
fn stamp_of_file(root: &std::path::Path, path: &Path) -> io::Result<Option<Stamp>> {
    let file = match fs::metadata(root.join(path.as_ref())) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let times = [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()];
    Ok(Some(STAMP.hash(&encode(&(path.as_ref(), file.ino(), file.len(), times)))))
}

/// Cuts frames into segments: at a gap, at a chapter's end, and when one is full.
pub(crate) struct SegmentBuilder {
    segment_bytes: usize,
    frames: Vec<Frame>,
    bytes: usize,
}

impl SegmentBuilder {
    pub fn new(segment_bytes: usize) -> Self {
        Self { segment_bytes, frames: Vec::new(), bytes: 0 }
    }

    /// Gives the segment that this frame could not join.
    pub fn push(&mut self, frame: Frame) -> Option<(Span, Bytes)> {
        let joins = self.frames.last().is_some_and(|last| last.tick + 1 == frame.tick)
            && !frame.tick.is_multiple_of(CHAPTER_TICKS)
            && self.bytes < self.segment_bytes;
        let sealed = if joins { None } else { self.finish() };
        self.bytes += frame.bytes.len();
        self.frames.push(frame);
        sealed
    }

    pub fn finish(&mut self) -> Option<(Span, Bytes)> {
        self.bytes = 0;
        let frames = std::mem::take(&mut self.frames);
        let (span, bytes) = (!frames.is_empty()).then(|| segment::seal(&frames))?;
        assert_eq!(span.last - span.first + 1, frames.len() as u64, "a segment has no gap");
        Some((span, bytes))
    }
}
