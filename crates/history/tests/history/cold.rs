//! A bucket whose objects can go to cold storage, where they are listed and cannot be read.

use super::archive::segments;
use super::*;
use commonware_runtime::Spawner;
use futures::stream::{BoxStream, StreamExt};
use hollowmere_host::time::instant;
use hollowmere_protocol::encode;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory, path::Path,
};
use parking_lot::Mutex;

#[derive(Clone, Debug, Default)]
pub(super) struct Bucket {
    objects: Arc<InMemory>,
    /// An object that is written over leaves this list.
    pub cold: Arc<Mutex<Vec<Path>>>,
    /// A copy from after each write and each removal: all that a kill could leave.
    pub moments: Arc<Mutex<Vec<Bucket>>>,
    /// No read of these ever ends.
    pub hung: Arc<Mutex<Vec<Path>>>,
    /// Whoever holds this stalls them.
    pub ranged_reads: Arc<tokio::sync::Mutex<()>>,
}

impl Bucket {
    fn note_moment(&self) {
        self.moments.lock().push(Self { objects: self.objects.fork().into(), ..Self::default() });
    }
}

impl std::fmt::Display for Bucket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a bucket")
    }
}

#[async_trait::async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, at: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.cold.lock().retain(|cold| cold != at);
        self.objects.put_opts(at, bytes, how).await.inspect(|_| self.note_moment())
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        if self.cold.lock().contains(at) {
            let (path, source) = (at.to_string(), "InvalidObjectState".into());
            return Err(object_store::Error::PermissionDenied { path, source });
        }
        if self.hung.lock().contains(at) {
            std::future::pending::<()>().await;
        }
        if how.range.is_some() {
            drop(self.ranged_reads.lock().await);
        }
        self.objects.get_opts(at, how).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(at, how).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.get_opts(from, GetOptions::default()).await?;
        self.objects.copy_opts(from, to, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let bucket = self.clone();
        self.objects.delete_stream(paths).inspect(move |_| bucket.note_moment()).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }
}

/// Each run begins a new log file.
async fn leave_in_a_file_of_its_own(context: &Context, config: Config, record: Arc<TickRecord>) {
    let run = context.child("run").spawn(|context| async move {
        let history = History::open(context.child("history"), config).await.unwrap();
        history.append(record).await.unwrap();
    });
    run.await.unwrap();
    seconds(context, 1).await;
}

#[test]
fn an_unreadable_object_is_not_written_over_and_keeps_no_other_segment_out() {
    let (theirs, mut ours) =
        (Chain::new(20, |_| 9), Arc::into_inner(Chain::new(200, |_| 10)).unwrap());
    ours.committee.hand_over(0, Tick(300));
    simulate(|context| async move {
        let bucket = Bucket::default();
        let archive = Archive::new(bucket.clone());
        let mut writer = archive.write(&ours.committee.founding);
        writer.push(&theirs.at(1)).await.unwrap();
        writer.finish().await.unwrap();
        let cold = segments(&archive).await;
        assert_eq!(cold.len(), 2, "a segment and a hand-over");
        bucket.cold.lock().clone_from(&cold);

        leave_in_a_file_of_its_own(&context, ours.config("a", &archive), ours.at(1)).await;
        let history = ours.open(&context, "a", &archive).await;
        ours.append(&history, 2..=200).await;
        seconds(&context, 100).await;
        assert_eq!(*bucket.cold.lock(), cold, "an unreadable object was written over");
        assert!(history.status().log_bytes < 50_000, "{:?}", history.status());
        assert_eq!(ours.absent(&history, 1..=200).await, NONE);

        bucket.cold.lock().clear();
        seconds(&context, 40).await;
        // It is of another branch, so each of the two stays where it is.
        assert_eq!(history.fork().await.map(|it| it.tick()), [Tick(1); 2]);
        assert_eq!(ours.absent(&history, 1..=200).await, NONE);
        let mut reader = archive.read(&ours.committee.founding, Tick(1));
        assert_eq!(reader.next().await.unwrap().as_ref(), Some(&*theirs.at(1)));
    });
}

