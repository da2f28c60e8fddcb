//! Sealed segments in an object store. Segments may overlap, and any of them may be damaged.

use crate::direct::{DirectFolder, InChunks};
use crate::pool::Pool;
use crate::segment::{self, CHAPTER_TICKS, Frame, Kind, SEGMENT_BYTES_MAX, Span, Stretch};
use crate::{bucket, folder, pack::Tables, packed};
use bytes::Bytes;
use futures::{TryStreamExt, future::ready};
use hollowmere_protocol::{
    Domain, Epoch, Founding, Handover, HandoverError, Hash, Inputs, Tick, decode, encode,
};
use object_store::{
    GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload, aws::AmazonS3Builder,
    memory::InMemory, path::Path,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::{fs, io};
use tokio::sync::Mutex;

mod files;
mod unfinished;

const HANDOVERS: &str = "handovers";
const INPUTS: &str = "inputs";
const CHAPTERS_CACHED: usize = 8;
pub(crate) const STAMP: Domain = Domain::named("hollowmere/stamp");

/// Tells a file from any other that has its name before or after it, and from itself once it is written to.
pub type Stamp = Hash;

/// Where sealed history is kept.
#[derive(Clone, Debug)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The same place, with more patience.
    uploads: Arc<dyn ObjectStore>,
    pool: Arc<Pool>,
    /// `None` unless the archive is a folder.
    root: Option<Arc<std::path::Path>>,
    is_bucket: bool,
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
    #[error(
        "a bucket's prefix cannot be {0}; write {1}, or choose one of letters, digits, - and _"
    )]
    Prefix(String, String),
    #[error(
        "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment, since no profile is \
         read; to use this machine's role instead, set AWS_METADATA_ENDPOINT"
    )]
    NoCredentials,
    #[error("{0} was not read back as it was written")]
    ReadBack(String),
    #[error("{0} cannot be read, and is not written over; restore it, or remove it")]
    Occupied(String),
    #[error("the archive has a tick of epoch {0}, and the hand-over to that is not known")]
    UnknownEpoch(u64),
    #[error("the archive's record of tick {0} is damaged")]
    Damaged(Tick),
    #[error("the archive holds tick {0} of another branch, so the world has forked")]
    Fork(Tick),
    #[error(transparent)]
    Chain(#[from] HandoverError),
}

impl Archive {
    /// A folder, which is made if need be, or `s3://bucket/prefix` with the `AWS_*` variables.
    pub fn open(location: &str) -> Result<Self, ArchiveError> {
        match bucket::place_in(location)? {
            None => Self::folder(location.as_ref()),
            Some(place) => Self::bucket(place, AmazonS3Builder::from_env()),
        }
    }

    /// Refuses what [`Self::open`] would by its text alone, so it needs no credentials.
    pub fn check_location(location: &str) -> Result<(), ArchiveError> {
        bucket::place_in(location)?.map(bucket::split).transpose().map(drop)
    }

    /// `place` is `BUCKET/PREFIX`. This is refused without credentials, and sends no request.
    pub fn bucket(place: &str, settings: AmazonS3Builder) -> Result<Self, ArchiveError> {
        let [store, uploads] =
            bucket::open(place, settings, hollowmere_network::Resolver::system())?;
        Ok(Self { store, uploads, pool: Arc::default(), root: None, is_bucket: true })
    }

    pub fn folder(path: &std::path::Path) -> Result<Self, ArchiveError> {
        let root = fs::create_dir_all(path).and_then(|()| path.canonicalize());
        let root = root.map_err(|error| ArchiveError::Folder(path.display().to_string(), error))?;
        Self::folder_unmade(&root)
    }

    /// Does not look at the folder, so its disk may be away, dead or hung.
    pub fn folder_unmade(root: &std::path::Path) -> Result<Self, ArchiveError> {
        let pool = Pool::of_folder(root.into());
        let pool = pool.map_err(|error| ArchiveError::Folder(root.display().to_string(), error))?;
        Ok(Self::folder_on(root.into(), Arc::new(pool)))
    }

    fn folder_on(root: Arc<std::path::Path>, pool: Arc<Pool>) -> Self {
        let store = DirectFolder { root: root.clone(), pool: pool.clone() };
        Self { pool, root: Some(root), ..Self::new(store) }
    }

