//! What a change of records, or of time alone, changes in what is seen.

use crate::last_look;
use hollowmere_protocol::{Entity, EntityId, SightKey, Tick, for_each_sight};

/// More than any tick has. A whole world's sights are sorted in rounds, which bounds their memory.
const CHANGES_AT_ONCE: u32 = 1 << 20;

/// How some entities' sights changed from one tick to another.
#[derive(Clone, Default)]
pub(crate) struct Sights {
    ticks: (Tick, Tick),
    /// The entities that were compared, in that order.
    pub ids: Vec<EntityId>,
    changes: Vec<Seen>,
    /// The citizens who appeared (true) or disappeared.
    pub visible: Vec<(EntityId, bool)>,
    /// The new sights, end to end.
    bytes: Vec<u8>,
}

#[derive(Clone)]
struct Seen {
    leaf: u16,
    key: SightKey,
    length: u8,
}

/// An empty sight removes the key.
#[derive(Clone, Copy, Default)]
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
            self.changes.push(Seen { leaf: look.leaf as u16, key, length: sight.len() as u8 });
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

    /// Lends `take` the changes of each area that has any, by rising leaf, for many areas at a time.
    pub fn by_area(all: &[Self], mut take: impl FnMut(&mut [&mut [SightChange]])) {
        // A counting sort: for each leaf, where its next change goes.
        let leaves = || all.iter().flat_map(|it| &it.changes).map(|it| usize::from(it.leaf));
        let mut places = vec![0_u32; leaves().max().map_or(1, |last| last + 2)];
        leaves().for_each(|leaf| places[leaf + 1] += 1);
        (1..places.len()).for_each(|leaf| places[leaf] += places[leaf - 1]);

        let (mut sorted, mut first) = (Vec::new(), 0);
        while first + 1 < places.len() {
            let start = places[first];
            let fitting = places[first + 1..].partition_point(|end| end - start <= CHANGES_AT_ONCE);
            let (own, later) = places[first..].split_at_mut(fitting.max(1));
            sorted.resize((later[0] - start) as usize, SightChange::default());
            all.iter().flat_map(Self::changes).for_each(|change| {
                if let Some(place) = own.get_mut((change.leaf as usize).wrapping_sub(first)) {
                    sorted[(*place - start) as usize] = change;
                    *place += 1;
                }
            });
            take(&mut Vec::from_iter(sorted.chunk_by_mut(|a, b| a.leaf == b.leaf)));
            first += own.len();
        }
    }

    fn changes(&self) -> impl ExactSizeIterator<Item = SightChange<'_>> {
        let mut bytes = &self.bytes[..];
        self.changes.iter().map(move |&Seen { leaf, key, length }| {
            let sight = bytes.split_off(..length.into()).expect("it was appended");
            SightChange { leaf: leaf.into(), key, sight }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_area_comes_once_and_whole_also_if_it_alone_has_more_changes_than_a_round() {
        let round = CHANGES_AT_ONCE as usize;
        let counts = [(0, 5), (3, round + 1), (4, round - 1), (9, 2), (u16::MAX, 1)];
        let all = counts.map(|(leaf, count)| {
            let changes = vec![Seen { leaf, key: SightKey(1), length: 0 }; count];
            Sights { changes, ..Sights::default() }
        });
        let mut given = Vec::new();
        Sights::by_area(&Vec::from_iter(all.into_iter().rev()), |areas| {
            given.extend(areas.iter().map(|own| (own[0].leaf as u16, own.len())));
        });
        assert_eq!(given, counts);
    }
}
