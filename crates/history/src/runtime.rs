//! The runtime's storage behind a trait object, so that [`crate::History`] has no type parameter.

use bytes::Bytes;
use commonware_runtime::{Error, ReadOptions, Storage, WriteOptions};
use futures::future::{BoxFuture, FutureExt};
use hollowmere_network::{Host, time::Instant};
use std::sync::Arc;
use std::time::Duration;

/// For tools, which have no storage folder to start a Commonware runtime on.
pub(crate) struct Tokio {
    pub started_at: std::time::Instant,
}

impl Host for Tokio {
    fn now(&self) -> Instant {
        Instant::default() + self.started_at.elapsed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn spawn(&self, _: &'static str, _: bool, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

type FileAndLength = (Arc<dyn File>, u64);

/// Numbered files in the runtime's storage.
pub(crate) trait Disk: Send + Sync {
    fn list(&self) -> BoxFuture<'_, Result<Vec<u64>, Error>>;
    fn open(&self, number: u64) -> BoxFuture<'_, Result<FileAndLength, Error>>;
    fn remove(&self, number: u64) -> BoxFuture<'_, Result<(), Error>>;
}

pub(crate) trait File: Send + Sync {
    fn read(&self, offset: u64, length: usize) -> BoxFuture<'_, Result<Bytes, Error>>;
    fn write_and_sync(&self, offset: u64, bytes: Vec<u8>) -> BoxFuture<'_, Result<(), Error>>;
}

pub(crate) struct Partition<S> {
    pub storage: S,
    pub name: String,
}

impl<S: Storage> Disk for Partition<S> {
    fn list(&self) -> BoxFuture<'_, Result<Vec<u64>, Error>> {
        Box::pin(async move {
            let names = match self.storage.scan(&self.name).await {
                Err(Error::PartitionMissing(_)) => Vec::new(),
                names => names?,
            };
            let numbers = names.into_iter().filter_map(|name| name.try_into().ok());
            Ok(numbers.map(u64::from_be_bytes).collect())
        })
    }

    fn open(&self, number: u64) -> BoxFuture<'_, Result<FileAndLength, Error>> {
        Box::pin(async move {
            let (blob, length) = self.storage.open(&self.name, &number.to_be_bytes()).await?;
            Ok((Arc::new(blob) as Arc<dyn File>, length))
        })
    }

    fn remove(&self, number: u64) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async move { self.storage.remove(&self.name, Some(&number.to_be_bytes())).await })
    }
}

impl<B: commonware_runtime::Blob> File for B {
    fn read(&self, offset: u64, length: usize) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            let buffers = self.read_at(offset, length, ReadOptions::default()).await?;
            Ok(buffers.freeze().coalesce().into())
        })
    }

    fn write_and_sync(&self, offset: u64, bytes: Vec<u8>) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async move {
            self.write_at(offset, bytes, WriteOptions::default()).await?;
            self.sync().await
        })
    }
}
