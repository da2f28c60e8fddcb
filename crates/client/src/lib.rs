//! A player's side of the protocol. It trusts the founding record, and no witness.
//!
//! [`Client`] is the logic, without I/O. [`Player`] drives it over WebSockets.
//! What they promise: ticks are shown verified, and in order, and every action ends in
//! exactly one [`Fate`], whichever witnesses die, stall or lie. Ticks are skipped only by a client that is
//! far behind, which is told so.
//!
//! Time is passed in. The clocks decide when to worry, and whether a tick is old enough to come without
//! its surroundings, but never what is true.

mod backlog;
mod client;
mod config;
#[cfg(feature = "discover")]
mod discover;
mod doors;
pub mod durable;
mod events;
mod gaps;
mod join;
mod kept;
mod player;
mod policy;
mod present;
pub mod recovery;
mod transport;
mod verify;

pub use client::{ActError, Client, LIFE_TICKS_DEFAULT, LIFE_TICKS_MAX, Unsent, usual_life_ticks};
pub use config::{Config, Gateway, random_jump};
#[cfg(feature = "discover")]
pub use discover::{DiscoverError, discover};
pub use events::{Command, Event, Health, LinkId, Trouble};
pub use hollowmere_protocol::{
    Entity, Fate,
    account::AccountOutcome,
    api::{Follow, Wait},
    keys::SecretKey,
    named::{BadNames, Name, NamedValues},
    time::{Instant, Now, UnixMs},
};
pub use join::{JoinError, Newcomer, join, join_in_line, made_citizen};
pub use kept::{KeptChain, KeptChainError, state_folder};
pub use player::{Player, now_ms};
pub use transport::{Socket, connect, prove_present};
pub use verify::{CertificateCache, Lie, Seen, Surroundings};
