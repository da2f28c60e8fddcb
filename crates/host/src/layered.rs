//! A runtime's context with another clock or another disk. The libraries take all that they need
//! from one context, so to replace one part is to pass all the others through.

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage,
    StreamOf, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand::{TryCryptoRng, TryRng};
use std::{
    fmt::Display,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

pub struct Layered<C, L> {
    pub inner: C,
    pub layer: L,
}

/// The parts that may be replaced. To keep one, give that of the `inner` context.
pub trait Layer<C>: Clone + Send + Sync + 'static {
    type Storage: Storage;

    fn storage<'a>(&'a self, inner: &'a C) -> &'a Self::Storage;
    fn current(&self, inner: &C) -> SystemTime;
    fn sleep_until(
        &self,
        inner: &C,
        at: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<Self, C>;
}

impl<C: Send + Sync + 'static, L: Layer<C>> Storage for Layered<C, L> {
    type Blob = <L::Storage as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.layer.storage(&self.inner).open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.layer.storage(&self.inner).remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.layer.storage(&self.inner).scan(partition).await
    }
}

impl<C: Clock, L: Layer<C>> Clock for Layered<C, L> {
    fn current(&self) -> SystemTime {
        self.layer.current(&self.inner)
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<C, L> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<C, L> {
        self.layer.sleep_until(&self.inner, at)
    }
}

impl<C: Clock, L: Layer<C>> governor::clock::Clock for Layered<C, L> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<C: Clock, L: Layer<C>> governor::clock::ReasonablyRealtime for Layered<C, L> {}

// The rest is passed through.

impl<C: Supervisor, L: Layer<C>> Supervisor for Layered<C, L> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { inner: self.inner.child(label), layer: self.layer.clone() }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<C: Spawner, L: Layer<C>> Spawner for Layered<C, L> {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        self.inner.spawn(|inner| task(Self { inner, layer: self.layer }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<C: Metrics, L: Layer<C>> Metrics for Layered<C, L> {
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

impl<C: Network, L: Layer<C>> Network for Layered<C, L> {
    type Listener = C::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<C::Listener, Error> {
        self.inner.bind(socket).await
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<C>, StreamOf<C>), Error> {
        self.inner.dial(socket).await
    }
}

impl<C: Resolver, L: Layer<C>> Resolver for Layered<C, L> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl<C: TryRng, L: Layer<C>> TryRng for Layered<C, L> {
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

impl<C: TryCryptoRng, L: Layer<C>> TryCryptoRng for Layered<C, L> {}
