//! Numbered files in the runtime's storage, behind trait objects so that their holders need no
//! type parameter.

use bytes::Bytes;
use commonware_runtime::{Blob, Error, IoBuf, IoBufs, ReadOptions, Storage, WriteOptions};
use futures::future::BoxFuture;
use std::sync::Arc;

/// The unit of the page cache. The runtime begins a file's contents on such a boundary.
pub(crate) const PAGE_BYTES: usize = 4096;
/// A write of this size or more leaves the page cache once it is on the disk. The kernel then uses the
/// same pages again, where it would find and clear fresh ones, and push out the state's for them.
pub(crate) const UNCACHED_BYTES_MIN: usize = 128 << 10;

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
    /// The same for bytes that lie in several places, which are not copied together. Of a long write
    /// only the ends stay cached, so that a later write to its first page or behind it needs no read.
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
            let mut rest = IoBufs::from(Vec::from_iter(parts.into_iter().map(IoBuf::from)));
            let (mut at, end, page) = (offset, offset + rest.len() as u64, PAGE_BYTES as u64);
            if rest.len() >= UNCACHED_BYTES_MIN {
                let first = ((offset + page).next_multiple_of(page), WriteOptions::default());
                for (until, how) in [first, (end - end % page, WriteOptions::DONT_CACHE)] {
                    self.write_at(at, rest.split_to((until - at) as usize), how).await?;
                    at = until;
                }
            }
            self.write_at(at, rest, WriteOptions::default()).await?;
            self.sync().await
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic};

    #[test]
    fn a_long_write_puts_every_byte_in_its_place_wherever_it_begins_and_ends() {
        deterministic::Runner::default().start(|storage| async move {
            let folder = Partition { storage, name: "test".into() };
            let (file, mut expected) = (folder.open(0).await.unwrap().0, Vec::new());
            let lengths = [0, 0, 1, PAGE_BYTES - 1, 7].map(|extra| UNCACHED_BYTES_MIN + extra);
            for length in lengths.into_iter().chain([UNCACHED_BYTES_MIN - 1, 5]) {
                let bytes = Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
                let parts = bytes.chunks(5_000).map(|part| bytes.slice_ref(part)).collect();
                file.write_parts_and_sync(expected.len() as u64, parts).await.unwrap();
                expected.extend(bytes);
            }
            drop(file);
            let (file, length) = folder.open(0).await.unwrap();
            assert!(file.read(0, length as usize).await.unwrap() == expected);
        });
    }
}
