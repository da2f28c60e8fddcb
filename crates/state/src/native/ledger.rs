//! The ledger that native code gets. A call that fails in it is ended on the spot, by unwinding as a panic does.

use super::panics::in_engine;
use crate::CallLedger;
use hollowmere_game::{Area, Entity, EntityId, Ledger, Signer};

pub(super) struct Unwinding<'a>(pub &'a mut dyn CallLedger);

impl Unwinding<'_> {
    /// After a failure, this returns only to a destructor of the game's that runs while the call is
    /// unwound already. The failure stands, so a game gains nothing by catching it.
    #[inline]
    fn unless_failed<T>(&self, value: T) -> T {
        if self.0.has_failed() && !std::thread::panicking() {
            std::panic::resume_unwind(Box::new(()));
        }
        value
    }

    #[inline]
    fn change<T>(&mut self, change: impl FnOnce(&mut dyn CallLedger) -> T) -> T {
        let value = in_engine(|| change(self.0));
        self.unless_failed(value)
    }
}

impl Ledger for Unwinding<'_> {
    fn entity(&self, id: EntityId) -> Option<Entity<'_>> {
        // Checked afterwards, so that the entity is not moved once more.
        let entity = in_engine(|| self.0.entity(id));
        self.unless_failed(());
        entity
    }

    fn set_entity(&mut self, id: EntityId, entity: &Entity) {
        self.change(|ledger| ledger.set_entity(id, entity));
    }

    fn page(&mut self, id: EntityId, number: u32) -> Option<Vec<u8>> {
        self.change(|ledger| ledger.page(id, number))
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        self.change(|ledger| ledger.set_page(id, number, page));
    }

    fn create(&mut self, entity: &Entity) -> Option<EntityId> {
        self.change(|ledger| ledger.create(entity))
    }

    fn wake(&mut self, id: EntityId, tick: u64) {
        self.change(|ledger| ledger.wake(id, tick));
    }

    fn in_area(&self, area: Area) -> Vec<EntityId> {
        self.unless_failed(in_engine(|| self.0.in_area(area)))
    }

    fn signer(&self) -> Option<Signer> {
        self.0.signer()
    }
}
