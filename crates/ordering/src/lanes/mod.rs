//! Each witness's own hash chain of batches. No leader carries the load, and a lane that cheats
//! harms only itself: just the branch that extends the last cut's head counts.

mod batch;
mod checker;
mod claims;
mod door;
mod lane;
mod own;
mod throttle;
mod timing;

pub use batch::{Batch, BatchBody, Head};
pub(crate) use checker::{Arrival, Checker};
pub use claims::Claim;
pub(crate) use claims::Claims;
pub use door::{Busy, Door};
pub(crate) use lane::{Lane, Path};
pub(crate) use own::OwnLane;
pub(crate) use throttle::Throttle;
pub(crate) use timing::{Lags, next_seal};

/// The most batches of one lane in one cut, and the most that an owner has in flight.
pub(crate) const BATCHES_MAX: usize = 32;
/// A lane's backlog, and what it may put into a run of overdue ticks, in quotas.
pub(crate) const QUOTAS_MAX: usize = 4;
