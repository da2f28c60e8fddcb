//! What players may take from a gateway: all together, from one address, and on one connection.
//!
//! The limits in all protect the witness. Below them, whatever is scarce is shared fairly among
//! networks, then addresses, then connections, and that protects players from each other. So an
//! address that is over a rate is slowed down and never refused: it may be 200 people's.
//!
//! [`Limits`] is what an operator says, and [`Bounds`] what follows from that and the founding record.

use hollowmere_host::Budget;
use hollowmere_protocol::{Capacity, Founding, FoundingRecord};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long a peer may take over a request, a hello, or reading what it was sent.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
/// What an HTTP request or a new stream costs, in messages.
pub(crate) const REQUEST_MESSAGES: u64 = 10;
pub(crate) const MB: u64 = 1_000_000;
/// Ticks looked up in history have a budget of their own, so that the past never holds up the present.
/// Most are cached, and history itself paces those that it must rebuild.
const OLD_TICKS_PER_S_MIN: u64 = 20_000;
pub(crate) const OLD_TICKS_PER_ADDRESS_PER_S: u64 = 1_000;
/// The units of fuel for the game's words take a quarter of a core at the worst. Further cores add none,
/// since a gateway has only four threads for such work.
const WORD_UNITS_PER_CORE_PER_S: u64 = 12_000;
const WORD_CORES_MAX: u32 = 8;
/// What a player takes of the link in a tick: an update in a busy world, and the player's actions, which
/// go to every other witness. A player sends 0.45 actions of 132 bytes.
pub(crate) const UPDATE_BYTES: u64 = 3_750;
const ACTION_BYTES: u64 = 60;
/// The same for a spectator, and for a player at a relay, which passes each action on only once. With 250,000 online
/// an update has 2.7 kB. A gateway whose streams are dearer [offers fewer places](crate::bearing).
const STREAM_BYTES: u64 = 3_000;
/// So many take about half of a core.
const STREAMS_PER_CORE: u64 = 8_000;
/// Every stream can have a large update waiting, and none is cut off for that.
const MEMORY_PER_STREAM: u64 = 32_000;
/// So many forgeries take a fifth of a core.
const CHECKS_PER_CORE_PER_S: u64 = 7_500;
/// In a full world one network is sure to keep so many places at all witnesses together. That is room
/// for 200 phones that chance has spread unevenly.
const NETWORK_PLACES: u64 = 320;

/// A limit that is `None` follows from the link, the cores and the founding record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// What the machine can send in all: to witnesses, players and followers.
    pub link_mbit_s: u32,
    pub cores: u32,
    /// A follower has no lane to feed, and keeps no reserve.
    pub is_follower: bool,
    /// A relay sends nothing but updates, and keeps a reserve as its witness would.
    pub is_relay: bool,
    /// Beyond so many streams, newcomers wait in line.
    pub players: Option<u32>,
    /// Streams that follow an area have so many places of their own, as far as players leave them files and time.
    pub spectators: Option<u32>,
    /// In all. Each is an open file.
    pub connections: u32,
    pub connections_per_address: u32,
    /// For requests and replies that are on their way. Each connection may use 24 kB besides.
    pub memory_mb: Option<u32>,
    /// Frames and forwarded actions. An HTTP request counts as ten.
    pub messages_per_s: Option<u32>,
    pub messages_per_address_per_s: u32,
    /// Five seconds' worth may come at once.
    pub frames_per_connection_per_s: u32,
    /// Of players' actions, forged or not.
    pub signature_checks_per_s: Option<u32>,
    /// The most newcomers from one IPv4 address or IPv6 /48 at once. Its weekly share follows from it.
    pub joins_per_site: u32,
    /// Sent to players. They never get more than the witness's votes and batches leave of the link.
    pub player_mb_per_s: Option<u32>,
    pub player_mb_per_address_per_s: u32,
    /// History and snapshots, for followers and replays. Following the peak takes 8 MB a second.
    pub follower_mb_per_s: Option<u32>,
    pub follower_mb_per_address_per_s: Option<u32>,
    /// Take the last address in `X-Forwarded-For`. Only for a port that nobody but a proxy can reach.
    pub trust_forwarded_for: bool,
}

/// The limits in all, with nothing left open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// The places for newcomers.
    pub players: u64,
    /// With the reserve for players whose witness has failed.
    pub streams: u64,
    pub spectators: u64,
    /// The open files that players and spectators may have together.
    pub files: u64,
    /// With no more than these, nobody is asked to move.
    pub players_at_ease: u64,
    /// How many more places than another a network may keep at a full gateway.
    pub network_places: u64,
    pub memory_bytes: u64,
    pub old_ticks_per_s: u64,
    pub messages_per_s: u64,
    pub signature_checks_per_s: u64,
    pub player_bytes_per_s: u64,
    pub follower_bytes_per_s: u64,
    pub follower_bytes_per_address_per_s: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            link_mbit_s: Capacity::LINK_MBIT_S_USUAL,
            cores: FoundingRecord::CORES_USUAL,
            is_follower: false,
            is_relay: false,
            players: None,
            spectators: None,
            connections: 18_000,
            // 200 phones, each with a second stream and a browser's few requests.
            connections_per_address: 1_000,
            memory_mb: None,
            messages_per_s: None,
            // A follower forwards all its players' actions from one address.
            messages_per_address_per_s: 10_000,
            frames_per_connection_per_s: 200,
            signature_checks_per_s: None,
            // 200 phones, some of which try twice.
            joins_per_site: 256,
            player_mb_per_s: None,
            // 200 phones in a crowd, at 2 Mbit/s each.
            player_mb_per_address_per_s: 50,
            follower_mb_per_s: None,
            follower_mb_per_address_per_s: None,
            trust_forwarded_for: false,
        }
    }
}

