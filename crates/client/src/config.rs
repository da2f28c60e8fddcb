//! What a client is told at its start.

use crate::CertificateCache;
use hollowmere_protocol::{Tick, api::Follow, keys::SecretKey};
use std::sync::Arc;

/// A place in the caller's list of addresses.
pub type Gateway = usize;

#[derive(Clone)]
pub struct Config {
    pub follow: Follow,
    /// Needed to act.
    pub key: Option<SecretKey>,
    /// In the order in which to try them. Shuffle it, or a dead witness's players all go to the same one.
    pub gateways: Vec<Gateway>,
    /// Moves from a far gateway to a near one. Without this the client stays with the first that serves it well.
    pub finds_nearest: bool,
    /// Start with the tick after this one, instead of the newest, and skip none.
    pub after: Option<Tick>,
    /// Never skip to the newest tick, however long catching up takes.
    pub every_tick: bool,
    pub certificates: Option<Arc<CertificateCache>>,
    /// Spreads the waits of different clients.
    pub seed: u64,
    /// How many sequence numbers the first action leaves out. A witness may show a new client an old record. Without
    /// a random jump, the client could then sign the very bytes of an earlier run, and take that receipt for its own.
    /// It jumps as far whenever another program has used its key, or both would count on from the same number.
    /// A jump shrinks with the share of its numbers that the key has left, so that they never run out.
    pub first_jump: u64,
    /// A [`Player`](crate::Player) keeps the chain of hand-overs in `~/.local/state/hollowmere/`, so that no later
    /// run goes back to a past committee. Turn this off only if you keep the chain yourself.
    pub keeps_chain: bool,
}

impl Config {
    pub fn new(follow: Follow, key: Option<SecretKey>, gateways: Vec<Gateway>) -> Self {
        let seed = if let Follow::Citizen(citizen) = follow { citizen.into() } else { 0 };
        Self {
            follow,
            key,
            gateways,
            finds_nearest: true,
            after: None,
            every_tick: false,
            certificates: None,
            seed,
            first_jump: random_jump(),
            keeps_chain: true,
        }
    }
}

/// See [`Config::first_jump`].
pub fn random_jump() -> u64 {
    rand::random_range(1..1 << 40)
}
