//! What a tick has changed so far, laid over its parent.

use crate::{
    Damaged, Threads, World,
    entity::{Entity, Pages},
    page::Page,
    tree::Leaf,
};
use foldhash::{HashMap, HashMapExt};
use hollowmere_protocol::EntityId;
use hollowmere_rules::Ledger;
use std::collections::BTreeMap;

pub(crate) struct Draft<'a> {
    parent: &'a World,
    /// Looked up by id, and sorted before it is ever walked.
    edits: HashMap<EntityId, Edit>,
}

#[derive(Default)]
struct Edit {
    record: Option<Vec<u8>>,
    pages: BTreeMap<u32, Vec<u8>>,
}

impl<'a> Draft<'a> {
    pub fn new(parent: &'a World, action_count: usize) -> Self {
        Self { parent, edits: HashMap::with_capacity(2 * action_count) }
    }

    /// The entities that changed, by rising id, each with what it was.
    pub fn finish(self, threads: &Threads) -> Vec<(&'a Entity, Leaf<Entity>)> {
        let mut edits: Vec<_> = self.edits.into_iter().collect();
        threads.sort(&mut edits, |edit| edit.0);
        let changes = threads.map(edits, |(id, edit)| {
            let old = Entity::or_vacant(self.parent.entities.get(id));
            let new = edit.apply_to(old);
            let same = new.record == old.record
                && (new.pages.is_shared_with(&old.pages) || new.pages.hash() == old.pages.hash());
            (!same).then(|| (old, new.into_leaf(id)))
        });
        changes.into_iter().flatten().collect()
    }
}

impl Edit {
    fn apply_to(self, old: &Entity) -> Entity {
        let record = self.record.map_or_else(|| old.record.clone(), Vec::into_boxed_slice);
        if self.pages.is_empty() {
            return Entity { record, pages: old.pages.clone() };
        }
        let mut pages = old.pages.to_vec();
        for (number, bytes) in self.pages {
            assert!(number as usize <= pages.len(), "the rules leave no gap between pages");
            match pages.get_mut(number as usize) {
                Some(page) => *page = Page::new(bytes),
                None => pages.push(Page::new(bytes)),
            }
        }
        Entity { record, pages: Pages::new(pages) }
    }
}

impl Ledger for Draft<'_> {
    type Error = Damaged;

    fn record(&self, id: EntityId) -> Option<&[u8]> {
        let edited = self.edits.get(&id).and_then(|edit| edit.record.as_deref());
        edited.or_else(|| self.parent.record(id))
    }

    fn set_record(&mut self, id: EntityId, record: Vec<u8>) {
        self.edits.entry(id).or_default().record = Some(record);
    }

    fn page(&mut self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        match self.edits.get(&id).and_then(|edit| edit.pages.get(&number)) {
            Some(edited) => Ok(Some(edited.clone())),
            None => self.parent.page(id, number),
        }
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        self.edits.entry(id).or_default().pages.insert(number, page);
    }
}
