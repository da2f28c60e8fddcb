//! The plainest possible ledger, for tests and as a second opinion on the real one.

use crate::{Audit, Ledger, Params, first_entity, first_page};
use alloc::{collections::BTreeMap, vec::Vec};
use core::convert::Infallible;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryLedger {
    pub records: BTreeMap<u32, Vec<u8>>,
    pub pages: BTreeMap<(u32, u32), Vec<u8>>,
}

impl MemoryLedger {
    /// The first state.
    pub fn found(params: &Params, key: impl Fn(u32) -> [u8; 32]) -> MemoryLedger {
        let mut ledger = MemoryLedger::default();
        for id in 0..params.id_count() {
            let Some(entity) = first_entity(params, id, &key) else { continue };
            ledger.set_record(id, entity.record);
            for number in 0..entity.pages {
                ledger.set_page(id, number, first_page(params, id, number));
            }
        }
        ledger
    }

    /// Counts all that is held.
    pub fn audit(&self) -> Audit {
        let mut audit = Audit::default();
        self.records.values().for_each(|record| audit.count_record(record));
        self.pages.values().for_each(|page| audit.count_page(page));
        audit
    }
}

impl Ledger for MemoryLedger {
    type Error = Infallible;

    fn record(&self, id: u32) -> Option<&[u8]> {
        self.records.get(&id).map(Vec::as_slice)
    }

    fn set_record(&mut self, id: u32, record: Vec<u8>) {
        self.records.insert(id, record);
    }

    fn page(&mut self, id: u32, number: u32) -> Result<Option<Vec<u8>>, Infallible> {
        Ok(self.pages.get(&(id, number)).cloned())
    }

    fn set_page(&mut self, id: u32, number: u32, page: Vec<u8>) {
        let follows = number.checked_sub(1).is_none_or(|last| self.pages.contains_key(&(id, last)));
        assert!(follows, "page numbers have no gaps");
        self.pages.insert((id, number), page);
    }
}
