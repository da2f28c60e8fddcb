//! What a node needs of its machine: two clocks, tasks, values to watch, rate limits, files
//! and a write-ahead log. All of it runs on a [`Runtime`], so the simulator runs the code that ships.

mod budget;
pub mod files;
mod layered;
mod tasks;
pub mod time;
pub mod wal;
pub mod watch;

pub use budget::Budget;
pub use layered::{Layer, Layered};
pub use tasks::{Leisure, Tasks, blocking, or_never};

use commonware_runtime::{Clock, Metrics, Spawner, Storage};
use time::WallClock;

/// All that a node knows of its machine, real or simulated. The [`Clock`] is monotonic.
pub trait Runtime: Clock + WallClock + Spawner + Storage + Metrics + rand::CryptoRng {}
impl<E: Clock + WallClock + Spawner + Storage + Metrics + rand::CryptoRng> Runtime for E {}

/// Lowers the calling thread's priority by `niceness` steps. A vote needs only microseconds, and
/// must not wait for a core behind threads that execute ticks or serve players.
pub fn yield_to_voting(niceness: i32) {
    // On other systems the call would slow the whole process.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(niceness);
    }
}
