//! A witness's public port. `docs/reference/protocol.md` specifies what it says.
//!
//! The gateway shows certified ticks only. Every update is made from a tick of its [`Feed`], whose certificate is synced.
//!
//! Its logic has no I/O, and the simulator runs all of it:
//!
//! - [`converse`] listens to one player.
//! - [`Door`] admits actions, and [`Places`] admits streams.
//! - [`Delivery`] decides whose bytes go next, and alone writes them. Each stream's [`Session`] makes its updates.
//!
//! [`Gateway`] serves that over WebSockets and HTTP, on threads of its own so that players cannot hold up a vote.
//!
//! Whatever players can use up has a bound in [`Limits`], and is shared out by one structure, [`Fair`]:
//! the lane's room and signature checks in `door`, bytes in `delivery`, other rates in `shaper`, connections and memory
//! in `occupancy`, and the right to a stream in `places`.

mod backlog;
mod bearing;
mod behind;
mod broadcast;
mod certificates;
mod clock;
mod connection;
mod conversation;
mod cookies;
mod cores;
mod counters;
mod crowding;
mod delivery;
mod door;
mod doorkeeper;
mod fair;
mod feed;
mod frame;
mod http;
mod joins;
mod limits;
mod line;
mod losses;
mod named;
mod nap;
mod occupancy;
mod origin;
mod places;
mod search;
mod server;
mod session;
mod shaper;
mod shares;
mod socket;
mod source;
mod turns;

pub use bearing::Pace;
pub use behind::{Summary, Upstream};
pub use clock::MachineClock;
pub use conversation::{Connection, Ended, Message, converse};
pub use counters::Counters;
pub use delivery::{Clock, Delivery, LAG_MAX, LAG_USUAL_MAX, Wire};
pub use door::{Door, Present, Refusals, Sender, flaw};
pub use fair::Fair;
pub use feed::{Changes, Feed, Following, Interest, Proofs, StateFeed, Ticks, View, news_of};
pub use frame::Frame;
pub use http::{
    FORWARDED_ACTIONS_MAX, LinkServer, Lookup, LookupAnswer, RelayedAction, RelayedPort, Sentry,
    json, refuse_query,
};
pub use limits::{Bounds, Limits};
pub use origin::Origin;
pub use places::{Attendance, Place, Places};
pub use search::{Search, Searched, standing};
pub use server::{Config, Gateway, Load, Serving, Spectators};
pub use session::{LeanScenes, Next, OwnPast, Question, Session};
pub use source::*;
pub use turns::{Turn, Turns};