#[test]
fn a_refused_object_is_absent_only_if_the_bucket_does_not_list_it() {
    let (bucket, founding) = (Bucket::default(), TestCommittee::of(4).founding);
    let name = format!("handovers/00000001.{:.8}.handover", founding.id());
    simulate(|_| async move {
        let archive = Archive::new(bucket.clone());
        let is_unread = async || {
            bucket.cold.lock().push(name.as_str().into());
            archive.newest_after(Tick(0), &founding).await.error.is_some()
        };
        assert!(!is_unread().await);
        archive.put_file(&name, vec![1].into()).await.unwrap();
        assert!(is_unread().await);
    });
}

#[test]
fn a_bucket_fails_for_as_long_as_a_log_file_cannot_be_read_back_from_it() {
    let chain = Chain::new(200, |_| 10);
    simulate(|context| async move {
        let bucket = Bucket::default();
        let archive = Archive::new(bucket.clone());
        let mut writer = archive.write(&chain.committee.founding);
        writer.push(&chain.at(1)).await.unwrap();
        writer.finish().await.unwrap();
        let uploaded = segments(&archive).await;
        *bucket.cold.lock() = uploaded;

        leave_in_a_file_of_its_own(&context, chain.config("a", &archive), chain.at(1)).await;
        let history = chain.open(&context, "a", &archive).await;
        chain.append(&history, 2..=200).await;
        for _ in 0..20 {
            seconds(&context, 5).await;
            assert!(history.status().archive_error.is_some());
        }
        bucket.cold.lock().clear();
        seconds(&context, 40).await;
        assert_eq!(history.status().archive_error, None);
    });
}

/// So many segments hang, and each is asked for 16 times. Then a tick of the next one is wanted.
fn assert_a_sound_segment_is_read_beside(hung_count: u64) {
    let (chain, bucket) = (Chain::new(hung_count + 1, |_| 1), Bucket::default());
    simulate(|context| async move {
        let (archive, mut earlier) = (Archive::new(bucket.clone()), Vec::new());
        for record in &chain.records {
            earlier = segments(&archive).await;
            let mut writer = archive.write(&chain.committee.founding);
            writer.push(record).await.unwrap();
            writer.finish().await.unwrap();
        }
        let history = chain.open(&context, "a", &archive).await;
        assert_eq!(chain.absent(&history, 1..=hung_count + 1).await, NONE);
        *bucket.hung.lock() = earlier;
        for tick in (1..=hung_count).map(Tick) {
            let reads = futures::future::join_all((0..16).map(|_| history.get(tick))).await;
            assert!(reads.iter().all(Option::is_none));
        }
        assert!(history.get(Tick(hung_count + 1)).await.is_some(), "hung reads hold every turn");

        let newest = chain.at(hung_count + 1).certificate.clone();
        history.reach_into_archive(&newest.verify(&chain.committee.founding).unwrap()).await;
        let ask = |tick: u64| history.answer(encode(&(tick, 1u16, 0u16, false)).into());
        let asked_at = instant(&context);
        let (_, waited) = futures::join!(futures::future::join_all([1; 12].map(ask)), async {
            ask(hung_count + 1).await;
            instant(&context) - asked_at
        });
        assert!(waited < Duration::from_secs(1), "a peer waited {waited:?} behind hung readers");
    });
}

#[test]
fn a_segment_that_hangs_keeps_no_other_from_being_read() {
    assert_a_sound_segment_is_read_beside(1);
}

#[test]
fn two_segments_that_hang_keep_no_other_from_being_read() {
    assert_a_sound_segment_is_read_beside(2);
}

#[test]
fn nor_do_seven() {
    assert_a_sound_segment_is_read_beside(7);
}

/// Known issue: see `journal/bugs/H10-hung-archive.md`.
#[test]
#[should_panic(expected = "hung reads hold every turn")]
fn nor_do_eight() {
    assert_a_sound_segment_is_read_beside(8);
}
