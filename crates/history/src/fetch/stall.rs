//! If few claim a tick, all but one of them may be dead or silent, and to wait for each in turn would
//! take too long. So once nothing has come for a while, all those who are alive are asked at once.

use hollowmere_host::time::Instant;
use hollowmere_network::{
    Offence, Peers,
    fetcher::{AskId, Fetcher, SILENCE_MAX},
};
use hollowmere_protocol::{Tick, WitnessId};
use std::time::Duration;

/// How long nothing must have come, on a quick link.
const STALL: Duration = Duration::from_secs(2);

pub(super) struct Stall {
    /// When there last was progress or nothing to wait for, or the claimants were last asked.
    since: Instant,
    /// Those requests, and the claimants who have yet to get theirs.
    asks: Vec<AskId>,
    due: Vec<WitnessId>,
}

impl Stall {
    pub fn new(now: Instant) -> Self {
        Self { since: now, asks: Vec::new(), due: Vec::new() }
    }

    pub fn handle_progress(&mut self, now: Instant) {
        self.since = now;
    }

    pub fn has_asked(&self, id: AskId) -> bool {
        self.asks.contains(&id)
    }

    /// Asks at most half of the peers: among more claimants an honest one is soon found. A link that
    /// is merely full keeps peers from seeming alive.
    pub fn poll_ask<W: Copy>(
        &mut self,
        (peers, tick): (&Peers, Tick),
        fetcher: &mut Fetcher<W>,
        work_for: impl FnOnce(WitnessId) -> W,
        now: Instant,
    ) -> Option<(AskId, W)> {
        // Answers that were once held up must not put this off for long.
        let stall = (3 * fetcher.usual_delay().unwrap_or_default()).clamp(STALL, SILENCE_MAX);
        if now >= self.since + stall {
            self.since = now;
            for id in self.asks.drain(..) {
                fetcher.take(id);
            }
            let (mut claimants, table) = (peers.ids().to_vec(), peers.table());
            claimants.retain(|&peer| table.is_live(peer, now) && table.tip(peer) >= tick);
            if claimants.len() <= peers.ids().len().div_ceil(2) {
                claimants.retain(|&peer| !table.is_penalized(peer, Offence::FalsePiece, now));
                self.due = claimants;
            }
        }
        let peer = self.due.pop()?;
        let work = work_for(peer);
        let id = fetcher.handle_extra(peer, work, now);
        self.asks.push(id);
        Some((id, work))
    }
}
