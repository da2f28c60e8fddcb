//! What a change of records, or of time alone, changes in what is seen.

use crate::last_look;
use hollowmere_protocol::{Entity, EntityId, SightKey, Tick, for_each_sight};

/// How some entities' sights changed from one tick to another.
#[derive(Clone, Default)]
pub(crate) struct Sights {
    ticks: (Tick, Tick),
    /// The entities that were compared, in that order.
    pub ids: Vec<EntityId>,
    pub changes: Vec<Seen>,
    /// The citizens who appeared (true) or disappeared.
    pub visible: Vec<(EntityId, bool)>,
    /// The new sights, end to end.
    bytes: Vec<u8>,
}

#[derive(Clone)]
pub(crate) struct Seen {
    /// Of the area.
    pub leaf: u16,
    pub key: SightKey,
    start: u32,
    length: u8,
}

/// An empty sight removes the key.
#[derive(Clone, Copy)]
pub(crate) struct SightChange<'a> {
    /// Of the area.
    pub leaf: u32,
    pub key: SightKey,
    pub sight: &'a [u8],
}

/// What is seen of one entity.
#[derive(Default)]
struct Look<'a> {
    leaf: u32,
    /// The number of the first part, which tells a citizen from a fixture.
    first_part: u8,
    parts: [&'a [u8]; Entity::SIGHTS_MAX],
}

impl<'a> Look<'a> {
    fn at(id: EntityId, record: &'a [u8], tick: Tick) -> Self {
        let mut look = Self::default();
        for_each_sight(record, last_look(id, tick), |area, part, sight| {
            let index = part % Entity::SIGHTS_MAX as u8;
            (look.leaf, look.first_part) = (area.leaf(), part - index);
            look.parts[usize::from(index)] = sight;
        });
        look
    }

    fn is_of_a_citizen(&self) -> bool {
        self.first_part == 0 && !self.parts[0].is_empty()
    }
}

impl Sights {
    /// With room for the usual changes of so many entities.
    pub fn between(ticks: (Tick, Tick), count: usize) -> Self {
        let (ids, changes) = (Vec::with_capacity(count), Vec::with_capacity(count));
        Self { ticks, ids, changes, visible: Vec::new(), bytes: Vec::with_capacity(32 * count) }
    }

    /// A vacant id has an empty record.
    pub fn compare(&mut self, id: EntityId, old_record: &[u8], new_record: &[u8]) {
        self.ids.push(id);
        let old = Look::at(id, old_record, self.ticks.0);
        let new = Look::at(id, new_record, self.ticks.1);
        let stays = (old.leaf, old.first_part) == (new.leaf, new.first_part);
        let mut push = |look: &Look, index: u8, sight: &[u8]| {
            let key = SightKey::new(id, look.first_part + index);
            let start = self.bytes.len().try_into().expect("one task's sights are under 4 GiB");
            self.changes.push(Seen {
                leaf: look.leaf as u16,
                key,
                start,
                length: sight.len() as u8,
            });
            self.bytes.extend_from_slice(sight);
        };
        for (index, (before, after)) in (0..).zip(old.parts.into_iter().zip(new.parts)) {
            if !before.is_empty() && (!stays || after.is_empty()) {
                push(&old, index, &[]);
            }
            if !after.is_empty() && (!stays || before != after) {
                push(&new, index, after);
            }
        }
        if old.is_of_a_citizen() != new.is_of_a_citizen() {
            self.visible.push((id, new.is_of_a_citizen()));
        }
    }

    /// As if these entities, which rise by id, had not been compared.
    pub fn without(mut self, ids: &[EntityId]) -> Self {
        self.changes.retain(|seen| ids.binary_search(&seen.key.entity()).is_err());
        self.visible.retain(|(id, _)| ids.binary_search(id).is_err());
        self
    }

    /// Of one of its own [`Self::changes`].
    pub fn change(&self, &Seen { leaf, key, start, length }: &Seen) -> SightChange<'_> {
        SightChange {
            leaf: leaf.into(),
            key,
            sight: &self.bytes[start as usize..][..length.into()],
        }
    }
}
