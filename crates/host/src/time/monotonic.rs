//! The library reads `SystemTime` from its context for every rate limit, ban and deadline, and its
//! real context gives it the wall clock. This wrapper gives it a clock that nobody can set.

use super::{UnixMs, WallClock, since_epoch_ms};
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
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

/// What the clock shows when it is first read, so that the default instant lies far in the past.
const FIRST_READING: Duration = Duration::from_hours(10 * 365 * 24);

/// The context of a real process. Its [`Clock`] is monotonic, and the wrapped one is its [`WallClock`].
pub struct Monotonic<C>(pub C);

impl<C: Clock> WallClock for Monotonic<C> {
    fn wall(&self) -> UnixMs {
        UnixMs(since_epoch_ms(self.0.current()))
    }
}

impl<C: Clock> Clock for Monotonic<C> {
    fn current(&self) -> SystemTime {
        static FIRST_READ_AT: LazyLock<Instant> = LazyLock::new(Instant::now);
        SystemTime::UNIX_EPOCH + FIRST_READING + FIRST_READ_AT.elapsed()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<C> {
        self.0.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<C> {
        self.0.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl<C: Clock> governor::clock::Clock for Monotonic<C> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<C: Clock> governor::clock::ReasonablyRealtime for Monotonic<C> {}

// The rest is passed through.

impl<C: Supervisor> Supervisor for Monotonic<C> {
    fn name(&self) -> Name {
        self.0.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self(self.0.child(label))
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self(self.0.with_attribute(key, value))
    }
}

impl<C: Spawner> Spawner for Monotonic<C> {
    fn shared(self, blocking: bool) -> Self {
        Self(self.0.shared(blocking))
    }

    fn dedicated(self) -> Self {
        Self(self.0.dedicated())
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        self.0.spawn(|inner| task(Self(inner)))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.0.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.0.stopped()
    }
}

impl<C: Metrics> Metrics for Monotonic<C> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.0.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.0.encode()
    }
}

impl<C: Storage> Storage for Monotonic<C> {
    type Blob = C::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(C::Blob, u64, BlobVersion), Error> {
        self.0.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.0.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.0.scan(partition).await
    }
}

impl<C: Network> Network for Monotonic<C> {
    type Listener = C::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<C::Listener, Error> {
        self.0.bind(socket).await
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<C>, StreamOf<C>), Error> {
        self.0.dial(socket).await
    }
}

impl<C: Resolver> Resolver for Monotonic<C> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.0.resolve(host).await
    }
}

impl<C: TryRng> TryRng for Monotonic<C> {
    type Error = C::Error;

    fn try_next_u32(&mut self) -> Result<u32, C::Error> {
        self.0.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, C::Error> {
        self.0.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), C::Error> {
        self.0.try_fill_bytes(bytes)
    }
}

impl<C: TryCryptoRng> TryCryptoRng for Monotonic<C> {}
