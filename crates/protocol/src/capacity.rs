//! How large a node's budgets and buffers must be. All follow from the cap on a tick's work, the
//! number of witnesses and the node's link, so a world that is founded for more is refused nowhere.
//!
//! A budget that witnesses count on in each other follows from the founding record and the epoch alone.

use crate::{Action, FoundingRecord};

/// The link that witnesses count on in each other while they fetch what cheats have withheld.
const USUAL_LINK_BYTES_PER_S: usize = Capacity::LINK_MBIT_S_USUAL as usize * 125_000;
/// No buffer is smaller than this cap needs, since an amendment may raise a small cap eightfold.
const BUFFERED_WORK_MIN: usize = 96_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    tick_work: usize,
    tick_ms: usize,
    peer_count: usize,
    link_bytes_per_s: usize,
}

impl FoundingRecord {
    /// Of a node with the usual link.
    pub fn capacity(&self) -> Capacity {
        Capacity {
            tick_work: self.tick_work as usize,
            tick_ms: self.tick_ms as usize,
            peer_count: self.witnesses.len() - 1,
            link_bytes_per_s: USUAL_LINK_BYTES_PER_S,
        }
    }
}

impl Capacity {
    pub const LINK_MBIT_S_USUAL: u32 = 1_000;
    /// The most bytes of history that one unit of work pays for: an action's, and its outcome's.
    const RECORD_BYTES_PER_WORK: usize = Action::BYTES_PER_WORK + 7;

    /// For a node whose link carries so much each way, players included.
    pub fn on_link(self, mbit_s: u32) -> Self {
        Self { link_bytes_per_s: (mbit_s as usize).saturating_mul(125_000), ..self }
    }

    /// For an epoch with so many seats.
    pub fn among(self, witness_count: usize) -> Self {
        Self { peer_count: witness_count - 1, ..self }
    }

    pub fn link_bytes_per_s(self) -> usize {
        self.link_bytes_per_s
    }

    /// The work of the full tick that buffers are made for. No tick has more actions than units.
    pub fn tick_work(self) -> usize {
        self.tick_work.max(BUFFERED_WORK_MIN)
    }

    /// The most that such a tick adds to history.
    pub fn record_bytes(self) -> usize {
        self.tick_work() * Self::RECORD_BYTES_PER_WORK
    }

    /// What a follower must receive to keep up with full ticks.
    pub fn history_bytes_per_s(self) -> u64 {
        self.record_bytes() as u64 * 1000 / self.tick_ms as u64
    }

    /// The actions of the ticks that may be executed and not yet certified, beyond the first four.
    pub fn actions_ahead(self) -> usize {
        self.tick_work() * 25 / 16
    }

    /// The work of the batches that are kept for peers that are just behind. That is 16 ticks at a
    /// little over half of the cap. A unit takes at most 160 bytes, and as many again decoded.
    pub fn spare_work(self) -> usize {
        9 * self.tick_work()
    }

    /// What this node's lane may send to each peer in a tick: half of the link for all together. A
    /// share of the cap can be far more, and a witness that sent it all would be late with its votes.
    pub fn lane_bytes(self) -> usize {
        self.in_a_tick(self.link_bytes_per_s / 2 / self.peer_count)
    }

    /// What a leader may have to pass on for one cut: 200 ms of the usual link.
    pub fn pass_on_bytes(self) -> usize {
        USUAL_LINK_BYTES_PER_S / 5
    }

    /// The batches and cuts that each peer gets on request: nearly half of the usual link in all.
    pub fn served_bytes_per_s(self) -> usize {
        USUAL_LINK_BYTES_PER_S / 125 * 58 / self.peer_count
    }

    /// The same in a tick.
    pub fn served_bytes(self) -> usize {
        self.in_a_tick(self.served_bytes_per_s())
    }

    fn in_a_tick(self, bytes_per_s: usize) -> usize {
        (bytes_per_s as u64 * self.tick_ms as u64 / 1000).try_into().unwrap_or(usize::MAX)
    }
}
