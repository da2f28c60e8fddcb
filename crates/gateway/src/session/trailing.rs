//! What a stream lacks, and what it gets while it waits for the link to have room for that.
//!
//! Such a stream *trails*: it is sent each tick once that is old enough to go without surroundings. That takes under a
//! kilobyte, however large the crowd, so the player misses no tick and learns every fate. `journal/trailing.md` has the reasons.

use super::Session;
use crate::{Proofs, Ticks};
use hollowmere_protocol::{
    Area, Tick,
    api::{self, Follow, Reply, Update},
};

/// A player may have missed so many in a halt or a move, and waits for their receipts. Older ticks are mere history.
pub(crate) const MISSED_TICKS_MAX: u64 = 128;
/// Of an update without scenes. A busy tick's proofs take more.
const UPDATE_BYTES_LEAST: usize = 400;
/// With whole scenes, for a citizen whose place is not known yet.
const LOGIN_BYTES_USUAL: usize = 35_000;
/// About what packing leaves of a delta.
const PACKED_PERCENT: usize = 55;
/// The rule for crowds thins longer deltas.
const DELTA_BYTES_MAX: usize = 150_000;
/// A player who has acted and does not ask for its record gets it after so many updates. A record doubles one.
const UNRECORDED_MAX: u32 = 6;

impl Session {
    /// The next tick to send and the newest, if the next is in memory.
    pub(crate) fn in_memory(&self, recent: &dyn Ticks) -> Option<(Tick, Tick)> {
        let newest = self.follow.and(recent.current_tick())?;
        let skips = self.next <= newest && self.skips(recent, newest);
        let first = if skips { newest } else { self.next };
        self.proofs(recent, first).map(|_| (first, newest))
    }

    /// For a player whose skip waits for the link. If it has not missed too many ticks, it gets those from history and
    /// then trails, as if it had never been away. If history cannot keep up with that, the next skip waits for its turn.
    pub(crate) fn give_up_skip(&mut self, recent: &dyn Ticks) {
        if let Some((first, newest)) = self.in_memory(recent)
            && first != self.next
            && !(self.has_skipped || self.has_given_up_skip)
            && self.citizen().is_some()
            && newest.since(self.next) <= MISSED_TICKS_MAX
        {
            (self.skip_from, self.has_given_up_skip) = (newest, true);
        }
    }

    /// Whether its updates have surroundings or names.
    pub(crate) fn can_be_heavy(&self) -> bool {
        self.follow != Some(Follow::Ticks) || self.named_bytes > 0
    }

    /// About how long the updates of those ticks are. Copies nothing.
    pub(crate) fn lacking_bytes(&self, recent: &dyn Ticks) -> usize {
        let Some((first, newest)) = self.in_memory(recent) else {
            return self.unfetched(recent).map_or(0, |_| LOGIN_BYTES_USUAL);
        };
        let (mut held, mut bytes) = (self.centre.filter(|_| first == self.next), 0);
        for proofs in first.through(newest).filter_map(|tick| self.proofs(recent, tick)) {
            let centre = match self.follow {
                Some(Follow::Area(area)) => Some(area),
                _ => self.citizen().and_then(|citizen| proofs.area_of(citizen)),
            };
            bytes += UPDATE_BYTES_LEAST + centre.map_or(0, |it| self.scene_bytes(proofs, it, held));
            bytes += self.named_bytes;
            held = centre;
        }
        bytes
    }

    /// The next reply that proves the names is taken to be as long as the last.
    pub(crate) fn note_named_bytes(&mut self, bytes: usize) {
        self.named_bytes = bytes;
    }

    fn scene_bytes(&self, proofs: &dyn Proofs, centre: Area, held: Option<Area>) -> usize {
        let Some(changes) = proofs.changes().filter(|_| held == Some(centre)) else {
            return proofs.new_scenes_length(self.view(centre, held), &self.meter);
        };
        let areas = centre.surroundings(self.founding.world.areas_per_side);
        let length: usize = areas.iter().map(|&area| changes.delta_of(area).len()).sum();
        length.min(DELTA_BYTES_MAX) * PACKED_PERCENT / 100
    }

    /// The next tick as history would give it, if it is still in memory and a player takes it in that form.
    pub(crate) fn poll_trailing(&mut self, recent: &dyn Ticks) -> Option<Reply> {
        let (first, newest) = self.in_memory(recent).filter(|_| !self.lacks_handover())?;
        // One tick more than a player asks for, since its clock may be slow.
        let is_old =
            first == self.next && !self.has_skipped && newest.since(first) > api::YOUNG_TICKS;
        let proofs = self.proofs(recent, first).filter(|_| is_old)?;
        let receipts = self.prove(proofs.changes()?);
        self.restore_proofs(recent);
        let has_acted = receipts.as_ref().is_some_and(|proof| !proof.receipts.is_empty());
        // Older clients refuse a record without what they name.
        let is_overdue = self.named_bytes == 0 && self.unrecorded == UNRECORDED_MAX;
        let is_due = std::mem::take(&mut self.wants_record) || is_overdue;
        let is_owed = !is_due && (has_acted || self.unrecorded > 0);
        self.unrecorded = if is_owed { UNRECORDED_MAX.min(self.unrecorded + 1) } else { 0 };
        let record = self.citizen().filter(|_| is_due).map(|citizen| proofs.prove_entity(citizen));
        let update = Update { record, ..self.bare_update(proofs.certified(), receipts) };
        Some(self.pack(Reply::Update(update)))
    }
}
