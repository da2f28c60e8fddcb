//! The plainest possible storage, for tests and as a second opinion on the real one.

use hollowmere_game::Applied;
use hollowmere_protocol::{ActionBody, Area, Tick, WorldParams, account::AccountOutcome};
use hollowmere_rules::Audit;
use hollowmere_state::{Damaged, Note, Play, Storage, last_look};
use std::collections::{BTreeMap, BTreeSet};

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
    let outcome = applied.as_ref().and_then(|it| AccountOutcome::decode(&it.outcome));
    let bugs = [AccountOutcome::RulesPanicked, AccountOutcome::SettlementFailed];
    assert!(outcome.is_none_or(|it| !bugs.contains(&it)), "the rules panicked on {action:?}");
    applied
}

/// A storage during one tick, which remembers how the tick found it.
pub(crate) struct InTick<'a> {
    pub now: &'a mut MemoryStorage,
    pub tick: Tick,
    /// Each written entity's old record. `None` if it had neither that nor a page.
    pub old: BTreeMap<u32, Option<Vec<u8>>>,
    pub notes: Vec<Note>,
}

impl InTick<'_> {
    fn old_record(&self, id: u32) -> Option<&[u8]> {
        let has_pages = || self.now.pages.contains_key(&(id, 0)).then_some(&[][..]);
        self.old.get(&id).map_or_else(|| self.now.record(id).or_else(has_pages), Option::as_deref)
    }

    fn remember(&mut self, id: u32) {
        self.old.insert(id, self.old_record(id).map(Vec::from));
    }
}

impl Storage for InTick<'_> {
    fn record(&self, id: u32) -> Option<&[u8]> {
        self.now.record(id)
    }

    fn set_record(&mut self, id: u32, record: Vec<u8>) {
        self.remember(id);
        self.now.set_record(id, record);
    }

    fn page_count(&mut self, id: u32) -> u32 {
        self.now.page_count(id)
    }

    fn page(&mut self, id: u32, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        self.now.page(id, number)
    }

    fn set_page(&mut self, id: u32, number: u32, page: Vec<u8>) {
        self.remember(id);
        self.now.set_page(id, number, page);
    }

    fn parent(&self) -> Option<&dyn hollowmere_state::Parent> {
        Some(self)
    }

    fn note(&mut self, note: Note) {
        self.notes.push(note);
    }
}

impl hollowmere_state::Parent for InTick<'_> {
    fn seen_in(&self, area: Area, _: usize) -> Vec<u32> {
        let ids = BTreeSet::from_iter(self.now.records.keys().chain(self.old.keys()).copied());
        let is_seen = |&id: &u32| {
            let look = last_look(id, self.tick.saturating_sub(1));
            let sights = crate::sights(self.old_record(id).unwrap_or_default(), look);
            sights.first().is_some_and(|sight| sight.0 == area)
        };
        ids.into_iter().filter(is_seen).collect()
    }

    fn occupied_from(&self, id: u32) -> Option<u32> {
        let was_there = |id: &u32| self.old_record(*id).is_some();
        let firsts = [
            self.now.records.range(id..).map(|it| *it.0).find(was_there),
            self.now.pages.range((id, 0)..).map(|it| it.0.0).find(was_there),
            self.old.range(id..).map(|it| *it.0).find(was_there),
        ];
        firsts.into_iter().flatten().min()
    }

    fn record(&self, id: u32) -> Option<Vec<u8>> {
        self.old_record(id).map(Vec::from)
    }
}