impl Limits {
    /// A relay's defaults, which have an open file for each stream that the usual link bears.
    pub fn for_relay() -> Self {
        Self { is_relay: true, connections: 19_500, ..Self::default() }
    }

    /// The open files that are kept from players: for a node's disks and peers, or for a relay's lookups at followers.
    pub fn own_files(&self) -> u32 {
        if self.is_relay { 500 } else { 1_000 }
    }

    /// In the newest committee that is known.
    pub fn bounds(&self, founding: &Founding) -> Bounds {
        let committee = founding.committees.newest();
        self.bounds_among(founding, committee.size(), committee.quorum())
    }

    pub fn bounds_among(&self, founding: &FoundingRecord, size: usize, quorum: usize) -> Bounds {
        let capacity = founding.capacity().on_link(self.link_mbit_s);
        let (link, cores) = (capacity.link_bytes_per_s() as u64, u64::from(self.cores));
        let (witnesses, quorum) = (size as u64, quorum as u64);
        let per_s = |per_tick: u64| per_tick * 1000 / u64::from(founding.tick_ms);
        let set = |limit: Option<u32>, unit: u64| limit.map(|limit| u64::from(limit) * unit);

        let player_bytes_per_s = set(self.player_mb_per_s, MB).unwrap_or(link);
        // A quarter of the link is left for votes, packets' headers, logins and followers.
        let fitting = |bytes: u64| (link * 3 / 4 / per_s(bytes)).min(STREAMS_PER_CORE * cores);
        let borne = if self.is_relay {
            fitting(STREAM_BYTES).min(player_bytes_per_s / per_s(STREAM_BYTES))
        } else {
            // Usual updates take at most half of the link.
            let copies = if self.is_follower { 1 } else { witnesses - 1 };
            fitting(UPDATE_BYTES + ACTION_BYTES * copies)
                .min(set(self.player_mb_per_s, MB).unwrap_or(link / 2) / per_s(UPDATE_BYTES))
        };
        // A bare quorum must have room for everybody. If files are what is short, most go to newcomers.
        let survivors = if self.is_follower { witnesses } else { quorum };
        let players = set(self.players, 1).unwrap_or(borne * survivors / witnesses);
        let files = u64::from(self.connections - self.lobby_files()).max(1);
        let streams = (players * witnesses).div_ceil(survivors).clamp(1, files);
        let players = players.clamp(1, if self.is_follower { files } else { files - files / 10 });

        let share_per_s = per_s(u64::from(founding.tick_work) / quorum);
        let signature_checks_per_s = set(self.signature_checks_per_s, 1)
            .unwrap_or(share_per_s.max(CHECKS_PER_CORE_PER_S * cores));
        // At twice the pace of full ticks, a follower catches up too.
        let follower = 2 * capacity.history_bytes_per_s();
        Bounds {
            players,
            streams,
            spectators: set(self.spectators, 1).unwrap_or(fitting(STREAM_BYTES)),
            files,
            players_at_ease: players / 16,
            network_places: (NETWORK_PLACES / witnesses).max(8).min(players.div_ceil(4)),
            memory_bytes: set(self.memory_mb, MB)
                .unwrap_or((streams * MEMORY_PER_STREAM).max(256 * MB)),
            // If all streams fall behind at once, they must get ticks faster than the world makes them.
            old_ticks_per_s: per_s(3 * streams).max(OLD_TICKS_PER_S_MIN),
            messages_per_s: set(self.messages_per_s, 1).unwrap_or(2 * signature_checks_per_s),
            signature_checks_per_s,
            player_bytes_per_s,
            follower_bytes_per_s: set(self.follower_mb_per_s, MB)
                .unwrap_or((2 * follower).min(link / 3)),
            follower_bytes_per_address_per_s: set(self.follower_mb_per_address_per_s, MB)
                .unwrap_or(follower),
        }
    }

    /// The open files that are kept for HTTP, and for connections that have said no hello yet.
    pub(crate) fn lobby_files(&self) -> u32 {
        self.connections.div_ceil(32)
    }

    /// What a stream may pay ahead at its address. All of one address's together take half a second of its rate.
    pub(crate) fn stream_credit_bytes(&self) -> u64 {
        let per_s = u64::from(self.player_mb_per_address_per_s) * MB;
        per_s / 2 / u64::from(self.connections_per_address.max(1))
    }

    /// In all. One address may have half.
    pub(crate) fn word_units_per_s(&self) -> u64 {
        WORD_UNITS_PER_CORE_PER_S * u64::from(self.cores.clamp(1, WORD_CORES_MAX))
    }

    pub(crate) fn frames(&self) -> Budget {
        let per_s = u64::from(self.frames_per_connection_per_s);
        Budget::per_second(per_s, 5 * per_s)
    }
}
