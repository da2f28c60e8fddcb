//! The links to one key, and which of them is used.
//!
//! Both ends dial, so a pair can get two links, and a restart or a twin brings more. The process
//! that is talked to stays so while it answers. Of its links both ends choose the one that the
//! lower key dialled, or draw the same lot among several. So acknowledgements ride along with
//! messages, and neither end gives up the link that the other uses.

use super::{
    Table,
    link::{Control, Link},
    quic::{KEEP_ALIVE, SILENCE_MAX},
    streams::QUEUED_ANSWER_BYTES_MAX,
};
use hollowmere_host::Budget;
use quinn_proto::{ConnectionHandle, Side};
use std::{net::SocketAddr, time::Instant};

/// Two that crossed, and a twin's.
const LINKS_MAX: usize = 3;

pub struct Contact {
    /// Those on which the key is proved, oldest first.
    pub links: Vec<ConnectionHandle>,
    /// The link in use, and the process at its other end.
    pub chosen: Option<(ConnectionHandle, u64)>,
    /// Each new link has new quotas, so new links have one too.
    pub welcomes: Budget,
    /// What the peer's address last stood for.
    pub resolved: Vec<SocketAddr>,
    pub is_resolving: bool,
    /// `None` means now.
    pub dial_at: Option<Instant>,
    /// Why the last link or call ended.
    pub failure: Option<String>,
}

impl Default for Contact {
    fn default() -> Self {
        Self {
            links: Vec::new(),
            chosen: None,
            welcomes: Budget::per_second(2, 8),
            resolved: Vec::new(),
            is_resolving: false,
            dial_at: None,
            failure: None,
        }
    }
}

impl Contact {
    /// `favoured` is our side of a link that the lower key has dialled.
    pub fn choose(&mut self, table: &mut Table, favoured: Side, now: Instant) {
        let in_use = self.chosen.map(|(_, process)| process);
        // Links are compared with each other, so that a split or a pause changes no choice.
        let newest = self.links.iter().map(|&handle| table[handle].heard_at(now)).max();
        let ranked = self.links.iter().filter_map(|&handle| {
            let link = &mut table[handle];
            let (process, is_favoured) = (link.process()?, link.connection.side() == favoured);
            let is_alive =
                Some(link.heard_at(now) + 3 * KEEP_ALIVE + link.connection.min_rtt()) > newest;
            Some(((is_alive, Some(process) == in_use, is_favoured, link.lot), (handle, process)))
        });
        self.chosen = ranked.max_by_key(|(rank, _)| *rank).map(|(_, chosen)| chosen);
        if let Some((handle, _)) = self.chosen {
            table[handle].chosen_at = now;
        }
    }

    /// A link that should end: one too many, a spare whose last messages have had time to arrive, or one
    /// whose answers take the room of those on the chosen link.
    pub fn surplus(&self, table: &Table, now: Instant) -> Option<ConnectionHandle> {
        let (chosen, process) = self.chosen.unzip();
        let is_spent =
            |link: &Link| link.process() == process && now >= link.chosen_at + SILENCE_MAX;
        let queued: usize = self.links.iter().map(|&it| table[it].queued_answer_bytes()).sum();
        let is_in_the_way =
            |link: &Link| queued > QUEUED_ANSWER_BYTES_MAX && link.queued_answer_bytes() > 0;
        let mut others = self.links.iter().copied().filter(|&handle| Some(handle) != chosen);
        others.find(|&handle| {
            self.links.len() > LINKS_MAX
                || is_spent(&table[handle])
                || is_in_the_way(&table[handle])
        })
    }

    /// See [`super::twins`].
    pub fn introduce_twins(&self, table: &mut Table) {
        let Some((chosen, process)) = self.chosen else { return };
        for &other in &self.links {
            if table[other].process().is_some_and(|other| other != process) {
                for (from, to) in [(chosen, other), (other, chosen)] {
                    let beacon = table[from].beacon;
                    table[to].tell(&Control::Twin(beacon));
                }
            }
        }
    }
}
