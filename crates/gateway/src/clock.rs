//! The gateway's own clock, for rates and timeouts.

use crate::{Clock, cores::Cores};
use futures::future::BoxFuture;
use hollowmere_host::time::Instant;
use parking_lot::Mutex;
use std::time::Duration;

/// The monotonic clock, as the runtime has it.
pub(crate) fn now() -> Instant {
    hollowmere_network::moment(tokio::time::Instant::now().into_std())
}

pub struct MachineClock(Mutex<Cores>);

impl Default for MachineClock {
    fn default() -> Self {
        Self(Cores::new().into())
    }
}

impl Clock for MachineClock {
    fn now(&self) -> Instant {
        now()
    }

    fn sleep(&self, span: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(span))
    }

    fn rest(&self, is_long: bool) -> Option<BoxFuture<'static, ()>> {
        is_long.then(|| Box::pin(tokio::task::yield_now()) as _)
    }

    fn take_busy_share(&self) -> f64 {
        self.0.lock().take_busy_share()
    }
}
