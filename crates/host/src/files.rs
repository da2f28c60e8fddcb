//! Numbered files in the runtime's storage, behind trait objects so that their holders need no
//! type parameter.

use bytes::Bytes;
use commonware_runtime::{Blob, Error, IoBuf, ReadOptions, Storage, WriteOptions};
use futures::future::BoxFuture;
use std::sync::Arc;

type FileAndLength = (Arc<dyn File>, u64);

pub trait Folder: Send + Sync {
    /// In rising order.
    fn list(&self) -> BoxFuture<'_, Result<Vec<u64>, Error>>;
    /// Creates the file if there is none.
    fn open(&self, number: u64) -> BoxFuture<'_, Result<FileAndLength, Error>>;
    fn remove(&self, number: u64) -> BoxFuture<'_, Result<(), Error>>;
}

pub trait File: Send + Sync {
    fn read(&self, offset: u64, length: usize) -> BoxFuture<'_, Result<Bytes, Error>>;
    fn write_and_sync(&self, offset: u64, bytes: Vec<u8>) -> BoxFuture<'_, Result<(), Error>>;
    /// The same for bytes that lie in several places, which are not copied together.
    fn write_parts_and_sync(
        &self,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<(), Error>>;
}

/// A [`Folder`], by the runtime's name for one.
pub struct Partition<S> {
    pub storage: S,
    pub name: String,
}

pub(crate) async fn names(storage: &impl Storage, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
    match storage.scan(partition).await {
        Err(Error::PartitionMissing(_)) => Ok(Vec::new()),
        names => names,
    }
}

pub(crate) async fn list(storage: &impl Storage, partition: &str) -> Result<Vec<u64>, Error> {
    let names = names(storage, partition).await?;
    let names = names.into_iter().filter_map(|name| name.try_into().ok());
    let mut numbers: Vec<_> = names.map(u64::from_be_bytes).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

impl<S: Storage> Folder for Partition<S> {
    fn list(&self) -> BoxFuture<'_, Result<Vec<u64>, Error>> {
        Box::pin(list(&self.storage, &self.name))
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

impl<B: Blob> File for B {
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

    fn write_parts_and_sync(
        &self,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async move {
            let parts = Vec::from_iter(parts.into_iter().map(IoBuf::from));
            self.write_at(offset, parts, WriteOptions::default()).await?;
            self.sync().await
        })
    }
}
