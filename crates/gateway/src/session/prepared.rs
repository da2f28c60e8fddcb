//! The usual update, which needs no certificate yet: that of a player who stays in its area, outside a
//! thinned crowd. Only its proofs are its own. Any other update has copies of scenes, which must be paid
//! for first, and is left to [`Session::poll`].

use super::Session;
use crate::{
    Recent,
    broadcast::Broadcast,
    frame::{Frame, Sealed},
};
use hollowmere_protocol::{Area, CrowdSize, EntityId, api, area_of, encode, packed::Base};
use hollowmere_state::Executed;

/// Two proofs and a record's changes.
const OWN_BYTES: usize = 2 << 10;

/// An update that was made ahead. Making it changed nothing, so it may simply be dropped.
pub(crate) struct Prepared {
    sealed: Sealed,
    delta_bytes: usize,
    /// Of the update after it.
    base: Option<Base>,
}

impl Prepared {
    pub fn is_of_the_newest(&self, recent: &Recent) -> bool {
        recent.newest().is_some_and(|newest| self.sealed.is_opened_by(&newest.certified))
    }
}

impl Session {
    pub(crate) fn prepare(&self, broadcast: &Broadcast) -> Option<Prepared> {
        let (centre, tick) = (self.centre?, broadcast.executed.header.tick);
        if tick != self.next || !self.meter.is_calm(tick) {
            return None;
        }
        match self.citizen().filter(|_| self.version > 1) {
            Some(citizen) => self.prepare_packed(citizen, centre, broadcast),
            None => self.prepare_plain(centre, broadcast),
        }
    }

    fn prepare_packed(
        &self,
        citizen: EntityId,
        centre: Area,
        broadcast: &Broadcast,
    ) -> Option<Prepared> {
        let Executed { header, world, receipts, .. } = &*broadcast.executed;
        let (base, record) = (self.packing.base.as_ref()?, world.prove_entity(citizen));
        if area_of(&record.record) != Some(centre) || !base.leads_to(header, &record) {
            return None;
        }
        let around = broadcast.surroundings(centre, Some(&base.scenes_proof))?;
        let receipts = (record.record != base.record.record).then(|| receipts.prove(citizen));
        let mut own = Vec::with_capacity(OWN_BYTES);
        base.write_own(&mut own, receipts.as_ref(), &record);
        Some(Prepared {
            sealed: Sealed::packed(*header, own, around.encoded.clone()),
            delta_bytes: around.delta_bytes,
            base: Some(Base { header: *header, record, scenes_proof: around.proof.clone() }),
        })
    }

    fn prepare_plain(&self, centre: Area, broadcast: &Broadcast) -> Option<Prepared> {
        let Executed { header, world, receipts, changed, .. } = &*broadcast.executed;
        let changed = self.citizen().filter(|citizen| changed.binary_search(citizen).is_ok());
        if changed.is_some_and(|citizen| world.area_of(citizen) != Some(centre)) {
            return None;
        }
        let around = broadcast.surroundings(centre, None)?;
        let due = self
            .citizen()
            .filter(|&citizen| api::is_record_due(self.version, citizen, header.tick));
        let record = changed.or(due).map(|citizen| world.prove_entity(citizen));
        let sealed =
            Sealed::plain(*header, encode(&(self.prove(receipts), record)), around.encoded.clone());
        Some(Prepared { sealed, delta_bytes: around.delta_bytes, base: None })
    }

    /// Stands in for [`Self::poll`] and [`Self::pack`], if the newest tick is the next one and is the one
    /// that was prepared, and `pay` agrees to the frame's length.
    pub(crate) fn release(
        &mut self,
        prepared: Prepared,
        recent: &Recent,
        pay: impl FnOnce(usize) -> bool,
    ) -> Option<Frame> {
        let certified = &recent.newest_if_current()?.certified;
        if certified.tick() != self.next
            || self.committee.next().is_some()
            || !prepared.is_of_the_newest(recent)
        {
            return None;
        }
        let frame = Some(prepared.sealed.open(certified)).filter(|frame| pay(frame.len()))?;
        self.meter.record_bytes(self.next, 0, CrowdSize::default(), prepared.delta_bytes);
        if let Some((base, next)) = self.packing.base.as_mut().zip(prepared.base) {
            base.advance(next);
        }
        self.next += 1;
        Some(frame)
    }
}
