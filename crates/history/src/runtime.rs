//! The runtime behind a trait object, so that [`crate::History`] has no type parameter.

use bytes::Bytes;
use commonware_runtime::{Clock, Error, ReadOptions, Spawner, Storage, WriteOptions};
use futures::future::{BoxFuture, FutureExt};
use hollowmere_network::time::{self, Instant};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;

/// Tasks and time. Tasks end with the one that owns the context.
#[derive(Clone)]
pub(crate) struct Runtime(Arc<dyn Tasks>);

trait Tasks: Send + Sync {
    fn now(&self) -> Instant;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn spawn(&self, label: &'static str, blocks: bool, task: BoxFuture<'static, ()>);
}

impl<C: Spawner + Clock> Tasks for C {
    fn now(&self) -> Instant {
        time::instant(self)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Clock::sleep(self, duration).boxed()
    }

    fn spawn(&self, label: &'static str, blocks: bool, task: BoxFuture<'static, ()>) {
        Spawner::spawn(self.child(label).shared(blocks), |_| task);
    }
}

/// For tools, which have no storage folder to start a Commonware runtime on.
struct Tokio {
    started_at: std::time::Instant,
}

impl Tasks for Tokio {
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

impl Runtime {
    pub fn new(context: impl Spawner + Clock) -> Self {
        Self(Arc::new(context))
    }

    pub fn tokio() -> Self {
        Self(Arc::new(Tokio { started_at: std::time::Instant::now() }))
    }

    pub fn now(&self) -> Instant {
        self.0.now()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        commonware_macros::select! {
            value = future => Some(value),
            _ = self.sleep(limit) => None,
        }
    }

    pub fn spawn(&self, label: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(label, false, task.boxed());
    }

    /// Keeps hashing and signature checks off the threads that carry votes.
    /// Never resolves once the runtime's tasks were aborted.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.0.spawn("compute", true, async move { drop(sender.send(work())) }.boxed());
        match result.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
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
