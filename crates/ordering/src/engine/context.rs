//! The runtime as the engine sees it: with the patient clock, and the journal for a disk.

use super::{
    journal::{File, Journal},
    patience::Dial,
    proposals::Hints,
};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand::{TryCryptoRng, TryRng};
use std::{
    ops::RangeInclusive,
    sync::{Arc, Mutex, atomic::Ordering},
    time::{Duration, SystemTime},
};

/// With this on top, the leader's timeout outlasts one resend of a lost packet.
const RESEND: Duration = Duration::from_millis(280);

pub struct Context<E> {
    pub inner: E,
    pub dial: Arc<Mutex<Dial>>,
    pub journal: Journal,
    pub hints: Arc<Hints>,
    pub is_voter: bool,
}

impl<E: Clock> Clock for Context<E> {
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
        let until = |deadline: SystemTime| {
            let left = deadline.duration_since(self.current()).unwrap_or_default();
            // Rounding must not wake the engine just before its deadline, again and again.
            self.sleep(if left.is_zero() { left } else { left + Duration::from_micros(50) })
        };
        let sleep = until(deadline);
        let voter = self.is_voter.then(|| (self.hints.clone(), until(deadline + RESEND)));
        async move {
            let Some((hints, longer)) = voter else { return sleep.await };
            let timeout = async {
                sleep.await;
                if hints.is_under_way.load(Ordering::Relaxed) {
                    longer.await;
                }
            };
            commonware_macros::select! {
                () = timeout => {},
                () = hints.give_up.notified() => {},
            }
        }
    }
}

impl<E: Clock> governor::clock::Clock for Context<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock> governor::clock::ReasonablyRealtime for Context<E> {}

impl<E: Supervisor> Supervisor for Context<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            dial: self.dial.clone(),
            journal: self.journal.clone(),
            hints: self.hints.clone(),
            is_voter: label == "voter",
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Spawner> Spawner for Context<E> {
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
        let Self { inner, dial, journal, hints, is_voter } = self;
        inner.spawn(move |inner| task(Self { inner, dial, journal, hints, is_voter }))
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

impl<E: Metrics> Metrics for Context<E> {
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

impl<E: Send + Sync + 'static> Storage for Context<E> {
    type Blob = File;

    fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> impl Future<Output = Result<(File, u64, BlobVersion), Error>> + Send {
        self.journal.open_versioned(partition, name, versions)
    }

    fn remove(
        &self,
        partition: &str,
        name: Option<&[u8]>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        self.journal.remove(partition, name)
    }

    fn scan(&self, partition: &str) -> impl Future<Output = Result<Vec<Vec<u8>>, Error>> + Send {
        self.journal.scan(partition)
    }
}

impl<E: TryRng> TryRng for Context<E> {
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

impl<E: TryCryptoRng> TryCryptoRng for Context<E> {}
