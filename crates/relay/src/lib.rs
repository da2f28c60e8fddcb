//! A relay serves players for one witness, without the state, the rules or a key.
//! `docs/internals/relay-feed.md` has the protocol.
//!
//! The [`Relay`] holds every scene of the last few ticks, and only those records and receipts that its streams follow.
//! It is the [`Feed`](hollowmere_gateway::Feed) of an ordinary gateway, which so makes the same bytes as a witness's.
//! The witness's [`Publisher`] answers the relay's requests, and remembers nothing about them.
//!
//! A tick reaches the relay as soon as it is executed, and is shown only once a certificate names its header. The relay
//! checks all that it holds against that header's roots.
//!
//! Only [`link`] knows a socket or the machine's clock, so a simulator can run the rest.

mod extract;
mod held;
pub mod link;
mod news;
mod publisher;
mod queue;
mod relay;
mod sparse;
mod wire;
mod work;

pub use publisher::{Answer, Publisher, Subscriber};
pub use relay::{Counters, Line, Phase, Relay, RelayFeed, Report};
pub use wire::{Topic, Verdicts};
pub use work::{THREADS, Workers};
