//! Proves the entities and pages that a stream names, just before each of its updates.
//!
//! Within a tick, each entity is proved and each page is read once, for all streams that name it. The shared table
//! holds only weak references, so all its memory belongs to some stream, and counts against that stream.

use crate::{
    Following, Gateway, Interest, Sender,
    occupancy::{Held, Visitor},
};
use bytes::Bytes;
use futures::future::try_join_all;
use hollowmere_protocol::{
    EntityId, Hash, Tick,
    api::Goodbye,
    named::{Name, NamedEntity, NamedState, Siblings, ids_of},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};
use tokio::sync::OnceCell;

/// In each tick, so many names count as one message.
const NAMES_PER_MESSAGE: usize = 8;
/// So do this many bytes of what is named, since they are copied and compared.
const BYTES_PER_MESSAGE: usize = 32 << 10;
/// A page that the stream did not hold may have to be read from the disk.
const MESSAGES_PER_PAGE: usize = 4;
/// An entity's siblings, its part of the stream's proof, and its places in the tables.
const ENTITY_OVERHEAD_BYTES: usize = 3 << 10;

/// What has been proved and read of the newest tick that any stream has asked about.
#[derive(Default)]
pub(crate) struct SharedProofs(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    tick: Tick,
    /// By id, and whether with the hashes of its pages.
    entities: HashMap<(EntityId, bool), Weak<OnceCell<Proved>>>,
    pages: HashMap<Hash, Weak<OnceCell<Bytes>>>,
}

struct Proved {
    entity: Arc<NamedEntity>,
    siblings: Siblings,
}

impl SharedProofs {
    /// A stream that is behind the others gets slots of its own.
    fn entities(&self, tick: Tick, names: &[Name]) -> Vec<Arc<OnceCell<Proved>>> {
        let mut tables = self.0.lock();
        if tables.tick < tick {
            *tables = Tables { tick, ..Tables::default() };
        }
        let is_shared = tables.tick == tick;
        let slot = |key| if is_shared { share(&mut tables.entities, key) } else { Arc::default() };
        ids_of(names).map(slot).collect()
    }

    fn page(&self, tick: Tick, hash: Hash) -> Arc<OnceCell<Bytes>> {
        let mut tables = self.0.lock();
        if tables.tick == tick { share(&mut tables.pages, hash) } else { Arc::default() }
    }
}

fn share<K: std::hash::Hash + Eq, V: Default>(table: &mut HashMap<K, Weak<V>>, key: K) -> Arc<V> {
    let weak = table.entry(key).or_default();
    let slot = weak.upgrade().unwrap_or_default();
    *weak = Arc::downgrade(&slot);
    slot
}

/// What one stream names, and what was last proved of that.
#[derive(Default)]
pub(crate) struct Naming {
    names: Vec<Name>,
    last: Arc<NamedState>,
    /// These keep the shared slots alive for the streams that come later in the tick.
    entity_slots: Vec<Arc<OnceCell<Proved>>>,
    page_slots: Vec<Arc<OnceCell<Bytes>>>,
    memory: Option<(usize, Held)>,
    /// The ids that were last proved.
    followed: (Vec<EntityId>, Following),
}

impl Naming {
    /// `None` if the stream names nothing from now on.
    pub fn renamed(old: Option<Box<Self>>, names: Vec<Name>) -> Option<Box<Self>> {
        let mut naming = old.unwrap_or_default();
        naming.names = names;
        Some(naming).filter(|naming| !naming.names.is_empty())
    }

