//! A player's side of the protocol. It trusts the founding record, and no witness.
//!
//! [`Client`] is the logic, without I/O. [`Player`] drives it over WebSockets.
//! What they promise: ticks are shown verified, and in order, and every action ends in
//! exactly one [`Fate`], whichever witnesses die, stall or lie. Ticks are skipped only by a client that is
//! far behind, which is told so.
//!
//! Time is passed in. The clocks decide when to worry, and whether a tick is old enough to come without
//! its surroundings, but never what is true.

mod choice;
mod client;
#[cfg(feature = "discover")]
mod discover;
pub mod durable;
mod gaps;
mod join;
mod kept;
mod links;
mod patience;
mod pending;
mod player;
mod present;
mod transport;
mod verify;

pub use choice::Gateway;
pub use client::{
    ActError, Client, Config, Event, Health, LIFE_TICKS_DEFAULT, LIFE_TICKS_MAX, Unsent,
    random_jump, usual_life_ticks,
};
#[cfg(feature = "discover")]
pub use discover::{DiscoverError, discover};
pub use hollowmere_protocol::{
    Fate,
    api::Follow,
    time::{Instant, Now, UnixMs},
};
pub use join::{JoinError, Newcomer, join, made_citizen};
pub use kept::KeptChainError;
pub use links::{Command, LinkId, Trouble};
pub use player::{Player, now_ms};
pub use transport::{Socket, connect, prove_present};
pub use verify::{CertificateCache, Lie, Seen, Surroundings};
