//! How witnesses reach each other: send and forget, on a few channels, to a known sender.
//!
//! Any message may be lost, so whoever needs one sends it again or asks for it. [`Outbox`] and
//! [`Deliver`] are the whole seam: [`connect`] joins them to real sockets, and the lab to its own.

mod address;
mod ask;
mod backlog;
pub mod envelope;
pub mod fetcher;
mod inbox;
pub mod links;
mod peers;
mod resolver;
mod sockets;
mod uplink;

pub use address::{Address, AddressError, worth_dialling};
pub use ask::{Asker, Peers, Topic};
pub use backlog::Backlog;
pub use inbox::Inbox;
pub use peers::{Offence, PeerTable, Pong};
pub use resolver::Resolver;
pub use sockets::{Network, Sockets, connect, probe};
pub use uplink::{MARK_EVERY, Mark, Reading, Uplink, clock_start, moment};

pub mod probe;
use bytes::Bytes;
use hollowmere_protocol::{Epoch, WitnessId};

/// No message is larger.
pub const MESSAGE_BYTES_MAX: usize = 4 << 20;
/// No message of an urgent channel is larger.
const URGENT_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// The ordering engine's votes.
    Votes,
    /// The ordering engine's notarizations, nullifications and finalizations.
    Quorums,
    /// The ordering engine's requests for quorums that it missed.
    Repair,
    /// Cuts, and what else ordering says about batches.
    Cuts,
    Batches,
    /// Previews, attestations and certificates.
    Attestations,
    /// Requests for history and snapshots, and their answers.
    Asks,
}

impl Channel {
    pub const ALL: [Self; 7] = [
        Self::Votes,
        Self::Quorums,
        Self::Repair,
        Self::Cuts,
        Self::Batches,
        Self::Attestations,
        Self::Asks,
    ];

    /// Urgent messages pass bulk data that is still queued.
    pub fn is_urgent(self) -> bool {
        !matches!(self, Self::Batches | Self::Asks)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum To {
    /// Every witness but the sender.
    All,
    One(WitnessId),
}

pub trait Outbox: Send + Sync + 'static {
    /// Never waits.
    fn send(&self, to: To, channel: Channel, message: Bytes);

    /// From now on this peer's copy of a message leaves first. All copies of a batch take tens of
    /// milliseconds to leave, and the leader needs its own a hop sooner than anybody else.
    fn favor(&self, _peer: WitnessId) {}

    /// Of the links that are up, each with its peer's seat in the epoch.
    fn backlogs(&self, _epoch: Epoch) -> Vec<(WitnessId, Backlog)> {
        Vec::new()
    }
}

pub trait Deliver: Send + Sync + 'static {
    /// Never waits. `from` is authenticated. An empty message from this witness itself says that
    /// another live process has its key.
    fn deliver(&self, from: WitnessId, channel: Channel, message: Bytes);

    /// Whether the hand-overs on the witness's own disk are known. Until then no caller may teach
    /// any, or one with an old committee's keys could get ahead of them with a second chain.
    fn is_chain_loaded(&self) -> bool {
        false
    }
}
