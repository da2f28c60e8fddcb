//! A witness's public port. `docs/protocol.md` specifies what it says.
//!
//! The gateway shows certified ticks only. Every update is made from a [`SavedTick`],
//! whose certificate is synced. [`Session`] and [`Door`] are its
//! logic, without I/O; [`Gateway`] serves them over WebSockets and HTTP, on threads of its own so that
//! players cannot hold up a vote.
//!
//! Whatever players can use up has a bound in [`Limits`], and is shared out by one structure, [`Fair`]:
//! the lane's room and signature checks in `door`, rates in `shaper`, connections and memory in `occupancy`,
//! and the right to a stream in `places`.

mod audience;
mod backlog;
mod bearing;
mod broadcast;
mod certificates;
mod clock;
mod crowding;
mod door;
mod doorkeeper;
mod fair;
mod frame;
mod http;
mod joins;
mod lag;
mod limits;
mod line;
mod named;
mod nap;
mod occupancy;
mod origin;
mod places;
mod round;
mod seat;
mod server;
mod session;
mod shaper;
mod socket;
mod source;
mod stream;
mod turns;

pub use bearing::Pace;
pub use door::{Door, Refusals, Sender};
pub use fair::Fair;
pub use http::{FORWARDED_ACTIONS_MAX, LinkServer, Sentry, json, refuse_query};
pub use limits::{Bounds, Limits};
pub use origin::Origin;
pub use places::{Attendance, Place, Places};
pub use server::{Config, Counters, Gateway, Load, Serving};
pub use session::{Next, Session};
pub use source::*;
