//! What a client tells its caller.

use crate::{ActError, Gateway, Lie, Seen};
use bytes::Bytes;
use hollowmere_protocol::{
    Action, Fate, Receipt, Tick,
    api::{Goodbye, Refusal, Wait},
};
use std::{ops::Range, sync::Arc};

/// Names one connection. Ids are never used again, so news of a closed one is simply ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(test, derive(serde::Serialize))]
pub struct LinkId(pub u32);

/// I/O for the caller to do. At most two links are open at a time, and a third while full gateways tell the client to wait.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// To be answered with `handle_connected` or `handle_closed`.
    Connect {
        link: LinkId,
        gateway: Gateway,
    },
    /// One binary frame, only ever on a connected link.
    Send {
        link: LinkId,
        frame: Bytes,
    },
    Close {
        link: LinkId,
    },
}

/// Why a client left a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("the connection was lost")]
    Closed,
    #[error("it fell silent")]
    Silent,
    #[error("another witness had newer ticks")]
    Stale,
    #[error("another witness was nearer")]
    Far,
    #[error("it had more than its share of the players")]
    Crowded,
    #[error("actions sent to it got no receipt")]
    Swallowing,
    #[error("it held back the surroundings, or what is named")]
    Withholding,
    #[error("{0}")]
    Goodbye(Goodbye),
    #[error("it lied: {0}")]
    Lied(Lie),
}

#[derive(Clone, Debug)]
pub enum Event {
    /// The tick after the last one, or after those just skipped. A tick comes before the fates that it settles.
    Tick(Arc<Seen>),
    /// The client was [`SKIP_TICKS`](hollowmere_protocol::api::SKIP_TICKS) or more behind, or its clock is too slow to accept them from history,
    /// and it will not be shown these ticks.
    Skipped(Range<Tick>),
    /// All of the citizen's receipts in a skipped tick. Each skipped tick that has any is recalled once.
    Recalled {
        tick: Tick,
        receipts: Vec<Receipt>,
    },
    /// Exactly once for each action. A client that is far behind or stands in line learns a fate before its tick, and
    /// then has a [record](crate::Client::record_ahead) that shows what the action did.
    Settled {
        action: Action,
        fate: Fate,
    },
    /// Only advice: the action still ends in a fate.
    Refused(Refusal),
    Health(Health),
    /// The world is full, and this is the client's best place in line, by a witness's word. The client waits by itself.
    InLine(Wait),
    /// This gateway is now the client's own.
    Joined(Gateway),
    Left {
        gateway: Gateway,
        trouble: Trouble,
    },
}

/// A tick is fresh by a [proof of the present](crate::Client::require_proof), or else by the local clock. Either way, a
/// client is not `Live` for longer than a tick and 2 s after its last tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// No witness answers, or none has given a tick yet, or the own one has no new tick and others are being asked.
    Connecting,
    /// Ticks are coming, but they are old.
    CatchingUp,
    Live,
    /// Witnesses answer, and have no new tick, or none that they know to be the newest.
    Halted,
    /// The client was shown two certified lines of committees, and cannot tell which is the world's. It has
    /// stopped for good: no more ticks come, and no more fates.
    TwoChains,
    /// The client was told to follow an id that is no citizen's slot, or an area that is off the map. It has stopped
    /// for good. For an id that a vote could make a slot, this comes in place of `Live`.
    NotInWorld,
}

impl Health {
    /// Fails if the client has stopped for good.
    pub fn check(self) -> Result<(), ActError> {
        match self {
            Self::TwoChains => Err(ActError::TwoChains),
            Self::NotInWorld => Err(ActError::NotInWorld),
            Self::Connecting | Self::CatchingUp | Self::Live | Self::Halted => Ok(()),
        }
    }
}
