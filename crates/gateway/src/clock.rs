//! The gateway's own clock, for rates and timeouts.

use hollowmere_host::time::Instant;
use std::sync::LazyLock;

/// The monotonic clock, as the runtime has it.
pub(crate) fn now() -> Instant {
    hollowmere_network::moment(tokio::time::Instant::now().into_std())
}

pub(crate) fn now_us() -> u64 {
    static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    tokio::time::Instant::now().into_std().saturating_duration_since(*START).as_micros() as u64
}
