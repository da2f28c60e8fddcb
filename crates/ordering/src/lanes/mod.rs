//! Each witness's own hash chain of batches. No leader carries the load, and a lane that cheats
//! harms only itself: just the branch that extends the last cut's head counts.

mod all;
mod batch;
mod checker;
mod claims;
mod door;
mod lane;
mod own;
mod packing;
mod reports;
mod sealer;
pub(crate) mod shares;
#[cfg(test)]
mod tests;
mod timing;

pub(crate) use all::Lanes;
#[cfg(test)]
pub(crate) use all::WASTED_BYTES_MAX;
pub use batch::{Batch, BatchBody, Head, Link};
pub(crate) use checker::{Arrival, Checker, Urgency};
pub use claims::Claim;
pub(crate) use claims::Claims;
pub use door::{Busy, Door, LaneLoad, NextSeal};
pub(crate) use lane::{Lane, ORPHAN_TICKS, Path};
pub(crate) use own::{OwnLane, Seal};
pub use packing::{Packer, Received, Unpacker};
pub(crate) use sealer::{Sealer, Sealing};
pub use shares::Demand;
pub(crate) use timing::{Lags, Occasion, next_seal, tick_sealed_for};

/// The most batches of one lane in one cut, and the most that an owner has in flight.
pub(crate) const BATCHES_MAX: usize = 32;
/// The most that an owner has in flight, in shares: enough to keep admitting while a leader is replaced.
pub(crate) const BACKLOG_SHARES: usize = 3;