    /// `None` for a tick that only history has.
    pub async fn prove_and_pay(
        &mut self,
        gateway: &Gateway,
        visitor: &Visitor,
        tick: Tick,
    ) -> Result<Option<Arc<NamedState>>, Goodbye> {
        let Some(state) = self.prove(gateway, &visitor.sender, tick).await else {
            let is_held = gateway.feed().ticks().get(tick).is_some();
            return if is_held { Err(Goodbye::NotReady) } else { Ok(None) };
        };
        let new_pages = state.pages.keys().filter(|it| !self.last.pages.contains_key(it)).count();
        let bytes = memory_bytes(&state);
        self.last = state.into();
        if self.memory.as_ref().is_none_or(|&(held, _)| held != bytes.next_power_of_two()) {
            self.memory = None;
            let held = bytes.next_power_of_two();
            self.memory = Some((held, visitor.hold(held as u64, &[])));
        }
        let messages = self.names.len().div_ceil(NAMES_PER_MESSAGE)
            + bytes / BYTES_PER_MESSAGE
            + new_pages * MESSAGES_PER_PAGE;
        gateway.messages.pay_for_stream(visitor, messages as u64).await;
        Ok(Some(self.last.clone()))
    }

    /// `None` if the tick has left memory, or a page is damaged or cannot be fetched.
    async fn prove(
        &mut self,
        gateway: &Gateway,
        sender: &Sender,
        tick: Tick,
    ) -> Option<NamedState> {
        let (feed, ids) = (gateway.feed(), Vec::from_iter(ids_of(&self.names).map(|it| it.0)));
        if self.followed.0 != ids {
            self.followed = (ids.clone(), feed.follow(&ids, Interest::Name));
        }
        feed.fetch(tick, &ids, sender).await;
        self.entity_slots = gateway.named.entities(tick, &self.names);
        // At a relay each of these is a round trip, so all hashes are asked for at once, and then all pages.
        let last = &self.last;
        let proving = ids_of(&self.names).zip(&self.entity_slots).map(|((id, has_pages), slot)| {
            slot.get_or_try_init(move || async move {
                let proof =
                    feed.ticks().get(tick).filter(|it| it.knows(id)).ok_or(())?.prove_entity(id);
                let same = last.entities.get(&id).filter(|it| it.pages_hash() == proof.pages);
                let hashes = match same.and_then(|it| it.page_hashes.as_ref()) {
                    _ if !has_pages => None,
                    Some(hashes) => Some(hashes.clone()),
                    None => Some(feed.page_hashes(tick, id, sender).await.ok_or(())?),
                };
                gateway.counters.named_proofs.fetch_add(1, Relaxed);
                let entity = NamedEntity::new(proof.record, proof.pages, hashes).into();
                Ok::<_, ()>(Proved { entity, siblings: Siblings::new(id, &proof.proof) })
            })
        });
        let proved = try_join_all(Vec::from_iter(proving)).await.ok()?;
        let proof = Siblings::join(&ids, |place| &proved[place].siblings);
        let entities =
            BTreeMap::from_iter(ids.iter().zip(proved).map(|(&id, it)| (id, it.entity.clone())));

        let (mut pages, mut lacking) = (BTreeMap::new(), Vec::new());
        for &Name { entity: id, page } in &self.names {
            let Some(number) = page else { continue };
            let Some(hash) = entities[&id].page_hash(number) else { continue };
            match last.pages.get(&hash) {
                Some(page) => _ = pages.insert(hash, page.clone()),
                None => lacking.push((id, number, hash)),
            }
        }
        self.page_slots = lacking.iter().map(|it| gateway.named.page(tick, it.2)).collect();
        let reading = lacking.iter().zip(&self.page_slots).map(|(&page, slot)| {
            slot.get_or_try_init(
                move || async move { feed.page(tick, page, sender).await.ok_or(()) },
            )
        });
        let read = try_join_all(Vec::from_iter(reading)).await.ok()?;
        pages.extend(lacking.iter().zip(read).map(|(it, page)| (it.2, page.clone())));
        Some(NamedState { names: self.names.clone(), entities, pages, proof })
    }
}

fn memory_bytes(state: &NamedState) -> usize {
    let entities = state.entities.values().map(|entity| {
        let hashes = entity.page_hashes.as_deref().map_or(0, size_of_val);
        ENTITY_OVERHEAD_BYTES + entity.record.len() + hashes
    });
    entities.chain(state.pages.values().map(Bytes::len)).sum()
}