    /// For the simulator. Clones share their contents.
    pub fn memory() -> Self {
        Self::new(InMemory::new())
    }

    pub fn new(store: impl ObjectStore) -> Self {
        let store = Arc::new(store);
        Self { uploads: store.clone(), store, pool: Arc::default(), root: None, is_bucket: false }
    }

    /// The same archive, which fails like one that is down whenever `guard` does. That may block.
    /// A folder is used only if it has the [identity](crate::HeldFolder::identity) that `guard` gives.
    pub fn guarded(&self, guard: impl Fn() -> io::Result<u128> + Send + Sync + 'static) -> Self {
        let mut pool = Pool::clone(&self.pool);
        pool.guard = Some(Arc::new(guard));
        match self.root.clone() {
            Some(root) => Self::folder_on(root, Arc::new(pool)),
            None => Self { pool: Arc::new(pool), ..self.clone() },
        }
    }

    pub fn is_folder(&self) -> bool {
        self.root.is_some()
    }

    /// The number of the oldest call that has not ended. An archive that hangs gives no error, but this stays the same.
    pub fn oldest_call(&self) -> Option<u64> {
        self.pool.oldest_call()
    }

    pub(crate) fn is_bucket(&self) -> bool {
        self.is_bucket
    }

    /// Learns the hand-overs that it holds, up to the first that is missing or damaged.
    pub async fn read_chain(&self, founding: &Founding) -> Result<(), ArchiveError> {
        self.read_chain_after(Epoch(0), founding).await
    }

    pub(crate) async fn read_chain_after(
        &self,
        known: Epoch,
        founding: &Founding,
    ) -> Result<(), ArchiveError> {
        let archive = WorldArchive::new(self, founding.id());
        for epoch in known.next().through(Epoch::MAX) {
            match archive.read_handover(epoch).await?.map(|handover| founding.learn(handover)) {
                Some(Err(error @ HandoverError::TwoChains(_))) => return Err(error.into()),
                // Another source may have given what this one lacks.
                _ if founding.committees.of(epoch).is_some() => {}
                _ => break,
            }
        }
        Ok(())
    }

    /// What [`History::keep_inputs`](crate::History::keep_inputs) wrote, unless it is absent or
    /// damaged. Only executing them can show that they are true.
    pub async fn rescued_inputs(
        &self,
        founding: &Founding,
        tick: Tick,
    ) -> Result<Option<Inputs>, ArchiveError> {
        let archive = WorldArchive::new(self, founding.id());
        Ok(decode(&archive.read_object(&archive.inputs_path(tick)).await?).ok())
    }

    pub fn store(&self) -> &Arc<dyn ObjectStore> {
        &self.store
    }
}

pub(crate) fn inputs_name(world: &Hash, tick: Tick) -> String {
    format!("{INPUTS}/{tick:012}.{world:.8}.inputs")
}

/// A stretch of a segment as it was read.
pub(crate) struct Stored {
    stretch: Stretch,
    /// `None` for a plain segment.
    pub tables: Option<Bytes>,
    pub entries: Vec<Bytes>,
}

impl Stored {
    fn unpack(&self) -> Bytes {
        let Some(tables) = &self.tables else { return self.entries.concat().into() };
        let unpack = |it| packed::unpack_entries(&it, &self.entries, self.stretch.bytes_max);
        Tables::parse(tables).map(unpack).unwrap_or_default()
    }

    /// As far as their checksums are good.
    pub fn frames(&self, world: &Hash) -> Vec<Frame> {
        segment::run(&self.unpack(), self.stretch.from, world)
    }
}

/// One world's part of an archive.
pub(crate) struct WorldArchive {
    store: Arc<dyn ObjectStore>,
    uploads: Arc<dyn ObjectStore>,
    pool: Arc<Pool>,
    root: Option<Arc<std::path::Path>>,
    world: Hash,
    /// The listings used last. Locked while listing, so that none misses a segment put meanwhile.
    chapters: Mutex<VecDeque<(u64, BTreeSet<Span>)>>,
    /// Linux reports a failed sync only once. These files must be written anew before they count.
    unsynced: parking_lot::Mutex<BTreeSet<Path>>,
}

impl WorldArchive {
    pub fn new(archive: &Archive, world: Hash) -> Self {
        let Archive { store, uploads, pool, root, .. } = archive.clone();
        let (chapters, unsynced) = Default::default();
        Self { store, uploads, pool, root, world, chapters, unsynced }
    }

