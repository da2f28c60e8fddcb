//! The state as the counting of votes sees it.

use crate::{Storage, World, draft::Draft};
use hollowmere_governance::{Records, RecordsMut, succession::newest_change};
use hollowmere_protocol::{Certified, EntityId, HANDOVER_ID, Handover};
use std::borrow::Cow;

impl Records for World {
    fn read(&self, id: EntityId) -> Option<Cow<'_, [u8]>> {
        self.record(id).map(Cow::Owned)
    }
}

impl Records for Draft<'_> {
    fn read(&self, id: EntityId) -> Option<Cow<'_, [u8]>> {
        self.record(id).map(Cow::Borrowed)
    }
}

impl RecordsMut for Draft<'_> {
    fn write(&mut self, id: EntityId, record: Vec<u8>) {
        self.set_record(id, record);
    }
}

impl World {
    /// The hand-over that this certified state holds, from the acceptance until the old committee's last tick.
    pub fn handover(&self, certified: &Certified) -> Option<Handover> {
        let is_pending = newest_change(self)?.first_tick > certified.tick();
        is_pending.then(|| Handover {
            certificate: certified.certificate().clone(),
            entity: self.prove_entity(HANDOVER_ID),
        })
    }
}
