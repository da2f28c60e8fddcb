//! Reopening: how operators resume a world that cannot resume by itself. `docs/reopening.md` is their guide.
//!
//! A witness that has forgotten its votes can never again vote safely in the same ordering. So a quorum
//! of *members* stops for good, and signs a statement that begins a new *generation* of ordering after
//! a *base* tick. No vote of one generation counts in another. Certificates do not change, so clients
//! notice nothing.
//!
//! **Why no tick gets two certificates.** A member is *counted* if it knows all that its key has attested,
//! and no counted member signs a base that leaves out a tick that it attested. A certificate beyond the base
//! would need a quorum of signers, of whom none is both honest and counted. If a quorum is counted,
//! that takes more than a third of cheats.
//!
//! Nothing in this module does I/O. `driver::reopening` connects it to the disk and the peers.

mod ceremony;
mod facts;
mod notice;
mod record;
mod statement;
#[cfg(test)]
mod tests;
mod view;

pub(crate) use ceremony::{Ceremony, Change};
pub(crate) use facts::Facts;
pub use facts::{Source, Veto};
pub(crate) use record::Record;
pub use statement::Accepted;
pub(crate) use statement::Statement;
pub use view::{Command, Draft, Refusal, Step, View};
