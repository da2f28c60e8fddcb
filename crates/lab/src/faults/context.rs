//! A runtime context whose wall clock can be off and whose storage can be slow, full or lose power.

use std::{
    fmt::Display,
    net::IpAddr,
    num::NonZeroUsize,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Buf;
use commonware_parallel::Rayon;
use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, Metrics, Name, ReadOptions,
    Resolver, Spawner, Storage, Strategizer, Supervisor, WriteOptions,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use hollowmere_host::time::{UnixMs, WallClock};
use rand::{TryCryptoRng, TryRng};

use super::{Faults, unsynced::FileName};
use crate::{cheats::RUSH_MS, workload::Cheat};

pub struct FaultyContext<C> {
    pub(super) inner: C,
    pub(super) faults: Faults,
}

impl<C> FaultyContext<C> {
    pub fn new(inner: C, faults: Faults) -> Self {
        Self { inner, faults }
    }
}

impl<C: WallClock> WallClock for FaultyContext<C> {
    fn wall(&self) -> UnixMs {
        let conditions = self.faults.conditions();
        let rushes = conditions.cheats.contains(&Cheat::RushClock);
        let offset_ms = conditions.clock_offset_ms + i64::from(rushes) * RUSH_MS;
        UnixMs(self.inner.wall().0.saturating_add_signed(offset_ms))
    }
}

impl<C: Clock> Clock for FaultyContext<C> {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<C> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<C> {
        self.inner.sleep_until(deadline)
    }
}

impl<C: Clock> governor::clock::Clock for FaultyContext<C> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<C: Clock> governor::clock::ReasonablyRealtime for FaultyContext<C> {}

impl<C: Storage + Clock + Spawner> Storage for FaultyContext<C> {
    type Blob = FaultyBlob<C>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        if let Err(full) = self.faults.room_to_write() {
            let names = self.inner.scan(partition).await.unwrap_or_default();
            if !names.iter().any(|existing| existing == name) {
                return Err(full.into());
            }
        }
        let (inner, length, version) = self.inner.open_versioned(partition, name, versions).await?;
        let name = FileName::Blob { partition: partition.into(), name: name.into() };
        self.faults.unsynced(|files| files.opened(&name, length));
        let clock = Arc::new(self.inner.child("disk"));
        Ok((FaultyBlob { inner, name, clock, faults: self.faults.clone() }, length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await?;
        self.faults.unsynced(|files| files.removed_blobs(partition, name));
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

pub struct FaultyBlob<C: Storage> {
    inner: C::Blob,
    name: FileName,
    clock: Arc<C>,
    faults: Faults,
}

impl<C: Storage + Clock> FaultyBlob<C> {
    /// Notes what is in `from..to` before a change that leaves the blob `resized` or only longer.
    async fn before_change(&self, from: u64, to: u64, resized: Option<u64>) {
        let Some(length) = self.faults.unsynced(|files| files.length(&self.name)) else { return };
        let mut old = Vec::new();
        if from < to.min(length) {
            let size = (to.min(length) - from) as usize;
            if let Ok(bytes) = self.inner.read_at(from, size, ReadOptions::default()).await {
                old = bytes.freeze().coalesce().as_ref().to_vec();
            }
        }
        self.faults.unsynced(|files| files.changing(&self.name, from..to, old, resized));
    }
}

impl<C: Storage + Clock> Blob for FaultyBlob<C> {
    fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> impl Future<Output = Result<IoBufsMut, Error>> + Send {
        self.inner.read_at_buf(offset, length, buffers, options)
    }

    fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> impl Future<Output = Result<IoBufsMut, Error>> + Send {
        self.inner.read_at(offset, length, options)
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.faults.room_to_write()?;
        let buffers = buffers.into();
        self.before_change(offset, offset + buffers.remaining() as u64, None).await;
        if !options.contains(WriteOptions::SYNC) {
            return self.inner.write_at(offset, buffers, options).await;
        }
        // Kinder than the contract, by which such a write need not save the ones before it.
        let covered = self.faults.unsynced(|files| files.mark());
        self.inner.write_at(offset, buffers, options).await?;
        synced(&self.faults, &*self.clock, &self.name, covered).await;
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.before_change(length, u64::MAX, Some(length)).await;
        self.inner.resize(length).await
    }

    async fn sync(&self) -> Result<(), Error> {
        let covered = self.faults.unsynced(|files| files.mark());
        self.inner.sync().await?;
        synced(&self.faults, &*self.clock, &self.name, covered).await;
        Ok(())
    }

    /// What the sync covers counts as saved only once somebody has waited for it.
    async fn start_sync(&self) -> Handle<()> {
        let covered = self.faults.unsynced(|files| files.mark());
        let sync = self.inner.start_sync().await;
        let (faults, clock, name) = (self.faults.clone(), self.clock.clone(), self.name.clone());
        Handle::from_future(async move {
            sync.await?;
            synced(&faults, &*clock, &name, covered).await;
            Ok(())
        })
    }
}

async fn synced(faults: &Faults, clock: &impl Clock, name: &FileName, covered: Option<u64>) {
    if let Some(delay) = faults.sync_delay() {
        clock.sleep(delay).await;
    }
    faults.unsynced(|files| files.synced(name, covered.unwrap_or(0)));
}

// The rest is passed through.

impl<C: Supervisor> Supervisor for FaultyContext<C> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self::new(self.inner.child(label), self.faults.clone())
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self::new(self.inner.with_attribute(key, value), self.faults)
    }
}

impl<C: Spawner> Spawner for FaultyContext<C> {
    fn shared(self, blocking: bool) -> Self {
        Self::new(self.inner.shared(blocking), self.faults)
    }

    fn dedicated(self) -> Self {
        Self::new(self.inner.dedicated(), self.faults)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        self.inner.spawn(|inner| task(Self::new(inner, self.faults)))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<C: Strategizer> Strategizer for FaultyContext<C> {
    fn strategy(&self, parallelism: NonZeroUsize) -> Rayon {
        self.inner.strategy(parallelism)
    }
}

impl<C: Metrics> Metrics for FaultyContext<C> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<C: Resolver> Resolver for FaultyContext<C> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl<C: TryRng> TryRng for FaultyContext<C> {
    type Error = C::Error;

    fn try_next_u32(&mut self) -> Result<u32, C::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, C::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), C::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<C: TryCryptoRng> TryCryptoRng for FaultyContext<C> {}
