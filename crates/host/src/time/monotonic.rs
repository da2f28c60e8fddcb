//! The library reads `SystemTime` from its context for every rate limit, ban and deadline, and its
//! real context gives it the wall clock. This wrapper gives it a clock that nobody can set.

use super::{UnixMs, WallClock, since_epoch_ms};
use crate::{Layer, Layered};
use commonware_runtime::{Clock, Storage};
use std::{
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

/// What the clock shows when it is first read, so that the default instant lies far in the past.
const FIRST_READING: Duration = Duration::from_hours(10 * 365 * 24);

/// The context of a real process. Its [`Clock`] is monotonic, and the wrapped one is its [`WallClock`].
pub type Monotonic<C> = Layered<C, MonotonicClock>;

#[derive(Clone)]
pub struct MonotonicClock;

impl<C> Monotonic<C> {
    pub fn new(inner: C) -> Self {
        Self { inner, layer: MonotonicClock }
    }
}

impl<C: Clock> WallClock for Monotonic<C> {
    fn wall(&self) -> UnixMs {
        UnixMs(since_epoch_ms(self.inner.current()))
    }
}

impl<C: Clock + Storage> Layer<C> for MonotonicClock {
    type Storage = C;

    fn storage<'a>(&'a self, inner: &'a C) -> &'a C {
        inner
    }

    fn current(&self, _: &C) -> SystemTime {
        static FIRST_READ_AT: LazyLock<Instant> = LazyLock::new(Instant::now);
        SystemTime::UNIX_EPOCH + FIRST_READING + FIRST_READ_AT.elapsed()
    }

    fn sleep_until(&self, inner: &C, at: SystemTime) -> impl Future<Output = ()> + Send + use<C> {
        inner.sleep(at.duration_since(self.current(inner)).unwrap_or_default())
    }
}
