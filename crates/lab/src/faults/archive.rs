//! An archive on the witness's faulty disk. A put is synced before it returns, so power loses none.

use std::{fmt, sync::Arc};

use commonware_runtime::Clock;
use futures::stream::BoxStream;
use hollowmere_history::Archive;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, path::Path,
};

use super::Faults;

pub fn faulty_archive(clock: impl Clock, archive: &Archive, faults: Faults) -> Archive {
    Archive::new(FaultyStore { inner: archive.store().clone(), clock, faults })
}

struct FaultyStore<C> {
    inner: Arc<dyn ObjectStore>,
    clock: C,
    faults: Faults,
}

impl<C: Clock> FaultyStore<C> {
    async fn before_write(&self) -> Result<()> {
        if let Some(delay) = self.faults.sync_delay() {
            self.clock.sleep(delay).await;
        }
        self.faults
            .room_to_write()
            .map_err(|full| Error::Generic { store: "disk", source: full.into() })
    }
}

#[async_trait::async_trait]
impl<C: Clock> ObjectStore for FaultyStore<C> {
    async fn put_opts(&self, at: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.before_write().await?;
        self.inner.put_opts(at, bytes, how).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.before_write().await?;
        self.inner.put_multipart_opts(at, how).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.before_write().await?;
        self.inner.copy_opts(from, to, how).await
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        self.inner.get_opts(at, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }
}

impl<C> fmt::Debug for FaultyStore<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

impl<C> fmt::Display for FaultyStore<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.inner)
    }
}
