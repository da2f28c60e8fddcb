//! Writes that are kept from the storage under them until they are committed.

use crate::{Damaged, Note, Parent, Spares, Storage, Timer};
use foldhash::HashMap;
use hollowmere_protocol::EntityId;
use std::collections::BTreeMap;

type Record = (EntityId, Vec<u8>);

pub(crate) struct Overlay<'a, S> {
    pub under: &'a mut S,
    pub pending: Pending,
}

/// Most calls write one or two records and nothing else.
#[derive(Default, PartialEq)]
pub(crate) struct Pending {
    first: [Option<Record>; 2],
    rest: Option<Box<Rest>>,
}

/// A storage's [`Spares`] keep an empty one.
#[derive(Default, PartialEq)]
pub(crate) struct Rest {
    records: Vec<Record>,
    /// Into `records`.
    places: HashMap<EntityId, u32>,
    pages: BTreeMap<(EntityId, u32), Vec<u8>>,
    notes: Vec<Note>,
}

impl Pending {
    /// The written entities. Some may come more than once.
    pub fn ids(&self) -> Vec<EntityId> {
        let rest = self.rest.iter().flat_map(|rest| {
            rest.records.iter().map(|it| it.0).chain(rest.pages.keys().map(|it| it.0))
        });
        self.first.iter().flatten().map(|it| it.0).chain(rest).collect()
    }

    pub fn timers(&self) -> Vec<Timer> {
        self.rest.iter().flat_map(|rest| &rest.notes).filter_map(Note::timer).collect()
    }

    #[inline]
    fn record(&self, id: EntityId) -> Option<&[u8]> {
        let found = self.first.iter().flatten().find(|it| it.0 == id).or_else(|| {
            let rest = self.rest.as_ref()?;
            Some(&rest.records[*rest.places.get(&id)? as usize])
        });
        Some(&found?.1)
    }
}

impl<'a, S: Storage> Overlay<'a, S> {
    pub fn new(under: &'a mut S) -> Self {
        Self { under, pending: Pending::default() }
    }

    pub fn commit(&mut self) {
        for (id, record) in self.pending.first.iter_mut().filter_map(Option::take) {
            self.under.set_record(id, record);
        }
        let Some(mut rest) = self.pending.rest.take() else { return };
        rest.places = HashMap::default();
        rest.records.drain(..).for_each(|(id, record)| self.under.set_record(id, record));
        // Unlike any other way to empty the map, this keeps its first node.
        while let Some(((id, number), page)) = rest.pages.pop_first() {
            self.under.set_page(id, number, page);
        }
        rest.notes.drain(..).for_each(|note| self.under.note(note));
        if let Some(spares) = self.under.spares() {
            spares.rest = Some(rest);
        }
    }

    fn rest(&mut self) -> &mut Rest {
        let spare = || self.under.spares().and_then(|it| it.rest.take()).unwrap_or_default();
        self.pending.rest.get_or_insert_with(spare)
    }
}

impl<S: Storage> Storage for Overlay<'_, S> {
    #[inline]
    fn record(&self, id: EntityId) -> Option<&[u8]> {
        let Some(record) = self.pending.record(id) else { return self.under.record(id) };
        (!record.is_empty()).then_some(record)
    }

    #[inline]
    fn set_record(&mut self, id: EntityId, record: Vec<u8>) {
        let mut first = self.pending.first.iter_mut();
        if let Some(place) = first.find(|it| it.as_ref().is_none_or(|it| it.0 == id)) {
            return *place = Some((id, record));
        }
        let Rest { records, places, .. } = self.rest();
        let place = *places.entry(id).or_insert(records.len() as u32);
        match records.get_mut(place as usize) {
            Some(old) => old.1 = record,
            None => records.push((id, record)),
        }
    }

    fn page_count(&mut self, id: EntityId) -> u32 {
        let last = self.rest().pages.range((id, 0)..=(id, u32::MAX)).next_back();
        last.map_or(0, |((_, number), _)| number + 1).max(self.under.page_count(id))
    }

    fn page(&mut self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        match self.pending.rest.as_ref().and_then(|rest| rest.pages.get(&(id, number))) {
            Some(page) => Ok(Some(page.clone())),
            None => self.under.page(id, number),
        }
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        self.rest().pages.insert((id, number), page);
    }

    fn parent(&self) -> Option<&dyn Parent> {
        self.under.parent()
    }

    fn note(&mut self, note: Note) {
        self.rest().notes.push(note);
    }

    fn spares(&mut self) -> Option<&mut Spares> {
        self.under.spares()
    }
}