    pub fn is_folder(&self) -> bool {
        self.root.is_some()
    }

    pub fn path(&self, span: Span) -> Path {
        span.path(&self.world).into()
    }

    pub async fn list(&self, chapter: u64) -> Result<BTreeSet<Span>, ArchiveError> {
        if !self.is_folder() {
            return Ok(self.stamps_in_bucket(chapter).await?.into_keys().collect());
        }
        let names = self.in_folder(move |root| folder::names(&root.join(chapter_name(chapter))));
        let span =
            |name| Span::from_path(&format!("{}/{name}", chapter_name(chapter)), &self.world);
        Ok(names.await?.into_iter().filter_map(span).collect())
    }

    /// A chapter's segments as they are now.
    pub async fn stamps(&self, chapter: u64) -> Result<BTreeMap<Span, Stamp>, ArchiveError> {
        if !self.is_folder() {
            return self.stamps_in_bucket(chapter).await;
        }
        let (spans, world) = (self.list(chapter).await?, self.world);
        let stamp_all = move |root: &std::path::Path| {
            let stamp = |span: Span| {
                Some(folder::stamp(root, &span.path(&world)).transpose()?.map(|it| (span, it)))
            };
            spans.into_iter().filter_map(stamp).collect()
        };
        self.in_folder(stamp_all).await
    }

    async fn stamps_in_bucket(&self, chapter: u64) -> Result<BTreeMap<Span, Stamp>, ArchiveError> {
        let objects: Vec<_> = self
            .pool
            .run(self.store.list(Some(&chapter_name(chapter).into())).try_collect())
            .await?;
        let stamp = |object: &ObjectMeta| {
            Some((Span::from_path(object.location.as_ref(), &self.world)?, stamp_of_object(object)))
        };
        Ok(objects.iter().filter_map(stamp).collect())
    }

    /// Does nothing unless the archive is a folder.
    async fn in_folder<T: Default + Send + 'static>(
        &self,
        work: impl FnOnce(&std::path::Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let Some(root) = &self.root else { return Ok(T::default()) };
        let done = self.pool.in_folder(work).await;
        done.map_err(|error| ArchiveError::Folder(root.display().to_string(), error))
    }

    /// Whether the object is durable. What somebody else has put into a folder may be in the cache
    /// alone, and so may its name.
    async fn sync(&self, path: &Path) -> bool {
        let name = path.clone();
        if self.in_folder(move |root| folder::sync(root, name.as_ref())).await.is_err() {
            self.unsynced.lock().insert(path.clone());
        }
        !self.unsynced.lock().contains(path)
    }

    /// For a segment that was read as these bytes after `stamp`. Returns the stamp under which they are durable.
    pub async fn make_durable(
        &self,
        span: Span,
        stamp: Stamp,
        bytes: Bytes,
    ) -> Result<Stamp, ArchiveError> {
        if self.is_folder() { self.put(span, bytes.into()).await } else { Ok(stamp) }
    }

    pub async fn chapters(&self) -> Result<BTreeSet<u64>, ArchiveError> {
        let names = if self.is_folder() {
            self.in_folder(folder::names).await?
        } else {
            let folders =
                self.pool.run(self.store.list_with_delimiter(None)).await?.common_prefixes;
            folders.into_iter().map(String::from).collect()
        };
        let chapter = |name: &String| name.parse().ok().filter(|&it| chapter_name(it) == *name);
        Ok(names.iter().filter_map(chapter).collect())
    }

    /// Removes what interrupted writes have left in a folder. Their sources were kept.
    pub async fn sweep_drafts(&self, chapters: BTreeSet<u64>) -> Result<(), ArchiveError> {
        let folders = chapters.into_iter().map(chapter_name);
        self.sweep_folders(folders.chain([HANDOVERS.into(), INPUTS.into()]).collect()).await
    }

