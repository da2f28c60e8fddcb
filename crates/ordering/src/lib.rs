//! Agreeing on each tick's inputs, without knowing what an action means.
//!
//! Every witness streams the actions that it admitted to all others, in its own [`lanes`]. At each
//! boundary the leader proposes a [`cuts::Cut`] across all lanes, and the [`engine`] makes it
//! final. What comes out is an [`Agenda`]: the inputs of the ticks that are still to be certified.

mod actor;
mod admission;
mod bearing;
pub mod cuts;
mod effects;
pub mod engine;
mod epochs;
#[cfg(test)]
mod exploring;
mod fitness;
mod generations;
pub mod lanes;
mod mark;
pub mod message;
mod orderer;
mod pace;
pub mod pacemaker;
mod quorums;
mod reading;
mod rejoin;
mod seconding;
mod serving;
mod standing;
mod steady_clock;
#[cfg(test)]
mod testing;
mod turnout;
mod uplink;
mod wants;
mod witness_set;

pub use actor::{Config, Ordering, Progress, Status, Work, start};
pub use cuts::{Agenda, ClosedCut, Fork, TICKS_AHEAD_MAX, UNSAVED_TICKS_MAX, is_epoch_untouched};
pub use epochs::{found_log, is_whole_before};
pub use generations::{begin_generation, delete_generation};
pub use lanes::{Busy, Door, LaneLoad, NextSeal};
pub use mark::{Mark, MarkStore};
pub use rejoin::{Elsewhere, Word};
pub use seconding::Backers;
pub use standing::{Evidence, LogIs, MarkSays, Standing, StandingWord};
pub use witness_set::WitnessSet;

/// Nothing more may be vouched for. After a failure of the log, the witness starts again from its disk.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the log failed: {0}")]
    Log(#[from] commonware_runtime::Error),
    /// A bug, since the engine's own files are in memory.
    #[error("the ordering engine stopped")]
    Engine,
    #[error("the world has forked")]
    Forked(Box<Fork>),
}
