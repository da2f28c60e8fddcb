//! The engine's timeouts never grow, so on a slow network nothing would ever be final. Timeouts are
//! local policy, so we give the engine a clock that runs slower while views keep failing.

use crate::Millis;
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand::{TryCryptoRng, TryRng};
use std::{
    ops::RangeInclusive,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

/// How many times slower the clock runs, at each level, in quarters.
const QUARTERS: [u32; 8] = [4, 6, 9, 13, 20, 30, 45, 68];
/// Failed terms of leaders that were alive. Fewer are more likely the leaders' own fault.
const STRIKES_MAX: u32 = 5;
/// Views in a row that would have passed at the level below.
const EASY_VIEWS: u32 = 12;

pub struct Patience {
    level: usize,
    strikes: u32,
    easy_views: u32,
    dial: Arc<Mutex<Dial>>,
}

/// The slow clock showed `shown` at the real time `real`.
struct Dial {
    real: SystemTime,
    shown: SystemTime,
    quarters: u32,
}

impl Dial {
    /// Never goes backwards, even if the real clock is set back.
    fn read(&mut self, real: SystemTime) -> SystemTime {
        self.shown += real.duration_since(self.real).unwrap_or_default() * 4 / self.quarters;
        self.real = real;
        self.shown
    }
}

impl Patience {
    pub fn new(now: SystemTime) -> Self {
        let dial = Arc::new(Mutex::new(Dial { real: now, shown: now, quarters: QUARTERS[0] }));
        Self { level: 0, strikes: 0, easy_views: 0, dial }
    }

    pub fn stretch(&self, ms: Millis) -> Millis {
        ms * Millis::from(QUARTERS[self.level]) / 4
    }

    pub fn handle_failed_term(&mut self) {
        self.easy_views = 0;
        self.strikes += 1;
        // Once the network is known to be slow, believe it sooner.
        if self.strikes >= if self.level == 0 { STRIKES_MAX } else { 2 } {
            self.set_level((self.level + 1).min(QUARTERS.len() - 1));
        }
    }

    /// A view was final this long after its proposal arrived, which is two hops.
    pub fn handle_final(&mut self, took_ms: Millis) {
        let below = self.level.saturating_sub(1);
        let easy = took_ms <= 400 * Millis::from(QUARTERS[below]) / 4;
        self.easy_views = if easy { self.easy_views + 1 } else { 0 };
        if self.easy_views >= EASY_VIEWS {
            self.set_level(below);
        }
    }

    fn set_level(&mut self, level: usize) {
        if level != self.level {
            tracing::info!(percent = QUARTERS[level] * 25, "ordering timeouts change");
        }
        (self.level, self.strikes, self.easy_views) = (level, 0, 0);
        self.dial.lock().expect("no holder panics").quarters = QUARTERS[level];
    }

    pub fn slow<E>(&self, inner: E) -> Slowed<E> {
        Slowed { inner, dial: self.dial.clone() }
    }
}

/// A runtime context that differs only in its clock.
pub struct Slowed<E> {
    inner: E,
    dial: Arc<Mutex<Dial>>,
}

impl<E: Clock> Clock for Slowed<E> {
    fn current(&self) -> SystemTime {
        let mut dial = self.dial.lock().expect("no holder panics");
        dial.read(self.inner.current())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        let quarters = self.dial.lock().expect("no holder panics").quarters;
        self.inner.sleep(duration.min(Duration::from_hours(24)) * quarters / 4)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E> {
        let left = deadline.duration_since(self.current()).unwrap_or_default();
        // Rounding must not wake the engine just before its deadline, again and again.
        self.sleep(if left.is_zero() { left } else { left + Duration::from_micros(50) })
    }
}

impl<E: Clock> governor::clock::Clock for Slowed<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock> governor::clock::ReasonablyRealtime for Slowed<E> {}

impl<E: Supervisor> Supervisor for Slowed<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { inner: self.inner.child(label), dial: self.dial.clone() }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Spawner> Spawner for Slowed<E> {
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
        let dial = self.dial;
        self.inner.spawn(move |inner| task(Self { inner, dial }))
    }

    fn stop(
        self,
        value: i32,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        self.inner.stop(value, timeout)
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics> Metrics for Slowed<E> {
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

impl<E: Storage> Storage for Slowed<E> {
    type Blob = E::Blob;

    fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> impl Future<Output = Result<(E::Blob, u64, BlobVersion), Error>> + Send {
        self.inner.open_versioned(partition, name, versions)
    }

    fn remove(
        &self,
        partition: &str,
        name: Option<&[u8]>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        self.inner.remove(partition, name)
    }

    fn scan(&self, partition: &str) -> impl Future<Output = Result<Vec<Vec<u8>>, Error>> + Send {
        self.inner.scan(partition)
    }
}

impl<E: TryRng> TryRng for Slowed<E> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), E::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<E: TryCryptoRng> TryCryptoRng for Slowed<E> {}
