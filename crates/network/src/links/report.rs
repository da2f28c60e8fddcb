//! What an operator is told of each link.

use super::{Links, tls, twins};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkReport {
    /// The name on the peer's card.
    pub name: String,
    /// Why there is no link. The fields below are then empty.
    pub down: Option<String>,
    /// As the peer itself says.
    pub build: String,
    /// The newest version of the protocol that both ends speak.
    #[serde(default)]
    pub version: String,
    /// Whether two live processes show its key.
    pub has_twin: bool,
    pub round_trip_ms: f64,
    /// The share of our recent datagrams that the path lost.
    pub loss: f64,
    /// Messages that wait to be sent.
    pub queued_bytes: u64,
    /// The congestion window.
    pub window_bytes: u64,
    /// Since the link began, parity included, without the headers of IP and UDP.
    pub sent_bytes: u64,
    pub parity_bytes: u64,
}

/// A peer's words, made safe for a terminal.
pub fn printable(words: &str) -> String {
    words.chars().filter(|&it| it == ' ' || it.is_ascii_graphic()).take(120).collect()
}

impl Links {
    /// In the order of the seats.
    pub fn reports(&self) -> Vec<LinkReport> {
        let mut peers = Vec::from_iter(self.roster.peers.values());
        peers.sort_by_key(|peer| peer.seats.last_key_value().map(|(&epoch, &seat)| (seat, epoch)));
        let reports = peers.into_iter().map(|peer| {
            let name = peer.name.clone();
            let Some((handle, _)) = peer.contact.chosen else {
                let why = peer.contact.failure.as_deref().unwrap_or("no answer yet");
                return LinkReport { name, down: Some(printable(why)), ..LinkReport::default() };
            };
            let link = &self.table[handle];
            LinkReport {
                name,
                down: None,
                build: link.hello.iter().map(|hello| printable(&hello.build)).collect(),
                version: tls::version_of(&link.connection).unwrap_or_default(),
                has_twin: twins::are_twins(
                    peer.contact.links.iter().filter_map(|&it| self.table[it].beacon),
                ),
                round_trip_ms: link.connection.rtt().as_secs_f64() * 1e3,
                loss: link.loss.share(),
                queued_bytes: link.queued_bytes() as u64,
                window_bytes: link.connection.congestion_state().window(),
                sent_bytes: link.sent_bytes,
                parity_bytes: link.parity_bytes,
            }
        });
        reports.collect()
    }
}