    pub async fn sweep_folders(&self, folders: Vec<String>) -> Result<(), ArchiveError> {
        let (tag, mut folders) = (format!(".{:.8}.", self.world), folders.into_iter());
        self.in_folder(move |root| {
            folders
                .try_for_each(|it| folder::sweep_drafts(&root.join(it), |name| name.contains(&tag)))
        })
        .await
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
            None => self.list(chapter).await?,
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

    /// The same, but past a folder's cache.
    pub async fn read_from_disk(&self, span: Span) -> Result<Bytes, ArchiveError> {
        self.forget_cached(&self.path(span)).await?;
        self.read(span).await
    }

    async fn forget_cached(&self, path: &Path) -> Result<(), ArchiveError> {
        let name = path.clone();
        self.in_folder(move |root| folder::forget_cached(&root.join(name.as_ref()))).await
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
            // Some buckets refuse an absent key as they do a forbidden one.
            Err(object_store::Error::PermissionDenied { .. })
                if !self.is_folder() && !self.is_listed(path).await? =>
            {
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// For a bucket, which lists even what it cannot read.
    async fn is_listed(&self, path: &Path) -> Result<bool, ArchiveError> {
        Ok(self
            .store
            .list(path.parent().as_ref())
            .try_any(|it| ready(it.location == *path))
            .await?)
    }

    /// One frame, unchecked. This unpacks on the caller's thread.
    pub async fn read_frame(&self, span: Span, tick: Tick) -> Result<Bytes, ArchiveError> {
        Ok(self.read_stretch(span, Stretch::of_frames(tick, 1, 0)).await?.unpack())
    }

    async fn read_stretch(&self, span: Span, stretch: Stretch) -> Result<Stored, ArchiveError> {
        let entries = self.read_entries(span, stretch).await?;
        let is_packed = span.kind == Kind::Packed;
        let tables = if is_packed { Some(self.read_tables(span).await?) } else { None };
        Ok(Stored { stretch, tables, entries })
    }

    /// Some ticks of a segment, as far as the disk itself has them.
    pub async fn read_stored(
        &self,
        span: Span,
        from: Tick,
        count: u64,
        bytes_max: usize,
    ) -> Result<Stored, ArchiveError> {
        let (path, stretch) = (self.path(span), Stretch::of_frames(from, count, bytes_max));
        if !self.sync(&path).await {
            return Err(ArchiveError::ReadBack(path.into()));
        }
        self.forget_cached(&path).await?;
        self.read_stretch(span, stretch).await
    }

    /// The bytes as they are stored.
    pub async fn read_part(&self, span: Span, stretch: Stretch) -> Result<Bytes, ArchiveError> {
        let [start, .., end] = self.read_offsets(span, stretch).await?[..] else {
            return Ok(Bytes::new());
        };
        self.read_range(&self.path(span), stretch.narrow(start..end)).await
    }

    /// The whole entries of a segment that the stretch covers.
    pub async fn read_entries(
        &self,
        span: Span,
        stretch: Stretch,
    ) -> Result<Vec<Bytes>, ArchiveError> {
        let offsets = self.read_offsets(span, stretch).await?;
        let [start, .., end] = offsets[..] else { return Ok(Vec::new()) };
        let mut rest = self.read_range(&self.path(span), start..end).await?;
        let lengths = offsets.windows(2).map(|at| at[1].saturating_sub(at[0]) as usize);
        Ok(lengths.map(|length| rest.split_to(length.min(rest.len()))).collect())
    }

    pub async fn read_tables(&self, span: Span) -> Result<Bytes, ArchiveError> {
        let offsets = self.read_offsets(span, Stretch::of_frames(span.first, 1, 0)).await?;
        let end = offsets.first().copied().unwrap_or(0);
        self.read_range(&self.path(span), span.frames_start() as u64..end).await
    }

    /// Where each entry of the stretch starts, and where the last one ends.
    async fn read_offsets(&self, span: Span, stretch: Stretch) -> Result<Vec<u64>, ArchiveError> {
        let Stretch { from, count, bytes_max, .. } = stretch;
        let end = from.saturating_add(count).min(span.last + 1);
        let table = span.table_entry(from)..span.table_entry(end + 1);
        let mut offsets = segment::parse_offsets(&self.read_range(&self.path(span), table).await?);
        let fits = |at: &&[u64]| at[0] <= at[1] && at[1] <= offsets[0] + bytes_max as u64;
        offsets.truncate(2 + offsets.windows(2).skip(1).take_while(fits).count());
        Ok(offsets)
    }

    /// Short or empty if the object is gone, or ends too early. An error says nothing about its bytes.
    async fn read_range(&self, path: &Path, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        if range.is_empty() || range.end > SEGMENT_BYTES_MAX {
            return Ok(Bytes::new());
        }
        let error = match self.pool.run(self.store.get_range(path, range.clone())).await {
            Ok(bytes) => return Ok(bytes),
            Err(object_store::Error::NotFound { .. }) => return Ok(Bytes::new()),
            Err(error) => error,
        };
        // A range that starts beyond the end has no error of its own.
        let object = self.pool.run(self.store.head(path)).await?;
        if object.size <= range.start { Ok(Bytes::new()) } else { Err(error.into()) }
    }

    /// Succeeds only once the very same bytes were synced, and read back from the disk. What is in
    /// their place is not destroyed if it cannot be read, or `is_sound` although it differs.
    async fn put_object(
        &self,
        path: Path,
        parts: PutPayload,
        is_sound: impl FnOnce(&Bytes) -> bool,
    ) -> Result<Stamp, ArchiveError> {
        let is_synced = self.sync(&path).await;
        match self.read_back(&path).await {
            Ok(Some((stamp, old))) if is_made_of(&old, &parts) && is_synced => return Ok(stamp),
            Ok(Some((stamp, old))) if !is_made_of(&old, &parts) && is_sound(&old) => {
                self.set_aside(&path, stamp, "replaced").await?;
            }
            Ok(_) => {}
            // A bucket cannot rename what it cannot read.
            Err(_) if !self.is_folder() => {
                if self.is_listed(&path).await? {
                    return Err(ArchiveError::Occupied(path.into()));
                }
            }
            Err(_) => {
                if let Some(stamp) = self.stamp_of_file(&path).await? {
                    self.set_aside(&path, stamp, "unreadable").await?;
                }
            }
        }
        let put = self.pool.run(self.uploads.put(&path, parts.clone())).await;
        if put.is_ok() {
            self.unsynced.lock().remove(&path);
        } else if self.is_folder() {
            self.unsynced.lock().insert(path.clone());
        }
        put?;
        self.confirm(&path, &parts).await
    }

    /// Reads a file back past the cache, and compares it as it comes, since a pack is large.
    async fn confirm(&self, path: &Path, parts: &PutPayload) -> Result<Stamp, ArchiveError> {
        // Before the read, so that the stamp is void if the file changes meanwhile.
        let of_file = self.stamp_of_file(path).await?;
        self.forget_cached(path).await?;
        let mut how = GetOptions::default();
        how.extensions.insert(InChunks);
        let object = self.pool.run(self.store.get_opts(path, how)).await?;
        let stamp = of_file.unwrap_or_else(|| stamp_of_object(&object.meta));
        let mut unread = VecDeque::from_iter(parts.iter().map(|part| &part[..]));
        let chunks = object.into_stream();
        let is_start =
            self.pool.run(chunks.try_all(|it| ready(take_off(&mut unread, &it)))).await?;
        let is_equal = is_start && unread.iter().all(|part| part.is_empty());
        is_equal.then_some(stamp).ok_or_else(|| ArchiveError::ReadBack(path.to_string()))
    }

    async fn read_back(&self, path: &Path) -> Result<Option<(Stamp, Bytes)>, ArchiveError> {
        // Before the read, so that the stamp is void if the file changes meanwhile.
        let of_file = self.stamp_of_file(path).await?;
        self.forget_cached(path).await?;
        let read = self.get(path).await?;
        Ok(read.map(|(it, bytes)| (of_file.unwrap_or_else(|| stamp_of_object(&it)), bytes)))
    }

    async fn stamp_of_file(&self, path: &Path) -> Result<Option<Stamp>, ArchiveError> {
        let name = path.clone();
        self.in_folder(move |root| folder::stamp(root, name.as_ref())).await
    }

    /// Each has an object of its own, so that a witness that knows few of them destroys none.
    fn handover_path(&self, epoch: Epoch) -> Path {
        format!("{HANDOVERS}/{:08}.{:.8}.handover", epoch.0, self.world).into()
    }

    /// `None` if it is absent or damaged.
    pub async fn read_handover(&self, epoch: Epoch) -> Result<Option<Handover>, ArchiveError> {
        Ok(decode(&self.read_object(&self.handover_path(epoch)).await?).ok())
    }

    pub async fn put_handover(&self, handover: &Handover) -> Result<(), ArchiveError> {
        let path = self.handover_path(handover.certificate.header.epoch.next());
        // Witnesses hold different signatures of one hand-over, but only a fork gives another header.
        let is_another = |old: &Bytes| {
            decode::<Handover>(old)
                .is_ok_and(|it| it.certificate.header != handover.certificate.header)
        };
        self.put_object(path, encode(handover).into(), is_another).await.map(drop)
    }

    fn inputs_path(&self, tick: Tick) -> Path {
        inputs_name(&self.world, tick).into()
    }

    pub async fn put_inputs(&self, tick: Tick, inputs: Bytes) -> Result<(), ArchiveError> {
        self.put_object(self.inputs_path(tick), inputs.into(), |_| true).await.map(drop)
    }

    pub async fn put(&self, span: Span, parts: PutPayload) -> Result<Stamp, ArchiveError> {
        let is_intact = |old: &Bytes| segment::headers(span, old, &self.world, |_| true).is_some();
        let stamp = self.put_object(self.path(span), parts, is_intact).await?;
        let mut chapters = self.chapters.lock().await;
        if let Some((_, spans)) = chapters.iter_mut().find(|(it, _)| *it == span.chapter()) {
            spans.insert(span);
        }
        Ok(stamp)
    }

    /// Gives an object a name that nobody reads. Its bytes may be all that is left of a tick.
    pub async fn set_aside(
        &self,
        path: &Path,
        stamp: Stamp,
        why: &str,
    ) -> Result<(), ArchiveError> {
        let aside = Path::from(format!("{path}.{stamp:.8}.{why}"));
        self.pool.run(self.store.rename(path, &aside)).await?;
        tracing::warn!(file = %aside, "a file of the archive is set aside");
        Ok(())
    }

    pub async fn delete(&self, span: Span) -> Result<(), ArchiveError> {
        // Locked throughout, so that a reader who finds the segment gone is not sent to it again.
        let mut chapters = self.chapters.lock().await;
        self.delete_object(&self.path(span)).await?;
        chapters.iter_mut().for_each(|(_, spans)| _ = spans.remove(&span));
        Ok(())
    }

    async fn delete_object(&self, path: &Path) -> Result<(), ArchiveError> {
        match self.pool.run(self.store.delete(path)).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

fn is_made_of(bytes: &[u8], parts: &PutPayload) -> bool {
    bytes.len() == parts.content_length()
        && take_off(&mut parts.iter().map(|part| &part[..]).collect(), bytes)
}

/// Whether `parts` start with these bytes, which are then taken off them.
fn take_off(parts: &mut VecDeque<&[u8]>, mut bytes: &[u8]) -> bool {
    while !bytes.is_empty() {
        let Some(part) = parts.front_mut() else { return false };
        let count = part.len().min(bytes.len());
        if part.split_off(..count) != bytes.split_off(..count) {
            return false;
        }
        parts.pop_front_if(|part| part.is_empty());
    }
    true
}

/// An object never changes under its tag. Its time stands in where a store gives no tags.
fn stamp_of_object(object: &ObjectMeta) -> Stamp {
    let tag = object.e_tag.as_deref().map(|tag| tag.trim_matches('"'));
    let time = tag.is_none().then(|| object.last_modified.timestamp());
    STAMP.hash(&encode(&(object.location.as_ref(), object.size, tag, time)))
}

fn chapter_name(chapter: u64) -> String {
    format!("{chapter:08}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::executor::block_on;

    #[test]
    fn a_file_is_confirmed_only_as_its_very_bytes() {
        let folder = tempfile::tempdir().unwrap();
        let bytes = Vec::from_iter((0..(2 << 20) + 5).map(|at| (at % 251) as u8));
        let (short, path) = (&bytes[..bytes.len() - 1], Path::from("a/b"));
        for archive in [Archive::folder(folder.path()).unwrap(), Archive::memory()] {
            block_on(archive.put_file("a/b", bytes.clone().into())).unwrap();
            let is_confirmed = |bytes: &[u8]| {
                let parts = bytes.chunks(700_000).map(Bytes::copy_from_slice).collect();
                block_on(WorldArchive::new(&archive, Hash::EMPTY).confirm(&path, &parts)).is_ok()
            };
            let (changed, long) = ([short, &[255]].concat(), [&bytes[..], &[0]].concat());
            assert_eq!(
                [&bytes, short, &changed, &long].map(is_confirmed),
                [true, false, false, false]
            );
        }
    }
}
