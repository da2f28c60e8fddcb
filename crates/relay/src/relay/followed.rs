//! The entities that a relay's streams follow, and so those that it asks each tick for.

use super::Relay;
use crate::wire::IDS_MAX;
use hollowmere_gateway::{Following, Interest};
use hollowmere_protocol::EntityId;
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

/// A stream may name 64 entities, and all would swell the feed that every player waits for. So only the most wanted
/// come with a tick, and the rest are fetched after it.
const NAMED_MAX: usize = 4_096;

/// How many streams follow each.
#[derive(Default)]
pub struct Followed {
    pub citizens: BTreeMap<EntityId, u32>,
    pub named: BTreeMap<EntityId, u32>,
}

struct Guard(Arc<Relay>, Vec<EntityId>, Interest);

impl Followed {
    /// Rising.
    pub fn ids(&self) -> Vec<EntityId> {
        let others = self.named.iter().filter(|(id, _)| !self.citizens.contains_key(id));
        let mut named = Vec::from_iter(others.map(|(&id, &count)| (Reverse(count), id)));
        if named.len() > NAMED_MAX {
            named.select_nth_unstable(NAMED_MAX);
        }
        let citizens = self.citizens.keys().copied().take(IDS_MAX - NAMED_MAX);
        let mut ids = Vec::from_iter(citizens.chain(named.iter().take(NAMED_MAX).map(|it| it.1)));
        ids.sort();
        ids.dedup();
        ids
    }

    fn counts(&mut self, interest: Interest) -> &mut BTreeMap<EntityId, u32> {
        match interest {
            Interest::Citizen => &mut self.citizens,
            Interest::Name => &mut self.named,
        }
    }
}

impl Relay {
    pub(super) fn follow(self: &Arc<Self>, ids: &[EntityId], interest: Interest) -> Following {
        let mut followed = self.followed.lock();
        ids.iter().for_each(|&id| *followed.counts(interest).entry(id).or_default() += 1);
        Some(Box::new(Guard(self.clone(), ids.to_vec(), interest)))
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let mut followed = self.0.followed.lock();
        let counts = followed.counts(self.2);
        for id in &self.1 {
            let count = counts.get_mut(id).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                counts.remove(id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_beyond_the_bound_displace_no_citizen_and_no_name_that_more_streams_share() {
        let mut followed = Followed::default();
        followed.citizens.insert(900_000, 1);
        followed.named.extend((0..100_000).map(|id| (id, 1)).chain([(800_000, 2)]));
        let ids = followed.ids();
        assert_eq!((ids.len(), &ids[NAMED_MAX - 1..]), (NAMED_MAX + 1, &[800_000, 900_000][..]));
    }
}
