//! What the usual updates of one tick have in common.

use crate::{
    Changes, Recent, Ticks,
    session::{SharedUpdate, Vantage},
};
use bytes::Bytes;
use foldhash::HashMap;
use hollowmere_protocol::{Area, ENTITY_DEPTH, EntityId, Header, SCENE_DEPTH, WorldParams, packed};
use parking_lot::Mutex;
use std::{
    cell::OnceCell,
    sync::{Arc, OnceLock},
};

/// Shorter deltas are quicker to pack again than to look up.
const SHARED_BYTES_MIN: usize = 2 << 10;
/// For every tick in memory, and the upcoming one.
const SLOTS: usize = Recent::TICKS_MAX + 1;

/// Holds no part of the tick's world, and so keeps none alive.
pub(crate) struct Broadcast {
    header: Header,
    citizen_slots: u32,
    pub entities: packed::Changes,
    pub scenes: packed::Changes,
    /// For each leaf of a changed area, the place of its delta among the tick's.
    delta_places: Vec<u16>,
    crowds: Mutex<Crowds>,
    spectators: Mutex<HashMap<Vantage, Arc<OnceLock<SharedUpdate>>>>,
}

/// The packed deltas around each busy centre: by its leaf, and by whether they are lean.
type Crowds = HashMap<(u32, bool), Arc<OnceLock<Bytes>>>;

pub(crate) struct Broadcasts {
    world: WorldParams,
    slots: [Mutex<Option<Arc<Broadcast>>>; SLOTS],
}

/// One thread's view of the ticks in memory. Do not hold it while waiting, since it keeps their worlds alive.
pub(crate) struct Snapshot<'a> {
    pub recent: Arc<dyn Ticks>,
    shared: &'a Broadcasts,
    broadcasts: [OnceCell<Arc<Broadcast>>; SLOTS],
}

fn slot(changes: &dyn Changes) -> usize {
    (changes.header().tick.0 % SLOTS as u64) as usize
}

impl<'a> Snapshot<'a> {
    pub fn new(recent: Arc<dyn Ticks>, shared: &'a Broadcasts) -> Self {
        Self { recent, shared, broadcasts: Default::default() }
    }

    /// Of one of these ticks.
    pub fn broadcast(&self, changes: &dyn Changes) -> &Broadcast {
        self.broadcasts[slot(changes)].get_or_init(|| self.shared.of(changes))
    }
}

impl Broadcasts {
    pub fn new(world: WorldParams) -> Self {
        Self { world, slots: Default::default() }
    }

    pub fn of(&self, changes: &dyn Changes) -> Arc<Broadcast> {
        let mut slot = self.slots[slot(changes)].lock();
        slot.take_if(|known| known.header != *changes.header());
        slot.get_or_insert_with(|| Broadcast::new(changes, &self.world).into()).clone()
    }

    /// Called with each round, so that no more is kept than one round has sent.
    pub fn forget_crowds(&self) {
        for broadcast in self.slots.iter().filter_map(|slot| slot.lock().clone()) {
            broadcast.crowds.lock().clear();
            broadcast.spectators.lock().clear();
        }
    }
}

impl Broadcast {
    fn new(changes: &dyn Changes, world: &WorldParams) -> Self {
        let leaves = || changes.leaves().iter().copied();
        let leaf_count = world.areas_per_side.next_power_of_two().pow(2);
        let mut delta_places = vec![0; leaf_count as usize];
        for (place, leaf) in (0..=u16::MAX).zip(leaves().take_while(|&leaf| leaf < leaf_count)) {
            delta_places[leaf as usize] = place;
        }
        let changed = changes.entities().iter().copied();
        Self {
            header: *changes.header(),
            citizen_slots: world.citizen_slots,
            entities: packed::Changes::new(ENTITY_DEPTH, world.citizen_slots, changed),
            scenes: packed::Changes::new(SCENE_DEPTH, leaf_count, leaves()),
            delta_places,
            crowds: Mutex::default(),
            spectators: Mutex::default(),
        }
    }

    pub fn is_idle(&self, citizen: EntityId) -> bool {
        citizen < self.citizen_slots && !self.entities.has(citizen)
    }

    pub fn shared_update(&self, vantage: Vantage) -> Arc<OnceLock<SharedUpdate>> {
        self.spectators.lock().entry(vantage).or_default().clone()
    }

    /// A number that differs from tick to tick.
    pub fn salt(&self) -> u32 {
        u32::from_le_bytes(*self.header.previous.0.first_chunk().expect("a hash is longer"))
    }

    /// `None` if nothing changed in this area, which must be on the map.
    pub fn delta_place(&self, area: Area) -> Option<usize> {
        self.scenes.has(area.leaf()).then(|| self.delta_places[area.leaf() as usize].into())
    }

    /// Has the `length` bytes of deltas around `centre` packed: short ones into `out`, and long ones into bytes that all
    /// who are there share.
    pub fn share_deltas(
        &self,
        out: &mut Vec<u8>,
        (centre, is_lean): (Area, bool),
        length: usize,
        pack: impl FnOnce(&mut Vec<u8>),
    ) -> Option<Bytes> {
        if length < SHARED_BYTES_MIN {
            pack(out);
            return None;
        }
        let shared = self.crowds.lock().entry((centre.leaf(), is_lean)).or_default().clone();
        let shared = shared.get_or_init(|| {
            let mut shared = Vec::with_capacity(length);
            pack(&mut shared);
            shared.into_boxed_slice().into()
        });
        Some(shared.clone())
    }
}
