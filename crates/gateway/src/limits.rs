//! What players may take from a gateway: all together, from one address, and on one connection.
//!
//! The limits in all protect the witness. Below them, whatever is scarce is shared fairly among
//! networks, then addresses, then connections, and that protects players from each other. So an
//! address that is over a rate is slowed down and never refused: it may be 200 people's.

use hollowmere_host::Budget;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long a peer may take over a request, a hello, or reading what it was sent.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
/// What an HTTP request or a new stream costs, in messages.
pub(crate) const REQUEST_MESSAGES: u64 = 10;
pub(crate) const MB: u64 = 1_000_000;
/// Ticks looked up in history have a budget of their own, so that the past never holds up the present.
/// Most are cached, and history itself paces those that it must rebuild.
pub(crate) const OLD_TICKS_PER_S: u64 = 20_000;
pub(crate) const OLD_TICKS_PER_ADDRESS_PER_S: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// What the machine can send in all: to witnesses, players and followers.
    pub link_mbit_s: u32,
    /// In all. Each is an open file.
    pub connections: u32,
    pub connections_per_address: u32,
    /// For requests and replies that are on their way. Each connection may use 24 kB besides.
    pub memory_mb: u32,
    /// Frames and forwarded actions. An HTTP request counts as ten.
    pub messages_per_s: u32,
    pub messages_per_address_per_s: u32,
    /// Five seconds' worth may come at once.
    pub frames_per_connection_per_s: u32,
    /// Of players' actions, forged or not.
    pub signature_checks_per_s: u32,
    /// The most newcomers from one IPv4 address or IPv6 /48 at once. Its weekly share follows from it.
    pub joins_per_site: u32,
    /// Sent to players. Keep it and `follower_mb_per_s` below the uplink, which votes need.
    pub player_mb_per_s: u32,
    pub player_mb_per_address_per_s: u32,
    /// History and snapshots, for followers and replays. Following the peak takes 8 MB a second.
    pub follower_mb_per_s: u32,
    pub follower_mb_per_address_per_s: u32,
    /// Take the last address in `X-Forwarded-For`. Only for a port that nobody but a proxy can reach.
    pub trust_forwarded_for: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            link_mbit_s: 1_000,
            connections: 18_000,
            // 200 phones, each with a second stream and a browser's few requests.
            connections_per_address: 1_000,
            memory_mb: 256,
            messages_per_s: 60_000,
            // A follower forwards all its players' actions from one address.
            messages_per_address_per_s: 10_000,
            frames_per_connection_per_s: 200,
            signature_checks_per_s: 30_000,
            // 200 phones, some of which try twice.
            joins_per_site: 256,
            // Running streams are sure of half of this, and 18,000 at the peak take 131 MB a second.
            player_mb_per_s: 300,
            // 200 phones in a crowd, at 2 Mbit/s each.
            player_mb_per_address_per_s: 50,
            follower_mb_per_s: 48,
            follower_mb_per_address_per_s: 24,
            trust_forwarded_for: false,
        }
    }
}

impl Limits {
    pub(crate) fn frames(&self) -> Budget {
        let per_s = u64::from(self.frames_per_connection_per_s);
        Budget::per_second(per_s, 5 * per_s)
    }
}
