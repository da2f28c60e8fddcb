//! The plainest possible storage, for tests and as a second opinion on the real one.

use hollowmere_game::Applied;
use hollowmere_protocol::{ActionBody, WorldParams};
use hollowmere_rules::Audit;
use hollowmere_state::{Damaged, Play, Storage};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStorage {
    pub records: BTreeMap<u32, Vec<u8>>,
    pub pages: BTreeMap<(u32, u32), Vec<u8>>,
}

impl MemoryStorage {
    /// The first state.
    pub fn found(params: &WorldParams) -> Self {
        let mut storage = Self::default();
        for id in params.first_ids().into_iter().flatten() {
            crate::play(params, 1, 0).first(&mut storage, id);
        }
        storage
    }

    /// Counts all that is held.
    pub fn audit(&self) -> Audit {
        let mut audit = Audit::default();
        for record in self.records.values() {
            audit.count_record(record);
        }
        for page in self.pages.values() {
            audit.count_page(page);
        }
        audit
    }
}

impl Storage for MemoryStorage {
    fn record(&self, id: u32) -> Option<&[u8]> {
        self.records.get(&id).map(Vec::as_slice)
    }

    fn set_record(&mut self, id: u32, record: Vec<u8>) {
        if record.is_empty() {
            self.records.remove(&id);
        } else {
            self.records.insert(id, record);
        }
    }

    fn page_count(&mut self, id: u32) -> u32 {
        self.pages.range((id, 0)..=(id, u32::MAX)).next_back().map_or(0, |((_, last), _)| last + 1)
    }

    fn page(&mut self, id: u32, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        Ok(self.pages.get(&(id, number)).cloned())
    }

    fn set_page(&mut self, id: u32, number: u32, page: Vec<u8>) {
        assert!(number <= self.page_count(id), "page numbers have no gaps");
        self.pages.insert((id, number), page);
    }
}

/// Applies an action and settles what it waits for, as a tick with no other action would.
pub fn apply_alone(
    play: &Play,
    storage: &mut impl Storage,
    action: &ActionBody,
) -> Option<Applied> {
    let mut results = [play.apply(storage, action).expect("it is memory")];
    play.settle(storage, [(0, action)].into_iter(), &mut results).expect("it is memory");
    let [applied] = results;
    applied
}
