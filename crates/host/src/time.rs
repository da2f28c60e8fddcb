//! Reading the two clocks from a runtime's context. [`hollowmere_protocol::time`] says which is for what.

mod monotonic;

pub use hollowmere_protocol::time::{Instant, Now, UnixMs};
pub use monotonic::Monotonic;

use commonware_runtime::{Clock, deterministic};
use std::time::SystemTime;

/// The wall clock of a context whose [`Clock`] is monotonic. The library's real context must not
/// have it, since its `Clock` is the wall clock: wrap that one in [`Monotonic`].
pub trait WallClock {
    fn wall(&self) -> UnixMs;
}

/// Simulated time is never set, so it serves as both clocks.
impl WallClock for deterministic::Context {
    fn wall(&self) -> UnixMs {
        UnixMs(since_epoch_ms(self.current()))
    }
}

pub fn now(context: &(impl Clock + WallClock)) -> Now {
    Now { instant: instant(context), wall: context.wall() }
}

/// For code that has no business with the wall clock.
pub fn instant(clock: &impl Clock) -> Instant {
    Instant::from_ms(since_epoch_ms(clock.current()))
}

fn since_epoch_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
